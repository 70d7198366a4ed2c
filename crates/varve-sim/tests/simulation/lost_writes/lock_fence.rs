//! No change takes effect after the end of the lock under which it has started.

use std::future::pending;
use std::rc::Rc;

use varve_client::{Client, Error, File, OpenOptions};
use varve_proto::{Errno, FileHandle, LayoutRequest, LockMode, MetadataServerId, Node, ShardId};
use varve_sim::{Cluster, Fault, Machine};

use super::{lock_file, open_file, set_all_links_blocked, sync_twice};
use crate::file_support::{OPEN_LEASE_TERM, open_shared_file, read_bytes};
use crate::lock_files::create_request;
use crate::support::SECOND;

#[derive(Debug, Clone, Copy)]
enum Operation {
    Write,
    Append,
    Truncate,
    TruncatePath,
    PunchHole,
    Chmod,
    Unlink,
    Rename,
}

const OPERATIONS: [Operation; 8] = [
    Operation::Write,
    Operation::Append,
    Operation::Truncate,
    Operation::TruncatePath,
    Operation::PunchHole,
    Operation::Chmod,
    Operation::Unlink,
    Operation::Rename,
];

impl Operation {
    /// Changes `/file`, which is open as `file`.
    async fn change_file(self, client: &Client, file: &File) -> Result<(), Error> {
        match self {
            Self::Write => file.write_at(0, b"late").await?,
            Self::Append => _ = file.append(b"late").await?,
            Self::Truncate => file.truncate(2).await?,
            Self::TruncatePath => client.truncate_file(file.get_handle(), 2).await?,
            Self::PunchHole => file.punch_hole(0..4).await?,
            Self::Chmod => _ = client.chmod("/file", 0o600).await?,
            Self::Unlink => _ = client.unlink("/file").await?,
            Self::Rename => _ = client.rename("/file", "/moved").await?,
        }
        file.sync().await
    }
}

struct Scenario {
    cluster: Cluster,
    files: [Rc<File>; 2],
    lock: Rc<File>,
    lock_path: &'static str,
}

fn get_shard(file: &File) -> ShardId {
    file.get_handle().inode.get_owner_shard()
}

/// Client 0 locks a file on the shard that does not own `/file`.
fn start_scenario() -> Scenario {
    let (mut cluster, files) = open_shared_file();
    let file_shard = get_shard(&files[0]);
    let lock_path = cluster.run_task(1, async move |client| {
        for path in ["/a/lock", "/b/lock", "/c/lock", "/d/lock", "/e/lock", "/f/lock", "/g/lock"] {
            client.mkdir(&path[..2], 0o777, LayoutRequest::Default).await.unwrap();
            let FileHandle { inode, .. } = client.create(path, 0o666).await.unwrap().handle;
            if inode.get_owner_shard() != file_shard {
                return path;
            }
        }
        panic!("all files are on shard {file_shard}")
    });
    let lock = Rc::new(lock_file(&mut cluster, 0, lock_path));
    Scenario { cluster, files, lock, lock_path }
}

/// Returns the mode and the contents of `/file` on client 1.
fn read_file(cluster: &mut Cluster) -> Result<(u16, Vec<u8>), Error> {
    cluster.run_task(1, async |client| {
        let mode = client.stat("/file").await?.permissions.mode;
        let file = client.open("/file", OpenOptions::READ).await?;
        Ok((mode, file.read_at(0, 20).await?.into()))
    })
}

fn set_shard_blocked(cluster: &mut Cluster, shard: ShardId, is_blocked: bool) {
    let (client, server) = (Machine::Client(0), Machine::Server(shard.to_unreplicated_server()));
    for (source, destination) in [(client, server), (server, client)] {
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
    }
}

fn write_and_sync(cluster: &mut Cluster, client: usize, file: &Rc<File>) -> Result<(), Error> {
    let file = file.clone();
    cluster.run_task(client, async move |_| {
        file.write_at(0, b"F").await?;
        file.sync().await
    })
}

#[test]
fn call_that_blocks_in_a_partition_succeeds_only_if_the_lock_is_kept() {
    let cases = OPERATIONS.into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((operation, is_shared), is_taken) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let description = format!("{operation:?}, is_shared {is_shared}, is_taken {is_taken}");
        let Scenario { mut cluster, files, lock: _lock, lock_path } = start_scenario();
        for client in [0, 1, 0, 1].into_iter().filter(|_| is_shared) {
            write_and_sync(&mut cluster, client, &files[client]).unwrap();
        }
        let [file, next_file] = files;
        let file = match operation {
            Operation::TruncatePath | Operation::Chmod | Operation::Unlink | Operation::Rename => {
                cluster.run_task(0, async move |_| drop(file));
                open_file(&mut cluster, 0, OpenOptions::READ)
            }
            _ => file,
        };
        // A real client's close discards the requests in the network, and a simulated one's does not.
        for index in [0, 1] {
            let (source, destination) =
                (Machine::Client(0), Machine::Server(MetadataServerId(index)));
            cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
            cluster.apply_fault(Fault::BreakConnections(source, destination));
        }
        cluster.run_for(SECOND / 2);
        set_all_links_blocked(&mut cluster, true);
        let call = cluster.spawn_task(0, async move |client| {
            operation.change_file(&client.with_timeout(None), &file).await
        });
        cluster.run_for(4 * OPEN_LEASE_TERM);
        let _next_lock = is_taken.then(|| lock_file(&mut cluster, 1, lock_path));
        if is_taken {
            write_and_sync(&mut cluster, 1, &next_file).ok();
        }
        let old_state = read_file(&mut cluster);
        set_all_links_blocked(&mut cluster, false);
        let result = cluster.finish_task(&call);
        cluster.run_for(5 * SECOND);
        assert_eq!(result.is_err(), is_taken, "{description}: {result:?}");
        assert_eq!(read_file(&mut cluster) == old_state, is_taken, "{description}");
    }
}

