# The update log never shrank

**Found** in the fill of the [full-size run](full-size-0.3.1.md). Followers whose disks could not keep up held their log, which grew to between 1.2 and 6.3 GiB on all 16 servers. It was as large ten minutes later, and after a restart.
The manual sizes the log's volume at 1 GiB, and a server with under 512 MiB free there refuses growth for all its shards. So on such a volume, one overload would give `ENOSPC` for good. The run's volumes had 8 GiB.

**Cause.** Released segments were only reused, by design. The log was also trimmed only after each 8 MiB of appends, so the checkpoints at the end of a load released nothing.

**Fix.** Each minute, a thread removes the free segments that no append has needed in that minute, except eight. A fixed limit on free segments was rejected without a trial: trims release hundreds of MiB at once under load,
and preparing them again would double the log's writes. A log of over 256 MiB is trimmed after each checkpoint. No format changes.

| Checked | Result |
|---|---|
| Replay, also after damage to the `start` file | The oldest segments go first, which loses the same batches as their reuse |
| The fingerprint that detects a copied log | It needs a segment that it knows, so segment 0 stays |
| `varve log` beside a running server | It skips a file that is removed after its listing |
| A data server's journal | Not changed: it is bounded |

**Tests.** `log_shrinks_to_its_recent_need_and_replays_after_a_power_loss`, `idle_server_returns_the_space_of_unused_log_segments` and `checkpoint_of_a_long_log_makes_a_trim_due`. The overload itself was not repeated.

**Cost.** A load that rises after a quiet minute prepares its segments again, as on a new server.
