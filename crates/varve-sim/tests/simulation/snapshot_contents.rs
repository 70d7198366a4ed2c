//! The contents of files in snapshots.

use std::cell::Cell;
use std::rc::Rc;

use varve_client::{DiffPaths, Error, ExtentKind, File, OpenOptions};
use varve_cluster::testing::expect_failure;
use varve_maintenance::{ShardAccess, run_reclaim_worker, run_seal_worker};
use varve_proto::{
    AttributeChanges, ClientId, CloneMethod, CopyChange, DISK_VERSION, DataChange, DataServerId,
    Errno, Node, STRIPE_UNIT_BYTES, Space,
};
use varve_sim::{Cluster, DataFault, FIRST_SNAPSHOT_SEED, Fault, Machine, SimulatedShardAccess};

use crate::file_support::*;
use crate::support::{MILLISECOND, SECOND};

const SERVER: DataServerId = DataServerId(0);
const UNIT_BYTES: usize = STRIPE_UNIT_BYTES as usize;
static OLD_BYTES: [u8; 300_000] = [1; 300_000];

#[test]
fn quick_snapshot_seeds_pass() {
    let marks = [
        "copied_clone_adopted",
        "late_writes_joined_snapshot",
        "linked_clone_adopted",
        "linked_clone_trimmed",
        "partial_clone_adopted",
        "snapshot_passed_unresponsive_holder",
        "snapshot_read_again",
        "unlinked_file_retained",
    ];
    check_seeds(FIRST_SNAPSHOT_SEED, 200, &marks);
}

/// By default one data server, and the workers on client 2.
struct Fixture {
    cluster: Cluster,
    shards: Vec<Rc<SimulatedShardAccess>>,
    /// `/file` on client 0, which has synced `OLD_BYTES` and keeps its exclusive lease.
    file: Rc<File>,
    shared_files: Vec<Rc<File>>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_copy_count(1)
    }

    /// Each copy has a data server.
    fn with_copy_count(copy_count: u8) -> Self {
        Self::with_format(copy_count, DISK_VERSION)
    }

    fn with_format(copy_count: u8, active_version: u32) -> Self {
        let mut config = create_config(1, copy_count.into(), copy_count);
        config.active_version = active_version;
        config.settings.open_lease_term = OPEN_LEASE_TERM;
        config.settings.checkpoint_interval = SECOND;
        config.client_options.resize(3, Default::default());
        let mut cluster = Cluster::start_cluster(config);
        let ids = cluster.get_all_shards();
        let shards = Vec::from_iter(ids.iter().map(|id| Rc::new(SimulatedShardAccess::new(id))));
        for shard in shards.clone() {
            cluster.spawn_task(2, async move |client| {
                futures::join!(
                    run_seal_worker(&client, &*shard),
                    run_reclaim_worker(&client, &*shard)
                )
            });
        }
        let file = cluster.run_task(0, async |client| {
            let file = client.create_and_open("/file", 0o666).await.unwrap();
            file.write_at(0, &OLD_BYTES).await.unwrap();
            file.sync().await.unwrap();
            Rc::new(file)
        });
        Self { cluster, shards, file, shared_files: Vec::new() }
    }

    fn wait_until(&mut self, is_done: impl Fn(&Cluster) -> bool) {
        let deadline = self.cluster.get_time() + 10 * OPEN_LEASE_TERM;
        while !is_done(&self.cluster) {
            assert!(self.cluster.get_time() < deadline, "timed out");
            self.shards.iter().for_each(|shard| shard.serve_calls(&mut self.cluster));
            self.cluster.spawn_task(2, async |_| ());
            self.cluster.run_for(10 * MILLISECOND);
        }
    }

    fn create_snapshot(&mut self, name: &'static str) {
        let task = self.cluster.spawn_task(1, async move |client| {
            client.create_snapshot(&name.parse().unwrap()).await.unwrap()
        });
        self.wait_until(|_| task.is_finished());
    }

    fn delete_snapshot(&mut self, name: &'static str) {
        self.cluster.run_task(1, async move |client| {
            client.delete_snapshot(&name.parse().unwrap()).await.unwrap()
        });
    }

    /// Reads `/file` in the snapshot `name`, or without one in the live namespace.
    fn read_file(&mut self, name: Option<&'static str>) -> Vec<u8> {
        self.cluster.run_task(1, async move |mut client| {
            if let Some(name) = name {
                client = client.open_snapshot(&name.parse().unwrap()).await.unwrap();
            }
            let file = client.open("/file", OpenOptions::READ).await.unwrap();
            file.read_at(0, 32 * UNIT_BYTES).await.unwrap().into()
        })
    }

    fn write_file(&mut self, offset: usize, bytes: &[u8]) -> Result<(), Error> {
        let (file, bytes) = (self.file.clone(), bytes.to_vec());
        self.cluster.run_task(0, async move |_| file.write_at(offset as u64, &bytes).await)
    }

    /// Counts what `varve status` reports as files that lack a copy.
    fn count_degraded_files(&mut self) -> usize {
        let deadline = self.cluster.get_time() + 2 * SECOND;
        self.wait_until(|cluster| cluster.get_time() >= deadline);
        let entries = self.shards.iter().flat_map(|it| it.scan_queue(None, usize::MAX).unwrap());
        entries.filter(|(_, reason)| reason.is_degraded()).count()
    }

    /// Makes the file write-shared.
    fn share_file(&mut self) {
        let files = open_on_both_clients(&mut self.cluster);
        for index in [0, 1, 0, 1] {
            let file = files[index].clone();
            self.cluster.run_task(index, async move |_| {
                file.write_at(0, b"shared").await.unwrap();
                file.sync().await.unwrap();
            });
        }
        self.shared_files = files.into();
    }

    fn truncate_file(&mut self, size: u64) -> Result<(), Error> {
        let file = self.file.clone();
        self.cluster.run_task(0, async move |_| file.truncate(size).await)
    }
}

