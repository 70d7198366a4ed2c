//! Calls that use the kernel's size of a file that another mount extends.

use crate::fixture::MountedCluster;

/// `script` prints each wrong result.
fn check_script(script: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    assert_eq!(mounts.run_contents_script(script), "");
}

#[test]
fn sendfile_reaches_the_returned_appends_of_two_mounts() {
    let script = r#"
write_file("file", b"x")
appended_bytes, has_failed = memoryview(mmap.mmap(-1, 16)).cast("q"), mmap.mmap(-1, 1)
output = os.open("/dev/null", os.O_WRONLY)
def create_calls(index, root):
    writer, reader = os.open(f"{root}/file", os.O_WRONLY | os.O_APPEND), os.open(f"{root}/file", os.O_RDONLY)
    def append_record():
        appended_bytes[index] += os.write(writer, b"x" * 300)
    def send_last_byte():
        if os.sendfile(output, reader, sum(appended_bytes), 1) != 1:
            has_failed[0] = 1
    return append_record, send_last_byte, lambda: os.pread(reader, 9000, max(sum(appended_bytes) - 900, 0))
with repeat_calls(*create_calls(0, FIRST), *create_calls(1, SECOND)):
    time.sleep(20)
    # One append in 400 has shown the bug, and a loaded machine makes few in that time.
    for append_count in range(0, 4001, 100):
        wait_until(lambda: has_failed[0] or sum(appended_bytes) >= 300 * append_count)
if has_failed[0]:
    print("sendfile gives the end of the file below a returned append")
"#;
    check_script(script);
}

#[test]
fn seeks_in_growing_files_wait_for_a_writer_that_is_paused_for_over_a_minute() {
    let script = r#"
error_number = mmap.mmap(-1, 1)
def create_calls(name):
    write_file(name, b"x" * 20000)
    writer, reader = os.open(name, os.O_WRONLY | os.O_APPEND), os.open(f"{SECOND}/{name}", os.O_RDONLY)
    def seek_to_end():
        try:
            os.lseek(reader, 0, os.SEEK_END)
        except OSError as error:
            error_number[0] = error.errno
    return lambda: os.write(writer, b"x"), seek_to_end
with repeat_calls(*(call for index in range(24) for call in create_calls(f"file-{index}"))):
    wait_until(lambda: os.stat("file-23").st_size > 20020)
    with pause_processes([find_mount_process(FIRST)]):
        time.sleep(62)
if error_number[0]:
    print(f"lseek gives {errno.errorcode[error_number[0]]}")
"#;
    check_script(script);
}
