# A short manual

## Problem

At 184bbd76 the manual had 310 KB, of which the README and the twelve pages for users took 120 KB. Bugs were two thirds of the README. The pages mixed
what a user does with timers, kernel details and past measurements, and most rules had lost their purpose to earlier attempts at shortening sentences.

## Decision

Each fact goes to the place where its reader looks, and no sentence is compressed further.

| Kind of fact | Place |
|---|---|
| A task, a promise, a deviation from POSIX, a limit that a program can meet | Six pages for users, and the known issues |
| A rule of one command | Its `--help` and man page, from `crates/varve-cli/src/help.rs` |
| A rule of the library | Its rustdoc or docstrings |
| A timer, a cause in the kernel, an earlier figure | The design's entry here, under a heading that names 184bbd76 or the time before 0.3.0 |

The README and the users' pages then had 46 KB. The cost is that those journal sections are not kept current.

## What running the examples found

Each example of the users' pages was run on a cluster of four metadata and four data servers, except for `apt`, `pip` and `systemctl`.

| Text | Result |
|---|---|
| `varve cp -a BACKUP/current varve:/home` restores a backup | Wrong if `/home` exists: it makes `/home/current`. The example now has `-T` |
| A rename of a file that an unresponsive node is writing waits 1.1 s | It took 2.2 s in one run on an overloaded machine. Two successive revocations would explain that, which was not examined |
| Other calls wait for up to 70 s | 70.5 s in both runs, so the pages say "about" |
| A file whose lock was taken gives `ESTALE` | Reads and writes do. `fsync` succeeds, because no write was lost |
| A cluster has one shard for each server (a wrong guess in the new text) | It has four. `varve mkdir` counts servers, and the library accepts up to the count of shards |
