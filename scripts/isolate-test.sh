#!/bin/sh
# Runs the command in the arguments in its own network, mount and PID namespaces, if they can be
# created. Its ports and mounts are then private, and its servers end with it, also after a timeout.
set -eu
namespaces='--net --mount --pid --mount-proc --kill-child'
# shellcheck disable=SC2086
unshare $namespaces ip link set lo up 2>/dev/null || exec "$@"

# A copy of one of the machine's Varve mounts would keep its daemon running after `umount`.
# The shell remains as process 1, which reaps orphans.
# shellcheck disable=SC2016,SC2086
exec unshare $namespaces sh -c '
    ip link set lo up || exit
    umount --all --lazy --no-canonicalize --types fuse.varve 2>/dev/null
    "$@"
    exit $?' sh "$@"
