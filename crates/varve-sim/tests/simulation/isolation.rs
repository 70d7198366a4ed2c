//! A dead or slow server, or a broken connection, affects only the operations that touch it.

use std::time::Duration;

use varve_client::Error;
use varve_proto::{
    Change, DirectoryHandle, Errno, LayoutRequest, LinkSource, MetadataServerId, ShardId,
};
use varve_sim::{Cluster, ClusterConfig, Fault, Probe, Task};

use crate::support::*;

fn create_directory_on_each_server(cluster: &mut Cluster) -> Vec<DirectoryHandle> {
    let servers = cluster.get_all_shards();
    servers.iter().map(|id| cluster.create_directory(&format!("/server{id}"), &[id.0])).collect()
}

/// Starts a mkdir from every server to every other one, and a striped one from each.
fn spawn_cross_server_load(
    cluster: &mut Cluster,
    parents: &[DirectoryHandle],
) -> Vec<Task<Result<(), Error>>> {
    let indexes: Vec<u8> = (0..parents.len() as u8).collect();
    let layouts = indexes.chunks(1).chain([&indexes[..]]);
    let changes = layouts.flat_map(|servers| {
        parents.iter().map(move |&parent| build_mkdir(parent, &format!("{servers:?}"), servers))
    });
    changes.map(|change| cluster.spawn_change(change)).collect()
}

/// Applies `death` to server `dead` at `delay` into a burst of transactions.
fn check_one_death(server_count: usize, dead: ShardId, death: Fault, delay: Duration) {
    let mut cluster = start_cluster(server_count);
    let probe =
        cluster.run_task(1, async |client| Probe::create_directories(&client).await).unwrap();
    let parents = create_directory_on_each_server(&mut cluster);
    let tasks = spawn_cross_server_load(&mut cluster, &parents);
    cluster.run_for(delay);
    cluster.apply_fault(death);

    cluster.run_for(SECOND * 2);
    let live_servers = cluster.get_all_shards() - dead.into();
    for id in live_servers.iter() {
        assert_eq!(
            cluster.get_status(id).locked_key_count,
            0,
            "server {id}, {death:?} after {delay:?}"
        );
    }
    for path in live_servers.iter().map(|id| format!("/server{id}")) {
        cluster.run_task(1, async move |client| client.read_directory(path).await).unwrap();
    }
    cluster.run_task(1, async move |client| probe.run_job(&client, live_servers).await).unwrap();

    cluster.apply_fault(Fault::ResumeServer(dead.to_unreplicated_server()));
    cluster.apply_fault(Fault::StartServer(dead.to_unreplicated_server()));
    tasks.iter().for_each(|task| cluster.finish_task(task).unwrap());
    cluster.finish_scenario();
}

#[test]
fn one_dead_server_leaves_no_lock_after_two_seconds() {
    for (server_count, index) in [(3, 0), (3, 2), (4, 1), (16, 0), (16, 9)] {
        let dead = ShardId(index);
        for death in [
            Fault::PauseServer(dead.to_unreplicated_server()),
            Fault::KillServer(dead.to_unreplicated_server()),
            Fault::CutPower(dead.to_unreplicated_server()),
        ] {
            for step in 0..12 {
                check_one_death(server_count, dead, death, Duration::from_micros(300) * step);
            }
        }
    }
}

/// Creates and removes a striped directory with a file in it, ten times a second.
fn run_churn(cluster: &mut Cluster, parent: DirectoryHandle, duration: Duration) {
    let end_time = cluster.get_time() + duration;
    while cluster.get_time() < end_time {
        let result = cluster.run_task(1, async move |client| {
            let (job_name, file_name) = (create_name("job"), create_name("file"));
            let job = client
                .mkdir_at(parent, job_name.clone(), 0o755, LayoutRequest::StripeCount(-1))
                .await?
                .handle;
            client.change(build_create(job, file_name.clone())).await?;
            client.unlink_at(job, file_name).await?;
            client.rmdir_at(parent, job_name).await
        });
        result.unwrap();
        cluster.run_for(MILLISECOND * 100);
    }
}

