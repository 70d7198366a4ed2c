# A working directory that another node moves

## Problem

The kernel resolves `..` and `getcwd` from its dentries. After another node's rename, `../x` named a file in the old
parent, and `getcwd` gave the old path, or `ENOENT` for ever once anyone had looked that path up.

## Options

| Option | Result |
|---|---|
| A FUSE notification | None moves a dentry |
| Only return the same node number when a caller looks up the new name | The kernel moves the dentry, but fails with `ESTALE` if the rename lock or the old parent's lock is held. Nobody may ever look it up |
| Fail relative paths with `ESTALE` in a moved directory | Right, but it would stop a job whose run directory is archived |
| **The mount looks the new path up itself** | Only its own thread can get that `ESTALE`, and retries |
| Delay the rename's reply until every node has moved its dentry | FUSE does not report `chdir`, so no server knows whom to ask. The move also needs the rename lock, which a local rename may hold while it waits for the first one |

With kernel permission checks, a relative walk starts with a GETATTR of its directory, before the kernel reads `..`. The
mount checks the directory's entry there, normally from a lease, and moves the dentry before it replies. So `..` is exact
([bug-names-5-stale-parent.md](bug-names-5-stale-parent.md)).

`getcwd` sends no request at all. It is corrected in the background, when the entry's lease ends or a lookup misses
the old name. A `getcwd` that directly follows the other node's rename can still see the old path.

A path walk that finds the new name first gets the same node number, so that locks and watches stay with the directory. If the
kernel cannot move the dentry, it repeats that walk, which waits for the mount's own lookup. The operand of a rename or removal gets
an alias that no other lookup returns. Two aliases stay in use only if the mount cannot read the caller's stack, or if one call meets two
moves that both find a lock busy. One dentry then has the right parent but is detached.
