# The library and the commands for every user

## Problem

A node's credentials let their holder act as any user, so no command worked without root.

## Decisions

The mount's process runs users' calls on its own client. A `Client` forwards each call over a Unix socket instead of
starting it in its engine, so paths, listings and all commands are the same code.

| Question | Chosen | Rejected |
|---|---|---|
| Unforgeable handles | An HMAC per handle, with a key per connection. The user's process stores the proofs | A table in the mount grows with each `find`, and evicting from it breaks long walks |
| Saved requests | An HMAC over the whole request, keyed by the node credentials, so any mount verifies it. It is appended to the groups | A new field would change the stored format |
| Their request IDs | Sessions per user, replaced every 10 minutes | The mount's own sessions never expire, so unacknowledged results would stay for ever |
| Path walks | One call resolves all leased directories of a path | A cache in the user's process would need leases of its own |
| Calls in progress | A limit per user and server; the client retries beyond it | One limit per user would let a dead server block that user's other calls |

Three leaks were found while designing it. An abstract socket is reachable from any container on the host's network, so a
connection needs a token that only the mount's root gives out. A listing needs only read permission, so its entries get
proofs only with search permission. A read-only bind mount would still have allowed changes, so a connection becomes
writable only through a `setxattr` on the mount, which the kernel checks.

## Speed

`climate` on one mount and 3 metadata servers, one run of 3 s each on a busy machine, with no wrong answer:

| Path | Processes | Operations per second |
|---|---|---|
| System calls | 64 | 9,300 |
| Socket, 4 connections | 64 | 34,000 |
| Socket, 4 connections | 1,024 | 72,000 |
