# `backup` and `restore` dropped project IDs, the immutable flag and layouts

**Found by** model testers, and listed as a known issue. Both commands exited with 0. After the runbook's restore from a backup, a tree was outside its project's quota,
and had the default count of copies.

**Cause.** These settings are no listed extended attributes, or were filtered as the source's placement. `restore` copied the layouts by a route of its own.

**Fix** (`copy/import/fields.rs`). A source has its `InodeFields`, from a snapshot or from the attribute `trusted.varve.fields` of a backup, and one importer applies them.

| Part | How |
|---|---|
| Defaults | An inode with only defaults has no attribute. Below a directory that has one, its absence means the defaults, and elsewhere that the copy inherits. A directory in the root with 2 to 16 stripes counts as default. The first version stored that, so nearly every backup differed from its snapshot by an attribute |
| The immutable flag | It is set at the end of the command, because it refuses further links and entries |
| Ordinary users | They cannot set a project or the flag. As with owners, the command counts such copies and succeeds |
| Stored state | The comparison of an existing copy updates the attribute in place. So neither the first run on an old directory nor `project set` copies a file again |
| The diff | It ignored a file's own count of copies, and now lists that file |

**Rejected.** A `user.` attribute: symbolic links cannot have one, and a user could forge it in a tree that root imports. A list beside `current`: each rename and each restore of a subtree would have to follow it.

**What remains.** A file gets the count of data stripes that its directory has. A directory in the root gets the automatic count of stripes instead of an explicit one of 2 to 16. A restore has no hard links from outside its tree, because those names are not restored.

**Test.** `restores_keep_projects_immutable_flags_and_layouts`.

**Cost.** Three more queries for each inode that a backup reads, and a restore about as many. They were not timed. The import keeps the path of each immutable copy in memory.

## Regressions of the first version

A model tester found these within half an hour. The tests are `restore_stays_within_project_quotas` and `backup_succeeds_with_a_copied_fields_attribute_and_without_attributes`.

| Effect | Cause | Fix |
|---|---|---|
| After `cp -a` out of a backup, each later backup failed | The copy had `trusted.varve.fields` as a plain attribute, which the backup could never read back | A backup ignored it, which lost the fields in the backup of a backup. It now follows the inode's own fields in that value (`backup_of_a_backup_keeps_the_fields_of_both`) |
| A tree from before `project set` was restored with project 0, outside the quota | 0 was applied like any ID | 0 is applied only below a copied parent that has a project |
| A restored file exceeded its project's limit | It joined the project after its write, and that change ignores limits | It joins before the write, for one more query |
| Each backup to a target without `trusted.` attributes failed, once a striped directory was below the top level | A refusal by design | The refusal left a site with NFS no backup that succeeds. Such a target then got no fields, and now has a table |

## Targets without `trusted.` attributes

Dropping the fields was a wrong result with status 0. `field_table.rs` keeps each value as a symbolic link that is named after the copy's own inode number.
That key follows renames, links and the move to `removed` without any code. The expiry deletes a record with its inode, and each new inode replaces the record of its number.

| Rejected option | Why |
|---|---|
| A list by path | Each rename must follow it, and a walk skips verified files, so it could not repair the list after an interruption |
| A file in each directory of `current` | `current` would differ from its snapshot |
| The source's inode number as the key | A restore would need the whole index in memory, and directories are not in it |

A copy of the backup directory has other inode numbers. The table's name shows that: a restore then copies all else and exits with 1, and the next run rewrites the table for `current`.
The old versions in that copy's `removed` lose their fields. A file system whose inode numbers change while it is mounted is not supported. Only ramfs was tried, not NFS.

**Test.** `target_without_attributes_keeps_projects_immutable_flags_and_layouts`. **Cost.** One inode for each copy that has fields, on such targets only.

## A repeated import and the immutable flag

Model testers found that it kept a flag that the source had lost, gave `EPERM` for changed contents, and could not complete an immutable directory after a failure.

The importer now clears the flag of an old copy if the source is in a backup or has fields, and sets it again if the source has it. Other sources have no such flag, so it still protects a file from them.
A replaced file with other names gets its flag back, as does one whose copy has failed. A killed import leaves directories and linked files without it, until its repetition.
`--delete` still refuses to remove an immutable entry. An old copy keeps its project and layout if neither the source nor a copied ancestor has any, as a tree without a project joins that of its parent.

`varve restore` cannot be repeated, so after a failure it sets no flag, and its destination can be removed.

**Tests.** `repeated_import_of_a_backup_follows_its_immutable_flags` and `failed_restore_leaves_no_immutable_copy`. **Cost.** One query for each existing copy of a backup.
