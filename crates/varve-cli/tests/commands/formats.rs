//! Disk and wire formats: unknown versions are refused, and old images still open.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster, wait_until};
use varve_net::{
    AdminRequest, ClusterConfig, Connection, Faults, HandshakeError, Role, ServerAddress,
    ServerEntry, generate_credentials,
};
use varve_proto::{DISK_VERSION, MetadataServerId, VersionRange, WIRE_VERSIONS};

use crate::support::{
    BackgroundCommand, PROGRAM, block_on, create_root_command, run_line, run_lines,
    send_admin_request, set_faults, sort_lines, sum_status_field,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// More than a stripe keeps inline.
const WIDE_ENTRY_COUNT: usize = 40;

fn read_all_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            files.append(&mut read_all_files(&path));
        } else {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

#[test]
fn unknown_disk_versions_are_refused_with_nothing_changed() {
    check_unknown_disk_versions(false);
}

#[test]
fn unknown_disk_versions_are_refused_before_the_recovery_of_a_log() {
    check_unknown_disk_versions(true);
}

fn check_unknown_disk_versions(is_killed: bool) {
    let cluster = TestCluster::start(PROGRAM, 1, 1);
    run_lines(&cluster, &["touch /kept"]);
    match is_killed {
        true => cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap(),
        false => cluster.stop_all().unwrap(),
    }
    let (metadata_server, data_server) =
        (MetadataServerId(0).into(), ServerAddress::from_data_index(0));
    for (server, file_name, version_prefix) in [
        (metadata_server, "log/header", &b"VARVELOG"[..]),
        (metadata_server, "identity.toml", b"disk_version = "),
        (data_server, "identity.toml", b"data_format_version = "),
    ] {
        let directory = cluster.get_server_directory(server);
        let original_bytes = fs::read(directory.join(file_name)).unwrap();
        assert!(original_bytes.starts_with(version_prefix));
        let mut bytes = original_bytes.clone();
        bytes[version_prefix.len()] = b'9';
        if file_name == "log/header" {
            // With the old checksum, the header would be a damaged one, which the server repairs.
            *bytes.last_mut().unwrap() ^= 1;
        }
        fs::write(directory.join(file_name), bytes).unwrap();

        let files = read_all_files(&directory);
        let message = cluster.start_server(server).unwrap_err().to_string();
        assert!(
            message.contains("version") && message.contains("this program supports"),
            "{message}"
        );
        if server == metadata_server {
            let output = cluster.run_command(["log", "dump", directory.to_str().unwrap()]);
            output.expect_failure(1, &["this program supports"]);
        }
        assert!(read_all_files(&directory) == files, "{server} changed its directory");
        fs::write(directory.join(file_name), original_bytes).unwrap();
    }
    if is_killed {
        // A rewritten identity file makes the directory a copy, which needs a clean stop or this.
        fs::remove_file(cluster.get_server_directory(metadata_server).join("log-fingerprint"))
            .unwrap();
    }
    cluster.start_all().unwrap();
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "kept\n");
}

#[test]
fn an_unknown_wire_version_is_refused_with_both_versions() {
    let cluster = TestCluster::start(PROGRAM, 1, 1);
    let config = cluster.load_config().unwrap();
    let tls_config = config.load_credentials(Role::Client).unwrap().get_client_config();
    for entry in config.metadata_servers.iter().chain(&config.data_servers) {
        let refusal = block_on(async {
            let socket = tokio::net::TcpStream::connect(&entry.address).await.unwrap();
            let connector = tokio_rustls::TlsConnector::from(tls_config.clone());
            let stream = connector.connect(varve_net::get_tls_server_name(), socket).await.unwrap();
            let mut connection = Connection {
                registration: None,
                stream: stream.into(),
                decoder: Default::default(),
                open_lease_term: Default::default(),
                wire_version: Default::default(),
            };
            connection.write_frame(&[999u32.to_le_bytes(); 2].concat()).await.unwrap();
            varve_net::parse_hello_reply(connection.read_required_frame().await.unwrap())
        });
        assert_eq!(
            refusal,
            Err(HandshakeError::WireVersion {
                server: WIRE_VERSIONS,
                connector: VersionRange::from_version(999)
            })
        );
    }
}

pub(crate) fn create_file_contents(size: usize) -> Vec<u8> {
    (0..size).map(|index| (index % 251) as u8).collect()
}

fn get_rename_line(cluster: &TestCluster) -> String {
    let request_path = cluster.get_directory().join("rename.request");
    format!("mv -T /a/moved /b/moved --request-file {}", request_path.display())
}