#[test]
fn write_after_the_return_is_refused_until_the_file_is_opened_again() {
    let Scenario { mut cluster, files, lock: _lock, lock_path } = start_scenario();
    cluster.apply_fault(Fault::PauseClient(0));
    let _next_lock = lock_file(&mut cluster, 1, lock_path);
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.run_for(5 * SECOND);
    assert_eq!(write_and_sync(&mut cluster, 0, &files[0]), Err(Errno::ESTALE.into()));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    let new_file = open_file(&mut cluster, 0, OpenOptions::READ_WRITE);
    assert_eq!(write_and_sync(&mut cluster, 0, &new_file), Ok(()));
}

#[test]
fn holder_that_is_cut_off_from_only_the_lock_stops_writing_before_it_is_taken() {
    let Scenario { mut cluster, files, lock, lock_path } = start_scenario();
    let file = files[0].clone();
    let writes = cluster.spawn_task(0, async move |_| {
        for counter in 0u32.. {
            file.write_at(0, &counter.to_le_bytes()).await?;
            file.sync().await?;
        }
        Ok::<_, Error>(())
    });
    set_shard_blocked(&mut cluster, get_shard(&lock), true);
    let _next_lock = lock_file(&mut cluster, 1, lock_path);
    let read = cluster.spawn_task(1, async |client| {
        client.open("/file", OpenOptions::READ).await?.read_at(0, 4).await
    });
    cluster.run_for(SECOND);
    set_shard_blocked(&mut cluster, get_shard(&lock), false);
    let bytes = cluster.finish_task(&read).unwrap();
    assert!(cluster.run_until(5 * SECOND, |_| writes.is_finished()), "the writes continue");
    assert_eq!(read_bytes(&mut cluster, &files, 1)[..4], bytes);
}

#[test]
fn outage_of_the_shard_of_a_lock_stops_no_write_to_another() {
    for is_paused in [false, true] {
        let Scenario { mut cluster, files, lock, .. } = start_scenario();
        let server: MetadataServerId = get_shard(&lock).to_unreplicated_server();
        let faults = match is_paused {
            true => [Fault::PauseServer(server), Fault::ResumeServer(server)],
            false => [Fault::CutPower(server), Fault::StartServer(server)],
        };
        for fault in faults {
            cluster.apply_fault(fault);
            cluster.run_for(5 * OPEN_LEASE_TERM);
            assert_eq!(write_and_sync(&mut cluster, 0, &files[0]), Ok(()));
        }
    }
}

#[test]
fn write_or_removal_of_a_locked_file_discards_no_write_to_another() {
    for is_removal in [false, true] {
        let Scenario { mut cluster, files, lock, lock_path } = start_scenario();
        let writers = [lock.clone(), files[0].clone()];
        cluster.run_task(0, async move |_| {
            writers[0].set_lock(create_request(Some(LockMode::Shared))).await.unwrap();
            for writer in writers {
                writer.write_at(0, b"later").await.unwrap();
            }
        });
        cluster.apply_fault(Fault::PauseClient(0));
        cluster.run_task(1, async move |client| match is_removal {
            true => _ = client.unlink(lock_path).await.unwrap(),
            false => {
                let file = client.open(lock_path, OpenOptions::WRITE).await.unwrap();
                file.append(b"next").await.and(file.close().await).unwrap();
            }
        });
        cluster.run_for(4 * OPEN_LEASE_TERM);
        // The client learns of the stale file before it can flush the other.
        set_shard_blocked(&mut cluster, get_shard(&files[0]), true);
        cluster.apply_fault(Fault::ResumeClient(0));
        cluster.run_for(2 * SECOND);
        set_shard_blocked(&mut cluster, get_shard(&files[0]), false);
        assert_eq!(sync_twice(&mut cluster, 0, &files[0]), [Ok(()), Ok(())], "{is_removal}");
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
    }
}

