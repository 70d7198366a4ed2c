//! Files from `O_TMPFILE`, and the reclaim worker.

use std::rc::Rc;

use varve_client::{Error, File, OpenOptions};
use varve_proto::limits::DEFAULT_OPEN_LEASE_TERM;
use varve_proto::{Errno, FileHandle, Node};
use varve_sim::{
    Cluster, FIRST_REPLICATED_SEED, Fault, SimulatedShardAccess, TEMPORARY_FILE_SEED_OFFSETS,
};

use crate::file_support::{check_seeds, run_with_workers};
use crate::open_lease_terms::{start_default_cluster, start_reclaim_worker};
use crate::support::*;

const FILE_BYTES: usize = 100_000;

/// Client 0 writes a linkable file. Then a reclaim worker on client 1 reads its queue entry.
fn create_temporary_file() -> (Cluster, Rc<File>, Rc<SimulatedShardAccess>) {
    let mut cluster = start_default_cluster();
    let file = cluster.run_task(0, async |client| {
        let create =
            client.create_temporary_file(client.get_root(), 0o666, OpenOptions::WRITE, true);
        let (file, _) = create.await.unwrap();
        file.write_at(0, &[7; FILE_BYTES]).await.unwrap();
        file.sync().await.unwrap();
        Rc::new(file)
    });
    let shard = start_reclaim_worker(&mut cluster, &file, 1);
    (cluster, file, shard)
}

fn link_file(cluster: &mut Cluster, file: FileHandle) -> Result<(), Error> {
    cluster.run_task(0, async move |client| {
        client.link_at(file, client.get_root(), create_name("linked")).await.map(drop)
    })
}

#[test]
fn open_file_stays_linkable_through_passes_and_restarts() {
    let (mut cluster, file, shard) = create_temporary_file();
    let handle = file.get_handle();
    let restart_server = |cluster: &mut Cluster| {
        let server = handle.inode.get_owner_shard().to_unreplicated_server();
        cluster.apply_fault(Fault::KillServer(server));
        cluster.apply_fault(Fault::StartServer(server));
        run_with_workers(cluster, &shard, 3 * DEFAULT_OPEN_LEASE_TERM);
    };
    restart_server(&mut cluster);
    link_file(&mut cluster, handle).unwrap();
    cluster.run_task(0, async move |_| drop(file));
    restart_server(&mut cluster);
    let bytes = cluster.run_task(1, async |client| {
        client.open("/linked", OpenOptions::READ).await.unwrap().read_at(0, FILE_BYTES).await
    });
    assert_eq!(bytes.unwrap(), [7; FILE_BYTES][..]);
}

#[test]
fn closed_file_is_reclaimed() {
    let (mut cluster, file, shard) = create_temporary_file();
    let handle = file.get_handle();
    cluster.run_task(0, async move |_| drop(file));
    run_with_workers(&mut cluster, &shard, 5 * DEFAULT_OPEN_LEASE_TERM);
    assert_eq!(link_file(&mut cluster, handle), Err(Errno::ENOENT.into()));
    let read_attributes = async move |client: varve_client::Client| {
        client.get_attributes_of(Node::File(handle)).await
    };
    assert_eq!(cluster.run_task(1, read_attributes), Err(Errno::ENOENT.into()));
}

/// The worker's wait began before the link, so it does not protect a reader that opens the file later.
#[test]
fn entry_from_before_the_link_reclaims_no_file_that_has_been_unlinked_since() {
    for unlink_seconds in 66..72 {
        let (mut cluster, file, shard) = create_temporary_file();
        link_file(&mut cluster, file.get_handle()).unwrap();
        cluster.run_task(0, async move |_| drop(file));
        run_with_workers(&mut cluster, &shard, unlink_seconds * SECOND);
        let file = cluster.run_task(0, async |client| {
            let file = client.open("/linked", OpenOptions::READ).await.unwrap();
            client.unlink("/linked").await.unwrap();
            file
        });
        run_with_workers(&mut cluster, &shard, 10 * SECOND);
        let bytes = cluster.run_task(0, async move |_| file.read_at(0, FILE_BYTES).await);
        assert_eq!(bytes.unwrap(), [7; FILE_BYTES][..], "unlinked after {unlink_seconds} s");
    }
}

#[test]
fn seeds_with_temporary_files_pass() {
    for (first_seed, count) in [(0, 150), (FIRST_REPLICATED_SEED, 30)] {
        check_seeds(first_seed + TEMPORARY_FILE_SEED_OFFSETS.start, count, &[]);
    }
}
