# Empty disks and forced recovery

## Problem

In a cluster that had grown from one server, a formatted server 0 elected itself and overwrote two intact copies. Its first
map named the voters of the cluster's creation, which was itself alone. `varve recover` took the longest log, which was a
deposed leader's, and could leave that leader serving. Random runs had missed all of this, because they began with four
replicated servers and replaced one disk at a time.

## Who may found a map

| Option | Verdict |
|---|---|
| At least four first voters | Fixes the case seen. Three formatted servers of four still found a second map |
| All first voters | With five servers, the fifth is no voter, and is overwritten |
| `varve format --new-cluster`, or a flag in the cluster file | A script that formats with the flag, or an old file, loses the data again |
| **All servers, in both phases of the first ballot** | Chosen. Any intact disk prevents it. A new cluster needs each server once, as its shard did before |

The same mistake had four more forms.

| Form | Rule |
|---|---|
| Two empty voters and an outdated one are a majority, and revive an old in-sync set | A read needs stored votes from half of the voters, or replies from all servers. Replies from all voters do not suffice, because another server may have the latest map |
| A shard that never had two members accepted an empty disk as its sole member | A shard serves only once its entry is *established*, and an empty disk cannot lead it from then on |
| Without replicas, or with a cluster file from before `set-replicas`, an empty server served after 250 ms of silence | It waits for a running shard, or for all servers to report empty disks |
| A former member deleted its copy because the entry listed three members, all of them formatted since | It first asks the members for their incarnations |

An operator's override of the read rule was written and removed. A returning voter can hold higher epochs than the revived
map, and two logs would then share an epoch. Formatting all lost servers removes that voter, and is no harder.

## Recovery

**Ranking.** The design says intact membership, then epoch, then position. One case departs from it: member M is on an old
disk that ends at position 100, and former member X ends at 900 in the same epoch. Choosing M loses 800 bytes needlessly. A
usable log that ends after a member's always contains that member's durable records, so X ranks as a member. It is still
treated as incomplete, since nothing proves that it is not.

**Two leaders.** A confirmation alone protects nothing if it is wrong, and a firewall can refuse a connection for a running
server. A lease from the voters for every leader would stop healthy shards whenever most voters are down. Only a shard that
lacks members has former members to recover from, so only its leader needs that lease, from half of the voters. A recovery
from a *member* needs none, because the old leader's lease depended on that member.

**Rejected copies.** Leaving them in place would keep a cluster of four below three copies. Each is saved as a server
directory instead: hard links to its tables, and its log. The replica is frozen until then. The leader's probe names the
recovery, because it can arrive before the map.

## What the new runs found

The simulator's runs with growth found a loss that had nothing to do with growth, in 1 of the first 1,000 seeds. A crash came
between a checkpoint and the log entry that names it. The next start advanced the base only in memory, a trim released the
records below it, and the start after that refused the store. The start now logs the base.
