# A shorter test cycle

CI took 32 minutes, and an edit of the client took 3 minutes before its first test. All times here are from 32 cores that other builds and tests also used.

## A process per test

`cargo test` ran the suites one after another, with 8 threads. With nextest and 16 processes, the 1,389 tests took 319 s at a load average of 50. No debug assertion fired.

Port blocks were already locked across processes, by abstract sockets. Two other things were not safe:

- A server has its own session, so it would survive the termination of its test.
- A test's `unshare --mount` copies every other test's mounts, which then outlive their `umount`.

So each test gets its own namespaces, which costs about 30 ms. That broke the three MPI tests with `SIGSEGV`: Open MPI names its segments in `/dev/shm` by process ID. `/dev/shm` is now private too.
The end of a PID namespace kills a mount and its watchdog at once, which can leave a thread waiting forever. So the wrapper first writes to each watchdog's abort file.
Connection numbers from `fdinfo` were rejected for that: another test can reuse one meanwhile.
A private `/tmp` was rejected, because the checkout may be there.

Nextest also hides the stderr of a test that passes, which would have made skips silent. They go to a file that `scripts/test.sh` prints.

## An edit of the client

| Edit | Until all test programs are built |
|---|---|
| One line in `write_exclusive` | 12 s |
| One line in `Client::get_engine`, which is inlined everywhere | 41 s |

So the profile stayed at `opt-level = 1`, with dependencies at 3. These builds had no debug information.

## One build of RocksDB

| Option | Result |
|---|---|
| The scripts export `ROCKSDB_LIB_DIR` | Rejected: a plain `cargo build` after each script would compile RocksDB again, for 40 CPU-minutes |
| `[env]` in `.cargo/config.toml` | Rejected: a plain build of a fresh clone would find no library |
| An optional `include` of a file in `target/` | Chosen. It exists only while the library does |

## CI's stages

| Run, with other work on the machine | RocksDB | Lint | Test build | Tests | Installation | Seeded bugs | Total |
|---|---|---|---|---|---|---|---|
| Fresh clone, load average 30 to 150 | 369 s | 658 s | 191 s | 272 s | 454 s | 1,092 s | 1,092 s |
| Dependencies and tools built, load average 110 to 200 | | 95 s | 144 s | 542 s | 650 s | 673 s | 690 s |

The seeded bugs were the longest stage. Two of the five need a scripted test, so each ran a whole suite with the bug and again without. They now name their test, and the control repeats only that one.
The second row has that change. No fresh clone was timed after it, and none on an idle machine.

## Sleeps

Four sleeps stood for a state that can be observed, and now wait for it: a page fault in three tests, and a published lock wait. Most others are a fault's duration, outlast a timeout, or pace a workload.
About 20 in the mount's tests give the mount time to reach an internal wait, which nothing outside shows. If one is too short, its test misses the race and still passes.

## Marks that accepted either result

| Test | Bug seen | Now |
|---|---|---|
| names-9, `O_PATH` and cached attributes; shards-22 | 12, 12 and 10 runs of as many | Strict |
| names-7; names-8; names-9, `link`; bytes-11 | In every run | Strict, and the race repeats until it occurs |
| shards-21 | 6 of 10 | Strict. Wrong guess: its 3 s were too short. With 60 s it still gave no answer. The saved disk could have the test's `mkdir` in doubt, so the test now waits until that is settled: 8 of 8. Its sibling without a snapshot could pass for the same wrong reason |
| shards-5 | 0 of 10, and 0 of 200 with the power loss at 0 to 995 ms | That sweep, with plain assertions. It is ignored by default, because the open bug can fail it |
| shards-10, slow link and handover | 0 of 8 seeds; first at seed 4 | Ignored searches over seeds. Any change of the protocol selects other seeds, so a strict mark on one seed would fail unrelated changes. The other expectations stay in the ordinary run |

## Weakened tests

| Test | Now |
|---|---|
| `waiter_that_reconnects_first_*` | The holder returns after each of 0 to 11 s instead of 6 s, and must still be able to write. A second test leaves it cut off, and requires `ESTALE`. The first version's `EAGAIN` for a holder that never returns was data-36 |
| The hung read | 10 s instead of 40: the server's 5 s of detection and the first version's 5 s. Detection counts synchronous probes, so the data servers are on tmpfs. It takes 5.7 s with its set-up |
| `copies_without_their_newest_table_*` | `ls --timeout=15` follows the start directly again, before any wait for the repair |

## Two reproductions that did not end

Both ran on 613eebc.

- A synced write of zeros after a call that precedes the first `open`: the script pauses the data servers, starts a read-ahead, and resumes them only after `open(O_RDWR)` returns. That `open` now waits in
  `fuse_file_open` while the read-ahead cannot end, so the script waits for itself. When a timer resumed the servers, the `open` returned and the bytes were right.
- A rename into a directory at depth 66,000: it passed in 59 s, of which the rename took 2.8 s. The rest is its 66,000 synchronous `mkdir` calls, which exceed the script's 175 s once a commit takes 2.6 ms.

## Found with the replicated fixture

A repeated request returned `participant_count` 5 after a first reply with 4. The first reply counts servers, and the stored one counts shards, because it must be equal on all replicas and has no set of shards.
The count only feeds statistics and pacing. It is now documented, and two tests of saved requests compare the change's output alone.
