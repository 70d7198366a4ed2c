# bytes-40: 32-bit programs lost reads into a mapping, and appends

**Found by.** A tester of the clients, a model.

**Symptom.** With an i386 program, a mapped file had wrong bytes after 72 of 200 reads into it. Two nodes lost 287 of 600 `RWF_APPEND` records.

**Cause.** The mount compared the number in `/proc/TID/syscall` with those of x86-64.

**Fix.** It recognizes a 32-bit caller by its stack pointer and auxiliary vector, and converts the numbers, offsets and pointers of i386.

**Still open.** The calls of other 32-bit programs count as unknown. So their reads are refused [beside a mapping](bug-bytes-6-last-page-and-pinned-pages.md), and
their [write flags](bug-bytes-12-appends-and-syncfs.md) are not seen. A 64-bit program's `int 0x80` is taken for a native call.

**Test.** `compat_calls::i386_program_reads_into_a_mapping_and_keeps_its_write_flags`.
