# 3,000 clients on separate machines

**Problem.** At 5b4a1df, 3,000 library clients completed 25,000 of 60,000 offered cross-server operations per second, with
8.8 requests per operation.

**Method.** 16 servers of 8 virtual cores with 20 million files, and 100 client machines, over a user-space tunnel that moves
about 100,000 packets per second and machine. Each client machine ran this, with a warm-up of 20 to 35 s:

```sh
varve bench climate --threads 1 --clients 30 --processes 400 --rate 600 --reads-per-update 5 \
    --old-reads-per-update 0.1 --duration 20 --start-at TIME
```

The control is a bare TCP echo from 3,000 clients at 11,000 requests per second and server. Each row is one run.

| Commit | Replicas | Client cores | Cross-server operations per second | p99 of changes | Control's p99 | Requests per operation |
|---|---|---|---|---|---|---|
| 761b6c3 | 1 | 2 | 60,000 | 63 ms | 18 ms, before | 2.10 |
| daac42a | 3 | 4 | **23,000 of 60,000** | Overloaded: 27 s from the scheduled time | 23 ms, after | |

No answer was wrong. fsck was clean on both clusters, on the first after it had been replicated and had lost a machine.
The two rows are from different machines, and some servers of the second were slower: one lost 22% of its CPU time to other guests.

## Three replicas do not carry this load yet

The generator's set-up is a closed loop of 40,000 processes, which saturates the tunnel.

| Commit | What happened |
|---|---|
| 761b6c3 | Three shards failed over without any fault. After a machine was destroyed, three shards had one copy, and the run had not ended when the machines were returned |
| 6668ffe, two runs | Calls that needed shard 8 and one of its followers failed for 120 s, while two other servers were over 75% idle. One shard failed over and back four times |
| daac42a, two runs | No call failed. The set-up took about 110 s, so the first run missed its start; the second is in the table, with six changes of leader |

**The stall.** Shard 8's followers were 38 MiB behind, and `varve status` showed them cut off from it. Catch-up, heartbeats and votes
share one connection, and a window of 8 MiB is seconds on a congested link. daac42a shrinks the window of a follower that is
not a member while its acknowledgements take over 100 ms, and returns to transfers of 256 KiB. The stall did not recur on the same
machines. The two changes were not measured apart, and the queueing delay itself was not observed.

**Wrong guesses.** A backoff before a shard returns to its server looked necessary, but in the first run each shard moved only once; it
was not built. A machine's TCP counters showed 6 segments per request, but about 70% of a client machine's segments were on
sockets other than Varve's, presumably the tunnel's.

**Open.** Under overload each server has about 1,000 transactions in recovery, and completes a fifth of the usual requests. A leader sends each
follower 12 times the bytes that it sends to another peer (231 against 19 MB). Next: admit fewer client requests while commits are slow, give
replication its own connection, and compress log batches.

## Mounts

The run with 3,000 mounts was not made. At 51e4b4d, on machines of 2 cores with 30 mounts and 400 processes each, the set-up alone took
about a minute, and the machines were 15 to 92% busy, mostly in the kernel.

## Faults on 6 servers

At 51e4b4d, three replicas on 6 servers of 4 cores completed all 12,000 offered operations per second from 800 clients, through a power loss
of one server, a pause, a partition, and a power loss of all after which one never returned. No call failed, the longest took 3.3 s, and fsck was clean.
