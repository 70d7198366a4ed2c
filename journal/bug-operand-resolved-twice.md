# A relative operand acted in another directory, and Python in another cluster

**Found by** a model tester (clients/1, clients/3, and the dangling link of clients/17).

**Symptom.** While another node exchanged the working directory with a sibling, `varve rm NAME` removed the sibling's files: 11 in the first command on 0.3.0.
Python's `rename_many` of `name/` did the same. In a mount that another cluster's mount covered, `varve.unlink_many` removed the other cluster's file.

**Cause.** The resolver compared the working directory's inode with the kernel's, and then returned text, which each command resolved again from the root.
Python did that for every name that is not plain, and connected to whatever was mounted at the mount point's path.

**Fix.** The resolver returns a `ClusterPath`, which keeps the handle of each directory and the result of the last lookup. It has no `AsRef<[u8]>`, so the compiler
lists every call that would resolve the text again. The library continues from those handles (`RelativePath`), and refuses an absolute link that appears meanwhile,
which it would follow from the wrong root. Python compares the mount's ID. The walk also records a dangling link, behind which `mkdir -p` now creates nothing.

**Rejected.** A table of earlier lookups inside the client would have left the commands unchanged, but each would have had to know when to clear it.

| Place checked | Result |
|---|---|
| `rm`, `rmdir`, `mv`, `ln`, `mkdir`, `touch`, `chmod`, `chown`, `layout`, `project`, `ls`, `stat`, `readlink`, `cat`, `cp`, `restore` | Had the mistake. `mv` also resolved its source twice |
| The top of `find`, `du`, `purge` and the other walks, their expected path and their inner mount points | Had the mistake |
| The root of a bind mount | Had the mistake, and is resolved like the working directory |
| `cp -a` onto an existing directory, which looks its name up again | Gives `ESTALE` if that is another directory now |
| `backup` | Its source is a path by design, which each run resolves in a new snapshot |
| A path from the cluster's root | Its text is its meaning. As with mv(1), checks and the change resolve it separately |

**Tests.** `working_directory_that_is_exchanged_during_a_command_stays_its_directory` holds 11 commands at a stopped server during the exchange. Also
`parents_are_not_made_behind_a_dangling_link`, `cluster_that_covers_the_mount_is_not_changed`, and Python's `test_name_with_a_trailing_slash_stays_in_its_resolved_directory`.

**Cost.** None: a mounted operand needs about half as many lookups.
