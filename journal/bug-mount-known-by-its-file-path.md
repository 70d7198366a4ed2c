# A mount was known by the path of its cluster file

**Found by** a model tester, in containers whose `/etc/varve` differs from the host's.

**Symptom.** With another cluster's file at that path, `varve rm -r MOUNT/results` removed the other cluster's `/results`, with status 0. With no file there,
`varve cp -aT --delete MOUNT/run/final varve:/run` removed its own source: 300 of 300 files. So it did from a detached or covered mount, and from an overlay.

**Cause.** The mount table's source was taken for the mount's identity. The guard of `cp -a` took every source that it could not locate for a local one.

**Fix.** A mount reports its cluster's ID as the attribute `system.varve.cluster`, without a server, and a command asks each mount that an operand enters. The attribute
also arrives through a detached mount and through an overlay, so `cp -a` knows that a source is in the cluster, and refuses one whose path there is unknown.
An overlay's directory may merge several layers, so with `--delete` and an existing target its whole tree is asked first.

**Rejected.** A connection to the socket gives the ID on 0.3.0's mounts too, but needs a directory, a share of the user's connections, and for a bind mount the servers.

| Place checked | Now |
|---|---|
| Operands | Must be in a mount with the client's cluster ID |
| The default of `--config`, and the choice of a socket | Skip a mount whose file is another cluster's. `status` asks no mount, because it must not wait for a stuck one |
| `cp` onto itself, and a backup into the cluster | Ask the file's mount, and refuse an unknown cluster |
| Inner mount points of a walk, and the spellings of a purge's exclusions | Still go by the path, since asking would wait for unrelated mounts. Neither selects the cluster |
| Python | Never reads a cluster file |
| A mount of 0.3.0 | Is compared by path as before. If that is impossible, the guards refuse |
| A source that NFS exports from a mount | Cannot occur: mounts support no NFS export |

**Tests.** `mount_whose_cluster_file_is_now_another_clusters_changes_neither`, `import_never_deletes_a_source_that_the_mount_table_hides`.

**Cost.** One or two requests to the mount for each command, so a mounted operand now waits for a paused mount, and gives 75 in a crashed one. `cp -a --delete` from an overlay walks its source twice.
