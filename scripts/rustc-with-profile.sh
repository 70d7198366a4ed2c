#!/bin/bash
# Cargo runs rustc through this script, which makes the release build profile-guided.
# Usage: rustc-with-profile.sh RUSTC ARGUMENT...
# VARVE_PROFILE_OPTION replaces the option that names the committed profile.
set -eu
[[ " $* " == *" opt-level=3 "*"/release/deps "* ]] || exec "$@"

# The profile names functions by their symbols, which hash this value. Cargo's own value would change
# with each setting and each dependency, and all of a crate's functions would lose their counts.
crate_id=$CARGO_PKG_NAME
[[ $crate_id == varve-* ]] || crate_id+=-$CARGO_PKG_VERSION
arguments=()
for argument; do
    [[ $argument != metadata=* ]] || argument=metadata=$crate_id
    arguments+=("$argument")
done
option=${VARVE_PROFILE_OPTION:--Cprofile-use=$(dirname "$0")/../packaging/release.profdata}
# The profile names a private function by its codegen unit too, so each crate has only one.
exec "${arguments[@]}" -Ccodegen-units=1 "$option"
