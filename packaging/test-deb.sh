#!/usr/bin/env bash
# Installs the package $1 into a temporary overlay, and follows docs/operations.md with it.
# scripts/test-install.sh runs it as process 1 of new mount, network and PID namespaces.
set -euo pipefail
[[ $$ -eq 1 ]] || {
    echo "test-deb.sh must run in its own namespaces; use scripts/test-install.sh" >&2
    exit 1
}
package_path=$1
PATH=/usr/sbin:/usr/bin
unset VARVE_CONFIG
cd /

ip link set lo up
mount -t tmpfs none /run
cp "$package_path" /run/varve.deb
for directory in /etc /usr /var; do
    mkdir -p "/run/overlay$directory"/{upper,work}
    mount -t overlay none "$directory" \
        -o "lowerdir=$directory,upperdir=/run/overlay$directory/upper,workdir=/run/overlay$directory/work"
done
# Container images exclude documentation by default.
dpkg --path-include='*' --install /run/varve.deb

man --where varve varve-mkdir varve-cluster-start mount.varve
bash -c 'source /usr/share/bash-completion/completions/varve && complete -p varve'
systemd-analyze verify varve-mds@0.service varve-data@0.service varve-snapshot@hourly.{service,timer}

export VARVE_CONFIG=/etc/varve/cluster.toml
varve init --metadata-servers 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402 --data-servers 127.0.0.1:7500
chown varve /etc/varve/server.pem

# Runs the command of the unit $1 for the instance $2, as the unit's user.
start_unit() {
    local unit_path=/lib/systemd/system/$1@.service command user
    command=$(sed -n "s/%i/$2/g; s/^ExecStart=//p" "$unit_path")
    user=$(sed -n 's/^User=//p' "$unit_path")
    runuser -u "$user" -- sh -c "exec $command" &
}
for index in 0 1 2; do
    runuser -u varve -- varve format --server "$index" --dir "/var/lib/varve/mds-$index"
    start_unit varve-mds "$index"
done
runuser -u varve -- varve format --data-server 0 --dir /var/lib/varve/data-0
start_unit varve-data 0
varve bench climate --processes 128 --clients 8 --duration 2
command=$(sed -n 's/%i/hourly/g; s/\$\$/$/g; s/^ExecStart=//p' /lib/systemd/system/varve-snapshot@.service)
KEEP_hourly=24 sh -c "$command"
[[ $(varve snapshot list) == hourly-* ]]

mkdir /run/varve
echo "/etc/varve/cluster.toml /run/varve varve _netdev,timeout=60,buffer_writes 0 0" >/etc/fstab
if [[ -c /dev/fuse ]] && true 2>/dev/null </dev/fuse; then
    mount /run/varve
    echo result >/run/varve/output
    [[ $(varve cat /output) == result ]]
    mkdir -p /run/varve/python/{run,archive}
    touch /run/varve/python/run/result
    /usr/share/doc/varve/examples/publish_run.py /run/varve/python/{run,archive,index}
    [[ -f /run/varve/python/index/run.result ]]
    mount --all
    [[ $(grep -c ' /run/varve ' /proc/self/mounts) == 1 ]]
    umount /run/varve
else
    echo "SKIPPED the mount from /etc/fstab: /dev/fuse is unavailable" >&2
    [[ -z ${VARVE_FORBID_SKIPS:-} ]]
fi
if mount -o no_such_option /run/varve 2>/dev/null; then
    echo "an unknown mount option was accepted" >&2
    exit 1
fi
varve fsck

dpkg --purge varve
[[ ! -e /usr/bin/varve && -e /var/lib/varve/mds-0/identity.toml && -e /etc/varve/server.pem ]]
