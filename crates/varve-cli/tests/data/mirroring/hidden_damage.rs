//! Damage that a cached page, a weak checksum or a failed `open` would hide.

use std::os::unix::fs::MetadataExt;

use varve_client::OpenOptions;
use varve_proto::{DATA_BLOCK_BYTES, Errno, compute_payload_checksum};

use super::*;
use crate::loop_disk::{LoopDisk, has_loop_devices};

/// Returns a cluster whose data server 0 is on a loop device, and the contents of its `/file`.
async fn write_to_loop_disk() -> (TestCluster, LoopDisk, Vec<u8>) {
    let cluster = start_mirrored_cluster(2, 600);
    cluster.stop_server(get_data_server(0)).unwrap();
    let directory = cluster.get_server_directory(get_data_server(0));
    let disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 128 * MIB);
    cluster.start_all().unwrap();
    let contents = generate_bytes(1, 100_000);
    write_file(&connect_client(&cluster).await, "/file", &contents).await.unwrap();
    wait_for_repair(&cluster).await;
    (cluster, disk, contents)
}

async fn check_copy_of_server_0(cluster: &TestCluster, contents: &[u8]) {
    cluster.kill_server(get_data_server(1)).unwrap();
    let actual = read_file(&create_client(cluster), "/file").await.unwrap();
    assert_same_bytes(&actual, contents, "/file");
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_finds_a_bad_block_below_the_page_cache() {
    if !has_loop_devices() {
        return;
    }
    let (cluster, disk, contents) = write_to_loop_disk().await;
    disk.erase_on_device(&contents[50_000..50_016]);
    cluster.run_successfully(["fsck", "--scrub"]);
    wait_for_repair(&cluster).await;
    cluster.stop_server(get_data_server(0)).unwrap();
    disk.cut_power();
    cluster.kill_server(get_data_server(1)).unwrap();
    cluster.start_server(get_data_server(0)).unwrap();
    check_copy_of_server_0(&cluster, &contents).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn object_with_a_damaged_inode_is_rebuilt() {
    if !has_loop_devices() {
        return;
    }
    let (cluster, disk, contents) = write_to_loop_disk().await;
    cluster.stop_server(get_data_server(0)).unwrap();
    let objects = list_server_objects(&cluster, 0);
    let metadata = objects.iter().flat_map(fs::metadata).max_by_key(|it| it.len()).unwrap();
    disk.erase_inode(metadata.ino());
    cluster.start_all().unwrap();
    cluster.run_successfully(["fsck", "--scrub"]);
    wait_for_repair(&cluster).await;
    cluster.kill_server(get_data_server(0)).unwrap();
    cluster.start_all().unwrap();
    check_copy_of_server_0(&cluster, &contents).await;
    cluster.stop_server(get_data_server(0)).unwrap();
    disk.repair_file_system();
    cluster.start_server(get_data_server(0)).unwrap();
    check_copy_of_server_0(&cluster, &contents).await;
}

/// Returns a block that ends with its own CRC-32C. All such blocks have the same CRC-32C.
fn generate_checksummed_block(seed: u64) -> Vec<u8> {
    let mut block = generate_bytes(seed, DATA_BLOCK_BYTES as usize - 4);
    block.extend(compute_payload_checksum(&[&block]).to_le_bytes());
    block
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_block_with_an_equal_crc_restores_nothing() {
    let [old_block, new_block] = [1, 2].map(generate_checksummed_block);
    assert_eq!(compute_payload_checksum(&[&old_block]), compute_payload_checksum(&[&new_block]));
    let cluster = start_mirrored_cluster(2, 600);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &old_block).await.unwrap();
    wait_for_repair(&cluster).await;
    cluster.kill_server(get_data_server(1)).unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.write_at(0, &new_block).await.unwrap();
    file.close().await.unwrap();
    cluster.stop_server(get_data_server(0)).unwrap();
    corrupt_objects(&cluster, 0, 100);
    cluster.start_all().unwrap();
    let result = read_file(&connect_client(&cluster).await, "/file").await;
    assert_eq!(
        result.map(|bytes| bytes == old_block).map_err(|it| it.to_data_errno()),
        Err(Errno::EIO)
    );
}
