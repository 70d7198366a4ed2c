//! Punches and allocations that a failure or another client's write interrupts.

use std::rc::Rc;
use std::time::Duration;

use varve_client::{Client, ExtentKind, File, OpenOptions};
use varve_cluster::testing::expect_failure;
use varve_maintenance::{run_repair_worker, run_seal_worker};
use varve_proto::{
    AttributeChanges, DataServerId, Errno, MAX_INLINE_FILE_BYTES, Node, STRIPE_UNIT_BYTES, Sharing,
    Space, TimeChange,
};
use varve_sim::{
    Cluster, DataFault, FIRST_FILE_SEED, FIRST_INLINE_SEED, FIRST_MIRROR_SEED, FIRST_SNAPSHOT_SEED,
    Fault, Machine, PUNCH_SEED_OFFSETS, SimulatedShardAccess,
};

use crate::file_support::{
    check_seeds, create_config, create_shared_file, open_on_both_clients, open_shared_file,
    read_bytes, read_data_state, run_with_workers,
};
use crate::support::{MILLISECOND, SECOND, Script};

const FILE_BYTES: u64 = 3 * STRIPE_UNIT_BYTES;
const HOLE: std::ops::Range<u64> = 8192..FILE_BYTES - 8192;

#[test]
fn punch_and_allocation_survive_a_power_loss_and_keep_a_concurrent_write() {
    for seed in 0..60 {
        let mut cluster = Cluster::start_cluster(create_config(seed, 3, 2));
        cluster.run_task(0, async |client| {
            let file = client.create_and_open("/file", 0o666).await.unwrap();
            file.write_at(0, &vec![1; FILE_BYTES as usize]).await.unwrap();
            file.close().await.unwrap();
        });
        let [file, other_file] = open_on_both_clients(&mut cluster);
        let mut random = fastrand::Rng::with_seed(seed);
        let crash = DataFault::Crash { loses_power: true, downtime: random.u32(1..9) * SECOND };

        let writer = file.clone();
        let punch = cluster.spawn_task(0, async move |_| writer.punch_hole(HOLE).await);
        cluster.run_for(Duration::from_micros(random.u64(..30_000)));
        cluster.apply_fault(Fault::DataServer(DataServerId(random.u16(..3)), crash));
        cluster.finish_task(&punch).unwrap();
        let reader = file.clone();
        cluster.run_task(0, async move |_| {
            assert_eq!(reader.find_extent(0, ExtentKind::Hole).await, Ok(Some(HOLE.start)));
            let end = reader.find_extent(HOLE.start, ExtentKind::Data).await;
            assert_eq!(end, Ok(Some(HOLE.end)), "seed {seed}");
        });

        let offset = random.u64(HOLE);
        let allocation = cluster.spawn_task(0, async move |_| file.allocate(HOLE).await);
        cluster.run_for(Duration::from_micros(random.u64(..5000)));
        let writer = other_file.clone();
        cluster.run_task(1, async move |_| writer.write_at(offset, &[2]).await).unwrap();
        cluster.finish_task(&allocation).unwrap();
        let mut expected = vec![1; FILE_BYTES as usize];
        expected[HOLE.start as usize..HOLE.end as usize].fill(0);
        expected[offset as usize] = 2;
        let bytes = cluster.run_task(1, async move |_| other_file.read_at(0, 1 << 30).await);
        assert!(bytes.unwrap() == expected, "seed {seed}");
    }
}

