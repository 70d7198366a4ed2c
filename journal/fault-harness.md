# One fault harness

**Problem.** A review of d7b9d99 found about thirty ways to lose data or to stay down, and the random runs had found none of them.
Real processes were tested by four harnesses (`chaos`, `fault-run`, the failover tests and the audit's shell script), and none of them
grew a cluster, changed its replica count, drained, recovered, damaged several copies or filled a disk.

**Design.** `varve_cluster::faults` has the faults of one server, the simulated machines that the shell script used to build, and one
schedule. The old rounds keep their kinds, weights and durations. Administration is a further kind of round, which runs a command
beside an ordinary round, kills the command, and requires that repeating it succeeds. Progress is checked after each such round.

The loads and checkers stay separate on purpose: the audit shares no model with `chaos`.

**Wrong guesses.**

| Guess | What happened |
|---|---|
| A round may wait until every voter is repaired | Each restart makes a voter wait about 20 s, so a run of 70 s had four such rounds. Only a replaced disk is awaited now |
| Any two members of a shard can stay away before `recover` | Five servers have four voters, and two absent voters leave no majority. The round picks a shard for which one remains |
| The reference model does not care about growth | It expected `EINVAL` for a default stripe count of 2, because the cluster had one shard when the history began |
| A delay on the copy connection makes copies outlast the log | It also needs a small retained log. The servers' own options for both replaced that fault |

**The audit's excuse for `ESTALE`** hid a real gap: `collect_entries` failed when a restart lost its snapshot, although it had returned
nothing yet. It now starts again.

Injected faults (`--enable-fault-injection`) stay in the product, because `chaos` and `fault-run` are documented commands.
