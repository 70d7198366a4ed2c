//! Small files, whose contents are in their inodes.

use std::rc::Rc;

use varve_client::{File, OpenOptions};
use varve_proto::{
    Change, ChangeOutput, DataChange, DataServerId, DataState, Errno, InlineContents,
    MAX_INLINE_FILE_BYTES, Query, Sharing, Space, WriteSummary,
};
use varve_sim::{Cluster, DataFault, DiskSpace, FIRST_INLINE_SEED, Fault, Machine};

use crate::file_support::*;
use crate::support::SECOND;

const LIMIT: usize = 16 << 10;
const SERVER: DataServerId = DataServerId(0);

#[test]
fn quick_inline_seeds_pass() {
    let marks = [
        "inline_commit_refused",
        "inline_file_committed",
        "inline_file_contended",
        "inline_file_moved",
        "lease_holder_unresponsive",
    ];
    check_seeds(FIRST_INLINE_SEED, 300, &marks);
}

fn start_cluster() -> Cluster {
    let mut config = create_config(1, 1, 1);
    config.settings.open_lease_term = OPEN_LEASE_TERM;
    config.inline_file_bytes = LIMIT as u64;
    Cluster::start_cluster(config)
}

/// Returns an inline file with the bytes `first`, which both clients have open.
fn open_inline_file() -> (Cluster, [Rc<File>; 2]) {
    create_shared_file(start_cluster())
}

fn append_bytes(cluster: &mut Cluster, files: &[Rc<File>], client: usize, bytes: &'static [u8]) {
    let file = files[client].clone();
    cluster.run_task(client, async move |_| file.append(bytes).await.unwrap());
}

fn sync_file(cluster: &mut Cluster, files: &[Rc<File>]) -> DataState {
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.sync().await.unwrap());
    read_data_state(cluster, &files[0])
}

fn set_shard_space(cluster: &mut Cluster, space: DiskSpace) {
    for server in cluster.get_all_servers().iter() {
        cluster.apply_fault(Fault::SetDiskSpace(server, space));
    }
    cluster.run_for(SECOND / 10);
}

/// Sends the next commit of the lease holder in `data`.
fn send_commit(
    cluster: &mut Cluster,
    file: &File,
    data: &DataState,
    bytes: &'static [u8],
) -> Result<ChangeOutput, varve_client::Error> {
    let Sharing::Exclusive(holder) = data.lease.sharing else { panic!("no lease in {data:?}") };
    let contents = InlineContents { revision: data.contents.revision + 1, bytes: bytes.into() };
    let change = DataChange::CommitExclusive {
        blocks: Default::default(),
        subscription_sequence: None,
        holder,
        generation: data.lease.generation,
        epoch: data.fencing.epoch,
        writes: Some(WriteSummary { size: bytes.len() as u64, ..WriteSummary::default() }),
        contents: Some(contents.into()),
        releases_lease: false,
    };
    let change = Change::Data { inode: file.get_handle().inode, change };
    cluster.run_task(1, async move |client| client.change(change).await.map(|it| it.output))
}

#[test]
fn file_moves_when_it_exceeds_the_limit_and_returns_only_through_size_0() {
    let (mut cluster, files) = open_inline_file();
    append_bytes(&mut cluster, &files, 0, &[b'+'; LIMIT - 5]);
    assert!(sync_file(&mut cluster, &files).is_inline());
    append_bytes(&mut cluster, &files, 0, b"+");
    assert!(!sync_file(&mut cluster, &files).is_inline());
    for (size, expected) in [(3, &b"fir!"[..]), (0, b"!")] {
        let file = files[0].clone();
        cluster.run_task(0, async move |_| file.truncate(size).await.unwrap());
        append_bytes(&mut cluster, &files, 0, b"!");
        assert_eq!(sync_file(&mut cluster, &files).is_inline(), size == 0);
        assert_eq!(read_bytes(&mut cluster, &files, 0), expected);
    }
}

