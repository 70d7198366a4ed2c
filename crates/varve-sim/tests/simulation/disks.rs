//! Full, failing, damaged, old and empty disks.

use std::time::Duration;

use varve_client::Error;
use varve_cluster::testing::expect_failure;
use varve_log::Storage;
use varve_proto::{Change, Errno, LinkSource, MetadataServerId, ShardId};
use varve_sim::{Cluster, Disk, DiskSpace, ExitCause, Fault};

use crate::support::*;

#[test]
fn full_participant_refuses_growth_allows_removal_and_recovers() {
    let mut cluster = start_cluster(3);
    let healthy = cluster.create_directory("/healthy", &[0]);
    let full = cluster.create_directory("/full", &[2]);
    cluster.create_directory("/healthy/old", &[0, 1, 2]);
    cluster.create_file("/full/old");
    let file = cluster.create_file("/healthy/file");
    let growth = [
        build_create(full, create_name("created")),
        build_mkdir(healthy, "striped", &[0, 1, 2]),
        Change::create_link(LinkSource::File(file), full, create_name("link")),
        build_rename((healthy, "file"), (full, "renamed")),
    ];
    let tree = cluster.read_tree();

    cluster.apply_fault(Fault::SetDiskSpace(MetadataServerId(2), DiskSpace::BelowReserve));
    for change in growth.clone() {
        assert_eq!(cluster.run_change(change.clone()), Err(Errno::ENOSPC.into()), "{change:?}");
    }
    assert_eq!(cluster.read_tree(), tree);
    cluster.run_change(Change::create_unlink(full, create_name("old"))).unwrap();
    cluster.run_change(Change::create_rmdir(healthy, create_name("old"))).unwrap();

    cluster.apply_fault(Fault::SetDiskSpace(MetadataServerId(2), DiskSpace::Ample));
    growth.into_iter().for_each(|change| cluster.run_change(change).unwrap());
    cluster.finish_scenario();
}

#[test]
fn failed_fsync_stops_the_server_and_acknowledges_nothing() {
    for failing in [1, 2].map(ShardId) {
        let mut cluster = start_cluster(3);
        let parent = cluster.create_directory("/parent", &[1]);
        cluster.create_file("/parent/first");
        cluster.wait_until_settled();
        cluster.run_for(SECOND * 2);
        let tree = cluster.read_tree();

        cluster.apply_fault(Fault::SetSyncFailing(failing.to_unreplicated_server(), true));
        let change = build_mkdir(parent, "new", &[2]);
        let result = cluster
            .run_task(0, async move |client| client.with_timeout(SECOND).change(change).await);
        assert!(result.is_err_and(|error| error.is_retryable()));
        assert!(matches!(
            cluster.get_exit_cause(failing.to_unreplicated_server()),
            Some(ExitCause::LogFailed(_))
        ));

        // The unwritten pages are still cached, and the next process must not trust them.
        cluster.apply_fault(Fault::StartServer(failing.to_unreplicated_server()));
        cluster.wait_until_settled();
        cluster.apply_fault(Fault::CutPower(failing.to_unreplicated_server()));
        cluster.finish_scenario();
        assert_eq!(cluster.read_tree(), tree);
    }
}

#[test]
fn damage_inside_the_log_stops_the_server() {
    let mut cluster = start_cluster(3);
    cluster.create_directory("/parent", &[2]);
    (0..10).for_each(|index| _ = cluster.create_file(&format!("/parent/file{index}")));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    let log = &cluster.get_disk(MetadataServerId(2)).log;
    for name in log.list_files().unwrap() {
        let pattern = b"file3";
        let flip_byte = |bytes: &mut Vec<u8>| {
            let offset = bytes.windows(pattern.len()).position(|window| window == pattern);
            offset.into_iter().for_each(|offset| bytes[offset] ^= 1);
        };
        log.damage_file(&name, flip_byte).unwrap();
    }

    cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
    let cause = cluster.get_exit_cause(MetadataServerId(2));
    assert!(
        matches!(cause, Some(ExitCause::StartFailed(text)) if text.contains("damaged")),
        "{cause:?}"
    );
}

#[test]
fn old_and_empty_disks_are_refused() {
    for id in [0, 2].map(ShardId) {
        let mut cluster = start_cluster(3);
        let earlier_incarnation = cluster.get_disk(id.to_unreplicated_server()).copy_disk();
        cluster.apply_fault(Fault::KillServer(id.to_unreplicated_server()));
        cluster.finish_scenario();
        let same_incarnation = cluster.get_disk(id.to_unreplicated_server()).copy_disk();
        cluster.create_directory("/directory", &[0, 2]);
        cluster.run_for(SECOND);
        let tree = cluster.read_tree();

        let empty = Disk::format_disk(
            id.to_unreplicated_server(),
            cluster.get_config(),
            Default::default(),
        );
        for disk in [same_incarnation, earlier_incarnation, empty] {
            cluster.check_disk_refusal(id.to_unreplicated_server(), disk);
        }
        cluster.finish_scenario();
        assert_eq!(cluster.read_tree(), tree);
    }
}

#[test]
fn old_disk_is_refused_after_all_peers_have_restarted() {
    let mut cluster = start_cluster(3);
    let backup = cluster.get_disk(MetadataServerId(2)).copy_disk();
    cluster.create_directory("/directory", &[2]);
    cluster.run_for(SECOND * 2);
    let servers = cluster.get_all_shards();
    servers.iter().for_each(|id| cluster.apply_fault(Fault::CutPower(id.to_unreplicated_server())));
    cluster.replace_disk(MetadataServerId(2), backup);
    servers
        .iter()
        .for_each(|id| cluster.apply_fault(Fault::StartServer(id.to_unreplicated_server())));

    let result = cluster
        .run_task(1, async |client| client.with_timeout(SECOND * 5).stat("/directory").await);
    assert!(matches!(result, Err(Error::NotApplied { shard: ShardId(2), .. })), "{result:?}");
    assert!(matches!(cluster.get_exit_cause(MetadataServerId(2)), Some(ExitCause::Refused(_))));
}

