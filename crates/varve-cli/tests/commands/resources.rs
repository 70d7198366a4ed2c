//! Servers and commands at the limits of their resources.

use std::net::TcpStream;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use varve_cluster::testing::{TestCluster, wait_until};
use varve_net::{AdminConnection, AdminRequest, Role};
use varve_proto::{LayoutRequest, MetadataServerId, Name};

use crate::support::{PROGRAM, block_on, run_lines};

#[test]
fn metadata_server_writes_checkpoints_while_connections_exceed_its_open_file_limit() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let config = cluster.load_config().unwrap();
    let pid = cluster.get_pid(MetadataServerId(0)).unwrap();
    let limit = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64 + 60;
    let rlimit = Rlimit { current: Some(limit), maximum: Some(limit) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, rlimit).unwrap();
    run_lines(&cluster, &["touch /before"]);
    block_on(async {
        let credentials = config.load_credentials(Role::Server).unwrap();
        let connection =
            AdminConnection::connect_server(&config, &credentials, MetadataServerId(0));
        let mut connection = connection.await.unwrap();
        let address = &config.metadata_servers[0].address;
        let _sockets: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
        wait_until("the server refuses connections", || {
            let log = std::fs::read_to_string(cluster.get_log_path(MetadataServerId(0))).unwrap();
            log.contains(&format!("open-file limit of {limit}"))
        });
        connection.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    });
    run_lines(&cluster, &["mv /before /after"]);
    assert_eq!(cluster.get_pid(MetadataServerId(0)), Some(pid));
}

/// Returns the command's stdout, and its peak memory in KiB.
fn measure_command(cluster: &TestCluster, arguments: &[&str]) -> (String, u64) {
    let mut command = std::process::Command::new("time");
    command.args(["--format=%M", PROGRAM]).args(arguments).arg("--config");
    let output = command.arg(cluster.get_config_path()).output().unwrap();
    let peak_kib = String::from_utf8(output.stderr).unwrap().trim().parse().unwrap();
    (String::from_utf8(output.stdout).unwrap(), peak_kib)
}

#[test]
fn memory_of_a_tree_walk_is_linear_in_the_depth() {
    const DEPTH: usize = 2000;
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    block_on(async {
        let client = varve_client::Client::from_cluster_file(cluster.get_config_path()).unwrap();
        let name = Name::new([b'd'; 255]).unwrap();
        let mut parent = client.get_root();
        for _ in 0..DEPTH {
            let result = client.mkdir_at(parent, name.clone(), 0o755, LayoutRequest::Default).await;
            parent = result.unwrap().handle;
        }
        client.close().await;
    });
    let (output, peak_kib) = measure_command(&cluster, &["du", "--inodes", "/"]);
    assert_eq!(output, format!("{}\t/\n", DEPTH + 1));
    // The paths of all directories together take 488 MiB.
    assert!(peak_kib < 200 << 10, "{peak_kib} KiB");
}

#[test]
fn memory_of_find_and_ls_does_not_grow_with_a_directory() {
    const STEP_ENTRY_COUNT: usize = 600_000;
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    run_lines(&cluster, &["mkdir /directory"]);
    let mut names = Vec::new();
    let peaks = [0, 1].map(|step| {
        let indexes = step * STEP_ENTRY_COUNT..(step + 1) * STEP_ENTRY_COUNT;
        let mut trace = String::new();
        for index in indexes {
            names.push(format!("{index:x}\n"));
            trace += &format!("{}\tok\tcreate\t/directory/{index:x}\n", index % 2000);
        }
        let trace_path = cluster.get_scratch_path("trace");
        std::fs::write(&trace_path, trace).unwrap();
        cluster.run_successfully(["replay".as_ref(), trace_path.as_os_str()]);
        names.sort_unstable();
        let (listing, ls_kib) = measure_command(&cluster, &["ls", "/directory"]);
        assert!(listing == names.concat());
        let (matches, find_kib) = measure_command(&cluster, &["find", "/directory", "--name=abc"]);
        assert_eq!(matches, "/directory/abc\n");
        [ls_kib, find_kib]
    });
    // The added entries take 55 MiB or more in memory.
    let is_bounded = |index: usize| peaks[1][index] < peaks[0][index] + (32 << 10);
    assert!(is_bounded(0) && is_bounded(1), "{peaks:?} KiB");
}
