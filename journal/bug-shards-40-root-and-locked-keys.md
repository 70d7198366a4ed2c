# shards-40 and shards-41: waits for failed servers without replicas (open)

**Found by** reading the manual. No fix was attempted.

| Bug | Cause | Expected failure (`varve-sim`) |
|---|---|---|
| The root cannot change while server 0 or 1 is down | Both hold a copy of it, and a change updates both | `root_changes_while_server_1_is_down` |
| Two failed servers keep keys on others locked | They are a majority of the transaction's three acceptors, and may have chosen an outcome | `two_failed_servers_lock_no_key_on_others` |
