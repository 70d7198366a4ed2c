#!/usr/bin/env bash
# Tests each way to install the committed code: cargo install, the Debian package, and the crates
# of the client library. It needs root or sudo, and installs nothing outside its own namespaces.
set -euo pipefail
cd "$(dirname "$0")/.."
checkout=$PWD

scripts/install-packages.sh dpkg-dev fuse3 iproute2 man-db systemd
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

# The checkout's target directory already has the dependencies, RocksDB among them. Cargo would
# also confuse Varve's own crates from the two sources, so their artifacts go before and after.
cargo clean --release --workspace
cargo install --locked --git "file://$checkout" --rev "$(git rev-parse HEAD)" \
    --root "$work_directory" --target-dir "${CARGO_TARGET_DIR:-target}" varve-cli
cargo clean --release --workspace
export VARVE=$work_directory/bin/varve
cp -r docs scripts "$work_directory"
"$work_directory/scripts/demo.sh" --processes 128 --clients 8 --duration 2

package_path=$(packaging/build-deb.sh "$work_directory")
unshare=(unshare --mount --net --pid --kill-child --mount-proc)
[[ $EUID -eq 0 ]] || unshare=(sudo "${unshare[@]}")
"${unshare[@]}" packaging/test-deb.sh "$package_path"

# In a target directory that it has used before, Cargo verifies against the earlier packages.
cargo package --locked --allow-dirty --target-dir "$work_directory/target" \
    -p varve-proto -p varve-net -p varve-client
echo "All ways to install work."
