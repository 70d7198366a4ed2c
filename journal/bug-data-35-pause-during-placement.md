# data-35: a paused client gave a new file one copy

**Found by** the file simulator, in seed 3000000403971 at 0d85f41.

**Symptom.** A file had its only copy on a server that was then destroyed, although another was healthy.

**Cause.** The client was paused while it waited for one server to reconnect. The pause ended its connection to the other, which it did not wait for again.

**Fix.** The wait is repeated, up to three times.

**Test.** `mirroring::client_that_is_paused_during_placement_gives_a_new_file_two_copies` (simulator).
