//! Changes of attributes while writes are buffered.

use std::rc::Rc;

use varve_client::{Client, File};
use varve_proto::{AttributeChanges, Credentials, Node, ShardCounters, TimeChange, Timestamp};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine};

use crate::file_support::{create_config, open_shared_file};
use crate::support::{MILLISECOND, SECOND};

const ARCHIVED_TIME: Timestamp = Timestamp(1_000_000_000);

fn sum_counter(cluster: &Cluster, get_count: fn(ShardCounters) -> u64) -> u64 {
    cluster.get_all_shards().iter().map(|id| get_count(cluster.get_status(id).counters)).sum()
}

async fn set_archived_time(client: &Client, file: &File) {
    let modify_time = Some(TimeChange::At(ARCHIVED_TIME));
    let changes = AttributeChanges { modify_time, ..Default::default() };
    client.set_attributes_of(Node::File(file.get_handle()), changes).await.unwrap();
}

async fn set_mode(client: &Client, file: &File, mode: u16) {
    let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
    client.set_attributes_of(Node::File(file.get_handle()), changes).await.unwrap();
}

/// Returns the size and the modification time of `/file`, on which both clients must agree.
fn stat_file(cluster: &mut Cluster) -> (u64, Timestamp) {
    let [first, second] = [0, 1].map(|index| {
        let attributes = cluster.run_task(index, async |it| it.lstat("/file").await.unwrap());
        (attributes.size, attributes.modify_time)
    });
    assert_eq!(first, second);
    first
}

#[test]
fn extracted_file_takes_one_commit_for_its_writes_and_its_close() {
    let mut cluster = Cluster::start_cluster(create_config(1, 1, 1));
    let file = cluster.run_task(0, async |it| it.create_and_open("/file", 0o600).await.unwrap());
    let change_count = sum_counter(&cluster, |it| it.change_count);
    let query_count = sum_counter(&cluster, |it| it.query_count);
    cluster.run_task(0, async |client| {
        file.write_at(0, b"bytes").await.unwrap();
        set_archived_time(&client, &file).await;
        set_mode(&client, &file, 0o644).await;
        assert_eq!(client.lstat("/file").await.unwrap().size, 5);
        file.close().await.unwrap();
    });
    assert_eq!(sum_counter(&cluster, |it| it.change_count), change_count + 3);
    assert_eq!(sum_counter(&cluster, |it| it.query_count), query_count);
    assert_eq!(stat_file(&mut cluster), (5, ARCHIVED_TIME));
}

#[test]
fn explicit_time_replaces_only_earlier_writes_whichever_clock_is_ahead() {
    for seed in 0..16 {
        let config = ClusterConfig { max_drift_ppm: 20_000, ..create_config(seed, 1, 1) };
        let mut cluster = Cluster::start_cluster(config);
        cluster.run_for(10 * SECOND);
        let file = cluster.run_task(0, async |client| {
            let file = client.create_and_open("/file", 0o644).await.unwrap();
            file.write_at(0, b"bytes").await.unwrap();
            set_archived_time(&client, &file).await;
            set_archived_time(&client, &file).await;
            Rc::new(file)
        });
        assert_eq!(stat_file(&mut cluster), (5, ARCHIVED_TIME), "seed {seed}, buffered");
        let writer = file.clone();
        cluster.run_task(0, async move |_| writer.sync().await.unwrap());
        assert_eq!(stat_file(&mut cluster), (5, ARCHIVED_TIME), "seed {seed}, committed");
        cluster.run_task(0, async move |client| {
            set_archived_time(&client, &file).await;
            file.append(b"!").await.unwrap();
            file.sync().await.unwrap();
        });
        assert!(stat_file(&mut cluster).1 > ARCHIVED_TIME, "seed {seed}");
    }
}

#[test]
fn setuid_bit_survives_the_commit_of_an_earlier_write() {
    let mut cluster = Cluster::start_cluster(create_config(1, 1, 1));
    cluster.run_task(0, async |client| {
        let client = client.with_credentials(Credentials::new(1000, 1000, Vec::new()));
        let file = client.create_and_open("/file", 0o600).await.unwrap();
        file.write_at(0, b"bytes").await.unwrap();
        set_mode(&client, &file, 0o4755).await;
        file.close().await.unwrap();
        assert_eq!(client.lstat("/file").await.unwrap().permissions.mode, 0o4755);
    });
}

#[test]
fn write_of_a_distant_client_ends_beside_a_loop_that_sets_the_time() {
    let (mut cluster, [_, file]) = open_shared_file();
    let owner_shard = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
    let (source, destination) = (Machine::Client(1), Machine::Server(owner_shard));
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 100 * MILLISECOND });
    cluster.spawn_task(0, async |client| {
        let changes = AttributeChanges { modify_time: Some(TimeChange::Now), ..Default::default() };
        loop {
            client.set_attributes("/file", changes).await.unwrap();
        }
    });
    cluster.run_for(5 * SECOND);
    let write = cluster.spawn_task(1, async move |_| file.write_at(0, b"later").await);
    assert!(cluster.run_until(10 * SECOND, |_| write.is_finished()), "the write waits for 10 s");
    cluster.finish_task(&write).unwrap();
}
