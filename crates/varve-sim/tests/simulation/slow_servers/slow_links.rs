//! One link with a long round trip delays operations, but stops none.

use std::time::Duration;

use anyhow::ensure;
use varve_client::{Client, Error, OpenOptions};
use varve_cluster::testing::expect_failure;
use varve_proto::{DirectoryHandle, Node, QuotaId};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::contention::{Load, start_writers};
use crate::snapshots::{create_snapshot, spawn_snapshot};
use crate::support::*;

const ALL_SERVERS: [u8; 6] = [0, 1, 2, 3, 4, 5];

/// Raises the delay of each direction in steps, so that heartbeats have no gap. The network draws
/// each packet's delay, so a round trip takes up to four times `delay`.
fn delay_link(cluster: &mut Cluster, first: u8, second: u8, delay: Duration) {
    for step in 1..=20 {
        for indexes in [[first, second], [second, first]] {
            let [source, destination] = indexes.map(get_machine);
            let latency = delay * step / 20;
            cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
        }
        cluster.run_for(delay / 4);
    }
}

/// Creates and removes a file on `server_index`.
async fn cycle_file(
    client: &Client,
    directory: DirectoryHandle,
    server_index: u8,
    prefix: &str,
) -> Result<(), Error> {
    let name = find_name(directory, server_index, prefix);
    client.change(build_create(directory, name.clone())).await?;
    client.unlink_at(directory, name).await.map(drop)
}

fn start_file_writer(cluster: &mut Cluster, directory: DirectoryHandle, server_index: u8) -> Load {
    Load::start_tasks(cluster, 1, async move |client, name| {
        cycle_file(client, directory, server_index, &name).await
    })
}

/// Returns the longer duration of a listing and of a stat by path, which another shard forwards.
fn measure_reads(cluster: &mut Cluster, directory: DirectoryHandle) -> Duration {
    let start_time = cluster.get_time();
    cluster.run_task(0, async move |client| client.read_directory_of(directory).await).unwrap();
    let listing_time = cluster.get_time();
    cluster.run_task(0, async |client| client.stat("/directory").await).unwrap();
    (listing_time - start_time).max(cluster.get_time() - listing_time)
}

#[test]
fn busy_striped_directory_is_read_across_a_slow_link() {
    for delay in [8, 70, 400, 700].map(|it| MILLISECOND * it) {
        let mut cluster = start_cluster(6);
        let directory = cluster.create_directory("/directory", &ALL_SERVERS);
        let owner = directory.inode.get_owner_shard().0;
        delay_link(&mut cluster, owner, (owner + 3) % 6, delay);
        for offset in [1, 3] {
            start_file_writer(&mut cluster, directory, (owner + offset) % 6);
        }
        let latency = measure_reads(&mut cluster, directory);
        assert!(latency < SECOND * 2 + delay * 4 * 10, "{delay:?}: {latency:?}");
    }
}

#[test]
fn slow_stripe_does_not_lengthen_the_freeze_of_the_others() {
    let mut cluster = start_cluster(6);
    let directory = cluster.create_directory("/directory", &ALL_SERVERS);
    let owner = directory.inode.get_owner_shard().0;
    delay_link(&mut cluster, owner, (owner + 3) % 6, MILLISECOND * 70);
    let writers = [1, 3].map(|it| start_file_writer(&mut cluster, directory, (owner + it) % 6));
    let task = cluster.spawn_task(0, async move |client| client.read_directory_of(directory).await);
    let end_time = cluster.get_time() + SECOND * 2;
    while cluster.get_time() < end_time {
        assert_ne!(writers[0].count_operations(&mut cluster, MILLISECOND * 30), [0]);
    }
    task.take_output().expect("the listing has finished").unwrap();
}