/// Writes the image of a killed cluster: state in the store and in the log only, file data on two
/// servers, and a cross-server rename that all participants have prepared and none has decided.
/// With replicas, server 1 is killed before the last changes.
fn create_image(image_path: &Path, specification: ClusterSpecification) {
    let is_replicated = specification.replica_count > 1;
    let mut servers: Vec<_> = (0..specification.metadata_server_count as u8).collect();
    let mut cluster = TestCluster::create(PROGRAM, specification);
    cluster.metadata_server_arguments.push("--enable-fault-injection".into());
    cluster.start_all().unwrap();
    let copy_file = |size, path: &str| {
        let local_path = cluster.get_scratch_path("contents");
        fs::write(&local_path, create_file_contents(size)).unwrap();
        run_lines(&cluster, &[&format!("cp {} varve:{path}", local_path.display())]);
    };
    run_lines(&cluster, &["mkdir --servers 1 /a", "mkdir --servers 2 /b", "mkdir /striped"]);
    let names: Vec<_> = (0..WIDE_ENTRY_COUNT).map(|index| format!("/a/{index}")).collect();
    run_lines(&cluster, &[&format!("touch {}", names.join(" ")), "ln -s ../a/large /b/symlink"]);
    copy_file(9_000_000, "/a/large");
    for &server in &servers {
        send_admin_request(&cluster, server, AdminRequest::WriteCheckpoint);
    }
    if is_replicated {
        cluster.kill_server(MetadataServerId(servers.remove(1))).unwrap();
    }
    copy_file(1000, "/a/moved");
    run_lines(&cluster, &["ln /a/large /striped/link", "chmod 640 /a/large", "rm /a/0"]);

    let count_transactions = |field: &str| sum_status_field(&cluster, field);
    wait_until("all transactions are settled", || count_transactions("/unsettled_count") == 0);
    for &server in &servers {
        set_faults(&cluster, server, Faults { is_withholding_outcomes: true, ..Faults::default() });
    }
    let rename = BackgroundCommand::spawn_line(&cluster, &get_rename_line(&cluster));
    let count_records = |&server: &u8| {
        let directory = cluster.get_server_directory(MetadataServerId(server));
        let dump = cluster.run_successfully(["log", "dump", directory.to_str().unwrap()]);
        dump.lines().filter(|line| line.contains("\t1,2\t") && line.contains("\"moved\"")).count()
    };
    // One shard has at most 3 replicas.
    let record_count = if is_replicated { 4 } else { 2 };
    wait_until("both participants have logged the rename", || {
        servers.iter().map(count_records).sum::<usize>() >= record_count
    });
    drop(rename);
    pack_image(&cluster, image_path);
}

/// Kills all servers, and writes their image.
pub(crate) fn pack_image(cluster: &TestCluster, image_path: &Path) {
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();

    let mut tar = Command::new("tar");
    tar.args(["--create", "--gzip", "--owner=0", "--group=0", "--sort=name", "--file"])
        .arg(image_path);
    // The image needs no key, and RocksDB's diagnostic files and the fingerprint describe the machine.
    tar.args(
        ["*.pem", "*.pid", "mds-?.log", "data-?.log", "LOG*", "log-fingerprint"]
            .map(|name| format!("--exclude={name}")),
    );
    CommandOutput::capture(tar.arg(".").current_dir(cluster.get_directory())).expect_success();
}

/// Unpacks an image, and gives it this test's ports and new credentials.
pub(crate) fn unpack_image(image_path: &Path, metadata_server_count: usize) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count, data_server_count: 2, ..Default::default() };
    let cluster = TestCluster::reserve(PROGRAM, specification);
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--file"]).arg(image_path).current_dir(cluster.get_directory());
    CommandOutput::capture(&mut tar).expect_success();

    let mut config = ClusterConfig::load_file(&cluster.get_config_path()).unwrap();
    let entries = config.metadata_servers.iter_mut().chain(&mut config.data_servers);
    for (entry, port) in entries.zip(cluster.get_base_port()..) {
        *entry = ServerEntry::new(format!("127.0.0.1:{port}"));
    }
    config.save_file(&cluster.get_config_path()).unwrap();
    let [server_path, client_path] =
        [Role::Server, Role::Client].map(|role| config.get_credentials_path(role));
    generate_credentials(&server_path, &client_path).unwrap();
    cluster.keep_previous_format();
    cluster
}

fn check_image(image_path: &Path) {
    let cluster = unpack_image(image_path, 3);
    cluster.start_all().unwrap();
    assert_eq!(sum_status_field(&cluster, "/counters/in_doubt_at_start_count"), 2);
    check_contents(cluster);
}

