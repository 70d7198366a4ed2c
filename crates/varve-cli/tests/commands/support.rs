//! Helpers of the end-to-end tests.

use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster, wait_until};
use varve_net::{AdminRequest, Faults};
use varve_proto::MetadataServerId;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_varve");

/// Runs `varve` with the space-separated arguments of `line`.
pub(crate) fn run_line(cluster: &TestCluster, line: &str) -> CommandOutput {
    cluster.run_command(line.split(' '))
}

#[track_caller]
pub(crate) fn run_lines(cluster: &TestCluster, lines: &[&str]) {
    for line in lines {
        run_line(cluster, line).expect_success();
    }
}

/// Returns a command for `line` in a user namespace, where it is root whoever runs the test.
pub(crate) fn create_root_command(cluster: &TestCluster, line: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", PROGRAM]).args(line.split(' '));
    command.env("VARVE_CONFIG", cluster.get_config_path());
    command
}

pub(crate) fn sort_lines(text: &str) -> Vec<&str> {
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort_unstable();
    lines
}

pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Starts a cluster that accepts [`set_faults`].
pub(crate) fn start_faulty_cluster(
    metadata_server_count: usize,
    data_server_count: usize,
) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count, data_server_count, ..Default::default() };
    let mut cluster = TestCluster::create(PROGRAM, specification);
    cluster.metadata_server_arguments.push("--enable-fault-injection".into());
    cluster.start_all().unwrap();
    cluster
}

pub(crate) fn send_admin_request(cluster: &TestCluster, server: u8, request: AdminRequest) {
    cluster.send_admin_request(MetadataServerId(server).into(), &request).unwrap();
}

pub(crate) fn set_faults(cluster: &TestCluster, server: u8, faults: Faults) {
    send_admin_request(cluster, server, AdminRequest::SetFaults(faults));
}

pub(crate) fn read_status(cluster: &TestCluster) -> Value {
    run_line(cluster, "status --json").expect_json()
}

/// Sums the number at `pointer`, such as `/counters/change_count`, over the servers that are up.
pub(crate) fn sum_status_field(cluster: &TestCluster, pointer: &str) -> u64 {
    let status = read_status(cluster);
    let servers = status["servers"].as_array().unwrap().iter().filter(|row| row["state"] == "up");
    servers.map(|row| row.pointer(pointer).unwrap().as_u64().unwrap()).sum()
}

/// A running command, which is killed if the test fails first.
pub(crate) struct BackgroundCommand(Option<Child>);

impl BackgroundCommand {
    pub(crate) fn spawn(command: &mut Command) -> Self {
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(Some(command.spawn().unwrap()))
    }

    pub(crate) fn spawn_line(cluster: &TestCluster, line: &str) -> Self {
        Self::spawn(cluster.create_command().args(line.split(' ')))
    }

    pub(crate) fn get_child(&mut self) -> &mut Child {
        self.0.as_mut().unwrap()
    }

    /// The command must not have been waited for, so that it still has its pid.
    pub(crate) fn send_signal(&mut self, signal: Signal) {
        kill_process(Pid::from_child(self.get_child()), signal).unwrap();
    }

    pub(crate) fn wait_for_output(mut self) -> CommandOutput {
        self.0.take().unwrap().wait_with_output().unwrap().into()
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// The climate workload in the background, run again and again.
pub(crate) struct ClimateLoad<'a> {
    cluster: &'a TestCluster,
    bench: BackgroundCommand,
}

impl<'a> ClimateLoad<'a> {
    pub(crate) fn start(cluster: &'a TestCluster) -> Self {
        let line = "bench climate --processes 128 --clients 8 --threads 2 --duration 5 --json";
        Self { cluster, bench: BackgroundCommand::spawn_line(cluster, line) }
    }

    /// Returns once the workload makes cross-server changes, so that a fault now hits it.
    pub(crate) fn wait_for_progress(&mut self) {
        let cluster = self.cluster;
        let count_changes = || sum_status_field(cluster, "/counters/cross_server_change_count");
        let initial_count = count_changes();
        wait_until("the workload makes progress", || {
            let has_progressed = count_changes() > initial_count + 1000;
            let has_ended = self.has_run_ended();
            if has_ended {
                std::mem::replace(self, Self::start(cluster)).check_report();
            }
            has_progressed && !has_ended
        });
    }

    /// A report that exceeds the capacity of the pipe blocks the exit until it is read.
    fn has_run_ended(&mut self) -> bool {
        let child = self.bench.get_child();
        rustix::io::ioctl_fionread(child.stdout.as_ref().unwrap()).unwrap() > 0
            || child.try_wait().unwrap().is_some()
    }

    /// Waits for the end of the run, and asserts that every answer was right.
    pub(crate) fn check_report(self) {
        let report = self.bench.wait_for_output().expect_json();
        assert_eq!(report["mismatch_count"], 0);
    }
}
