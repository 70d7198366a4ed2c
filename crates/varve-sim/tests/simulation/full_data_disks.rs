//! Data disks that fill up while clients buffer writes.

use std::rc::Rc;

use varve_client::{File, OpenOptions};
use varve_proto::{DataServerId, Errno, QuotaId, STRIPE_UNIT_BYTES, Sharing, Space};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::{
    OPEN_LEASE_TERM, create_config, open_on_both_clients, open_shared_file, read_data_state,
    start_with_short_open_lease_term,
};
use crate::support::{MILLISECOND, SECOND};

const SERVER: DataServerId = DataServerId(0);
const LOG_SIZE: u64 = 64 << 10;
const FIRST_UNIT_REST: usize = (STRIPE_UNIT_BYTES - LOG_SIZE) as usize;

fn start_cluster(seed: u64, data_server_count: u16, free: Space) -> Cluster {
    let data_replica_count = data_server_count.min(2) as u8;
    let mut cluster =
        Cluster::start_cluster(create_config(seed, data_server_count, data_replica_count));
    for server in (0..data_server_count).map(DataServerId) {
        cluster.apply_fault(Fault::DataServer(server, DataFault::SetFreeSpace(Some(free))));
    }
    cluster
}

fn restart_server(cluster: &mut Cluster, server: DataServerId, downtime: std::time::Duration) {
    cluster
        .apply_fault(Fault::DataServer(server, DataFault::Crash { loses_power: false, downtime }));
}

/// Writes at random offsets of `file` until a write fails. Returns the contents, and whether one did.
async fn write_randomly(file: &File, random: &mut fastrand::Rng) -> (Vec<u8>, bool) {
    let mut contents = Vec::new();
    for _ in 0..random.u32(1..30) {
        let offset = contents.len() + [0, 0, 1, 5000, 700_000][random.usize(..5)];
        let data = vec![random.u8(1..); [1, 3000, 40_000][random.usize(..3)]];
        if let Err(error) = file.write_at(offset as u64, &data).await {
            assert_eq!(error, Errno::ENOSPC);
            return (contents, true);
        }
        contents.resize(offset, 0);
        contents.extend(data);
    }
    (contents, false)
}

#[test]
fn close_never_lacks_space_while_clients_fill_disks_that_restart() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let server_count = random.u16(1..=3);
        let free =
            Space { bytes: 3 * STRIPE_UNIT_BYTES, object_count: [20, 1000][random.usize(..2)] };
        let mut cluster = start_cluster(seed, server_count, free);
        let tasks = [0, 1, 2, 3, 4, 5].map(|index| {
            let mut random = random.fork();
            cluster.spawn_task(index % 2, async move |client| {
                // The files are created first, since a full disk gets no new ones.
                let mut files = Vec::new();
                for number in 0..12 {
                    let path = format!("/{index}-{number}");
                    files.push((client.create_and_open(&path, 0o644).await.unwrap(), path));
                }
                let mut has_failed = false;
                for (file, path) in files {
                    let (expected, is_full) = write_randomly(&file, &mut random).await;
                    has_failed |= is_full;
                    assert_eq!(file.close().await, Ok(()), "seed {seed}: {path}");
                    let file = client.open(&path, OpenOptions::READ).await.unwrap();
                    let actual = file.read_at(0, expected.len() + 1).await.unwrap();
                    assert!(actual == expected, "seed {seed}: {path} has other contents");
                }
                has_failed
            })
        });
        for _ in 0..10 {
            cluster.run_for(random.u32(..60) * MILLISECOND);
            restart_server(&mut cluster, DataServerId(random.u16(..server_count)), MILLISECOND);
        }
        let failures = tasks.map(|task| cluster.finish_task(&task));
        assert!(failures.contains(&true), "seed {seed}: no disk was filled");
    }
}

