//! Usage, project IDs and limits.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use varve_client::{Client, Error, ExtentKind, File, OpenOptions};
use varve_cluster::testing::expect_failure;
use varve_proto::{
    AttributeChanges, Credentials, DirectoryHandle, Errno, LayoutRequest, MetadataServerId, Node,
    QuotaId, ShardId,
};
use varve_sim::{
    Cluster, ClusterConfig, FIRST_FILE_SEED, FIRST_INLINE_SEED, FIRST_MIRROR_SEED,
    FIRST_REPLICATED_SEED, FIRST_SNAPSHOT_SEED, Fault, Machine, QUOTA_AND_ACL_SEED_OFFSETS,
    QUOTA_RESTART_SEED_OFFSETS, QUOTA_SEED_OFFSETS, STRICT_QUOTA_SEED_OFFSETS,
};

use crate::file_support::{
    OPEN_LEASE_TERM, check_seeds, open_on_both_clients, start_with_short_open_lease_term,
};
use crate::support::*;

const PROJECT: QuotaId = QuotaId::Project(7);
const MIB: u64 = 1 << 20;

/// `/project` is striped over four servers, and `/project/N` is on server N. They are 5 inodes.
fn start_with_project(replica_count: usize, seed: u64) -> Cluster {
    let config =
        ClusterConfig { replica_count, data_server_count: 2, ..ClusterConfig::new(4, seed) };
    let mut cluster = Cluster::start_cluster(config);
    cluster.wait_until_replicated();
    let node = Node::Directory(cluster.create_directory("/project", &[0, 1, 2, 3]));
    cluster.run_task(0, async move |client| client.set_project_of(node, 7).await.unwrap());
    (0..4).for_each(|index| _ = cluster.create_directory(&format!("/project/{index}"), &[index]));
    cluster
}

fn set_limits(cluster: &mut Cluster, id: QuotaId, bytes: Option<u64>, inodes: Option<u64>) {
    cluster.run_task(0, async move |client| client.set_quota(id, bytes, inodes).await.unwrap());
}

/// Returns the bytes and the inodes.
fn read_usage(cluster: &mut Cluster, id: QuotaId) -> (u64, u64) {
    let usage = cluster.run_task(1, async move |client| client.get_quota(id).await.unwrap()).usage;
    (usage.bytes as u64, usage.inode_count as u64)
}

fn try_create(cluster: &mut Cluster, path: &'static str) -> Result<(), Error> {
    cluster.run_task(1, async move |client| client.create(path, 0o644).await.map(drop))
}

/// Creates files whose paths start with `prefix` until the first `EDQUOT`, and returns their count.
async fn create_until_refused(client: &Client, prefix: String) -> u64 {
    for count in 0.. {
        if let Err(error) = client.create(format!("{prefix}-{count}"), 0o644).await {
            assert_eq!(error, Errno::EDQUOT);
            return count;
        }
    }
    unreachable!()
}

fn fill_directory(cluster: &mut Cluster, prefix: &str) -> u64 {
    let prefix = prefix.to_owned();
    cluster.run_task(0, async |client| create_until_refused(&client, prefix).await)
}

#[test]
fn usage_follows_each_kind_of_change_and_survives_a_power_loss() {
    let mut cluster = start_with_project(1, 1);
    cluster.create_directory("/other", &[1, 2]);
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/project/0/file", 0o644).await.unwrap();
        file.write_at(100_000, b"bytes").await.unwrap();
        file.close().await.unwrap();
        client.symlink("target", "/project/1/link").await.unwrap();
        client.link("/project/0/file", "/other/name").await.unwrap();
        client.unlink("/project/0/file").await.unwrap();
        client.rename("/project/1/link", "/other/link").await.unwrap();
        client.mkdir("/project/2/wide", 0o755, LayoutRequest::StripeCount(3)).await.unwrap();
        client.rmdir("/project/3").await.unwrap();
        let changes = AttributeChanges { uid: Some(5), gid: Some(6), ..Default::default() };
        for path in ["/other/name", "/project/2/wide"] {
            client.set_attributes_of(client.stat(path).await.unwrap().node, changes).await.unwrap();
        }
    });
    for has_checkpoint in [false, false, true] {
        assert_eq!(read_usage(&mut cluster, PROJECT), (100_011, 7));
        assert_eq!(read_usage(&mut cluster, QuotaId::User(5)), (100_005, 2));
        assert_eq!(read_usage(&mut cluster, QuotaId::Group(6)), (100_005, 2));
        assert_eq!(read_usage(&mut cluster, QuotaId::Project(0)), (0, 2));
        for shard in cluster.get_all_shards().iter() {
            has_checkpoint.then(|| cluster.write_checkpoint(shard));
            cluster.apply_fault(Fault::CutPower(shard.to_unreplicated_server()));
        }
        cluster.finish_scenario();
    }
    cluster.run_task(0, async |client| client.unlink("/other/name").await.unwrap());
    assert_eq!(read_usage(&mut cluster, PROJECT), (6, 6));
}

