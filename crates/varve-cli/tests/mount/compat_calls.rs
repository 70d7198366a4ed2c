//! System calls of an i386 program.

use crate::fixture::MountedCluster;

#[test]
fn i386_program_reads_into_a_mapping_and_keeps_its_write_flags() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let script = r#"
gcc -m32 -nostdlib -static -x assembler -o program - <<'END'
.macro make_call number, first, second=$0, third=$0, fourth=$0, fifth=$0, sixth=$0
    mov \first, %ebx; mov \second, %ecx; mov \third, %edx
    mov \fourth, %esi; mov \fifth, %edi; mov \sixth, %ebp
    mov \number, %eax; int $0x80
.endm
EXIT = 1; PREAD = 180; MMAP = 192; PREADV = 333; PWRITEV2 = 379
READ_WRITE = 3; MAP_SHARED = 1; RWF_NOAPPEND = 0x20
INPUT = 3; OUTPUT = 4; LOG = 5
.data
vector: .long 0, 3
.text
.globl _start
_start:
    make_call $MMAP, $0, $6, $READ_WRITE, $MAP_SHARED, $OUTPUT
    mov %eax, vector
    make_call $PREAD, $INPUT, vector, $3, $0, $1
    addl $3, vector
    make_call $PREADV, $INPUT, $vector, $1, $3, $1
    make_call $PWRITEV2, $LOG, $vector, $1, $1, $0, $RWF_NOAPPEND
    make_call $EXIT, $0
END
truncate -s 4G input; printf abcdef >> input; printf 000000 > output; printf 00000 > log
./program 3< input 4<> output 5>> log
cat "$SECOND/output" "$SECOND/log"
"#;
    assert_eq!(mounts.run_script(script), "abcdef0def0");
}
