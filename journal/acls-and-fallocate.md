# POSIX ACLs and `fallocate`: not built

## ACLs

Format 5 has their room: `ReservedFields.acl`, and the actions `SetDirectoryFields` and `CreateDirectoryWithFields`, which project IDs already use. What remains:

1. `Permissions` is `Copy`, and every check in the shards, the client's cache and the scan takes it alone. Each needs the ACL too, and so do the leased entries that resolve a path without a server.
2. A default ACL replaces the umask, so the umask must reach the shard, and the saved form of a create must hold it.
3. Mounts use `default_permissions` with an attribute timeout of 0. With `FUSE_POSIX_ACL`, the kernel then sends a `GETXATTR` for each path component that the caller does not own. That slows every site, including those without ACLs,
   and was not measured. The alternative is to check permissions in the mount instead of the kernel.
4. The reference model, the audit and fsck need the rules of masks, `chmod` and inheritance.

A part of this would store ACLs that some interface ignores, which is worse than `EOPNOTSUPP`.

## `fallocate`

| Option | Verdict |
|---|---|
| Only set the size | Programs call `posix_fallocate` so that later writes cannot give `ENOSPC`. glibc's fallback, which writes each block, keeps that promise today, and this would end it silently |
| Write zeros | The same as that fallback, and it doubles the I/O of programs that call `fallocate` only as a hint |
| `DataRequest::Allocate` | Neither the grants of space nor repair know of allocated ranges. It needs durable reservations on the data servers, which is the next step |