#[test]
fn file_moves_when_it_becomes_write_shared() {
    let (mut cluster, files) = open_inline_file();
    for (client, bytes) in [(0, b"a"), (1, b"b"), (0, b"c"), (1, b"d")] {
        append_bytes(&mut cluster, &files, client, bytes);
    }
    let data = read_data_state(&mut cluster, &files[0]);
    assert!(data.lease.sharing.is_shared() && !data.is_inline(), "{data:?}");
    assert_eq!(read_bytes(&mut cluster, &files, 0), b"firstabcd");
}

#[test]
fn unfinished_move_of_an_unresponsive_holder_leaves_no_byte() {
    let (mut cluster, files) = open_inline_file();
    let file = files[0].clone();
    cluster.run_task(0, async move |_| {
        file.truncate(2 * LIMIT as u64).await.unwrap();
        file.write_at(2, b"unsynced").await.unwrap();
    });
    for server in cluster.get_all_servers().iter() {
        let (source, destination) = (Machine::Client(0), Machine::Server(server));
        cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked: true });
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first\0\0\0\0\0");
    append_bytes(&mut cluster, &files, 1, b"!");
    let file = files[1].clone();
    let results = cluster.run_task(1, async move |_| [file.sync().await, file.sync().await]);
    assert_eq!(results, [Err(Errno::EIO.into()), Ok(())]);
    assert!(!read_data_state(&mut cluster, &files[1]).is_inline());
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first\0\0\0\0\0");
}

#[test]
fn reader_sees_each_commit_of_an_unresponsive_holder() {
    let (mut cluster, files) = open_inline_file();
    append_bytes(&mut cluster, &files, 0, b"+1");
    for server in cluster.get_all_servers().iter() {
        let (source, destination) = (Machine::Client(0), Machine::Server(server));
        cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency: 2 * SECOND });
    }
    let file = files[0].clone();
    cluster.spawn_task(0, async move |_| file.sync().await);
    cluster.run_for(SECOND / 100);
    cluster.apply_fault(Fault::PauseClient(0));
    // The commit arrives during this read's wait.
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
    cluster.run_for(3 * SECOND);
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
}

#[test]
fn buffered_write_goes_to_the_data_servers_if_its_shard_fills_up() {
    let (mut cluster, files) = open_inline_file();
    append_bytes(&mut cluster, &files, 0, b"+1");
    let old_data = read_data_state(&mut cluster, &files[0]);
    set_shard_space(&mut cluster, DiskSpace::BelowReserve);
    assert!(!sync_file(&mut cluster, &files).is_inline());
    set_shard_space(&mut cluster, DiskSpace::Ample);
    let delayed_result = send_commit(&mut cluster, &files[0], &old_data, b"first+1");
    assert_eq!(delayed_result, Ok(ChangeOutput::StaleEpoch));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
}

#[test]
fn write_that_returned_has_the_space_for_its_move() {
    const FILE_COUNT: usize = 300;
    let mut cluster = start_cluster();
    let free = Space { bytes: 3 << 20, object_count: 100_000 };
    cluster.apply_fault(Fault::DataServer(SERVER, DataFault::SetFreeSpace(Some(free))));
    cluster.run_task(0, async |client| {
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            let file = client.create_and_open(format!("/{index}"), 0o666).await.unwrap();
            file.write_at(0, &[1; LIMIT]).await.unwrap();
            file.sync().await.unwrap();
            files.push(file);
        }
        let mut sizes = Vec::new();
        for file in &files {
            let result = file.append(&[1]).await.inspect_err(|it| assert_eq!(*it, Errno::ENOSPC));
            sizes.push(LIMIT + usize::from(result.is_ok()));
        }
        assert!(sizes.contains(&LIMIT) && sizes.contains(&(LIMIT + 1)), "{sizes:?}");
        for (file, size) in files.iter().zip(sizes) {
            file.sync().await.unwrap();
            assert!(file.read_at(0, 2 * LIMIT).await.unwrap() == vec![1; size]);
        }
    });
}

