//! A volume that another program or the update log fills.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use varve_mds::{ServerHandle, ServerOptions, format_server};
use varve_net::AdminRequest;
use varve_proto::{Change, ChangeOutput, Errno, MetadataServerId, XattrChange};

use crate::harness::{Cluster, create_file_change, create_name};

/// A 64 MiB tmpfs in the private mount namespace of a child process, which needs no privileges.
struct Volume {
    child: Child,
    path: PathBuf,
}

impl Volume {
    fn mount(mount_point: &Path) -> Self {
        std::fs::create_dir(mount_point).unwrap();
        let script = r#"mount -t tmpfs -o size=64m none "$0" && echo mounted && exec cat"#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(mount_point);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        let path = format!("/proc/{}/root{}", child.id(), mount_point.display()).into();
        let volume = Self { child, path };
        assert!(line.is_some(), "this test requires user and mount namespaces");
        volume
    }

    fn fill_space(&self) {
        let mut file =
            File::options().append(true).create(true).open(self.path.join("filler")).unwrap();
        let error = std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        // Waiting closes the child's input, which ends it.
        self.child.wait().unwrap();
    }
}

/// Formats server 0 on a new volume, and returns the options that start it there.
fn format_volume(cluster: &Cluster) -> (Volume, ServerOptions) {
    let volume = Volume::mount(&cluster.directory.path().join("volume"));
    let mut options = cluster.get_options(0);
    options.directory = volume.path.join("mds");
    format_server(&cluster.config, MetadataServerId(0), &options.directory, None).unwrap();
    (volume, options)
}

#[tokio::test]
async fn server_restarts_on_a_full_disk_permits_removal_and_recovers() {
    let cluster = Cluster::create(1);
    let (volume, mut options) = format_volume(&cluster);
    options.settings.reserve_bytes = 16 << 20;
    let parent = cluster.config.get_root();
    let server = ServerHandle::start(options.clone()).unwrap();
    cluster.connect_client(0).await.run_change(create_file_change(parent, "old")).await.unwrap();
    server.stop().unwrap();

    volume.fill_space();
    let server = ServerHandle::start(options).unwrap();
    volume.fill_space();
    let mut client = cluster.connect_client(0).await;
    assert_eq!(client.run_change(create_file_change(parent, "new")).await, Err(Errno::ENOSPC));
    let mut admin = cluster.connect_admin(0).await;
    let checkpoint =
        tokio::spawn(async move { admin.send_request(&AdminRequest::WriteCheckpoint).await });
    client.run_change(Change::create_unlink(parent, create_name("old"))).await.unwrap();
    cluster.wait_for_status(0, |status| status.uptime_milliseconds > 500).await;
    assert!(!checkpoint.is_finished());

    std::fs::remove_file(volume.path.join("filler")).unwrap();
    checkpoint.await.unwrap().unwrap();
    cluster.wait_for_status(0, |status| status.free_bytes > 16 << 20).await;
    client.run_change(create_file_change(parent, "new")).await.unwrap();
    server.stop().unwrap();
}

/// A preallocation is harmful only if it succeeds and leaves too little for the next file.
#[tokio::test]
async fn server_restarts_with_any_small_amount_of_free_space() {
    let cluster = Cluster::create(1);
    let (volume, options) = format_volume(&cluster);
    let filler = File::create(volume.path.join("filler")).unwrap();
    for free_bytes in (0..256 << 10).step_by(8 << 10) {
        filler.set_len(0).unwrap();
        ServerHandle::start(options.clone()).unwrap().stop().unwrap();
        volume.fill_space();
        filler.set_len(filler.metadata().unwrap().len() - free_bytes).unwrap();
        ServerHandle::start(options.clone())
            .and_then(ServerHandle::stop)
            .unwrap_or_else(|error| panic!("restart failed at free_bytes={free_bytes}: {error:#}"));
    }
}

#[tokio::test]
async fn running_server_restores_its_reserve_file_when_space_is_freed() {
    const EXPECTED_BYTES: u64 = 4 << 20;
    let cluster = Cluster::create(1);
    let (volume, options) = format_volume(&cluster);
    let reserve_path = options.directory.join("store/reserved-space");
    let get_reserve_bytes = || reserve_path.metadata().unwrap().blocks() * 512;
    std::fs::write(&reserve_path, vec![0; 1 << 20]).unwrap();
    volume.fill_space();
    let server = ServerHandle::start(options).unwrap();
    assert!(get_reserve_bytes() < EXPECTED_BYTES);

    std::fs::remove_file(volume.path.join("filler")).unwrap();
    cluster.wait_for_status(0, |_| get_reserve_bytes() == EXPECTED_BYTES).await;
    server.stop().unwrap();
}

