# `posix_fallocate` erased another node's bytes

**Found** by two model testers of 0.3.0. `fallocate` gave `EOPNOTSUPP` while another node had the file open, for 30 s after its `close`, and after 10 s of a metadata outage.
glibc then writes one zero byte to each block, and reads no block beyond the size at its start. 256 bytes of a synced MiB were lost, and every call succeeded.

**Cause.** During a FALLOCATE the kernel sets `FUSE_I_SIZE_UNSTABLE`, and discards all attributes. So the mount cannot lower the size or change the owner for another node's notice.
Two allocations that wait for each other's confirmation would never end, and the refusal avoided that.

**Fix.** The page cache's state machine has `LockedRequest::Allocation`, and the refusal and its timeout are gone.

| During an allocation | Rule |
|---|---|
| A notice that only raises the size | As always. A notification is never discarded |
| A notice that needs a lower size or another owner | It drops the pages, and ends once the mount's own `lseek` is in the queue of the file's lock. That call keeps the lock until the kernel has the attributes, so no later append or `fchmod` uses old ones |
| Other refreshes of that kind | They wait for the allocation's end |
| A lowering from before it, which may wait for a READ | The allocation waits before it changes anything, and gives `EINTR` if that READ needs a further lowering. Truncations have the same rule |

| Option that failed | Why |
|---|---|
| Another errno than `EOPNOTSUPP` | Safe, but each rank of a parallel job would fail |
| Treat it as a truncation | The reply to a truncation replaces the size and the owner. That to an allocation only raises the size |
| No wait for an earlier lowering | Seeds 603 and 110006 of the model: the reply waits for the lowering, that for a READ, and that for a lowering which the kernel discards |

**Tests.** `holes::allocation_succeeds_while_another_node_uses_the_file`, `holes::allocation_waits_through_a_metadata_outage`, `holes::allocations_of_two_nodes_end_*`, and `model::allocations_*`.

**Cost.** None for other calls. Other nodes' reads and writes of the file wait for the whole allocation, as before. Their `stat` does not.

## Other errnos that start a fallback

From a search of glibc (04e750e75b), coreutils (7860a2c15) and gnulib for comparisons with `EOPNOTSUPP`, `ENOSYS`, `EINVAL`, `EXDEV`, `ENOTTY`, `ENODEV`, `EBUSY`, `EISDIR` and `ESTALE`.

| Caller | Errno and fallback | The mount |
|---|---|---|
| `posix_fallocate` | `EOPNOTSUPP`: **writes zeros** | Never for mode 0. Other modes have no emulation |
| `pwritev2`, `preadv2`, `renameat2`, `statx`, `faccessat`, `fchmodat`, `utimensat`, `pathconf`, gnulib's `utimens` | `ENOSYS`: older calls, some without atomicity | `convert_error` never returns `ENOSYS`. So the `EOPNOTSUPP` of `RWF_NOAPPEND` reaches the caller |
| `mv`, `mv -n`, backups (`renameatu`) | `EINVAL`, `EOPNOTSUPP`: **`lstat`, then a replacing rename** | `RENAME_NOREPLACE` and `RENAME_EXCHANGE` always work. `EINVAL` is for a cycle or over 1,024 groups, for which the second rename fails too |
| `mv` | `EXDEV`: copies and removes | Never, also between projects |
| `cp`, `install` (`set-permissions.c`) | `EOPNOTSUPP`, `EINVAL`, `EBUSY` for an ACL: `chmod`, and an error unless the ACL equals the mode | Only with `acls = false`, or for an invalid ACL. Never for load or an outage |
| `cp`, `cat` | `ENOTTY` and others from `FICLONE` or `copy_file_range`: `read` and `write` | As safe. The kernel's generic copy uses the same requests |
| `cp` | `EINVAL`, `EOPNOTSUPP` from `SEEK_DATA`: reads everything. From a punch: ignored, beyond the end of its own output | Never, and both are safe |
| `cp -p`, `mv` | `EPERM`, `EINVAL`, `EACCES` from `chown`: continues without set-ID bits | Only where a local file system gives them |
| `shred`, `dd` | `EINVAL`, `EBADF`, `EISDIR` from `fdatasync`: `fsync`, then `sync`, **which reports no error** | A failed sync gives `EIO`, `ESTALE` or `ENOSPC` |
| `shred`, `dd` | `EINVAL` with `O_DIRECT`: repeats without it | Never. It needs no alignment |
| `tmpfile` | Any errno from `O_TMPFILE`: an exclusive create and an unlink | As safe |
| `remove`, `realpath`, `chmod -h`, `chown -h` | `EISDIR`, `EINVAL`, `EOPNOTSUPP`: they tell the type of the file | Decided by the type alone |
| Locale and `nss` files | `ENOSYS` from `mmap`: `read` | Never. Neither has a fallback for the `ENODEV` of a writable mapping |