#[test]
fn punch_of_many_extents_is_atomic_within_a_unit() {
    const UNIT_BYTES: usize = STRIPE_UNIT_BYTES as usize;
    for seed in 0..20 {
        let mut cluster = Cluster::start_cluster(create_config(seed, 3, 2));
        cluster.run_task(0, async |client| {
            let file = client.create_and_open("/file", 0o666).await.unwrap();
            for offset in (0..FILE_BYTES).step_by(8192) {
                file.write_at(offset, &[1; 4096]).await.unwrap();
            }
            file.close().await.unwrap();
        });
        let [file, other_file] = open_on_both_clients(&mut cluster);
        // The punch is paused after it has returned the lease, and before it learns of that.
        let server = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
        let (source, destination) = (Machine::Server(server), Machine::Client(0));
        let latency = 50 * MILLISECOND;
        cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
        let puncher = file.clone();
        let punch = cluster.spawn_task(0, async move |_| puncher.punch_hole(0..FILE_BYTES).await);
        while read_data_state(&mut cluster, &other_file).lease.sharing == Sharing::None {
            cluster.run_for(MILLISECOND);
        }
        cluster.run_for(Duration::from_millis(20 * seed));
        let writer = other_file.clone();
        let write =
            cluster.spawn_task(1, async move |_| writer.write_at(0, &vec![2; UNIT_BYTES]).await);
        while !write.is_finished()
            && matches!(
                read_data_state(&mut cluster, &other_file).lease.sharing,
                Sharing::Exclusive(_)
            )
        {
            cluster.run_for(MILLISECOND);
        }
        cluster.apply_fault(Fault::PauseClient(0));
        cluster.run_until(5 * SECOND, |_| write.is_finished());
        cluster.apply_fault(Fault::ResumeClient(0));
        cluster.finish_task(&write).unwrap();
        cluster.finish_task(&punch).unwrap();
        let bytes =
            cluster.run_task(1, async move |_| other_file.read_at(0, 1 << 30).await).unwrap();
        let (first_unit, other_units) = bytes.split_at(UNIT_BYTES);
        assert!([0, 2].iter().any(|value| first_unit.iter().all(|it| it == value)), "seed {seed}");
        assert!(other_units.iter().all(|it| *it == 0), "seed {seed}");
    }
}

/// Client 0 writes the first blocks of a sparse `/file`, while client 1 reads each.
fn write_followed_sparse_file(cluster: &mut Cluster) -> [Rc<File>; 2] {
    let handle = cluster.create_file("/file");
    cluster
        .run_task(0, async move |client| client.truncate_file(handle, FILE_BYTES).await.unwrap());
    let files = open_on_both_clients(cluster);
    for offset in (0..HOLE.start).step_by(1024) {
        let [writer, reader] = files.clone();
        cluster.run_task(0, async move |_| writer.write_at(offset, &[1; 1024]).await.unwrap());
        cluster.run_task(1, async move |_| reader.read_at(offset, 1024).await.unwrap());
    }
    assert!(read_data_state(cluster, &files[0]).lease.sharing.is_shared());
    cluster.run_for(5 * SECOND);
    files
}

#[test]
fn holes_are_found_after_write_sharing_and_beside_changes_of_the_times() {
    let mut cluster = Cluster::start_cluster(create_config(1, 3, 2));
    let [_, file] = write_followed_sparse_file(&mut cluster);
    let node = Node::File(file.get_handle());
    cluster.run_task(0, async |client| client.stat("/file").await.unwrap());
    let changes = AttributeChanges { modify_time: Some(TimeChange::Now), ..Default::default() };
    let task = cluster.spawn_task(0, async move |client| {
        for _ in 0..50 {
            client.set_attributes_of(node, changes).await.unwrap();
        }
    });
    while !task.is_finished() {
        let file = file.clone();
        let offset =
            cluster.run_task(1, async move |_| file.find_extent(0, ExtentKind::Hole).await);
        assert_eq!(offset, Ok(Some(HOLE.start)));
    }
}

#[test]
fn repair_worker_counts_the_holes_after_write_sharing() {
    let mut cluster = Cluster::start_cluster(create_config(1, 3, 2));
    let [file, _] = write_followed_sparse_file(&mut cluster);
    let shard = Rc::new(SimulatedShardAccess::new(file.get_handle().inode.get_owner_shard()));
    let worker_shard = shard.clone();
    cluster.run_task(0, async |client| client.stat("/file").await.unwrap());
    cluster.spawn_task(1, async move |client| {
        run_repair_worker(&client.with_timeout(None), &*worker_shard, 600 * SECOND).await
    });
    run_with_workers(&mut cluster, &shard, 120 * SECOND);
    let attributes = cluster.run_task(0, async |client| client.stat("/file").await.unwrap());
    assert_eq!(attributes.hole_bytes, FILE_BYTES - HOLE.start);
}

