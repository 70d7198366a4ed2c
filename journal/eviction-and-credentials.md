# Eviction and credentials per node

## Problem

A paused node held a lock for 68 s, and no command showed or evicted it. All nodes shared one certificate, whose authority's key was discarded, so one leak needed a full stop.

## Where an eviction is stored

| Option | Verdict |
|---|---|
| The cluster map | It does not exist with one replica, data servers do not have it, and each ballot carries all of it |
| Each shard's log | It orders the eviction with the release, but covers neither data servers nor TLS, so revocation would need a second mechanism |
| A grow-only list in each server's directory | Chosen. Copies merge by union, so an administrator sends it to whoever is up. It is the first message between metadata servers, so a successor has it before it can lead |

Safety does not rest on the list reaching everyone. A shard frees a file through the existing path for expired holders, which raises the epoch. The list only makes that early.
For an evicted holder a reader takes the lease too. Otherwise a data server that missed the eviction could change bytes between two reads.

## What the term had protected

An expired holder knows by its own clock that it has expired. An evicted one that is cut off knows nothing, and would have answered reads from its block cache under its
exclusive lease for up to 60 s. P6 excepts only its unsynced writes and its kernel's pages.

| Option | Verdict |
|---|---|
| Wait for the client's confirmation | A paused client never gives one |
| A lease of 1 s on buffering too | Writes would stop in each failover, as [silent-nodes](silent-nodes.md) found. They are excepted anyway |
| The host's renewals as proof of contact | The host answers them without the shard, so they can follow the shard's eviction |
| A read under the exclusive lease needs an answer of the shard within 1 s, and the shard releases 1.1 s after the eviction | Chosen. Each commit is such an answer, so only a holder that reads without writing sends one more query per second |

I had taken appends for mere writes. Seed 3090000000039 showed that the library's `append` returns an offset, which was the size from before another node's writes.
It now needs the same answer. A mount uses no such offset, so its appends still continue through a failover.

The 1.1 s count from when the shard has its leader lease. The first design counted from the start of the shard, at which the previous leader may still answer.

A change that waited in a shard for a lease or in a queue would have been applied after the eviction. The shard cannot name the connections that a client had earlier,
so it refuses the waiting changes of every closed connection from before the eviction. Other clients repeat theirs.

## Data servers

They have no peers and no leader lease. Each polls one metadata server every 0.5 s with a digest. A server that was stopped with SIGSTOP has the evicted client's write in its socket
when it resumes, so a timer that is 1 s late counts like a start: nodes wait until a metadata server has answered. The command waits 1.5 s for a slow server, which covers shorter pauses.

## The list of clients

Last contact comes from `TCP_INFO` when the list is requested, so no request writes a timestamp. A dead client's name survives a failover because every server keeps its last 16,384 closed connections.
Logging names in each shard would also survive a restart of all servers, at the price of a record per client and shard. The ID works then.
Clients with the server credentials cannot be evicted: on a server's host name that would have ended its repair workers.

## Credentials

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who delivers new files? | The administrator; processes reread them | Renewal over the open connection, which would hand the thief new credentials too |
| How does an old client accept a new server? | The server keeps both certificates, and picks by TLS's `certificate_authorities` | Cross-signing: existing clusters have no authority's key. A fixed order of installation: a mistake would be an outage |
| What is revoked? | A name up to an issue time, or an authority | CRLs, which need the issuer's key and each serial number |
| When is a rotation safe to finish? | Clients reconnect when their file changes, so servers see who has it | Trusting the administrator, who cannot check 3,000 nodes |
| The key of saved requests, which was the whole `client.pem` | Its SHA-256 travels in each file. HMAC hashes such a long key anyway, so old signatures verify | A new key in each rotation, which would fail saved requests. A leaked key lets a mount's user forge only request IDs |

## Measurements

Debug builds on one machine with 32 cores at a load average of about 110, with 4 metadata servers and 2 data servers. One run each.

| Situation | `clients` | `evict` or `revoke` | Until the waiter has the lock |
|---|---|---|---|
| No load | | 0.04 s | 1.23 s |
| One metadata server and one data server paused | | 1.8 s | 1.49 s |
| 3,000 library clients and a mount under `climate` | 0.09 s | 0.15 s | 1.35 s |

The last run included `kill -9` of a leader and a rotation, and no call failed. Its p99 was 9.8 s in the process with the 3,000 clients and 0.41 s through the mount.
A second run, at a load average of 175, had both steps of a rotation and no failover. No call failed, and `--finish` succeeded 4 s after the copy, but calls took up to 9.3 s
while the process reopened all its connections twice. So the reconnections explain most of that p99. Whether the one client process or the servers limit them is unmeasured:
real nodes each do only their own handshakes. Issuing 3,000 credentials took 15 s.

With the three seeded bugs and without the data server's wait, all in one build, each of their four scenarios failed. The 200 random seeds passed, so only the scenarios guard these cases.

## The rules of an eviction in 0.3.0

| Subject | Rule |
|---|---|
| Fencing | When the command returns, the servers that have confirmed it start no further request of the client. Such a request that is already in a log may still commit |
| Locks and leases | Others get them 1.1 s later, or that long after a failover |
| A server that was down, paused or cut off | It learns of the eviction from the others. After a start or a pause, a data server serves no node until a metadata server has answered it |
| The client's unsynced writes | They are lost, or have been applied in part. Its `fsync` and `close` report that |
| Its programs | Calls that need a server fail, usually with `EIO` or `ESTALE`, from its next contact with a server. Until then it may buffer writes, and its kernel may use cached pages. Other reads, and the library's `append`, wait |
| Its return | An eviction is permanent for that process. Run `umount --lazy` and mount again. To keep the node out, revoke its credentials |

Servers remember the latest 65,536 evicted clients. A client can still write to a data server that neither the command nor any metadata
server reaches, until another node uses the file there.
