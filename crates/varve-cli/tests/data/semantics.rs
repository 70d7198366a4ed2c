//! Reads, writes, appends and truncations on a healthy cluster.

use futures::future::join_all;
use varve_client::OpenOptions;
use varve_proto::{Credentials, Errno, MAX_FILE_BYTES, MAX_TRUNCATION_COUNT};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn random_operations_match_a_byte_array() {
    let cluster = start_inline_cluster(3);
    let clients = [connect_client(&cluster).await, connect_client(&cluster).await];
    let mut file = clients[0].create_and_open("/file", 0o644).await.unwrap();
    let (mut random, mut expected) = (fastrand::Rng::with_seed(1), Vec::new());
    let mut read_offset = 0;
    for step in 0..4000 {
        let offset = random.usize(..7 * MIB);
        let max_length = [100, 20_000, 2 * MIB][random.usize(..3)];
        let length = random.usize(1..max_length);
        match random.u8(..20) {
            0..6 => {
                let data = generate_bytes(step, length);
                file.write_at(offset as u64, &data).await.unwrap();
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..][..length].copy_from_slice(&data);
            }
            6 => {
                let data = generate_bytes(step, length);
                assert_eq!(file.append(&data).await.unwrap(), expected.len() as u64);
                expected.extend(data);
            }
            7 => {
                file.truncate(offset as u64).await.unwrap();
                expected.resize(offset, 0);
            }
            8 => {
                file.close().await.unwrap();
                let client = &clients[random.usize(..2)];
                file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
            }
            choice => {
                // Most reads continue the previous one, so that writes meet read-ahead.
                let start = if choice == 9 { offset } else { read_offset };
                let bytes = file.read_at(start as u64, length).await.unwrap();
                let remainder = expected.get(start..).unwrap_or_default();
                assert_same_bytes(&bytes, &remainder[..length.min(remainder.len())], step);
                read_offset = if bytes.len() < length { 0 } else { start + length };
            }
        }
        assert_eq!(file.get_size(), expected.len() as u64, "step {step}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_write_disjoint_unaligned_ranges_while_one_extends_the_file() {
    check_interleaved_writers(4, 47_001, 100).await;
}

/// The middle of each record is written with direct I/O, and its ends through the page cache.
#[tokio::test(flavor = "multi_thread")]
async fn clients_write_disjoint_unaligned_ranges_of_many_stripe_units() {
    check_interleaved_writers(2, 19 * MIB + 1, 1).await;
}

async fn check_interleaved_writers(
    server_count: usize,
    record_bytes: usize,
    records_per_writer: usize,
) {
    const WRITER_COUNT: usize = 8;
    let cluster = start_inline_cluster(server_count);
    let expected = &generate_bytes(2, records_per_writer * WRITER_COUNT * record_bytes);
    let client = connect_client(&cluster).await;
    client.create("/shared", 0o644).await.unwrap();
    let write_records = async |rank: usize| {
        let file = create_client(&cluster).open("/shared", OpenOptions::WRITE).await.unwrap();
        let records = expected.chunks(record_bytes).enumerate().skip(rank).step_by(WRITER_COUNT);
        for (index, record) in records {
            file.write_at((index * record_bytes) as u64, record).await.unwrap();
            if index % 11 == 0 {
                file.sync().await.unwrap();
            }
            if rank == 0 && index % 5 == 0 {
                file.truncate(expected.len() as u64).await.unwrap();
            }
        }
        file.close().await.unwrap();
    };
    join_all((0..WRITER_COUNT).map(write_records)).await;
    assert_same_bytes(&read_file(&client, "/shared").await.unwrap(), expected, "shared");
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_from_many_clients_are_disjoint_and_complete() {
    let cluster = start_inline_cluster(2);
    let client = connect_client(&cluster).await;
    client.create("/log", 0o644).await.unwrap();
    let append_records = async |writer: u64| {
        let file = create_client(&cluster).open("/log", OpenOptions::WRITE).await.unwrap();
        let mut records = Vec::new();
        for index in 0..100 {
            let record = generate_bytes(writer * 100 + index, 1 + index as usize * 97);
            records.push((file.append(&record).await.unwrap(), record));
        }
        file.close().await.unwrap();
        records
    };
    let mut records = join_all((0..6).map(append_records)).await.concat();
    records.sort();
    let expected: Vec<u8> = records.into_iter().flat_map(|(_, record)| record).collect();
    assert_same_bytes(&read_file(&client, "/log").await.unwrap(), &expected, "log");
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_that_race_with_truncations_leave_whole_records() {
    const RECORD_BYTES: usize = 1000;
    let cluster = start_inline_cluster(2);
    let client = connect_client(&cluster).await;
    let file = client.create_and_open("/log", 0o644).await.unwrap();
    let append_records = async |writer: u8| {
        let file = create_client(&cluster).open("/log", OpenOptions::WRITE).await.unwrap();
        for index in 0..200 {
            file.append(&[writer; RECORD_BYTES]).await.unwrap();
            if writer == 1 && index % 10 == 0 && index < 150 {
                file.truncate(0).await.unwrap();
            }
        }
        file.close().await.unwrap();
    };
    join_all((1..=4).map(append_records)).await;
    let contents = read_contents(&file).await.unwrap();
    let records: Vec<_> = contents.chunks(RECORD_BYTES).collect();
    assert!(records.iter().all(|record| record[0] != 0 && **record == [record[0]; RECORD_BYTES]));
    // Exactly these followed the last truncation.
    assert_eq!(records.iter().filter(|record| record[0] == 1).count(), 59);
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_bytes_do_not_return_after_an_extension() {
    let cluster = start_cluster(3);
    let (client, other) = (connect_client(&cluster).await, connect_client(&cluster).await);
    let mut expected = generate_bytes(3, 5 * MIB);
    write_file(&client, "/file", &expected).await.unwrap();
    let old_reader = other.open("/file", OpenOptions::READ).await.unwrap();
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    file.truncate(4 * MIB as u64 + 1).await.unwrap();
    expected.truncate(4 * MIB + 1);
    // More increasing cuts than an inode keeps.
    for step in 1..=3 * MAX_TRUNCATION_COUNT {
        file.truncate((5 * MIB + step) as u64).await.unwrap();
        expected.resize(5 * MIB + step, 0);
    }
    assert_same_bytes(&read_contents(&old_reader).await.unwrap(), &expected, "old reader");
}

#[tokio::test(flavor = "multi_thread")]
async fn sparse_file_reaches_the_size_limit() {
    let cluster = start_inline_cluster(1);
    let file = connect_client(&cluster).await.create_and_open("/sparse", 0o644).await.unwrap();
    file.write_at(MAX_FILE_BYTES - 1, b"x").await.unwrap();
    file.sync().await.unwrap();
    assert_eq!(file.read_at(MAX_FILE_BYTES - 3, 10).await.unwrap(), &b"\0\0x"[..]);
    assert_eq!(file.read_at(u64::MAX, 10).await.unwrap(), &b""[..]);
    assert_eq!(file.write_at(MAX_FILE_BYTES, b"x").await.unwrap_err(), Errno::EFBIG);
    assert_eq!(file.append(b"x").await.unwrap_err(), Errno::EFBIG);
    assert_eq!(file.truncate(u64::MAX).await.unwrap_err(), Errno::EFBIG);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_checks_permissions_and_a_write_clears_setuid() {
    let cluster = start_inline_cluster(1);
    let client = connect_client(&cluster).await;
    let create_user = |uid| client.with_credentials(Credentials::new(uid, uid, Vec::new()));
    let (owner, other_user) = (create_user(1000), create_user(1001));
    let file = owner.create_and_open("/program", 0o4544).await.unwrap();
    file.write_at(0, b"abc").await.unwrap();
    let mut attributes = owner.stat("/program").await.unwrap();
    owner.overlay_attributes(&mut attributes);
    assert_eq!(attributes.size, 3);
    file.close().await.unwrap();
    assert_eq!(owner.stat("/program").await.unwrap().permissions.mode, 0o544);
    assert_eq!(owner.open("/program", OpenOptions::WRITE).await.unwrap_err(), Errno::EACCES);
    let truncating = OpenOptions { truncate: true, ..OpenOptions::READ };
    assert_eq!(other_user.open("/program", truncating).await.unwrap_err(), Errno::EACCES);
    let reader = other_user.open("/program", OpenOptions::READ).await.unwrap();
    assert_eq!(reader.write_at(0, b"x").await.unwrap_err(), Errno::EBADF);
    assert_eq!(read_contents(&reader).await.unwrap(), b"abc");
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_without_data_servers_keeps_empty_files_only() {
    let cluster = start_inline_cluster(0);
    let client = create_client(&cluster);
    write_file(&client, "/empty", b"").await.unwrap();
    assert_eq!(write_file(&client, "/full", b"abc").await.unwrap_err(), Errno::ENOSPC);
    assert_eq!(read_file(&client, "/full").await.unwrap(), b"");
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_never_sees_zeros_for_an_append_in_flight() {
    const RECORD_BYTES: usize = 1000;
    const APPEND_COUNT: usize = 100;
    const WRITER_COUNT: usize = 4;
    // The default open lease term: a slow flush on a loaded machine must not count as abandoned.
    let cluster = varve_cluster::testing::TestCluster::start(env!("CARGO_BIN_EXE_varve"), 2, 2);
    let reader = connect_client(&cluster).await.create_and_open("/log", 0o644).await.unwrap();
    let append_records = async |_| {
        let client = connect_client(&cluster).await;
        let file = client.open("/log", OpenOptions::READ_WRITE).await.unwrap();
        for index in 0..APPEND_COUNT {
            let offset = file.append(&[1; RECORD_BYTES]).await.unwrap();
            if index % 10 == 9 {
                assert!(!file.read_at(0, offset as usize).await.unwrap().contains(&0));
            }
        }
        file.close().await.unwrap();
    };
    let follow_file = async {
        let mut offset = 0;
        while offset < RECORD_BYTES * APPEND_COUNT * WRITER_COUNT {
            let bytes = reader.read_at(offset as u64, MIB).await.unwrap();
            assert!(!bytes.contains(&0), "zeros after offset {offset}");
            offset += bytes.len();
        }
    };
    tokio::join!(futures::future::join_all((0..WRITER_COUNT).map(append_records)), follow_file);
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_append_becomes_a_hole_after_the_open_lease_term() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    let file = client.create_and_open("/log", 0o644).await.unwrap();
    let other_file = create_client(&cluster).open("/log", OpenOptions::WRITE).await.unwrap();
    let inode = file.get_handle().inode;
    let get_data = async || client.get_file_state(inode, 0).await.unwrap().data.unwrap();
    wait_until("both clients append", async || {
        other_file.append(b"x").await.unwrap();
        file.append(b"x").await.unwrap();
        file.truncate(0).await.unwrap();
        get_data().await.lease.sharing == varve_proto::Sharing::SharedAppend
    })
    .await;
    let holder = varve_proto::ClientId(1);
    let epoch = get_data().await.fencing.epoch;
    let change = varve_proto::DataChange::ReserveAppend { holder, epoch, sequence: 1, length: 3 };
    let start_time = std::time::Instant::now();
    client.change(varve_proto::Change::Data { inode, change }).await.unwrap();
    assert_eq!(file.append(b"abc").await.unwrap(), 3);
    file.close().await.unwrap();
    assert_eq!(read_file(&client, "/log").await.unwrap(), b"\0\0\0abc");
    assert!(start_time.elapsed().as_secs() >= SHORT_OPEN_LEASE_TERM_SECONDS.into());
}

#[tokio::test(flavor = "multi_thread")]
async fn closing_a_client_flushes_its_dropped_and_open_files() {
    let cluster = start_inline_cluster(2);
    let (client, expected) = (connect_client(&cluster).await, generate_bytes(1, 3 * MIB));
    let dropped_file = client.create_and_open("/dropped", 0o644).await.unwrap();
    let open_file = client.create_and_open("/open", 0o644).await.unwrap();
    dropped_file.write_at(0, &expected).await.unwrap();
    open_file.write_at(0, &expected).await.unwrap();
    drop(dropped_file);
    client.close().await;
    let reader = create_client(&cluster);
    for path in ["/dropped", "/open"] {
        assert_same_bytes(&read_file(&reader, path).await.unwrap(), &expected, path);
    }
}
