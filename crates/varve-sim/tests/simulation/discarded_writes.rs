//! Overwrites that the data servers have, and the inode lacks.

use std::rc::Rc;

use varve_client::{Error, File, OpenOptions};
use varve_maintenance::{CopyChecker, ObjectClient};
use varve_proto::{Change, DataChange, DataServerId, Errno, STRIPE_UNIT_BYTES};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::{OPEN_LEASE_TERM, create_config, open_on_both_clients, read_data_state};
use crate::support::SECOND;

/// `/file` has two copies of five bytes, and no writer.
fn create_closed_file() -> Cluster {
    let mut config = create_config(1, 2, 2);
    config.settings.open_lease_term = OPEN_LEASE_TERM;
    // The audit of the logs would report their restore.
    config.is_auditing = false;
    let mut cluster = Cluster::start_cluster(config);
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"saved").await.unwrap();
        file.close().await.unwrap();
    });
    cluster
}

fn write_bytes(cluster: &mut Cluster, files: &[Rc<File>], client: usize, offset: u64) {
    let file = files[client].clone();
    cluster.run_task(client, async move |_| {
        file.write_at(offset, b"later").await.unwrap();
        file.sync().await.unwrap();
    });
}

fn read_file(cluster: &mut Cluster) -> Result<Vec<u8>, Error> {
    cluster.run_task(1, async |client| {
        Ok(client.open("/file", OpenOptions::READ).await?.read_at(0, 100).await?.into())
    })
}

/// Runs `change_file`, and restores all metadata disks to their state before it.
fn discard_changes(cluster: &mut Cluster, change_file: impl FnOnce(&mut Cluster)) {
    cluster.run_for(SECOND);
    restore_disks_after(cluster, change_file);
    cluster.run_for(3 * SECOND);
}

fn restore_disks_after(cluster: &mut Cluster, change_file: impl FnOnce(&mut Cluster)) {
    let servers = cluster.get_all_servers();
    let disks = Vec::from_iter(servers.iter().map(|server| cluster.get_disk(server).copy_disk()));
    change_file(cluster);
    servers.iter().for_each(|server| cluster.apply_fault(Fault::KillServer(server)));
    [0, 1].into_iter().for_each(|client| cluster.apply_fault(Fault::RestartClient(client)));
    servers.iter().zip(disks).for_each(|(server, disk)| drop(cluster.replace_disk(server, disk)));
    servers.iter().for_each(|server| cluster.apply_fault(Fault::StartServer(server)));
}

/// Does what `varve fsck --repair` does, and returns the count of copies that it would accept.
fn repair_file(cluster: &mut Cluster, accepts_discarded_writes: bool) -> usize {
    cluster.run_task(0, async move |client| {
        let inode = client.stat("/file").await.unwrap().node.get_inode();
        let get_data = async || client.get_file_state(inode, 0).await.unwrap().data.unwrap();
        let change =
            DataChange::InvalidateObjects { epoch: get_data().await.fencing.epoch.get_next() };
        client.change(Change::Data { inode, change }).await.unwrap();
        let checker = CopyChecker {
            client: &client,
            down_servers: &Default::default(),
            compares_bytes: false,
        };
        let copies = checker.check_file(inode, get_data().await).await.unwrap().discarded_copies;
        if accepts_discarded_writes {
            ObjectClient::new(&client).accept_discarded_writes(inode, &copies).await.unwrap();
        }
        copies.len()
    })
}

#[test]
fn discarded_overwrite_gives_eio_until_it_is_accepted() {
    // The second of two writers that alternate makes the file write-shared, and only it overwrites.
    for writes in [&[(0, 0)][..], &[(0, 5), (1, 10), (0, 15), (1, 0)]] {
        let mut cluster = create_closed_file();
        discard_changes(&mut cluster, |cluster| {
            let files = open_on_both_clients(cluster);
            writes
                .iter()
                .for_each(|&(client, offset)| write_bytes(cluster, &files, client, offset));
        });
        assert_eq!(read_file(&mut cluster).map_err(|it| it.to_errno()), Err(Errno::EIO));
        assert_eq!(repair_file(&mut cluster, false), 2);
        assert_eq!(read_file(&mut cluster).map_err(|it| it.to_errno()), Err(Errno::EIO));
        assert_eq!(repair_file(&mut cluster, true), 2);
        assert_eq!(read_file(&mut cluster).unwrap(), b"later");
    }
}

#[test]
fn discarded_appends_leave_the_file_readable() {
    let mut cluster = create_closed_file();
    discard_changes(&mut cluster, |cluster| {
        let files = open_on_both_clients(cluster);
        for client in [0, 1, 0, 1] {
            let file = files[client].clone();
            cluster.run_task(client, async move |_| file.append(b"later").await.unwrap());
        }
    });
    assert_eq!(repair_file(&mut cluster, false), 0);
    assert_eq!(read_file(&mut cluster).unwrap(), b"saved");
}

