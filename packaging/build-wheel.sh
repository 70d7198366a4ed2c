#!/usr/bin/env bash
# Builds the Python package's wheel in OUTPUT_DIRECTORY (default: target/wheels), and prints its path.
# It serves each CPython from 3.11 on, on machines with at least this one's C library.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../target/wheels}")
cd "$(dirname "$0")/.."

scripts/install-packages.sh python3-venv >&2
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
python3 -m venv "$work_directory/tools"
"$work_directory/tools/bin/pip" install --quiet --disable-pip-version-check maturin==1.17.3 >&2
"$work_directory/tools/bin/maturin" build --release --manifest-path crates/varve-python/Cargo.toml \
    --out "$work_directory" >&2
install -D -m 0644 -t "$output_directory" "$work_directory"/*.whl
echo "$output_directory/$(basename "$work_directory"/*.whl)"
