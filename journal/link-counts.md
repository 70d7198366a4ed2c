# Link counts that commute

## Problem

Each link and unlink locked the file exclusively from prepare to outcome. Removing 30,000 links to one file therefore
committed one at a time while all others aborted and retried, and `varve rm -r` timed out.

## Options

| Option | Result |
|---|---|
| The `Commute` mode of directories | Wrong. Readers do not wait for it, so a stat could miss an acknowledged link |
| Share the lock without a limit, because each pending unlink holds its own entry | Wrong. A link can be acknowledged and unlinked again before the file's home has its outcome, so the count reaches 0 early. The seeded bug `link_count_shared_at_its_bound` is this option |
| An escrow lock: at most `link_count - 1` holders | Chosen |

With fewer holders than links, no order of outcomes removes the last link, so no precondition depends on another
holder. Links count as holders too, which keeps the lock table ignorant of signs: concurrency doubles with each round
of commits. The change time is the maximum, because a crash can reorder outcomes. A waiter keeps new holders out, as
for a stripe.

On a loaded machine with four servers, `varve rm -r` removed 30,000 links in 0.2 s and 120,000 in 1.0 s, one run each.