/// Does what a mount does after many permission checks of `directory`.
fn prefetch_stripe_leases(cluster: &mut Cluster, directory: DirectoryHandle) {
    cluster.run_task(0, async move |client| {
        client.attach_stripes(directory);
        client.prefetch_stripe_leases(directory);
    });
}

#[test]
fn lease_prefetch_beside_a_slow_link_stalls_no_writer() {
    let mut cluster = start_cluster(6);
    let directory = cluster.create_directory("/directory", &ALL_SERVERS);
    let owner = directory.inode.get_owner_shard().0;
    delay_link(&mut cluster, owner, (owner + 3) % 6, MILLISECOND * 150);
    let writers = [1, 3].map(|it| start_file_writer(&mut cluster, directory, (owner + it) % 6));
    for writer in writers.iter().cycle().take(60) {
        prefetch_stripe_leases(&mut cluster, directory);
        assert_ne!(writer.count_operations(&mut cluster, MILLISECOND * 50), [0]);
    }
}

#[test]
fn lease_prefetch_caches_and_renews_all_stripes_without_a_round_trip_of_the_slow_link() {
    let mut cluster = start_cluster(6);
    let directory = cluster.create_directory("/directory", &ALL_SERVERS);
    let owner = directory.inode.get_owner_shard().0;
    delay_link(&mut cluster, owner, (owner + 3) % 6, MILLISECOND * 150);
    let find_attributes = |cluster: &mut Cluster| {
        cluster.run_task(0, async move |client| client.peek_cached_attributes(directory))
    };
    for (index, name) in (1..).zip(["first", "second"]) {
        let change = build_create(directory, create_name(name));
        cluster.run_task(1, async move |client| client.change(change).await).unwrap();
        cluster.run_for(SECOND * 3);
        assert_eq!(find_attributes(&mut cluster), None);
        // The calls attach the shards, request the leases and renew the timers.
        for _ in 0..3 {
            prefetch_stripe_leases(&mut cluster, directory);
            cluster.run_for(MILLISECOND * 20);
        }
        assert_eq!(find_attributes(&mut cluster).map(|it| it.size), Some(index));
    }
}

#[test]
fn directory_with_overlapping_slow_transactions_is_read() {
    for delay in [15, 70, 300].map(|it| MILLISECOND * it) {
        let mut cluster = start_cluster(6);
        let directory = cluster.create_directory("/directory", &ALL_SERVERS);
        delay_link(&mut cluster, 1, 4, delay);
        start_writers(&mut cluster, directory);
        cluster.run_for(delay * 4);
        let latency = measure_reads(&mut cluster, directory);
        assert!(latency < SECOND * 3 + delay * 20, "{delay:?}: {latency:?}");
    }
}

fn check_chmod_beside_slow_transactions(delay: Duration) -> anyhow::Result<()> {
    let mut cluster = start_cluster(6);
    let directory = cluster.create_directory("/directory", &ALL_SERVERS);
    delay_link(&mut cluster, 1, 4, delay);
    start_writers(&mut cluster, directory);
    for mode in 0o700..0o703 {
        cluster.run_for(delay * 8);
        let result =
            cluster.run_task(0, async move |client| client.chmod("/directory", mode).await);
        ensure!(result.is_ok(), "{delay:?}: {result:?}");
    }
    Ok(())
}

#[test]
fn chmod_finishes_beside_overlapping_slow_transactions() {
    for delay in [15, 70, 120] {
        check_chmod_beside_slow_transactions(MILLISECOND * delay).unwrap();
    }
}

#[test]
fn chmod_finishes_beside_overlapping_transactions_of_a_second() {
    expect_failure("links-5", || check_chmod_beside_slow_transactions(MILLISECOND * 300));
}