#[tokio::test]
async fn removals_return_their_space_on_a_disk_that_the_namespace_has_filled() {
    let cluster = Cluster::create(1);
    let (_volume, mut options) = format_volume(&cluster);
    options.settings.reserve_bytes = 30 << 20;
    options.settings.checkpoint_interval = crate::harness::TIMEOUT;

    let server = ServerHandle::start(options).unwrap();
    let (mut client, parent) = (cluster.connect_client(0).await, cluster.config.get_root());
    let names = Vec::from_iter((0..150).map(|index| index.to_string()));
    for name in &names {
        let output = client.run_change(create_file_change(parent, name)).await;
        let Ok(ChangeOutput::Created { node, .. }) = output else { panic!("{output:?}") };
        let change = XattrChange::Set((0..60_000).map(|_| fastrand::u8(..)).collect());
        let result =
            client.run_change(Change::ChangeXattr { node, name: b"user.a".into(), change }).await;
        result.unwrap();
    }
    cluster.connect_admin(0).await.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    cluster.wait_for_status(0, |status| status.is_full).await;
    for name in &names {
        client.run_change(Change::create_unlink(parent, create_name(name))).await.unwrap();
    }
    cluster.connect_admin(0).await.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    cluster.wait_for_status(0, |status| !status.is_full).await;
    client.run_change(create_file_change(parent, "new")).await.unwrap();
    server.stop().unwrap();
}

#[tokio::test]
async fn log_on_a_full_disk_takes_more_batches_than_its_segments_have_blocks() {
    remove_files_on_a_full_disk(true).await;
}

#[tokio::test]
#[ignore = "needs a race: the removals must use up a segment before the next measurement"]
async fn removals_continue_if_the_disk_fills_between_two_measurements() {
    remove_files_on_a_full_disk(false).await;
}

async fn remove_files_on_a_full_disk(waits_for_measurement: bool) {
    // Three segments have 6,144 blocks.
    const BATCH_COUNT: usize = 7000;
    let cluster = Cluster::create(1);
    let (volume, mut options) = format_volume(&cluster);
    options.settings.reserve_bytes = 16 << 20;
    let server = ServerHandle::start(options).unwrap();
    let (mut client, parent) = (cluster.connect_client(0).await, cluster.config.get_root());
    let mut admin = cluster.connect_admin(0).await;
    let names = Vec::from_iter((0..BATCH_COUNT).map(|index| index.to_string()));
    // The checkpoints keep the log from growing.
    for names in names.chunks(1000) {
        for name in names {
            client.run_change(create_file_change(parent, name)).await.unwrap();
        }
        admin.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    }
    volume.fill_space();
    if waits_for_measurement {
        cluster.wait_for_status(0, |status| status.is_full).await;
    }
    for name in &names {
        client.run_change(Change::create_unlink(parent, create_name(name))).await.unwrap();
    }
    server.stop().unwrap();
}

/// The copied segments stand for those that an overload has left.
#[tokio::test]
async fn idle_server_returns_the_space_of_unused_log_segments() {
    let mut cluster = Cluster::create(1);
    cluster.format_server(0);
    let log_directory = cluster.get_directory(0).join("log");
    let get_path = |number: u32| log_directory.join(format!("segment-{number:06}"));
    for number in 2..16 {
        std::fs::copy(get_path(1), get_path(number)).unwrap();
    }
    let parent = cluster.config.get_root();
    cluster.start_server(0);
    cluster.connect_client(0).await.run_change(create_file_change(parent, "old")).await.unwrap();

    let deadline = Instant::now() + Duration::from_secs(240);
    while (0..16).filter(|&number| get_path(number).exists()).count() > 10 {
        assert!(Instant::now() < deadline, "{log_directory:?} still has over 10 segments");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    cluster.take_server(0).stop().unwrap();
    cluster.start_server(0);
    let result =
        cluster.connect_client(0).await.run_change(create_file_change(parent, "old")).await;
    assert_eq!(result, Err(Errno::EEXIST));
}