#[test]
fn dead_server_pins_neither_log_nor_memory_for_ten_minutes() {
    for (dead, coordinator) in [(0, 1), (3, 0)] {
        let mut config = ClusterConfig::new(4, 1);
        config.settings.checkpoint_log_bytes = 16 << 10;
        let mut cluster = Cluster::start_cluster(config);
        let parents = create_directory_on_each_server(&mut cluster);
        spawn_cross_server_load(&mut cluster, &parents);
        assert!(
            cluster
                .run_until(SECOND, |cluster| cluster.get_status(ShardId(dead)).undecided_count > 5)
        );
        cluster.apply_fault(Fault::CutPower(MetadataServerId(dead)));
        let live_servers = cluster.get_all_shards() - ShardId(dead).into();
        cluster.wait_until_down(ShardId(dead).into());

        let mut measure_after = |duration| {
            run_churn(&mut cluster, parents[coordinator], duration);
            cluster.run_for(SECOND * 2);
            live_servers.iter().for_each(|id| cluster.write_checkpoint(id));
            let measure = |id| {
                let store_bytes = cluster.get_disk(id).store.count_bytes() as u64;
                (
                    cluster.get_log_bytes(id).unwrap(),
                    store_bytes,
                    cluster.get_status(id.to_unreplicated_shard()).unsettled_count,
                )
            };
            live_servers.to_unreplicated_servers().iter().map(measure).collect::<Vec<_>>()
        };
        let (early, late) = (measure_after(SECOND * 60), measure_after(SECOND * 540));
        assert!(early.iter().any(|&(_, _, unsettled_count)| unsettled_count > 0));
        for (early, late) in early.into_iter().zip(late) {
            // One more segment, and longer encodings of larger numbers.
            assert!(
                late.0 <= early.0 + (16 << 10) && late.1 <= early.1 + 64,
                "{early:?} grew to {late:?}"
            );
            assert_eq!(late.2, early.2);
        }
        cluster.finish_scenario();
    }
}

#[test]
fn slow_server_delays_only_the_operations_that_touch_it() {
    let slow = ShardId(3);
    for fault in [
        Fault::PauseServer(slow.to_unreplicated_server()),
        Fault::SetDiskLatency(slow.to_unreplicated_server(), MILLISECOND * 200),
    ] {
        let mut cluster = start_cluster(4);
        let parent = cluster.create_directory("/parent", &[0]);
        let striped = cluster.create_directory("/striped", &[0, 1, 2, 3]);
        let run_healthy_changes = |cluster: &mut Cluster, round: usize| {
            let mkdir = build_mkdir(parent, &format!("healthy{round}"), &[0, 1, 2]);
            let create = build_create(striped, find_name(striped, 1, &format!("file{round}-")));
            cluster.time_change(mkdir).max(cluster.time_change(create))
        };
        // Enough rounds that entries are no longer inline, and need store reads.
        let usual_latency =
            (0..100).map(|round| run_healthy_changes(&mut cluster, round)).max().unwrap();

        cluster.apply_fault(fault);
        for round in 100..400 {
            // These share frames, locks and log writes with the healthy changes.
            cluster.spawn_change(build_mkdir(parent, &format!("slow{round}"), &[0, 1, 2, 3]));
            cluster.spawn_change(build_create(
                striped,
                find_name(striped, 3, &format!("slow{round}-")),
            ));
            cluster.spawn_task(0, async move |client| {
                client.read_directory_of(striped).await.map(drop)
            });
            let latency = run_healthy_changes(&mut cluster, round);
            assert!(
                latency < usual_latency * 2,
                "{fault:?}, round {round}: {latency:?}, usually {usual_latency:?}"
            );
            cluster.run_for(MILLISECOND * 5);
        }
    }
}

#[test]
fn connection_that_breaks_in_a_batch_applies_each_operation_once() {
    const LINK_COUNT: u32 = 60;
    let pairs = [(get_machine(0), get_machine(1)), (get_machine(0), varve_sim::Machine::Client(0))];
    for (first, second) in pairs {
        for event_count in 0.. {
            let mut config = ClusterConfig::new(3, event_count as u64);
            config.settings.frame_bytes = 500;
            let mut cluster = Cluster::start_cluster(config);
            let parent = cluster.create_directory("/links", &[0]);
            cluster.create_directory("/files", &[1]);
            let files: Vec<_> = (0..LINK_COUNT)
                .map(|index| cluster.create_file(&format!("/files/{index}")))
                .collect();
            let tasks: Vec<_> = (files.iter().enumerate())
                .map(|(index, &file)| {
                    cluster.spawn_change(Change::create_link(
                        LinkSource::File(file),
                        parent,
                        create_name(&index.to_string()),
                    ))
                })
                .collect();
            // The first events only wake the client, once for each task.
            if cluster.run_events(tasks.len() + event_count, || tasks.iter().all(Task::is_finished))
            {
                assert!(event_count > 10);
                break;
            }
            cluster.apply_fault(Fault::BreakConnections(first, second));

            tasks.iter().for_each(|task| cluster.finish_task(task).unwrap());
            let tree = cluster.read_tree();
            assert_eq!(tree.len() as u32, 2 + LINK_COUNT * 2);
            assert!(tree.values().all(|&(_, link_count)| link_count == 2));
            cluster.finish_scenario();
        }
    }
}

