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

## Left to the next release

A cluster that it creates would start with the previous format and need a `finalize`, because `varve format` cannot tell a new cluster from a server that joins an unfinalized one.
`varve init` can then write the version into the cluster file.
