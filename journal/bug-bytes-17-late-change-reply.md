# bytes-17: a `link` or `chmod` discarded synced stores

[The state machine](inode-state-machine.md) has replaced this code, and lists what remains of the races below.

**Found by.** A tester of the clients, a model.

**Symptom.** 61 of 224 pages that `msync` had confirmed were zeros, while another node extended the file and a process of low priority linked it.

**Cause.** The kernel applies the size in a LINK or SETATTR reply whenever its caller next runs, also after a later size, and drops the dirty pages beyond it.

**Fix.** Such a reply has the size that the kernel already has. The mount changes that size only after the caller's kernel stack, or its next request, shows the reply as applied. Without stacks, it waits until the thread sleeps or has run for 1 ms.

**Failed attempt.** A tester of the first version lost 9 of 169 pages without stacks, where it did not wait. It also waited 30 s for a thread that was in its next truncation, on
another mount (`kernel_size::one_thread_truncates_a_file_through_both_mounts`).

**Test.** The tester's script lost 0 of 224 pages. `leased_pages::stores_survive_extending_truncations_on_two_mounts_beside_chmod` has this race, but fails without the fix mainly through bytes-22.

**Three polls or 1 ms of CPU time are no proof,** since a virtual CPU can be preempted for longer. An attempt put a random marker in the nanoseconds of the reply's access time, which no program sees,
and read the kernel's copy back until it had that marker. Other replies waited for that too, or were discarded. The file's lock alone would not do: a CREATE does not hold it, and a truncation holds it while
it waits for a READ. A detached mount cannot read the marker. Three tests hung with the change that contained this attempt, so it was not merged.

**Second fix: proof.** The marker is back, with two other proofs: the thread's next request, and the file's lock. `FUSE_NOTIFY_INVAL_ENTRY` with the file as parent takes that lock before it gives `ENOTDIR`
(read in the sources of 6.12 and of a later kernel), so a detached mount can wait for it too. A CREATE's caller always continues with a permission check. The 1 s after a truncation's reply is gone with them.

`late_replies::late_reply_to_a_change_keeps_the_size_of_another_mounts_append` stalls the caller within the kernel, as a `SCHED_DEADLINE` task that has used up its runtime. Without the fix, the append
returned and the kernel's size then fell from 6 to 3. A real-time process on the caller's CPU did not work: it also stalled the disks' completions until the caller ran.

**A related race,** found by reading, and open. After its reply, a truncation of a mapped file waits for the READs beyond its size and then zeroes their pages. Another node can extend the file before those READs get the lease.
