# A shared write beside a truncation exceeded a quota

**Found** by two model testers of 0.3.0. Two nodes wrote at the end of a sparse file of 9 GiB while a third truncated it and extended another file. The usage reached 18 GiB under a limit of 10 GiB. With `utime` instead, it exceeded the limit by 171 KB.

| Cause | Fix |
|---|---|
| The client compared the write with its cached size once, and repeated it unchecked after the truncation's fence | Each attempt needs the allowance of its own generation. If a repetition is refused, the write succeeds only if an earlier attempt has its IDs on the data servers |
| The shard dropped an allowance with the generation, or after a sweep. But a shared write reaches the data servers before its commit, and a barrier commits it later | The allowance stays until a later epoch is confirmed, or a truncation has cut the write off. That of a pending append stays with its range |

An allowance without a timeout must have no spare bytes, or an idle file would keep them for minutes. So each extending shared write asks for exactly its end. A write that is refused for space runs a barrier, which returns it.
Refusing the commit instead does not work: readers may have seen the bytes.

**Tests.** `quotas::shared_write_needs_quota_again_*`, `quotas::shared_write_of_a_paused_node_*` and `quota_admission::allowance_of_a_shared_write_*`.

**Cost.** Once any byte limit exists, one query for each shared `pwrite` that extends a file, beside its two durable steps. It was one for each second or doubling. Appends are unchanged.