#[test]
fn concurrent_creates_on_all_shards_stop_exactly_at_the_limit() {
    for (seed, limit) in (1..).zip([6, 40, 300, 5000]) {
        let mut cluster = start_with_project(1, seed);
        set_limits(&mut cluster, PROJECT, None, Some(limit));
        let tasks = [0, 1].map(|client_index| {
            cluster.spawn_task(client_index, async move |client| {
                let create_prefix = |index| format!("/project/{client_index}-{index}");
                let creators = (0..16).map(|it| create_until_refused(&client, create_prefix(it)));
                join_all(creators).await.into_iter().sum::<u64>()
            })
        });
        assert_eq!(tasks.iter().map(|task| cluster.finish_task(task)).sum::<u64>(), limit - 5);
        assert_eq!(read_usage(&mut cluster, PROJECT), (0, limit));
        cluster.finish_scenario();
    }
}

#[test]
fn concurrent_mkdirs_exceed_the_limit_by_at_most_those_in_progress() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, None, Some(500));
    cluster.run_task(0, async |client| {
        let make_directories = async |caller_index| {
            for index in 0.. {
                let path = format!("/project/{caller_index}-{index}");
                if let Err(error) = client.mkdir(path, 0o755, LayoutRequest::StripeCount(2)).await {
                    return assert_eq!(error, Errno::EDQUOT);
                }
            }
        };
        join_all((0..16).map(make_directories)).await
    });
    let (_, inode_count) = read_usage(&mut cluster, PROJECT);
    assert!((500..=516).contains(&inode_count), "{inode_count}");
}

#[test]
fn only_one_of_concurrent_truncations_gets_the_remainder() {
    for seed in 1..20 {
        let mut cluster = start_with_project(1, seed);
        let files =
            [0, 1, 2, 3].map(|index| cluster.create_file(&format!("/project/{index}/file")));
        set_limits(&mut cluster, PROJECT, Some(100 * MIB), None);
        let results = cluster.run_task(0, async move |client| {
            join_all(files.map(|file| client.truncate_file(file, 60 * MIB))).await
        });
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert_eq!(errors, [Errno::EDQUOT; 3]);
        assert_eq!(read_usage(&mut cluster, PROJECT).0, 60 * MIB);
    }
}

#[test]
fn removal_on_one_shard_makes_room_on_another_at_once() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, None, Some(100));
    // Shard 2 keeps an unused budget.
    try_create(&mut cluster, "/project/2/first").unwrap();
    assert_eq!(fill_directory(&mut cluster, "/project/0/file"), 94);
    assert_eq!(try_create(&mut cluster, "/project/2/second"), Err(Errno::EDQUOT.into()));
    cluster.run_task(0, async |client| client.unlink("/project/0/file-0").await.unwrap());
    assert_eq!(fill_directory(&mut cluster, "/project/2/file"), 1);

    // Neither a name nor an inode outside the project needs its quota.
    cluster.create_file("/outside");
    cluster.run_task(0, async |client| {
        client.rename("/outside", "/project/1/moved").await.unwrap();
        client.link("/project/2/first", "/project/3/link").await.unwrap();
    });
    assert_eq!(try_create(&mut cluster, "/project/2/first"), Err(Errno::EEXIST.into()));
    set_limits(&mut cluster, PROJECT, None, Some(110));
    assert_eq!(fill_directory(&mut cluster, "/project/3/file"), 10);
    set_limits(&mut cluster, PROJECT, None, Some(0));
    try_create(&mut cluster, "/project/2/second").unwrap();
}

#[test]
fn write_that_exceeds_the_limit_is_refused_and_all_earlier_ones_are_stored() {
    // The writers use one file or one each, and append or not.
    for (paths, is_append) in [
        (["/project/0/a", "/project/1/b"], false),
        (["/project/0/a", "/project/0/a"], true),
        (["/project/0/a", "/project/0/a"], false),
    ] {
        let mut cluster = start_with_project(1, 1);
        paths.into_iter().for_each(|path| _ = try_create(&mut cluster, path));
        set_limits(&mut cluster, PROJECT, Some(8 * MIB), None);
        let tasks = [0, 1].map(|index| {
            cluster.spawn_task(index, async move |client| {
                let file = client.open(paths[index], OpenOptions::WRITE).await.unwrap();
                let (block, mut byte_count) = ([1; 16_384], 0);
                loop {
                    let result = match is_append {
                        true => file.append(&block).await.map(drop),
                        false => file.write_at(byte_count, &block).await,
                    };
                    if let Err(error) = result {
                        assert_eq!(error, Errno::EDQUOT);
                        file.close().await.unwrap();
                        return byte_count;
                    }
                    byte_count += block.len() as u64;
                }
            })
        });
        let [first, second] = tasks.map(|task| cluster.finish_task(&task));
        let size =
            if paths[0] == paths[1] && !is_append { first.max(second) } else { first + second };
        assert_eq!(read_usage(&mut cluster, PROJECT).0, size);
        assert!((8 * MIB - MIB / 4..=8 * MIB).contains(&size), "{paths:?}: {size}");
        cluster.finish_scenario();
    }
}

