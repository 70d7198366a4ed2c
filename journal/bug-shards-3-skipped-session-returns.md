# shards-3: a session that one start could not read returned without its reply

**Found by** a tester of the metadata servers, a model.

**How it showed.** With one replica, the block with a session was unreadable during one start. After the next start, a repeated `mv
--request-file` ran again and replaced the archived file.

**Cause.** The start skipped the session, so replay dropped its reply. Nothing deleted the session's older value, which the next start
loaded. File locks could return in the same way.

**Fix.** An unreadable key cannot be deleted by name. The start now logs the skipped range in a `KeysDiscarded` record, and every later
checkpoint repeats it, with the locks that were granted in that range since. All replicas therefore discard the same keys. A follower cannot
log, so its own checkpoints no longer skip a bad block. The record needs disk version 4. Its cost: after such damage, each checkpoint of the
shard holds the file locks of that range.

**Test.** `session_that_was_unreadable_at_one_start_does_not_apply_its_request_again` (`failover`), and
`unreadable_lock_does_not_return_and_a_later_one_in_its_range_stays` (`varve-core`).
