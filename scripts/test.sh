#!/usr/bin/env bash
# Runs all tests. Arguments go to `cargo test`.
# The release profile shares its build of RocksDB with `cargo build --release`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh iproute2 time
scripts/install-mount-clients.sh
cargo test --release --workspace --locked --no-fail-fast "$@"
