# `getcwd` stayed wrong, or gave an invented name

- **Found by** a tester of the mount, a model.
- **Symptom.** `getcwd` kept failing after a local rename beside lookups of the old name. It kept the old path after a restart of the
  servers, and below a bind mount. It gave `.varve-moved-N` if another process had entered the new path first.
- **Cause.** A late revalidation of the old name detaches the moved dentry, unnoticed. Only revocations started a check, and a restart
  ends leases without one. Working directories were found by their path. The second process got an alias, which then owned the name.
- **Fix.** The mount remembers a dentry's former position, and checks again when a connection's leases end. It finds working directories
  by device and inode, and checks all ancestors before a relative path. A path walk gets the existing node number, so no alias competes;
  if one still does, the other dentry is detached, and `getcwd` fails instead of inventing a name.
- **Open.** `getcwd` only reads dentries (`fs/d_path.c`), so a call directly after another node's rename can give the old path. Delaying
  that rename until every node has moved its dentry can deadlock ([mount-moved-directories.md](mount-moved-directories.md)).
- **Tests.** The `getcwd_*` tests and `moved_directory_keeps_its_lock_and_its_working_directories` in
  `crates/varve-cli/tests/mount/moved_directories.rs`. The open part: `getcwd_lags_behind_a_rename` in `open_name_bugs.rs`.
- **No complete fix exists.** The kernel answers `getcwd` also while the mount's process is paused or cut off, and only a reply of that process
  moves a dentry. So another node's rename either waits for a silent node without limit, or returns while that node has the old path.
