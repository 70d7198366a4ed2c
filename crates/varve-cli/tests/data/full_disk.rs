//! Disks that run out of bytes or inodes: `write` fails, or its bytes are kept.

use std::fs;
use std::process::Command;

use futures::future::join_all;
use varve_client::{Client, File, OpenOptions};
use varve_cluster::testing::{CommandOutput, TestCluster};
use varve_proto::Errno;

use crate::loop_disk::Mount;
use crate::support::*;

const DISK_BYTES: usize = 96 * MIB;
const INODE_COUNT: usize = 400;

/// Starts two data servers on small file systems, with two copies of each file.
fn start_small_cluster() -> (TestCluster, [Mount; 2]) {
    start_on_small_volumes(create_mirrored_cluster(2))
}

/// Gives the first two data servers of `cluster` small file systems.
fn start_on_small_volumes(cluster: TestCluster) -> (TestCluster, [Mount; 2]) {
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    config.save_file(&cluster.get_config_path()).unwrap();
    let volumes = [0, 1].map(get_data_server).map(|server| {
        let directory = cluster.get_server_directory(server);
        fs::remove_dir_all(&directory).unwrap();
        let volume = Mount::create_tmpfs(&directory, DISK_BYTES);
        let options = format!("remount,nr_inodes={INODE_COUNT}");
        CommandOutput::capture(Command::new("mount").args(["-o", &options]).arg(&directory))
            .expect_success();
        cluster.format_server(server).unwrap();
        volume
    });
    cluster.start_all().unwrap();
    (cluster, volumes)
}

/// Appends `record` until a write fails, and returns the count of those that succeeded.
async fn append_until_full(file: &File, record: &[u8]) -> usize {
    let mut count = 0;
    loop {
        match file.write_at((count * record.len()) as u64, record).await {
            Ok(()) => count += 1,
            Err(error) => {
                assert_eq!(error, Errno::ENOSPC);
                return count;
            }
        }
    }
}

/// Creates files of one byte until a call before `close` fails, and returns the others' paths.
async fn create_until_full(client: &Client, prefix: usize) -> Vec<String> {
    let mut paths = Vec::new();
    loop {
        let path = format!("/{prefix}-{}", paths.len());
        let create_file = async {
            let file = client.create_and_open(&path, 0o644).await?;
            file.write_at(0, b"x").await.map(|()| file)
        };
        match create_file.await {
            Ok(file) => file.close().await.unwrap(),
            Err(error) => {
                assert_eq!(error, Errno::ENOSPC);
                return paths;
            }
        }
        paths.push(path);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_fill_the_disks_together_keep_every_write_that_returned() {
    let (cluster, _volumes) = start_small_cluster();
    let fill_disks = async |record_bytes: usize| {
        let client = connect_client(&cluster).await;
        let path = format!("/{record_bytes}");
        let record = generate_bytes(1, record_bytes);
        let file = client.create_and_open(&path, 0o644).await.unwrap();
        let count = append_until_full(&file, &record).await;
        file.close().await.unwrap();
        client.close().await;
        (path, record.repeat(count))
    };
    let files = join_all([1000, 4096, 47_008, 300_000, MIB, 4 * MIB].map(&fill_disks)).await;
    let client = connect_client(&cluster).await;
    for (path, expected) in files {
        assert_same_bytes(&read_file(&client, &path).await.unwrap(), &expected, &path);
    }

    // The closed clients hold no space.
    if let Ok(file) = client.create_and_open("/remainder", 0o644).await {
        append_until_full(&file, &[1; 64 << 10]).await;
        file.close().await.unwrap();
    }
    let statuses = client.get_data_server_statuses().await;
    assert!(statuses.iter().flatten().any(|status| status.is_full()), "{statuses:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_use_up_the_inodes_keep_every_write_that_returned() {
    let (cluster, _volumes) = start_small_cluster();
    let create_files =
        async |prefix| create_until_full(&connect_client(&cluster).await, prefix).await;
    let paths = join_all((0..4).map(&create_files)).await.concat();
    assert!(paths.len() > INODE_COUNT / 2, "only {} files were created", paths.len());
    let client = connect_client(&cluster).await;
    for path in paths {
        assert_eq!(read_file(&client, &path).await.unwrap(), b"x");
    }
}

/// The library splits a write at 4 MiB, so a prefix of the failed record may remain.
#[tokio::test(flavor = "multi_thread")]
async fn clients_that_fill_the_disks_with_split_writes_keep_every_write_that_returned() {
    let (cluster, _volumes) = start_small_cluster();
    let fill_disks = async |record_bytes: usize| {
        let client = connect_client(&cluster).await;
        let (path, record) = (format!("/{record_bytes}"), generate_bytes(1, record_bytes));
        let file = client.create_and_open(&path, 0o644).await.unwrap();
        let count = append_until_full(&file, &record).await;
        file.close().await.unwrap();
        let actual = read_file(&create_client(&cluster), &path).await.unwrap();
        assert_eq!(actual.len() / record_bytes, count, "{path} has {} bytes", actual.len());
        assert_same_bytes(&actual, &record.repeat(count + 1)[..actual.len()], &path);
    };
    join_all([5 * MIB, 9 * MIB].map(&fill_disks)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrite_without_space_for_its_clone_fails_and_changes_neither_version() {
    let (cluster, _volumes) = start_small_cluster();
    let client = connect_client(&cluster).await;
    let contents = generate_bytes(1, DISK_BYTES * 5 / 8);
    write_file(&client, "/file", &contents).await.unwrap();
    let name = "old".parse().unwrap();
    client.create_snapshot(&name).await.unwrap();
    let snapshot = client.open_snapshot(&name).await.unwrap();

    let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    assert_eq!(file.truncate(1).await.unwrap_err(), Errno::ENOSPC);
    // The unfinished clones take no space from an append.
    file.write_at(contents.len() as u64, &[1; 8 * MIB]).await.unwrap();
    let mut expected_contents = [&contents[..], &[1; 8 * MIB]].concat();
    // Each overwrite clones at least its own unit, and the disk cannot hold all units twice.
    let mut offset = 0;
    let error = loop {
        let byte = !contents[offset];
        match file.write_at(offset as u64, &[byte]).await {
            Ok(_) => expected_contents[offset] = byte,
            Err(error) => break error,
        }
        offset += MIB;
    };
    assert_eq!(error, Errno::ENOSPC);
    file.close().await.unwrap();
    assert_same_bytes(&read_file(&client, "/file").await.unwrap(), &expected_contents, "live");
    assert_same_bytes(&read_file(&snapshot, "/file").await.unwrap(), &contents, "snapshot");

    client.delete_snapshot(&name).await.unwrap();
    let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let can_overwrite = async || file.write_at(offset as u64, &[0]).await.is_ok();
    wait_until("an overwrite needs no clone", can_overwrite).await;
    file.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn full_cluster_gives_enospc_beside_a_removed_server() {
    let (cluster, _volumes) = start_on_small_volumes(create_mirrored_cluster(3));
    cluster.run_successfully(["remove-data-server", "2"]);
    cluster.kill_server(get_data_server(2)).unwrap();
    let client = create_client(&cluster);
    let file = client.create_and_open("/large", 0o644).await.unwrap();
    append_until_full(&file, &generate_bytes(1, MIB)).await;
    file.close().await.unwrap();
    let client = create_client(&cluster);
    for index in 0..3 {
        let result = write_file(&client, &format!("/{index}"), &generate_bytes(2, 8 * MIB)).await;
        assert_eq!(result, Err(Errno::ENOSPC.into()));
    }
}
