# The full size, with snapshots, a quota, a backup and a purge

## Questions for separate machines

One machine holds neither billions of files in three copies nor 3,000 mounts. [The last run](full-size-0.3.0.md) had no snapshot, quota, backup or purge, and came before the latency work.

1. Do a rotation of snapshots, an incremental backup and a purge of 10 million files finish beside 60,000 cross-server operations per second from 3,000 mounts, with no failed call?
2. Where does the time go now, what is the p99 against the control, and does a healthy server on a noisy host get evacuated?
3. Does memory level off, how long do calls wait for a destroyed server, and when are its copies back?

The smallest cluster is the lab's shape: 16 servers, 100 client machines and one for the administrator's commands. A rehearsal on 4 servers and 3 other machines comes first. It checks the fault steps, and gives the disk space that a file and a change under snapshots take.
