# A repeated `cp -a` opened a file to its group, and left copies as root's

**Found by** a model tester. A member of the owning group, whom neither version admits, opened the copy 89 times in 200 rounds (`repeated_import_opens_file_to_its_group.py`).
An owner got 236 `EACCES` in 100 replacements, and after `EDQUOT` had root's file instead of the old one (`repeated_import_exposes_root_owned_copy.py`).

**Cause.** The ACL was removed before the mode was set, so its mask became the group's permission. A replacement got its name before its attributes.

**Fix.** Before an old copy's extended attributes change, its mode falls to what both states grant, and to the owner alone if the ACL or the group changes. The old ACL goes before the new mode,
which would otherwise become its mask. A new file gets its attributes under the temporary name, also if it replaces nothing, and is removed if that fails.

A file in a directory that the command has just made is still created under its name. That directory has mode 700 until its entries are final, so a first import needs no further changes.
Directories keep their names from the start, because a repeated command resumes in them.

| Also checked | Result |
|---|---|
| Root added write permission for the owner, to files and directories | Only other callers need that, and they are the owner |
| A new attribute, such as a capability, was set under the old mode | It follows the restriction |
| An inherited ACL | It is removed while the mode is 600 |
| `varve backup` | Its copies are below a directory of mode 700 |

**Tests.** `pass_that_stops_midway_opens_no_copy_to_its_group` and `copy_that_cannot_get_its_owner_gets_no_name`. A quota stops the pass at the critical step.

**Cost.** A new file in an existing directory takes three more changes. During a replacement, both versions count toward the owner's quota. While an ACL changes, only the owner has access.
