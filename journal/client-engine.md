# The client engine

**Problem.** The simulator has to run the production client, thousands of callers share one client, and an error must
say truthfully whether a change can have happened.

- **Calls are encoded when the driver takes a frame, not when they start.** Encoding into a per-server byte buffer is
  simpler, but then a call that times out behind a dead connection is "possibly sent", and its bytes cannot be withdrawn.
  With late encoding, *not applied* is exact, one clock reading gives every lease in a frame its send time, and a stalled
  socket holds one frame.
- **A tag is a table index without a generation.** An abandoned call keeps its index, and its slot, until it is answered
  or its connection ends. Tags take one or two bytes.
- **No timer per call.** The engine keeps a lower bound on all deadlines and scans the table when that passes: once per
  timeout period under steady load, at most every 10 ms during an outage.
- **A full session is replaced.** Calls that a healthy coordinator refuses because of a dead participant hold their slots
  during backoff. Waiting for a free slot would let them block healthy work.
- **Retries watch the blocker.** 40,000 blocked processes at a 200 ms backoff would send 270,000 retries per second to
  healthy servers (calculated). The client probes the blocking server itself, backs off to 1 s while that fails, and
  retries within 16 ms of its return.
- **Lookups are not shared between callers.** A caller may use another's lookup only if that yields a lease, which is
  unknown until the reply. Sharing would double the latency of every absent name and symbolic link, to save one burst per
  directory and minute. Not built.
- **A submitted `Request` that was never sent has an unknown outcome.** "No copy was sent" holds for this process only.
  Reporting *not applied* to a script that reruns a command after a crash would be wrong.
- **ENOENT after a lookup is checked again.** `chmod`, `link`, `readlink` and a symbolic link in a path take two
  requests. If a rename replaces the inode between them, the second gets ENOENT although the path always existed. The
  client repeats the lookup, and gives up only if it finds the same inode.