#[test]
fn restarted_server_keeps_the_space_of_a_client_that_has_not_reconnected() {
    let mut cluster =
        start_cluster(1, 1, Space { bytes: 8 * STRIPE_UNIT_BYTES, object_count: 100 });
    let data = [7; 100_000];
    let file = cluster.run_task(0, async move |client| {
        let file = client.create_and_open("/buffered", 0o644).await.unwrap();
        file.write_at(0, &data).await.unwrap();
        Rc::new(file)
    });
    let set_link_blocked = |is_blocked| Fault::SetLinkBlocked {
        source: Machine::Client(0),
        destination: Machine::DataServer(SERVER),
        is_blocked,
    };
    cluster.apply_fault(set_link_blocked(true));
    // The outage outlasts the client's grant.
    restart_server(&mut cluster, SERVER, 100 * SECOND);
    cluster.run_for(101 * SECOND);
    cluster.run_task(1, async |client| {
        let file = client.create_and_open("/filler", 0o644).await.unwrap();
        for length in [100_000, 4096] {
            while file.append(&vec![1; length]).await.is_ok() {}
        }
        assert_eq!(file.append(&[1; 4096]).await.unwrap_err(), Errno::ENOSPC);
    });
    cluster.apply_fault(set_link_blocked(false));
    cluster.run_task(0, async move |_| file.sync().await.unwrap());
    cluster.run_task(1, async move |client| {
        let file = client.open("/buffered", OpenOptions::READ).await.unwrap();
        assert!(file.read_at(0, data.len() + 1).await.unwrap() == data[..]);
    });
}

#[test]
fn buffered_write_waits_for_space_that_another_program_has_taken() {
    let (mut cluster, [file, other_file]) = open_shared_file();
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFull(true)));
    let file = cluster.run_task(0, async move |_| {
        file.write_at(4096, b"kept").await.unwrap();
        assert_eq!(file.sync().await.unwrap_err(), Errno::ENOSPC);
        file
    });
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFull(false)));
    cluster.run_task(0, async move |_| file.sync().await.unwrap());
    let actual = cluster.run_task(1, async move |_| other_file.read_at(4096, 10).await.unwrap());
    assert_eq!(actual, b"kept"[..]);
}

#[test]
fn shared_write_that_one_copy_has_no_space_for_changes_nothing() {
    for full_server in [0, 1].map(DataServerId) {
        let mut cluster = start_cluster(1, 2, Space { bytes: 1 << 30, object_count: 1000 });
        let free = Space { bytes: 2 * STRIPE_UNIT_BYTES + 500_000, object_count: 1000 };
        cluster.apply_fault(Fault::DataServer(full_server, DataFault::SetFreeSpace(Some(free))));
        cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
        let files = open_on_both_clients(&mut cluster);
        const LENGTH: usize = 128 << 10;
        let is_refused = |index: &usize| {
            let (file, offset) = (files[index % 2].clone(), (index * LENGTH) as u64);
            let result = cluster
                .run_task(index % 2, async move |_| file.write_at(offset, &[1; LENGTH]).await);
            result.inspect_err(|error| assert_eq!(*error, Errno::ENOSPC)).is_err()
        };
        let write_count = (0..).find(is_refused).unwrap();
        cluster.run_for(5 * SECOND);
        let state = cluster.run_task(0, async |client| {
            let inode = client.stat("/file").await.unwrap().node.get_inode();
            client.get_file_state(inode, 0).await.unwrap()
        });
        let data = state.data.unwrap();
        assert!(!data.lease.sharing.is_shared() && data.removed_copies.is_empty(), "{data:?}");
        assert_eq!(state.size, (write_count * LENGTH) as u64);
    }
}

#[test]
fn write_through_that_one_copy_has_no_space_for_changes_nothing() {
    for full_server in [0, 1].map(DataServerId) {
        let mut cluster = start_cluster(1, 2, Space { bytes: 1 << 30, object_count: 1000 });
        const HOLE_LENGTH: usize = 512 << 10;
        cluster.run_task(0, async |client| {
            let file = client.create_and_open("/file", 0o666).await.unwrap();
            file.write_at(HOLE_LENGTH as u64, b"synced").await.unwrap();
            file.close().await.unwrap();
        });
        let free = Space { bytes: 0, object_count: 1000 };
        // Each repetition takes the space that client 0 has returned from its grant.
        for _ in 0..3 {
            cluster
                .apply_fault(Fault::DataServer(full_server, DataFault::SetFreeSpace(Some(free))));
            cluster.run_for(3 * SECOND);
        }
        // Client 1 has no grant, so it writes through under its exclusive lease.
        let _refused_file = cluster.run_task(1, async |client| {
            let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
            assert_eq!(file.write_at(0, &[1; 100_000]).await.unwrap_err(), Errno::ENOSPC);
            Rc::new(file)
        });
        cluster.run_task(0, async |client| {
            let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
            file.write_at(HOLE_LENGTH as u64, b"shared").await.unwrap();
            let state = client.get_file_state(file.get_handle().inode, 0).await.unwrap();
            assert_eq!(state.data.unwrap().layout.stripes[0].list_in_sync_copies().count(), 2);
            let hole = file.read_at(0, HOLE_LENGTH).await.unwrap();
            assert!(hole == vec![0; HOLE_LENGTH], "the refused write is visible");
        });
    }
}

