# bytes-21: a read through the socket missed the node's stores

**Found by.** A tester of the clients, a model.

**Symptom.** `varve cp` copied zeros from a file that a job on that node had filled through a mapping.

**Cause.** The mount's own client has the lease, so nothing recalled the pages.

**Fix.** A read, sync or change of attributes through the socket first writes them back.

**Test.** `mappings::read_through_the_socket_follows_a_store_on_the_same_mount`.
