# Open finds in permissions and on users' mounts

Found by a model tester of 0.3.0. The causes come from reading. No fix was tried; each row has the next step.

| ID | Cause | Next step |
|---|---|---|
| names-26, set-ID bits | The kernel sends an empty SETATTR, both for `chown(-1, -1)` and before a write. A punch of a hole takes no lease, which is what clears the bits | A change that only clears the bits. A `chmod` to the computed mode would race with another node's |
| names-26, listing | The listing is read at the first READDIR, and checked again as the opener | Read it with `DAC_READ_SEARCH`, without caching attributes under that identity |
| bytes-58 | A detached user's mount has no path to itself, so it cannot lower the kernel's size | Keep an `O_PATH` descriptor of the root from SIGTERM on. That does not cover `fusermount3 -uz` |
| bytes-59 | The reader's mount calls `statx` by a path from its root, whose permission check needs the root's shards | Answer the mount's own GETATTR of the root from its recorded attributes |
| `ulimit -u` | Each own call and blocking notification needs a new thread | Keep spare threads from the start |
| `ftruncate` with `EBUSY` | Without stacks, a repeated size may be the kernel's rollback of an `io_uring` write | Find other evidence that no ring request runs at the return of the call |

[Later fixes](bug-permission-routes.md) close most of what this file leaves open about permissions.
