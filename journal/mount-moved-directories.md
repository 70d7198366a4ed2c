# A working directory that another node moves

## Problem

The kernel resolves `..` and `getcwd` from its dentries. After another node's rename, `../x` named a file in the old
parent, and `getcwd` gave the old path, or `ENOENT` for ever once anyone had looked that path up.

## Options

| Option | Result |
|---|---|
| A FUSE notification | None moves a dentry |
| Return the same node number when a caller looks up the new name | The kernel moves the dentry, but fails with `ESTALE` if the rename lock or the old parent's lock is held. Nobody may ever look it up |
| Fail relative paths with `ESTALE` in a moved directory | Right, but it would stop a job whose run directory is archived |
| **The mount looks the new path up itself** | Only its own thread can get that `ESTALE`, and retries |
| Delay the rename's reply until every node has moved its dentry | FUSE does not report `chdir`, so no server knows whom to ask. The move also needs the rename lock, which a local rename may hold while it waits for the first one |

With kernel permission checks, a relative walk starts with a GETATTR of its directory, before the kernel reads `..`. The
mount checks the directory's entry there, normally from a lease, and moves the dentry before it replies. So `..` is exact,
unless the parent's server or the kernel's locks delay the move beyond 1 s.

`getcwd` sends no request at all. It is corrected in the background, when the entry's lease is revoked or a lookup misses
the old name. A `getcwd` that directly follows the other node's rename can still see the old path.

If another process has already entered the new path, its alias owns that dentry. Replacing the alias would break that
process's `getcwd`. The old dentry then moves under the right parent with a name that no listing shows.
