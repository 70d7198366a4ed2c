//! New files on a mount whose earlier ones have stayed empty, so that it takes no exclusive lease.

use crate::fixture::MountedCluster;

/// Eight such files are enough, but the kernel does not wait for their releases.
const CREATE_EMPTY_FILES: &str = r#"
os.mkdir("run")
def create_empty_files(prefix, count):
    for index in range(count):
        os.close(os.open(f"run/{prefix}{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
create_empty_files("first", 40)
"#;

fn run_script(mounts: &MountedCluster, script: &str) -> String {
    mounts.run_contents_script(&format!("{CREATE_EMPTY_FILES}{script}"))
}

#[test]
fn empty_file_needs_one_change() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_script(
        &mounts,
        r#"
earlier_count = count_requests("changes")
create_empty_files("second", 100)
change_count = count_requests("changes") - earlier_count
assert change_count < 150, change_count
"#,
    );
}

#[test]
fn open_file_without_a_lease_follows_another_mount_and_takes_writes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = run_script(
        &mounts,
        r#"
local = os.open("run/temporary", os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_EXCL, 0o644)
os.rename("run/temporary", "run/file")
remote = os.open(f"{SECOND}/run/file", os.O_RDWR)
os.write(remote, b"remote")
reader, writer = os.pipe()
# `sendfile` and the append use the kernel's size.
print(os.sendfile(writer, local, 0, 100), os.read(reader, 100))
os.write(local, b"local")
print(os.lseek(local, 0, os.SEEK_CUR), os.pread(remote, 100, 0))
"#,
    );
    assert_eq!(output, "6 b'remote'\n11 b'remotelocal'\n");
}

#[test]
fn creator_writes_a_file_without_a_lease_whatever_its_mode_is() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = run_script(
        &mounts,
        r#"
os.chmod("run", 0o777)
def write_as_user():
    os.setuid(1234)
    descriptor = os.open("run/file", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o4000)
    os.write(descriptor, b"contents")
    os.close(descriptor)
print(Call(write_as_user).wait_for_result())
status = os.stat(f"{SECOND}/run/file")
print(status.st_size, oct(status.st_mode))
"#,
    );
    assert_eq!(output, "ok\n8 0o100000\n");
}
