#!/usr/bin/env bash
# Follows the setup recipe of docs/operations.md on hosts that are network namespaces on one bridge.
# It runs as root of its own user, network, mount and PID namespaces, in an empty directory.
set -euo pipefail
program=$1
PATH=$PATH:/usr/sbin:/sbin

mount -t tmpfs none /run
ip link add bridge0 up type bridge
host_count=0
for host in mds0 mds1 mds2 data0 compute; do
    host_count=$((host_count + 1))
    mkdir -p "$host/etc"
    ip netns add "$host"
    ip link add "to-$host" up master bridge0 type veth peer name eth0 netns "$host"
    ip -n "$host" address add "192.0.2.$host_count/24" dev eth0
    ip -n "$host" link set eth0 up
    ip -n "$host" link set lo up
done

# Runs varve on the host $1, which has only its own copy of the cluster's files.
run_in_namespace() {
    VARVE_CONFIG=$PWD/$1/etc/cluster.toml ip netns exec "$1" "$program" "${@:2}"
}

# Asserts that the command from $3 on exits with status $1, and prints the text $2.
expect_failure() {
    local status=0 output
    output=$("${@:3}" 2>&1) || status=$?
    if [[ $status != "$1" || $output != *"$2"* ]]; then
        echo "expected status $1 and '$2' from '${*:3}', but got $status: $output" >&2
        exit 1
    fi
}

"$program" init --config admin/cluster.toml --metrics-port-offset 1000 \
    --metadata-servers 192.0.2.1:7400,192.0.2.2:7400,192.0.2.3:7400 --data-servers 192.0.2.4:7500
[[ $(stat -c %a admin/server.pem admin/client.pem) == $'600\n600' ]]
expect_failure 1 exists "$program" init --config admin/cluster.toml --metadata-servers 192.0.2.1:7400
for host in mds0 mds1 mds2 data0; do
    cp admin/{cluster.toml,server.pem} "$host/etc"
done
cp admin/{cluster.toml,client.pem} compute/etc
for index in 0 1 2; do
    run_in_namespace "mds$index" format --server "$index" --dir "mds$index/disk"
done
run_in_namespace data0 format --data-server 0 --dir data0/disk

# Servers with a wrong index, host, cluster or credential file.
"$program" init --config other/cluster.toml --metadata-servers 192.0.2.1:7400
expect_failure 1 "belongs to metadata server 0, not 1" run_in_namespace mds0 mds --server 1 --dir mds0/disk
expect_failure 1 "0 to 2, not 3" run_in_namespace mds0 mds --server 3 --dir mds0/disk
expect_failure 1 "192.0.2.1:7400" run_in_namespace mds1 mds --server 0 --dir mds0/disk
expect_failure 1 "belongs to cluster" run_in_namespace mds0 mds --server 0 --dir mds0/disk --config other/cluster.toml
cp admin/client.pem mds0/etc/server.pem
expect_failure 1 "server credentials are required" run_in_namespace mds0 mds --server 0 --dir mds0/disk
cp admin/server.pem mds0/etc

for index in 0 1 2; do
    run_in_namespace "mds$index" mds --server "$index" --dir "mds$index/disk" &
done
run_in_namespace data0 data --server 0 --dir data0/disk &

run_in_namespace compute mkdir --stripe-count 3 /scratch
echo result | run_in_namespace compute cp - varve:/scratch/output
[[ $(run_in_namespace compute cat /scratch/output) == result ]]
run_in_namespace compute bench climate --processes 32 --clients 2 --threads 1 --duration 1
run_in_namespace mds0 status --admin
run_in_namespace mds0 fsck

# Clients with an edited cluster file. $1 is a sed script.
run_with_edit() {
    sed "$1" admin/cluster.toml >compute/etc/edited.toml
    run_in_namespace compute "${@:2}" --config compute/etc/edited.toml
}
swap_addresses='s/2.1:7400/2.x:7400/; s/2.2:7400/2.1:7400/; s/2.x:7400/2.2:7400/'
expect_failure 1 "the address belongs to metadata server" run_with_edit "$swap_addresses" ls /
expect_failure 1 "expected 0123456789abcdef" run_with_edit 's/^cluster_id.*/cluster_id = "0123456789abcdef"/' ls /
expect_failure 1 "not valid in this cluster" run_with_edit "s|client.pem|$PWD/other/client.pem|" ls /
expect_failure 75 "192.0.2.3:7401" run_with_edit 's/2.3:7400/2.3:7401/' ls /scratch/output /scratch --timeout 2
expect_failure 1 "server.pem" run_in_namespace compute ls / --admin
echo "All checks passed."
