#!/usr/bin/env bash
# Compiles RocksDB once for all profiles, and prints the directory of the library. Afterwards every
# Cargo command in this checkout links that library, through .cargo/config.toml, until `cargo clean`.
# It compiles nothing if ROCKSDB_LIB_DIR names a library.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh >&2
if [[ -n ${ROCKSDB_LIB_DIR:-} ]]; then
    echo "$ROCKSDB_LIB_DIR"
    exit
fi

# The directory's name has a hash of the version and the features, so Cargo notices a new library.
library_directory=$(
    ROCKSDB_COMPILE=1 cargo build --release --locked --package librocksdb-sys \
        --target-dir target/rocksdb --message-format json-render-diagnostics |
        sed -n '/"build-script-executed".*#librocksdb-sys@/s/.*"out_dir":"\([^"]*\)".*/\1/p'
)
[[ -f $library_directory/librocksdb.a ]] || { echo "no librocksdb.a in '$library_directory'" >&2; exit 1; }

cat >"target/rocksdb/config.$$" <<EOF
[env]
ROCKSDB_LIB_DIR = { value = "${library_directory##*/target/}", relative = true }
ROCKSDB_STATIC = "1"
EOF
mv "target/rocksdb/config.$$" target/rocksdb/config.toml
echo "$library_directory"