#[test]
fn directory_read_does_not_wait_for_a_response_that_a_restart_lost() {
    for event_count in 0.. {
        let mut cluster = start_cluster(3);
        let directory = cluster.create_directory("/striped", &[1, 2]);
        let peer =
            (directory.shards - directory.inode.get_owner_shard().into()).get_first().unwrap();
        cluster.wait_until_settled();
        cluster.apply_fault(Fault::RestartClient(0));
        let task = cluster.spawn_task(0, async |client| client.stat("/striped").await);
        if cluster.run_events(event_count, || task.is_finished()) {
            assert!(event_count > 10);
            break;
        }
        cluster.apply_fault(Fault::KillServer(peer.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(peer.to_unreplicated_server()));
        let start_time = cluster.get_time();
        cluster.finish_task(&task).unwrap();
        let duration = cluster.get_time() - start_time;
        assert!(duration < MILLISECOND * 900, "the stat took {duration:?} at event {event_count}");
    }
}

#[test]
fn restart_with_thousands_in_doubt_serves_at_once_while_another_server_is_dead() {
    const IN_DOUBT_COUNT: u64 = 5000;
    let mut config = varve_sim::ClusterConfig::new(5, 1);
    config.settings.admission.initial_limit = IN_DOUBT_COUNT as usize;
    let mut cluster = varve_sim::Cluster::start_cluster(config);
    let parents = create_directory_on_each_server(&mut cluster);
    cluster.create_file("/server2/first");
    cluster.apply_fault(Fault::KillServer(MetadataServerId(4)));
    cluster.wait_until_down(ShardId(4).into());
    cluster.set_blocked(get_machine(3), get_machine(2), true);
    let tasks: Vec<_> = (0..IN_DOUBT_COUNT)
        .map(|index| cluster.spawn_change(build_mkdir(parents[2], &format!("d{index}"), &[3])))
        .collect();
    cluster.run_for(MILLISECOND * 50);

    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    cluster.set_blocked(get_machine(3), get_machine(2), false);
    cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
    assert_eq!(cluster.get_status(ShardId(2)).counters.in_doubt_at_start_count, IN_DOUBT_COUNT);
    assert!(cluster.time_change(build_create(parents[2], create_name("other"))) < SECOND);
    assert!(cluster.run_until(SECOND, |_| tasks.iter().all(Task::is_finished)));
    assert!(tasks.iter().all(|task| task.take_output() == Some(Ok(()))));
    cluster.finish_scenario();
}

#[test]
fn key_of_an_undecidable_transaction_blocks_its_readers_and_no_others() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[1]);
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(2)));
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    let mkdir = cluster.spawn_change(build_mkdir(parent, "stuck", &[2, 3]));
    cluster.run_for(MILLISECOND * 20);
    assert_eq!(cluster.wait_until_unlocked(collect_servers(&[0, 1]), SECOND), 1);

    let lookups: Vec<_> = (0..2000)
        .map(|_| {
            cluster.spawn_task(0, async move |client| {
                client.lookup_at(parent, create_name("stuck")).await
            })
        })
        .collect();
    for index in 0..50 {
        assert!(
            cluster.time_change(build_create(parent, create_name(&format!("file{index}"))))
                < MILLISECOND * 10
        );
        cluster.run_for(MILLISECOND * 100);
    }
    assert!(!lookups.iter().any(Task::is_finished));

    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(2)));
    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(3)));
    cluster.finish_task(&mkdir).unwrap();
    for lookup in lookups {
        assert!(matches!(cluster.finish_task(&lookup), Ok(_) | Err(Error::Errno(Errno::ENOENT))));
    }
    cluster.finish_scenario();
}

