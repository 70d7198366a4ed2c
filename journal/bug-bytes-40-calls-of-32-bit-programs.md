# bytes-40: 32-bit programs lost reads into a mapping, and appends

**Found by.** A tester of the clients, a model.

**Symptom.** With an i386 program, a mapped file had wrong bytes after 72 of 200 reads into it. Two nodes lost 287 of 600 `RWF_APPEND` records.

**Cause.** The mount compared the number in `/proc/TID/syscall` with those of x86-64.

**Fix.** It recognizes a 32-bit caller by its stack pointer and auxiliary vector, and converts the numbers, offsets and pointers of i386.

**Second fix.** A 64-bit program's `int 0x80` has an i386 number, which matched no `pwritev2` and so passed for a write without flags: 102 of 200 records remained. A number now counts
only if that call can send the request, and no i386 write has the number of a native one. So these calls are unknown, like those of other 32-bit programs: their reads are refused
[beside a mapping](bug-bytes-6-last-page-and-pinned-pages.md), and their writes [where the flags matter](kernel-facts.md#writes-with-unknown-flags). Reading the instruction before the
program counter would also work, but costs a read of the caller's memory for each call.

**Tests.** `compat_calls`.
