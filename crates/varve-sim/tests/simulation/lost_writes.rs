//! A sync on any client reports the loss of another client's returned writes.

mod lock_fence;

use std::rc::Rc;

use varve_client::{Error, File, OpenOptions};
use varve_proto::{
    AttributeChanges, DataServerId, Errno, LockMode, MetadataServerId, Node, Sharing, TimeChange,
};
use varve_sim::{Cluster, Fault, Machine};

use crate::file_support::{
    OPEN_LEASE_TERM, create_config, create_shared_file, open_shared_file, read_bytes,
    read_data_state,
};
use crate::support::SECOND;

const EIO: Result<(), Error> = Err(Error::Errno(Errno::EIO));

/// Returns a file to which client 0 has a buffered write.
fn buffer_write() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = open_shared_file();
    let writer = files[0].clone();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, b"f").await.unwrap();
        writer.sync().await.unwrap();
        assert!(writer.try_write_at(5, b"+").unwrap());
    });
    (cluster, files)
}

fn lose_write() -> (Cluster, Rc<File>) {
    let (mut cluster, [_, file]) = buffer_write();
    cluster.apply_fault(Fault::RestartClient(0));
    (cluster, file)
}

fn open_file(cluster: &mut Cluster, client: usize, options: OpenOptions) -> Rc<File> {
    cluster.run_task(client, async move |it| Rc::new(it.open("/file", options).await.unwrap()))
}

fn sync_twice(cluster: &mut Cluster, client: usize, file: &Rc<File>) -> [Result<(), Error>; 2] {
    let file = file.clone();
    cluster.run_task(client, async move |_| [file.sync().await, file.sync().await])
}

/// Writes through `file` on client 1, which ends the lease of client 0.
fn take_lease(cluster: &mut Cluster, file: &Rc<File>) {
    let file = file.clone();
    cluster.run_task(1, async move |_| file.write_at(0, b"F").await.unwrap());
}

#[test]
fn sync_reports_an_expired_holder_once_for_each_open_file() {
    let (mut cluster, file) = lose_write();
    let other_file = open_file(&mut cluster, 1, OpenOptions::READ);
    assert_eq!(sync_twice(&mut cluster, 1, &file), [EIO, Ok(())]);
    take_lease(&mut cluster, &file);
    assert_eq!(sync_twice(&mut cluster, 1, &file), [Ok(()), Ok(())]);
    assert_eq!(sync_twice(&mut cluster, 1, &other_file), [EIO, Ok(())]);
}

#[test]
fn loss_outlasts_its_lease_and_a_restart_until_a_sync_has_reported_it() {
    let (mut cluster, file) = lose_write();
    take_lease(&mut cluster, &file);
    let server = file.get_handle().inode.get_owner_shard().to_unreplicated_server();
    cluster.apply_fault(Fault::CutPower(server));
    cluster.apply_fault(Fault::StartServer(server));
    for expected in [EIO, Ok(())] {
        let new_file = open_file(&mut cluster, 0, OpenOptions::READ);
        assert_eq!(sync_twice(&mut cluster, 0, &new_file), [expected, Ok(())]);
        drop(new_file);
        cluster.run_for(SECOND);
    }
    assert_eq!(sync_twice(&mut cluster, 1, &file), [EIO, Ok(())]);
}

#[test]
fn truncation_to_zero_makes_a_loss_obsolete() {
    let (mut cluster, _) = lose_write();
    let file = open_file(&mut cluster, 0, OpenOptions { truncate: true, ..OpenOptions::WRITE });
    assert_eq!(sync_twice(&mut cluster, 0, &file), [Ok(()), Ok(())]);
}

#[test]
fn sync_reports_the_writes_that_a_closing_client_has_discarded() {
    let (mut cluster, [_writer, file]) = buffer_write();
    let (source, destination) = (Machine::Client(0), Machine::DataServer(DataServerId(0)));
    cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    cluster.run_task(0, async |client| client.with_timeout(SECOND / 2).close().await);
    assert_eq!(sync_twice(&mut cluster, 1, &file), [EIO, Ok(())]);
}

#[test]
fn sync_succeeds_after_a_pause_beyond_the_term_that_has_lost_nothing() {
    let (mut cluster, files) = buffer_write();
    cluster.apply_fault(Fault::PauseClient(0));
    cluster.run_for(2 * OPEN_LEASE_TERM);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.run_for(SECOND);
    assert_eq!(sync_twice(&mut cluster, 1, &files[1]), [Ok(()), Ok(())]);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+");
}

/// Pauses client 0 with a buffered write, and ends its lease by an open for writing on client 1.
fn expire_lease() -> (Cluster, [Rc<File>; 2]) {
    let (mut cluster, files) = buffer_write();
    cluster.apply_fault(Fault::PauseClient(0));
    open_file(&mut cluster, 1, OpenOptions::READ_WRITE);
    assert_eq!(read_data_state(&mut cluster, &files[1]).lease.sharing, Sharing::None);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    (cluster, files)
}

