//! A short run against real servers. `scripts/run-audit` adds partitions and power loss.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use varve_client::proto::MetadataServerId;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, require_root, wait_until};
use varve_cluster::{ClusterSpecification, Signal};

const FAULT_DURATION: Duration = Duration::from_secs(2);

/// Cargo puts the workspace's programs beside the directory of the test programs.
fn find_programs() -> [PathBuf; 2] {
    let test_directory = std::env::current_exe().unwrap().parent().unwrap().to_owned();
    let programs = ["varve", "varve-audit"].map(|it| test_directory.with_file_name(it));
    assert!(
        programs[0].exists(),
        "{programs:?} are missing: build varve-cli with the same profile"
    );
    programs
}

#[test]
fn record_of_a_run_with_a_pause_and_a_kill_is_accepted() {
    let [program, audit_program] = find_programs();
    let cluster = TestCluster::start(program, 4, 2);
    let record = cluster.get_scratch_path("record.jsonl");
    let mut expected_kinds = vec!["library Rename", "resubmissions", "large listings", "edits"];
    expected_kinds.extend(["region reads", "appends", "critical sections", "isolated calls"]);

    let mut command = Command::new(&audit_program);
    command.args(["record", "--duration=9", "--groups=2", "--healthy-servers=1,2", "--config"]);
    command.arg(cluster.get_config_path()).arg("--output").arg(&record);
    if require_fuse() {
        for path in ["first", "second"].map(|name| cluster.get_scratch_path(name)) {
            fs::create_dir(&path).unwrap();
            cluster.run_successfully(["mount", "--timeout=120", path.to_str().unwrap()]);
            command.arg("--mount").arg(path);
        }
        expected_kinds.push("mount Rename");
    }
    let mut recorder = command.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(recorder.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();

    std::thread::sleep(FAULT_DURATION);
    cluster.signal_server(MetadataServerId(3), Signal::STOP).unwrap();
    std::thread::sleep(FAULT_DURATION);
    cluster.signal_server(MetadataServerId(3), Signal::CONT).unwrap();
    cluster.kill_server(MetadataServerId(0)).unwrap();
    std::thread::sleep(FAULT_DURATION);
    cluster.start_all().unwrap();
    assert!(recorder.wait().unwrap().success());

    // A loaded test machine must not look like a violation of P5.
    let mut command = Command::new(&audit_program);
    command.args(["check", "--isolation-timeout=120"]).arg(record);
    let report = CommandOutput::capture(&mut command).expect_json();
    for kind in expected_kinds {
        assert!(report["counts"][kind].as_u64() > Some(0), "no {kind} in {report:#}");
    }
}

#[test]
fn failover_fails_no_call_of_an_ordinary_user() {
    check_failover(&[]);
}

#[test]
fn failover_keeps_the_quota_counters_exact_and_stores_no_refused_write() {
    check_failover(&["--quota"]);
}

fn check_failover(options: &[&str]) {
    if !require_fuse() || !require_root() {
        return;
    }
    let [program, audit_program] = find_programs();
    let specification = ClusterSpecification {
        metadata_server_count: 4,
        data_server_count: 2,
        replica_count: 3,
        data_replica_count: 2,
        ..Default::default()
    };
    let cluster = TestCluster::create(program, specification);
    cluster.start_all().unwrap();
    wait_until("all copies are in sync", || {
        cluster.run_command(["status", "--check"]).exit_code == Some(0)
    });
    let record = cluster.get_scratch_path("record.jsonl");
    let mut command = Command::new(&audit_program);
    command.args([
        "record",
        "--duration=8",
        "--groups=2",
        "--user=1002",
        "--single-faults",
        "--config",
    ]);
    command.arg(cluster.get_config_path()).arg("--output").arg(&record).args(options);
    for path in ["first", "second"].map(|name| cluster.get_scratch_path(name)) {
        fs::create_dir(&path).unwrap();
        cluster.run_successfully(["mount", path.to_str().unwrap()]);
        command.arg("--mount").arg(path);
    }
    let mut recorder = command.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(recorder.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();

    std::thread::sleep(FAULT_DURATION);
    cluster.kill_server(MetadataServerId(2)).unwrap();
    std::thread::sleep(2 * FAULT_DURATION);
    cluster.start_all().unwrap();
    assert!(recorder.wait().unwrap().success());

    let report =
        CommandOutput::capture(Command::new(&audit_program).arg("check").arg(record)).expect_json();
    assert_eq!(report["counts"]["quota refusals"].is_u64(), !options.is_empty(), "{report:#}");
    assert!(report["counts"]["mount Rename"].as_u64() > Some(0), "{report:#}");
}
