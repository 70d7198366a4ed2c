# A change time that fell, and set-ID bits that `fallocate` kept (names-26)

**Found by** model testers, with `chmod_lowers_change_time.py` and a comparison with a local disk.

**The change time.** A write gives it the writer's clock. `chmod`, `setxattr` and `truncate` then assigned the server's, 100 s earlier. They now use `raise_change_time`, as ACLs, flags and renames did.

`link` took the maximum, and so left it. Adding 1 ns there does not commute: links at times 1 and 2 give 2 in one order, and 3 in the other, and copies may apply them in either.
An exclusive step would serialize all links to one file. So the mount, which reads the attributes before and after a link anyway, sends an empty change if the time has stayed.
The library's `link` and the removal of a link still leave such a time. So does a write after a truncation or `utimes`, which follows the new modification time. Moving that into the future too would disturb `make`.

**The bits.** Only a commit cleared them, as the descriptor's opener. A punch of a hole and an allocation of data commit nothing. Both now start with `ClearSetIdBits` (format 6) if the file has such a bit,
as the opener and, on a privileged descriptor, as the caller. Writes and truncations already pass on their caller. `chown(-1, -1)` stays open: the kernel sends the same empty SETATTR before a write.

**Tests.** `permissions::each_change_raises_a_change_time_that_a_faster_clock_has_set` and `fallocate_by_a_user_clears_set_id_bits_whoever_has_opened_the_file` (mount).

**Cost.** An unprivileged `fallocate` reads the permissions first, which is one request unless they are cached.