#[test]
fn new_directories_avoid_a_server_with_a_slow_disk_until_it_recovers() {
    let mut cluster = start_cluster(4);
    let (all_servers, slow_server) = (cluster.get_all_shards(), ShardId(3));
    cluster.create_directory("/fast", &[0]);
    cluster.create_directory("/slow", &[slow_server.0]);
    for client_index in 0..2 {
        cluster.spawn_task(client_index, async move |client| {
            for index in 0..40 {
                client.create(format!("/slow/{client_index}-{index}"), 0o644).await.unwrap();
            }
        });
    }
    let make_directory = |cluster: &mut Cluster, name: &str, stripe_count| {
        let (path, layout) = (format!("/fast/{name}"), LayoutRequest::StripeCount(stripe_count));
        let result =
            cluster.run_task(1, async move |client| client.mkdir(path, 0o755, layout).await);
        result.unwrap().handle.shards
    };
    cluster.apply_fault(Fault::SetDiskLatency(
        slow_server.to_unreplicated_server(),
        Duration::from_millis(200),
    ));
    cluster.run_for(SECOND * 2);
    assert_eq!(make_directory(&mut cluster, "automatic", -1), all_servers - slow_server.into());
    assert_eq!(make_directory(&mut cluster, "exact", 4), all_servers);

    cluster.apply_fault(Fault::SetDiskLatency(
        slow_server.to_unreplicated_server(),
        Duration::from_micros(200),
    ));
    cluster.run_for(SECOND);
    assert_eq!(make_directory(&mut cluster, "later", -1), all_servers);
    cluster.finish_scenario();
}

#[test]
fn neither_half_of_an_even_partition_decides() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[0]);
    let mkdir = cluster.spawn_change(build_mkdir(parent, "striped", &[1, 2, 3]));
    let is_prepared =
        |cluster: &Cluster, index| cluster.get_status(ShardId(index)).undecided_count > 0;
    assert!(
        cluster.run_until(SECOND, |cluster| is_prepared(cluster, 2) && is_prepared(cluster, 3))
    );
    let set_partition = |cluster: &mut Cluster, is_blocked| {
        for (left, right) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
            cluster.set_blocked(get_machine(left), get_machine(right), is_blocked);
            cluster.set_blocked(get_machine(right), get_machine(left), is_blocked);
        }
    };
    set_partition(&mut cluster, true);
    cluster.run_for(SECOND * 5);
    assert!((0..4).all(|index| is_prepared(&cluster, index)));

    set_partition(&mut cluster, false);
    cluster.finish_task(&mkdir).unwrap();
    cluster.finish_scenario();
}

#[test]
fn new_directories_avoid_an_unresponsive_server_before_it_counts_as_down() {
    let mut cluster = start_cluster(4);
    cluster.create_directory("/parent", &[0]);
    cluster.create_file("/parent/file");
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    cluster.run_for(MILLISECOND * 310);
    let layout = LayoutRequest::StripeCount(-1);
    let result =
        cluster.run_task(0, async move |client| client.mkdir("/parent/new", 0o755, layout).await);
    assert_eq!(result.unwrap().handle.shards, collect_servers(&[0, 1, 2]));
    assert_eq!(cluster.get_status(ShardId(0)).unreachable_peers, []);
    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(3)));
    cluster.finish_scenario();
}

#[test]
fn new_stripes_avoid_a_server_for_which_many_transactions_wait() {
    let (mut cluster, busy_server) = (start_cluster(6), ShardId(5));
    cluster.create_directory("/parent", &[0]);
    // Below the latency at which a server reports itself as slow.
    cluster
        .apply_fault(Fault::SetDiskLatency(busy_server.to_unreplicated_server(), MILLISECOND * 30));
    let tasks: Vec<_> = (0..20)
        .map(|task_index| {
            cluster.spawn_task(0, async move |client| {
                let mut busy_count = 0;
                for index in 0..50 {
                    let path = format!("/parent/{task_index}-{index}");
                    let result = client.mkdir(path, 0o755, LayoutRequest::StripeCount(2)).await;
                    busy_count += usize::from(result.unwrap().handle.shards.contains(busy_server));
                }
                busy_count
            })
        })
        .collect();
    let busy_count: usize = tasks.iter().map(|task| cluster.finish_task(task)).sum();
    assert!(busy_count < 120, "server 5 has {busy_count} stripes; a uniform choice gives 200");
    cluster.finish_scenario();
}