#[test]
fn read_commits_no_discarded_append_to_a_file_that_was_closed_while_write_shared() {
    let mut cluster = create_closed_file();
    let files = open_on_both_clients(&mut cluster);
    for client in [0, 1, 0, 1] {
        write_bytes(&mut cluster, &files, client, 0);
    }
    assert!(read_data_state(&mut cluster, &files[0]).lease.sharing.is_shared());
    for (client, file) in files.into_iter().enumerate() {
        cluster.run_task(client, async |_| Rc::into_inner(file).unwrap().close().await.unwrap());
    }
    discard_changes(&mut cluster, |cluster| {
        cluster.run_for(2 * SECOND);
        let files = open_on_both_clients(cluster);
        write_bytes(cluster, &files, 0, 5);
    });
    assert_eq!(read_file(&mut cluster).map_err(|it| it.to_errno()), Err(Errno::EIO));
    assert_eq!(repair_file(&mut cluster, true), 2);
    assert_eq!(read_file(&mut cluster).unwrap(), b"later");
}

#[test]
fn copy_that_missed_the_discarded_overwrite_serves_the_restored_bytes() {
    for server in [0, 1].map(DataServerId) {
        let mut cluster = create_closed_file();
        discard_changes(&mut cluster, |cluster| {
            let crash = DataFault::Crash { loses_power: true, downtime: 5 * SECOND };
            cluster.apply_fault(Fault::DataServer(server, crash));
            let files = open_on_both_clients(cluster);
            write_bytes(cluster, &files, 0, 0);
        });
        cluster.run_for(5 * SECOND);
        assert_eq!(repair_file(&mut cluster, false), 0);
        assert_eq!(read_file(&mut cluster).unwrap(), b"saved");
    }
}

#[test]
fn uncommitted_overwrite_of_a_crashed_writer_is_not_discarded() {
    let mut cluster = create_closed_file();
    let files = open_on_both_clients(&mut cluster);
    write_bytes(&mut cluster, &files, 0, 1);
    let servers = cluster.get_all_servers();
    for destination in servers.iter().map(Machine::Server) {
        let source = Machine::Client(0);
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    }
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.write_at(0, b"crash").await.unwrap());
    cluster.run_for(2 * SECOND);
    cluster.apply_fault(Fault::RestartClient(0));
    // After a start, the fence of that lease skips epochs.
    servers.iter().for_each(|server| cluster.apply_fault(Fault::CutPower(server)));
    servers.iter().for_each(|server| cluster.apply_fault(Fault::StartServer(server)));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    let file = files[1].clone();
    assert_eq!(cluster.run_task(1, async move |_| file.sync().await), Err(Errno::EIO.into()));
    write_bytes(&mut cluster, &files, 1, 6);
    assert_eq!(read_file(&mut cluster).unwrap(), b"crashrlater");
}

/// Client 0 has the lease of `/file` and has overwritten it. The restore discards `later_offsets`.
fn discard_writes_of_a_restored_lease(later_offsets: &[u64]) -> Cluster {
    let mut cluster = create_closed_file();
    let files = open_on_both_clients(&mut cluster);
    write_bytes(&mut cluster, &files, 0, 1);
    discard_changes(&mut cluster, |cluster| {
        later_offsets.iter().for_each(|offset| write_bytes(cluster, &files, 0, *offset));
    });
    cluster.run_for(2 * OPEN_LEASE_TERM);
    cluster
}

#[test]
fn overwrite_after_a_discarded_commit_of_the_restored_lease_gives_eio() {
    // The first write is to another stripe.
    let mut cluster = discard_writes_of_a_restored_lease(&[STRIPE_UNIT_BYTES, 0]);
    assert_eq!(read_file(&mut cluster).map_err(|it| it.to_errno()), Err(Errno::EIO));
    assert_eq!(repair_file(&mut cluster, true), 2);
    assert_eq!(read_file(&mut cluster).unwrap(), b"laterr");
}

#[test]
fn first_flush_after_the_restored_state_counts_as_that_of_a_crashed_writer() {
    let mut cluster = discard_writes_of_a_restored_lease(&[0]);
    assert_eq!(repair_file(&mut cluster, false), 0);
    assert_eq!(read_file(&mut cluster).unwrap(), b"laterr");
}

#[test]
fn overwrite_after_a_discarded_commit_of_the_restored_sharing_gives_eio() {
    let mut cluster = create_closed_file();
    let files = open_on_both_clients(&mut cluster);
    let write_alternately = |cluster: &mut Cluster| {
        [0, 1, 0, 1].into_iter().for_each(|client| write_bytes(cluster, &files, client, 0));
    };
    write_alternately(&mut cluster);
    assert!(read_data_state(&mut cluster, &files[0]).lease.sharing.is_shared());
    restore_disks_after(&mut cluster, write_alternately);
    assert_eq!(read_file(&mut cluster).map_err(|it| it.to_errno()), Err(Errno::EIO));
    assert_eq!(repair_file(&mut cluster, true), 2);
}
