# files-29: a dead appender blocks readers for a hold term

**Found by** earlier checks of the project, by models.

**Symptom.** A read that reaches the reserved range of a node that has died waits up to 70 s, and then gets a hole.

**Cause.** The shard cannot tell a dead node from a paused one before the term has passed.

**Open.** No fix was built. An earlier expiry would fail the append of a node that is only paused.

**Test.** `open_file_bugs::read_ends_soon_after_the_death_of_an_appender` (simulator), an expected failure.