#[test]
fn limit_applies_to_a_file_that_is_already_open_or_unlinked() {
    let mut cluster = start_with_project(1, 1);
    let file = cluster.run_task(1, async |client| {
        let file = client.create_and_open("/project/0/file", 0o644).await.unwrap();
        file.write_at(0, &[1; 1000]).await.unwrap();
        Rc::new(file)
    });
    set_limits(&mut cluster, PROJECT, Some(2000), None);
    cluster.run_task(1, async move |client| {
        assert_eq!(file.write_at(2000, b"x").await, Err(Errno::EDQUOT.into()));
        file.write_at(1999, b"x").await.unwrap();
        client.set_quota(PROJECT, Some(10), None).await.unwrap();
        file.write_at(0, b"overwrite").await.unwrap();
        file.truncate(1500).await.unwrap();
        assert_eq!(file.truncate(1501).await, Err(Errno::EDQUOT.into()));
        client.unlink("/project/0/file").await.unwrap();
        assert_eq!(file.append(b"x").await, Err(Errno::EDQUOT.into()));
        assert_eq!(file.read_at(0, 2000).await.unwrap().len(), 1500);
    });
    assert_eq!(read_usage(&mut cluster, PROJECT), (0, 5));
}

/// Two clients write `/project/0/shared` in turn and close it. Returns its size.
fn write_shared_file(cluster: &mut Cluster, is_append: bool) -> u64 {
    const BLOCK_BYTES: u64 = 100_000;
    try_create(cluster, "/project/0/shared").unwrap();
    let files = [0, 1].map(|index| {
        cluster.run_task(index, async |client| {
            Rc::new(client.open("/project/0/shared", OpenOptions::READ_WRITE).await.unwrap())
        })
    });
    for block_index in 0..6 {
        let (file, data) = (files[block_index % 2].clone(), [1; BLOCK_BYTES as usize]);
        cluster.run_task(block_index % 2, async move |_| match is_append {
            true => drop(file.append(&data).await.unwrap()),
            false => file.write_at(block_index as u64 * BLOCK_BYTES, &data).await.unwrap(),
        });
    }
    for (index, file) in files.into_iter().enumerate() {
        let file = Rc::into_inner(file).unwrap();
        cluster.run_task(index, async move |_| file.close().await.unwrap());
    }
    6 * BLOCK_BYTES
}

#[test]
fn allowance_of_a_write_shared_file_returns_at_its_removal_or_when_it_is_unused() {
    const LIMIT: u64 = 100 * MIB;
    for (is_append, is_removed) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut cluster = start_with_project(1, 1);
        set_limits(&mut cluster, PROJECT, Some(LIMIT), None);
        let mut used_bytes = write_shared_file(&mut cluster, is_append);
        if is_removed {
            cluster.run_task(0, async |client| client.unlink("/project/0/shared").await.unwrap());
            used_bytes = 0;
        } else {
            cluster.run_for(10 * SECOND);
        }
        let results = cluster.run_task(0, async move |client| {
            let file = client.create_and_open("/project/1/file", 0o644).await.unwrap();
            [file.truncate(LIMIT - used_bytes).await, file.truncate(LIMIT - used_bytes + 1).await]
        });
        assert_eq!(results, [Ok(()), Err(Errno::EDQUOT.into())], "{is_append} {is_removed}");
    }
}

#[test]
fn chown_needs_the_quota_of_the_new_owner_only() {
    let mut cluster = start_with_project(1, 1);
    let file = cluster.create_file("/project/0/file");
    cluster.run_task(0, async move |client| client.truncate_file(file, 100).await.unwrap());
    set_limits(&mut cluster, PROJECT, Some(1), Some(1));
    set_limits(&mut cluster, QuotaId::User(5), Some(99), None);
    set_limits(&mut cluster, QuotaId::Group(6), None, Some(1));
    cluster.run_task(0, async move |client| {
        let change_owner = async |node, uid, gid| {
            let changes = AttributeChanges { uid, gid, ..Default::default() };
            client.set_attributes_of(node, changes).await.map(drop)
        };
        let directory = client.stat("/project").await.unwrap().node;
        assert_eq!(change_owner(Node::File(file), Some(5), None).await, Err(Errno::EDQUOT.into()));
        assert_eq!(change_owner(Node::File(file), Some(4), Some(6)).await, Ok(()));
        assert_eq!(change_owner(directory, Some(5), Some(6)).await, Err(Errno::EDQUOT.into()));
        assert_eq!(change_owner(directory, Some(5), None).await, Ok(()));
    });
}

#[test]
fn chown_needs_quota_for_buffered_writes_and_leaves_no_allowance() {
    for (written_bytes, is_synced, is_admitted) in
        [(4 * MIB, false, false), (3 * MIB, false, true), (2 * MIB, true, true)]
    {
        let mut cluster = start_with_project(1, 1);
        set_limits(&mut cluster, QuotaId::Group(6), Some(3 * MIB), None);
        cluster.run_task(0, async move |client| {
            let file = client.create_and_open("/project/0/file", 0o644).await.unwrap();
            file.write_at(0, b"x").await.unwrap();
            file.write_at(written_bytes - 1, b"x").await.unwrap();
            if is_synced {
                file.sync().await.unwrap();
            }
            let changes = AttributeChanges { gid: Some(6), ..Default::default() };
            let result = client.set_attributes_of(Node::File(file.get_handle()), changes).await;
            assert_eq!(result.err(), (!is_admitted).then_some(Errno::EDQUOT.into()));
            let result = file.write_at(3 * MIB, b"x").await;
            assert_eq!(result.err(), is_admitted.then_some(Errno::EDQUOT.into()));
            file.close().await.unwrap();
        });
        let expected_bytes = if is_admitted { written_bytes } else { 0 };
        assert_eq!(read_usage(&mut cluster, QuotaId::Group(6)).0, expected_bytes);
    }
}