#[test]
fn snapshot_across_a_slow_link_delays_a_change_by_less_than_100_ms() {
    for (far_server, delay) in [(1, 45), (3, 70), (1, 400), (5, 700)] {
        let mut cluster = start_cluster(6);
        let directory = cluster.create_directory("/directory", &ALL_SERVERS);
        create_snapshot(&mut cluster, "without-load").unwrap();
        delay_link(&mut cluster, 0, far_server, MILLISECOND * delay);
        let writers = [0, far_server].map(|it| start_file_writer(&mut cluster, directory, it));
        let (task, end_time) =
            (spawn_snapshot(&mut cluster, "a"), cluster.get_time() + SECOND * 15);
        for writer in writers.iter().cycle() {
            assert!(cluster.get_time() < end_time, "the snapshot is pending at {delay} ms");
            assert_ne!(writer.count_operations(&mut cluster, MILLISECOND * 100), [0]);
            if task.is_finished() {
                break;
            }
        }
        task.take_output().unwrap().unwrap();
    }
}

#[test]
fn transactions_commit_across_a_link_whose_round_trip_exceeds_the_decision_timeout() {
    for delay in [400, 550, 700].map(|it| MILLISECOND * it) {
        let mut cluster = start_cluster(6);
        let parent = cluster.create_directory("/parent", &[0]);
        let other = cluster.create_directory("/other", &[1]);
        delay_link(&mut cluster, 0, 4, delay);
        // Fast commits keep the timeout of each shard at its minimum.
        Load::start_tasks(&mut cluster, 1, async move |client, name| {
            client.change(build_mkdir(other, &name, &ALL_SERVERS)).await?;
            client.rmdir_at(other, create_name(&name)).await.map(drop)
        });
        for (name, attempt_count) in [("first", 3), ("second", 1)] {
            let latency = cluster.time_change(build_mkdir(parent, name, &ALL_SERVERS));
            assert!(latency < delay * 4 * attempt_count, "{delay:?}: {latency:?}");
        }
    }
}

#[test]
fn directory_moves_below_a_newer_one_across_a_slow_link() {
    let mut cluster = start_cluster(6);
    let source = cluster.create_directory("/source", &[0]);
    cluster.create_directory("/source/old", &[0]);
    cluster.create_directory("/new", &[4]);
    let target = cluster.create_directory("/new/target", &[1]);
    delay_link(&mut cluster, 0, 4, MILLISECOND * 1100);
    cluster.run_change(build_rename((source, "old"), (target, "old"))).unwrap();
}

#[test]
fn sole_writer_near_a_byte_limit_needs_few_round_trips() {
    const DELAY: Duration = Duration::from_millis(50);
    let config = ClusterConfig { data_server_count: 2, ..ClusterConfig::new(24, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let node = Node::Directory(cluster.create_directory("/project", &[2]));
    cluster.run_task(0, async move |client| {
        client.set_project_of(node, 7).await.unwrap();
        client.set_quota(QuotaId::Project(7), Some(50 << 20), None).await.unwrap();
    });
    cluster.create_file("/project/file");
    delay_link(&mut cluster, 2, 3, DELAY);
    let start_time = cluster.get_time();
    cluster.run_task(0, async |client| {
        let file = client.open("/project/file", OpenOptions::WRITE).await.unwrap();
        for index in 0..320 {
            file.write_at(index << 17, &[1; 1 << 17]).await.unwrap();
        }
        file.close().await.unwrap();
    });
    let duration = cluster.get_time() - start_time;
    assert!(duration < DELAY * 4 * 20, "{duration:?}");
}

#[test]
fn snapshot_completes_beside_a_server_whose_links_are_all_slow() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/directory", &[0, 1, 2, 3]);
    (0..3).for_each(|index| delay_link(&mut cluster, index, 3, MILLISECOND * 120));
    [0, 3].into_iter().for_each(|index| _ = start_file_writer(&mut cluster, directory, index));
    let task = spawn_snapshot(&mut cluster, "a");
    expect_failure("links-4", || {
        ensure!(cluster.run_until(SECOND * 20, |_| task.is_finished()), "the snapshot is pending");
        Ok(())
    });
}
