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

**Cost.** Three more queries for each inode that a backup reads, and a restore about as many. They were not timed. A target without `trusted.` attributes, such as NFS, now fails each run if the tree has such a setting,
even one striped directory that is not in the root. The import keeps the path of each immutable copy in memory.
