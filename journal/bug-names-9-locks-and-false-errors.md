# Directory locks, late unlocks, and false `ESTALE` and `EDEADLK`

- **Found by** testers (models) of the mount and of real programs; the manual listed most as limits of FUSE.
- **Fixed.** A directory's `flock` was granted twice on one node after another node had moved it, because the new path had an alias. It now
  keeps its node number (`moved_directory_keeps_its_lock_and_its_working_directories`). Open file descriptions got `EDEADLK`; the mount
  now reads the `fcntl` command, and omits them from the search (`open_file_descriptions_that_wait_for_each_other_get_no_edeadlk`).
  A lock outlasted `close` while a read-ahead waited for a data server, because the kernel sends RELEASE only after the handle's READs.
  Such a `close` now waits for them (`close_beside_a_waiting_read_ahead_ends_the_lock`).
- **Open**, each with a test in `crates/varve-cli/tests/mount/open_name_bugs.rs`:

| Effect | Why |
|---|---|
| Two nodes both hold a directory's lock | `fuse_dir_operations` has neither `flock` nor `lock`, so no request arrives that the mount could grant or refuse |
| `fstat` of a removed file's `O_PATH` descriptor gives `ESTALE` | No request reports that descriptor, so the servers hold no inode for it |
| `link` or `setxattr` gives `ESTALE` if the file is replaced twice | `retry_estale` repeats a call once. The result needs the inode, which is gone. A local `link` fails in this race too: `vfs_link` gives `ENOENT` |
| `AT_STATX_DONT_SYNC` shows a directory's placeholder times | It sends no request, and exact attributes in a lookup would need every stripe |
| Another node can overwrite a running program | `i_writecount` is local, and the servers have no hold that denies writes. Not attempted |

## A `link` behind a waiting write

`vfs_link` takes the file's lock, which a write to a paused data server held. The lookup of a link's source now gets an alias once that write is 1 s old,
as that of a rename does, and so does the reply. Test: `link_does_not_wait_behind_a_write_to_a_paused_server`. A `linkat` of a descriptor sends no
lookup, and still waits.

## Attributes of a file that is replaced twice

`truncate`, `chmod`, `chown` and `utimensat` gave `ESTALE`. The kernel's second attempt now changes the replaced file, as a local file system does, and succeeds
if its inode is gone. Test: `attributes_of_a_name_that_is_replaced_continually_can_be_set`. A first version lost the lookup's time, which permits
that open: the kernel reads `security.capability` between the lookup and a truncation.

## Locks on directories

`flock` in `fs/locks.c` calls `security_file_lock`, and then `f_op->flock` or, without one, `locks_lock_file_wait`.

- **No FUSE server can be exact.** Let two nodes have the directory open. If only one calls `flock(LOCK_EX | LOCK_NB)`, it must succeed. No request
  precedes the result, so each kernel has the same state if both call, and both succeed.
- **Refusal by a security hook: attempted.** A BPF program on `file_lock` was to give `ENOLCK`. The development machine's kernel gave `EPERM`
  for its load, also to root. It has never run, and was not kept.
- **Refusal by a shared lock of the mount's own: rejected.** Blocking requests would wait for ever, and others would get a false `EWOULDBLOCK`.
