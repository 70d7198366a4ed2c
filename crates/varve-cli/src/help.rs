//! The rules of commands that `--help` and the man pages show after the options.

pub(crate) const VARVE: &str = r"Exit status: 0 success, 1 failure, 2 usage error, 75 retryable failure. A command with several paths
continues after a failure, and exits with 75 if any failure was retryable.

Paths: A relative path, or one below a mount, means what it means to the shell. It is refused if it
ends outside the cluster, as .snapshots does, and a change below a read-only mount gives EROFS.
varve:/PATH starts at the cluster's root, as do absolute symbolic links on its way. So does any other
absolute path, but a changing command refuses one that also exists on this machine, except for /.
An operand such as varve:NAME is refused if the working directory has an entry of that name.
Commands apply the umask and this machine's fs.protected_symlinks.

Output: A backslash, a control character or invalid UTF-8 in a name appears as \\, \t, \n, \r or
\xHH, except with ls --zero and -0.

Credentials: If the user cannot read them, the mount runs the calls. That excludes status, top and
administration.

Environment: SLURM_JOB_ID names the job for varve top. Large listings use temporary files in TMPDIR.";

pub(crate) const MOUNT: &str = "\
SIGTERM detaches the mount, and its process exits when the last file is closed. A shell process beside
it ends its connection to the kernel if it is killed.

Buffered writes and --writable-mappings need a mount of the type fuseblk.varve. That needs /dev/loop*,
CAP_SYS_ADMIN, CAP_MKNOD, CAP_SYS_CHROOT and a path of the cluster file below 256 bytes. Otherwise the
mount logs a warning and has the type fuse.varve, as a read-only mount does. --writable-mappings also
needs CAP_SYS_PTRACE. A mount of one snapshot has the type fuse.varve-snapshot.

--restart executes the binary at the path from which the mount was started, with the same process ID.
Caches and metrics start empty. Only the user who has mounted can restart. It fails, and the old
process continues, if the new binary does not start, reach the cluster or accept the old one's state.
It also fails if for 60 s a call or a write waits for a server, a file in .snapshots is open, or a
command or a library is connected to the mount; each attempt pauses calls for up to 2 s. Unmount instead
if the mount has --snapshot, is evicted, or has the type fuseblk.varve on Linux before 6.18.

Before Linux 6.5, a crashed mount stays below the one that replaces it, and needs its own umount.";

pub(crate) const MKDIR: &str = "\
The layout applies to the last component, and cannot change later. Where it has a choice, mkdir avoids
slow and unresponsive servers. An exact count or list is honoured, or the command fails: as retryable,
or with ENOSPC if it needs a closed server. Another server takes the stripe of a drained one.";

pub(crate) const MV: &str = "\
Two names of one file are refused. So is a DESTINATION that dangles through an absolute symbolic link,
as one that was made on a mount does from the cluster's root, unless you pass -T.";

pub(crate) const LN: &str = "\
With -s, SOURCE cannot start with varve:. A DESTINATION that dangles through an absolute symbolic link
is refused, unless you pass -T.";

pub(crate) const RM: &str = "\
The root, a mount point, . and .. are refused.

-r reports each refusal and continues, and an unreachable server ends it. It does not enter other
mounts. It removes nothing more in a directory that has been moved, and then fails with ESTALE unless
PATH is in place and empty. It moves a directory at depth 256 to PATH/.varve-remove-INODE and continues
there, so whatever it cannot remove stays under that name. With --request-file, the removals inside
the tree are repeated only until the request for PATH itself has been saved.";

pub(crate) const ATTRIBUTES: &str = "\
An octal mode of chmod sets all 12 bits, also on a directory. chown -R changes a PATH that is a
symbolic link, and not its target.

-R reports each refusal and continues. It does not enter other mounts. Each change requires its file's
path, up to the last 2,048 names. A directory or file that has been moved stays unchanged, and gives
ESTALE.";

pub(crate) const FIND: &str = "\
A directory is printed before its contents, and the order is otherwise undefined. Refusals and other
mounts are reported and skipped, and an unreachable server ends the walk. The filters on owner, age and
size read each inode, and so are slower. --name matches the characters of the locale.

--delete checks the filters and the whole path again in each removal, atomically. So it spares a file
that has been replaced or changed, and gives ESTALE in a directory that has been moved. If a writer's
buffered writes could end the match, the file remains and is reported with EBUSY. Removing one hard
link changes the ctime of the others. SIGINT and SIGTERM wait up to 10 s for the removals in progress.";

pub(crate) const DU: &str = "\
A total is the sum of file sizes in bytes, including holes. Within one PATH, a file with several links
counts once.";

pub(crate) const PURGE: &str = "\
It has the caller's permissions, and treats errors and signals as find --delete does. It prints each
removed path, a directory's with a trailing slash. Ages count from its start, by the time for which the
servers have run. It waits up to the open lease term for a node that does not answer.

A use may be recorded as later than it was, by a sixteenth of the time since the file's ctime and at
most an hour. It changes no attribute. O_PATH opens do not count, nor does a purge's removal of another
link to the file.

An --exclude pattern with a slash matches an absolute path, or one from PATH or from the working
directory. * also matches slashes. Symbolic links to directories and .. apply before the first wildcard;
a link to a mount's path needs that mount on this machine. An absolute pattern outside PATH is an error.";

pub(crate) const USAGE: &str = "\
It needs root, and includes every change from before its start. Each file counts once, directories do
not count, and a move of a directory does not change its files' ages.

