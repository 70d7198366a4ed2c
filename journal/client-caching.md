# Leases on entries, inodes and stripes

**Problem.** 3,000 nodes have nothing to batch, so each request is a packet. With 5 reads per change, a cross-server
operation took 8.8 requests through the library and 14 on a mount, of which 1.3 were changes. 16 servers on separate
machines then carried 25,000 of the 60,000 operations per second that they carried without reads.

## Decisions

Before any code, the requests of one job were counted on paper. The budget of 2.3 left room for about 11 misses per job,
and the absent index names alone take 5. So no own change could cost a revocation, and renewals (0.3 to 0.4 per operation)
had to be nearly free. The options below were rejected by that count, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Parent permissions | A key of their own, granted with each entry. Keys are flat and independent | Inside each entry: chmod must find all of a directory's entries |
| A participant's grant | Predicted at prepare, by the methods that apply the change | Sent to the client after the commit: one more packet, which the next read overtakes |
| Stripe updates | The changed names and a base version. The client has all names when their count equals the size, so pages of a listing fill the same lease | The whole stripe: works only up to 32 entries |
| Grants in flight | 64 hashed tombstones per shard | Voiding by call, as before: a reply does not say in advance which keys it grants |
| A release | Counts only for the key's latest grant, so a holder is one bit | A number per holder |
| Renewals | With every reply and every vote. A striped mkdir renews all 16 timers | Only the coordinator's: an estimated 0.3 more requests per operation |
| Forgetting grants | CLOCK eviction, by revocation in batches | A lifetime: reads of old files fill the table anyway |

## Restart

With leases on absent names, every change would wait 1.1 s after a restart. That was accepted at first, and the
scenario with 5,000 transactions in doubt failed on it. Shards now log which clients hold such leases, and wait only until
those have reconnected. A first read does not wait for that record; its grant follows the reply.

## Measurements

Requests per cross-server operation, with 16 servers, one replica, a million old files, 5 reads and 0.1 old reads per
change, and 13 processes and 20 operations per second for each client. One run each, on a loaded machine.

| Change | 100 library clients | 16 mounts |
|---|---|---|
| Leases | 1.95 | 2.32 |
| Coherent files add a close, and a stat of the open file | | 2.92 |
| The sole writer gets the inode lease; a lookup grants a local child's permissions | | 2.57 |
| The entry's server fetches a remote child's permissions | 1.95 | 2.46 |

These runs ended within 66 s of the first unlink. After that, each server's own reclaim worker sends it about five requests
per file that a mount has created, and the servers' counter gives 3.82. Those requests never leave the server's machine.

A second `ls -lR` of 3,288 entries on a mount took 0.03 requests per entry, renewals included. One server grew by 156 MiB
while 3,000 clients read the same 10,000 files, their connections included.

Peak rates on one quiet 32-core machine, in thousands per second: 16 servers, 64 clients, three alternating runs of 4 s.

| Workload | Without (66d3417) | With leases (e3200ea) |
|---|---|---|
| `climate`, 5 reads | 62, 65, 67 | 163, 178, 186 |
| `climate`, 1 read | 141, 144, 147 | 181, 181, 190 |
| `climate`, no reads | 204, 208, 212 | 180, 185, 189 |
| `create-shared` | 483, 547, 553 | 531, 539, 551 |
| `striped-mkdir` | 99, 155, 163 | 110, 139, 150 |
| `stat`, all calls | 885, 946, 961 | 751, 786, 972 |
| `stat`, answered by a server | The same | 565, 590, 729 |

The same after the two policy corrections below, and with other speed work (4f3cdaa). "Directories only" is that build
with a client that asks for no lease on files.

| Workload | 66d3417 | Directories only | All leases |
|---|---|---|---|
| `climate`, 1 read | 144, 148, 154 | | 170, 215, 231 |
| `climate`, no reads | 205, 212, 212 | | 182, 215, 233 |
| `climate --shared-jobs` | | 124, 137, 140 | 124, 126, 127 |
| `create-shared` | 501, 516, 545 | | 572, 575, 614 |
| `striped-mkdir` | 111, 160, 163 | | 125, 159, 179 |
| `stat`, all calls | 803, 813, 962 | 842, 926, 926 | 986, 1,026, 1,049 |
| `stat`, answered by a server | The same | The same | 743, 773, 791 |

## Wrong guesses

- "A hit is worth eight grants." The table gives between two and three. The lookup of each link's source alone kept grants
  on in `climate` without reads. A hit now counts 3, once per query.
- "Stop asking when most evicted leases were unused." With few admissions, leases stay long enough to get a hit, so asking
  starts again. A token bucket now limits reads to one turnover of the cache per 120 s.
- A loop of cached reads never yields. It hung two simulator scenarios, and would starve the task that confirms
  revocations. A hit now consumes tokio's cooperative budget.
- 1,000 random seeds missed seven of the 23 seeded lease bugs, and three of those had no scenario either: all three need a
  relayed or paged message that one particular fault delays.

## Not built

A handover does not transfer the lease table. A reply does not renew a server's other shards. QUIC was not tried.

## The values of the rules in 0.3.0

Grants adapt, so that a key which changes more often than it is read costs no revocations.

| Condition | Effect |
|---|---|
| A change had to wait for a key's revocation | The key is not granted for 250 ms. Each further change restarts that time, and each prompt further revocation doubles it, up to 4 s |
| A client changes a stripe that it does not hold | It gets the entry, not the stripe |
| More than one in eight of a stripe's entry grants are revoked | Changes there grant only entries of directories and their parents' inodes |
| A client reads back less than once per three changes | Its changes ask only for what path walks need |
| More than 3 leases from a client's reads are revoked per 10 hits | Only one read in 32 asks for more than path walks need |
| A client's reads have replaced its whole cache | Further reads ask at a rate that replaces it once per 120 s |

**Eviction.** A server tracks 750,000 keys, with one bit per holder. Beyond that it revokes keys in batches, without
confirmations, and forgets them 1.1 s later. It keeps a key longer the more often it was granted since its last change.
A client's evictions are reported with its next request.
