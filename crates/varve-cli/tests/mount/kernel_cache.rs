//! Another node's directory changes, as a running, a paused and a cut-off mount see them.

use crate::fixture::MountedCluster;

fn check_mode(mode: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    let script = format!(
        r#"
# A timeout may outlast its lease if a pause delays its reply, or if a local rename moves it.
is_exact = {mode:?} != "timeout"
with start_observer({program:?}, {mode:?}) as (root, mount_id, proxy_id):
    check_remote_changes(root)
    if is_exact:
        check_locally_moved_name(root)
    for process_id in (mount_id, proxy_id):
        check_change_during_pause(root, process_id, has_concurrent_caller=is_exact)
"#
    );
    mounts.run_python(&[include_str!("kernel_cache.py"), &script].concat());
}

#[test]
fn default_mount_shows_no_stale_directory() {
    check_mode("none");
}

#[test]
fn guarded_entries_show_no_stale_directory() {
    check_mode("guarded");
}

#[test]
fn changes_wait_for_kernel_timeouts() {
    check_mode("timeout");
}
