#!/usr/bin/env bash
# Runs all tests. Arguments go to `cargo test`.
# The release profile shares its build of RocksDB with `cargo build --release`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh acl e2fsprogs iproute2 time
scripts/install-mount-clients.sh
# The tests of a suite share one address space. With more threads, their forks and page faults on
# mounts hold its lock for so long that library calls of other tests time out.
export RUST_TEST_THREADS=${RUST_TEST_THREADS:-$(($(nproc) < 8 ? $(nproc) : 8))}
cargo test --release --workspace --locked --no-fail-fast "$@"