const ROOT_USER: QuotaId = QuotaId::User(0);

/// Both clients have just written `/file`, which is write-shared and has 9 of the permitted 10 MiB.
fn share_sparse_file() -> (Cluster, [Rc<File>; 2]) {
    let mut cluster = start_with_short_open_lease_term(2, 2);
    cluster.create_file("/file");
    set_limits(&mut cluster, ROOT_USER, Some(10 * MIB), None);
    let files = open_on_both_clients(&mut cluster);
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.write_at(9 * MIB - 1, b"x").await.unwrap());
    }
    (cluster, files)
}

fn try_create_sparse_file(cluster: &mut Cluster, size: u64) -> Result<(), Error> {
    cluster.run_task(0, async move |client| {
        client.truncate_file(client.create("/other", 0o644).await.unwrap().handle, size).await
    })
}

#[test]
fn shared_write_needs_quota_again_after_another_nodes_truncation() {
    let (mut cluster, [first_file, second_file]) = share_sparse_file();
    cluster.run_task(0, async move |_| first_file.truncate(0).await.unwrap());
    try_create_sparse_file(&mut cluster, 9 * MIB).unwrap();
    let result = cluster.run_task(1, async move |_| second_file.write_at(9 * MIB - 1, b"x").await);
    assert_eq!(result, Err(Errno::EDQUOT.into()));
    assert_eq!(read_usage(&mut cluster, ROOT_USER).0, 9 * MIB);
}

#[test]
fn shared_write_of_a_paused_node_keeps_its_quota() {
    for delay in (0..40).map(|step| Duration::from_micros(100 * step)) {
        let (mut cluster, [_, file]) = share_sparse_file();
        let write = cluster.spawn_task(1, async move |_| {
            let result = file.write_at(10 * MIB - 1, b"x").await;
            // The resumed write may get the exclusive lease, and the usage omits buffered writes.
            file.sync().await.unwrap();
            result
        });
        cluster.run_for(delay);
        cluster.apply_fault(Fault::PauseClient(1));
        cluster.run_for(20 * SECOND);
        let is_created = try_create_sparse_file(&mut cluster, MIB).is_ok();
        cluster.apply_fault(Fault::ResumeClient(1));
        let result = cluster.finish_task(&write);
        assert_eq!(result.err(), is_created.then_some(Errno::EDQUOT.into()), "{delay:?}");
        assert_eq!(read_usage(&mut cluster, ROOT_USER).0, 10 * MIB, "{delay:?}");
    }
}

#[test]
fn removed_write_shared_file_counts_only_while_it_is_extended() {
    let (mut cluster, [_, file]) = share_sparse_file();
    cluster.run_task(1, async move |client| {
        client.unlink("/file").await.unwrap();
        file.write_at(10 * MIB - 1, b"x").await.unwrap();
    });
    cluster.run_for(10 * SECOND);
    try_create_sparse_file(&mut cluster, 10 * MIB).unwrap();
}

/// Client 1 writes the first MiB of `/file` under a limit of 1,000 MiB, and is paused.
fn pause_writer(is_synced: bool) -> (Cluster, File) {
    let mut cluster = start_with_short_open_lease_term(2, 2);
    set_limits(&mut cluster, ROOT_USER, Some(1000 * MIB), None);
    let file = cluster.run_task(1, async move |client| {
        let file = client.create_and_open("/file", 0o644).await.unwrap();
        file.write_at(0, b"x").await.unwrap();
        file.write_at(MIB - 1, b"x").await.unwrap();
        if is_synced {
            file.sync().await.unwrap();
        }
        file
    });
    cluster.apply_fault(Fault::PauseClient(1));
    (cluster, file)
}

#[test]
fn node_that_was_paused_for_the_term_asks_for_its_allowance_again() {
    let (mut cluster, file) = pause_writer(true);
    cluster.run_for(5 * OPEN_LEASE_TERM);
    try_create_sparse_file(&mut cluster, 999 * MIB).unwrap();
    cluster.apply_fault(Fault::ResumeClient(1));
    let result = cluster.run_task(1, async move |_| file.write_at(MIB, b"x").await);
    assert_eq!(result, Err(Errno::EDQUOT.into()));
}

#[test]
fn allowance_of_an_unresponsive_node_returns_early_and_is_not_exceeded() {
    let (mut cluster, _file) = pause_writer(true);
    cluster.run_for(OPEN_LEASE_TERM / 2);
    let result = try_create_sparse_file(&mut cluster, 999 * MIB);
    expect_failure("files-45", || Ok(result?));

    let (mut cluster, file) = pause_writer(false);
    cluster.run_for(5 * OPEN_LEASE_TERM);
    _ = try_create_sparse_file(&mut cluster, 1000 * MIB);
    cluster.apply_fault(Fault::ResumeClient(1));
    cluster.run_task(1, async move |_| file.close().await.unwrap());
    let (used_bytes, _) = read_usage(&mut cluster, ROOT_USER);
    expect_failure("files-45", || {
        anyhow::ensure!(used_bytes <= 1000 * MIB, "the usage is {used_bytes}");
        Ok(())
    });
}

