# A truncation waited for its own client's deferral

Two more messages at a shard's start shifted the simulator's schedule, and `calls_of_a_distant_client_end_beside_a_loop_of_truncations` failed: a truncation took over 3 s.
The trace showed a cycle. Its request for a deferral arrived in the pause after the previous one. Its next step, which completes a barrier, then got a deferral with `is_truncation: false`.
So its own attempts got `EAGAIN` until that had ended, and then `ESTALE`.

An interrupted truncation that gets `EAGAIN` now claims its client's deferral. Admitting every truncation of that client was the simpler fix, but one thread's loop of truncations
would then starve another thread's read. The test is unchanged.
