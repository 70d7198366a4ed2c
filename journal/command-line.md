# Decisions in the command line

## Which process is a server

A pid file outlives its process, and the pid may be reused. Three ways to tell were considered.

- An inherited `flock` on the pid file. A concurrent fork in the starting process holds it too until its exec, and it
  says nothing about the number in the file.
- A POSIX lock, whose holder the kernel reports. Closing any descriptor of the file releases it, which exec does.
- Comparing `/proc/PID/cmdline`, and then signalling through a pidfd. Chosen.

A killed process loses its command line before it releases its ports and its directory lock. `cluster start` therefore
waits for a process that has `PF_EXITING`, and repeats the check until the server answers.

A server serves 250 ms after its start even if peers are silent. A script that makes a striped directory right after
`cluster start` would then get fewer stripes on a loaded machine, so the command also waits for the peer connections.

## Request files

Saving only a request ID is not enough: after `mv /a/f /b` has been applied, resolving the paths again gives another
change, or an error. The file holds the resolved change for each step, and also the result of a step that ended during
resolution. It is replaced atomically, so a file that does not parse is damage, never an unsent request.

Commands use no cache. That costs one round trip per path component, and means that a killed command holds no lease
that could delay other clients.

## Attributing load

Counting every request by job, user and directory would add three hash lookups to the hot path. Servers sample instead:
an unsampled request costs one decrement. The sample interval starts at 1 in each window and doubles when the buffer is
full, so a quiet cluster gets exact figures. Sampling in the client would have provided paths for free, but a mount has
only handles. `varve top` finds the paths of its few rows by searching each ancestor.

A mount cannot read `/proc/PID/environ` while it handles that process's request: the read takes locks that the process
holds in a page fault or an exec. A background thread reads it. Refreshing once a second attributed only 15% of a
storm of short processes, because the first read came between fork and exec. It now also reads after the 1st, 2nd, 4th
and so on of a thread's requests.

## Root squash

Squashing every connection left nobody who could create a project directory for a user. Holders of the server
credentials are exempt, which needs no list of trusted addresses.

## Found by the install test

`cargo package` builds each crate alone, and showed that `varve-net` relied on a tokio feature that only other crates
enabled.

The test's second run passed its first steps with the previous commit's binary: `cargo install --git` took the crates in
a shared target directory as fresh, and `cargo package` reused its earlier unpacked crates. The script now removes the
former, and packages in a new directory.

## Timing every command

`scripts/measure-operations` ran each command on six shapes of directory. The worst gap was `ls -l` of a million files: 5.6 s
in a striped directory, where `du` made the same stats in 0.8 s. It used one client with 1,024 calls in flight. It now hands
batches of 512 entries to the workers of the tree commands. Three alternating runs on a busy machine, with identical output:

| Directory | Before, s | After, s |
|---|---|---|
| Striped | 6.9, 8.0, 5.1 | 4.0, 3.2, 2.9 |
| Single | 8.9, 7.8, 5.9 | 5.9, 4.8, 5.2 |

That is less than expected, and a later single run in the single directory took 6.6 s. Reading and sorting the names (1 to 2 s)
and aligning the columns are still serial. The rest was not profiled.

Left as they are: `mv`, `ln` and `touch` of a path 1,000 levels deep take two to three times as long as `stat`, because commands
have no cache and walk the path more than once. `varve --version` takes 9 to 13 ms, more than half of a simple command. The guess
that mimalloc's huge pages cause this was wrong: `MIMALLOC_ALLOW_THP=0` changed nothing.

## Paths that mean what the shell means

Relative paths started at the cluster's root, so in `MOUNT/project`, `varve rm -r output` removed `/output`.

| Option | Result |
|---|---|
| Strip the mount point from the text | Wrong for `..`, for local links into a mount, and for links in the cluster with absolute targets, which the kernel resolves from the machine's root and the library from the cluster's |
| `realpath` through the mount | Right, but a dead server gives the mount's errno after the mount's timeout, not exit status 75 |
| A hook in the library's path walk | Commands take prefixes of their operands (`mkdir -p`, `rmdir -p`). A prefix of `/mnt/varve/a` is `/mnt`, which would become a path in the cluster |
| Chosen: one walk per operand, local outside a mount and with the library's lookups inside it | `Operand` is a type of its own, so a command cannot pass one to the library unresolved |

The kernel keeps the old path of a working directory that another node has moved. The walk therefore compares the inode
number of `.` with the one that the path leads to.
