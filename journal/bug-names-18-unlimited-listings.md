# Open listings could fill `/var/tmp` and the mount's memory

- **Found by** a tester, a model. It was a regression of the fix of [names-14](bug-names-14-listing-of-two-instants.md).
- **Symptom.** Any user could fill the volume by opening a large directory many times.
- **Cause.** Each open listing had 4 MiB of memory and a file of its own, and continued in memory once the volume was full.
- **Fix.** A complete snapshot is compared with the latest one of its directory, and dropped if they are equal. `SpoolQuota` limits memory and
  files, in total and for each user, and `readdir` gives `ENOMEM` beyond both. Small listings are exempt.
- **Rejected.** Evicting an idle listing would mix two snapshots again. A fixed limit on files would refuse one huge directory on a large volume.
- **Cost.** A second listing of an open directory also reads the first one's file.
- **Tests.** `open_listings_share_equal_snapshots_and_leave_space_in_the_spool_directory` in `crates/varve-cli/tests/mount/listings.rs`, and
  `memory_is_limited_per_user_and_in_total`.

## The rules at 184bbd76

Reading a directory from offset 0 takes a snapshot, which needs read permission at that time. The mount fetches all of it before
it returns the first entry, so a failover neither fails nor changes a listing. What exceeds 4 MiB goes to an unnamed file in
`/var/tmp`, or stays in memory if that fails. Offsets are name hashes, so `seekdir` also accepts an offset from another open.

Equal snapshots share their space once they are complete. A mount's open listings take at most 1 GiB of memory and half of the free space
of `/var/tmp`, and one user's take half of that. Beyond both limits, a listing of over 64 KiB gives `ENOMEM`.
