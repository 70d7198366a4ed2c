//! The climate job on 16 servers, and the commit protocol's traces in their logs.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use varve_cluster::testing::{CommandOutput, TestCluster};
use varve_proto::MetadataServerId;

use crate::support::{ClimateLoad, PROGRAM, run_line, run_lines, sum_status_field};

const SERVER_COUNT: usize = 16;

#[test]
fn climate_gets_right_answers_and_leaves_a_consistent_namespace() {
    let cluster = TestCluster::start(PROGRAM, SERVER_COUNT, 0);
    let line = "bench climate --processes 256 --clients 8 --threads 2 --duration 3 --json";
    let report = run_line(&cluster, line).expect_json();
    assert_eq!(report["mismatch_count"], 0);
    assert!(report["cross_server_ops_per_second"].as_f64().unwrap() > 0.0);
    assert!(report["by_participant_count"]["16"].as_u64().unwrap() > 0);
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn climate_survives_sigkill_of_one_server_and_of_all() {
    let cluster = TestCluster::start(PROGRAM, SERVER_COUNT, 0);
    let start_line = format!("cluster start --dir {}", cluster.get_directory().display());
    let mut load = ClimateLoad::start(&cluster);
    let all_servers = cluster.list_servers().unwrap();
    for servers in [&all_servers[5..6], &all_servers[..1], &all_servers, &all_servers] {
        load.wait_for_progress();
        cluster.kill_servers(servers).unwrap();
        run_lines(&cluster, &[&start_line]);
    }
    load.check_report();
    run_lines(&cluster, &["fsck"]);
}

fn dump_logs(cluster: &TestCluster, options: &[&str]) -> Vec<Value> {
    let mut command = cluster.create_command();
    command.args(["log", "dump", "--json"]).args(options);
    command.args(
        (0..SERVER_COUNT).map(|index| cluster.get_server_directory(MetadataServerId(index as u8))),
    );
    let mut dump = CommandOutput::capture(&mut command).expect_json();
    serde_json::from_value(dump["records"].take()).unwrap()
}

#[test]
fn every_participant_logs_the_whole_record_of_a_striped_mkdir() {
    let cluster = TestCluster::start(PROGRAM, SERVER_COUNT, 0);
    run_lines(&cluster, &["mkdir --stripe-count 16 /traced", "mkdir --servers 3 /other"]);
    run_lines(&cluster, &["ls /traced"]);
    cluster.stop_all().unwrap();

    let is_commit = |record: &&Value| record["details"] == "Commit";
    let records = dump_logs(&cluster, &[]);
    let id = &records.iter().find(is_commit).unwrap()["transaction"];
    let records = dump_logs(&cluster, &["--transaction", id.as_str().unwrap()]);
    let copies: Vec<_> = records.iter().filter(|record| record["kind"] == "transaction").collect();

    let all_servers = json!((0..SERVER_COUNT).collect::<Vec<_>>());
    assert_eq!(json!(copies.iter().map(|copy| &copy["server"]).collect::<Vec<_>>()), all_servers);
    for copy in &copies {
        assert_eq!(copy["participants"], all_servers);
        assert_eq!(copy["details"], copies[0]["details"]);
    }
    // Server 15 holds neither replica of the root, and still logs the root's new entry.
    let details = copies[15]["details"].as_str().unwrap();
    for expected_text in ["SetEntry", "\"traced\"", "CreateDirectory"] {
        assert!(details.contains(expected_text), "{details}");
    }
    assert_eq!(records.iter().filter(is_commit).count(), SERVER_COUNT);
}

#[test]
fn concurrent_operations_share_update_requests_and_fsyncs() {
    let cluster = TestCluster::start(PROGRAM, SERVER_COUNT, 0);
    run_lines(&cluster, &["mkdir --servers 2 /parent"]);
    let trace: String =
        (0..512).map(|process| format!("{process}\tok\tmkdir\t/parent/{process}\t-1\n")).collect();
    let trace_path = cluster.get_scratch_path("trace");
    std::fs::write(&trace_path, trace).unwrap();
    run_lines(&cluster, &[&format!("replay {} --clients 1", trace_path.display())]);

    let record_count = sum_status_field(&cluster, "/counters/shipped_record_count");
    let request_count = sum_status_field(&cluster, "/counters/update_request_count");
    assert!(
        request_count * 2 <= record_count,
        "{record_count} records in {request_count} requests"
    );

    // A batch of a participant's log holds the transactions that were made durable together.
    let mut batches = BTreeMap::<_, BTreeSet<_>>::new();
    for record in dump_logs(&cluster, &[]) {
        if record["kind"] == "transaction" && record["server"] == 9 {
            let batch = batches.entry(record["batch_position"].as_u64()).or_default();
            batch.insert(record["transaction"].to_string());
        }
    }
    assert!(batches.values().any(|transactions| transactions.len() > 1), "{batches:?}");
}
