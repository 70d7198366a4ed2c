//! Many changes of one key, as when each rank of a job replaces the same file.

use std::time::Duration;

use varve_proto::{DirectoryHandle, MetadataServerId, ShardCounters};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::support::*;

const CLIENT_COUNT: usize = 8;

fn start_striped_cluster(server_count: u8) -> (Cluster, DirectoryHandle) {
    let mut config = ClusterConfig::new(server_count.into(), 1);
    config.client_options.resize(CLIENT_COUNT, config.client_options[0].clone());
    config.segment_bytes = 1 << 20;
    let mut cluster = Cluster::start_cluster(config);
    let directory = cluster.create_directory("/striped", &Vec::from_iter(0..server_count));
    (cluster, directory)
}

fn sum_counters(cluster: &Cluster, get_count: fn(&ShardCounters) -> u64) -> u64 {
    let shards = cluster.get_all_shards();
    shards.iter().map(|shard| get_count(&cluster.get_status(shard).counters)).sum()
}

/// Runs `call` for each index at once, and returns the time until the last has ended.
fn time_calls(
    cluster: &mut Cluster,
    call_count: usize,
    call: impl AsyncFnOnce(varve_client::Client, usize) + Copy + 'static,
) -> Duration {
    let start_time = cluster.get_time();
    let tasks = Vec::from_iter((0..call_count).map(|index| {
        cluster.spawn_task(index % CLIENT_COUNT, async move |client| call(client, index).await)
    }));
    tasks.iter().for_each(|task| cluster.finish_task(task));
    cluster.get_time() - start_time
}

/// Returns the time of a rename from shard 1 to shard 0 on the idle cluster.
fn time_idle_rename(cluster: &mut Cluster, directory: DirectoryHandle) -> Duration {
    let [source, target] = [1, 0].map(|index| find_name(directory, index, "idle").to_string());
    cluster.create_file(&format!("/striped/{source}"));
    cluster.time_change(build_rename((directory, &source), (directory, &target)))
}

#[test]
fn renames_onto_one_name_take_about_one_commit_each() {
    for (server_count, rename_count) in [(4, 250), (4, 2000), (16, 1000)] {
        let (mut cluster, directory) = start_striped_cluster(server_count);
        let commit_time = time_idle_rename(&mut cluster, directory);
        let elapsed = time_calls(&mut cluster, rename_count, async |client, index| {
            let source = format!("/striped/{index}");
            client.create(&source, 0o644).await.unwrap();
            client.rename(&source, "/striped/shared").await.unwrap();
        });
        let abort_count = sum_counters(&cluster, |it| it.abort_count);
        assert!(elapsed < commit_time * 3 / 2 * rename_count as u32, "{rename_count}: {elapsed:?}");
        assert!(
            abort_count < u64::from(server_count) * rename_count as u64,
            "{abort_count} aborts"
        );
        assert_eq!(cluster.read_tree().len(), 3);
        cluster.finish_scenario();
    }
}

#[test]
fn release_of_a_key_plans_only_the_next_change() {
    let (mut cluster, _) = start_striped_cluster(4);
    time_calls(&mut cluster, 500, async |client, _| {
        client.chmod("/striped", 0o700).await.unwrap();
    });
    let wait_count = sum_counters(&cluster, |it| it.lock_wait_count);
    assert!(wait_count < 1500, "{wait_count} waits");
    cluster.finish_scenario();
}

#[test]
fn shard_that_always_has_renames_does_not_starve_another() {
    let (mut cluster, directory) = start_striped_cluster(4);
    let target = find_name(directory, 0, "shared");
    let spawn_renames = |cluster: &mut Cluster, shard, index: usize, round_count| {
        let source = format!("/striped/{}", find_name(directory, shard, &format!("{index}-")));
        let target = format!("/striped/{target}");
        cluster.spawn_task(index % CLIENT_COUNT, async move |client| {
            for _ in 0..round_count {
                client.create(&source, 0o644).await.unwrap();
                client.rename(&source, &target).await.unwrap();
            }
        })
    };
    let loops = Vec::from_iter((0..8).map(|index| spawn_renames(&mut cluster, 1, index, 400)));
    cluster.run_for(MILLISECOND * 100);
    for index in 8..18 {
        let start_time = cluster.get_time();
        let task = spawn_renames(&mut cluster, 2, index, 1);
        cluster.finish_task(&task);
        let elapsed = cluster.get_time() - start_time;
        assert!(elapsed < MILLISECOND * 500, "{elapsed:?}");
    }
    assert!(!loops.iter().all(|task| task.is_finished()), "the load has ended early");
    loops.iter().for_each(|task| cluster.finish_task(task));
    cluster.finish_scenario();
}

#[test]
fn rename_that_waits_for_a_dead_shard_does_not_delay_others_of_its_target() {
    let (mut cluster, directory) = start_striped_cluster(4);
    let other = cluster.create_directory("/other", &[3]);
    let [target, first, second] = [(2, "shared"), (1, "first"), (1, "second")]
        .map(|(shard, prefix)| find_name(directory, shard, prefix).to_string());
    for path in [format!("/striped/{target}"), format!("/striped/{second}"), "/other/file".into()] {
        cluster.create_file(&path);
    }
    cluster.run_change(build_rename((other, "file"), (directory, &first))).unwrap();

    // The refusal of its guess makes the first rename the head. Its inode is on shard 3.
    let abort_count = sum_counters(&cluster, |it| it.abort_count);
    let blocked = cluster.spawn_change(build_rename((directory, &first), (directory, &target)));
    assert!(cluster.run_until(SECOND, |it| sum_counters(it, |it| it.abort_count) > abort_count));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    cluster.run_for(SECOND * 2);

    let elapsed = cluster.time_change(build_rename((directory, &second), (directory, &target)));
    assert!(elapsed < MILLISECOND * 50 && !blocked.is_finished(), "{elapsed:?}");
    cluster.finish_scenario();
}
