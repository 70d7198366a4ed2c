//! No step of a server's wall clock makes a used file count as old.

use super::*;

pub(super) const SIXTY_DAYS: i64 = 60 * 86_400 * 1_000_000_000;
const SERVERS: [MetadataServerId; 2] = [MetadataServerId(0), OWNER_SERVER];

fn shift_clocks(cluster: &mut Cluster, servers: &[MetadataServerId], nanoseconds: i64) {
    for &server in servers {
        cluster.apply_fault(Fault::ShiftWallClock { server, nanoseconds });
    }
}

fn use_file(cluster: &mut Cluster) {
    let file = open_file(cluster);
    close_file(cluster, file);
    cluster.run_for(2 * SECOND);
}

/// Checks that `file`, which was just used, remains now and is removed once the age has passed.
fn check_retention(cluster: &mut Cluster, file: FileHandle) {
    assert_eq!(purge_file(cluster, file), Err(Errno::ESTALE.into()));
    cluster.run_for(2 * AGE);
    assert_eq!(purge_file(cluster, file), Ok(()));
}

#[test]
fn open_while_the_clock_is_behind_spares_the_file() {
    for active_version in [5, 6] {
        let (mut cluster, file) =
            start_with_config(ClusterConfig { active_version, ..create_config(1, 1, 1) });
        shift_clocks(&mut cluster, &[OWNER_SERVER], -SIXTY_DAYS);
        use_file(&mut cluster);
        shift_clocks(&mut cluster, &[OWNER_SERVER], SIXTY_DAYS);
        check_retention(&mut cluster, file);
    }
}

#[test]
fn file_that_is_created_while_the_clock_is_behind_is_new() {
    let (mut cluster, _) = start_with_old_file();
    cluster.run_task(READER, async |client| client.unlink(PATH).await).unwrap();
    shift_clocks(&mut cluster, &SERVERS, -SIXTY_DAYS);
    cluster.create_file(PATH);
    shift_clocks(&mut cluster, &SERVERS, SIXTY_DAYS);
    let node = cluster.run_task(PURGER, async |client| client.lstat(PATH).await).unwrap().node;
    let Node::File(file) = node else { panic!("{PATH} is a file") };
    check_retention(&mut cluster, file);
}

#[test]
fn clock_that_is_behind_for_a_whole_incarnation_is_remembered() {
    for has_checkpoint in [false, true] {
        let (mut cluster, file) = start_with_old_file();
        let restart_with_shift = |cluster: &mut Cluster, nanoseconds| {
            cluster.apply_fault(Fault::CutPower(OWNER_SERVER));
            shift_clocks(cluster, &[OWNER_SERVER], nanoseconds);
            cluster.apply_fault(Fault::StartServer(OWNER_SERVER));
        };
        restart_with_shift(&mut cluster, -SIXTY_DAYS);
        use_file(&mut cluster);
        if has_checkpoint {
            cluster.write_checkpoint(ShardId(OWNER_SERVER.0));
        }
        restart_with_shift(&mut cluster, SIXTY_DAYS);
        check_retention(&mut cluster, file);
    }
}

#[test]
fn clocks_that_are_all_ahead_age_no_file() {
    for is_restarted in [false, true] {
        let (mut cluster, file) = start_with_old_file();
        use_file(&mut cluster);
        for server in SERVERS.into_iter().filter(|_| is_restarted) {
            cluster.apply_fault(Fault::CutPower(server));
        }
        shift_clocks(&mut cluster, &SERVERS, SIXTY_DAYS);
        for server in SERVERS.into_iter().filter(|_| is_restarted) {
            cluster.apply_fault(Fault::StartServer(server));
        }
        check_retention(&mut cluster, file);
    }
}

#[test]
fn clock_that_was_ahead_changes_no_later_time() {
    let (mut cluster, file) = start_with_old_file();
    let cutoff = compute_cutoff(&mut cluster);
    shift_clocks(&mut cluster, &SERVERS, SIXTY_DAYS);
    cluster.run_for(20 * SECOND);
    shift_clocks(&mut cluster, &SERVERS, -SIXTY_DAYS);
    let advance = Duration::from_nanos(compute_cutoff(&mut cluster).0.abs_diff(cutoff.0));
    assert_eq!(advance.as_secs(), 20);
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
}

#[test]
fn change_whose_clock_falls_during_a_purge_spares_the_file() {
    for path in [PATH, "/scratch/run"] {
        let (mut cluster, file) = start_with_old_file();
        let since = compute_cutoff(&mut cluster);
        let node = cluster.run_task(PURGER, async move |it| it.lstat(path).await).unwrap().node;
        assert!(is_selected(&mut cluster, node));
        mark_file(&mut cluster, file);
        assert!(try_collect_uses(&mut cluster, 1, SECOND));
        // It coordinates both renames, and does not own the renamed inode.
        shift_clocks(&mut cluster, &SERVERS[..1], -SIXTY_DAYS);
        cluster.run_task(READER, async move |client| {
            client.rename(path, "/scratch/moved").await.unwrap();
            client.rename("/scratch/moved", path).await.unwrap();
        });
        shift_clocks(&mut cluster, &SERVERS[..1], SIXTY_DAYS);
        let result =
            cluster.run_task(PURGER, async move |it| remove_unused(it, PATH.into(), since).await);
        assert_eq!(result, Err(Errno::ESTALE.into()), "{path}");
    }
}

#[test]
fn clock_of_a_replaced_shard_is_remembered_by_the_owner_of_the_file() {
    for is_restarted in [false, true] {
        let (mut cluster, file) =
            start_with_config(ClusterConfig { data_server_count: 1, ..ClusterConfig::new(3, 1) });
        let coordinator = MetadataServerId(2);
        cluster.create_directory("/archive", &[coordinator.0]);
        shift_clocks(&mut cluster, &[coordinator], -SIXTY_DAYS);
        cluster.run_task(READER, async |client| {
            client.link(PATH, "/archive/link").await.unwrap();
            client.unlink("/archive/link").await.unwrap();
        });
        cluster.run_for(2 * SECOND);
        cluster.apply_fault(Fault::CutPower(coordinator));
        shift_clocks(&mut cluster, &[coordinator], SIXTY_DAYS);
        crate::lost_disk::replace_disk(&mut cluster, coordinator);
        if is_restarted {
            cluster.apply_fault(Fault::CutPower(OWNER_SERVER));
            cluster.apply_fault(Fault::StartServer(OWNER_SERVER));
        }
        cluster.run_for(2 * SECOND);
        check_retention(&mut cluster, file);
    }
}
