//! `varve status` and `varve top`.

use std::io::{BufRead, BufReader};
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use varve_cluster::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, wait_until};
use varve_net::{Faults, ServerAddress};
use varve_proto::MetadataServerId;

use crate::support::{
    BackgroundCommand, PROGRAM, read_status, run_line, run_lines, set_faults, start_faulty_cluster,
};

fn wait_for_status_text(cluster: &TestCluster, expected_text: &str) {
    wait_until(expected_text, || {
        run_line(cluster, "status").expect_success().contains(expected_text)
    });
}

fn wait_until_healthy(cluster: &TestCluster) {
    wait_until("the cluster is healthy", || {
        // A write replaces the latency of one that a loaded machine has delayed.
        run_lines(cluster, &["touch -c /all"]);
        run_line(cluster, "status --check").exit_code == Some(0)
    });
}

#[test]
fn status_names_what_is_down_paused_slow_full_or_cut_off() {
    let cluster = start_faulty_cluster(3, 1);
    run_lines(&cluster, &["mkdir /all", "mkdir --servers 2 /two", "touch /two/a /two/b"]);
    wait_until_healthy(&cluster);
    let status = read_status(&cluster);
    assert_eq!(status["servers"][2]["file_count"], 2);
    assert!(status["servers"][2]["free_bytes"].as_u64().unwrap() > 0);
    assert_eq!(status["data_servers"][0]["state"], "up");

    set_faults(
        &cluster,
        2,
        Faults { fsync_delay: Duration::from_millis(300), ..Faults::default() },
    );
    run_lines(&cluster, &["touch /two/c"]);
    wait_for_status_text(&cluster, "metadata server 2 is slow");
    set_faults(&cluster, 2, Faults { free_bytes: Some(1 << 20), ..Faults::default() });
    wait_for_status_text(&cluster, "metadata server 2 is full");
    set_faults(
        &cluster,
        2,
        Faults { disconnected_peers: MetadataServerId(0).into(), ..Faults::default() },
    );
    wait_for_status_text(&cluster, "metadata server 2 is cut off: it cannot reach servers 0");
    set_faults(&cluster, 2, Faults::default());
    wait_until_healthy(&cluster);

    cluster.signal_server(MetadataServerId(0), Signal::STOP).unwrap();
    cluster.kill_server(MetadataServerId(1)).unwrap();
    cluster.kill_server(ServerAddress::from_data_index(0)).unwrap();
    wait_for_status_text(&cluster, "metadata server 0 is down: it did not reply in time");
    let output = run_line(&cluster, "status --check");
    output.expect_failure(1, &["not healthy"]);
    assert!(output.stdout.contains("data server 0 is down"), "{}", output.stdout);
    let status = read_status(&cluster);
    assert_eq!(
        (&status["healthy"], &status["servers"][1]["state"]),
        (&json!(false), &json!("down"))
    );
    assert!(status["servers"][1]["error"].as_str().unwrap().contains("refused"), "{status}");
}

#[test]
fn status_names_the_peers_that_transactions_in_doubt_wait_for() {
    let cluster = start_faulty_cluster(3, 0);
    run_lines(&cluster, &["mkdir --servers 0 /a", "mkdir --servers 1 /b", "touch /a/f"]);
    for server in 0..3 {
        set_faults(&cluster, server, Faults { is_withholding_outcomes: true, ..Faults::default() });
    }
    let _rename = BackgroundCommand::spawn_line(&cluster, "mv -T /a/f /b/f");
    let read_server = || read_status(&cluster)["servers"][1].clone();
    wait_until("the rename is prepared", || read_server()["undecided_count"].as_u64() > Some(0));
    cluster.kill_server(MetadataServerId(0)).unwrap();
    wait_for_status_text(
        &cluster,
        "metadata server 1 is in doubt: 1 transactions wait for servers 0",
    );

    for server in 1..3 {
        set_faults(&cluster, server, Faults::default());
    }
    wait_until("the others have settled it", || read_server()["in_doubt_count"] == 0);
}

#[test]
fn status_watch_follows_a_stop_and_a_start() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let mut watch = BackgroundCommand::spawn_line(&cluster, "status --watch --interval 0.1");
    let mut lines = BufReader::new(watch.get_child().stdout.take().unwrap()).lines();
    let mut wait_for_line = |description: &str, is_expected: fn(&str) -> bool| {
        let mut lines = lines.by_ref().take(10_000);
        assert!(lines.any(|line| is_expected(&line.unwrap())), "no line shows {description}");
    };
    let is_up = |line: &str| line.starts_with("1 ") && line.contains(" up");
    wait_for_line("server 1 up", is_up);
    cluster.stop_server(MetadataServerId(1)).unwrap();
    wait_for_line("server 1 down", |line| line.starts_with("metadata server 1 is down"));
    cluster.start_server(MetadataServerId(1)).unwrap();
    wait_for_line("server 1 up again", is_up);
}

/// Repeats `run_storm` until `varve top` shows job 4711 and its directory first.
fn wait_for_top_report(cluster: &TestCluster, run_storm: impl Fn()) -> Value {
    let mut report = Value::Null;
    wait_until("top shows the storm", || {
        run_storm();
        report = run_line(cluster, "top --json").expect_json();
        report["jobs"][0]["job_id"] == 4711
            && report["directories"]
                .as_array()
                .unwrap()
                .iter()
                .any(|row| row["path"] == "/scratch/storm")
    });
    report
}

#[test]
fn top_finds_the_job_the_user_and_the_directory_of_a_storm() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(&cluster, &["mkdir -p /scratch/storm /scratch/quiet"]);
    let trace: String = (0..2000)
        .map(|index| format!("{}\tany\tcreate\t/scratch/storm/{index}\n", index % 50))
        .collect();
    let trace_path = cluster.get_scratch_path("trace");
    std::fs::write(&trace_path, trace).unwrap();
    let run_storm = || {
        let mut replay = cluster.create_command();
        CommandOutput::capture(replay.env("SLURM_JOB_ID", "4711").arg("replay").arg(&trace_path))
            .expect_success();
        let mut touch = cluster.create_command();
        CommandOutput::capture(touch.env("SLURM_JOB_ID", "12").args(["touch", "/scratch/quiet/f"]))
            .expect_success();
    };
    let report = wait_for_top_report(&cluster, run_storm);
    assert_eq!(report["directories"][0]["path"], "/scratch/storm");
    assert_eq!(report["users"][0]["uid"], rustix::process::geteuid().as_raw());
    let get_rate = |row: &Value| row["changes_per_second"].as_f64().unwrap();
    assert!(get_rate(&report["jobs"][0]) > 0.9 * get_rate(&report), "{report}");

    wait_until("the text shows the storm", || {
        run_storm();
        let text = run_line(&cluster, "top").expect_success();
        text.contains("4711 (user ") && text.contains("/scratch/storm")
    });
}

#[test]
fn top_attributes_calls_on_a_mount_to_the_callers_job() {
    if !require_fuse() {
        return;
    }
    let cluster = TestCluster::start(PROGRAM, 2, 1);
    let mount_point = cluster.get_scratch_path("mount");
    cluster.mount_cluster(&mount_point).unwrap();
    run_lines(&cluster, &["mkdir -p /scratch/storm"]);
    wait_for_top_report(&cluster, || {
        let mut touch = Command::new("touch");
        touch.env("SLURM_JOB_ID", "4711").current_dir(mount_point.join("scratch/storm"));
        CommandOutput::capture(touch.args((0..200).map(|index| index.to_string())))
            .expect_success();
    });
}
