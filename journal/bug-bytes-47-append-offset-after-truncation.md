# bytes-47: an append had a wrong offset after another node's truncation

**State: open.** The attempt below was one change for bytes-17, -44, -47 and -48. Three tests hung with it, one for an unknown cause, so none of it was merged, and its tests were not either.

**Cause.** A node with a mapping lowered its kernel's size only under the exclusive lease. The truncating node keeps that while it has dirty pages, and otherwise for its time slice, which
exceeds 100 ms for one lease in 64. After 100 ms, the truncation returned without that size.

**Why the lease.** Only a `statx` lowers the size. It then waits for the READs beyond that size, and zeroes their pages, whatever the file contains by then.

| Option | Result |
|---|---|
| A `statx` without the lease, which takes the lease if a READ blocks it | Not built. Until it ends, the size must not be raised. A node with dirty pages that extends the file waits for that raise, and keeps the lease: a deadlock |
| The same, failing the READs that block it | Not built: a busy mapping would often get `SIGBUS` |
| Lowering through a short READ | Not built: that needs the page of the new size, which may be the blocked one |
| Holding the truncating thread after its reply, on a locked page | Not built: its kernel accepts no size meanwhile, so two truncations would wait for each other |
| **A `statx` without the lease, after 100 ms without a READ** | Attempted. No READ is admitted until it returns. One that arrives just then, and blocks it, fails |

A failed read-ahead is harmless. Only a fault on the page of the new size can get `SIGBUS`, if its second READ also precedes the `statx`.

**Still open.** If the appending node has a fault waiting for the truncating node's lease, its size stays too large until it gets that lease. Reads and `stat` are right, and so are the appended bytes.

**Its test.** `append_offset_follows_the_truncation_of_a_file_that_both_mounts_map`.
