//! A cluster whose data servers have small disks, which a test can fill.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;

use rustix::fs::FallocateFlags;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, require_root};
use varve_net::ServerAddress;

use crate::fixture::{DATA_SERVER_COUNT, MountedCluster, WriteMode, get_default_specification};

/// The free space that [`SmallDisks::fill_disks`] leaves on each disk.
const REMAINING_BYTES: u64 = 32 << 10;

/// One `tmpfs` for each data server. They are detached when this is dropped.
pub(crate) struct SmallDisks(Vec<PathBuf>);

impl Drop for SmallDisks {
    fn drop(&mut self) {
        CommandOutput::capture(Command::new("umount").arg("-l").args(&self.0));
    }
}

impl SmallDisks {
    /// Takes the free space, also that which the servers have granted, until the files are dropped.
    pub(crate) fn fill_disks(&self) -> Vec<File> {
        let fill_disk = |path| {
            let file = tempfile::tempfile_in(path).unwrap();
            let usage = rustix::fs::fstatvfs(&file).unwrap();
            let length = usage.f_bavail * usage.f_frsize - REMAINING_BYTES;
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, length).unwrap();
            file
        };
        self.0.iter().map(fill_disk).collect()
    }
}

/// The disks must be dropped first, which the order of a `let` pattern ensures.
pub(crate) fn start_on_small_disks(
    write_mode: WriteMode,
    options: &[&str],
) -> Option<(MountedCluster, SmallDisks)> {
    if !require_fuse() || !require_root() {
        return None;
    }
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), get_default_specification());
    let mut disks = SmallDisks(Vec::new());
    for server in (0..DATA_SERVER_COUNT as u16).map(ServerAddress::from_data_index) {
        let path = cluster.get_server_directory(server);
        let mut command = Command::new("mount");
        command.args(["-t", "tmpfs", "-o", "size=96m,mode=0700", "none"]).arg(&path);
        CommandOutput::capture(&mut command).expect_success();
        disks.0.push(path);
        cluster.format_server(server).unwrap();
    }
    cluster.start_all().unwrap();
    let options = write_mode.extend_options(&[options, &["--timeout", "120"]].concat());
    Some((MountedCluster::mount_cluster(cluster, &options), disks))
}

/// Runs `script` on mounts of such a cluster, and returns its output.
pub(crate) fn run_on_small_disks(
    write_mode: WriteMode,
    options: &[&str],
    script: &str,
) -> Option<String> {
    let (mounts, _disks) = start_on_small_disks(write_mode, options)?;
    Some(mounts.run_contents_script(script))
}
