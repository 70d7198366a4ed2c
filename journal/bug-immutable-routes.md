# The immutable flag did not hold on every route

**Found by** model testers of 0.3.0 (clients/7, programs/9, assumptions/6). After `chattr +i`, the owner's `varve layout --set-data-replicas 1` removed a copy, and `project set`
succeeded. Root without `CAP_LINUX_IMMUTABLE` cleared the flag through `system.varve.immutable`, and root without `CAP_SYS_ADMIN` could not set it.

**Cause.** `SetCopyCount` and the project ID had no check of the flag. Credentials had no bit for `CAP_LINUX_IMMUTABLE`, so the shard tested `CAP_SYS_ADMIN`.

**Fix.** `operation/set_field.rs` has the one check, and decides which `DataChange` needs it. The flag needs `CAP_LINUX_IMMUTABLE` and the owner or `CAP_FOWNER`, as in
`fs/file_attr.c`. One ioctl that clears the flag and sets a project clears first. The repair worker lowers counts that the cluster cannot reach, so root may lower the count of an
immutable file to no less than the copies that it has.

The capability is an unnamed flag of `CapabilitySet`. The binary encodings hold any bits. A name would have been unreadable to 0.3.0 in a saved request.

**Checked for the same mistake.** Every `Change` and `DataChange`, in `tests/namespace/guards.rs`. Each has a rule there, and all but `SetLock`, `BeginClone` and `FinishClone` are run. By reading, a `CommitShared` cleared set-ID bits of a file without
writers, whose bytes it does not commit; it no longer does. The cache's answer to an open for writing (`cache/reader.rs`) takes the flag from the shard's check. fsck is exempt on purpose.

**The lead on root squash** is true: squashed root gets `EPERM` from `chattr`, and no command with `--admin` changes the flag. That is a missing feature, and in the known issues.

**Tests.** `guards.rs` (exhaustive match), `flag_needs_cap_linux_immutable_on_each_route`, `immutable_file_keeps_its_copies_and_its_project`.

**Cost.** A mount of 0.3.0 does not send the new bit. On new servers, its callers can change the flag only as root with all seven capabilities that it does send.

[Later fixes](bug-permission-routes.md) close most of what this file leaves open about permissions.
