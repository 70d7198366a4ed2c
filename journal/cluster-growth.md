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

## The rules in 0.3.0

| Process | Learns of it | Uses it |
|---|---|---|
| Metadata server | From the new server as it starts. One that was down asks its peers at its own start | For new directories, once the two are connected |
| Client or mount, of a metadata server | From any server to which it is connected | At once |
| Client or mount, of a data server | When a file is on it. While it creates files, it also asks every 10 s | For new files |

Only a process with the server credentials can announce a server. Servers also exchange their lists periodically,
which repairs an announcement that a partition has blocked. Metadata servers store the list of data servers, and an address in a
process's own cluster file always takes precedence. To move a server to another address, edit every copy of the file
and restart the servers. A client reads its cluster file again before it connects, at most once per second.