#[test]
fn first_write_that_waits_for_a_stopped_server_uses_space_that_another_regains() {
    let mut cluster = Cluster::start_cluster(create_config(1, 2, 1));
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFreeSpace(Some(Space::ZERO))));
    restart_server(&mut cluster, DataServerId(1), 1000 * SECOND);
    let write = cluster.spawn_task(0, async |client| {
        let file = client.with_timeout(None).create_and_open("/file", 0o644).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.sync().await.unwrap();
        file.read_at(0, 10).await.unwrap()
    });
    assert!(!cluster.run_until(10 * SECOND, |_| write.is_finished()));
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFreeSpace(None)));
    assert!(cluster.run_until(2 * SECOND, |_| write.is_finished()));
    assert_eq!(cluster.finish_task(&write), b"first"[..]);
}

#[test]
fn restarts_do_not_increase_the_withheld_space() {
    let free = Space { bytes: 1 << 30, object_count: 1 << 20 };
    let mut cluster = start_cluster(1, 1, free);
    let _file = cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o644).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file
    });
    let mut withheld_sizes = Vec::new();
    for index in 0..12 {
        cluster.run_task(1, async move |client| {
            let file = client.create_and_open(format!("/{index}"), 0o644).await.unwrap();
            file.write_at(0, b"first").await.unwrap();
            file.close().await.unwrap();
            client.close().await;
        });
        cluster.apply_fault(Fault::RestartClient(1));
        restart_server(&mut cluster, SERVER, MILLISECOND);
        cluster.run_for(2 * SECOND);
        let statuses = cluster.run_task(0, async |client| client.get_data_server_statuses().await);
        withheld_sizes.push(statuses[0].as_ref().unwrap().granted_space.bytes);
    }
    assert!(withheld_sizes[11] <= withheld_sizes[1], "{withheld_sizes:?}");
}

/// Returns a write-shared file of two stripes with `LOG_SIZE` bytes, and the server of its first
/// stripe, whose disk another program has filled.
fn open_log_with_full_first_stripe(seed: u64) -> (Cluster, [Rc<File>; 2], DataServerId) {
    fill_first_stripe_of_log(Cluster::start_cluster(create_config(seed, 2, 1)))
}

fn fill_first_stripe_of_log(mut cluster: Cluster) -> (Cluster, [Rc<File>; 2], DataServerId) {
    cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
    let files = open_on_both_clients(&mut cluster);
    for index in [0, 1, 0, 1] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.append(&[1; 16 << 10]).await.unwrap());
    }
    let data = read_data_state(&mut cluster, &files[0]);
    assert_eq!(data.lease.sharing, Sharing::SharedAppend);
    let server = data.layout.stripes[0].get_primary().server;
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
    // The first writer learns of the full disk only after the second has reserved its range.
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetDiskLatency(100 * MILLISECOND)));
    (cluster, files, server)
}

#[test]
fn shared_write_without_space_leaves_no_hole_before_a_later_append() {
    for (seed, is_append) in (1..=6).map(|seed| (seed, seed % 2 == 0)) {
        let (mut cluster, files, full_server) = open_log_with_full_first_stripe(seed);
        let [first_file, second_file] = files.clone();
        let first_write = cluster.spawn_task(0, async move |_| match is_append {
            true => first_file.append(&[2; FIRST_UNIT_REST]).await.map(drop),
            false => first_file.write_at(LOG_SIZE, &[2; FIRST_UNIT_REST]).await,
        });
        cluster.run_for(50 * MILLISECOND);
        let offset = cluster.run_task(1, async move |_| second_file.append(b"end").await.unwrap());
        assert_eq!(offset, STRIPE_UNIT_BYTES);
        cluster.run_for(10 * SECOND);
        cluster.apply_fault(Fault::DataServer(full_server, DataFault::SetFull(false)));
        let result = cluster.finish_task(&first_write);
        let bytes = cluster.run_task(1, async move |_| files[1].read_at(0, 2 << 20).await.unwrap());
        assert!(!bytes.contains(&0), "seed {seed}: {result:?} has left a hole");
        assert_eq!(result, Ok(()));
    }
}

