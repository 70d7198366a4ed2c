# shards-25: `replace-disk` retired the disk of a running server

**Found by** a tester of the operator's commands, a model.

**How it showed.** A server without replicas was cut off from its peers. `replace-disk` succeeded, and the intact disk was refused from then on.

**Cause.** The command asked only the survivors whether the server was connected.

**Fix.** Like `recover`, it connects to the server itself. It needs a refused connection, or silence and `--confirm-stopped`.

**Test.** `disk_of_a_server_that_is_cut_off_from_its_peers_is_not_replaced` (`fsck`).
