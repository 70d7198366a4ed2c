# An independent check of the servers, the library and the commands

**By** a model that wrote none of the code under test. It covered the changes since 613eebc, with default settings unless a row says otherwise,
on a loaded machine with the development profile.

## What did not hold

**Discarded appends were committed (data-16; fixed).** A file that two nodes have written stays write-shared in its inode after they close it, until its next use.
After a restore of the metadata disks, a read ended that sharing, and the barrier committed the sizes of objects from the discarded history. The file grew by the discarded
appends, or by their part on one stripe, and fsck was clean. A random test met it in 2 of 160 files, but only if the files were read before `fsck --repair`.

| Option | Verdict |
|---|---|
| Truncate to the committed size when a write-shared file skips epochs | No. After every restart of a shard, that would cut shared writes that await their commit, and which are applied only once |
| Store the size with each skipped range, and cut only objects with a foreign epoch | Exact, but changes a stored type |
| The object refuses, if it was written in a foreign epoch and no truncation bounds it | Chosen. No crash leaves a foreign epoch |

The cost is that such a file gives `EIO` until `--accept-discarded-writes`, which returns it to its earlier bytes. A repair before any use still does that by itself.
Test: `read_commits_no_discarded_append_to_a_file_that_was_closed_while_write_shared`.

My first two scripts passed: one overwrote, which is detected, and the other ran the repair first.

**A writer's read gives `ENOSPC` (files-26; open).** It occurred once in two of three runs with full disks and killed servers. A lease that is ending serves no read, and
its release waits for the space of its buffered writes. I reproduced that with a recall, and did not trace what ended the lease in those runs. Expected failure:
`writer_reads_its_file_while_its_recalled_write_lacks_space`.

**A refused shared append leaves a hole (bytes-42; known).** All four runs with full disks had 90,000 to 130,000 such bytes. The changelog said that there is none.

## What held

| Trial | Record |
|---|---|
| Another program fills one or both data disks under ten writers on two mounts; three of four runs also kill and pause servers | 27,000 accepted and 3,500 refused calls. Each block matched a model, no refused byte appeared, no append was missing or repeated, and fsck found the copies equal |
| Format 4 is killed under renames, links and synced writes, and opened by format 5: three replicas, one replica, and sets of two | Six runs. Each name and block was present, also after new changes and another kill |
| Request files of 18 commands of format 4, repeated after the upgrade on a changed tree | The original results, and no second effect |
| Old and new programs together; old servers on converted disks | Refused, with both versions in the message |
| `find --older-than --delete` beside buffered, synced, shared and truncating writers, with faults | 1,852 removals; none of the 281 files that had a name after their write |
| 534,000 changes in a striped directory and the root, with faults | The times rose between all 6,747 samples, and were at most 1 ms ahead |
| One replica: 95 rounds in which one to four servers stop or are killed under load | No disk was refused and no rename lost |
| 42 commands through a third user's link in a sticky directory, by cluster path and by mount path | Only trailing links were refused |
| Restores with 160 randomly changed files each: three with the repair first, and three after the fix | The saved bytes or `EIO`. fsck listed exactly the latter |
| `scripts/run-audit` with three replicas and with one; `varve chaos` with mounts, and with `--administration` | No violation |

Formats 1 to 3 were checked only through the project's fixtures. I aimed no trial at a lossy `varve recover`, or at a checkpoint after a failed flush.

## Changed fault tests

| Test | Verdict |
|---|---|
| `slow_writer_that_alone_is_cut_off_*` | As strict. Without any fault, its scenario's overwrites take exactly the one epoch that it subtracts |
| `failure::check_isolation` | Justified: a rename now changes the inode, so it needs that server. It also checks that the refused rename had no effect. With one replica, this is less availability than before |
| The marks that became strict, and the waits for a state instead of a sleep | Stricter. The searches for shards-5 and shards-10 run only on request; the marks that they replace could not fail |
| `read_of_a_write_shared_file_ends_while_its_primary_hangs_on_reads` | Stricter: 10 s instead of 40 s, with the disks in memory |
| `waiter_that_reconnects_first_does_not_take_a_lock` | Stricter: delays of 0 to 11 s instead of 6 s |
| The simulator's excuse for unresponsive nodes | Stricter: it begins after the open lease term |
| The simulator's waits for paused writers and subscribers, from about 1 s to the open lease term | Justified by the changed promise. They have upper bounds or require the later bytes |
| `expired_append_does_not_take_an_aborted_lease_for_a_truncation` | The same assertions. Its fault must now follow the append's start, or the append would not be shared |
| The seeded bugs' baseline runs only the tests that caught a bug | As strict for its purpose: each catch is still shown to need the bug |
