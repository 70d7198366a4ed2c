#!/usr/bin/env bash
# Usage: install-cargo-tool.sh CRATE VERSION [OPTION...]
# Compiles CRATE into target/tools/bin, unless PATH or that directory has VERSION or a later one.
set -euo pipefail
cd "$(dirname "$0")/.."
crate=$1 version=$2
shift 2

PATH=$PWD/target/tools/bin:$PATH
installed_version=$("$crate" --version 2>/dev/null | awk 'NR == 1 { print $2 }') || installed_version=0
printf '%s\n' "$version" "$installed_version" | sort --version-sort --check=quiet ||
    cargo install --locked --debug --root target/tools --version "$version" "$crate" "$@"
