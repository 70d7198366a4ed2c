# A new binary that failed after `execve` crashed the mount

**Found by** reading, when the restart was built. A binary that passes `check-mount-state` and then ends, as when the cluster file vanishes in between, closed the last descriptor of `/dev/fuse`. All jobs got `ENOTCONN`.

**Fix.** Just before `execve`, the mount starts `/proc/self/exe` as a *standby*, with the saved state and the connection. It reads the cluster file and the credentials, and waits on a socket.
The new program releases it before its first contact with a server or the kernel. If the socket closes instead, the standby continues the mount, and the command exits with 1. The supervisor is a subreaper, and waits for it.

| Option | Verdict |
|---|---|
| The new program executes the old one after an error | It keeps the process ID, but misses signals, and the old binary would need the vanished file too |
| Release the standby after the files are restored | The new program may have answered a recall by then, and the standby would use a lease that it has lost |
| A standby for any new binary | 0.3.0 would never release it, and its later crash would revive an outdated state. So the check's output must announce support |

**What remains.** A failure while the files are restored, or later, is a crash. The standby has another process ID, so systemd ends it if the mount ran with `--foreground`, and a supervisor of 0.3.0 stops supervising.

**Test.** `old_binary_continues_if_the_new_one_ends_during_its_start`: an exit, a signal and a vanished cluster file, with a lock and buffered writes.

**Cost.** During a restart, calls also wait for a second encoding of the state and the start of one process.
