# The mount on Linux 6.1

## Problem

All tests had run on Linux 7.3 only, and labs run older kernels. Directed programs had shown that one failed lookup on 6.1 detaches other
jobs' mounts.

## Method

`scripts/run-on-kernel` booted Debian's 6.1.0-60 in QEMU with software emulation, on an overloaded machine. Tests took up to 100 times as
long, so they ran in several groups and at several commits.

| Of 127 mount tests | Count | Notes |
|---|---|---|
| Passed | 95 | With all those of mappings, waiting, containers, file data, locks and permissions |
| Need a newer kernel | 2 | `name_to_handle_at` cannot be refused, and `fanotify` on FUSE gives `ENODEV` |
| Could not start | 1 | The chaos run's first mount timed out |
| Not run to their end | 29 | Mostly the byte model, the races between mounts, MPI-IO and the real programs |

Twelve directed programs for lost stores, outages and capabilities passed too.

## Findings

| Observation | Cause | Change |
|---|---|---|
| `msync` gave `EIO` after an outage had ended, in 4 of 4 runs | The page was written back during the outage, which timed out | [The mount keeps such pages](mapped-pages.md#write-back) |
| A test's process sometimes died of a signal | It stored to a mapping while the servers were paused. A sleep of 1.2 s before the pause gives `SIGBUS` on 7.3 too: the refresh has dropped the page, and its read times out | The test stores first |

## Second run

It also used software emulation, at a load average of 150 to 230 on 32 cores: eight guests with one CPU each, for 14 minutes. Guests with
three CPUs could not even start a cluster, because each CPU waited for the host 83% of the time.

| Of 128 mount tests | Count | Notes |
|---|---|---|
| Passed | 61 | With the two that needed a newer kernel. They now assert `ESTALE` and `ENODEV` on an older one |
| Passed after a correction of the test | 1 | `sendfile` waited for a paused data server, since it sends a GETATTR on this kernel |
| Failed, twice | 1 | 3,000 creates through the socket did not end before other calls timed out. Emulation is the likely cause |
| Not run to their end | 65 | With the byte model, the races between mounts, MPI-IO and the real programs, again |

## Third run

Four emulated guests of two CPUs ran 8f8177c for an hour at a high scheduling priority, the slowest tests first. They passed 115 tests, and did not reach
7 that the second run had passed. The other six failed:

| Tests | Cause | Result of a separate run |
|---|---|---|
| Three of MPI-IO | The guest had no host name | Pass, now that the script sets one |
| 3,000 creates through the socket | **A defect**: each call beyond the mount's limit of 1,024 polled it | Passes, now that such calls wait in the caller |
| Random faults | Only 19 calls on mounts completed, with no violation; the test needs 50 | Passes with eight CPUs |
| `fsx`, 100,000 operations | Did not finish in 900 s | Passes in 2,357 s |

So each of the 128 tests has passed on this kernel.

**Wrong guess.** The creates' timeout was blamed on emulation. It failed with six CPUs too, which led to the polling.

Of the tests and changes after 8f8177c, only the queue of those calls and part of `resized_reads` ran on this kernel. Linux 5.14 was not run.

## Fourth run

Thirty tests of file contents ran on the state machine, on 6.1.0-61 and 6.12.124, in emulation at a load of 100 to 180. A replicated cluster kept losing its copies there, so `VARVE_TEST_SINGLE_SERVER` gives it one metadata server.
The byte model ran with `VARVE_TEST_FILE_COUNT=2`, after its twelve files had not finished in 400 s. 27 tests passed on 6.1 and 28 on 6.12, and none reported a wrong byte or size.

| Test | 6.1 | 6.12 | Cause |
|---|---|---|---|
| `late_reply_to_a_change_keeps_the_size_of_another_mounts_append` | Did not run | Did not run | It needs four metadata servers |
| `sendfile_reaches_the_returned_appends_of_two_mounts` | Stopped after 7 minutes | Failed | It needs 100 appends in each 30 s |
| `nodes_that_append_truncate_and_read_all_finish` | Failed with two CPUs, and did not finish with one | Failed with one CPU, passed with two | Calls took over 30 s. With counters on 6.1, the guest was at most 2% idle and calls finished in each 5 s, so that was no deadlock |
| `write_that_returns_after_a_later_truncation_shows_no_zeros` | Passed | Failed once, then passed three times | **Unknown:** the first run's output was cut. Its subscriber gives up after 30 s, and that run took 295 s |
