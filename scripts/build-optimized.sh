#!/usr/bin/env bash
# Builds target/release/varve with profile-guided optimization. It trains on a one-machine cluster
# with a mount, on the ports from BASE_PORT (default 17000).
set -euo pipefail
cd "$(dirname "$0")/.."

# The format of raw profiles changes with each version of LLVM.
llvm_version=$(rustc --version --verbose | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
scripts/install-packages.sh fuse3 "llvm-$llvm_version"
scripts/build-rocksdb.sh >/dev/null

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
host=$(rustc --print host-tuple)

# Usage: build_binary RUSTC_OPTION. Prints the binary's path. With --target, build scripts omit the option.
build_binary() {
    RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --locked --package varve-cli --target "$host" \
        --target-dir "$target_directory/profile-guided"
    echo "$target_directory/profile-guided/$host/release/varve"
}

# The compiler optimizes code that has not run for size, so this covers each common kind of call.
run_workloads() {
    local workload mount=$work_directory/mount options=(--duration 1 --warm-up 0 --threads 2 --clients 16)
    mkdir "$mount"
    "$varve" cluster start --dir "$work_directory/cluster" --metadata-servers 6 --data-servers 2 \
        --base-port "${BASE_PORT:-17000}" --mount "$mount"
    "$varve" bench populate --files 200000 --threads 2
    "$varve" bench climate --duration 5 --threads 2 --processes 512
    "$varve" bench climate "${options[@]}" --processes 256 --rate 2000 --reads-per-update 5
    for workload in striped-mkdir rename-tree link create create-shared stat readdir unlink stat-storm; do
        "$varve" bench "$workload" "${options[@]}" --processes 256 --files 20000
    done
    "$varve" bench climate --duration 5 --mount "$mount"
    tar --create crates | tar --extract --directory "$mount"
    diff --recursive --no-dereference crates "$mount/crates"
    ls -lR "$mount/crates"
    for block_bytes in 4K 1M; do
        dd if=/dev/urandom of="$mount/file" bs="$block_bytes" count=256M iflag=count_bytes conv=fsync status=none
        dd if="$mount/file" of=/dev/null bs="$block_bytes" status=none
    done
    rm -r "$mount/crates" "$mount/file"
    "$varve" find varve:/populated
    "$varve" fsck
    "$varve" rm -r varve:/populated
    "$varve" cluster stop --dir "$work_directory/cluster"
}

varve=$(build_binary -Cprofile-generate)
work_directory=$(mktemp --directory)
export LLVM_PROFILE_FILE=$work_directory/profiles/%m.profraw VARVE_CONFIG=$work_directory/cluster/cluster.toml
trap '"$varve" cluster stop --dir "$work_directory/cluster" >/dev/null; rm -rf --one-file-system "$work_directory"' EXIT
run_workloads >/dev/null

# Cargo does not read the profile, so only a new path makes it compile again.
"llvm-profdata-$llvm_version" merge --output "$work_directory/merged.profdata" "$work_directory/profiles"
varve=$(build_binary "-Cprofile-use=$work_directory/merged.profdata")
install -D "$varve" "$target_directory/release/varve"
