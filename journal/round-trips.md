# Fewer requests per operation

## Problem

[Sockets and cache misses](server-speed.md) cost about the same for every request, whatever it does. A hard link by path took two
requests in sequence: a lookup of the source, then `Change::Link` on the target entry's server.

All counts below are the sums of the servers' counters after one run on 16 servers with
`varve bench WORKLOAD --processes 64 --clients 8 --threads 2 --warm-up 0 --duration 6 --seed 1`. They include set-up and verification.
The machine was shared, so only ratios count, and no run here is a timing.

## A link in one request

`Change::LinkEntry` names the source by directory and name, and the source entry's server coordinates it.

| Option | Verdict |
|---|---|
| Always, with the source entry's server as a participant | Not built. In `climate`, a rename has moved 15 of 16 source entries off their inode's home. A third participant costs a prepare, an fsync and a vote, stays needed until the outcome, and would turn some one-server links into cross-server ones |
| Always, and return the source if its inode is remote | Not built. The reply must be logged, or a late duplicate could link after the client has moved on. So `climate` would trade a lookup for a log write |
| The same, but only for a source in a single directory | Chosen. A file's inode is created on its entry's server, so the link usually succeeds at once |
| An errno instead of `SourceFound` for a remote inode | Not built. The client would need a third request |

The participants are the same as before in every case. The root keeps the lookup, which either replica answers.

| `link` | Changes | Queries | Cross-server changes | Requests per change |
|---|---|---|---|---|
| Before | 50,276 | 49,965 | 46,068 (91.6%) | 1.99 |
| After | 50,535 | 810 | 46,285 (91.6%) | 1.02 |

`climate` links from striped directories, so its requests are unchanged.

What it costs:

- A file that was moved or linked into a single directory from another server still takes two requests, and the first now waits for an fsync.
- The record has a third step, which holds the source entry until the outcome. A lookup or rename of the source, and a listing of its
  directory, now wait for a slow target server, as they do during a rename. Without the step, the history is not linearizable:
  seed 8,830 catches the seeded bug `link_source_entry_not_locked`.

Seeds 0 to 39,999 pass with `LinkEntry` in the workload, from sources of every layout.
