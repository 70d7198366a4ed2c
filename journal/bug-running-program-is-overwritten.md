# No `ETXTBSY` across nodes

**Found by** a model tester. Another node's `cp` over a running program succeeded, and the program got SIGSEGV. After `dd conv=notrunc` it ran the new code.

**Cause.** The kernel's write count exists on one mount only.

**Fix** (format 6). A subscription can have a *claim* to execute or to write its file, and the shard refuses one kind while another live client has the other. Claims are in the shard's log.

- The OPEN of an `execve` acquires the claim to execute. It outlasts the program like the subscription, so a repeated start sends nothing.
- A writer needs a claim only for a file with an execute bit. The read of the file's state, which each open makes anyway, tells it so. Other files cost no request.
- A refused client recalls the conflicting claims: their holders get a notice, and release those that they no longer use. That reuses the wait of a publication, which ends after the term for a dead node.
- The kernel sends RELEASE after an exit or `close` is visible. So the client repeats this for 1 s before it gives `ETXTBSY`.
- A library only tests the claims, because its process may exit without a word, and the next start would then wait for the term. A mount checks its own programs for the callers of its socket.

| Rejected design | Problem |
|---|---|
| A shared lock on a reserved range | Each node's start and exit would be a commit under the inode's exclusive lock, which serializes the launch of a large job. A library's lock of the whole file would conflict with it |
| No stored claim: a writer asks all subscribers | Each of 3,000 nodes that open an output file of mode 0777 would ask all others |
| A recall by an ordinary publication | The same, for the refused start of a large job |
| The shard refuses the lease instead of the open | A descriptor that was opened first would fail in `write`, and shared writes need no lease |

**Also checked.** `truncate` by path, `O_RDONLY` with `O_TRUNC`, the library, the socket and `varve cp` all open the file through `open_and_claim`. `ftruncate` and `fallocate` need a descriptor. Linux does not protect shared libraries or scripts either.

**What remains.** A writer has no claim if the file had no execute bit at its open, or if it has created the file: a claim would add a logged request to each create. `execve` then succeeds beside it, as it does beside a library's writer.
A RELEASE that is over 1 s late gives a false `ETXTBSY`. So can a script that other nodes start dozens of times a second, since each start renews its claim.

**Tests.** `running_programs::*` and `restarts::restart_keeps_the_claims_in_use_and_releases_the_others`. The simulator executes no file.

**Cost.** One logged query for a node's first start of a program, beside that of its subscription, and one query every 15 s while it runs. An open for writing of a file with an execute bit takes two more round trips, and a query after its close.
It waits for the term if a node has died within 30 s of running that file, as its first write did before.
