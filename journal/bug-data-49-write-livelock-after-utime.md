# data-49: a write to a small file never returned after a reader's `utime`

**Found by** a tester of coherence, without any fault.

**Cause.** The `utime` raised the generation. The owner shard still grants a lease for an older one if the contents are equal, so the grant skipped the generation that the writer knew.
A lease for moving inline contents is unusable then, and was released. Nothing made the writer read the state again, so it repeated the same request for as long as the reader kept the file contended.

**Fix.** A grant that skips a generation expires the cached state.

**Test.** `write_to_an_inline_file_returns_after_a_readers_utime` timed out after 30 s before.