fn lock_file(cluster: &mut Cluster, client: usize, path: &'static str) -> File {
    cluster.run_task(client, async move |client| {
        let file = client.open(path, OpenOptions::READ_WRITE).await.unwrap();
        let request = crate::lock_files::create_request(Some(LockMode::Exclusive));
        file.wait_for_lock(request, std::future::pending()).await.unwrap();
        file
    })
}

#[test]
fn paused_writer_commits_its_writes_if_the_contents_are_unchanged() {
    for sets_time in [false, true] {
        let (mut cluster, files) = expire_lease();
        let node = Node::File(files[0].get_handle());
        if sets_time {
            let now = Some(TimeChange::Now);
            let changes =
                AttributeChanges { access_time: now, modify_time: now, ..Default::default() };
            cluster.run_task(1, async move |it| it.set_attributes_of(node, changes).await.unwrap());
        }
        let stat = cluster.spawn_task(0, async move |it| it.get_attributes_of(node).await);
        cluster.apply_fault(Fault::ResumeClient(0));
        assert_eq!(cluster.finish_task(&stat).unwrap().size, 6);
        assert_eq!(sync_twice(&mut cluster, 0, &files[0]), [Ok(()), Ok(())]);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+");
        assert_eq!(sync_twice(&mut cluster, 1, &files[1]), [Ok(()), Ok(())]);
        let writer = files[0].clone();
        cluster.run_task(0, async move |_| assert_eq!(writer.append(b"+").await, Ok(6)));
    }
}

#[test]
fn paused_writer_loses_its_writes_after_any_change_of_the_contents() {
    for is_truncation in [false, true] {
        let (mut cluster, files) = expire_lease();
        let file = files[1].clone();
        // Both restore the size and the bytes that the lease has left.
        cluster.run_task(1, async move |client| match is_truncation {
            true => client.truncate_file(file.get_handle(), 5).await.unwrap(),
            false => file.write_at(0, b"f").await.and(file.flush().await).unwrap(),
        });
        cluster.apply_fault(Fault::ResumeClient(0));
        assert_eq!(sync_twice(&mut cluster, 0, &files[0])[0], Err(Errno::ESTALE.into()));
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
        assert_eq!(sync_twice(&mut cluster, 1, &files[1]), [EIO, Ok(())]);
    }
}

#[test]
fn paused_writer_that_has_lost_a_lock_on_any_file_commits_nothing() {
    for path in ["/file", "/lock"] {
        let (mut cluster, files) = open_shared_file();
        cluster.run_task(0, async |client| client.create("/lock", 0o666).await.unwrap());
        let _lock = lock_file(&mut cluster, 0, path);
        let writer = files[0].clone();
        cluster.run_task(0, async move |_| writer.write_at(5, b"+").await.unwrap());
        cluster.apply_fault(Fault::PauseClient(0));
        let _next_lock = lock_file(&mut cluster, 1, path);
        open_file(&mut cluster, 1, OpenOptions::READ_WRITE);
        cluster.apply_fault(Fault::ResumeClient(0));
        assert_eq!(sync_twice(&mut cluster, 0, &files[0])[0], Err(Errno::ESTALE.into()), "{path}");
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    }
}

/// Client 0 locks `/lock`, and buffers an overwrite of `/file`.
fn buffer_write_under_lock() -> (Cluster, [Rc<File>; 2], Rc<File>) {
    let (mut cluster, files) = open_shared_file();
    cluster.run_task(0, async |client| client.create("/lock", 0o666).await.unwrap());
    let lock = Rc::new(lock_file(&mut cluster, 0, "/lock"));
    let writer = files[0].clone();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, b"f").await.and(writer.sync().await).unwrap();
        assert!(writer.try_write_at(0, b"later").unwrap());
    });
    (cluster, files, lock)
}

/// Checks that client 0, which has returned, discards its write and that both clients report that.
fn check_late_write_is_refused(cluster: &mut Cluster, files: &[Rc<File>; 2]) {
    cluster.run_for(5 * SECOND);
    assert_eq!(read_bytes(cluster, files, 1), b"first");
    assert_eq!(sync_twice(cluster, 0, &files[0])[0], Err(Errno::ESTALE.into()));
    assert_eq!(sync_twice(cluster, 1, &files[1]), [EIO, Ok(())]);
}

#[test]
fn lease_is_not_resumed_if_the_lost_lock_file_had_buffered_writes() {
    let (mut cluster, files, lock) = buffer_write_under_lock();
    let writer = lock.clone();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, b"1").await.and(writer.sync().await).unwrap();
    });
    let writers = [lock.clone(), files[0].clone()];
    cluster.run_task(0, async move |_| {
        writers.iter().for_each(|it| assert!(it.try_write_at(0, b"later").unwrap()));
    });
    cluster.apply_fault(Fault::PauseClient(0));
    // Without a recall, client 0 first learns of the loss from the lock file's state.
    for server in [0, 1].map(|index| Machine::Server(MetadataServerId(index))) {
        cluster.apply_fault(Fault::BreakConnections(Machine::Client(0), server));
    }
    let next_lock = Rc::new(lock_file(&mut cluster, 1, "/lock"));
    let writer = next_lock.clone();
    cluster.run_task(1, async move |_| writer.write_at(0, b"2").await.unwrap());
    open_file(&mut cluster, 1, OpenOptions::READ_WRITE);
    cluster.apply_fault(Fault::ResumeClient(0));
    check_late_write_is_refused(&mut cluster, &files);
}

