//! Wrong results that follow from what the kernel decides without a request. Each test is expected
//! to fail. Most pass if the mount's periodic refresh of the size comes just before their last call.

use anyhow::ensure;
use varve_cluster::testing::expect_intermittent_failure;

use crate::fixture::MountedCluster;

fn check_open_bug(bug_id: &str, script: &str, expected_output: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    expect_intermittent_failure(bug_id, || {
        ensure!(output.trim() == expected_output, "expected {expected_output}, got {output}");
        Ok(())
    });
}

#[test]
fn syncfs_makes_writes_durable() {
    let script = r#"
descriptor, process_id = os.open("file", os.O_WRONLY | os.O_CREAT), find_mount_process(FIRST)
os.write(descriptor, b"results")
assert LIBC.syncfs(descriptor) == 0
os.kill(process_id, signal.SIGKILL)
print(read_file(f"{SECOND}/file"))
"#;
    check_open_bug("bytes-12", script, "b'results'");
}