#[test]
fn refused_truncation_keeps_the_lease_and_the_count_of_holes() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, Some(10 * MIB), None);
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/project/0/file", 0o644).await.unwrap();
        file.write_at(MIB, &[1; 4096]).await.unwrap();
        assert_eq!(file.truncate(11 * MIB).await, Err(Errno::EDQUOT.into()));
        file.close().await.unwrap();
    });
    cluster.run_task(1, async |client| {
        let file = client.open("/project/0/file", OpenOptions::READ).await.unwrap();
        file.read_at(0, 1).await.unwrap();
        assert_eq!(file.find_extent(0, ExtentKind::Data).await, Ok(Some(MIB)));
        assert_eq!(client.stat("/project/0/file").await.unwrap().hole_bytes, MIB);
    });
}

#[test]
fn temporary_file_returns_its_quota_at_its_close_unless_it_is_linked() {
    for is_linked in [false, true] {
        let mut cluster = start_with_project(1, 1);
        cluster.run_task(0, async move |client| {
            let parent = client.resolve_directory("/project/0").await.unwrap();
            let create = client.create_temporary_file(parent, 0o600, OpenOptions::WRITE, true);
            let (file, _) = create.await.unwrap();
            file.write_at(MIB - 1, b"x").await.unwrap();
            if is_linked {
                client.link_at(file.get_handle(), parent, create_name("file")).await.unwrap();
            }
            file.close().await.unwrap();
        });
        cluster.run_for(SECOND);
        assert_eq!(read_usage(&mut cluster, PROJECT), if is_linked { (MIB, 6) } else { (0, 5) });
    }
}

#[test]
fn removal_makes_room_at_once_after_many_refusals() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, None, Some(6));
    try_create(&mut cluster, "/project/0/file").unwrap();
    for _ in 0..100 {
        assert_eq!(try_create(&mut cluster, "/project/2/file"), Err(Errno::EDQUOT.into()));
    }
    cluster.run_task(1, async |client| client.unlink("/project/0/file").await.unwrap());
    try_create(&mut cluster, "/project/2/file").unwrap();
}

#[test]
fn last_known_usage_of_a_shard_refuses_nothing_during_its_failover() {
    let mut cluster = start_with_project(3, 1);
    set_limits(&mut cluster, PROJECT, None, Some(25));
    assert_eq!(fill_directory(&mut cluster, "/project/0/file"), 20);
    assert_eq!(try_create(&mut cluster, "/project/2/file"), Err(Errno::EDQUOT.into()));
    let directory = cluster.run_task(0, async |client| {
        for index in 0..20 {
            client.unlink(format!("/project/0/file-{index}")).await.unwrap();
        }
        client.resolve_directory("/project/2").await.unwrap()
    });
    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));
    cluster.run_change(build_create(directory, create_name("file"))).unwrap();
}

#[test]
fn only_administrators_set_limits_and_projects_or_see_other_users() {
    let mut cluster = start_with_project(1, 1);
    cluster.run_task(0, async |client| {
        let user = client.with_credentials(Credentials::new(5, 6, vec![8]));
        let node = Node::File(user.create("/file", 0o644).await.unwrap().handle);
        for id in [QuotaId::User(5), QuotaId::Group(6)] {
            assert_eq!(user.get_quota(id).await.unwrap().usage.inode_count, 1);
        }
        for id in [QuotaId::Group(8), PROJECT] {
            user.get_quota(id).await.unwrap();
        }
        for id in [QuotaId::User(0), QuotaId::Group(5)] {
            assert_eq!(user.get_quota(id).await, Err(Errno::EPERM.into()));
        }
        assert_eq!(user.list_quotas().await, Err(Errno::EPERM.into()));
        assert_eq!(user.set_quota(QuotaId::User(5), Some(1), None).await, Err(Errno::EPERM.into()));
        assert_eq!(user.set_project_of(node, 7).await, Err(Errno::EPERM.into()));
        assert_eq!(user.get_project_of(node).await, Ok(0));
        assert_eq!(client.list_quotas().await.unwrap().len(), 6);
    });
}

