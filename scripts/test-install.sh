#!/usr/bin/env bash
# Tests each way to install the committed code: cargo install, the Debian package with the Python
# package, and the crates of the client library. It needs root or sudo, and installs nothing outside its own namespaces.
set -euo pipefail
cd "$(dirname "$0")/.."
checkout=$PWD

scripts/install-packages.sh dpkg-dev fuse3 iproute2 man-db systemd
work_directory=$(mktemp --directory --tmpdir="${TMPDIR:-/var/tmp}")
trap 'rm -rf "$work_directory"' EXIT

# It is built beside the binary, which takes longer.
CARGO_TARGET_DIR=$work_directory/wheel-target packaging/build-wheel.sh "$work_directory" >/dev/null &
wheel_pid=$!

# `cargo install --git` ignores the checkout's configuration.
if [[ -z ${ROCKSDB_LIB_DIR:-} ]]; then
    ROCKSDB_LIB_DIR=$(scripts/build-rocksdb.sh)
    export ROCKSDB_LIB_DIR ROCKSDB_STATIC=1
fi
# Cargo would confuse Varve's crates from Git with the checkout's, so the installation gets its own
# target directory.
cargo install --locked --git "file://$checkout" --rev "$(git rev-parse HEAD)" \
    --root "$work_directory" --target-dir "$work_directory/install-target" varve-cli
export VARVE=$work_directory/bin/varve
cp -r docs scripts "$work_directory"
timeout 15m "$work_directory/scripts/demo.sh" --processes 128 --clients 8 --duration 2

wait "$wheel_pid"
package_path=$(VARVE_WHEEL=$(echo "$work_directory"/*.whl) packaging/build-deb.sh "$work_directory")
unshare=(timeout --signal KILL 15m unshare --mount --net --pid --kill-child --mount-proc)
[[ $EUID -eq 0 ]] || unshare=(sudo "${unshare[@]}")
"${unshare[@]}" packaging/test-deb.sh "$package_path"

# In a target directory that it has used before, Cargo verifies against the earlier packages.
cargo package --locked --allow-dirty --target-dir "$work_directory/target" \
    -p varve-proto -p varve-net -p varve-client
echo "All ways to install work."
