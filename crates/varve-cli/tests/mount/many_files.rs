//! The mount's threads and descriptors under one user's many files or processes.

use varve_cluster::testing::require_root;

use crate::fixture::MountedCluster;

/// Defines `MOUNT_ID`, and `list_mount_entries(name)` for a directory of that process in `/proc`.
const MOUNT_PROCESS_SCRIPT: &str = r#"
import resource
MOUNT_ID = find_mount_process(FIRST)
list_mount_entries = lambda name: os.listdir(f"/proc/{MOUNT_ID}/{name}")
"#;

#[test]
fn writer_of_many_files_needs_a_bounded_count_of_threads_and_descriptors() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
FILE_COUNT, MAX_GROWTH = 900, 150
initial_counts = {name: len(list_mount_entries(name)) for name in ("task", "fd")}
def check_counts():
    for name, initial_count in initial_counts.items():
        assert (count := len(list_mount_entries(name))) < initial_count + MAX_GROWTH, (name, count)
descriptors = [os.open(str(index), os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
with repeat_calls(lambda: (check_counts(), time.sleep(0.002))):
    for round_index in iterate_for(4):
        assert all(os.write(descriptor, b"x") == 1 for descriptor in descriptors)
assert {read_file(f"{SECOND}/{index}") for index in range(0, FILE_COUNT, 50)} == {b"x" * (round_index + 1)}
"#;
    mounts.run_contents_script(&[MOUNT_PROCESS_SCRIPT, script].concat());
}

#[test]
fn short_processes_do_not_exhaust_a_low_descriptor_limit() {
    let Some(mounts) = require_root().then(MountedCluster::start).flatten() else { return };
    let script = r#"
descriptor_limit = len(list_mount_entries("fd")) + 200
resource.prlimit(MOUNT_ID, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
os.mkdir("project"), os.chown("project", 0, 777), os.chmod("project", 0o770)
def create_file(index):
    os.setgroups([777]), os.setgid(1001), os.setuid(1001)
    os.close(os.open(f"project/{index}", os.O_WRONLY | os.O_CREAT))
for index in range(300):
    join_process(start_process(create_file, index))
"#;
    mounts.run_contents_script(&[MOUNT_PROCESS_SCRIPT, script].concat());
}
