# The fuzzer sent only enum variants 0 to 15

**Found** by a model tester, by reading. So no query for snapshots, quotas, purging or locks, and only 16 of 38 `DataChange`s, had been fuzzed, and nothing had fuzzed data servers.

**Cause.** Values were decoded from random bytes whose first was below 16. A wider first byte would not have been enough: nested variants had the same bound, and a request
with eight fields almost never had the file's generation and epoch, so it ended at its first check.

**Fix.** The generator is a `Deserializer`. It learns each enum's variants from the type, so new ones need no entry, and takes each field from the known values of the field's type,
which include the state of one file just before the request. Three new tests run on a cluster with quotas, rotating snapshots, mirrored and inline files, and the three workers.
Each counts the variants that have succeeded, and fails below 80% or 90%.

| Find | Fix |
|---|---|
| Replay panicked on `SetDirectoryAcls` of an absent stripe | It is an inapplicable record, like the other changes of a stripe |
| `FinishClone` stored any size, and the clone's next change overflowed and panicked. It took about 500 seeds | The size is limited to that of a file. Test: `clone_gets_no_size_beyond_the_limit_of_a_file` |
| `DataRequest::List` with `after` in another bucket made a reversed range, on which the simulated disk panics | The request is refused |
| `File::is_zeroed` panics on a reversed range | None: it is hidden, and its one caller passes parts of pages |
| A layout that names data server 65,535 makes a client keep 65,536 links, which slows it | None: only a holder of credentials that breaks the protocol can store one. The fuzzer's IDs end at 300 |

**The long run** took one hour on three cores: 4,265 seeds of each of six tests. Seven failed, all by `FinishClone`. After that fix, over 900 further runs of that test passed, from seed 0 on.
A script also made about 11,000 system calls with extreme offsets, lengths, times and IDs on two real mounts, beside a quota and snapshots. Nothing failed, and fsck was clean. It is no test of the suite.

**Tests.** `extreme_requests_cause_no_panic`, `library_calls_with_extreme_values_end_without_a_panic`, `extreme_requests_to_a_data_server_cause_no_panic_and_no_damage`. They take 2 s. **Cost:** none.
