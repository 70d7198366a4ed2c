//! Clusters with two copies of file contents.

mod administration;
mod checks;
mod failed_moves;
mod fallback_paths;
mod faults;
mod hidden_damage;
mod load;
mod packet_loss;
mod redundancy;
mod snapshots;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;
use varve_cluster::testing::TestCluster;

use crate::fsck::list_faults;
use crate::support::*;

fn start_mirrored_cluster(data_server_count: usize, rebuild_delay_seconds: u32) -> TestCluster {
    let cluster = create_mirrored_cluster(data_server_count);
    let mut config = cluster.load_config().unwrap();
    config.data_rebuild_delay_seconds = rebuild_delay_seconds.try_into().ok();
    // No client is to lose its lease on a loaded machine.
    config.hold_term_seconds = None;
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    cluster
}

fn get_status(cluster: &TestCluster) -> Value {
    cluster.run_command(["status", "--json"]).expect_json()
}

async fn wait_for_degraded_count(cluster: &TestCluster, count: usize) {
    let is_undamaged = |server: &Value| server["damaged_object_count"].as_u64().unwrap_or(0) == 0;
    let is_reached = async || {
        let status = get_status(cluster);
        status["unscanned_shard_count"] == 0
            && status["degraded_file_count"] == count
            && status["data_servers"].as_array().unwrap().iter().all(is_undamaged)
    };
    wait_until(&format!("{count} files lack a copy"), is_reached).await;
}

/// Waits until every file has its copies, and asserts that they are equal.
async fn wait_for_repair(cluster: &TestCluster) {
    wait_for_degraded_count(cluster, 0).await;
    assert_eq!(list_faults(cluster, &["--compare-contents"]), [""; 0]);
}

/// Kills a data server, and formats its directory.
fn erase_disk(cluster: &TestCluster, index: u16) {
    let server = get_data_server(index);
    cluster.kill_server(server).unwrap();
    fs::remove_dir_all(cluster.get_server_directory(server)).unwrap();
    cluster.format_server(server).unwrap();
}

fn list_server_objects(cluster: &TestCluster, index: u16) -> Vec<PathBuf> {
    let directory = cluster.get_server_directory(get_data_server(index));
    list_object_paths(cluster).into_iter().filter(|path| path.starts_with(&directory)).collect()
}

fn sum_object_bytes(cluster: &TestCluster, index: u16) -> u64 {
    list_server_objects(cluster, index).iter().flat_map(fs::metadata).map(|it| it.len()).sum()
}

/// Overwrites a few bytes at `offset` in each object of a data server that has them.
fn corrupt_objects(cluster: &TestCluster, index: u16, offset: u64) {
    for path in list_server_objects(cluster, index) {
        let file = fs::File::options().write(true).open(path).unwrap();
        if file.metadata().unwrap().len() >= offset + 4 {
            file.write_all_at(&[0xfe; 4], offset).unwrap();
        }
    }
}
