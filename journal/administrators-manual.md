# The administrators' manual

**Problem.** Thirteen pages for administrators and developers took 177 KB. Most of that was the rules of the protocols, far from their code, and copies of the
help texts of options and metrics. Some had drifted: the store's page denied the memtable, and `log dump`'s first column was called the server instead of the shard.
What to do after a failure was spread over six pages.

| Option | Result |
|---|---|
| Shorten each page | Rejected: the rules were already too dense to give their purpose |
| A directory of design documents beside the manual | Rejected: it keeps the distance from the code that let them drift |
| Each rule at the top of the module that implements it, linked from `docs/architecture.md` | **Chosen.** The trace format and JSON keys went into `--help`, and tuning values and past measurements into their journal entries. Six pages of 46 KB remain |

## What running the runbook showed

Each procedure ran with 184bbd76, on one machine with 4 to 8 metadata servers. None lost anything that it should have kept, or gave a wrong answer.
The earlier pages lacked these facts:

- One full metadata server refuses growth in every shard of which it has a copy. They advised to close it, which moves no copy. A drain ended the `ENOSPC`.
- After a recovery that loses a shard, `varve fsck --repair` keeps exiting with 1 until the damaged snapshots are deleted.
- A formatted data server shows as `damaged` until its repair ends, although fsck is clean afterwards.
- After the removal of files without an intact copy, `varve status --check` failed for another 134 s.

These messages misled:

| Situation | Message |
|---|---|
| Three of five servers are only stopped | `varve recover` advises to "format and start the lost ones" |
| All servers run, and some shards have no leader | `varve status` calls every server `cut off`, even from itself. `varve cluster start` waits without any output |
| A data server was removed | `varve fsck` warns that it "is down, and was not checked" |
| A file has lost both copies | fsck lists its path once for each copy |

**A wrong guess.** SIGSTOP does not stand for a machine without power. A paused server's kernel keeps its connections, so `varve recover --confirm-stopped` rightly refused to replace its shard.