#[test]
fn snapshot_during_a_refused_allocation_has_none_of_it() {
    const SERVER: DataServerId = DataServerId(0);
    let (mut cluster, [file, _]) = open_shared_file();
    let inode = file.get_handle().inode;
    let shard = Rc::new(SimulatedShardAccess::new(inode.get_owner_shard()));
    let worker_shard = shard.clone();
    cluster.spawn_task(1, async move |client| run_seal_worker(&client, &*worker_shard).await);
    let free = Space { bytes: 100 << 20, object_count: 100 };
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFreeSpace(Some(free))));
    let writer = file.clone();
    let allocation = cluster.spawn_task(0, async move |_| writer.allocate(0..1 << 30).await);
    let read_size = async move |client: Client| client.get_file_state(inode, 0).await.unwrap().size;
    while cluster.run_task(1, read_size) == 5 {
        cluster.run_for(MILLISECOND);
    }
    // The allocation waits for the data server until the snapshot's cut.
    let (source, destination) = (Machine::Client(0), Machine::DataServer(SERVER));
    let block_link = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    cluster.apply_fault(block_link(true));
    let snapshot = cluster.spawn_task(1, async |client| {
        client.create_snapshot(&"first".parse().unwrap()).await.unwrap()
    });
    run_with_workers(&mut cluster, &shard, 2 * SECOND);
    assert!(!allocation.is_finished() && !snapshot.is_finished());
    cluster.apply_fault(block_link(false));
    run_with_workers(&mut cluster, &shard, 30 * SECOND);
    assert_eq!(cluster.finish_task(&allocation), Err(Errno::ENOSPC.into()));
    cluster.finish_task(&snapshot);
    cluster.run_task(0, async move |client| {
        assert_eq!(file.read_at(0, 100).await.unwrap(), b"first"[..]);
        file.write_at(0, b"later bytes").await.unwrap();
        let client = client.open_snapshot(&"first".parse().unwrap()).await.unwrap();
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        assert_eq!(file.read_at(0, 100).await.unwrap(), b"first"[..]);
    });
}

#[test]
fn followed_inline_file_needs_no_data_server() {
    let mut config = create_config(1, 2, 2);
    config.inline_file_bytes = MAX_INLINE_FILE_BYTES;
    let (mut cluster, files) = create_shared_file(Cluster::start_cluster(config));
    for index in 0..2 {
        let crash = DataFault::Crash { loses_power: false, downtime: 1000 * SECOND };
        cluster.apply_fault(Fault::DataServer(DataServerId(index), crash));
    }
    cluster.run_for(SECOND);
    let start_time = cluster.get_time();
    for count in 1..=5 {
        let writer = files[0].clone();
        cluster.run_task(0, async move |_| writer.append(b"x").await.unwrap());
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"firstxxxxx"[..5 + count]);
    }
    assert!(cluster.get_time() - start_time < 100 * SECOND);
}

#[test]
fn small_file_that_a_truncation_has_extended_needs_no_data_server() {
    let mut config = create_config(1, 1, 1);
    config.inline_file_bytes = MAX_INLINE_FILE_BYTES;
    let mut cluster = Cluster::start_cluster(config);
    let crash = DataFault::Crash { loses_power: false, downtime: 1000 * SECOND };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), crash));
    let write = cluster.spawn_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await?;
        file.truncate(4096).await?;
        file.write_at(0, b"x").await?;
        file.close().await
    });
    expect_failure("files-46", || {
        anyhow::ensure!(cluster.run_until(20 * SECOND, |_| write.is_finished()), "the write waits");
        Ok(cluster.finish_task(&write)?)
    });
}

#[test]
fn seeds_with_punches_pass() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED, FIRST_SNAPSHOT_SEED] {
        check_seeds(first_seed + PUNCH_SEED_OFFSETS.start, 40, &[]);
    }
}
