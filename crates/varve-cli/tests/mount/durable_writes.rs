//! `syncfs` on a mount with the default options, whether or not the kernel forwards it.

use crate::fixture::MountedCluster;

#[test]
fn syncfs_makes_writes_durable() {
    let Some(mounts) = MountedCluster::start_with_defaults() else { return };
    let script = r#"
process_id, large_data = find_mount_process(FIRST), os.urandom(3 << 20)
cases = [(flags, data) for flags in (os.O_WRONLY, os.O_RDWR | os.O_APPEND) for data in (large_data, b"results")]
for index, (flags, data) in enumerate(cases):
    descriptor = os.open(str(index), flags | os.O_CREAT)
    assert os.write(descriptor, data) == len(data) and os.write(descriptor, b"end") == 3
assert LIBC.syncfs(descriptor) == 0
os.kill(process_id, signal.SIGKILL)
print([read_file(f"{SECOND}/{index}") == data + b"end" for index, (_, data) in enumerate(cases)])
"#;
    assert_eq!(mounts.run_contents_script(script), "[True, True, True, True]\n");
}
