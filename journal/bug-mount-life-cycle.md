# Signals, replacements and restarts that exposed or lost a mount

**Found** by model testers on 0.3.0, who compared the code with the kernel's and systemd's sources. Each test below fails with the binary of 0.3.0, and each tester's script was run again.

## SIGTERM to an earlier mount's process unmounted the new one

After `umount` in an outage, the process stays for its buffered writes. The next mount gets the same loop device, and the process knew its mount by that number.
The kernel reuses a number only after it has ended the connection, so the process now also requires that `/dev/fuse` is still connected, after it has read the number.
A flag that the session's thread sets would be late for a process that was stopped. Test: `signal_after_an_unmount_leaves_the_next_file_system_with_that_device`.

Other uses of the number: the abort files are opened while the mount exists; a new mount unlinks its crash table first; the old process's calls on "its" mount only read. The supervisor of an old, killed process replaces
a successor only if that has crashed at the same moment, and then keeps its restrictions.

## A replacement was writable where the crashed mount was not

The new mount and the unmount of the old one propagate to other namespaces, with the new mount's flags. That undid `ProtectSystem=strict`, `ReadOnlyPaths=` and `InaccessiblePaths=` of running services, and a `remount,ro` on the host.

| Option | Verdict |
|---|---|
| Do not replace a mount that has a restricted copy | Nearly every host with systemd has one, so no mount would be replaced |
| Mount on top of the crashed mount, made private | Jobs in slave namespaces would stay disconnected, and each crash would leave a mount and a loop device on the host |
| Cover each restricted view with a copy of itself | Chosen. A propagated mount goes below what is there, and a propagated unmount removes only one mount. Nothing changes for the host and for exact copies |
| Cover it with the new file system and the view's flags | It would keep the mount's process alive after the host's `umount` |

The views are found by the directory that they are mounted on, in the namespace of each process. **Not covered:** a namespace without a process, one that is created during the replacement, and one that has only unmounted the path, where any new mount appears.
Tests: `replacement_reaches_only_the_namespaces_that_have_an_exact_copy`, `replacement_keeps_the_flags_of_a_remount`.

**Cost.** A service with a restricted view gets `ENOTCONN` until it is restarted, and keeps the old loop device until then.

A second tester broke the first version twice. It covered a private namespace's own mount on that directory, and walked to every bind mount, so that a stalled file system blocked it. It now touches only the mounts
that the chosen placement can propagate to (`replacement_neither_covers_nor_waits_for_unrelated_mounts`). The placement on top, for Linux before 6.5, has not run. The same tester removed a directory of the unresolved
program path below, which stopped restarts and replacements; the resolved path now follows it (`mount_is_replaced_after_the_removal_of_a_directory_in_its_programs_path`).

## Smaller ones

| Bug | Cause and fix | Test |
|---|---|---|
| `--restart` and each replacement failed if the metrics address could not be bound | They now serve, and bind every 2 s | `replacement_serves_before_its_metrics_address_is_free` |
| `--restart` ran the old binary behind a symbolic link | `/proc/self/exe` is resolved. The path now comes from `AT_EXECFN`. A mount that 0.3.0 has started still knows only the resolved path | `restart_follows_a_redirected_symbolic_link` |
| A snapshot's mount was not replaced | The kernel answered the probe from its cache, so it has `AT_STATX_FORCE_SYNC` | `snapshot_mount_is_replaced_while_the_kernel_caches_its_root` |
| The supervisor triggered an automount after each idle timeout | Its `statx` calls have `AT_NO_AUTOMOUNT` | None: this kernel has no autofs, and the script, which needs a guest, was not run |