fn count_objects(cluster: &Cluster) -> usize {
    cluster.get_data_disk(SERVER).list_files().len()
}

#[test]
fn snapshot_has_a_buffered_append_and_later_appends_need_no_clone() {
    let mut fixture = Fixture::new();
    fixture.write_file(OLD_BYTES.len(), b"early").unwrap();
    fixture.create_snapshot("first");
    fixture.write_file(OLD_BYTES.len() + 5, b"late").unwrap();
    assert!(fixture.read_file(None) == [&OLD_BYTES[..], b"earlylate"].concat());
    assert!(fixture.read_file(Some("first")) == [&OLD_BYTES[..], b"early"].concat());
    assert_eq!(count_objects(&fixture.cluster), 1);
}

#[test]
fn change_whose_clone_lacks_space_is_refused_but_a_truncation_to_0_needs_none() {
    let mut fixture = Fixture::new();
    fixture.create_snapshot("first");
    let free = Space { bytes: 100_000, object_count: 100 };
    // Each repetition takes the space that client 0 has returned from its grant.
    for _ in 0..3 {
        fixture.cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFreeSpace(Some(free))));
        fixture.cluster.run_for(3 * SECOND);
    }
    assert_eq!(fixture.write_file(0, b"new").unwrap_err(), Errno::ENOSPC);
    assert_eq!(fixture.truncate_file(1).unwrap_err(), Errno::ENOSPC);
    assert!(fixture.read_file(None) == OLD_BYTES);
    fixture.truncate_file(0).unwrap();
    fixture.write_file(0, b"new").unwrap();
    assert_eq!(fixture.read_file(None), b"new");
    assert!(fixture.read_file(Some("first")) == OLD_BYTES);
}

fn read_used_bytes(cluster: &Cluster) -> usize {
    cluster.get_data_disk(SERVER).get_used_space().bytes as usize
}

#[test]
fn truncation_to_0_frees_the_bytes_that_were_appended_after_the_snapshot() {
    let mut fixture = Fixture::new();
    fixture.create_snapshot("first");
    fixture.write_file(OLD_BYTES.len(), &vec![2; 4 * UNIT_BYTES]).unwrap();
    fixture.truncate_file(0).unwrap();
    fixture.wait_until(|cluster| read_used_bytes(cluster) < UNIT_BYTES);
    assert!(fixture.read_file(Some("first")) == OLD_BYTES);
}