fn check_contents(cluster: TestCluster) {
    // The image's files belong to whoever generated it, so they are read as root.
    let run_as_root = |line: &str| {
        let output = create_root_command(&cluster, line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    // Recovery may commit or abort the rename. Either way, its request then applies exactly once.
    run_as_root(&get_rename_line(&cluster));
    let mut expected_lines: Vec<_> =
        (1..WIDE_ENTRY_COUNT).map(|index| format!("/a/{index}\tf\t1")).collect();
    let other_lines =
        "/a d -,/b d -,/striped d -,/a/large f 2,/striped/link f 2,/b/moved f 1,/b/symlink l -";
    expected_lines.extend(other_lines.split(',').map(|line| line.replace(' ', "\t")));
    expected_lines.sort_unstable();
    assert_eq!(
        sort_lines(&String::from_utf8(run_as_root("find / --tsv")).unwrap()),
        expected_lines
    );
    assert_eq!(run_as_root("stat -c %a:%s /striped/link"), b"640:9000000\n");
    assert!(run_as_root("cat /b/symlink") == create_file_contents(9_000_000));
    assert!(run_as_root("cat /b/moved") == create_file_contents(1000));
    run_as_root("mkdir --stripe-count 3 /striped/new");
    let quota: serde_json::Value =
        serde_json::from_slice(&run_as_root("quota show --project 0 --json")).unwrap();
    // The files, the symbolic link's target, and five directories.
    assert_eq!(quota["used_bytes"], 9_000_000 + 1000 + "../a/large".len());
    assert_eq!(quota["used_inodes"], WIDE_ENTRY_COUNT + 2 + 5);
    run_lines(&cluster, &["fsck"]);
}

fn check_replicated_image(image_path: &Path) {
    let cluster = unpack_image(image_path, 5);
    cluster.start_all().unwrap();
    wait_until("all copies are in sync", || {
        cluster.fetch_redundancy().unwrap().is_some_and(|redundancy| redundancy.has_all_copies())
    });
    check_contents(cluster);
}

/// With `VARVE_SAVE_FIXTURE=1`, the image becomes a fixture of the current disk version.
pub(crate) fn save_fixture(image_path: &Path, suffix: &str) {
    if std::env::var_os("VARVE_SAVE_FIXTURE").is_some() {
        fs::copy(image_path, get_fixture_path(DISK_VERSION, suffix)).unwrap();
    }
}

#[test]
fn an_image_of_this_version_opens() {
    let directory = tempfile::tempdir().unwrap();
    let image_path = directory.path().join("image.tar.gz");
    let specification = ClusterSpecification {
        metadata_server_count: 3,
        data_server_count: 2,
        ..Default::default()
    };
    create_image(&image_path, specification);
    check_image(&image_path);
    save_fixture(&image_path, "");
}

#[test]
fn an_image_of_this_version_opens_with_replicas() {
    let directory = tempfile::tempdir().unwrap();
    let image_path = directory.path().join("image.tar.gz");
    let specification = ClusterSpecification {
        metadata_server_count: 5,
        data_server_count: 2,
        replica_count: 3,
        data_replica_count: 2,
        shard_count: Some(10),
        ..Default::default()
    };
    create_image(&image_path, specification);
    check_replicated_image(&image_path);
    save_fixture(&image_path, "-replicated");
}

pub(crate) const LAST_RELEASED_DISK_VERSION: u32 = 5;

pub(crate) fn get_fixture_path(disk_version: u32, suffix: &str) -> PathBuf {
    format!("{FIXTURE_DIRECTORY}/disk-version-{disk_version}{suffix}.tar.gz").into()
}

#[test]
fn the_image_of_every_released_version_opens() {
    (1..=LAST_RELEASED_DISK_VERSION)
        .for_each(|disk_version| check_image(&get_fixture_path(disk_version, "")));
}

#[test]
fn purge_refuses_an_age_that_starts_before_the_upgrade() {
    // Later versions record reads.
    let cluster = unpack_image(&get_fixture_path(4, ""), 3);
    let mut messages = Vec::new();
    for _ in 0..2 {
        cluster.start_all().unwrap();
        let output = run_line(&cluster, "purge varve:/ --older-than 1h");
        output.expect_failure(1, &["reads are recorded only since the upgrade"]);
        messages.push(output.stderr);
        cluster.stop_all().unwrap();
    }
    assert_eq!(messages[0], messages[1]);
}

#[test]
fn replicated_image_with_an_outdated_server_opens() {
    for disk_version in 2..=LAST_RELEASED_DISK_VERSION {
        check_replicated_image(&get_fixture_path(disk_version, "-replicated"));
    }
}

#[test]
fn files_of_every_released_version_get_a_second_copy() {
    for disk_version in 1..=LAST_RELEASED_DISK_VERSION {
        let cluster = unpack_image(&get_fixture_path(disk_version, ""), 3);
        cluster.start_all().unwrap();
        run_lines(&cluster, &["set-data-replicas 2 --wait", "fsck --compare-contents"]);
        cluster.kill_server(ServerAddress::from_data_index(disk_version as u16 % 2)).unwrap();
        check_contents(cluster);
    }
}
