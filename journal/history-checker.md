# Searching for a linearization

**Problem.** Fault runs leave changes without a reply. Each may take effect once, at any later time, so
a plain depth-first search tries every subset of them whenever it backtracks.

**Test data.** The contended workload (4 names, 6 directories, 4 users) on a local Linux directory, behind
random delays and message loss (`crates/varve-check/tests/model/concurrent_histories.rs`). 12 seeds per
row, one thread, on a busy 32-core machine. Every history is linearizable.

**Design.** Best-first search over one model with reversible updates. Only operations that conflict with
the next one to end are tried, matching reads are ordered at once, and a state is skipped if it was
reached before with fewer unknown changes. Verdicts on 1,000 short histories, valid and invalid, equal
those of a search without reductions.

| Priority of a state that applies an unknown change | 16 callers, 3,000 operations, about 175 unknown |
|---|---|
| A constant penalty of 24 operations | 7 of 12 found within 300,000 states |
| 8 if it makes the blocked operation valid, otherwise 100 (chosen) | 11 of 12 within 100,000 states, in 0.2 to 2.6 s |

With the chosen penalties, 600 operations with about 50 unknown take 3 to 21 ms, and 30,000 operations
with about 200 unknown take 0.9 to 5.1 s.

**What failed.** With the constant penalty and 30% loss in each direction, no search finished within
300,000 states. The checker reports that as inconclusive, never as a pass.

**Inode numbers of unknown creations.** Branching over the unexplained numbers in the history would defer
the discovery of a wrong guess. The model instead gives the inode a placeholder, and the first read that
returns it assigns the number.

## A stalled search

Simulator seed 283433 exhausted the 2 million states. The log shows `user.a` set, removed, set, removed and set, and the
final listxattr has it, so the servers were right. The two removals have equal arguments, so narrowing gave both the later
commit time. The search ordered the first removal late and used the last set between the two. Only the final query refutes
that, and every order of about 15 concurrent changes in between had a higher priority than the alternative.

After 1,000 expansions without progress, every second state now comes from a cyclic sweep over the last 256 due positions.
The seed's history takes 13,770 states. Only the order of expansion changed, so an unlimited search gives the same verdicts.

Not built: a footprint for each extended attribute, because the limit on their total size makes them conflict; and the
commit order as a hint, because histories of real clusters have none.

The sweep alone did not suffice. Seed 412383 still exhausted the limit, with over a dozen long renames of an entry to
itself and five equal creates with unknown outcomes: each position had too many states. Two reductions went in together.
Such a rename changes no state, so it is ordered like a read, and of equal changes only the one that ends first is tried.

| Seed | States with the sweep | With the reductions too |
|---|---|---|
| 283433 | 13,770 | 11,895 |
| 378454 | 209,855 | 2,448 |
| 412383 | over 2 million | 1,357 |
