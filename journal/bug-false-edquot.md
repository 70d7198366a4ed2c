# False `EDQUOT`

Three model testers of 0.3.0 found these. Their tests are in the simulator's `quotas.rs`.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| `EDQUOT` at 32 of 1,000 inodes, within 0.6 s of a server's crash | A round waited for a peer's failover only if it had no level of that peer, however old | A round that may refuse waits for it. One that has omitted such a peer can admit, but not refuse | A true refusal waits for the failover, at most 2 s | `last_known_usage_*` |
| `EDQUOT` after an unlink had made room | After 64 refusals, a round's result was reused for 20 ms | The next round is delayed instead | A process that ignores `EDQUOT` makes 50 calls a second | `removal_makes_room_at_once_after_*` |
| A closed `O_TMPFILE` file kept its quota for minutes | Only the reclaim worker ended its right to a link | The creator sends `AbandonTemporaryFile` after its last close (format 6) | One query in the background for each such file, and a change if it has no link | `temporary_file_returns_*` |

Truncating the closed file would need no new format, but a delayed link could then name an empty file. A descriptor with `O_PATH` does not keep the file linkable.
The reclaim worker remains for a crashed or restarted mount.