/// Expects that the issue `issue_id` keeps more than `OLD_BYTES`, which the snapshot `first` has.
fn expect_retained_space(mut fixture: Fixture, issue_id: &str) {
    let deadline = fixture.cluster.get_time() + 9 * OPEN_LEASE_TERM;
    fixture.wait_until(|cluster| cluster.get_time() >= deadline);
    assert!(fixture.read_file(Some("first")) == OLD_BYTES);
    let used_bytes = read_used_bytes(&fixture.cluster);
    expect_failure(issue_id, || {
        anyhow::ensure!(used_bytes < UNIT_BYTES, "the data server has {used_bytes} bytes");
        Ok(())
    });
}

#[test]
fn deleted_snapshot_frees_the_bytes_that_were_appended_since_an_earlier_one() {
    let mut fixture = Fixture::new();
    fixture.create_snapshot("first");
    fixture.write_file(OLD_BYTES.len(), &vec![2; 4 * UNIT_BYTES]).unwrap();
    fixture.create_snapshot("second");
    fixture.write_file(OLD_BYTES.len() + 4 * UNIT_BYTES, b"late").unwrap();
    fixture.truncate_file(0).unwrap();
    fixture.delete_snapshot("second");
    expect_retained_space(fixture, "retained-append");
}

#[test]
fn truncation_to_0_beside_a_dead_data_server_frees_the_appended_bytes() {
    let mut fixture = Fixture::with_copy_count(2);
    fixture.create_snapshot("first");
    fixture.write_file(OLD_BYTES.len(), &vec![2; 4 * UNIT_BYTES]).unwrap();
    let file = fixture.file.clone();
    fixture.cluster.run_task(0, async move |_| file.sync().await.unwrap());
    let crash = DataFault::Crash { loses_power: false, downtime: 3 * OPEN_LEASE_TERM };
    fixture.cluster.apply_fault(Fault::DataServer(DataServerId(1), crash));
    fixture.truncate_file(0).unwrap();
    expect_retained_space(fixture, "uncut-clone");
}

#[test]
fn clone_of_a_snapshot_that_is_deleted_at_once_is_freed_by_the_first_pass_that_reads_it() {
    let mut fixture = Fixture::new();
    fixture.create_snapshot("first");
    fixture.write_file(0, b"new").unwrap();
    fixture.delete_snapshot("first");
    let start_time = fixture.cluster.get_time();
    fixture.wait_until(|cluster| count_objects(cluster) == 1);
    let duration = fixture.cluster.get_time() - start_time;
    assert!(duration < OPEN_LEASE_TERM * 5 / 2, "{duration:?}");
}

#[test]
fn overwrite_clones_only_its_units_until_a_file_has_had_eight() {
    let mut fixture = Fixture::new();
    let mut contents = Vec::from_iter((0..12 * UNIT_BYTES - 7).map(|index| (index / 999) as u8));
    fixture.write_file(0, &contents).unwrap();
    let count_units = |fixture: &Fixture| {
        fixture.cluster.get_data_disk(SERVER).get_used_space().bytes / STRIPE_UNIT_BYTES
    };
    // Each has the offsets of its writes of two bytes, and the count of the units that they clone.
    let rounds = [
        ("first", vec![4, 40], 1),
        ("second", vec![4, 5 * UNIT_BYTES - 1, contents.len() - 1], 4),
        ("third", Vec::from_iter((1..10).map(|index| index * UNIT_BYTES)), 8 + 12),
    ];
    let mut snapshots = Vec::new();
    for (name, offsets, expected_count) in rounds {
        fixture.create_snapshot(name);
        snapshots.push((Some(name), contents.clone()));
        let old_count = count_units(&fixture);
        for offset in offsets {
            let bytes = &name.as_bytes()[..2];
            fixture.write_file(offset, bytes).unwrap();
            contents.splice(offset..contents.len().min(offset + 2), bytes.iter().copied());
        }
        assert_eq!(count_units(&fixture) - old_count, expected_count, "after snapshot {name}");
        for (name, expected) in snapshots.iter().chain([&(None, contents.clone())]) {
            assert!(fixture.read_file(*name) == *expected, "{name:?}");
        }
    }
    fixture.delete_snapshot("second");
    fixture.delete_snapshot("third");
    assert!(fixture.read_file(Some("first")) == snapshots[0].1);
    fixture.delete_snapshot("first");
    fixture.wait_until(|cluster| count_objects(cluster) == 1);
}

