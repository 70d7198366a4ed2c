# names-13: separate short outages add up to a mount's outage timeout

**Found by** a tester of failovers, a model. A rename between directories fails at once with `EIO` or `EAGAIN`, although no outage came near 10 s.

**Trigger.** One server is killed for 0.3 s every 6.3 s (one replica, 3 of 3 runs), or for 0.1 s every 8 s (three replicas, 3 of 5). With 12 s between kills, no call failed.

**Cause.** `varve-fuse/src/outage.rs` probes only while a request waits. If no probe sees the shard return, the start of its outage survives any gap below 10 s, and successful calls do not reset it.

**Fix.** A shard counts as failed only if the client has also had no reply or renewal for it in the last 10 s. More probes would still be
samples, which periodic outages can defeat. `--timeout` already used that fact.

**Test.** `short_outages_do_not_add_up_to_a_timeout` in `crates/varve-cli/tests/mount/waiting.rs`, which gave `EIO` without the fix.
