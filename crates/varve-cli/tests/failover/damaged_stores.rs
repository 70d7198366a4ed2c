//! Bad blocks and missing files on metadata servers.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::AdminRequest;
use varve_proto::MetadataServerId;

use crate::faulty_disk::{FaultyDisk, find_text};
use crate::support::*;

pub(crate) const FILE_COUNT: usize = 3000;
/// The entries of `/files` make a table this large, and fill most of it.
const MIN_TABLE_BYTES: u64 = 40_000;

pub(crate) fn get_file_path(index: usize) -> String {
    format!("/files/{:032x}", (index as u128 + 1).wrapping_mul(u128::MAX / 1_000_003 * 618_033))
}

/// Creates `/files` on shard 0, and returns once `servers` have them in a table.
pub(crate) fn create_files(cluster: &TestCluster, servers: &[MetadataServerId]) {
    cluster.run_successfully(["mkdir", "--servers", "0", "/files"]);
    let create_line = |index| format!("{}\tok\tcreate\t{}\n", index % 500, get_file_path(index));
    let trace_path = cluster.get_scratch_path("trace");
    fs::write(&trace_path, String::from_iter((0..FILE_COUNT).map(create_line))).unwrap();
    // The next periodic checkpoint then follows the last file.
    send_admin_request(cluster, servers[0], AdminRequest::WriteCheckpoint);
    cluster.run_successfully(["replay".as_ref(), trace_path.as_os_str()]);
    send_admin_request(cluster, servers[0], AdminRequest::WriteCheckpoint);
    // Until its ingestion is durable, a table has a second link, and a restart may discard it.
    let is_ingested = |path: PathBuf| path.metadata().is_ok_and(|it| it.nlink() == 1);
    wait_until("each copy has the table", || {
        servers.iter().all(|&server| find_table(cluster, server).is_some_and(is_ingested))
    });
}

pub(crate) fn list_files(directory: &Path, name_part: &str) -> Vec<PathBuf> {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    entries
        .filter(|it| it.file_name().to_string_lossy().contains(name_part))
        .map(|it| it.path())
        .collect()
}

/// Returns the table with the entries of `/files`.
pub(crate) fn find_table(cluster: &TestCluster, server: MetadataServerId) -> Option<PathBuf> {
    let tables = list_files(&cluster.get_server_directory(server).join("store"), ".sst");
    tables.into_iter().find(|path| path.metadata().is_ok_and(|it| it.len() >= MIN_TABLE_BYTES))
}

/// `get_offset` gets the size of the file.
pub(crate) fn flip_bit(path: &Path, get_offset: impl Fn(u64) -> u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (offset, mut byte) = (get_offset(file.metadata().unwrap().len()), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

pub(crate) fn count_log_lines(
    cluster: &TestCluster,
    server: MetadataServerId,
    text: &str,
) -> usize {
    fs::read_to_string(cluster.get_log_path(server)).unwrap().matches(text).count()
}

fn count_copies(cluster: &TestCluster, server: MetadataServerId) -> usize {
    count_log_lines(cluster, server, "installed a copy of shard 0\n")
}

#[track_caller]
pub(crate) fn assert_files_exist(cluster: &TestCluster) {
    assert_eq!(cluster.run_successfully(["ls", "/files"]).lines().count(), FILE_COUNT);
}

pub(crate) fn is_healthy(redundancy: &Redundancy) -> bool {
    redundancy.is_settled()
        && redundancy.statuses.iter().flatten().all(|status| status.storage.conditions.is_empty())
}

#[test]
fn copies_with_different_bad_blocks_merge_without_a_failed_call() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    for (server, percent) in servers.into_iter().zip([10, 30, 50]) {
        flip_bit(&find_table(&cluster, server).unwrap(), |size| size * percent / 100);
    }
    let copy_counts = servers.map(|server| count_copies(&cluster, server));
    cluster.start_all().unwrap();
    assert_files_exist(&cluster);
    for (server, count) in servers.into_iter().zip(copy_counts) {
        wait_until("the copy is repaired", || count_copies(&cluster, server) > count);
    }
    wait_for_redundancy(&cluster, "no copy is damaged", is_healthy);
    cluster.run_successfully(["fsck"]);
}

/// The preferred leader of shard 0 restarts after `damage_store`, which gets its table's path.
fn check_repair(damage_store: impl Fn(&Path)) {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    cluster.kill_server(servers[0]).unwrap();
    damage_store(&find_table(&cluster, servers[0]).unwrap());
    cluster.start_server(servers[0]).unwrap();
    let pid = cluster.get_pid(servers[0]);
    wait_until("the copy is replaced", || {
        assert_files_exist(&cluster);
        count_copies(&cluster, servers[0]) > 0
    });
    wait_for_redundancy(&cluster, "the server leads again", is_healthy);
    assert_files_exist(&cluster);
    cluster.run_successfully(["fsck"]);
    assert_eq!(cluster.get_pid(servers[0]), pid);
}

#[test]
fn missing_table_is_repaired() {
    check_repair(|table| fs::remove_file(table).unwrap());
}

#[test]
fn damaged_manifest_is_repaired() {
    check_repair(|table| {
        for manifest in list_files(table.parent().unwrap(), "MANIFEST") {
            flip_bit(&manifest, |_| 10);
        }
    });
}

#[test]
fn truncated_manifest_is_repaired() {
    check_repair(|table| {
        for manifest in list_files(table.parent().unwrap(), "MANIFEST") {
            File::create(manifest).unwrap();
        }
    });
}

/// Starts four servers with three replicas. The directory of server 0 is on `disk`.
fn start_cluster_on_disk(disk: &FaultyDisk) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 3, ..Default::default() };
    let cluster = TestCluster::create(PROGRAM, specification);
    disk.move_directory(&cluster.get_server_directory(MetadataServerId(0)));
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    cluster
}