/// Opens `/file` of 8 units in the snapshot "deleted", calls `change_file`, and reads the open file.
fn check_reader_of_deleted_snapshot(
    prepare_file: impl FnOnce(&mut Fixture),
    change_file: impl FnOnce(&mut Fixture),
) {
    let mut fixture = Fixture::new();
    fixture.write_file(0, &vec![1; 8 * UNIT_BYTES]).unwrap();
    prepare_file(&mut fixture);
    fixture.create_snapshot("deleted");
    let expected_bytes = fixture.read_file(Some("deleted"));
    let reader = fixture.cluster.run_task(1, async |client| {
        let client = client.open_snapshot(&"deleted".parse().unwrap()).await.unwrap();
        client.open("/file", OpenOptions::READ).await.unwrap()
    });
    change_file(&mut fixture);
    match fixture.cluster.run_task(1, async move |_| reader.read_at(0, 8 * UNIT_BYTES).await) {
        Ok(bytes) => assert!(bytes == expected_bytes, "the reader got later bytes"),
        Err(error) => assert_eq!(error, Errno::ESTALE),
    }
}

#[test]
fn reader_of_a_deleted_snapshot_gets_no_later_bytes_once_its_clone_is_dropped() {
    let change_file = |fixture: &mut Fixture| {
        fixture.write_file(UNIT_BYTES, b"later").unwrap();
        fixture.create_snapshot("kept");
        fixture.delete_snapshot("deleted");
        fixture.write_file(8 * UNIT_BYTES, b"end").unwrap();
        fixture.read_file(None);
    };
    check_reader_of_deleted_snapshot(|_| (), change_file);
}

#[test]
fn reader_of_a_deleted_snapshot_gets_no_later_bytes_of_a_unit_that_was_thawed_before_it() {
    let prepare_file = |fixture: &mut Fixture| {
        fixture.create_snapshot("earlier");
        fixture.write_file(UNIT_BYTES, b"first").unwrap();
        // This ends the lease, so that the next snapshot does not change the inode.
        fixture.read_file(None);
    };
    let change_file = |fixture: &mut Fixture| {
        fixture.delete_snapshot("deleted");
        fixture.write_file(UNIT_BYTES, b"later").unwrap();
        fixture.create_snapshot("kept");
    };
    check_reader_of_deleted_snapshot(prepare_file, change_file);
}

#[test]
fn search_for_data_skips_the_holes_of_a_file_and_of_its_clones() {
    let mut fixture = Fixture::with_copy_count(2);
    let data_offsets = [0, 5 * STRIPE_UNIT_BYTES, 1 << 40];
    data_offsets.iter().for_each(|offset| fixture.write_file(*offset as usize, b"old").unwrap());
    fixture.truncate_file(15 << 40).unwrap();
    fixture.create_snapshot("first");
    for offset in [3 * UNIT_BYTES, 5 * UNIT_BYTES, 1 << 41] {
        fixture.write_file(offset, b"new").unwrap();
    }
    fixture.read_file(None);
    let found_offsets = fixture.cluster.run_task(1, async |client| {
        let client = client.open_snapshot(&"first".parse().unwrap()).await.unwrap();
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        let (mut offsets, mut start) = (Vec::new(), 0);
        while let Some(offset) = file.find_extent(start, ExtentKind::Data).await.unwrap()
            && offsets.len() < 10
        {
            offsets.push(offset);
            start = offset + STRIPE_UNIT_BYTES;
        }
        offsets
    });
    assert_eq!(found_offsets, data_offsets);
}

