# POSIX ACLs

## The mount

Mounts keep `default_permissions` ([why](mount-permissions.md)), so the kernel must know the lists, or it refuses a named user before the mount hears of the call.
`FUSE_POSIX_ACL` does that. It is fixed at INIT, and with an attribute timeout of 0 each check discards the kernel's list. So a check by anyone but the owner, root included, sends a
GETXATTR after its GETATTR, also where no ACL exists.

| Option | Verdict |
|---|---|
| Always `FUSE_POSIX_ACL` | Chosen. The request is answered from the lease that the GETATTR has just used, on the thread that read it, without `/proc`. A metadata workload of a user who owns no ancestor directory went from 11.5 to 15.7 requests per operation |
| A setting in the cluster file, off by default | It costs nothing while off. But `setfacl` then fails on every new cluster, turning it on needs a remount of every node, and a node with an old file ignores stored lists |
| `acls = false` as an opt-out | Also chosen. Such a mount cannot evaluate a list, so it denies access to inodes that have one |
| No flag; give the kernel a permissive mode for inodes with a list | `stat` must show the true mode, and its reply overwrites the shared inode. `access`, `chdir` and FIFOs would need the inspection of system calls that leaked before |
| Report group bits of 0 to a check, which makes the kernel skip the list | The mount would have to read a stack for each GETATTR, which costs more than the request |
| Answer "no list" from the thread's previous GETATTR | The kernel caches that answer for a concurrent check, which may have started after a `setfacl` returned |

That GETXATTR is part of a walk, so unlike others it leaves the thread's record alone. For the mount's own threads it gives `EACCES`, which their capability overrides: they must not wait for a server,
and any real answer would be cached for other callers.

## The servers

- The stored access list has mode 0, and the inode's mode stands for its owner, mask and other entries. So `chmod` and the clearing of set-ID bits needed no change, and cannot disagree with a list.
- `Permissions` stays `Copy`. `check_access` takes the list as a parameter, so the compiler found every caller. Those that checked bare permissions on a client now use `Query::CheckAccess`.
- A stripe's lease has only `Attributes::has_acl`; the list is in the directory's lease. Without that one, the cache misses.
- The first plan changed a directory with the two existing actions for attributes and fields. A participant refuses two steps on one key, so there is `SetDirectoryAcls`.
- The umask travels in `Credentials`, in spare bits of the job ID. A field of `Change::Create` would have broken library programs and needed new saved forms.
  It first appeared in the JSON of saved requests, whose bytes a test of format 4 pins.

## Linux's details

- An empty mask makes Linux ignore the list, so a named user then gets the bits of others.
- A change of an entry needs write and search permission from one entry. With mode bits, two separate checks had been the same.
- `XATTR_CREATE` and `XATTR_REPLACE` are ignored, removing an absent list succeeds, and an ID may appear twice.

The reference model keeps whole lists and shares no logic with the servers. It is compared with the local file system and with real servers on random calls, and
`acls.py` compares two mounts with the local file system directly.

## Copies

`varve cp -a` sets the list last, after the owner and a mode that is narrowed as if the list were lost. In the other order, the mask would be the group's permission for a moment.
It removes inherited lists, for which it reads each target directory's default list once.

## The rules at 184bbd76

| Subject | Rule |
|---|---|
| A change | Is one transaction with the mode, on all stripes. When it returns, every node applies it. Open files stay open |
| Snapshots | Apply the lists of their time |
| Library | The attributes `system.posix_acl_access` and `system.posix_acl_default`, whose values `Acl::from_xattr` and `to_xattr` convert. `check_access_of` tests a permission |
| Cost | On a mount, each permission check by a user other than the owner takes one more FUSE request, also without any ACL. A metadata workload took 15.7 requests per operation instead of 11.5 |
| `acls = false` in a mount's cluster file | Saves those requests. That mount cannot read or set ACLs. An inode that has one gives `EACCES` there, except to its owner and root outside snapshots |
| `varve ls -l` | Marks an inode that has an access ACL with `+` |

## Instructions

Under callgrind, `cargo bench -p varve-core -- climate 30000` went from 7,487 to 7,568 and 7,575 million instructions in two runs, or 1.1% to 1.2% more, with the clients included.
The goal was 1%. Inlining changed too much for the profile to show one cause.
