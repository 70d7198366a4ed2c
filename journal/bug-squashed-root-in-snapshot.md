# Squashed root passed `access` in a snapshot

**Found by** a model tester of 0.3.0 (clients/11). `access(R_OK)` succeeded for another user's private file below `.snapshots`, because only the live tree's GETATTR called `check_squashed_root`.

**Fix.** Snapshots call the same function, which also covers inotify, FIFOs and sockets. Their lookups and opens were already checked by the servers.

**Test.** `access_in_a_snapshot_reports_what_the_servers_permit`. **Cost.** With root squash, the kernel caches no attributes on the mount of one snapshot, as was already so below `.snapshots`.
