# Rolling upgrades

The hello already negotiated a version, and the map and each shard's log had an active version that nothing raised. A later program would also have raised three things at its
start, which would have ended the rollback: the version in `identity.toml`, that of a new store, and that of a new map. They now take `MIN_ACTIVE_VERSION`.

## How `finalize` reaches the servers

A change of the cluster map was the first plan. A cluster with one replica has no map, and data servers have none either. The [access list](eviction-and-credentials.md) already reaches
every server durably, so it carries the version, and leaders copy it into the map and their logs. An old program is thus refused three times: by that file, by the map or a log if the file is lost,
and by its peers' hello if its disk is new. Messages between servers wait for the active version like records, so the host needs no version per connection.

## The build to test against

| Option | Verdict |
|---|---|
| A switch at run time in the same binary | No build time, but the "old" program could decode the new record, so a missing gate would pass |
| A patch on a copy of the tree | It stops applying after unrelated edits |
| The Cargo feature `next-release`, unoptimized, over hard links to the tests' dependencies | Chosen: 260 s of CPU time, beside the tests. No dependency is compiled again |

In three runs of `scripts/test-upgrade.sh`, at a load average of about 110 on 32 cores, no call failed. The longest calls took 1.65, 1.11 and 0.98 s, around restarts of data servers.

Since 0.3.1 the test builds the previous release from the repository's history instead, with its Python package. The feature could show only that its own two additions were gated.

## Version 6

**How a client knows that it may send a new request.** The connection's wire version is not enough: a call can move to an old server by a failover or a rollback, and a request that stores
something new needs the active version anyway. So there is one rule: new requests wait for the active version, which never falls and implies that all servers are new. A new client asks for it in the first section of a
connection, so the answer precedes every reply and costs no round trip. A mount's socket offers only that version. The price is that a fix with a new request does nothing before `finalize`.
Another server may receive such a request some milliseconds before it receives the access list. It decodes and logs it; only 0.3.0, started on that disk after `finalize`, could not.

**A new cluster starts with version 6.** `varve format` cannot tell a new cluster from a server that joins an unfinalized one, so `varve init` must say it.

| Where | Verdict |
|---|---|
| A key in the cluster file, as planned | 0.3.0 refuses unknown keys, so its nodes could not use a new cluster, although nodes may be one release behind |
| A further file | The documented steps copy only the cluster file and `server.pem` |
| A block in `server.pem` | Chosen. Only servers read it, and 0.3.0 ignores it. They merge it into their access list, so a rotation may drop it |

The images of version 5 were written by the binary of fd55b8f8.
