# The rate under overload, and the wait for a server without clients

[The independent check](independent-check-0.3.0-core.md#other-missed-limits) missed two limits. Neither is a regression from 613eebc, and neither is fixed.

## The rate under overload

**Problem.** At four times the peak rate, `climate` reached 76%, 66% and 46% of the peak. The limit is 70%.

**Cause.** The check takes the peak from 2,048 processes, and overloads with 40,000. An operation of the larger load costs more, at any offered rate:

- A job then lasts about 100 s instead of 3 s. A shard's cache keeps three frozen generations of 4 s each, so a job's keys reach RocksDB, are compacted, and are read back for its purge.
  With 2,048 processes they are removed while they are cached. Reads and compaction took 14 to 30 µs per cross-server operation, and the servers have only two CPUs.
- Clients send 2.8 requests per cross-server operation instead of 1.9, and the additional ones are queries. A process's calls are seconds apart, so its leases have probably expired; this was not traced.
  Fuller packets offset that: the event loops' time per operation does not rise.

The machine's other load decides on which side of 70% a run falls. The peak is one sample of 8 s, a minute or two before the overload, and it ranged from 2,900 to 34,000 with one binary.

**Method.** The check's cluster: 4 metadata and 2 data servers on two CPUs with a raised priority, and 32 clients. Its recorded load was omitted, so the share of that load is not known.
*New* is 2aa4054d, and *old* is 613eebc. They alternated on two pairs of CPUs, at load averages of 27 to 112. Rates are cross-server operations per second, and all costs are per such operation.
Each cell has the value at the peak, and then the value in overload. No call failed, and no recovery started.

| Run | Rate | Ratio | Servers' CPU time, µs | Event loops, µs | Reads and compaction, µs | Requests | Store reads | Servers' packets |
|---|---|---|---|---|---|---|---|---|
| New 1 | 23,600; 21,200 | 90% | 72; 91 | 62; 56 | 0; 26 | 1.92; 2.78 | 0.00; 1.41 | 1.02; 0.22 |
| Old 1 | 21,600; 20,200 | 94% | 79; 96 | 67; 58 | 2; 30 | 1.93; 2.83 | 0.01; 1.47 | 1.05; 0.26 |
| New 2 | 34,000; 21,400 | **63%** | 58; 86 | 50; 54 | 0; 24 | 1.86; 2.87 | 0.00; 1.50 | 0.84; 0.20 |
| Old 2 | 28,600; 19,100 | **67%** | 65; 95 | 56; 57 | 0; 29 | 1.83; 2.93 | 0.00; 1.56 | 0.94; 0.25 |
| New 3 | 21,000; 26,100 | 124% | 70; 75 | 61; 50 | 0; 17 | 2.11; 2.77 | 0.02; 1.35 | 1.27; 0.20 |
| Old 3 | 27,800; 29,200 | 105% | 71; 66 | 61; 45 | 0; 14 | 1.82; 2.77 | 0.00; 1.24 | 1.12; 0.19 |

Prepares stayed at 1.31 to 1.36 per operation, so overload repeats no transaction. A further new run measured a peak of 3,000 at a load average of 112, so four times that was no overload.

**Controls**, all with the new binary:

| Question | Result |
|---|---|
| Does the offered rate lower the rate? Four times the peak, from the same 2,048 processes | No: 92% and 118% of the peak, with 1.8 requests and 0.01 store reads. A third run had a peak of 2,900, and so no overload |
| Do 40,000 processes cost more without overload? 8,000 offered and reached | Yes: 2.98 requests and 2.41 store reads. In overload, the same run had 2.67 and 1.04, and a rate of 30,200 |
| The same, while other programs took a third of the two CPUs | 7,200 of 9,600 offered, with 3.35 requests and 2.45 store reads. In overload, 11,200, with 2.89 and 1.68 |
| Is the generator the limit? | No: in the table's overloads it used 0.7 to 0.9 of its two cores, and the servers 1.9 to 2.0 of theirs |

The check's run with 46% had a load average of 135 to 170, and a peak of only 10,100. Its rate rose from 1,100 to 9,200 within the overload, which suggests that other load ended. It was not repeated.

**Wrong guess.** The check's `--store-cache-mib 32` seemed to cause the reads. With the default of 1,024, two runs still had 1.98 and 1.27 store reads, and ratios of 74% and 189%.
That option sizes RocksDB's block cache, which is below the generations.

**Not tried.** A larger `frozen_generation_count` would avoid reads, but not compaction. To cover these jobs it would need about 50 generations, which cost memory and a lookup each per miss.
That is too large a change for the last hour of a release.

The check is unchanged, and can still fail. A replacement should take its peak from the same 40,000 processes, just before and after the overload.

## A metadata server loses all its clients

**Problem.** Calls waited 4.4 to 5.5 s, and the check's limit is 5 s. The manual had no time for this fault. [The design](large-failures.md#the-reaction-to-each-failure-in-030) says that the handover comes within about 3 s.

**Cause.** The server waits for two lease terms without a client's frame, and for reports from two clients. The handover then takes one more term.
These runs cut one of 6 servers off from 6 clients with 300 operations per second, at load averages of 47 to 92:

| Binary | Detection, s | Longest call, s |
|---|---|---|
| New | 2.4, 2.3, 2.6, 2.1 | 3.6, 3.4, 3.7, 3.3 |
| Old | 2.4, 2.1 | 3.6, 3.2 |

Six more runs gave no result. In the two whose output was kept, the load's set-up had missed its start time.

So 3 s is the minimum, and not a bound. In the check's run with 5.5 s, the logs show the detection at 3.2 s, and the last new leader serving at 4.4 s.
The slowest calls there were appends to shared files. Why they took another 1.1 s was not traced; it equals one lease term.
A shorter detection would move shards after shorter network faults, so the times are unchanged.
