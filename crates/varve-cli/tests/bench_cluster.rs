//! `varve bench`, `varve replay`, `varve fault-run` and `varve chaos` on real servers.

use std::fmt::Write;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;
use varve_cluster::PortRange;
use varve_cluster::testing::{CommandOutput, TEST_PORTS, TestCluster, wait_until};
use varve_proto::MetadataServerId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_varve");

fn run_bench(cluster: &TestCluster, arguments: &str) -> Value {
    cluster.run_command(format!("bench {arguments} --json").split(' ')).expect_json()
}

fn count_entries(cluster: &TestCluster, path: &str) -> usize {
    cluster.run_command(["find", path]).stdout.lines().count()
}

/// Runs a command that starts its own cluster.
fn run_with_own_cluster(arguments: &str) -> Value {
    let (mut directory, ports) =
        (TempDir::new().unwrap(), PortRange::reserve(TEST_PORTS, 20).unwrap());
    let mut command = Command::new(PROGRAM);
    command.current_dir(&directory).args(arguments.split(' '));
    command.args(["--json", "--base-port", &ports.base_port.to_string()]);
    let output = CommandOutput::capture(&mut command);
    // The error message names the logs in this directory.
    directory.disable_cleanup(output.exit_code != Some(0));
    let report = output.expect_json();
    assert_eq!(directory.path().read_dir().unwrap().count(), 0, "the cluster is removed");
    report
}

#[test]
fn every_workload_gets_correct_answers_and_leaves_a_clean_namespace() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    for (workload, participant_counts) in [
        ("populate --files 3000 --large-directory 1000", &["1"][..]),
        ("climate --old-reads-per-update 0.5", &["1", "2", "3"]),
        ("striped-mkdir", &["3"]),
        ("rename-tree", &["2"]),
        ("link", &["1", "2"]),
        ("create", &["1"]),
        ("create-shared", &["1"]),
        ("stat", &[]),
        ("readdir", &[]),
        ("unlink", &["1"]),
        ("job-start", &["3"]),
        ("stat-storm --storm-processes 4", &["1"]),
    ] {
        let options = "--processes 32 --clients 4 --warm-up 0 --duration 1";
        let report = run_bench(&cluster, &format!("{workload} {options}"));
        assert!(report["total_ops_per_second"].as_f64().unwrap() > 0.0, "{workload}");
        let counts = &report["by_participant_count"];
        assert!(participant_counts.iter().all(|key| counts[key].is_u64()), "{workload}: {counts}");
    }
    cluster.run_successfully(["fsck"]);
}

#[test]
fn climate_writes_and_reads_contents() {
    let cluster = TestCluster::start(PROGRAM, 2, 1);
    let options = "--processes 16 --clients 6 --warm-up 0 --duration 1";
    let report = run_bench(&cluster, &format!("climate --shared-jobs --file-size 3901 {options}"));
    assert!(report.to_string().contains("read_file"), "no file was read: {report}");
    cluster.run_successfully(["fsck"]);
}

#[test]
fn project_stripe_count_applies_to_the_32_busiest_projects() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let options = "--processes 32 --clients 4 --warm-up 0 --duration 0.2";
    run_bench(&cluster, &format!("climate --project-stripe-count 2 {options}"));
    let projects = cluster.run_successfully(["ls", "/index"]);
    let get_stripe_count = |project: &str| {
        let layout = cluster.run_command(["layout", &format!("/index/{project}"), "--json"]);
        layout.expect_json()["servers"].as_array().unwrap().len()
    };
    assert_eq!(projects.lines().filter(|project| get_stripe_count(project) == 2).count(), 32);
}

#[test]
fn climate_survives_the_crash_of_one_server_and_of_all() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let mut command = cluster.create_command();
    command.args(
        "bench climate --processes 64 --clients 4 --rate 2000 --duration 6 --json".split(' '),
    );
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("jobs have linked results", || count_entries(&cluster, "/index") > 1500);
    for servers in [vec![MetadataServerId(1).into()], cluster.list_servers().unwrap()] {
        cluster.kill_servers(&servers).unwrap();
        cluster.start_all().unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    let report = CommandOutput::from(child.wait_with_output().unwrap()).expect_json();
    assert!(report["jobs_per_second"].as_f64().unwrap() > 0.0);
    cluster.run_successfully(["fsck"]);
}

#[test]
fn a_paused_cluster_shows_in_the_latency_of_an_open_loop() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let mut command = cluster.create_command();
    command.args("bench create --processes 1 --rate 50 --warm-up 0 --duration 8 --json".split(' '));
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the load runs", || count_entries(&cluster, "/bench") > 5);
    cluster.signal_server(MetadataServerId(0), varve_cluster::Signal::STOP).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.signal_server(MetadataServerId(0), varve_cluster::Signal::CONT).unwrap();
    let report = CommandOutput::from(child.wait_with_output().unwrap()).expect_json();
    // One of 400 operations was in flight during the pause, but 100 were due.
    let create = &report["operations"]["create"];
    assert!(create["p99_ms"].as_f64().unwrap() > 1500.0, "{create}");
}

