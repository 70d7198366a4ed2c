#!/usr/bin/env bash
# Tests a rolling upgrade under load, from target/debug/varve to a stand-in for the next release. It needs root.
# Usage: scripts/test-upgrade.sh [build|run]. Without an argument it does both. Build the tests first.
set -euo pipefail
cd "$(dirname "$0")/.."
directory=target/next-release

if [[ ${1:-build} == build ]]; then
    # Hard links reuse the compiled dependencies, and leave the tests their build directory.
    if [[ ! -d $directory ]]; then
        mkdir -p "$directory/debug"
        cp --archive --link target/debug/{.fingerprint,build,deps} "$directory/debug"
    fi
    # The example gives the dependencies the features that they have in the tests.
    cargo build --quiet --locked --workspace --bin varve --example data_speed --features varve-cli/next-release \
        --config profile.dev.opt-level=0 --config profile.dev.debug=false --target-dir "$directory"
fi
if [[ ${1:-run} == run ]]; then
    # The bound on each call holds only for servers that get CPU time.
    nice -n -15 scripts/isolate-test.sh scripts/check-upgrade target/debug/varve "$directory/debug/varve"
fi
