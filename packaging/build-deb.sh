#!/usr/bin/env bash
# Builds the Debian package in OUTPUT_DIRECTORY (default: target/debian), and prints its path.
# VARVE and VARVE_WHEEL name a binary and a Python wheel to package; each is otherwise built first.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../target/debian}")
cd "$(dirname "$0")/.."

scripts/install-packages.sh dpkg-dev >&2
if [[ -z ${VARVE:-} ]]; then
    scripts/build-rocksdb.sh >&2
    cargo build --release --locked
    VARVE=${CARGO_TARGET_DIR:-target}/release/varve
fi

umask 022
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root
share=$root/usr/share

install -D --strip "$VARVE" "$root/usr/bin/varve"
install -D packaging/mount.varve "$root/sbin/mount.varve"
install -D -m 0644 -t "$root/lib/systemd/system" packaging/systemd/*
install -d "$root/etc/varve"

"$VARVE" manual "$share/man/man1"
install -D -m 0644 -t "$share/man/man8" packaging/mount.varve.8
gzip -9n "$share"/man/man?/*
install_completions() { "$VARVE" completions "$1" | install -D -m 0644 /dev/stdin "$share/$2"; }
install_completions bash bash-completion/completions/varve
install_completions zsh zsh/vendor-completions/_varve
install_completions fish fish/vendor_completions.d/varve.fish

# Virtual environments install the wheel, and the system's Python finds it unpacked.
wheel_path=${VARVE_WHEEL:-$(packaging/build-wheel.sh)}
install -D -m 0644 -t "$share/varve/wheels" "$wheel_path"
python3 -m zipfile --extract "$wheel_path" "$root/usr/lib/python3/dist-packages"
install -D -t "$share/doc/varve/examples" crates/varve-python/examples/publish_run.py

install -D -m 0644 -t "$share/doc/varve" README.md
install -D -m 0644 -t "$share/doc/varve/docs" docs/*.md
install -D -m 0644 -t "$share/doc/varve/docs/images" docs/images/*.svg
install -D -m 0644 -t "$share/doc/varve/packaging" packaging/{prometheus-alerts.yml,grafana-dashboard.json}
install -m 0644 LICENSE-MIT "$share/doc/varve/copyright"
gzip -9n <CHANGELOG.md >"$share/doc/varve/changelog.gz"

# dpkg-shlibdeps requires a debian/control, but none of its contents.
install -D /dev/null "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps -O root/usr/bin/varve 2>/dev/null)
version=$("$VARVE" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" \
    -e "s/@INSTALLED_KIB@/$(du -sk "$root" | cut -f 1)/" \
    -e "s/@LIBRARIES@/${libraries#shlibs:Depends=}/" packaging/debian/control >"$root/DEBIAN/control"

package_path=$output_directory/varve_${version}_$architecture.deb
mkdir -p "$output_directory"
dpkg-deb --root-owner-group -Zzstd --build "$root" "$package_path" >&2
echo "$package_path"
