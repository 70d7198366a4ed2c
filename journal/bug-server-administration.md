# Commands that add, remove and report servers

Model testers of the operator's tools and of programs found these. The tests are in `failover/server_changes.rs` unless stated.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `remove-server` never ended for a server that had never run | It was the only member of its new shard | The drain starts that shard elsewhere. The map cannot tell it from a shard that has served without replicas, so no other shard may ever have seen it (format 6). Otherwise the command fails with advice | `server_that_has_never_run_is_removed` |
| A waiting `remove-server` removed a server after `--cancel` | Neither the command nor the map required `Draining` | Both do. `remove-data-server` already checked its mode | `cancelled_removal_fails_and_removes_nothing` |
| `rotate --finish` locked out a node with buffered writes | It ignored disconnected clients | It counts all that hold anything. A dead node delays it for one open lease term | `disconnected_client_with_a_lease_blocks_a_rotation` in `commands/credentials.rs` |
| `grow` gave two servers one index | It asked with revoked credentials, and took no answer for "current" | It uses `server.pem`. Without an answer, each metadata server must refuse connections. A stopped cluster still cannot expose an outdated file | `grow_refuses_an_outdated_file_after_the_revocation_of_the_shared_credentials` in `growth.rs` |
| `status --check --admin` succeeded while a data server served no node | Server credentials skip the wait for the access list | `status` asks for that wait (format 6). The server still needs a metadata server of its cluster file, and no metric shows the wait | `status_of_an_administrator_names_a_data_server_that_serves_no_node` |
| `status` omitted a server that was down | It listed only servers with an address | It also lists the map's | `status_names_a_server_that_only_the_map_has` |
| `replace-disk` advised a format that left the shard without a leader | It ignored the map's count of 1 | It refers to `recover` | `replace_disk_refers_to_recover_after_the_count_was_lowered_to_one` |
| Servers that were formatted at new addresses, as the runbook allows, never rejoined | Peers dialled the address from their start | A server that dials rereads its cluster file's addresses, but no added server. Data servers still need a restart | `running_servers_find_lost_ones_at_new_addresses` |
| `drain-server` made the cluster expect a removed server again | It set any state to `Draining` | It leaves a removed server alone | `server_that_has_never_run_is_removed` |
| A user's count of 3 copies on 2 data servers failed `status --check` for good, and a snapshot's clone blocked a removal | Nothing bounded a file's own count, and no name leads to a clone | The repair worker lowers such a count. A shard does not know the data servers, so a new file still lacks a copy until the worker's next pass | Two tests at the end of `data/mirroring/administration.rs` |
| A full cluster waited for a removed data server instead of giving `ENOSPC` | Only that server's own status said that it was removed | Before it gives up, a client reads the settings from the others. That costs one request per server, only when no layout has space and a setting was ever changed | `full_cluster_gives_enospc_beside_a_removed_server` in `data/full_disk.rs` |