#[test]
fn delayed_or_invalid_commit_changes_no_byte() {
    let (mut cluster, files) = open_inline_file();
    append_bytes(&mut cluster, &files, 0, b"+1");
    let old_data = read_data_state(&mut cluster, &files[0]);
    let data = sync_file(&mut cluster, &files);
    for bytes in [&[][..], &[1; MAX_INLINE_FILE_BYTES as usize + 1]] {
        assert_eq!(send_commit(&mut cluster, &files[0], &data, bytes).unwrap_err(), Errno::EINVAL);
    }
    for bytes in [&b"+2+"[..], &[b'+'; LIMIT]] {
        append_bytes(&mut cluster, &files, 0, bytes);
        let data = sync_file(&mut cluster, &files);
        send_commit(&mut cluster, &files[0], &old_data, b"first+1").unwrap();
        assert_eq!(read_data_state(&mut cluster, &files[0]), data);
    }
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1+2+");
}

#[test]
fn only_an_open_fetches_contents_and_no_link_or_rename_logs_them() {
    let mut cluster = start_cluster();
    let inode = cluster.run_task(0, async |client| {
        let file = client.create_and_open("/large", 0o666).await.unwrap();
        let inode = file.get_handle().inode;
        file.write_at(0, &[1; LIMIT]).await.unwrap();
        file.close().await.map(|()| inode).unwrap()
    });
    let count_log_bytes = |cluster: &Cluster| -> u64 {
        let get_host = |shard| cluster.get_host(cluster.find_leader(shard).unwrap()).unwrap();
        cluster.get_all_shards().iter().map(|it| get_host(it).get_durable_position(it).0).sum()
    };
    let log_bytes = count_log_bytes(&cluster);
    cluster.run_task(0, async move |client| {
        let has_contents =
            || client.query_cache(&Query::GetFileState { inode, access: 0 }).is_some();
        client.link("/large", "/link").await.unwrap();
        assert!(!has_contents());
        client.rename("/large", "/renamed").await.unwrap();
        assert_eq!(client.stat("/link").await.unwrap().size, LIMIT as u64);
        assert!(!has_contents());
        client.open("/link", OpenOptions::READ).await.unwrap();
        assert!(has_contents());
    });
    assert!((1..LIMIT as u64).contains(&(count_log_bytes(&cluster) - log_bytes)));
}

#[test]
fn new_small_file_needs_no_data_server() {
    let mut cluster = start_cluster();
    let crash = DataFault::Crash { loses_power: false, downtime: 100 * SECOND };
    cluster.apply_fault(Fault::DataServer(SERVER, crash));
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.close().await.unwrap();
    });
    let files = open_on_both_clients(&mut cluster);
    append_bytes(&mut cluster, &files, 1, b"+1");
    assert_eq!(read_bytes(&mut cluster, &files, 0), b"first+1");
    cluster.run_for(100 * SECOND);
    append_bytes(&mut cluster, &files, 0, &[b'+'; LIMIT]);
    assert!(!sync_file(&mut cluster, &files).is_inline());
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1+++");
}

#[test]
fn inline_file_moves_to_other_servers_if_its_own_is_full() {
    for (is_contended, bytes) in [(true, &[b'+'; 5][..]), (false, &[b'+'; LIMIT])] {
        let mut config = create_config(1, 3, 1);
        config.inline_file_bytes = LIMIT as u64;
        let mut cluster = Cluster::start_cluster(config);
        cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
        let files = open_on_both_clients(&mut cluster);
        append_bytes(&mut cluster, &files, 0, b"first");
        let server = sync_file(&mut cluster, &files).layout.stripes[0].get_primary().server;
        cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
        cluster.run_for(2 * SECOND);
        if is_contended {
            read_bytes(&mut cluster, &files, 1);
        }
        append_bytes(&mut cluster, &files, 0, bytes);
        assert!(!sync_file(&mut cluster, &files).is_inline());
        assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+++++");
    }
}
