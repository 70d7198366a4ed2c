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

## Capabilities and containers

`SO_PEERCRED` has no capabilities, so user 0 of a container read any file through the socket. An abstract socket belongs to one
network namespace, so the commands failed in most containers. Root of a user namespace was refused its own files.

| Option | Result |
|---|---|
| Read the peer's capabilities from `/proc` after `accept` | The peer can execute a setuid program in between |
| A socket file inside the mount | A bound socket holds its mount, so `umount` would give `EBUSY` |
| Take the caller's socket with `pidfd_getfd` | It needs `CAP_SYS_PTRACE`, which a user's own mount lacks |
| **The caller listens, and names its socket in an xattr request** | The caller waits in the kernel, so its credentials are read as for any request. The mount creates its end in the caller's network namespace. No state is left between two steps |

The last option replaced the token and the table of writable connections. It has one new risk: `tar` sets whatever attribute its
input names. So the mount refuses a listener that belongs to another process.

The servers check capabilities themselves, with the namespace's ID ranges in the credentials. Repeating a refused call as root, as
reads did before, needs the kernel's check, which the socket lacks, and it would give new files the wrong owner. Credentials with
default capabilities keep their encoding, so no log record grows or needs conversion.

## Speed

`climate` on one mount and 3 metadata servers, one run of 3 s each on a busy machine, with no wrong answer:

| Path | Processes | Operations per second |
|---|---|---|
| System calls | 64 | 9,300 |
| Socket, 4 connections | 64 | 34,000 |
| Socket, 4 connections | 1,024 | 72,000 |
