# shards-11: a rename to depth 66,000 never returned; seed 528640 failed in the simulator

**Found by** a stress tester, a model, and by a run of a million seeds.

**Cause.** To escape a circle made by concurrent renames, the rank repair restarted after 65,536 directories, also in a tree that is really deeper.

**Fix.** It restarts when it meets a directory for the second time. Tests: `repair_ends_at_any_depth` and `walk_in_a_circle_restarts_the_rename` in `varve-namespace`.

**Seed 528640** was a fault of the simulator. With one replica, `check_running` took every shard for running, and then read the status of one that still
waited on its new disk. It now asks for the state machine.
