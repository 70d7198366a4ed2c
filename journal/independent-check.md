# The independent check

## Problem

The simulator and `varve chaos` share one model, written with the product. A mistake in it would hide a bug from both.
`varve-audit` ([testing](../docs/testing.md#audit)) was written from the design and the manual, without reading
`varve-check`, the chaos checker or the simulator's model.

## Method

One recorder runs four library clients and three mounts on one clock, so no result depends on clocks that agree. Each
client machine has its own recorder and its own files.

| Decision | Reason |
|---|---|
| Short rounds in new directories, read back after the load | Unknown outcomes make a search exponential. Rounds bound it, and the late read checks durability for all of them |
| The model holds entries only | Link counts, sizes and the existence of inodes are derived, so a half-applied change matches no state |
| P5 from a fixed set of healthy servers | It needs no log of fault times, and a wrongly delayed call cannot be reclassified |
| ESTALE from a call by name needs a concurrent change | The first checker accepted every ESTALE as "changed nothing". That would have hidden three of the bugs below |

## Runs on 62de931

All ran on commit 62de931, built without link-time optimization, with six metadata and three data servers. No run had a
violation, fsck was clean after each, and the `climate` load beside them had no wrong answer.

| Setup | Runs | Faults | `climate`, cross-server operations per second offered |
|---|---|---|---|
| One machine, `scripts/run-audit`, shared with other work | 240 s on all hosts; 150 s on hosts 0 and 3; 150 s on 1 and 4 | 73 power losses (8 of all hosts), 23 kills, 33 pauses, 60 partitions, 9 paused mounts; a last power loss in each run | 2,000 |
| Six server machines of 2 cores, three client machines of 4 | 240 s on all machines; 200 s on servers 0 and 5 | First run: 14 power losses (4 of one machine, 5 of two, 5 of all six), 9 kills, 13 frozen machines, 12 partitions. Second: 22 power losses, pauses and partitions of 6 to 7 s | 7,500 |

| Promise | Evidence | One machine | Separate machines |
|---|---|---|---|
| P1 durability, P2 atomicity | Namespace histories whose every directory and inode was read back after the load | 856 | 1,592 |
| P3 linearizability, with errors, caches and striped reads | Library calls in them | 187,146 | 336,654 |
| The same between mounts | Operations of system calls in them | 138,033 | 247,895 |
| No cycle | Renames refused with EINVAL, each at an instant when it would have made one | 1,073 | 1,778 |
| A listing is a snapshot | Listings of 600 files during renames | 1,540 | 1,838 |
| P4: one effect and one result per request ID | Further submissions | 53,811 | 98,700 |
| "Not applied" and EAGAIN change nothing | Such results | 1,531 | 4,198 |
| An unknown outcome has at most one effect | Such results, most from 1 ms timeouts | 17,739 | 34,756 |
| P5 failure isolation | Calls on healthy servers, all successful | 148,959 | 169,271 |
| | The longest of them; the limit is 3 s | 872 ms | 963 ms |
| `fsync` and `close` make data durable and visible; unaligned regions do not disturb each other | Writes; reads | 25,514; 65,123 | 38,249; 104,606 |
| Each append has its own range, and readers wait for it | Appends; reads | 18,390; 18,438 | 25,136; 25,167 |
| Truncation cuts, holes are zeros, and an unlinked file stays readable while open | Writes and truncations; reads | 28,357; 12,652 | 47,997; 21,560 |
| Locks exclude, survive restarts, carry data and end at close | Critical sections | 23,553 | 36,409 |

These promises of the manual are outside the audit, and only the project's other tests cover them: permissions, extended
attributes, symbolic links, timestamps, `mmap`, shared and partial locks, clients that die or stay silent beyond the hold
term, reclaimed space, full, failing, old and lost disks, growth, and clock drift. Mounts move and remove directories
here, but only library clients work inside those, so only they attempt cycles. P5 is checked for metadata only.

## Repeat after the proposer fix

Commit 20546c0 changed when a recovery proposer defers, so the check ran again on it, with the same build options,
machine sizes and offered rates. Each run was made once. None had a violation, fsck was clean after each, and `climate`
had no wrong answer.

| | One machine, both runs at once | Separate machines |
|---|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5 | 150 s on all servers; 100 s on 1 and 3 |
| Power losses | 28, and a last one in each run | 11 (4 of one machine, 4 of two, 3 of all six) |
| Kills; pauses; partitions | 17; 37 (7 of a mount); 25 | 5; 6 (1 of a client machine); 9 |
| Namespace histories | 323 | 1,141 |
| Library calls; operations of system calls | 69,885; 51,352 | 247,745; 183,563 |
| Further submissions; unknown outcomes | 20,283; 7,066 | 71,229; 24,461 |
| Writes, appends and truncations; reads | 24,863; 32,457 | 63,324; 78,041 |
| Critical sections | 8,280 | 22,884 |
| Calls on healthy servers, all successful; the longest | 44,721; 865 ms | 140,520; 1,028 ms |

- Two reads after the load took 61 s, each of a file with a failed append. That matches the rule for
  [appends](../docs/semantics.md#file-contents): a reserved range that is never flushed delays readers for a hold term, which
  begins again when the server restarts. The audit does not bound this delay.
- In the runs on two servers, `climate` ended 30 to 106 s after the recorder, probably because its set-up waits for all
  servers. One of the three client machines measured no fault at all, so the load during those faults was below the
  offered rate.

A review of the commit found no defect. It changes only deadlines and a volatile proposer, never what an acceptor
promises, and the next ballot is always above a discarded one. Both of its unit tests fail without the fix, and each
fails alone when its half of the new condition is removed. One case is reasoned but not seen: a restarted server that
has no proposer yet can still defer to a ballot below one that only its peers recorded. That can delay a decision, but
not change it.

## Repeat on d042a2e

The check ran again on commit d042a2e. No run had a violation, fsck was clean after each, and `climate` had no wrong
answer. The first two runs of each setup have the lengths, faulty servers, machine sizes and offered rates of the last
repeat. The third is new, with `--store-cache-mib 16`, and on separate machines also with `climate` in a closed loop of
6,144 processes, which kept the busiest servers at over 90% of their CPUs.

Each run was made once, except that the third runs were first started with a cache of 4 MiB. The server refuses less
than 16, so those attempts had no servers to check and gave no record.

| | One machine, shared with other work | Separate machines |
|---|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5; 150 s on all | 150 s on all servers; 100 s on 1 and 3; 90 s on all |
| Power losses | 50, and a last one in each run | 15 (7 of one machine, 3 of two, 5 of all six) |
| Kills; pauses; partitions | 29; 53 (23 of a mount); 48 | 6; 7 (1 of a client machine); 11 |
| P1, P2: namespace histories | 985 | 1,562 |
| P3: library calls; operations of system calls | 217,512; 160,362 | 338,618; 254,077 |
| Of those, `LinkEntry` calls; those that made a link | 14,615; 1,491 | 21,929; 2,265 |
| Refused cycles; listings of 600 files | 949; 1,898 | 1,613; 1,250 |
| P4: further submissions | 64,263 | 99,582 |
| "Not applied" and EAGAIN; unknown outcomes | 1,255; 20,862 | 3,019; 34,661 |
| P5: calls on healthy servers, all successful; the longest | 70,597; 1,590 ms | 127,180; 1,164 ms |
| Region writes; reads | 19,547; 49,901 | 24,705; 69,475 |
| Appends; reads | 16,540; 16,600 | 21,793; 21,849 |
| Writes and truncations; reads | 27,147; 12,257 | 35,611; 15,970 |
| Critical sections | 21,163 | 26,968 |

| New since the last repeat | Coverage | Not covered |
|---|---|---|
| A link from an entry in one request (10cf537) | The contending library callers linked only by inode. They now also send `LinkEntry`, in addition to their other calls and with resubmissions. The model treats it as atomic | The client's second request after `SourceFound` runs only in `climate` and the P5 jobs, where no other caller changes the source |
| A lease in the reply to mkdir (87a2dd6) | The same callers make directories and look them up through the cache, while others rename and remove them | Hits on such a lease were not counted |
| Store reads on the event loop (39aa176) | Every restart empties the block cache, and the third runs have the smallest one | Such reads were not counted. The stores were small (13 MiB each before the last run), so evictions may have been rare |
| Adaptive frame delay (661bfa9) | The closed loop, with 512 processes per client | The delay was not measured. The recorder's clients have few calls in progress, so this rests mostly on `climate`'s own checks |

The promises outside the audit are those listed under [Runs on 62de931](#runs-on-62de931). In the two rate-limited runs on separate
machines, `climate` fell behind its offered rate during the faults: it completed 6,600 and 4,400 cross-server operations
per second of 7,500. In the closed loop, its timed window ended about 50 s after the recorder's load, so the earlier
faults met its set-up.

## Repeat on db0d371

The check ran again on commit db0d371, in the release build with link-time optimization. Each run was made once. None
had a violation, fsck was clean after each, and `climate` had no wrong answer. The first two runs are `scripts/run-audit`
unchanged. In the third, its `climate` is a closed loop of 2,048 processes on 256 clients, to load the writer threads.
This repeat has no run on separate machines.

| | One machine |
|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5; 150 s on all |
| Power losses | 61 (10 of all hosts), and a last one in each run |
| Kills; pauses; partitions | 24; 41 (17 of a mount); 53 |
| P1, P2: namespace histories | 1,055 |
| P3: library calls; operations of system calls | 232,914; 174,101 |
| Refused cycles; listings of 600 files | 1,084; 2,451 |
| P4: further submissions | 67,857 |
| "Not applied" and EAGAIN; unknown outcomes | 1,204; 21,574 |
| P5: calls on healthy servers, all successful; the longest | 158,323; 729 ms |
| Region writes; reads | 24,149; 58,090 |
| Appends; reads | 28,110; 28,464 |
| Writes and truncations; reads | 37,632; 16,898 |
| Critical sections | 30,026 |

| New since the last repeat | Coverage | Not covered |
|---|---|---|
| Writer threads (4bf2a35) | In the third run, the `write` threads of all 85 metadata server processes ran, for 262 s of the servers' 853 s of CPU time. In the other two they used under 1% | The recorder's replies that they sent were not counted |
| The bounds on recovery messages (0fa36c4) and on waiting transactions (d0c36b4) | Restarts and partitions under the closed loop | Whether a bound was reached was not measured, and six servers may not reach it |
| The start timeout during log replay (a81cdb4) | Every restart | Long replays, and a restart while a peer stays down |
| Placement of single directories (8615d4f) | Directories made in striped parents | The audit does not check balance |
| The permission check for watches (4cc9380), the flush in `Client::close` (b4d0504), restored data disks (aca5459) | The inode is read again after each restart of a data server | The audit runs as root, closes its clients after its last read, and restores no disk |

The promises outside the audit are those listed under [Runs on 62de931](#runs-on-62de931). In the first run, `climate`
completed 1,535 cross-server operations per second of the 2,000 offered.

## Repeat on 2c3329c

The check ran again on commit 2c3329c, in the release build. Each run was made once. **The run with faults on two
separate machines violated P5**, because of the new backoff. No other check had a violation, fsck was clean after each
run, and `climate` had no wrong answer.

### The violation: a mkdir waits for the backoff of a server that it no longer needs

For 59 s, server 3 had 150 ms of added delay and 3% loss on what it sent. In that time it lost power, was partitioned
and was paused. At each of these three faults, all eight library clients had a mkdir with stripe count -1 in progress, in
a directory on healthy servers. All 24 succeeded, but after 2.65 to 4.76 s, and 22 exceeded the limit of 3 s. The checker
stops at a caller's first violation, so it reports 8, and 4,280 ms as the longest call.

| Calls in that run | Longest |
|---|---|
| mkdir with stripe count -1, at the three faults of server 3 while it was slow | 4.76 s |
| The same mkdir at any other time, including the other eight faults | 0.72 s |
| All other calls on healthy servers | 0.44 s |

The cause is from the code and these times. No build without the backoff ran for comparison.

1. Server 3 is slow but reachable, so the coordinator gives it a stripe. Its slow renewals have raised the client's
   congestion level for it to the maximum.
2. Server 3 fails. The transaction aborts, and `retry_change` refuses with `Unavailable { server: 3 }` instead of
   planning again, because the blocker is unreachable.
3. The client's `compute_retry_delay` adds the blocker's congestion delay, which gives 2 to 4 s. But the retry goes to a
   healthy coordinator, and leaves server 3 out.

The test `congestion_delays_only_retries_that_involve_its_server` expects the delay of step 3: it assumes that a refused
call needs its blocker again. A mkdir of a single directory, whose server the coordinator also chooses, should be
affected in the same way, but the audit has none among its P5 calls. A mount limits the delay to a quarter of its
timeout. Two possible fixes, neither tried: the coordinator plans such a mkdir again, or the client adds no delay for
the blocker after a first refusal.

`scripts/run-audit` adds no network delay, and its runs did not show this.

### Counts

The separate machines were six servers of 2 cores and two client machines of 4, each with a recorder, three mounts and
`climate` at 2,500 cross-server operations per second. The binaries there had no debug information.

| | One machine, both runs at once | Separate machines |
|---|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5 | 125 s on all servers; 125 s on 1 and 3 |
| Power losses | 26 (1 of all hosts), and a last one in each run | 12 (5 of one machine, 4 of two, 3 of all six) |
| Kills; pauses; partitions | 19; 31 (10 of a mount); 41 | 6; 7 (1 of a client machine); 8 |
| P1, P2: namespace histories | 1,089 | 665 |
| P3: library calls; operations of system calls | 244,212; 181,615 | 141,315; 105,184 |
| Refused cycles; listings of 600 files | 1,186; 2,361 | 608; 784 |
| P4: further submissions | 70,968 | 41,292 |
| "Not applied" and EAGAIN; unknown outcomes | 834; 20,330 | 1,599; 14,451 |
| P5: calls on healthy servers, all successful; the longest | 166,251; 864 ms | 83,508; **4,764 ms, and 22 over the limit** |
| Region writes; reads | 29,730; 66,401 | 10,890; 30,254 |
| Appends; reads | 24,348; 24,690 | 10,658; 10,641 |
| Writes and truncations; reads | 34,159; 15,341 | 17,143; 7,672 |
| Critical sections | 25,931 | 20,997 |

| New since the last repeat | Coverage | Not covered |
|---|---|---|
| The backoff under congestion (fd3431a, 2c3329c) | One slow server, with faults during and after the delay | Congestion on all links, and thousands of clients. The congestion level was not measured |
| The mount's watch guard (1cbe76a) | Only that the mounts' other calls stay correct | The guard itself: the audit runs as root and sets no watch |

The promises outside the audit are those listed under [Runs on 62de931](#runs-on-62de931). On separate machines,
`climate` completed 4,740 and 3,742 cross-server operations per second of the 5,000 offered. In the second run, one of
its two generators had `--faulty-servers 1,3`, so that the healthy servers stayed loaded during faults. They were at 97
to 99% of their CPUs near the end.

## Repeat on 50385fa

Commit 50385fa fixes that violation in the client: a retry delay no longer includes the blocker's congestion, after any
number of refusals. A call that several servers can answer takes the smallest of their congestion delays, and a repeated
refusal measures the round trip to the coordinator.

The check ran again on it, in the release build, with the machines, load and limits of the last repeat. Each run was made
once. None had a violation, fsck was clean after each, and `climate` had no wrong answer. The fault plans for separate
machines were reconstructed from the last repeat's logs and records, with the same number of each kind. The targets of
most pauses, one partition, the start of the delay and the choice between kill and power loss are partly inferred.

Server 3 again had 150 ms of added delay and 3% loss for 59 s, and in that time lost power, was partitioned and was
paused. The longest P5 calls at these faults took 775, 809 and 851 ms, each a mkdir with stripe count -1. On 2c3329c they
took 4.28, 4.76 and 4.43 s.

| | One machine, both runs at once | Separate machines |
|---|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5 | 125 s on all servers; 125 s on 1 and 3 |
| Power losses | 45 (3 of all hosts), and a last one in each run | 12 (5 of one machine, 4 of two, 3 of all six) |
| Kills; pauses; partitions | 20; 26 (9 of a mount); 35 | 6; 7 (1 of a client machine); 8 |
| P1, P2: namespace histories | 1,089 | 698 |
| P3: library calls; operations of system calls | 245,903; 181,912 | 149,161; 112,025 |
| Refused cycles; listings of 600 files | 1,346; 2,547 | 686; 745 |
| P4: further submissions | 71,862 | 43,029 |
| "Not applied" and EAGAIN; unknown outcomes | 726; 21,111 | 1,535; 15,158 |
| P5: calls on healthy servers, all successful; the longest | 159,964; 819 ms | 82,804; 851 ms |
| Region writes; reads | 20,430; 47,079 | 9,170; 25,549 |
| Appends; reads | 26,417; 26,785 | 6,447; 6,384 |
| Writes and truncations; reads | 33,599; 15,097 | 15,268; 6,801 |
| Critical sections | 24,441 | 11,041 |

On separate machines, `climate` completed 4,862 and 3,753 cross-server operations per second of the 5,000 offered. One
read after the load took 61 s, of a file with a failed append, as in the
[repeat after the proposer fix](#repeat-after-the-proposer-fix). The congestion level was not measured, and congestion on
all links remains outside the audit.

The changed test, now `congestion_delays_only_retries_to_its_server`, is as strict; this is from reading it. Only the
expectation that encoded the bug changed: a call that a congested server blocked must be retried within 1 ms, instead of
after 1.9 to 4 s. The retry to the congested server must still wait, and the unrelated retry and reconnection must not.
No test in that file covers the smallest delay of several servers.

## Repeat on 7e5afde

Commit 7e5afde frees a peer's window slot when the peer rejects a coordinator that has promised a ballot. The check ran
again on it, in the release build, with the machines, load and limits of the last repeat. Each run was made once. None had
a violation, fsck was clean after each, and `climate` had no wrong answer. The fault plans for separate machines were again
reconstructed from logs and records, with the same number of each kind, so their times and some targets differ.

Server 3 again had 150 ms of added delay and 3% loss for 59 s, and in that time lost power, was partitioned and was
paused. The longest P5 call was a mkdir with stripe count -1, at that pause.

| | One machine, both runs at once | Separate machines |
|---|---|---|
| Runs | 150 s on all hosts; 150 s on 0 and 5 | 125 s on all servers; 125 s on 1 and 3 |
| Power losses | 34 (3 of all hosts), and a last one in each run | 12 (5 of one machine, 4 of two, 3 of all six) |
| Kills; pauses; partitions | 18; 23 (7 of a mount); 42 | 6; 7 (1 of a client machine); 8 |
| P1, P2: namespace histories | 1,053 | 675 |
| P3: library calls; operations of system calls | 234,092; 173,357 | 145,051; 108,291 |
| Refused cycles; listings of 600 files | 1,138; 2,071 | 665; 885 |
| P4: further submissions | 67,923 | 42,327 |
| "Not applied" and EAGAIN; unknown outcomes | 911; 19,019 | 1,607; 14,766 |
| P5: calls on healthy servers, all successful; the longest | 172,868; 863 ms | 98,407; 1,057 ms |
| Region writes; reads | 18,167; 41,983 | 10,061; 27,777 |
| Appends; reads | 20,850; 21,116 | 8,308; 8,229 |
| Writes and truncations; reads | 28,535; 12,814 | 16,862; 7,568 |
| Critical sections | 32,827 | 15,708 |

On separate machines, `climate` completed 4,016 and 3,807 cross-server operations per second of the 5,000 offered. The
first figure is 17% below the last repeat's. The cause was not determined: the machines and the fault times differ too. On
one machine, one read after the load took 64 s, of a file with failed appends, as before. Whether a rejection freed a slot
or a window filled was not measured.

A review of the commit, by reading, found no defect:

- **No commit without a prepared peer.** A rejection does not prove that its sender is prepared. But only `handle_vote`
  commits on an empty `awaited`, and only if the coordinator has promised no ballot, while a rejection removes a peer only
  if it has. A promise never decreases before the outcome. A crash can lose one, but replay then resets `awaited` to all
  voters. Recovery chooses from the proposer's `responders`, which a rejection never extends.
- **No underflow or leak.** A peer's count equals the number of transactions whose `awaited` contains it. `mark_prepared`
  changes both together, and only in an undecided transaction that awaits the peer. So a duplicate or late rejection, one
  from a witness, and one to a participant change neither. `set_outcome` occupies the freed slots again until confirmation.

## Violations

[bugs-found.md](bugs-found.md) names each test. None lost an acknowledged change or file data, or applied a request twice.

| Where | Violation | Seen |
|---|---|---|
| Mount | Two identical renames both succeeded, if the kernel had a stale entry for the target | In the first 30 s run, and 6 times in the next |
| Mount | The guard against that race gave a permanent ESTALE after an unrelated lookup | While reading the guard |
| Mount | Calls on a directory that another node had moved gave ESTALE during any rename between directories, including their own | 9 of 160 histories |
| Mount | A rename gave EISDIR for operands that never existed together | Once |
| Mount | A rename between two links of an inode on a dead server gave ESTALE | Once |
| Mount | A stopped or frozen process got EINTR after 3 s | Once, on separate machines |
| Server | An acknowledgement was confirmed before it was durable | Twice |
| Server | An acknowledged request that was still undecided gave its result instead of `Expired` | Once |

The moved directory had three possible fixes. Invalidating the kernel's old entry takes the old parent's lock, which the
waiting rename can hold. A new node number only after a failure needs a signal that the kernel does not send. So the
directory always gets a new node number at its new position. The cost is that a process already inside it keeps the old
position until it changes directory, where a lookup of the new path used to repair it.

For the last row, relaxing the checker was tempting, because the old answer was true. The server changed instead.

Two windows remain in the mount's rename guard, reasoned but not seen. A source that leaves and returns between three
lookups passes it. And it cannot act for a caller outside the mount's PID namespace.

## Can it fail?

- `crates/varve-audit/tests/doctored_records.rs` alters a correct record in each way that a check should notice.
- With `fsync` replaced by a no-op in the data servers, and then in the metadata servers, a run of `scripts/run-audit`
  failed: restarted servers reported a damaged log or an old disk. So its power loss does drop writes.
- The first script started servers with `ip netns exec`, whose mount namespaces kept a shut-down file system alive. A
  restarted server then read EIO. It uses `nsenter` now.

## Review of two changes to the fault runs

Both were made after a missed target ([fault-runs.md](fault-runs.md)).

| Change | Verdict | Result |
|---|---|---|
| Recovery after a restart: a 1 s window, and separate figures for first reaching 90% and for later dips | Less strict. A half second at 80% passed, and a burst of resends alone met the 2 s target | Commit cb57a48 restores the 0.5 s window and the time of the last dip, and adds a target for the baseline |
| A process waits for a mkdir whose path is isolated | As strict, except that a directory placed on the faulty server counted nowhere | The same commit adds targets for those directories and for job starts |

## Leases, coherent files and replication, on 713b2a8

The checker had written none of the code. The machine was shared, with a load of 20 to 110 on 32 cores.

### Promises and method

| Promise | Check |
|---|---|
| P1 to P4 | `scripts/run-audit`, now with three replicas and one old or lost disk, and `varve chaos --replicas 3 --mounts 3` |
| P5 | `REPLICAS=1 scripts/run-audit`, with faults on two of six hosts |
| P6, and P3 through leases | A temporary recorder on three mounts, in bursts so that sharing modes change. Versions are stored in contents, sizes, owners, extended attributes, link targets and renamed files: a read must give a version between the last acknowledged and the last started one. Random writes, appends, truncations and reads alternate between mounts and must match a byte array |
| Permissions hold at the next call | After each chmod or chown, an unprivileged `open` and `getxattr` on every mount |
| Appends, locks and fencing | Each acknowledged record appears once, whole and in real-time order. Counters under `flock` and `fcntl` never repeat a value |
| P7; a short outage causes no error | The same recorder, with no failed call permitted |
| Atomic writes; no zeros at the end of a file; paths of commands | Directed programs on two mounts, without faults |
| Format 1 opens whole | 5b4a1df grows from four to six servers, stores 232 entries (sparse and truncated files, links, devices, extended attributes), and is killed under load. All is compared, with `fsck --scrub`: after the upgrade, after `set-replicas 3` and each of two lost disks, and after their replacement. An old request file is resubmitted |

The recorder can fail: on 5b4a1df it reports over 8,000 wrong reads in 20 s. The audit's recorder had to learn that a lock on an
unreachable server now gives `ENOLCK`. That was its only failed run, and the record of that run was not checked.

### Counts

| Run, 45 to 60 s each | Faults | Evidence | Result |
|---|---|---|---|
| Audit, old disk | 27 | 49,813 namespace operations | Clean |
| Audit, lost disk | 22 | 47,287 | Clean |
| Audit, one replica | 19 | 45,683, and 43,639 isolated calls | Clean; the longest took 780 ms |
| Chaos | 33 | 73,164 operations | Clean |
| Recorder: one metadata server at a time, and an old disk | 20 | 134,294 calls | Clean, no failed call; the longest read took 1.5 s |
| Recorder: metadata and data servers | 22 | 105,118 | Clean, no failed call |
| Recorder: also killed and paused mounts, with `fsync` and a hold term of 3 s | 21 | 118,700 | No wrong value; one needless `ESTALE` (below) |
| Recorder: paused mounts, without `fsync` | 16 | 100,186 | One size omitted a paused mount's unsynced write, which P6 excepts |
| Upgrade | | 1,329 acknowledged files and 3,033 synced appends | No difference |

All nine runs were repeated on daac42a, in a less optimized build, and found nothing new: 53,933 namespace operations under 63 faults in
the audits, 73,831 in chaos, and 68 faults for the recorder. The reproduction scripts below were not repeated there.

Of 33 external reproduction scripts for faults of 5b4a1df, 26 pass. Five fail on features that are still missing: ACLs, access times,
`fallocate`, `SEEK_HOLE` and `O_TMPFILE`. One fails because `getcwd` gives the old path just after a remote rename, and one because a
second node's shared mapping gives `ENODEV`; both are documented. The script for a stalled mount runs with three replicas, so it
does not show that the stall is gone with one.

### Findings

| Violation | Seen | State |
|---|---|---|
| A reader that follows a growing file got zeros, without any fault | 168 and 300 of about 195,000 bytes, in 12 s | Fixed in 6c99768; none in five later runs |
| `close` of a new file gave `EIO` at once if no data server was connected, as after a 5 s pause of the mount. Also in 5b4a1df | Once under faults; always in a directed run | Fixed in 713b2a8 |
| P6: a `stat` that overlaps a truncation on its own mount misses an earlier change of the size | 2 of 253 and 6 of 292 calls | Open. [byte-level-model.md](byte-level-model.md) found it first, and names a fix |
| Two mounts' concurrent writes to one unaligned range within 1 MiB leave a mix of both, although `docs/data.md` promised atomicity. Probably the kernel splits the write after a partial page | 269 and 286 of 300; page-aligned, 0 of 300 | Open |
| A descriptor gives `ESTALE` after its paused mount lost the exclusive lease, although all its writes were synced and it held no lock | 3 of 3 files | Open; no wrong data |

The random recorder missed the zeros, the old size and the mixed writes. Each needed a directed loop. The hint for the mixed writes
was an excepted answer: a size that ended at a page boundary in the middle of a write.

### Review of changed tests

The review read the changes, and did not run the tests against seeded bugs.

| Test | Verdict |
|---|---|
| `mount/byte_model.rs` keeps `stat` and truncation of one mount apart | **Weaker.** The workload now avoids the open violation above |
| `participants_stop_deferring_to_a_proposer_that_dies` | As strict. Only the set-up settles first |
| `mount::failure::check_isolation` | The same assertions. It does not cover a mount that holds leases on the failed server's files |
| The simulator's `contention.rs` and `links.rs` | The same bounds and counts. Readers now pause for a round trip after cache hits. `EACCES` kept a case when `EPERM` took its old one |
| `mount/watches.rs` | Stricter for watches. Three deleted tests covered the removed refusal of `O_PATH`, which now succeeds as in Linux |
| `data/fsck.rs` | As strict, and it names two more paths. One test now scrubs first, so it no longer shows what a plain fsck finds alone |
| `failed_fsync_stops_the_server_and_acknowledges_nothing` | As strict. It reads the committed size, since `stat` now includes buffered writes |
| `abandoned_append_becomes_a_hole_after_the_hold_term` | As strict. Only the set-up changed |
| `servers_decide_a_rename_whose_operands_were_one_inode` | As strict. The intermediate lookup changed, and the results did not |
| `library.rs`; the tests of `varve-mds` and `varve-audit` | As strict or stricter |

### Not covered

Separate machines, clock skew, runs longer than 70 s, and more than six metadata servers or three mounts. Mappings,
`RENAME_EXCHANGE`, draining, `varve recover` and access without credentials under faults. Lost or old data disks under load.
A kill during the format conversion. P5 with replicas. The temporary recorder and the directed programs are not in the repository.
