#!/bin/sh
# Runs the command in the arguments in its own network, mount, IPC and PID namespaces, if they can be
# created. Its ports and mounts are then private, and its servers end with it, also after a timeout.
set -eu
options='--net --mount --ipc --pid --mount-proc --kill-child'
# shellcheck disable=SC2086
unshare $options ip link set lo up 2>/dev/null || exec "$@"

# shellcheck disable=SC2016,SC2086
exec unshare $options sh -ec '
    ip link set lo up
    # Open MPI names its segments by process ID, which is not unique between the namespaces.
    case $PWD:${TMPDIR:-} in *"/dev/shm"*) ;; *) mount -t tmpfs tmpfs /dev/shm ;; esac
    # A copy of a Varve mount from outside would keep its daemon running after its `umount`.
    umount --all --lazy --no-canonicalize --types fuse.varve,fuseblk.varve 2>/dev/null || true
    # The shell remains as process 1, which reaps orphans.
    "$@" || exit_code=$?
    # Its exit kills each mount together with its watchdog, after which a thread of the mount may wait
    # forever. So this aborts their connections first, through the stdout of the watchdogs.
    find /proc/[0-9]*/fd/1 -maxdepth 0 -lname "*/abort" 2>/dev/null |
        while read -r path; do (echo 1 >"$path") 2>/dev/null || true; done
    exit "${exit_code:-0}"' sh "$@"
