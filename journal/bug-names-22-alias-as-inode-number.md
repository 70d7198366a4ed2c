# names-22: the Python package refused a directory that had been moved long before

- **Found by** a tester who compared calls with a local file system, a model.
- **Symptom.** `ESTALE`, "The directory was moved or removed", for a valid path. By reading, commands made the same comparison for their working directory and for a bind mount.
- **Cause.** Both compare the servers' inode for a path with the kernel's, from `statx` with `AT_STATX_DONT_SYNC`. fuser sends one value as the node number and as the inode number of
  an entry, so after the lookup of an alias the kernel has cached the alias.
- **Fix.** `read_file_identity` asks the mount if the cached number is an alias. Asking always would need every stripe of each directory.
- **Not changed.** Other programs that use `AT_STATX_DONT_SYNC` can still see an alias as `stx_ino`.
- **Test.** `test_directories_that_another_mount_has_moved_are_usable`. It needs three directories: the connection after the first one resets the thread's record.