#[test]
fn stale_file_keeps_its_lock() {
    let Scenario { mut cluster, lock, lock_path, .. } = start_scenario();
    let writer = lock.clone();
    cluster.run_task(0, async move |_| writer.write_at(0, b"later").await.unwrap());
    cluster.apply_fault(Fault::PauseClient(0));
    let next_lock = cluster.run_task(1, async move |client| {
        Rc::new(client.open(lock_path, OpenOptions::WRITE).await.unwrap())
    });
    write_and_sync(&mut cluster, 1, &next_lock).ok();
    cluster.apply_fault(Fault::ResumeClient(0));
    assert_eq!(sync_twice(&mut cluster, 0, &lock)[0], Err(Errno::ESTALE.into()));
    cluster.run_for(4 * OPEN_LEASE_TERM);
    let request = create_request(Some(LockMode::Exclusive));
    let result = cluster.run_task(1, async move |_| next_lock.set_lock(request).await);
    assert_eq!(result, Err(Errno::EAGAIN.into()));
}

#[test]
fn abandoned_change_does_not_follow_the_unlock() {
    for (operation, is_shared) in OPERATIONS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let Scenario { mut cluster, files, lock, lock_path } = start_scenario();
        for client in [0, 1, 0, 1].into_iter().filter(|_| is_shared) {
            write_and_sync(&mut cluster, client, &files[client]).unwrap();
        }
        let node = Node::File(files[0].get_handle());
        cluster.run_task(0, async move |client| {
            // This opens a session, and takes the lease on the name.
            client.set_attributes_of(node, Default::default()).await.unwrap();
            client.stat("/file").await.unwrap();
        });
        let metadata_server = Machine::Server(get_shard(&files[0]).to_unreplicated_server());
        let destination = match operation {
            Operation::Write if is_shared => Machine::DataServer(varve_proto::DataServerId(0)),
            _ => metadata_server,
        };
        let (source, latency) = (Machine::Client(0), SECOND / 2);
        cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
        let file = files[0].clone();
        let (kill, killed) = futures::channel::oneshot::channel::<()>();
        let call = cluster.spawn_task(0, async move |client| {
            let change = Box::pin(operation.change_file(&client, &file));
            futures::future::select(change, killed).await;
            lock.set_lock(create_request(None)).await.unwrap();
        });
        cluster.run_for(SECOND / 20);
        drop(kill);
        cluster.run_task(1, async move |client| {
            let lock = client.open(lock_path, OpenOptions::WRITE).await.unwrap();
            lock.wait_for_lock(create_request(Some(LockMode::Exclusive)), pending()).await.unwrap();
        });
        let old_state = read_file(&mut cluster);
        cluster.finish_task(&call);
        cluster.run_for(5 * SECOND);
        assert_eq!(read_file(&mut cluster), old_state, "{operation:?}, is_shared {is_shared}");
    }
}

/// Client 0 starts to rename `/file`, and then closes its lock file. Returns the sender whose drop
/// abandons the rename.
fn close_lock_during_rename(
    cluster: &mut Cluster,
    file: &Rc<File>,
    lock: Rc<File>,
) -> futures::channel::oneshot::Sender<()> {
    let node = Node::File(file.get_handle());
    cluster.run_task(0, async move |client| {
        // This opens a session, and takes the lease on the name.
        client.set_attributes_of(node, Default::default()).await.unwrap();
        client.stat("/file").await.unwrap();
    });
    let destination = Machine::Server(get_shard(file).to_unreplicated_server());
    let (source, latency) = (Machine::Client(0), SECOND / 2);
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
    let (kill, killed) = futures::channel::oneshot::channel();
    cluster.spawn_task(0, async move |client| {
        let client = client.with_timeout(None);
        futures::future::select(Box::pin(client.rename("/file", "/moved")), killed).await;
    });
    cluster.run_for(SECOND / 20);
    cluster.spawn_task(0, async move |_| drop(lock));
    cluster.run_for(SECOND / 20);
    kill
}

#[test]
fn change_that_is_abandoned_just_after_a_close_does_not_follow_its_unlock() {
    let Scenario { mut cluster, files, lock, lock_path } = start_scenario();
    drop(close_lock_during_rename(&mut cluster, &files[0], lock));
    let _next_lock = cluster.run_task(1, async move |client| {
        let lock = client.open(lock_path, OpenOptions::WRITE).await.unwrap();
        lock.wait_for_lock(create_request(Some(LockMode::Exclusive)), pending()).await.unwrap();
        Rc::new(lock)
    });
    let old_state = read_file(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(read_file(&mut cluster), old_state);
}

#[test]
fn close_releases_its_lock_while_a_running_change_waits_for_a_dead_server() {
    let Scenario { mut cluster, files, lock, lock_path } = start_scenario();
    let next_lock = cluster.run_task(1, async move |client| {
        Rc::new(client.open(lock_path, OpenOptions::WRITE).await.unwrap())
    });
    let _kill = close_lock_during_rename(&mut cluster, &files[0], lock);
    cluster.apply_fault(Fault::CutPower(get_shard(&files[0]).to_unreplicated_server()));
    cluster.run_for(SECOND / 2);
    let request = create_request(Some(LockMode::Exclusive));
    assert_eq!(cluster.run_task(1, async move |_| next_lock.set_lock(request).await), Ok(()));
}
