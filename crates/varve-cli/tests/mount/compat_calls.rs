//! The system calls of i386.

use crate::fixture::MountedCluster;
use crate::unknown_flags::CONCURRENT_APPEND_SCRIPT;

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

#[test]
fn i386_appends_of_a_64_bit_program_keep_another_mounts_appends() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        r#"
gcc -shared -nostdlib -x assembler -o "$LOCAL/append.so" - <<'EOF'
PWRITEV2 = 379; RWF_APPEND = 0x10
.globl append_vector
append_vector:
    push %rbx; push %rbp
    mov %edi, %ebx; mov %esi, %ecx; mov $1, %edx; xor %esi, %esi; xor %edi, %edi
    mov $RWF_APPEND, %ebp; mov $PWRITEV2, %eax; int $0x80
    pop %rbp; pop %rbx; ret
.section .note.GNU-stack
EOF
"#,
    );
    let function = r#"
MAP_32BIT, library = 0x40, ctypes.CDLL(f"{os.environ['LOCAL']}/append.so")
memory = mmap.mmap(-1, PAGE_BYTES, mmap.MAP_PRIVATE | MAP_32BIT)
def append_record(descriptor, record):
    struct.pack_into(f"II{len(record)}s", memory, 0, get_address(memory) + 8, len(record), record)
    return library.append_vector(descriptor, get_address(memory))
"#;
    mounts.run_contents_script(&[function, CONCURRENT_APPEND_SCRIPT].concat());
}

/// The kernel keeps the earlier size while the truncating mount has a dirty page.
#[test]
fn i386_lock_from_the_end_follows_the_truncation_of_a_file_that_both_mounts_map() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_script(
        r#"
gcc -m32 -nostdlib -static -x assembler -o "$LOCAL/program" - <<'END'
EXIT = 1; READ = 3; WRITE = 4; FCNTL = 55; FCNTL64 = 221; F_SETLK = 6; F_SETLK64 = 13
F_WRLCK = 1; SEEK_END = 2; LOCKED_FILE = 0; CHANNEL = 1
.macro make_call number, first, second=$0, third=$0
    mov \first, %ebx; mov \second, %ecx; mov \third, %edx; mov \number, %eax; int $0x80
.endm
.macro set_lock number, command, lock
    make_call $READ, $CHANNEL, $byte, $1
    make_call \number, $LOCKED_FILE, \command, \lock
    make_call $WRITE, $CHANNEL, $byte, $1
.endm
.data
short_lock: .short F_WRLCK, SEEK_END; .long -5, 10, 0
long_lock: .short F_WRLCK, SEEK_END; .quad -50, -20; .long 0
byte: .byte 0
.text
.globl _start
_start:
    set_lock $FCNTL, $F_SETLK, $short_lock
    set_lock $FCNTL64, $F_SETLK64, $long_lock
    make_call $READ, $CHANNEL, $byte, $1
    make_call $EXIT, $0
END
"#,
    );
    mounts.run_contents_script(
        r#"
import socket, subprocess
write_file("file", bytes(300))
descriptor, locker = os.open("file", os.O_RDWR), os.open(f"{SECOND}/file", os.O_RDWR)
local, remote = mmap.mmap(descriptor, 0), mmap.mmap(locker, 0)
channel, program_channel = socket.socketpair()
with subprocess.Popen([f"{os.environ['LOCAL']}/program"], stdin=locker, stdout=program_channel), channel:
    for search_start, search_length, expected_range in (0, 0, (95, 10)), (0, 90, (30, 20)):
        os.ftruncate(descriptor, 300)
        local[0] = remote[1]
        os.ftruncate(descriptor, 100)
        channel.send(b"x"), channel.recv(1)
        request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, search_start, search_length, 0)
        actual_range = struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[2:4]
        assert actual_range == expected_range, actual_range
"#,
    );
}