/// `expected_permissions` are the mode and the owner.
fn check_late_permissions(active_version: u32, expected_permissions: (u16, u32)) {
    for is_shared in [false, true] {
        let mut fixture = Fixture::with_format(1, active_version);
        if is_shared {
            fixture.share_file();
        }
        let sharing = read_data_state(&mut fixture.cluster, &fixture.file).lease.sharing;
        assert_eq!(sharing.is_shared(), is_shared);
        // The seal worker does not run before `wait_until`.
        let task = fixture.cluster.spawn_task(1, async |client| {
            client.create_snapshot(&"first".parse().unwrap()).await.unwrap()
        });
        fixture.cluster.run_for(500 * MILLISECOND);
        let set_permissions = |fixture: &mut Fixture, mode, uid| {
            let node = Node::File(fixture.file.get_handle());
            let changes =
                AttributeChanges { mode: Some(mode), uid: Some(uid), ..Default::default() };
            fixture
                .cluster
                .run_task(1, async move |it| it.set_attributes_of(node, changes).await.unwrap());
        };
        set_permissions(&mut fixture, 0o640, 7);
        set_permissions(&mut fixture, 0o600, 8);
        fixture.write_file(OLD_BYTES.len(), b"secret").unwrap();
        fixture.wait_until(|_| task.is_finished());
        set_permissions(&mut fixture, 0o644, 9);

        assert!(fixture.read_file(Some("first")).ends_with(b"secret"));
        let permissions = fixture.cluster.run_task(1, async |client| {
            let client = client.open_snapshot(&"first".parse().unwrap()).await.unwrap();
            client.stat("/file").await.unwrap().permissions
        });
        assert_eq!((permissions.mode, permissions.uid), expected_permissions);
    }
}

#[test]
fn snapshot_that_has_a_late_write_has_the_permissions_that_preceded_it() {
    check_late_permissions(DISK_VERSION, (0o600, 8));
}

#[test]
fn snapshot_of_format_5_has_the_permissions_that_it_has_after_a_rollback() {
    check_late_permissions(5, (0o666, 0));
}

fn count_changes(fixture: &mut Fixture, names: [&'static str; 2]) -> usize {
    fixture.cluster.run_task(1, async move |client| {
        let find_cut = async |name: &str| {
            client.find_snapshot(&name.parse().unwrap()).await.unwrap().cut.unwrap()
        };
        let (old, new) = (find_cut(names[0]).await, find_cut(names[1]).await);
        client.diff_snapshots(old, new, DiffPaths::All).await.unwrap().len()
    })
}

#[test]
fn diff_lists_a_file_whose_writer_did_not_commit_before_the_snapshot() {
    let mut fixture = Fixture::new();
    fixture.read_file(None);
    fixture.create_snapshot("first");
    fixture.write_file(OLD_BYTES.len(), b"buffered").unwrap();
    fixture.cluster.apply_fault(Fault::PauseClient(0));
    fixture.create_snapshot("second");
    assert_eq!(count_changes(&mut fixture, ["first", "second"]), 1);
}

#[test]
fn diff_omits_a_file_whose_copies_alone_have_changed() {
    let mut fixture = Fixture::with_copy_count(2);
    fixture.read_file(None);
    fixture.create_snapshot("first");
    let data = read_data_state(&mut fixture.cluster, &fixture.file);
    let changes = vec![CopyChange::Remove(data.layout.stripes[0].copies[1].get_id())];
    let change = DataChange::ChangeCopies { epoch: data.fencing.epoch, changes };
    change_data(&mut fixture.cluster, &fixture.file, change);
    assert_ne!(
        read_data_state(&mut fixture.cluster, &fixture.file).copy_versions,
        data.copy_versions
    );
    fixture.create_snapshot("second");
    assert_eq!(count_changes(&mut fixture, ["first", "second"]), 0);
}

#[test]
fn deletion_frees_the_clones_that_earlier_clones_hide_from_an_older_snapshot() {
    let mut fixture = Fixture::new();
    let contents = vec![1; 8 * UNIT_BYTES];
    fixture.write_file(0, &contents).unwrap();
    fixture.create_snapshot("daily");
    // The oldest snapshot needs the first, second and fourth clone.
    for (first_index, unit_count) in [(0, 1), (1, 1), (0, 2), (1, 2), (0, 3), (2, 1)] {
        fixture.create_snapshot("hourly");
        fixture.write_file(first_index * UNIT_BYTES, &vec![2; unit_count * UNIT_BYTES]).unwrap();
        fixture.delete_snapshot("hourly");
    }
    fixture.wait_until(|cluster| count_objects(cluster) == 1 + 3);
    let end_time = fixture.cluster.get_time() + 4 * OPEN_LEASE_TERM;
    fixture.wait_until(|cluster| cluster.get_time() > end_time);
    assert!(fixture.read_file(Some("daily")) == contents);
}

/// Returns whether a snapshot completes after the removal of a write-shared file whose data server is
/// down, and after the deletion of the snapshot that has waited for that file.
fn try_snapshot_after_removal(has_earlier_snapshot: bool) -> bool {
    let mut fixture = Fixture::new();
    fixture.share_file();
    if has_earlier_snapshot {
        fixture.create_snapshot("earlier");
        fixture.write_file(OLD_BYTES.len(), b"later").unwrap();
    }
    let crash = DataFault::Crash { loses_power: false, downtime: 1000 * SECOND };
    fixture.cluster.apply_fault(Fault::DataServer(SERVER, crash));
    let try_snapshot = |fixture: &mut Fixture, name: &'static str| {
        let task = fixture.cluster.spawn_task(1, async move |client| {
            _ = client.with_timeout(None).create_snapshot(&name.parse().unwrap()).await
        });
        for _ in 0..20 {
            let end_time = fixture.cluster.get_time() + OPEN_LEASE_TERM;
            fixture.wait_until(|cluster| task.is_finished() || cluster.get_time() > end_time);
        }
        task.is_finished()
    };
    assert!(!try_snapshot(&mut fixture, "first"));
    fixture.delete_snapshot("first");
    fixture.cluster.run_task(1, async |client| client.unlink("/file").await.unwrap());
    let is_complete = try_snapshot(&mut fixture, "second");
    if has_earlier_snapshot {
        fixture.cluster.run_for(1000 * SECOND);
        assert!(fixture.read_file(Some("earlier")) == [b"shared", &OLD_BYTES[6..]].concat());
    }
    is_complete
}

