//! Failure domains, added shards and partial partitions.

use std::time::Duration;

use serde_json::json;
use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::{AdminRequest, Faults, LinkDelay};
use varve_proto::MetadataServerId;

use crate::support::*;

#[test]
fn init_and_grow_take_a_domain_after_each_address() {
    let cluster = TestCluster::reserve(PROGRAM, Default::default());
    let address =
        |offset, suffix| format!("127.0.0.1:{}{suffix}", cluster.get_base_port() + offset);
    cluster.run_successfully([
        "init",
        "--metadata-servers",
        &address(0, "@rack-1"),
        &address(1, ""),
    ]);
    let servers = cluster.list_servers().unwrap();
    servers.iter().for_each(|server| cluster.format_server(*server).unwrap());
    cluster.start_all().unwrap();
    cluster
        .run_command(["grow", "--data-servers", &address(2, "@")])
        .expect_failure(1, &["failure domain \"\" is not"]);
    cluster.run_successfully(["grow", "--data-servers", &address(2, "@rack-2")]);
    let config = cluster.load_config().unwrap();
    let entries = config.metadata_servers.iter().chain(&config.data_servers);
    let domains = Vec::from_iter(entries.map(|entry| entry.failure_domain.as_deref()));
    assert_eq!(domains, [Some("rack-1"), None, Some("rack-2")]);
}

#[test]
fn cluster_that_gains_domains_survives_the_loss_of_one() {
    let cluster = start_cluster(6);
    let load = Load::start_jobs(&cluster);
    let set_domain =
        |name, servers| cluster.run_command(["set-domain", name, "--metadata-servers", servers]);
    set_domain("a b", "0").expect_failure(2, &["failure domain \"a b\" is not"]);
    set_domain("a", "0,6").expect_failure(1, &["has no metadata server 6"]);
    set_domain("a", "0,1,2,3,4").expect_success();
    let text = cluster.run_successfully(["status"]);
    assert!(text.contains("failure domain a has 5 of the 6 voters"), "{text}");
    assert!(text.contains("failure domain a has several copies of shards"), "{text}");

    set_domain("b", "2,3").expect_success();
    set_domain("c", "4,5").expect_success();
    assert_eq!(
        cluster.load_config().unwrap().metadata_servers[4].failure_domain.as_deref(),
        Some("c")
    );
    wait_for_redundancy(&cluster, "the copies are spread", |redundancy| {
        redundancy.is_settled() && read_status(&cluster)["domain_warnings"] == json!([])
    });
    cluster.kill_servers(&[0, 1].map(|index| MetadataServerId(index).into())).unwrap();
    load.verify_jobs(&cluster);
    let shards = fetch_redundancy(&cluster).list_shards();
    assert!(shards.iter().all(|shard| shard.in_sync.len() == 2), "{shards:?}");
}

#[test]
fn new_jobs_run_after_four_of_ten_servers_fail_with_all_copies_of_a_shard() {
    let cluster = start_cluster(10);
    wait_for_redundancy(&cluster, "all servers lead", Redundancy::is_settled);
    make_directory_on_shard(&cluster.get_config_path(), "/jobs", 0);
    let failed_servers = [4, 5, 6, 7].map(MetadataServerId);
    let shards = fetch_redundancy(&cluster).list_shards().into_iter();
    let has_copy =
        Vec::from_iter(shards.map(|it| it.in_sync.iter().any(|it| !failed_servers.contains(it))));
    assert!(has_copy[0] && has_copy[1] && has_copy.contains(&false), "{has_copy:?}");
    cluster.kill_servers(&failed_servers.map(Into::into)).unwrap();
    wait_for_redundancy(&cluster, "each shard with a copy has a leader", |redundancy| {
        redundancy.list_shards().iter().map(|it| it.leader.is_some()).eq(has_copy.iter().copied())
    });
    for (index, option) in ["--stripe-count=1", "--stripe-count=-1"].repeat(10).iter().enumerate() {
        let directory = format!("/jobs/{index}");
        cluster.run_successfully(["mkdir", option, &directory]);
        cluster.run_successfully(["touch", &format!("{directory}/file")]);
        assert_eq!(cluster.run_successfully(["ls", &directory]), "file\n");
    }
}

#[tokio::main(flavor = "current_thread")]
async fn make_directory_on_shard(config_path: &std::path::Path, path: &str, shard: u8) {
    let client = varve_client::Client::from_cluster_file(config_path).unwrap();
    let layout = varve_proto::LayoutRequest::Servers(varve_proto::ShardId(shard).into());
    client.mkdir(path, 0o755, layout).await.unwrap();
}

#[test]
fn added_shards_serve_old_clients_and_combine_with_growth() {
    let cluster = start_cluster(4);
    let load = Load::start_jobs(&cluster);
    let old_path = cluster.get_directory().join("old.toml");
    std::fs::copy(cluster.get_config_path(), &old_path).unwrap();
    cluster.run_command(["set-shards", "3"]).expect_failure(1, &["expected 4 to 128"]);
    cluster.run_successfully(["set-shards", "19"]);
    let old_option = format!("--config={}", old_path.display());
    make_directory_on_shard(&old_path, "/added", 18);
    cluster
        .run_command(["grow", &old_option, "--data-servers", "127.0.0.1:1"])
        .expect_failure(1, &["19 shards"]);
    cluster.run_command(["fsck", "--repair", &old_option]).expect_failure(1, &["has 19 shards"]);
    run_cluster_command(&cluster, "grow --metadata-servers 5").expect_success();
    make_directory_on_shard(&cluster.get_config_path(), "/added/last", 19);
    wait_for_redundancy(&cluster, "each shard has its own leader and successor", |redundancy| {
        let pairs = redundancy.map.groups.iter().map(|entry| entry.targets.get(..2));
        redundancy.is_settled() && std::collections::BTreeSet::from_iter(pairs).len() == 20
    });
    cluster.kill_server(MetadataServerId(2)).unwrap();
    load.verify_jobs(&cluster);
    assert_eq!(cluster.run_successfully(["ls", &old_option, "/added"]), "last\n");
}

