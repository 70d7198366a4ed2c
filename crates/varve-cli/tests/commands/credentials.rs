//! Credentials per node. Each machine is a directory with its own cluster file.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use varve_client::{Client, OpenOptions};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster, expect_failure, wait_until};
use varve_proto::{LockClass, LockMode, LockRequest};

use crate::support::{ClimateLoad, PROGRAM};

struct Machine<'a> {
    cluster: &'a TestCluster,
    directory: PathBuf,
}

impl<'a> Machine<'a> {
    /// The machine gets the cluster file, and the cluster's files with `names`.
    fn new(cluster: &'a TestCluster, name: &str, names: &[&str]) -> Self {
        let directory = cluster.get_scratch_path(name);
        fs::create_dir(&directory).unwrap();
        for name in names.iter().chain(&["cluster.toml"]) {
            fs::copy(cluster.get_directory().join(name), directory.join(name)).unwrap();
        }
        Self { cluster, directory }
    }

    fn run_line(&self, line: &str) -> CommandOutput {
        let mut command = self.cluster.create_command();
        command.env("VARVE_CONFIG", self.directory.join("cluster.toml"));
        CommandOutput::capture(command.args(line.split(' ')))
    }

    fn install_credentials(&self, path: impl AsRef<std::path::Path>) {
        fs::copy(path, self.directory.join("client.pem")).unwrap();
    }

    fn create_client(&self) -> Client {
        Client::from_cluster_file(self.directory.join("cluster.toml")).unwrap()
    }
}

fn start_cluster() -> TestCluster {
    let specification = ClusterSpecification {
        metadata_server_count: 4,
        data_server_count: 2,
        replica_count: 3,
        data_replica_count: 2,
        ..Default::default()
    };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.start_all().unwrap();
    cluster.run_successfully(["mkdir", "--mode", "777", "/shared"]);
    cluster
}

/// Returns a node with credentials that `administrator` has issued.
fn add_node<'a>(administrator: &Machine<'a>, name: &str) -> Machine<'a> {
    let path = administrator.run_line(&format!("credentials issue {name}")).expect_success();
    assert_eq!(fs::metadata(path.trim()).unwrap().permissions().mode() & 0o777, 0o600);
    let node = Machine::new(administrator.cluster, name, &[]);
    node.install_credentials(path.trim());
    node
}

#[test]
fn revoked_node_loses_its_connections_and_locks_and_other_credentials_keep_working() {
    let cluster = start_cluster();
    let administrator =
        Machine::new(&cluster, "administrator", &["server.pem", "client.pem", "authority.pem"]);
    let [first, second] = ["node-1", "node-2"].map(|name| add_node(&administrator, name));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let clients = [&first, &second].map(Machine::create_client);
    let mode = Some(LockMode::Exclusive);
    let lock =
        LockRequest { class: LockClass::Flock, owner: 1, pid: 1, start: 0, end: u64::MAX, mode };
    let file = runtime.block_on(clients[0].create_and_open("/shared/file", 0o666)).unwrap();
    runtime.block_on(file.set_lock(lock)).unwrap();
    let report = administrator.run_line("clients --json").expect_json();
    assert_eq!(report["clients"][0]["node"], "node-1");
    assert_eq!(report["clients"][0]["locks"]["count"], 1);

    administrator.run_line("credentials revoke node-1").expect_success();
    assert!(runtime.block_on(clients[0].create_and_open("/shared/late", 0o666)).is_err());
    runtime.block_on(async {
        let file = clients[1].open("/shared/file", OpenOptions::READ_WRITE).await.unwrap();
        file.set_lock(lock).await.unwrap();
        file.close().await.unwrap();
    });
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    first.run_line("ls /shared").expect_failure(1, &["the credentials are revoked"]);
    assert_eq!(administrator.run_line("ls /shared").expect_success(), "file\n");

    first.install_credentials(
        administrator.run_line("credentials issue node-1").expect_success().trim(),
    );
    administrator.run_line("credentials revoke client").expect_success();
    administrator.run_line("ls /shared").expect_failure(1, &["the credentials are revoked"]);
    cluster.start_all().unwrap();
    for node in [first, second] {
        node.run_line("ls /shared").expect_success();
    }
}