#[test]
fn removed_unreachable_file_delays_no_snapshot() {
    assert!(try_snapshot_after_removal(false));
}

#[test]
fn removed_unreachable_file_of_an_earlier_snapshot_delays_no_snapshot() {
    assert!(try_snapshot_after_removal(true));
}

#[test]
fn paused_writer_keeps_its_buffered_overwrite_out_of_the_snapshot() {
    let mut fixture = Fixture::new();
    fixture.write_file(0, b"new").unwrap();
    fixture.cluster.apply_fault(Fault::PauseClient(0));
    fixture.create_snapshot("first");
    fixture.cluster.apply_fault(Fault::ResumeClient(0));
    let file = fixture.file.clone();
    fixture.cluster.run_task(0, async move |_| file.sync().await.unwrap());
    assert!(fixture.read_file(None) == [b"new", &OLD_BYTES[3..]].concat());
    assert!(fixture.read_file(Some("first")) == OLD_BYTES);
}

#[test]
fn each_deletion_frees_the_objects_that_only_its_snapshot_had() {
    let mut fixture = Fixture::new();
    fixture.create_snapshot("first");
    fixture.write_file(0, b"two").unwrap();
    fixture.create_snapshot("second");
    let file = std::mem::replace(&mut fixture.file, {
        let create_file =
            async |client: varve_client::Client| client.create_and_open("/other", 0o666).await;
        fixture.cluster.run_task(0, create_file).unwrap().into()
    });
    fixture.cluster.run_task(0, async move |client| {
        Rc::into_inner(file).unwrap().close().await.unwrap();
        client.unlink("/file").await.unwrap();
    });
    let end_time = fixture.cluster.get_time() + 4 * OPEN_LEASE_TERM;
    fixture.wait_until(|cluster| cluster.get_time() > end_time);
    assert_eq!(count_objects(&fixture.cluster), 2);
    assert!(fixture.read_file(Some("second")) == [b"two", &OLD_BYTES[3..]].concat());
    fixture.delete_snapshot("second");
    fixture.wait_until(|cluster| read_used_bytes(cluster) < 2 * OLD_BYTES.len());
    assert!(fixture.read_file(Some("first")) == OLD_BYTES);
    fixture.delete_snapshot("first");
    fixture.wait_until(|cluster| count_objects(cluster) == 0);
}