#[test]
fn server_that_is_cut_off_from_some_peers_yields_and_fails_no_call() {
    let cluster = start_cluster(4);
    let load = Load::start_jobs(&cluster);
    let server = MetadataServerId(3);
    for peers in [&[0][..], &[1, 2]] {
        wait_for_redundancy(&cluster, "all servers lead", Redundancy::is_settled);
        let delay = LinkDelay {
            peers: peers.iter().copied().map(MetadataServerId).collect(),
            delay: Duration::MAX,
        };
        let faults = Faults { incoming_delay: delay, outgoing_delay: delay, ..Faults::default() };
        send_admin_request(&cluster, server, AdminRequest::SetFaults(faults));
        wait_for_redundancy(&cluster, "the server has left all shards", |redundancy| {
            redundancy.map.groups.iter().all(|entry| !entry.has_member(server))
        });
        load.wait_for_progress();
        assert_eq!(read_status(&cluster)["servers"][3]["conditions"], json!(["cut off"]));
        send_admin_request(&cluster, server, AdminRequest::SetFaults(Faults::default()));
    }
    load.verify_jobs(&cluster);
    let log = std::fs::read_to_string(cluster.get_log_path(server)).unwrap();
    assert!(log.contains("hands shard 3 to server 1, because it is cut off"), "{log}");
}

#[test]
fn server_that_fails_repeatedly_is_reported_as_flapping_until_it_is_stable() {
    let cluster = start_cluster(4);
    let server = MetadataServerId(3);
    wait_until("the server is flapping", || {
        wait_for_redundancy(&cluster, "all servers lead", Redundancy::is_settled);
        cluster.kill_server(server).unwrap();
        wait_for_redundancy(&cluster, "the server has left all shards", |redundancy| {
            redundancy.map.groups.iter().all(|entry| !entry.has_member(server))
        });
        cluster.start_server(server).unwrap();
        let mut is_flapping = false;
        wait_until("the cluster is healthy", || {
            let status = read_status(&cluster);
            let conditions = status["servers"][3]["conditions"].as_array().cloned();
            is_flapping |= conditions.unwrap_or_default().contains(&json!("flapping"));
            status["healthy"] == true
        });
        is_flapping
    });
}

#[test]
fn commands_name_servers_and_not_shards() {
    let cluster = TestCluster::reserve(PROGRAM, Default::default());
    let (directory, port) = (cluster.get_directory(), cluster.get_base_port().to_string());
    let directory = directory.to_str().unwrap();
    cluster.run_successfully([
        "cluster",
        "start",
        "--dir",
        directory,
        "--base-port",
        &port,
        "--metadata-servers",
        "4",
        "--data-servers",
        "0",
    ]);
    assert_eq!(fetch_redundancy(&cluster).list_shards().len(), 16);
    assert_eq!(read_status(&cluster)["servers"][0]["server_count"], 4);

    make_directory_on_shard(&cluster.get_config_path(), "/directory", 15);
    cluster.run_successfully(["touch", "/directory/file"]);
    let read_json = |command, path| cluster.run_command([command, "--json", path]).expect_json();
    assert_eq!(read_json("layout", "/directory")["servers"], json!([3]));
    assert_eq!(read_json("stat", "/directory/file")["server"], 3);
    let find_paths = |server| cluster.run_successfully(["find", "/directory", "--server", server]);
    assert_eq!(find_paths("3").lines().count(), 2);
    assert_eq!(find_paths("15"), "");
}

#[test]
fn drained_server_fails_no_mkdir_that_counts_on_it() {
    let cluster = start_cluster(5);
    cluster.run_successfully(["drain-server", "4"]);
    for (path, option) in
        [("/a", "--servers=4"), ("/b", "--servers=3,4"), ("/c", "--stripe-count=5")]
    {
        cluster.run_successfully(["mkdir", option, path]);
    }
    cluster.run_command(["mkdir", "--servers=5", "/d"]).expect_failure(1, &["servers 0 to 4"]);
    assert_eq!(cluster.run_successfully(["ls", "/"]), "a\nb\nc\n");
}

#[test]
fn stripe_count_is_limited_by_the_shards_and_not_by_the_servers() {
    let specification = ClusterSpecification {
        metadata_server_count: 4,
        replica_count: 3,
        shard_count: Some(6),
        ..Default::default()
    };
    let cluster = start_specified_cluster(specification);
    cluster.run_successfully(["mkdir", "--stripe-count=6", "/directory"]);
    cluster.run_successfully(["layout", "--set-default-stripe-count=5", "/directory"]);
    cluster.run_successfully(["mkdir", "/directory/child"]);
    for (path, stripe_count) in [("/directory", 6), ("/directory/child", 5)] {
        let layout = cluster.run_command(["layout", "--json", path]).expect_json();
        assert_eq!(layout["servers"].as_array().unwrap().len(), stripe_count);
    }
    let output = cluster.run_command(["mkdir", "--stripe-count=7", "/refused"]);
    output.expect_failure(1, &["the stripe count is 7, but the cluster has 6 metadata shards"]);
}
