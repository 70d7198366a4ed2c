# commands-6: `rm -r` hit another cluster, a covered mount or a read-only one

**Found by.** A tester of the commands and the library, a model.

**Symptom.** A request file on a second cluster's mount made `rm -r varve:/alice/run-7` remove that cluster's tree. `rm
-r run` in a tmpfs that covered a mount removed the cluster's `/run`. `rm -r` emptied a read-only bind mount inside its
tree, and `rmdir -p` removed a bind mount's root.

**Cause.** Every argument counted as an operand. The mount table was matched by path alone, and only against the
operand.

**Fix.** Only path operands and the working directory select the cluster, and two clusters among them require
`--config`. Covered mounts are left out by their parent IDs, and the working directory must have the expected mount ID.
A walk reports the mount points in its tree, and a mount point names no entry.

**Tests.** The four tests of `mount_table`.