#[test]
fn rotation_under_load_works_in_either_order_and_ends_the_previous_credentials() {
    let cluster = start_cluster();
    // Like a cluster of format 4, it has no authority's key.
    let administrator = Machine::new(&cluster, "administrator", &["server.pem", "client.pem"]);
    let thief = Machine::new(&cluster, "thief", &["server.pem", "client.pem"]);
    let [early, late] = ["early", "late"].map(|name| add_node(&administrator, name));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = late.create_client();
    let check_nodes = || {
        runtime.block_on(client.stat("/shared")).unwrap();
        for node in [&early, &late] {
            node.run_line("ls /").expect_success();
        }
    };
    let copy_files = |names: &[&str]| {
        for name in names {
            fs::copy(administrator.directory.join(name), cluster.get_directory().join(name))
                .unwrap();
        }
    };
    let mut load = ClimateLoad::start(&cluster);
    load.wait_for_progress();

    assert_eq!(administrator.run_line("credentials rotate").expect_success().lines().count(), 4);
    early.install_credentials(administrator.directory.join("nodes/early.pem"));
    check_nodes();
    let finish = "credentials rotate --finish";
    administrator
        .run_line(&format!("{finish} --timeout 1"))
        .expect_failure(75, &["data server 1", "late:"]);
    copy_files(&["server.pem", "client.pem"]);
    varve_cluster::testing::wait_until("only the late node has the previous credentials", || {
        administrator.run_line(&format!("{finish} --timeout 1")).stderr.contains("them off: late:")
    });
    check_nodes();
    load.wait_for_progress();
    thief.run_line("ls /").expect_success();

    late.install_credentials(administrator.directory.join("nodes/late.pem"));
    administrator.run_line(finish).expect_success();
    for line in ["ls /", "clients", "evict late"] {
        thief.run_line(line).expect_failure(1, &["the credentials are revoked"]);
    }
    check_nodes();
    copy_files(&["server.pem", "client.pem"]);
    load.wait_for_progress();
    check_nodes();
    load.check_report();
}

#[test]
fn closed_client_that_is_not_dropped_does_not_block_a_rotation() {
    let cluster = start_cluster();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
    runtime.block_on(async {
        let file = client.create_and_open("/shared/file", 0o666).await.unwrap();
        file.write_at(0, &vec![1; 1 << 20]).await.unwrap();
        file.close().await.unwrap();
        client.close().await;
    });
    cluster.run_successfully(["credentials", "rotate"]);
    cluster.run_successfully(["credentials", "rotate", "--finish"]);
    drop(client);
}

#[test]
fn rotation_replaces_the_key_of_saved_requests() {
    let cluster = start_cluster();
    let path = cluster.get_directory().join("client.pem");
    let read_key = || varve_net::CredentialFile::load_file(&path).unwrap().request_key;
    let previous_key = read_key();
    cluster.run_successfully(["credentials", "rotate"]);
    cluster.run_successfully(["credentials", "rotate", "--finish"]);
    let key = read_key();
    expect_failure("request-key", || {
        anyhow::ensure!(key != previous_key, "{path:?} has the previous request key");
        Ok(())
    });
}

#[test]
fn disconnected_client_with_a_lease_blocks_a_rotation() {
    let cluster = start_cluster();
    let node = Machine::new(&cluster, "node", &[]);
    node.install_credentials(cluster.run_successfully(["credentials", "issue", "node"]).trim());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, file) = runtime.block_on(async {
        let client = node.create_client();
        let file = client.create_and_open("/shared/file", 0o666).await.unwrap();
        file.write_at(0, &vec![1; 1 << 20]).await.unwrap();
        file.sync().await.unwrap();
        (client, file)
    });
    // The connections end, and the exclusive lease stays.
    drop(runtime);
    std::mem::forget((client, file));
    wait_until("the node is disconnected", || {
        cluster.run_successfully(["clients"]).contains("disconnected")
    });
    cluster.run_successfully(["credentials", "rotate"]);
    cluster.run_command(["credentials", "rotate", "--finish"]).expect_failure(75, &["node:"]);
}

#[test]
fn interrupted_rotation_cannot_be_finished_until_it_is_repeated() {
    let cluster = start_cluster();
    let run_line = |line: &str| cluster.run_command(line.split(' '));
    let path = run_line("credentials issue node").expect_success();
    let previous_contents = fs::read(path.trim()).unwrap();
    run_line("credentials rotate").expect_success();
    fs::write(path.trim(), previous_contents).unwrap();
    run_line("credentials rotate --finish").expect_failure(1, &["node.pem", "interrupted"]);
    run_line("credentials rotate").expect_success();
    run_line("credentials rotate --finish").expect_success();
}

#[test]
fn only_administrators_manage_nodes_and_bad_names_change_nothing() {
    let cluster = start_cluster();
    let administrator =
        Machine::new(&cluster, "administrator", &["server.pem", "client.pem", "authority.pem"]);
    let node = add_node(&administrator, "node");
    let list_path = cluster.get_directory().join("mds-0/access-list");
    wait_until("the initial access list is stored", || list_path.exists());
    let initial_list = std::fs::read(&list_path).unwrap();
    let lines = [
        "clients",
        "evict node",
        "credentials issue other",
        "credentials revoke node",
        "credentials rotate",
    ];
    for line in lines {
        node.run_line(line).expect_failure(1, &["only administrators", "server.pem"]);
    }
    for name in ["../escape", "server", "a..b", "*", &"a".repeat(200)] {
        administrator
            .run_line(&format!("credentials issue {name}"))
            .expect_failure(2, &["invalid value"]);
    }
    administrator.run_line("evict unknown").expect_failure(1, &["no client has the name"]);
    administrator.run_line("credentials revoke unknown").expect_failure(1, &["--force"]);
    assert_eq!(std::fs::read(&list_path).unwrap(), initial_list);

    cluster.stop_all().unwrap();
    administrator
        .run_line("credentials revoke node --timeout 0.1")
        .expect_failure(75, &["fewer than half"]);
    let added = add_node(&administrator, "added.rack-2");
    cluster.start_all().unwrap();
    for node in [node, added] {
        node.run_line("ls /").expect_success();
    }
}