#[test]
fn dead_server_stops_no_other_shard_and_learns_the_limits_that_it_missed() {
    for fault in [Fault::KillServer, Fault::PauseServer] {
        let (mut cluster, server) = (start_with_project(1, 1), MetadataServerId(0));
        set_limits(&mut cluster, PROJECT, None, Some(100));
        try_create(&mut cluster, "/project/0/file").unwrap();
        try_create(&mut cluster, "/project/2/file").unwrap();
        // Client 0 caches the path, whose entry may be on the dead server.
        let directory =
            cluster.run_task(0, async |it| it.resolve_directory("/project/2").await.unwrap());
        cluster.apply_fault(fault(server));
        let mut create_count = 0;
        let mut fill_project = |cluster: &mut Cluster| loop {
            let start_time = cluster.get_time();
            let name = create_name(&create_count.to_string());
            let result = cluster.run_change(build_create(directory, name));
            assert!(cluster.get_time() - start_time < SECOND * 3 / 2);
            match result {
                Ok(()) => create_count += 1,
                Err(error) => break (error.to_errno(), create_count),
            }
        };
        assert_eq!(fill_project(&mut cluster), (Errno::EDQUOT, 93));
        set_limits(&mut cluster, PROJECT, None, Some(120));
        assert_eq!(fill_project(&mut cluster), (Errno::EDQUOT, 113));

        cluster.apply_fault(Fault::ResumeServer(server));
        cluster.finish_scenario();
        cluster.run_task(0, async |client| client.unlink("/project/2/file").await.unwrap());
        assert_eq!(fill_directory(&mut cluster, "/project/0/later"), 1);
    }
}

/// Starts a cluster without replicas whose shards know that 100 inodes remain. Returns a directory on each.
fn start_with_known_remainder() -> (Cluster, [DirectoryHandle; 4]) {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, None, Some(5));
    let directories = [0, 1, 2, 3].map(|index| {
        let path = format!("/project/{index}");
        assert_eq!(fill_directory(&mut cluster, &format!("{path}/refused")), 0);
        cluster.run_task(0, async move |it| it.resolve_directory(path).await.unwrap())
    });
    set_limits(&mut cluster, PROJECT, None, Some(105));
    (cluster, directories)
}

/// Like [`fill_directory`], without the shards of a path.
fn fill_resolved_directory(cluster: &mut Cluster, directory: DirectoryHandle) -> u64 {
    let refusal = (0..).find_map(|count| {
        let name = create_name(&format!("file-{count}"));
        Some((cluster.run_change(build_create(directory, name)).err()?, count))
    });
    let (error, count) = refusal.unwrap();
    assert_eq!(error, Errno::EDQUOT);
    count
}

#[test]
fn shard_gets_the_whole_remainder_however_many_servers_are_down() {
    for dead_count in 1..4 {
        let (mut cluster, directories) = start_with_known_remainder();
        (1..=dead_count)
            .for_each(|it| cluster.apply_fault(Fault::KillServer(MetadataServerId(it))));
        cluster.run_for(5 * SECOND);
        assert_eq!(fill_resolved_directory(&mut cluster, directories[0]), 100, "{dead_count} down");
    }
}

/// Separates servers 0 and 1 from servers 2 and 3, or reconnects them.
fn set_partition(cluster: &mut Cluster, is_blocked: bool) {
    for (first, second) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        cluster.set_blocked(get_machine(first), get_machine(second), is_blocked);
    }
    cluster.run_for(5 * SECOND);
}

#[test]
fn limit_is_exact_again_after_a_partition() {
    let (mut cluster, directories) = start_with_known_remainder();
    set_partition(&mut cluster, true);
    let counts = [0, 2].map(|index| fill_resolved_directory(&mut cluster, directories[index]));
    set_partition(&mut cluster, false);
    for index in [0, 2] {
        assert_eq!(fill_directory(&mut cluster, &format!("/project/{index}/refused")), 0);
    }
    // A removal on the other side frees the only inode that then remains.
    set_limits(&mut cluster, PROJECT, None, Some(5 + counts[0] + counts[1]));
    cluster.run_task(0, async |client| client.unlink("/project/2/file-0").await.unwrap());
    assert_eq!(fill_directory(&mut cluster, "/project/0/healed"), 1);
}

#[test]
fn both_sides_of_a_partition_together_stay_within_the_limit() {
    let (mut cluster, directories) = start_with_known_remainder();
    set_partition(&mut cluster, true);
    let counts = [0, 2].map(|index| fill_resolved_directory(&mut cluster, directories[index]));
    expect_failure("quota-partition", || {
        anyhow::ensure!(counts[0] + counts[1] <= 100, "the sides create {counts:?} of 100 files");
        Ok(())
    });
}

#[test]
fn limits_survive_a_restart_with_and_without_a_checkpoint() {
    let mut cluster = start_with_project(1, 1);
    for limit in [10, 20] {
        set_limits(&mut cluster, PROJECT, None, Some(limit));
        for shard in cluster.get_all_shards().iter() {
            (limit == 20).then(|| cluster.write_checkpoint(shard));
            cluster.apply_fault(Fault::CutPower(shard.to_unreplicated_server()));
        }
        cluster.finish_scenario();
        assert_eq!(fill_directory(&mut cluster, &format!("/project/{limit}")), limit / 2);
    }
}

#[test]
fn failover_during_concurrent_creates_keeps_the_limit() {
    for seed in 1..=8 {
        let mut cluster = start_with_project(3, seed);
        set_limits(&mut cluster, PROJECT, None, Some(3000));
        let task = cluster.spawn_task(0, async |client| {
            join_all((0..8).map(|it| create_until_refused(&client, format!("/project/{it}")))).await
        });
        cluster.run_for(Duration::from_millis(60 * seed));
        assert!(!task.is_finished());
        cluster.apply_fault(Fault::KillServer(MetadataServerId(seed as u8 % 4)));
        let create_count: u64 = cluster.finish_task(&task).into_iter().sum();
        assert_eq!(create_count, 2995);
        assert_eq!(read_usage(&mut cluster, PROJECT).1, create_count + 5);
        assert_eq!(try_create(&mut cluster, "/project/last"), Err(Errno::EDQUOT.into()));
        cluster.finish_scenario();
    }
}

