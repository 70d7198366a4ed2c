#!/usr/bin/env bash
# Builds Varve, runs the climate workload on a temporary 16-server cluster, and checks the result.
# Where FUSE is available, it also mounts the cluster and runs shell commands on it.
# Arguments replace the default options of `varve bench climate`.
set -euo pipefail
cd "$(dirname "$0")/.."

# VARVE names an installed binary to run instead.
if [[ -z ${VARVE:-} ]]; then
    scripts/install-packages.sh fuse3
    scripts/build-rocksdb.sh >/dev/null
    cargo build --release --locked
    VARVE=${CARGO_TARGET_DIR:-target}/release/varve
fi
[[ $# -gt 0 ]] || set -- --processes 2048 --duration 30

# /tmp is often a memory file system, on which fsync would measure nothing.
cluster_directory=$(mktemp --directory --tmpdir="${TMPDIR:-/var/tmp}" varve-demo.XXXXXX)
remove_cluster() {
    [[ ! -e $cluster_directory/cluster.toml ]] || "$VARVE" cluster stop --dir "$cluster_directory"
    rm -rf --one-file-system "$cluster_directory"
}
trap remove_cluster EXIT

"$VARVE" cluster start --dir "$cluster_directory" --metadata-servers 16
export VARVE_CONFIG=$cluster_directory/cluster.toml

mount_point=$cluster_directory/mount
mkdir "$mount_point"
if "$VARVE" mount "$mount_point"; then
    (
        sources=$PWD
        cd "$mount_point"
        PS4='mount$ '
        set -x
        mkdir -p demo/scratch/run-1 demo/archive demo/index
        tar -C "$sources" -c docs | tar -C demo/scratch/run-1 -x
        mv demo/scratch/run-1 demo/archive
        ln demo/archive/run-1/docs/guide.md demo/index
        diff -r "$sources/docs" demo/archive/run-1/docs
        ls -l demo/index
    )
else
    echo "Skipping the shell commands, because the cluster could not be mounted." >&2
fi

"$VARVE" bench climate "$@"
"$VARVE" fsck