/// Two clients take turns to write `[1, 2]` over the last byte. With `has_appends`, client 0 instead
/// appends `[3]`. So only part of a write leaves 1 as the last byte.
fn check_extending_overwrites(has_appends: bool) {
    let mut fixture = Fixture::new();
    fixture.write_file(OLD_BYTES.len(), &[2]).unwrap();
    let (write_count, is_stopping) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let tasks = [0, 1].map(|index| {
        let (write_count, is_stopping) = (write_count.clone(), is_stopping.clone());
        fixture.cluster.spawn_task(index, async move |client| {
            let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
            while !is_stopping.get() {
                if write_count.get() % 2 != index {
                    client.get_data_service().unwrap().engine.sleep(MILLISECOND / 10).await;
                    continue;
                } else if has_appends && index == 0 {
                    file.append(&[3]).await.unwrap();
                } else {
                    let offset = OLD_BYTES.len() + write_count.get();
                    file.write_at(offset as u64, &[1, 2]).await.unwrap();
                }
                write_count.set(write_count.get() + 1);
            }
        })
    });
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    for name in names {
        let min_count = write_count.get() + 10;
        fixture.wait_until(|_| write_count.get() >= min_count);
        fixture.create_snapshot(name);
    }
    is_stopping.set(true);
    fixture.wait_until(|_| tasks.iter().all(|task| task.is_finished()));
    for name in names {
        assert_ne!(fixture.read_file(Some(name)).last(), Some(&1), "snapshot {name}");
    }
}

#[test]
fn snapshot_has_all_or_none_of_a_shared_write_that_overwrites_and_extends() {
    check_extending_overwrites(false);
}

#[test]
fn snapshot_has_all_or_none_of_a_write_that_overwrites_and_extends_beside_appends() {
    check_extending_overwrites(true);
}

/// No repair can change an unfinished clone, so an abandoned one would count until its reclamation.
#[test]
fn clone_counts_as_degraded_only_once_it_is_finished() {
    let mut fixture = Fixture::with_copy_count(2);
    fixture.create_snapshot("first");
    let crash = DataFault::Crash { loses_power: false, downtime: 1000 * SECOND };
    fixture.cluster.apply_fault(Fault::DataServer(SERVER, crash));
    fixture.write_file(OLD_BYTES.len(), b"end").unwrap();
    let file = fixture.file.clone();
    fixture.cluster.run_task(0, async move |_| file.sync().await.unwrap());
    let (holder, method) = (ClientId(1), CloneMethod::Copy);
    let change = DataChange::BeginClone { holder, method, offsets: 0..u64::MAX };
    change_data(&mut fixture.cluster, &fixture.file, change);
    assert!(read_data_state(&mut fixture.cluster, &fixture.file).get_pending_clone().is_some());
    assert_eq!(fixture.count_degraded_files(), 1);
    fixture.write_file(0, b"new").unwrap();
    assert_eq!(fixture.count_degraded_files(), 2);
}

#[test]
fn snapshot_has_the_repeated_write_that_precedes_a_returned_append() {
    let mut fixture = Fixture::new();
    let files = open_on_both_clients(&mut fixture.cluster);
    for client in [0, 1, 0, 1, 0] {
        let file = files[client].clone();
        fixture.cluster.run_task(client, async move |_| file.append(b"a").await.unwrap());
    }
    let (source, destination) = (Machine::Client(0), Machine::DataServer(SERVER));
    let block_writer = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    fixture.cluster.apply_fault(block_writer(true));
    let [writer, appender] = files.clone();
    let offset = OLD_BYTES.len() + 4;
    let write = async move |_| writer.write_at(offset as u64, b"www").await.unwrap();
    let write = fixture.cluster.spawn_task(0, write);
    fixture.cluster.run_for(20 * MILLISECOND);
    fixture.cluster.run_task(1, async move |_| appender.append(b"b").await.unwrap());
    // The write's first attempt is refused, and its second follows the cut.
    change_data(&mut fixture.cluster, &files[1], DataChange::RaiseBarrier);
    let snapshot = fixture.cluster.spawn_task(1, async move |client| {
        client.stat("/file").await.unwrap();
        client.create_snapshot(&"a".parse().unwrap()).await.unwrap()
    });
    let deadline = fixture.cluster.get_time() + SECOND;
    fixture.wait_until(|cluster| cluster.get_time() >= deadline);
    fixture.cluster.apply_fault(block_writer(false));
    fixture.wait_until(|_| snapshot.is_finished() && write.is_finished());
    assert_eq!(fixture.read_file(Some("a"))[offset..], *b"wwwb");
}
