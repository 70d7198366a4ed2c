//! The shared write of a dead or cancelled caller never replaces a later one, however late it arrives.

use std::rc::Rc;

use varve_client::File;
use varve_proto::{CopyChange, DataChange, DataServerId, DataState};
use varve_sim::{
    Cluster, DELAYED_WRITE_SEED_OFFSETS, FIRST_FILE_SEED, FIRST_INLINE_SEED, FIRST_MIRROR_SEED,
    FIRST_SNAPSHOT_SEED, Fault, Machine,
};

use crate::file_support::{change_data, check_seeds, read_bytes, read_data_state};
use crate::shared_files::open_write_shared_file;
use crate::support::{MILLISECOND, SECOND};

pub(crate) fn set_data_links_blocked(cluster: &mut Cluster, is_blocked: bool) {
    for server in [0, 1].map(DataServerId) {
        let (source, destination) = (Machine::Client(0), Machine::DataServer(server));
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
    }
}

fn write_bytes(cluster: &mut Cluster, file: &Rc<File>, client: usize, bytes: &'static [u8]) {
    let file = file.clone();
    cluster.run_task(client, async move |_| file.write_at(0, bytes).await.unwrap());
}

/// Leaves a write of client 0 in the network. The client then stops, like one whose packets to the
/// owner shard are delayed too.
fn abandon_write(cluster: &mut Cluster, file: &Rc<File>) {
    set_data_links_blocked(cluster, true);
    let file = file.clone();
    cluster.spawn_task(0, async move |_| file.write_at(0, b"stale").await);
    cluster.run_for(50 * MILLISECOND);
    cluster.apply_fault(Fault::PauseClient(0));
}

/// Delivers the write of [`abandon_write`], and returns the file's bytes.
fn deliver_write(cluster: &mut Cluster, files: &[Rc<File>; 2]) -> Vec<u8> {
    set_data_links_blocked(cluster, false);
    cluster.run_for(50 * MILLISECOND);
    read_bytes(cluster, files, 1)
}

#[test]
fn delayed_write_does_not_replace_a_later_one() {
    for copy_count in [1, 2] {
        for (later_bytes, expected) in
            [(&b"later"[..], b"later"), (b"1", b"1irst"), (b"", b"stale")]
        {
            let (mut cluster, files, _) = open_write_shared_file(copy_count);
            abandon_write(&mut cluster, &files[0]);
            write_bytes(&mut cluster, &files[1], 1, later_bytes);
            assert_eq!(deliver_write(&mut cluster, &files), expected);
        }
    }
}

/// The later write has the previous epoch, so it reaches the delayed write's primary as a copy.
#[test]
fn delayed_write_does_not_replace_one_that_its_primary_has_mirrored() {
    let (mut cluster, files, data) = open_write_shared_file(2);
    write_bytes(&mut cluster, &files[1], 1, b"first");
    let DataState { fencing, layout, .. } = data;
    let changes = vec![CopyChange::Promote(layout.stripes[0].copies[1].get_id())];
    change_data(
        &mut cluster,
        &files[0],
        DataChange::ChangeCopies { epoch: fencing.epoch, changes },
    );
    // Only client 0 learns of the new epoch.
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.sync().await.unwrap());
    abandon_write(&mut cluster, &files[0]);
    write_bytes(&mut cluster, &files[1], 1, b"later");
    assert_eq!(deliver_write(&mut cluster, &files), b"later");
}

#[test]
fn overtaken_write_of_a_running_caller_succeeds() {
    let (mut cluster, files, data) = open_write_shared_file(2);
    set_data_links_blocked(&mut cluster, true);
    let file = files[0].clone();
    let write = cluster.spawn_task(0, async move |_| file.write_at(0, b"slow").await);
    cluster.run_for(50 * MILLISECOND);
    write_bytes(&mut cluster, &files[1], 1, b"quick");
    set_data_links_blocked(&mut cluster, false);
    assert!(cluster.run_until(SECOND, |_| write.is_finished()));
    write.take_output().unwrap().unwrap();
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"slowk");
    assert_eq!(read_data_state(&mut cluster, &files[1]).fencing.epoch, data.fencing.epoch);
}

#[test]
fn slow_write_ends_although_stats_keep_ending_the_sharing() {
    let (mut cluster, [writer, _], _) = open_write_shared_file(1);
    for server in [0, 1].map(DataServerId) {
        let (source, destination) = (Machine::Client(0), Machine::DataServer(server));
        cluster.apply_fault(Fault::SetAddedLatency {
            source,
            destination,
            latency: 3 * SECOND / 2,
        });
    }
    let write = cluster.spawn_task(0, async move |_| writer.write_at(0, b"slow").await.unwrap());
    for _ in 0..200 {
        cluster.run_for(SECOND / 10);
        cluster.run_task(1, async |client| client.stat("/file").await.unwrap());
    }
    assert!(write.is_finished());
}

#[test]
fn seeds_with_delayed_writes_pass() {
    for first_seed in [FIRST_FILE_SEED, FIRST_MIRROR_SEED, FIRST_INLINE_SEED, FIRST_SNAPSHOT_SEED] {
        let first_seed = first_seed + DELAYED_WRITE_SEED_OFFSETS.start;
        check_seeds(first_seed, 30, &["shared_write_overtaken"]);
    }
}
