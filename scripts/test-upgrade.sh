#!/usr/bin/env bash
# Tests a rolling upgrade under load, from the previous release to target/debug/varve. It needs root.
# Usage: scripts/test-upgrade.sh [build|run]. Without an argument it does both. Build the tests first.
set -euo pipefail
cd "$(dirname "$0")/.."
previous_release=fd55b8f8
directory=target/previous-release

if [[ $(git rev-parse --is-shallow-repository) == true ]]; then
    echo "SKIPPED: the upgrade test builds commit $previous_release, so it needs 'git fetch --unshallow'" >&2
    exit
fi

# Usage: assemble_package SOURCE_DIRECTORY TARGET_DIRECTORY OUTPUT_DIRECTORY
assemble_package() {
    rm -rf "$3"
    mkdir "$3"
    cp -r "$1/crates/varve-python/python/varve" "$3"
    cp "$2/debug/deps/libvarve_python.so" "$3/varve/_native.abi3.so"
}

if [[ ${1:-build} == build ]]; then
    source_directory=$directory/source-$previous_release
    if [[ ! -d $source_directory ]]; then
        rm -rf "$directory"
        mkdir -p "$directory/debug" "$source_directory"
        git archive "$previous_release" | tar --extract --directory "$source_directory"
        # Hard links reuse the compiled dependencies. The previous release must replace none of the files.
        cp --archive --link target/debug/{.fingerprint,build,deps} "$directory/debug"
        rm -rf "$directory"/debug/{.fingerprint,deps}/*varve*
    fi
    # The example gives the dependencies the features that they have in the tests.
    CARGO_INCREMENTAL=0 cargo build --quiet --locked --manifest-path "$source_directory/Cargo.toml" \
        --workspace --lib --bin varve --example data_speed --target-dir "$directory"
    assemble_package "$source_directory" "$directory" "$directory/old-package"
fi
if [[ ${1:-run} == run ]]; then
    assemble_package . target "$directory/new-package"
    # The bound on each call holds only for servers that get CPU time.
    nice -n -15 scripts/isolate-test.sh scripts/check-upgrade "$directory/debug/varve" target/debug/varve \
        "$directory"/{old,new}-package
fi
