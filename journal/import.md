# What a repeated import may skip

**Problem.** A second `cp -a` skipped each file with its source's size and modification time. It exited with 0 on copies with other
modes, owners, types, links and attributes, and on files whose data disk had been replaced.

| Option | Result |
|---|---|
| Also compare attributes | Misses lost and damaged contents, and a file that was rewritten with its old size and time |
| Compare contents only if the source's change time is newer | Renaming a parent changes no file's change time, and two clocks are involved |
| Ask the data servers whether they have the objects | Misses bad blocks that no scrub has reached |
| **Compare the bytes** | Exact, and it costs a read of both trees |

The default must be right, so it compares bytes. `--quick` keeps the old test for migrations whose downtime cannot include that read.

An outdated file is replaced by a rename. Removing it first, as before, lost the old copy when the new one failed.

**ACLs.** Setting the source's mode would widen access, because the group bits show the ACL's mask. Narrowing them to the owning group's
entry is not enough either: a named user with fewer rights than the others would gain them. So each class gets the intersection of all
entries whose users could fall into it.

**Ambiguous paths.** Requiring `varve:` everywhere would break every script. A changing command refuses only a bare path that exists in
both places. `/` is exempt, and so is a `mkdir -p` that changes nothing.