/// Copies the disk of server 2, and calls `change_and_stop`. All servers then start, and server 2
/// must refuse that copy.
fn check_copy_is_refused(change_and_stop: impl FnOnce(&mut Cluster)) -> anyhow::Result<()> {
    let (mut cluster, server) = (start_cluster(3), MetadataServerId(2));
    cluster.create_directory("/other", &[0]);
    cluster.create_file("/other/file");
    cluster.create_directory("/directory", &[2]);
    cluster.run_for(SECOND * 2);
    // The peers log this change's position, and so no other for a second.
    cluster.create_file("/directory/first");
    cluster.run_for(SECOND / 4);
    let backup = cluster.get_disk(server).copy_disk();
    change_and_stop(&mut cluster);
    let servers = cluster.get_all_servers();
    servers.iter().for_each(|id| cluster.apply_fault(Fault::CutPower(id)));
    cluster.replace_disk(server, backup);
    servers.iter().for_each(|id| cluster.apply_fault(Fault::StartServer(id)));
    cluster.run_for(SECOND * 2);
    let cause = cluster.get_exit_cause(server);
    anyhow::ensure!(matches!(cause, Some(ExitCause::Refused(_))), "the exit cause is {cause:?}");
    Ok(())
}

/// Calls `stop_servers` directly after a change on server 2 alone, which the copy lacks.
fn check_copy_without_the_last_change(stop_servers: impl FnOnce(&mut Cluster)) {
    let result = check_copy_is_refused(|cluster| {
        cluster.create_file("/directory/last");
        stop_servers(cluster);
    });
    result.unwrap();
}

#[test]
fn disk_that_lacks_only_the_last_cross_server_change_before_a_crash_is_refused() {
    // Server 2 is the coordinator, and then a participant.
    for paths in [["/directory/first", "/other/moved"], ["/other/file", "/directory/moved"]] {
        let result = check_copy_is_refused(|cluster| {
            cluster.run_task(0, async move |it| it.rename(paths[0], paths[1]).await.unwrap());
            cluster.apply_fault(Fault::CutPower(MetadataServerId(2)));
            cluster.run_for(SECOND);
        });
        result.unwrap();
    }
}

#[test]
fn snapshot_that_lacks_a_change_of_which_no_peer_has_learned_is_refused() {
    for crashed_peers in [&[][..], &[0, 1]] {
        expect_failure("shards-13", || {
            check_copy_is_refused(|cluster| {
                let peers = crashed_peers.iter().copied().map(MetadataServerId);
                peers.for_each(|peer| cluster.apply_fault(Fault::CutPower(peer)));
                cluster.create_file("/directory/last");
            })
        });
    }
}

#[test]
fn disk_that_lacks_only_the_last_change_before_a_clean_stop_is_refused() {
    // After the first order, only the peers' own stops can have logged the position.
    for order in [&[0, 1, 2][..], &[2, 0, 1], &[2]] {
        check_copy_without_the_last_change(|cluster| {
            order.iter().for_each(|index| cluster.stop_server(MetadataServerId(*index)));
        });
    }
}

#[test]
fn peers_log_the_last_position_that_a_killed_server_has_reported() {
    check_copy_without_the_last_change(|cluster| {
        cluster.run_for(SECOND / 4);
        cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
        cluster.run_for(SECOND);
    });
}

#[test]
fn power_loss_after_any_event_of_a_start_is_not_taken_for_an_old_disk() {
    let mut cluster = start_cluster(3);
    cluster.create_directory("/directory", &[0, 1, 2]);
    for event_count in 0..120 {
        cluster.apply_fault(Fault::CutPower(MetadataServerId(2)));
        cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
        cluster.run_events(event_count, || false);
        assert_eq!(cluster.get_exit_cause(MetadataServerId(2)), None);
    }
    cluster.finish_scenario();
}

#[test]
fn server_that_started_alone_on_an_old_disk_stops_when_a_peer_returns() {
    let mut cluster = start_cluster(3);
    let backup = cluster.get_disk(MetadataServerId(2)).copy_disk();
    cluster.create_directory("/directory", &[2]);
    cluster.run_for(SECOND * 2);
    cluster
        .get_all_shards()
        .iter()
        .for_each(|id| cluster.apply_fault(Fault::CutPower(id.to_unreplicated_server())));
    cluster.replace_disk(MetadataServerId(2), backup);
    cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
    cluster.wait_until_connected(collect_servers(&[2]));

    cluster.apply_fault(Fault::StartServer(MetadataServerId(0)));
    assert!(cluster.run_until(SECOND, |cluster| cluster.get_state_machine(ShardId(2)).is_none()));
    assert!(matches!(cluster.get_exit_cause(MetadataServerId(2)), Some(ExitCause::Refused(_))));
    assert_eq!(cluster.get_exit_cause(MetadataServerId(0)), None);
}

#[test]
fn idle_shard_stops_reporting_the_latency_of_its_last_write() {
    let mut cluster = start_cluster(2);
    let slow_latency = Duration::from_millis(200);
    cluster.create_directory("/job", &[0]);
    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(0), slow_latency));
    cluster.create_file("/job/file");
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_status(ShardId(0)).log_latency_microseconds >= 200_000);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.get_status(ShardId(0)).log_latency_microseconds, 0);
}