#[test]
fn unreadable_manifest_is_repaired() {
    let Some(disk) = FaultyDisk::create_volume() else { return };
    let (cluster, server) = (start_cluster_on_disk(&disk), MetadataServerId(0));
    cluster.run_successfully(["touch", "/file"]);
    cluster.kill_server(server).unwrap();
    for manifest in list_files(&cluster.get_server_directory(server).join("store"), "MANIFEST") {
        let file = File::options().write(true).open(manifest).unwrap();
        file.write_all_at(b"unreadable-block", 0).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    disk.lock_faults().unreadable_text = Some(b"unreadable-block".into());
    cluster.start_server(server).unwrap();
    wait_until("the copy is replaced", || count_copies(&cluster, server) > 0);
    cluster.run_successfully(["stat", "/file"]);
}

#[test]
fn bit_that_the_disk_of_a_leader_flips_reaches_no_follower() {
    let Some(disk) = FaultyDisk::create_volume() else { return };
    let cluster = start_cluster_on_disk(&disk);
    let [leader, followers @ ..] = get_first_targets(&cluster);
    let get_name = |index| get_file_path(index)["/files/".len()..].into();
    disk.lock_faults().damaged_texts = (0..FILE_COUNT).step_by(100).map(get_name).collect();
    create_files(&cluster, &[leader]);
    wait_until("the followers have the checkpoint", || {
        followers.iter().all(|&server| find_table(&cluster, server).is_some())
    });
    wait_until("the disk has flipped a bit", || disk.lock_faults().damaged_texts.is_empty());
    wait_for_redundancy(&cluster, "all copies are in sync", Redundancy::has_all_copies);
    cluster.kill_server(leader).unwrap();
    assert_files_exist(&cluster);
    for server in followers {
        assert_eq!(count_log_lines(&cluster, server, "is damaged:"), 0);
    }
}

#[test]
fn old_cluster_file_does_not_let_a_server_erase_the_log_of_the_only_copy() {
    let Some(disk) = FaultyDisk::create_volume() else { return };
    let (cluster, server) = (start_cluster_on_disk(&disk), MetadataServerId(0));
    let old_config = fs::read(cluster.get_config_path()).unwrap();
    cluster.run_successfully(["set-replicas", "1"]);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/unreadable-record"]);
    cluster.kill_server(server).unwrap();
    fs::write(cluster.get_config_path(), old_config).unwrap();
    disk.lock_faults().unreadable_text = Some(b"unreadable-record".into());
    let result = cluster.start_server(server);
    disk.lock_faults().unreadable_text = None;
    assert!(result.is_err() && count_log_lines(&cluster, server, "has no replicas") > 0);
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["stat", "/directory/unreadable-record"]);
}

#[test]
fn session_that_was_unreadable_at_one_start_does_not_apply_its_request_again() {
    assert!((0..4).any(|_| check_unreadable_session()), "each attempt's table was compacted");
}

