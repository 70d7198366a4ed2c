//! Wrong results that follow from what the kernel decides without a request. Each test is expected
//! to fail.

use anyhow::ensure;

use crate::fixture::MountedCluster;

#[test]
fn concurrent_appends_leave_the_offsets_of_their_records() {
    let script = r#"
from concurrent.futures import ThreadPoolExecutor
def append_records(root):
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND)
    return {os.write(descriptor, b"x") and os.lseek(descriptor, 0, os.SEEK_CUR) for _ in range(50)}
def count_distinct_offsets():
    write_file("log", b"")
    offsets = set().union(*ThreadPoolExecutor().map(append_records, (FIRST, SECOND)))
    assert read_file("log") == b"x" * 100 and offsets <= set(range(1, 101)), offsets
    return len(offsets)
print(all(count_distinct_offsets() == 100 for _ in range(100)))
"#;
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    varve_cluster::testing::expect_failure("bytes-11", || {
        ensure!(output == "True\n", "two appends left the same offset");
        Ok(())
    });
}
