//! Another node's directory changes, as a running, a paused and a cut-off mount see them.

use crate::fixture::MountedCluster;

#[test]
fn default_mount_shows_no_stale_directory() {
    let Some(mounts) = MountedCluster::start() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    let script = format!(
        r#"
with start_observer({program:?}) as (root, mount_id, proxy_id):
    check_remote_changes(root)
    check_locally_moved_name(root)
    for process_id in (mount_id, proxy_id):
        check_change_during_pause(root, process_id)
"#
    );
    mounts.run_python(&[include_str!("paused_mounts.py"), &script].concat());
}
