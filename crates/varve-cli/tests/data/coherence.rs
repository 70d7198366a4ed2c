//! Exclusive leases, write-sharing and fencing between library clients.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use varve_client::{Client, Error, File, OpenOptions};
use varve_cluster::testing::TestCluster;
use varve_proto::{
    AttributeChanges, ContentState, DataServerId, Errno, LockClass, LockMode, LockRequest, Name,
    Node, Sharing, TimeChange, Timestamp,
};

use crate::support::*;

/// Returns two clients, each with `/file` open for reading and writing. The first has created it.
async fn open_on_two_clients(cluster: &TestCluster) -> [(Client, File); 2] {
    let first = connect_client(cluster).await;
    let second = connect_client(cluster).await;
    let first_file = first.create_and_open("/file", 0o644).await.unwrap();
    let second_file = second.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    [(first, first_file), (second, second_file)]
}

async fn get_sharing(client: &Client, file: &File) -> Sharing {
    client.get_file_state(file.get_handle().inode, 0).await.unwrap().data.unwrap().lease.sharing
}

/// Writes `b"ab"` through both files until the file is write-shared.
async fn start_sharing(client: &Client, first: &File, second: &File) {
    wait_until("the file is write-shared", async || {
        first.write_at(0, b"a").await.unwrap();
        second.write_at(1, b"b").await.unwrap();
        get_sharing(client, first).await == Sharing::Shared
    })
    .await;
}