#[test]
fn read_ends_while_a_shared_append_lacks_space() {
    let (mut cluster, files, full_server) =
        fill_first_stripe_of_log(start_with_short_open_lease_term(2, 1));
    let [first_file, second_file] = files.clone();
    let append =
        cluster.spawn_task(0, async move |_| first_file.append(&[2; FIRST_UNIT_REST]).await);
    cluster.run_for(50 * MILLISECOND);
    cluster.run_task(1, async move |_| second_file.append(b"end").await.unwrap());
    let reader = files[1].clone();
    let read = cluster.spawn_task(1, async move |_| reader.read_at(0, 2 << 20).await);
    assert!(!cluster.run_until(OPEN_LEASE_TERM, |_| read.is_finished()));
    assert!(cluster.run_until(10 * SECOND, |_| read.is_finished()));
    assert_eq!(cluster.finish_task(&read), Err(Errno::ENOSPC.into()));

    cluster.apply_fault(Fault::DataServer(full_server, DataFault::SetFull(false)));
    assert_eq!(cluster.finish_task(&append), Ok(LOG_SIZE));
    let bytes = cluster.run_task(1, async move |_| files[1].read_at(0, 2 << 20).await.unwrap());
    assert!(bytes.ends_with(b"end") && !bytes.contains(&0));
}

#[test]
fn concurrent_shared_appends_without_space_are_all_refused() {
    let (mut cluster, files, full_server) = open_log_with_full_first_stripe(1);
    let appends = [0, 1].map(|index| {
        let file = files[index].clone();
        cluster.spawn_task(index, async move |_| file.append(&[2; 100_000]).await.unwrap_err())
    });
    assert_eq!(appends.map(|task| cluster.finish_task(&task)), [Errno::ENOSPC; 2]);
    cluster.apply_fault(Fault::DataServer(full_server, DataFault::SetFull(false)));
    let offset = cluster.run_task(1, async move |_| files[1].append(b"end").await.unwrap());
    assert_eq!(offset, LOG_SIZE);
}

/// The append takes the exclusive lease, and must keep it until it has its allowance.
#[test]
fn append_to_a_full_disk_returns_beside_a_reader_under_a_byte_limit() {
    for seed in 0..40 {
        let (mut cluster, [writer, reader], server) = open_log_with_full_first_stripe(seed);
        cluster.apply_fault(Fault::DataServer(server, DataFault::SetDiskLatency(MILLISECOND)));
        cluster.run_task(0, async |client| {
            client.set_quota(QuotaId::User(0), Some(1 << 30), None).await.unwrap()
        });
        cluster.run_for(2 * SECOND);
        let (reader, deadline) = (Rc::new(reader), cluster.get_time() + 3600 * SECOND);
        let start_read = |cluster: &mut Cluster| {
            let reader = reader.clone();
            (cluster.get_time(), cluster.spawn_task(1, async move |_| reader.read_at(0, 1).await))
        };
        let (mut start_time, mut read) = start_read(&mut cluster);
        let append = cluster.spawn_task(0, async move |_| writer.append(&[2; 100_000]).await);
        while !append.is_finished() {
            assert!(cluster.run_event(deadline), "seed {seed}: the append did not return");
            if read.is_finished() {
                // A cached read takes no simulated time, so a loop of them would stop the clock.
                if cluster.get_time() == start_time {
                    cluster.run_for(MILLISECOND / 100);
                }
                (start_time, read) = start_read(&mut cluster);
            }
        }
        let result = cluster.finish_task(&append);
        // The disk's reports of free space are sometimes outdated, which lets the append be buffered.
        let expected = [Err(Errno::ENOSPC.into()), Ok(LOG_SIZE)];
        assert!(expected.contains(&result), "seed {seed}: {result:?}");
    }
}