#[test]
fn late_write_is_refused_if_the_next_lock_holder_only_reads() {
    let (mut cluster, files, _lock) = buffer_write_under_lock();
    cluster.apply_fault(Fault::PauseClient(0));
    let _next_lock = lock_file(&mut cluster, 1, "/lock");
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    cluster.apply_fault(Fault::ResumeClient(0));
    check_late_write_is_refused(&mut cluster, &files);
}

fn set_all_links_blocked(cluster: &mut Cluster, is_blocked: bool) {
    let servers = [0, 1].map(|index| Machine::Server(MetadataServerId(index)));
    for server in servers.into_iter().chain([Machine::DataServer(DataServerId(0))]) {
        for (source, destination) in [(Machine::Client(0), server), (server, Machine::Client(0))] {
            cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
        }
    }
}

#[test]
fn flush_that_began_in_a_partition_ends_with_the_loss_of_a_lock() {
    let (mut cluster, files, _lock) = buffer_write_under_lock();
    set_all_links_blocked(&mut cluster, true);
    let _next_lock = lock_file(&mut cluster, 1, "/lock");
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
    set_all_links_blocked(&mut cluster, false);
    check_late_write_is_refused(&mut cluster, &files);
}

#[test]
fn writer_that_has_kept_its_lock_commits_after_a_lapse() {
    for is_paused in [false, true] {
        let (mut cluster, files, _lock) = buffer_write_under_lock();
        match is_paused {
            true => cluster.apply_fault(Fault::PauseClient(0)),
            false => set_all_links_blocked(&mut cluster, true),
        }
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first");
        match is_paused {
            true => cluster.apply_fault(Fault::ResumeClient(0)),
            false => set_all_links_blocked(&mut cluster, false),
        }
        assert_eq!(sync_twice(&mut cluster, 0, &files[0]), [Ok(()), Ok(())]);
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"later");
    }
}

#[test]
fn resumed_lease_does_not_hide_an_earlier_loss() {
    let (mut cluster, file) = lose_write();
    let writer = open_file(&mut cluster, 0, OpenOptions::READ_WRITE);
    let first_writer = writer.clone();
    cluster.run_task(0, async move |_| first_writer.write_at(5, b"+").await.unwrap());
    cluster.apply_fault(Fault::PauseClient(0));
    open_file(&mut cluster, 1, OpenOptions::READ_WRITE);
    cluster.apply_fault(Fault::ResumeClient(0));
    cluster.run_task(0, async move |_| writer.flush().await.unwrap());
    assert_eq!(sync_twice(&mut cluster, 1, &file), [EIO, Ok(())]);
    assert_eq!(read_bytes(&mut cluster, &[file.clone(), file], 1), b"first+");
}

/// Makes random writes, syncs and releases of the lease, and returns the expected contents.
async fn write_randomly(file: &File, mut random: fastrand::Rng) -> Result<Vec<u8>, Error> {
    let max_offset = [100, 20_000, 2 << 20][random.usize(..3)];
    let mut contents = b"first".to_vec();
    for value in 1..12 {
        let offset = if random.bool() { contents.len() } else { random.usize(..max_offset) };
        let end = offset + random.usize(1..max_offset.min(9000));
        contents.resize(contents.len().max(end), 0);
        contents[offset..end].fill(value);
        file.write_at(offset as u64, &contents[offset..end]).await?;
        match random.u8(..3) {
            0 => file.sync().await?,
            1 => file.flush().await?,
            _ => {}
        }
    }
    file.sync().await.map(|()| contents)
}

#[test]
fn pause_at_any_step_of_a_flush_loses_nothing_beside_an_open() {
    let mut eviction_count = 0;
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut config = create_config(seed, 2, random.u8(1..=2));
        config.settings.open_lease_term = OPEN_LEASE_TERM;
        config.inline_file_bytes = if random.bool() { 0 } else { 16 << 10 };
        let (mut cluster, [writer, reader]) = create_shared_file(Cluster::start_cluster(config));
        let delay = std::time::Duration::from_micros(random.u64(..10_000));
        let writes = cluster.spawn_task(0, async move |_| write_randomly(&writer, random).await);
        cluster.run_for(delay);
        cluster.apply_fault(Fault::PauseClient(0));
        cluster.run_for(SECOND);
        open_file(&mut cluster, 1, OpenOptions::READ_WRITE);
        eviction_count += read_data_state(&mut cluster, &reader).lease.eviction_count;
        cluster.apply_fault(Fault::ResumeClient(0));
        let expected =
            cluster.finish_task(&writes).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        let actual = cluster.run_task(1, async move |_| reader.read_at(0, 4 << 20).await.unwrap());
        assert!(actual == expected, "seed {seed} gives other contents");
    }
    assert!(eviction_count >= 50, "only {eviction_count} leases have expired");
}
