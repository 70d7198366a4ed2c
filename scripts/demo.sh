#!/usr/bin/env bash
# Builds Varve, runs the climate workload on a temporary 16-server cluster, and checks the result.
# Arguments replace the default options of `varve bench climate`.
set -euo pipefail
cd "$(dirname "$0")/.."

# VARVE names an installed binary to run instead.
if [[ -z ${VARVE:-} ]]; then
    scripts/install-packages.sh
    cargo build --release --locked
    VARVE=${CARGO_TARGET_DIR:-target}/release/varve
fi
[[ $# -gt 0 ]] || set -- --processes 2048 --duration 30

# /tmp is often a memory file system, on which fsync would measure nothing.
cluster_directory=$(mktemp --directory --tmpdir="${TMPDIR:-/var/tmp}" varve-demo.XXXXXX)
remove_cluster() {
    [[ ! -e $cluster_directory/cluster.toml ]] || "$VARVE" cluster stop --dir "$cluster_directory"
    rm -rf "$cluster_directory"
}
trap remove_cluster EXIT

"$VARVE" cluster start --dir "$cluster_directory" --metadata-servers 16
export VARVE_CONFIG=$cluster_directory/cluster.toml
"$VARVE" bench climate "$@"
"$VARVE" fsck
