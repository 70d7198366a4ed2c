# bytes-56: a write was visible until it was refused

**Found by** an independent tester, a model. While a write that ended with `ENOSPC` was running, 53 to 108 reads per 100 such writes returned its bytes on the same mount, and 13 to 29 calls of `fstat` on another mount returned its size.

**Cause.** A write without reserved space goes through the same buffer as the writes that have returned. Reads and the holder's reports included all buffers.

| Option | Result |
|---|---|
| Reads and reports wait for the write | Not built: on a mount without buffering, each `stat` would wait for a data server, also in an outage |
| Always hide the write until the client knows of its commit | Not built: another node can see the commit first, and a later read here would then miss it |
| **Hide it, and wait only where the outcome matters** | Built |

A report omits the write's size and time. That is exact, since a `stat` combines it with the owner shard's state. While the commit is in flight, the holder's own `stat` asks that shard too.
A read waits if its range overlaps an overwrite, whose bytes a data server may have, or a commit in flight. It is repeated if such a write began or was refused during it. As for other interrupted reads, the ninth result is returned unvalidated.
The commit drops the range from the block cache and the read-ahead again, because they may have been filled without the hidden bytes.

**Test.** `refused_writes::write_is_invisible_until_it_cannot_be_refused` keeps a durable write undecided by pausing the data servers.
