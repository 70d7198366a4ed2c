# A mount's listing mixed two snapshots

- **Found by** a model that compared the manual with the promises.
- **Symptom.** If a server restarted or failed over during a large listing, the rest came from a newer snapshot. A file that was renamed
  within the directory could appear under both names or under neither.
- **Cause.** Snapshots are in one server's memory, and the mount read pages only when the kernel asked for them.
- **Fix.** The mount reads the whole snapshot before its first reply, and starts again if it is lost. It shares `ListingSpool` with the tree commands.
- **Rejected.** `ESTALE` would fail calls in one failover. Continuing only if the returned part is unchanged would too, in any busy directory.
- **Cost.** The first `readdir`, and a `seekdir` before it, take as long as the whole listing. A program that reopens a directory after each batch pays that each time.
- **Tests.** The `listing_continues_*` tests, which failed without the fix, and `offsets_of_a_spooled_listing_are_valid_in_any_open`, in
  `crates/varve-cli/tests/mount/listings.rs`.
