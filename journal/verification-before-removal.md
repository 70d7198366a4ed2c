# Verification before a copy is removed

A run of `varve chaos --administration` lost keys. One store had a flipped bit that no scrub had reached, `set-replicas 1` kept exactly that
store, and the two intact ones were deleted. "Intact" had meant "no read has failed since the process started". File contents had the same gap.
Our first reaction, to end the injected damage before that round, hid a real loss and was reverted. It remains only before the `recover` round,
in which the other copies are down and the one survivor must serve.

## Metadata

| Option | Result |
|---|---|
| Delay only the deletion of the store | Rejected. Only members are sources of a repair, and copies merge at one log point, so a retained store repairs nothing |
| Also delay the removal from the in-sync set | Rejected for a lower count. A member that is no target never rejoins after a restart, and chaos restarts servers beside the command |
| Record the request in the shard's entry, and keep targets, members and stores until it is cleared | Chosen. It survives failovers, needs no new message, and one read of each store serves all three steps |

A failed server's race with its substitute sets no request unless it drops a member, so a cancelled copy still costs no verification.
If a key is damaged on all copies, a drain finishes once the new, merged copy is verified.

The scrub's iterator uses cached blocks even with `fill_cache` off, so it passes a file that was damaged after its blocks were read.
A verification therefore opens a read-only instance of the database for each step. We have not measured that on large stores.

## File contents

The worker sends `VerifyUnit` for each unit of the remaining copies, and removes the extra copy in the same epoch. A move thus reads each
remaining copy once more, on its own server. The scan no longer removes copies, because it must not wait for such reads.
A failed verification does not count as a failed copy: that would remove it, and keep one that is not verified either.
