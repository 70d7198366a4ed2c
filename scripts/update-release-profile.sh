#!/usr/bin/env bash
# Records packaging/release.profdata, which guides the optimization of release builds. It runs an
# instrumented build as a one-machine cluster with a mount, on the ports from BASE_PORT (default 17000).
set -euo pipefail
cd "$(dirname "$0")/.."

# The format of raw profiles changes with each version of LLVM.
llvm_version=$(rustc --version --verbose | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
scripts/install-packages.sh fuse3 "llvm-$llvm_version"
scripts/build-rocksdb.sh >/dev/null

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")/instrumented
VARVE_PROFILE_OPTION=-Cprofile-generate cargo build --release --locked --package varve-cli \
    --target-dir "$target_directory"
varve=$target_directory/release/varve

# The compiler optimizes the branches that have not run for size, so this covers each common kind of call.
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

work_directory=$(mktemp --directory)
export LLVM_PROFILE_FILE=$work_directory/profiles/%m.profraw VARVE_CONFIG=$work_directory/cluster/cluster.toml
trap '"$varve" cluster stop --dir "$work_directory/cluster" >/dev/null; rm -rf --one-file-system "$work_directory"' EXIT
run_workloads >/dev/null

# A function whose counts are all below 1,000 is omitted, so it is optimized as without a profile.
profdata=llvm-profdata-$llvm_version
"$profdata" merge --text "$work_directory/profiles" |
    awk -v RS= -v ORS='\n\n' 'NR == 1 || /# Counter Values:\n([0-9]+\n)*[0-9][0-9][0-9][0-9]/' >"$work_directory/text"
"$profdata" merge --output packaging/release.profdata "$work_directory/text"

profile_hash=$(sha256sum packaging/release.profdata | cut --characters 1-12)
sed --in-place "s/--cfg=release_profile_[0-9a-f]*/--cfg=release_profile_$profile_hash/" .cargo/config.toml
