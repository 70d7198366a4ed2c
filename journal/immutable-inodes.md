# Immutable inodes

`chattr +i` stores a flag beside the project ID, and travels the same way, as a virtual extended attribute. The shards check it while they plan a change, so it binds the library and the tree commands as well as mounts.

**A file that is being written.** ext4 sets the flag at once, and later writes on open descriptors fail. Here a lease holder has returned writes that its shard has not seen, and refusing their commit would lose them.
So the shard answers `EBUSY` while the file has a writer, and the client ends the writing and asks again. Once the flag is set, no new lease or write-sharing starts.

**A shared write that the flag interrupts** may have reached the data servers, so that the fence includes it. Its repetition then got `EPERM`, which claims that nothing was applied.
The first fix gave `EIO`, like a timeout. Reading the range back cannot tell a write that was overwritten from one that never arrived, but the primary's write IDs can, and `ReadUnit` already returns them.
The client now reads one byte of each unit, which makes its copies equal, and then looks for its ID. The write succeeds if all units have theirs, and gives `EPERM` or a short count otherwise.

**Repair goes on.** Changes that only move or compare copies bypass the flag. Otherwise an immutable file would never regain a lost copy.

**`statx` cannot show the flag.** The kernel takes only the basic fields and the birth time from a reply to STATX, and the flags of other replies have no such bit. Patches that copy `attributes` were proposed in 2025.
`stx_attributes_mask` lacks the bit, which tells a caller that the result says nothing about it.

`chattr +a` is not done: a lease holder would have to refuse its own overwrites, including those through mappings.

## The rules at 184bbd76

| Subject | Rule |
|---|---|
| Calls that give `EPERM` | `open` for writing, writes, truncations, and changes of the mode, owner, times or extended attributes. Links, renames and removals of the inode. In a directory, any change of an entry |
| Calls that still work | Reads, locks, changes of the project ID, the repair of copies, and `varve fsck --repair` |
| Writers | Their buffered writes are stored first, and their later ones give `EPERM`. A running write to a file that several nodes write can give `EIO`, and may then have been applied. If a node keeps writing for 4 s, setting the flag gives `EBUSY` |
| Mounts | `access` and `statx` ignore the flag. It is also the unlisted extended attribute `system.varve.immutable`. Directories always pass on their project ID, so changes of `chattr`'s `P` are ignored |
