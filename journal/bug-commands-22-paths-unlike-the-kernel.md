# commands-22: operands were not resolved as the kernel would

**Found by.** Testers of the commands, models, mostly by reading.

**Symptom.** The commands ignored `fs.protected_symlinks`. A path below an automount that was not mounted yet was taken
from the cluster's root. A bind-mounted file gave `ENOTDIR`.

**Cause.** The commands follow paths themselves, from a mount table that they read once, and took the root of each mount
for a directory.

**Fix.** With that setting, they refuse a third user's link in the last component, in a sticky directory that all may
write. They trigger an operand's automount before they read the table. A mount's root may be a file.

**The first fix raced.** The command checked the link in a walk of its own, discarded that walk, and gave the path to the library, which followed whatever was there by then.
A user who exchanged a file and a link made root's `varve chmod 666` change a 0600 file within four tries. The check had the same flaw inside: it read the link's target by handle and its owner by name.

**Options.** Passing the checked handle on would have changed 20 call sites, and each future command would have had to remember it. Instead the check moved into the library's own walk
(`Client::with_protected_symlinks`), which every call by path uses, and it reads the owner and the target of one inode. A local link is read through one `O_PATH` descriptor. The separate walk is gone, so
a cluster path costs one walk again instead of two; following a trailing link costs two more queries. The library's default stays off, because the result of a call must not depend on the machine in the model tests.

**Tests.** `links::another_users_link_that_appears_during_a_command_is_not_followed` (fails on 613eebc),
`links::another_users_link_in_a_shared_directory_is_not_followed_if_the_kernel_would_refuse`,
`mount_table::bind_mount_of_a_file_is_read`. The automount has none, because the test machine has no autofs.
