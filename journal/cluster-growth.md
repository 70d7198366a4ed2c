# Growth without a membership protocol

**Problem.** A server that is added must become known to running servers, to servers that are down at the time, and to
thousands of clients, without an operation failing.

| Option | Verdict (reasoned, not measured) |
|---|---|
| Every process watches its cluster file | Needs the file on 3,000 nodes before the first directory lands on the new server |
| A membership transaction on all servers | Cannot commit while one server is down |
| Append-only lists, exchanged by servers and fetched by clients on demand | Chosen. A longer list is a newer one, so no version or agreement is needed |

Two properties made the third option small. The peer with the higher index dials, so an old server needs no address to
work with a new one. And commit already treats a server without a connection as down.

**Bug found by reading.** The planner answered ESTALE for a handle that named a server outside its own list. During
growth, a coordinator can meet such a handle before it has heard of the server, and ESTALE is final. An unknown server
is now merely unreachable. No test forces that window, because a server hears of its peers as it connects to them.

**Addresses are not stored.** A server that restarts with an old file learns them from its peers. If no running process
has an address, that server is down anyway. The *count* is durable at no cost, because each server already logs a mark
per peer; so the old-disk check still waits for an added server, and the status still lists it.

**Closing** is stored by the closed server and travels in its heartbeat, like free space. An explicit request for a
closed server gets ENOSPC: any user can name servers, so honouring it would defeat the purpose.
