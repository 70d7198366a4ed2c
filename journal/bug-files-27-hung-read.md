# files-27: a read waited for a disk that hung only on reads

**Found by** a review of the disk watchdog, by a model.

**Symptom.** In the simulator, a read from a server that sent heartbeats and completed no request did not go to the other copy.

**Cause.** The watchdog's probe is a write, and a client leaves only a silent or stalled server.

**Fix.** After 0.75 s, the read also goes to the next in-sync copy. No copy is removed. A file whose copies may differ, as a write-shared one, still needs its primary.

**Second fix.** A tester of the core, a model, showed that such a disk also blocks appends, and then all of a node's writes. A server now reports a stall once one read or small write has outlasted 25 probes, which takes 5 s.
The simulator has no watchdog, so a test of real processes replaces the expected failure. A file lease blocks the server's `open` there.

**Test.** `mirrored_io::read_uses_another_copy_while_one_does_not_complete_it` (simulator), and `read_of_a_write_shared_file_ends_while_its_primary_hangs_on_reads` (`data` suite).