#[test]
fn replay_orders_processes_by_barriers_and_reports_wrong_answers_by_line() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let mut trace =
        "0\tok\tphase\tsetup\n0\tok\tmkdir\t/a\t-1\n0\tok\tcreate\t/a/file\n".to_owned();
    for process in 0..50 {
        writeln!(trace, "{process}\tok\tbarrier\tready\t50\n{process}\tok\tphase\tlinks").unwrap();
        writeln!(trace, "{process}\tok\tlink\t/a/file\t/a/{process}").unwrap();
        writeln!(trace, "{process}\tok\tbarrier\tlinked\t50\n{process}\tok\tphase\treads").unwrap();
        writeln!(trace, "{process}\tok\tstat\t/a/{process}\t51\n{process}\tok\treaddir\t/a\t51")
            .unwrap();
        writeln!(trace, "{process}\tENOTEMPTY\trmdir\t/a").unwrap();
    }
    let path = cluster.get_scratch_path("trace.tsv");
    let replay_trace = |text: &str| {
        std::fs::write(&path, text).unwrap();
        cluster.run_command(["replay", path.to_str().unwrap(), "--json"])
    };
    let report = replay_trace(&trace).expect_json();
    assert_eq!(report["operation_count"], 202);
    assert_eq!(report["phases"]["links"]["operations"]["link"]["count"], 50);
    assert_eq!(report["phases"].as_object().unwrap().len(), 2);
    assert!(report["operations"]["mkdir"].is_null(), "set-up is not timed");

    let output =
        replay_trace("x\tok\tstat\t/a/file\t50\n\nx\tok\tcreate\t/a/file\nx\tany\tunlink\t/b\n");
    output.expect_failure(
        1,
        &["wrong answers: 2", "line 1: stat", "link count 51", "line 3", "EEXIST"],
    );
    replay_trace("x\tok\tmkdir\t/c\t1\nx\tok\tbarrier\tb\t2\n")
        .expect_failure(1, &["line 2", "never"]);
    assert_eq!(cluster.run_successfully(["ls", "/"]), "a\n");
}

#[test]
fn chaos_finds_no_broken_promise() {
    let report = run_with_own_cluster("chaos --duration 15 --groups 4 --rate 500 --seed 1");
    assert!(report["checked_operation_count"].as_u64().unwrap() > 0);
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[test]
fn chaos_with_replicas_finds_no_broken_promise() {
    let options = "--replicas 3 --duration 15 --groups 4 --rate 500 --seed 1";
    let report = run_with_own_cluster(&format!("chaos {options}"));
    assert!(report["checked_operation_count"].as_u64().unwrap() > 0);
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[test]
fn chaos_with_growth_and_administration_finds_no_broken_promise() {
    let options =
        "--grow --administration --replicas 3 --duration 1 --groups 2 --rate 300 --seed 1";
    let report = run_with_own_cluster(&format!("chaos {options}"));
    assert!(report["checked_operation_count"].as_u64().unwrap() > 0);
    for kind in ["grow", "set_replicas", "drain", "recover", "full_disk", "bad_blocks", "slow_copy"]
    {
        assert!(report["faults"][kind].as_u64() >= Some(1), "no {kind} in {report}");
    }
}

#[test]
fn chaos_with_pairs_of_commands_finds_no_broken_promise() {
    let options = "--command-pairs --replicas 3 --duration 30 --groups 2 --rate 300 --seed 1";
    let report = run_with_own_cluster(&format!("chaos {options}"));
    assert!(report["compared_file_count"].as_u64().unwrap() > 0);
    assert!(report["faults"]["command_pair"].as_u64() >= Some(1), "{report}");
}

#[test]
fn mkdir_after_the_end_of_a_pause_does_not_count_as_misplaced() {
    // The measured window is rounded to 0.1 s, so it ends about 45 ms after this duration.
    let options = "--metadata-servers 4 --rate 2000 --processes 256 --clients 4 --duration 2.052";
    let report = run_with_own_cluster(&format!("fault-run pause {options}"));
    let figures = &report["figures"];
    assert!(figures["job_starts_per_second"]["value"].as_f64().unwrap() > 0.0, "{figures}");
    assert_eq!(figures["directories_placed_on_faulty_server"]["value"], 0.0, "{figures}");
}

#[test]
fn every_fault_scenario_ends_with_correct_answers() {
    let scenarios = [
        ("crashes --count 3", "servers_killed"),
        ("pause", "isolated_completed_per_second"),
        ("slow-disk", "isolated_completed_per_second"),
        ("broken-connections", "broken_connections"),
        ("restart --in-doubt 20 --dead-server 1", "in_doubt_at_start"),
        ("dead-server", "healthy_directories_probed"),
        ("failover kill", "longest_wait_ms"),
        ("failover kill-all", "longest_wait_ms"),
    ];
    let run_scenario = |(scenario, figure)| {
        let options = "--metadata-servers 4 --rate 1000 --processes 256 --clients 4 --duration 2";
        let report = run_with_own_cluster(&format!("fault-run {scenario} {options}"));
        let figures = &report["figures"];
        assert!(figures[figure]["value"].as_f64().unwrap() > 0.0, "{scenario}: {figures}");
    };
    std::thread::scope(|scope| {
        for group in scenarios.chunks(2) {
            scope.spawn(|| group.iter().copied().for_each(run_scenario));
        }
    });
}

#[test]
fn phases_have_their_own_figures_and_a_dropped_backlog_is_counted() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let report =
        run_bench(&cluster, "create --processes 8 --threads 1 --warm-up 0 --rate 1e8:1:drop,20:1");
    let get_figure = |index: usize, key: &str| report["phases"][index][key].as_f64().unwrap();
    assert_eq!(report["duration_seconds"], 2.0);
    assert!(report["unsent_count"].as_u64().unwrap() > 99_000_000, "{report}");
    // The calls in flight at the end of the first phase complete in the second.
    assert!((1.0..=30.0).contains(&get_figure(1, "total_ops_per_second")), "{report}");
    assert!(get_figure(0, "change_max_ms") > get_figure(0, "longest_call_ms"), "{report}");
}
