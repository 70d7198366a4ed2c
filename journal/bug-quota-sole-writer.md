# A write near a byte limit took hundreds of round trips

A model tester found it. With 20 ms each way between all machines, writing 40 MiB took 2.7 s without a limit, and over 30 s under a limit of 50 MiB. 0.3.0 has it too.

**Cause.** A round gave a shard the remainder divided by four times the count of shards, and an allowance took half of that. With 24 shards, that was at most 270 KB and falling, so almost every write waited for a request, and many for a round.

**Fix.** For bytes, the count of shards in that divisor halves with each round during which no peer's level has risen and only one file has asked for an allowance. A sole writer's shard thus gets a quarter of the remainder, which is what all budgets together had. A second writer restores the old share.

The same write then took 9 s.

**Rejected.** A larger allowance for each large file: many writers would reserve the whole remainder, and a job that just fits would get `EDQUOT`. My first fix looked only at the peers, and did that to the files of one shard: 42 instead of at least 64 fitted in `first_write_of_a_new_file_needs_no_request_and_open_files_pass_no_limit`.

**Cost.** If a sole writer's shard stays down, the others do not know how much of its larger budget it has used. Several writers near a limit are as slow as before.

**Test.** `sole_writer_near_a_byte_limit_needs_few_round_trips`.
