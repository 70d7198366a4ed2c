# No `ETXTBSY` across nodes (open)

**Found by** a model tester. Another node can open a running program for writing, which then crashes or runs mixed code. The kernel's write count exists on one mount only.

Two designs were considered by reading. Neither was built or measured.

| Design | Problem |
|---|---|
| The OPEN of an `execve` takes a shared lock on a reserved range, and a writer of an executable file tests it | It needs no new format. But each node's start and exit would be a commit under the inode's exclusive lock, which serializes the launch of a large job. A library's lock of the whole file would conflict with it |
| That OPEN flags the subscription that it makes anyway, and the shard refuses a lease or truncation while another client has the flag | The better one. It needs a new message and log record, and a subscription outlasts its close by up to half the term, so the flag needs its own end |

In both, the kernel sends the RELEASE only after the program's exit is visible. A `cp` on another node directly after `mpirun` must therefore wait for it instead of failing. A dead node would refuse writers for the whole term.
