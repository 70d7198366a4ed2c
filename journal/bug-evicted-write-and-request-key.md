# An evicted node's write (B2), and the key of saved requests (B3)

**Found by** a model that read the journal of [evictions and credentials](eviction-and-credentials.md). **Both are open.** Each fix that I found weakens a promise of 0.3.0. None was built.

## evicted-write

Node N has an exclusive lease, and has already overwritten bytes under it: the first overwrite needs the shard. N and data server D reach each other, but no metadata server and not the administrator.
N is evicted, and then overwrites bytes. D stores them, and the next reader sees them.

**The conflict.** Take the same run, in which the metadata servers have lost power instead, and nobody evicts N. N and D receive the same messages, so they act the same.
In that run the write touches only healthy servers, and must keep succeeding (B5). So it succeeds in both.

| Option | Why not |
|---|---|
| D serves only under a lease of 1 s from the metadata servers | Exact only with the file's leader or a majority. Each failover would then stop all flushes, and each longer outage all reads and writes of contents |
| That lease with the open lease term | N stops by itself after that term |
| The shard fences the file at the eviction | It cannot reach D. The next user does, and fences it then |

**What bounds it.** N's `fsync` fails, which the test asserts. The first read or write by another node fences N, so no reader sees the bytes change. N stops at the end of its term.

**Test.** `write_after_an_eviction_is_refused_by_a_data_server_that_has_missed_it` expects the failure.

## request-key

A mount accepts a saved request from a user without credentials if it has the cluster's signature. Whoever once had `client.pem` and still has an account can sign request IDs, and so discard other users' results.

**The conflict.** Preparing a request sends no message, so the signature is its only evidence. A request from before a rotation and a forgery with the old key can have the same bytes.
C2 keeps the first valid for as long as it is used each hour, so a mount must accept the second.

| Option | Why not |
|---|---|
| A new key in each rotation | Earlier requests fail (C2), as do new ones between the copies of the files (S13). Mounts of 0.3.0 read the key only at their start |
| Accept the new key first, sign with it after `--finish`, and drop the old one at the next rotation or after a day | S13 holds, but C2 gets an exception, and a leak needs two rotations. This is the smallest change if that exception is acceptable |
| Accept the old key only for sessions from before the rotation | C2 holds. But saved requests share the mount's session, which lasts until it is unmounted, so the forgeries still work. Signers would also need both keys until the last copy |
| The shard records the user of each prepared ID | No key is needed for new requests. But each preparation becomes a durable change, and old signatures must stay valid for 0.3.0's mounts |

**Test.** `rotation_replaces_the_key_of_saved_requests` expects the failure.
