//! Servers and commands at the limits of their resources.

use std::net::TcpStream;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use varve_cluster::testing::{TestCluster, wait_until};
use varve_net::{AdminConnection, AdminRequest, Role};
use varve_proto::ServerId;

use crate::support::{PROGRAM, block_on, run_lines};

#[test]
fn metadata_server_writes_checkpoints_while_connections_exceed_its_open_file_limit() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let config = cluster.load_config().unwrap();
    let pid = cluster.get_pid(ServerId(0)).unwrap();
    let limit = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64 + 60;
    let rlimit = Rlimit { current: Some(limit), maximum: Some(limit) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, rlimit).unwrap();
    run_lines(&cluster, &["touch /before"]);
    block_on(async {
        let credentials = config.load_credentials(Role::Server).unwrap();
        let connection = AdminConnection::connect_server(&config, &credentials, ServerId(0));
        let mut connection = connection.await.unwrap();
        let address = &config.metadata_servers[0].address;
        let _sockets: Vec<_> = (0..200).map(|_| TcpStream::connect(address).unwrap()).collect();
        wait_until("the server refuses connections", || {
            let log = std::fs::read_to_string(cluster.get_log_path(ServerId(0))).unwrap();
            log.contains(&format!("open-file limit of {limit}"))
        });
        connection.send_request(&AdminRequest::WriteCheckpoint).await.unwrap();
    });
    run_lines(&cluster, &["mv /before /after"]);
    assert_eq!(cluster.get_pid(ServerId(0)), Some(pid));
}