With --json, each element of usage has uid, gid or project, file_count, bytes, and unused: a list of
age_seconds, file_count and bytes.";

pub(crate) const CP: &str = "\
Example: varve cp input.nc varve:/scratch/

Without -a, it copies regular files and overwrites in place. Exit status 0 means that the copy is
durable. It refuses to copy a file onto itself, also through a mount.

-a keeps owners, modes, times, POSIX ACLs, extended attributes except Lustre's layouts, symbolic and
hard links, special files and holes. A copy inherits no ACL. Other kinds of ACL are reported, as is one
whose owning group cannot be kept; the copy's mode then grants nobody more than the list did.

Only root keeps other users' ownership, with --admin under root squash. For other users, an owner or
group that is not kept is counted on stderr but is no error, and costs its set-ID bit. With another
group, the group and others get only the permissions that both had.

A repeated -a compares each existing copy with its source byte by byte, corrects its attributes and
links, and replaces a different or damaged one atomically, which needs quota for both versions. A file
gets its name only with its owner, mode and ACL. --quick notices no damage, and compares bytes
only if the source's ctime is later than the copy's. Without --delete, a directory with entries is not
replaced by a file. A TARGET that an unfinished command has created stays the copy of its source; to
add --delete, --admin or sudo then, also add -T.

A file that cannot be copied, changes while it is read, or has a path over 4,095 bytes is reported, and
the others continue. Nothing outside SOURCE is read, even if a directory is replaced with a symbolic
link. A SOURCE that contains a mount of its target is refused, as is a symbolic link that leads to the
copy that it would replace.";

pub(crate) const RESTORE: &str = "\
Example: varve restore --snapshot before-purge results results

It keeps modes, times, ACLs, extended attributes, hard links within the tree, layouts, counts of data
copies, and for root the owners, projects and immutable flags. A tree without a project joins that of its
new parent. A directory gets fewer stripes if fewer shards are open. After an interruption, remove
DESTINATION and start again.";

pub(crate) const BACKUP: &str = "\
Example: varve backup /varve/home /mnt/backup/home

It needs root, and --admin under root squash. DIRECTORY gets mode 700, and may be on another cluster.

DIRECTORY/current has the files, with owners, modes, times, ACLs, extended attributes, links and special
files. Each MiB of zeros is a hole. Layouts, projects and the immutable flag are kept for
`varve cp -a`, in an attribute, or in DIRECTORY/fields if the file system lacks those. Renames and
new hard links copy nothing, but a modified file is copied whole, even if only its mode has changed.
DIRECTORY/removed/TIME has the files and trees that the run at that time removed or replaced, under
their paths, or below .varve-N if that is taken. index, staging and varve-backup.json belong to the
command.

After an interruption, current has a mixture of both states, with no partial file. What it lacks of the
earlier state is in removed or staging. A file that cannot be read or stored is reported, and its
earlier copy stays. In both cases the next run compares all names, and copies what is missing. If the
last run's snapshot is deleted or damaged, the next run compares all files, and copies those that differ.";

pub(crate) const SNAPSHOT_CREATE: &str = "\
NAME has 1 to 255 bytes of UTF-8, without / or control characters, and is not . or ..

It flushes the files that are being written, and waits up to the open lease term for an unresponsive
writer. A running write can be included up to a multiple of 1 MiB. While a shard is down, the snapshot
stays pending, and it then shows the instant of its completion. A full metadata server gives ENOSPC.

If a shard loses its last replica, or is recovered from one that is older than a snapshot, its part of
that snapshot gives EIO, and fsck reports damaged_snapshot until the snapshot is deleted.";

pub(crate) const SNAPSHOT_ROTATE: &str = "\
It fails, and deletes nothing, while a snapshot of the series is pending.

The newest --keep stay until the new one is complete, which may briefly be the cluster's 1,025th. On a full
metadata server, it deletes any older ones, and then waits up to 30 s for their space.";

pub(crate) const SNAPSHOT_DIFF: &str = "\
It needs root, and prints one line per change, with tabs. M covers contents, modification time, owner,
mode, ACLs and extended attributes, but not the time that changed entries give their directory. A
file that is being written counts as modified. A renamed tree is one line, and an added or removed tree
is listed in full.

Its time depends on the changes and on the size of their directories, not on the namespace. But naming
a modified file that has ever had over 16 links, or that a version before 0.3.0 created, scans all
entries, unless you pass --inodes. Over about 400,000 changes are sorted in temporary files in $TMPDIR.";

pub(crate) const QUOTA: &str = "\
Each file, directory and symbolic link counts for its user, its group and its project until its last
name is removed. Bytes are those of files and symbolic links. A removed file that is open counts only
while a node extends it, and one from O_TMPFILE until it is closed.

set works while some shards are down. A cluster stores up to 500,000 limits, including removed ones.
Once any byte limit exists, a write that extends a file can need that file's shard.

show needs all shards. Users may read their own usage, that of their groups, and that of any project.
Its JSON has used_bytes, used_inodes, byte_limit and inode_limit. After an upgrade from a version before
0.3.0, show waits, and limits ignore the existing files, until the shards have counted them.";

pub(crate) const PROJECT: &str = "\
set changes one inode at a time, even beyond the project's limit. Repeat it if it is interrupted, or
reports a moved entry. On a mount, lsattr -p and chattr -p show and set the ID, which is also the
unlisted extended attribute system.varve.project. Directories always pass it on, whatever chattr's P is.";
