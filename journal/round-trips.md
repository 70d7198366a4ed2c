# Fewer requests per operation

## Problem

[Sockets and cache misses](server-speed.md) cost about the same for every request, whatever it does. A hard link by path took two
requests in sequence: a lookup of the source, then `Change::Link` on the target entry's server.

The counts for links are the sums of the servers' counters after one run on 16 servers with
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

## A lease in the reply to mkdir

A job looks up its run directory after the mkdir, and again after the rename into the archive.

| Option | Verdict |
|---|---|
| mkdir grants its entry | Chosen. The coordinator holds the entry, and grants it in the step that applies the transaction. A stored reply, or one to a request with several copies, has no grant |
| Every mkdir does | Not built. `striped-mkdir` never enters its directories, and would fill the table of 250,000 grants per server, after which lookups get none. So a client stops asking after 256 grants in a row without a first cache hit |
| A directory's rename grants its target | Not built. The target entry is usually on a participant, which does not know the client's connection. Sent with the outcome, its grant would arrive after the reply, too late for the next call. Sent with the vote, it would need a client identity across servers, and would give up the order of grants and revocations on one connection. That is a large change for 1 of a job's 107 requests |

These counts are from the servers' `operation_seconds` histograms after one run each of `climate`, with 4 servers, 32 processes, 2 clients
and 10 s. Each job has one listing, and each link has one lookup.

| `climate` | Jobs | Lookups | Links | Other lookups per job, with set-up | Revocations |
|---|---|---|---|---|---|
| Before | 1,440 | 17,034 | 10,324 | 4.7 | 0 |
| After | 1,593 | 16,621 | 11,391 | 3.3 | 0 |

The design saves one lookup per job, about 1% of its requests. The rest of the difference is probably set-up, which also makes directories.

The cost is that of a lookup: another client's rename or rmdir of a new directory, or chmod of its parent, now needs a revocation, which
takes up to 1.1 s if the creator has just died.

Seeds 0 to 99,999 pass, and 97,320 of them reach such a grant. Seeds 2 and 7 catch the two seeded bugs: a grant that the server does not
record, and one that the client accepts after a revocation has overtaken it.
