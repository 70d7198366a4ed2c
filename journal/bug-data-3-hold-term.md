# data-3: open files and locks were lost before the hold term had passed

**Found by** a tester of file contents, a model.

**Symptom.** A metadata outage reclaimed 38 of 453 open files of a running node. A pause of 55 s lost open files, and a lock went to another node after 48 s.
After `hold_term_seconds` was lowered, two nodes held one exclusive lock.

**Cause.** The reclaim worker waited in wall time. Clients renewed only every 20 s, and the term ran from the last renewal. Each process took the term from its own file.

**Fix.** The worker waits in the shard's serving time. Clients renew every 3 s, and the shard adds that period to the term. Each server announces its term in
the hello reply, and a client uses the lowest. A server records its term, and its shards wait the previous one after a restart.
A dead node's lock is now free after 66 to 69.5 s, and clients send about seven times as many renewals.

**Test.** `hold_terms::*` (simulator), and `reclaim::client_with_a_longer_term_in_its_cluster_file_keeps_its_open_file` (`data` suite).