/// A runtime that nobody drives is a suspended client.
fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn unsynced_operations_of_three_clients_match_a_byte_array() {
    let cluster = start_inline_cluster(3);
    let [first, second] = open_on_two_clients(&cluster).await;
    let third = connect_client(&cluster).await;
    let third_file = third.open("/file", OpenOptions::READ_WRITE).await.unwrap();
    let users = [first, second, (third, third_file)];
    let mut random = fastrand::Rng::with_seed(1);
    let mut expected = Vec::new();
    for step in 0..600 {
        if step % 150 == 149 {
            let (client, file) = &users[0];
            wait_until("the sharing has ended", async || {
                assert_eq!(client.stat("/file").await.unwrap().size, expected.len() as u64);
                !get_sharing(client, file).await.is_shared()
            })
            .await;
        }
        let (client, file) = &users[random.usize(..3)];
        let offset = random.usize(..4 * MIB);
        let max_length = [100, 3 * MIB / 2][random.usize(..2)];
        let length = random.usize(1..max_length);
        match random.u8(..10) {
            0..3 => {
                let data = generate_bytes(step, length);
                file.write_at(offset as u64, &data).await.unwrap();
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..][..length].copy_from_slice(&data);
            }
            3 => {
                let data = generate_bytes(step, length);
                assert_eq!(file.append(&data).await.unwrap(), expected.len() as u64, "{step}");
                expected.extend(data);
            }
            4 => {
                file.truncate(offset as u64).await.unwrap();
                expected.resize(offset, 0);
            }
            5 => assert_eq!(client.stat("/file").await.unwrap().size, expected.len() as u64),
            _ => {
                let bytes = file.read_at(offset as u64, length).await.unwrap();
                let remainder = expected.get(offset..).unwrap_or_default();
                assert_same_bytes(&bytes, &remainder[..length.min(remainder.len())], step);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stat_call_sees_a_buffered_write_whose_times_never_move() {
    let cluster = start_inline_cluster(2);
    let [(writer, file), (other, _)] = open_on_two_clients(&cluster).await;
    let created = other.stat("/file").await.unwrap();
    file.write_at(5, b"abc").await.unwrap();
    let written = other.stat("/file").await.unwrap();
    assert!(written.modify_time > created.modify_time);
    assert_eq!(written.contents, ContentState::Volatile);
    let node = Node::File(file.get_handle());
    let check_stat_calls = async || {
        for client in [&writer, &other] {
            let name = Name::new("file").unwrap();
            let lookup = client.lookup_with_attributes_at(client.get_root(), name.clone());
            for actual in [
                client.lstat("/file").await.unwrap(),
                client.get_attributes_of(node).await.unwrap(),
                client.stat_at(client.get_root(), name).await.unwrap(),
                lookup.await.unwrap().1.unwrap(),
            ] {
                assert_eq!(
                    (actual.size, actual.modify_time, actual.change_time),
                    (8, written.modify_time, written.change_time)
                );
            }
        }
    };
    check_stat_calls().await;
    assert_eq!(get_sharing(&other, &file).await, Sharing::Exclusive(writer.get_client_id()));
    file.close().await.unwrap();
    check_stat_calls().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn explicit_modify_time_is_ordered_with_other_clients_writes() {
    let cluster = start_inline_cluster(2);
    let [(first, first_file), (second, second_file)] = open_on_two_clients(&cluster).await;
    let time = Timestamp(1_000_000_000);
    let changes =
        AttributeChanges { modify_time: Some(TimeChange::At(time)), ..Default::default() };
    for _ in ["exclusive", "shared"] {
        first_file.write_at(0, b"a").await.unwrap();
        second.set_attributes("/file", changes).await.unwrap();
        first_file.sync().await.unwrap();
        assert_eq!(first.stat("/file").await.unwrap().modify_time, time);
        first_file.write_at(0, b"a").await.unwrap();
        assert!(second.stat("/file").await.unwrap().modify_time > time);
        start_sharing(&first, &first_file, &second_file).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sole_writer_regains_its_lease_while_a_reader_has_the_file_open() {
    let cluster = start_inline_cluster(2);
    let [(writer, file), (_, other_file)] = open_on_two_clients(&cluster).await;
    start_sharing(&writer, &file, &other_file).await;
    let mut expected = b"ab".to_vec();
    wait_until("the writer has its lease", async || {
        file.append(b"c").await.unwrap();
        expected.push(b'c');
        get_sharing(&writer, &file).await == Sharing::Exclusive(writer.get_client_id())
    })
    .await;
    assert_eq!(read_contents(&other_file).await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_at_the_end_of_a_growing_file_sees_each_write_and_no_gap() {
    let cluster = start_inline_cluster(3);
    let [(_, writer), (_, reader)] = open_on_two_clients(&cluster).await;
    let expected = generate_bytes(1, 40 * MIB);
    let written_size = AtomicUsize::new(0);
    let write_records = async {
        for record in expected.chunks(700_001) {
            writer.write_at(written_size.load(SeqCst) as u64, record).await.unwrap();
            written_size.fetch_add(record.len(), SeqCst);
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    };
    let follow_file = async {
        let mut offset = 0;
        while offset < expected.len() {
            let min_size = written_size.load(SeqCst);
            let bytes = reader.read_at(offset as u64, expected.len()).await.unwrap();
            assert_same_bytes(&bytes, &expected[offset..][..bytes.len()], offset);
            offset += bytes.len();
            assert!(offset >= min_size, "end of file at {offset}, before {min_size}");
        }
    };
    tokio::join!(write_records, follow_file);
}

#[tokio::test(flavor = "multi_thread")]
async fn exclusive_lease_survives_a_restart_of_the_owner_shard() {
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), 1, 1);
    let [(_, writer), (_, reader)] = open_on_two_clients(&cluster).await;
    cluster
        .kill_server(writer.get_handle().inode.get_owner_shard().to_unreplicated_server())
        .unwrap();
    writer.write_at(0, b"before").await.unwrap();
    cluster.start_all().unwrap();
    writer.append(b" after").await.unwrap();
    assert_eq!(read_contents(&reader).await.unwrap(), b"before after");
}

#[test]
fn suspended_holder_loses_its_lease_and_its_unsynced_writes() {
    let cluster = start_cluster(2);
    let suspended = create_runtime();
    let file = suspended.block_on(async {
        let file = connect_client(&cluster).await.create_and_open("/file", 0o644).await.unwrap();
        file.write_at(0, b"synced").await.unwrap();
        file.sync().await.unwrap();
        file.write_at(0, b"never synced").await.unwrap();
        file
    });
    let running = create_runtime();
    let successor = running.block_on(async {
        let client = connect_client(&cluster).await;
        assert_eq!(client.stat("/file").await.unwrap().size, 6);
        let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
        file.write_at(0, b"SY").await.unwrap();
        assert_eq!(file.sync().await.unwrap_err(), Errno::EIO);
        file.sync().await.unwrap();
        file
    });
    suspended.block_on(async {
        assert_eq!(file.sync().await.unwrap_err(), Errno::ESTALE);
        assert_eq!(file.write_at(0, b"x").await.unwrap_err(), Errno::ESTALE);
    });
    assert_eq!(running.block_on(read_contents(&successor)).unwrap(), b"SYnced");
}

#[test]
fn suspended_client_cannot_write_after_its_lock_was_taken() {
    let cluster = start_cluster(1);
    let mode = Some(LockMode::Exclusive);
    let lock =
        LockRequest { class: LockClass::Flock, owner: 1, pid: 1, start: 0, end: u64::MAX, mode };
    let open_and_lock = async || {
        let client = connect_client(&cluster).await;
        let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
        file.wait_for_lock(lock, std::future::pending()).await.unwrap();
        file
    };
    cluster.run_successfully(["touch", "/file"]);
    let suspended = create_runtime();
    let running = create_runtime();
    let file = suspended.block_on(open_and_lock());
    let successor = running.block_on(open_and_lock());
    assert_eq!(suspended.block_on(file.write_at(0, b"late")).unwrap_err(), Errno::ESTALE);
    assert_eq!(running.block_on(read_contents(&successor)).unwrap(), b"");
}

#[tokio::test(flavor = "multi_thread")]
async fn flush_reports_a_lost_write_and_each_sync_consumes_it_once() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", b"old").await.unwrap();
    // The only copy of the block that the next write completes is destroyed.
    std::fs::write(&list_object_paths(&cluster)[0], b"bad").unwrap();
    let writer = client.open("/file", OpenOptions::WRITE).await.unwrap();
    let reader = client.open("/file", OpenOptions::READ).await.unwrap();
    writer.write_at(3, b"lost").await.unwrap();
    let error = writer.flush().await.unwrap_err();
    assert!(error.to_string().contains("wrong checksum"), "{error}");
    assert_eq!(writer.flush().await.unwrap_err(), error);
    assert_eq!(writer.write_at(7, b"next").await.unwrap_err(), error);
    let later_reader = client.open("/file", OpenOptions::READ).await.unwrap();
    for file in [&reader, &later_reader, &writer] {
        assert_eq!(file.sync().await.unwrap_err(), error);
        file.sync().await.unwrap();
    }
    assert_eq!(client.stat("/file").await.unwrap().size, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_without_a_data_server_fails_at_once_and_loses_nothing() {
    let cluster = start_inline_cluster(0);
    let client = create_client(&cluster);
    let file = client.create_and_open("/file", 0o644).await.unwrap();
    assert_eq!(file.write_at(0, b"data").await.unwrap_err(), Errno::ENOSPC);
    file.close().await.unwrap();
    assert_eq!(client.stat("/file").await.unwrap().size, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn applied_truncation_that_cannot_finish_has_an_unknown_outcome() {
    let cluster = start_cluster(2);
    let [(first, first_file), (_, second_file)] = open_on_two_clients(&cluster).await;
    start_sharing(&first, &first_file, &second_file).await;
    cluster.kill_server(get_stripe_servers(&first, &first_file).await[1]).unwrap();
    let result = first.with_timeout(SHORT_TIMEOUT).truncate_file(first_file.get_handle(), 1).await;
    assert_eq!(result.unwrap_err().to_errno(), Errno::EIO);
    cluster.start_all().unwrap();
    assert_eq!(read_contents(&second_file).await.unwrap(), b"a");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_a_dead_data_server_fill_only_their_share_of_the_buffers() {
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    let paths = Vec::from_iter((0..300).map(|index| format!("/{index}")));
    let creations = paths.iter().map(|path| write_file(&client, path, b""));
    futures::future::try_join_all(creations).await.unwrap();
    cluster.kill_server(get_data_server(0)).unwrap();
    let contents = generate_bytes(1, 2 * MIB);
    let mut buffered_count = 0;
    for path in &paths {
        let client = client.with_timeout(5 * SHORT_TIMEOUT);
        match client.open(path, OpenOptions::WRITE).await.unwrap().write_at(0, &contents).await {
            Err(Error::DataUnavailable { server: DataServerId(0), .. }) => break,
            result => result.unwrap(),
        }
        buffered_count += 1;
    }
    assert!((1..=32).contains(&buffered_count), "{buffered_count} MiB in a grant of up to 32 MiB");
    write_file(&client, "/new", &contents).await.unwrap();
    assert_same_bytes(&read_file(&client, "/new").await.unwrap(), &contents, "new file");
    cluster.start_all().unwrap();
    let reader = create_client(&cluster);
    for path in &paths[..buffered_count] {
        assert_same_bytes(&read_file(&reader, path).await.unwrap(), &contents, path);
    }
}
