# commands-22: operands were not resolved as the kernel would

**Found by.** Testers of the commands, models, mostly by reading.

**Symptom.** The commands ignored `fs.protected_symlinks`. A path below an automount that was not mounted yet was taken
from the cluster's root. A bind-mounted file gave `ENOTDIR`.

**Cause.** The commands follow paths themselves, from a mount table that they read once, and took the root of each mount
for a directory.

**Fix.** With that setting, they refuse a third user's link in the last component, in a sticky directory that all may
write. They trigger an operand's automount before they read the table. A mount's root may be a file.

**Limit.** The check of a link and the call that follows it are separate steps.

**Tests.** `links::another_users_link_in_a_shared_directory_is_not_followed_if_the_kernel_would_refuse`,
`mount_table::bind_mount_of_a_file_is_read`. The automount has none, because the test machine has no autofs.
