#!/usr/bin/env bash
# Runs all tests. Arguments go to `cargo nextest run`, and omit the documentation tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh acl e2fsprogs iproute2 rsync time
scripts/install-mount-clients.sh
scripts/install-cargo-tool.sh cargo-nextest 0.9.143 --no-default-features --features default-no-update
PATH=$PWD/target/tools/bin:$PATH
scripts/build-rocksdb.sh >/dev/null

# Nextest hides the output of tests that pass, so they write their skips and expected failures here.
VARVE_TEST_NOTICES=$(mktemp)
export VARVE_TEST_NOTICES
trap 'sort "$VARVE_TEST_NOTICES"; rm "$VARVE_TEST_NOTICES"' EXIT

# A test's cluster keeps about two cores busy.
export NEXTEST_TEST_THREADS=${NEXTEST_TEST_THREADS:-$(($(nproc) / 2 + 1))}
exit_code=0
[[ $# -gt 0 ]] || cargo test --doc --quiet --workspace --locked --no-fail-fast || exit_code=$?
cargo nextest run --workspace --locked "$@" || exit_code=$?
exit "$exit_code"
