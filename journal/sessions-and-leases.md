# Request slots and leases without epochs

Two simplifications of the design. Both keep its promises.

**Slots.** The design acknowledged replies with a mark: "all below N". Counterexample to its bound: one request waits for
a dead server for ten minutes, the mark cannot pass it, and the client's later replies pile up, which P5 forbids. Lists of
acknowledged ranges would fix that, at the price of more log records. With (session, slot, sequence), as in NFSv4.1, the
next request in a slot acknowledges the last. The table is an array, and a stuck request pins one element.

**No lease epoch.** The design stopped a client's renewals while a revocation was unanswered, and told it by an epoch
when the server had given up. Here leases belong to a connection, and renewals and revocations are ordered on it. A client
that reads a renewal has read every earlier revocation. So the server waits only for the lease that the client had when
the revocation was sent, and renews freely. A new connection starts with an empty cache.

**The sender's own lease.** Each job renames and removes a directory that its own client has cached. The request itself
gives that lease up, which saves a round trip per job.

Leases now have epochs and sequence numbers, because grants also travel through other servers: see [client caching](client-caching.md).