/// Returns false if the set-up has left no table to damage.
fn check_unreadable_session() -> bool {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let [owner_shard, peer] = [0, 1].map(MetadataServerId);
    let list_tables =
        || list_files(&cluster.get_server_directory(owner_shard).join("store"), ".sst");
    let write_checkpoint = |name: &str| {
        cluster.run_successfully(["touch", &format!("/source/{name}")]);
        send_admin_request(&cluster, owner_shard, AdminRequest::WriteCheckpoint);
    };
    cluster.run_successfully(["mkdir", "--servers", "0", "/source"]);
    cluster.run_successfully(["mkdir", "--servers", "1", "/archive"]);
    write_checkpoint("result");
    let request_path = cluster.get_scratch_path("request");
    let run_move = |timeout| {
        let options = ["--timeout", timeout, "--request-file", request_path.to_str().unwrap()];
        cluster.run_command(
            [&["mv"], &options[..], &["-T", "/source/result", "/archive/result"]].concat(),
        )
    };
    cluster.kill_server(peer).unwrap();
    wait_until("the request is saved", || {
        run_move("1").exit_code == Some(75) && request_path.exists()
    });
    cluster.start_server(peer).unwrap();
    write_checkpoint("session-is-in-this-table");
    let session_tables = list_tables();
    // The keys that the replay of the rename needs are in a later table.
    cluster.run_successfully(["touch", "/source/later"]);
    write_checkpoint("result");
    run_move("100").expect_success();
    let inode = cluster.run_successfully(["stat", "-c", "%i", "/archive/result"]);

    cluster.kill_server(owner_shard).unwrap();
    let is_session_table = |path: &PathBuf| {
        fs::read(path).is_ok_and(|bytes| find_text(&bytes, b"session-is-in").is_some())
    };
    let tables = Vec::from_iter(session_tables.into_iter().filter(is_session_table));
    tables.iter().for_each(|path| flip_bit(path, |_| 0));
    cluster.start_server(owner_shard).unwrap();
    tables.iter().for_each(|path| flip_bit(path, |_| 0));
    write_checkpoint("result");
    cluster.kill_server(owner_shard).unwrap();
    cluster.start_server(owner_shard).unwrap();
    run_move("100");
    assert_eq!(cluster.run_successfully(["stat", "-c", "%i", "/archive/result"]), inode);
    !tables.is_empty()
}

/// Flips a bit of the first `text` in each segment.
fn damage_log_record(cluster: &TestCluster, server: MetadataServerId, text: &[u8]) {
    wait_until("the log has the record", || {
        let paths = list_files(&cluster.get_server_directory(server).join("log"), "segment");
        let flipped = paths.iter().filter_map(|path| {
            let offset = find_text(&fs::read(path).unwrap(), text)?;
            flip_bit(path, |_| offset as u64);
            Some(())
        });
        flipped.count() > 0
    });
}

#[test]
fn damage_to_the_last_acknowledged_record_of_an_only_copy_is_reported() {
    assert_damage_to_an_only_copy_is_reported(damage_log_record);
}

#[test]
fn erasure_of_the_last_batches_of_an_only_copy_is_reported() {
    assert_damage_to_an_only_copy_is_reported(|cluster, server, text| {
        for path in list_files(&cluster.get_server_directory(server).join("log"), "segment") {
            let mut bytes = fs::read(&path).unwrap();
            if let Some(offset) = find_text(&bytes, text) {
                bytes[offset - offset % 4096..].fill(0);
                fs::write(path, bytes).unwrap();
            }
        }
    });
}

fn assert_damage_to_an_only_copy_is_reported(
    damage_record: fn(&TestCluster, MetadataServerId, &[u8]),
) {
    let (cluster, server) = (TestCluster::start(PROGRAM, 1, 0), MetadataServerId(0));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    // The client outlives the server, because the end of its session would be a later record.
    let client = varve_client::Client::from_cluster_file(cluster.get_config_path()).unwrap();
    runtime.block_on(client.create("/damaged-record", 0o644)).unwrap();
    cluster.kill_server(server).unwrap();
    damage_record(&cluster, server, b"damaged-record");
    let error = format!("{:#}", cluster.start_server(server).unwrap_err());
    assert!(error.contains("the log is damaged"), "{error}");
}

#[test]
fn unread_damage_in_the_log_does_not_outlast_the_other_copies() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let server = get_first_targets(&cluster)[0];
    cluster.run_successfully(["touch", "/damaged-record", "/later-record"]);
    damage_log_record(&cluster, server, b"damaged-record");
    cluster.run_successfully(["set-replicas", "1"]);
    cluster.kill_server(server).unwrap();
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["stat", "/damaged-record", "/later-record"]);
}

#[test]
fn bad_block_below_the_page_cache_is_found_before_the_other_copies_are_deleted() {
    let Some(disk) = FaultyDisk::create_volume() else { return };
    let cluster = start_cluster_on_disk(&disk);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    // The read fills the page cache. No other file has the table's compressed bytes.
    let path = find_table(&cluster, servers[0]).unwrap();
    let table = fs::read(&path).unwrap();
    disk.lock_faults().unreadable_text = Some(table[8192..12288].into());
    cluster.run_successfully(["set-replicas", "1"]);
    let is_found = count_log_lines(&cluster, servers[0], "the store of shard 0 is damaged") > 0;
    assert!(is_found || !path.exists(), "the only copy has a bad block");
    assert_files_exist(&cluster);
}

