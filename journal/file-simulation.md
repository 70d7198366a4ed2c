# File data in the simulator

**Problem.** The namespace held under faults and file data did not, because only the namespace was simulated.

The simulator now runs the client's file logic, the home, the reclaim worker and the data server's store, and records every
call for the byte-level model. The hold term is 3 s, so that a run of 50 simulated seconds sees several evictions. Stripe units
stay 1 MiB; offsets cluster at their boundaries, and simulated files are sparse. Six threads run about 120 seeds per second.

The model excuses a *silent* node's unsynced writes. Deriving silence from the traffic would also excuse a client that forgets
to renew, so it is derived from the injected faults. A killed metadata server or a broken connection excuses nothing.

## Bugs that it found

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 2 in 8,000 | An append and its `close` succeeded, and the bytes were never written | Its reservation had expired. It took the truncation that fences an aborted lease for a user's, which would have removed it | After the expiry, the append fails |
| 2 in 15,000 | A node wrote and synced after another had taken its lock | A delayed lock request gave it a new lock after the eviction, and any lock counted as proof of all | See `file-locks.md` |
| 1 in 40,000 | A node never learned that it had lost its lock | It unlocked first, which left no lock to verify | An unlock verifies a lapsed lease first |
| 1 in 12,000 | A healthy node lost its lease | The leader had no majority for a hold term, but its clock of open leases ran. A paused server did the same | That clock stops while the server cannot serve |
| 1 in 300 | A reclaimed file was reported as damaged | The data server's answer came before the home's | The client asks the home first |
| 1 in 150 | An append gave `ESTALE` on a usable file | Its data server was down for a hold term | It gives an unknown outcome. A retry would hide the hole that it leaves |

One finding is not fixed. In a write-shared file, the modification time is the maximum over the stripes, so a write from a
node whose clock is behind may not move it (3 in 15,000 seeds). The check demands a change only if clocks agree or there is one stripe.

## What the seeds cannot see

The model lets a call observe any concurrent write, so a write that is applied twice before it returns passes. A write from a broken
connection that overtakes its successor did not occur in 5,000 seeds either. Scripted scenarios catch both seeded bugs.