#[test]
fn shard_that_is_failing_over_keeps_the_budget_that_it_has_used() {
    let mut cluster = start_with_project(3, 1);
    set_limits(&mut cluster, PROJECT, Some(160 * MIB), None);
    let files = ["/project/2/file", "/project/0/file"].map(|path| {
        cluster.run_task(0, async move |client| {
            let file = client.create_and_open(path, 0o644).await.unwrap();
            file.truncate(MIB).await.unwrap();
            Rc::new(file)
        })
    });
    let mut truncate_file = |index: usize, size, fault: Option<Fault>| {
        let file = files[index].clone();
        fault.into_iter().for_each(|fault| cluster.apply_fault(fault));
        cluster.run_task(0, async move |_| file.truncate(size).await)
    };
    // It is within the budget, so no peer learns of it.
    truncate_file(1, 5 * MIB, None).unwrap();
    let fault = Some(Fault::KillServer(MetadataServerId(0)));
    assert_eq!(truncate_file(0, 156 * MIB, fault), Err(Errno::EDQUOT.into()));
    truncate_file(0, 155 * MIB, None).unwrap();
}

#[test]
fn allowance_of_buffered_writes_counts_after_a_failover_or_restart() {
    // A write of 1,000 bytes uses the allowance of the create.
    for (replica_count, byte_count, has_checkpoint) in
        [(1, 1000, false), (1, MIB, false), (1, MIB, true), (3, 1000, true), (3, MIB, false)]
    {
        let mut cluster = start_with_project(replica_count, 1);
        set_limits(&mut cluster, PROJECT, Some(100 * MIB), None);
        let [other, writer] = ["/project/0/other", "/project/0/file"].map(|path| {
            cluster.run_task(0, async move |client| {
                let file = client.create_and_open(path, 0o644).await.unwrap();
                if path.ends_with("other") {
                    // This gives the shard its budget.
                    file.truncate(1).await.unwrap();
                    file.truncate(0).await.unwrap();
                }
                Rc::new(file)
            })
        });
        cluster.run_task(0, async move |_| Rc::into_inner(other).unwrap().close().await.unwrap());
        let file = writer.clone();
        cluster.run_task(0, async move |_| file.write_at(byte_count - 1, b"x").await.unwrap());
        cluster.apply_fault(Fault::PauseClient(0));
        has_checkpoint.then(|| cluster.write_checkpoint(ShardId(0)));
        cluster.apply_fault(Fault::CutPower(MetadataServerId(0)));
        cluster.apply_fault(Fault::StartServer(MetadataServerId(0)));
        let extend_other = |cluster: &mut Cluster, size| {
            cluster.run_task(1, async move |client| {
                let file = client.open("/project/0/other", OpenOptions::WRITE).await.unwrap();
                file.truncate(size).await
            })
        };
        assert_eq!(extend_other(&mut cluster, 100 * MIB), Err(Errno::EDQUOT.into()));
        cluster.apply_fault(Fault::ResumeClient(0));
        cluster.run_task(0, async move |_| Rc::into_inner(writer).unwrap().close().await.unwrap());
        extend_other(&mut cluster, 100 * MIB - byte_count).unwrap();
        assert_eq!(read_usage(&mut cluster, PROJECT).0, 100 * MIB);
    }
}

/// In each, recalls ended the leases of one write before its allowance arrived. That needs exact timing.
#[test]
fn seeds_in_which_a_write_starved_for_its_allowance_pass() {
    for seed in [4_060_000_002_935, 5_065_000_002_985, 5_065_000_003_137, 5_060_000_002_483] {
        check_seeds(seed, 1, &[]);
    }
}

#[test]
fn expired_allowance_does_not_return_at_a_restart() {
    let (mut cluster, file) = pause_writer(true);
    cluster.run_for(5 * OPEN_LEASE_TERM);
    cluster.create_file("/flushes-the-log");
    let server = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
    cluster.apply_fault(Fault::KillServer(server));
    cluster.apply_fault(Fault::StartServer(server));
    try_create_sparse_file(&mut cluster, 999 * MIB).unwrap();
}

#[test]
fn shards_send_no_message_while_idle_or_below_their_ceilings() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, Some(1 << 40), Some(1_000_000));
    try_create(&mut cluster, "/project/0/first").unwrap();
    cluster.run_for(20 * SECOND);
    let count_messages = |cluster: &Cluster| {
        let count = |index| cluster.get_status(ShardId(index)).counters.quota_message_count;
        (0..4).map(count).sum::<u64>()
    };
    let message_count = count_messages(&cluster);
    assert!(message_count > 0);
    (0..100).for_each(|index| _ = cluster.create_file(&format!("/project/0/{index}")));
    cluster.run_for(60 * SECOND);
    assert_eq!(count_messages(&cluster), message_count);
}

