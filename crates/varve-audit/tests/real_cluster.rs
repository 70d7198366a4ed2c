//! A short run against real servers. `scripts/run-audit` adds partitions and power loss.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use varve_client::proto::MetadataServerId;
use varve_cluster::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse};

const FAULT_DURATION: Duration = Duration::from_secs(2);

#[test]
fn record_of_a_run_with_a_pause_and_a_kill_is_accepted() {
    // Cargo puts the workspace's programs beside the directory of the test programs.
    let test_directory = std::env::current_exe().unwrap().parent().unwrap().to_owned();
    let [program, audit_program] =
        ["varve", "varve-audit"].map(|it| test_directory.with_file_name(it));
    assert!(program.exists(), "{program:?} is missing: build varve-cli with the same profile");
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