#[test]
fn server_with_a_damaged_log_starts_and_loses_nothing() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let server = get_first_targets(&cluster)[0];
    let load = Load::start_jobs(&cluster);
    cluster.run_successfully(["touch", "/damaged-record"]);
    cluster.run_successfully(["touch", "/later-record"]);
    cluster.kill_server(server).unwrap();
    damage_log_record(&cluster, server, b"damaged-record");
    cluster.start_server(server).unwrap();
    wait_for_redundancy(&cluster, "the server leads again", is_healthy);
    assert!(count_log_lines(&cluster, server, "the update log is damaged") > 0);
    cluster.run_successfully(["stat", "/damaged-record", "/later-record"]);
    load.verify_jobs(&cluster);
}

/// Returns a cluster with three copies of shard 0 that lack the same keys, and the damaged table.
fn replicate_damaged_only_copy() -> (TestCluster, PathBuf) {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 1, ..Default::default() };
    let cluster = start_specified_cluster(specification);
    let server = MetadataServerId(0);
    create_files(&cluster, &[server]);
    cluster.kill_server(server).unwrap();
    let table = find_table(&cluster, server).unwrap();
    flip_bit(&table, |size| size / 4);
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["set-replicas", "3"]);
    (cluster, table)
}

#[test]
fn copies_of_a_damaged_only_copy_fail_the_same_calls_and_report_no_file_as_absent() {
    let ((cluster, table), server) = (replicate_damaged_only_copy(), MetadataServerId(0));
    let list_errors = || {
        let paths = (0..FILE_COUNT).map(get_file_path);
        cluster.run_command(["stat".into()].into_iter().chain(paths)).stderr
    };
    let errors = list_errors();
    assert!((1..FILE_COUNT / 10).contains(&errors.lines().count()), "{errors}");
    assert!(errors.lines().all(|line| line.contains("Input/output error")), "{errors}");
    cluster.kill_server(server).unwrap();
    assert!(table.exists(), "the original was deleted, although no copy is intact");
    assert_eq!(list_errors(), errors);
    cluster.run_command(["ls", "/files"]).expect_failure(1, &["Input/output error"]);
    cluster.run_successfully(["mkdir", "--servers", "0", "/new"]);
}

#[test]
fn copies_without_their_newest_table_repair_a_copy_with_a_bad_block() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers @ [leader, followers @ ..] = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    // The result is the table's path and contents. A checkpoint's table has no second link.
    let find_newest_table = |server| {
        let tables = list_files(&cluster.get_server_directory(server).join("store"), ".sst");
        let tables = tables.into_iter().filter(|it| it.metadata().is_ok_and(|it| it.nlink() == 1));
        let tables = tables.filter_map(|path| Some((path.clone(), fs::read(path).ok()?)));
        tables.filter(|(_, contents)| find_text(contents, b"newest-table").is_some()).max()
    };
    // After a change of leader, a follower writes one table by itself, which no peer can restore.
    wait_until("all copies have the same newest table", || {
        let old_tables = servers.map(find_newest_table);
        cluster.run_successfully(["touch", "/files/newest-table"]);
        cluster.run_successfully(["rm", "/files/newest-table"]);
        cluster.run_successfully(["touch", "/files/newest-table"]);
        send_admin_request(&cluster, leader, AdminRequest::WriteCheckpoint);
        wait_until("all copies have the checkpoint", || {
            servers.map(find_newest_table).iter().zip(&old_tables).all(|(new, old)| new > old)
        });
        let tables = servers.map(|server| find_newest_table(server).map(|(_, contents)| contents));
        tables.iter().all(|table| table.is_some() && *table == tables[0])
    });
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    flip_bit(&find_table(&cluster, leader).unwrap(), |size| size / 4);
    for (path, _) in followers.into_iter().filter_map(find_newest_table) {
        fs::remove_file(path).unwrap();
    }
    cluster.start_all().unwrap();
    let names = cluster.run_successfully(["ls", "--timeout=15", "/files"]);
    assert_eq!(names.lines().count(), FILE_COUNT + 1);
    wait_until("the followers are repaired", || {
        let redundancy = fetch_redundancy(&cluster);
        let statuses = followers.map(|server| redundancy.find_status(server));
        statuses.iter().all(|status| status.is_some_and(|it| it.storage.conditions.is_empty()))
    });
    assert_eq!(cluster.run_successfully(["ls", "/files"]).lines().count(), FILE_COUNT + 1);
}

#[test]
fn lower_replica_count_fails_while_no_copy_can_be_repaired() {
    let (cluster, _) = replicate_damaged_only_copy();
    cluster.run_command(["set-replicas", "2"]).expect_failure(1, &["shard 0 has no intact copy"]);
    assert_eq!(fetch_redundancy(&cluster).map.groups[0].targets.len(), 3);
}