#[test]
fn seeds_with_quotas_projects_and_immutable_inodes_pass() {
    let marks = ["quota_round_started", "quota_budget_revoked"];
    check_seeds(QUOTA_SEED_OFFSETS.start, 150, &marks);
    check_seeds(QUOTA_AND_ACL_SEED_OFFSETS.start, 50, &marks[..1]);
    check_seeds(FIRST_REPLICATED_SEED + QUOTA_SEED_OFFSETS.start, 30, &marks[..1]);
}

#[test]
fn file_seeds_with_a_byte_limit_pass() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED] {
        check_seeds(first_seed + QUOTA_SEED_OFFSETS.start, 25, &["write_got_edquot"]);
    }
}

#[test]
fn usage_stays_within_the_limit_beside_evictions_punches_and_snapshots() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED, FIRST_SNAPSHOT_SEED] {
        check_seeds(first_seed + STRICT_QUOTA_SEED_OFFSETS.start, 25, &["write_got_edquot"]);
    }
}

#[test]
fn usage_stays_within_the_limit_beside_restarts_and_access_control_lists() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED, FIRST_SNAPSHOT_SEED] {
        check_seeds(first_seed + QUOTA_RESTART_SEED_OFFSETS.start, 25, &["write_got_edquot"]);
    }
}

#[test]
fn listing_has_more_ids_than_one_page() {
    const USER_COUNT: u32 = 9000;
    let mut cluster = start_with_project(1, 1);
    cluster.run_task(0, async |client| {
        client.chmod("/project/0", 0o777).await.unwrap();
        for users in Vec::from_iter(1..=USER_COUNT).chunks(500) {
            let create_file = async |uid: &u32| {
                let user = client.with_credentials(Credentials::new(*uid, *uid, Vec::new()));
                user.create(format!("/project/0/{uid}"), 0o644).await.unwrap();
            };
            join_all(users.iter().map(create_file)).await;
        }
        let quotas = client.list_quotas().await.unwrap();
        assert_eq!(quotas.len() as u32, 2 * (USER_COUNT + 1) + 2);
        let inode_count: i64 = quotas.values().map(|quota| quota.usage.inode_count).sum();
        assert_eq!(inode_count, 3 * i64::from(USER_COUNT + 6));
    });
    cluster.finish_scenario();
}

#[test]
fn first_write_of_a_new_file_needs_no_request_and_open_files_pass_no_limit() {
    let mut cluster = start_with_project(1, 1);
    set_limits(&mut cluster, PROJECT, Some(8 * MIB), None);
    let create_file = |cluster: &mut Cluster, index: usize| {
        let path = format!("/project/0/{index}");
        cluster.run_task(0, async move |it| Rc::new(it.create_and_open(path, 0o644).await.unwrap()))
    };
    let write_file = |cluster: &mut Cluster, file: &Rc<varve_client::File>, length: usize| {
        let file = file.clone();
        cluster.run_task(0, async move |_| file.write_at(0, &vec![1; length]).await)
    };
    // This gives the shard its budget.
    let mut files = vec![create_file(&mut cluster, 0)];
    write_file(&mut cluster, &files[0], 100).unwrap();
    cluster.run_for(100 * MILLISECOND);
    files.push(create_file(&mut cluster, 1));
    let start_time = cluster.get_time();
    write_file(&mut cluster, &files[1], 100).unwrap();
    assert_eq!(cluster.get_time(), start_time);

    files.extend((2..200).map(|index| create_file(&mut cluster, index)));
    let results = Vec::from_iter(files.iter().map(|file| write_file(&mut cluster, file, 64 << 10)));
    assert!(results.iter().all(|it| it.as_ref().err().is_none_or(|it| *it == Errno::EDQUOT)));
    let written_count = results.iter().flatten().count();
    assert!((64..=128).contains(&written_count), "{written_count} files of 64 KiB");
}

#[test]
fn limit_that_is_reported_as_not_applied_is_never_set() {
    let mut unknown_count = 0;
    for event_count in 0.. {
        let mut cluster = start_with_project(1, 1);
        let task = cluster.spawn_task(0, async |client| {
            client.with_timeout(Duration::from_secs(1)).set_quota(PROJECT, None, Some(7)).await
        });
        if cluster.run_events(event_count, || task.is_finished()) {
            break;
        }
        let set_blocked = |cluster: &mut Cluster, is_blocked| {
            (0..4)
                .for_each(|it| cluster.set_blocked(Machine::Client(0), get_machine(it), is_blocked))
        };
        set_blocked(&mut cluster, true);
        let result = cluster.finish_task(&task);
        set_blocked(&mut cluster, false);
        cluster.run_for(Duration::from_secs(5));
        let quota = cluster.run_task(1, async |client| client.get_quota(PROJECT).await.unwrap());
        match result {
            Ok(()) => assert_eq!(quota.inode_limit.value, 7),
            Err(Error::OutcomeUnknown { .. }) => unknown_count += 1,
            Err(error) => assert_eq!(quota.inode_limit.value, 0, "{error} at event {event_count}"),
        }
    }
    assert!(unknown_count > 0);
}
