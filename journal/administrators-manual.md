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

These messages misled, and are fixed:

| Situation | Message | Cause and fix |
|---|---|---|
| Three of five servers are only stopped | `varve recover` advised to "format and start the lost ones" | No command can tell a stopped server from a lost disk. Each message that advises a format, a replacement or `--accept-data-loss` now first names the step that loses nothing. The same mistake was in three other messages of `recover`, in two of `replace-disk`, in fsck's refusal of an `invalid_key`, and in a data server's start on an unmounted volume |
| All servers run, and some shards have no leader | `varve status` called every server `cut off`, even from itself, and advised to start them | Shards report unreachable *shards*, which the command mapped to their last leaders. It now leaves out those that do not serve on a running server |
| The same | `varve cluster start` waited without any output | It prints what it waits for, from 5 s on |
| A data server was removed | `varve fsck` warned that it "is down, and was not checked" | One set held the servers to skip and those to report. The report now leaves out those that the data settings mark as removed |
| A file has lost both copies | fsck listed its path once for each copy | `lost_data` is one fault per name, with all servers |
| A data server was formatted | `varve status`: "has lost bytes of N files; `varve fsck` lists them" | The server counts its own damaged objects, and cannot know of other copies. Only the text changed: telling the two cases apart would take fsck's scan |
| A majority has just stopped | "too many voters have new disks", for a moment | Found by polling `varve status` during kills under load. The survivors still reported a quorum, and the next test did not tell a missing vote from a missing server |
| `varve cluster start` after a removal | It counted removed servers as serving | It counted the cluster file's entries |
| An ordinary user runs `varve top` | Only `EPERM` | A mount does not forward queries about other users' requests. The message now names `client.pem` |
| `mkdir --stripe-count` above the count of servers | Refused, although the library and the extended attribute accept it | The command's check predated several shards per server. All now accept up to the count of shards |

The last procedures ran with six metadata servers, and `replace-disk` with five:

| Procedure | Result |
|---|---|
| `recover --confirm-stopped`, with two killed members whose ports accepted connections and never replied | Completed, and both saved their rejected copies on their return. fsck was clean although a file was lost, because the change involved only that shard. The runbook now says so |
| `recover --accept-damage`, with one flipped bit in a table of 6,000 entries | 71 names gave `EIO`, and the advised `varve fsck --repair` failed on the bad block. When the stopped members returned, all 6,000 were readable and fsck was clean. So "give up the unreadable keys" was wrong in both directions, and `recover` now states both facts |
| The same damage, with the other two members formatted | The shard serves by itself. fsck fails, `rm -r` of the directory fails, and `varve status` stays `damaged`. **Open:** no command discards such keys |
| `replace-disk --also-lost`, for two disks | Completed, and fsck listed the lost names. Without the option, it printed only that the other server is unreachable, and now says what to do. fsck still prints a `dangling_entry` of the root once for each of its two replicas |

**A wrong guess.** SIGSTOP does not stand for a machine without power. A paused server's kernel keeps its connections, so `varve recover --confirm-stopped` rightly refused to replace its shard.
