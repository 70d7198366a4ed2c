#!/usr/bin/env bash
# Runs the formatter's check, the linters and the type checker, and checks the dependencies' licences.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh python3-venv shellcheck
cargo fmt --check
git grep -lzE '^#!.*[/ ](ba)?sh$' -- ':!*.rs' ':!*.py' ':!*.md' | xargs -0 shellcheck

python_tools=target/tools/python/bin
[[ -x $python_tools/pip ]] || python3 -m venv target/tools/python
"$python_tools/pip" install --quiet --disable-pip-version-check mypy==2.5.0 ruff==0.17.9
mapfile -t python_scripts < <(git grep -lE '^#!.*python3$' -- scripts)
"$python_tools/ruff" check . "${python_scripts[@]}"
"$python_tools/mypy" --strict --scripts-are-modules --cache-dir target/mypy "${python_scripts[@]}"
"$python_tools/mypy" --strict --cache-dir target/mypy crates/varve-python/{python/varve,examples}

# Clippy links nothing, so any library directory keeps it from compiling RocksDB. With its own
# target directory, it does not wait for a build.
ROCKSDB_LIB_DIR=$PWD/target cargo clippy --workspace --all-targets --locked --target-dir target/clippy -- -D warnings

scripts/install-cargo-tool.sh cargo-deny 0.19.0
PATH=$PWD/target/tools/bin:$PATH cargo deny --locked check licenses sources
