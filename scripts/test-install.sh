#!/usr/bin/env bash
# Tests each way to install the committed code: cargo install, the Debian package, and the crates
# of the client library. It needs root or sudo, and installs nothing outside its own namespaces.
set -euo pipefail
cd "$(dirname "$0")/.."
checkout=$PWD

scripts/install-packages.sh dpkg-dev fuse3 iproute2 man-db systemd
work_directory=$(mktemp --directory --tmpdir="${TMPDIR:-/var/tmp}")
trap 'rm -rf "$work_directory"' EXIT

# Cargo would confuse Varve's crates from Git with the checkout's, so the installation gets its own
# target directory, with a copy of the compiled dependencies. RocksDB is among them.
target_directory=${CARGO_TARGET_DIR:-target}
mkdir -p "$work_directory/install-target"
if [[ -d $target_directory/release/deps ]]; then
    (cd "$target_directory" &&
        tar --create --format=posix --exclude='*varve*' release/{.fingerprint,build,deps/*.*}) |
        tar --extract --directory "$work_directory/install-target"
fi
cargo install --locked --git "file://$checkout" --rev "$(git rev-parse HEAD)" \
    --root "$work_directory" --target-dir "$work_directory/install-target" varve-cli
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
