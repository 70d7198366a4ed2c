//! Support for end-to-end tests. Every function panics on failure.
//!
//! ```no_run
//! # use varve_cluster::testing::TestCluster;
//! # use varve_proto::MetadataServerId;
//! # let program = "varve";
//! // In varve-cli's tests, `program` is `env!("CARGO_BIN_EXE_varve")`.
//! let cluster = TestCluster::start(program, 3, 0);
//! cluster.run_successfully(["mkdir", "/run"]);
//! cluster.kill_server(MetadataServerId(1)).unwrap();
//! cluster.start_all().unwrap();
//! assert_eq!(cluster.run_successfully(["ls", "/"]), "run\n");
//! ```

use std::ffi::OsStr;
use std::fs::File;
use std::io::Write;
use std::ops::{Deref, DerefMut, Range};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use varve_net::ServerAddress;

use crate::{ClusterSpecification, LocalCluster, PortRange, Signal};

/// The ports that tests reserve. They are below the ephemeral range.
pub const TEST_PORTS: Range<u16> = 10000..20000;
/// Ports that a test cluster reserves after its own, which `varve cluster grow` takes.
const GROWTH_PORT_COUNT: usize = 20;
/// Ports that it reserves after those, for servers whose address a test chooses.
const SPARE_PORT_COUNT: usize = 20;
const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);

/// The result of a finished command.
#[derive(Debug)]
pub struct CommandOutput {
    /// `None` if a signal ended the process.
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    /// Runs `command` to its end.
    pub fn capture(command: &mut Command) -> Self {
        let output = command.stdin(Stdio::null()).output();
        output.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}")).into()
    }

    /// Asserts exit status 0, and returns stdout.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "stdout: {}\nstderr: {}", self.stdout, self.stderr);
        self.stdout
    }

    /// Asserts `exit_code`, and that stderr contains each of `expected_texts`.
    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, expected_texts: &[&str]) {
        assert_eq!(self.exit_code, Some(exit_code), "{self:#?}");
        for text in expected_texts {
            assert!(self.stderr.contains(text), "expected {text:?} in stderr: {}", self.stderr);
        }
    }

    /// Asserts exit status 0, and parses stdout.
    #[track_caller]
    pub fn expect_json(self) -> serde_json::Value {
        let stdout = self.expect_success();
        serde_json::from_str(&stdout).unwrap_or_else(|error| panic!("{error}: {stdout}"))
    }
}

impl From<std::process::Output> for CommandOutput {
    fn from(output: std::process::Output) -> Self {
        Self {
            exit_code: output.status.code(),
            stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        }
    }
}

/// A [`LocalCluster`] on reserved ports in a temporary directory. Dropping it unmounts, kills the
/// servers and removes the directory; during a panic, it first prints the end of each log.
pub struct TestCluster {
    cluster: LocalCluster,
    specification: ClusterSpecification,
    ports: PortRange,
    temporary_directory: TempDir,
}

impl TestCluster {
    /// Creates and starts a cluster.
    pub fn start(
        program: impl Into<PathBuf>,
        metadata_server_count: usize,
        data_server_count: usize,
    ) -> Self {
        let specification =
            ClusterSpecification { metadata_server_count, data_server_count, ..Default::default() };
        let cluster = Self::create(program, specification);
        cluster.start_all().unwrap();
        cluster
    }

    /// Creates a cluster without starting it. Replaces the `base_port` of `specification`.
    pub fn create(program: impl Into<PathBuf>, specification: ClusterSpecification) -> Self {
        let cluster = Self::reserve(program, specification);
        cluster.create_files(cluster.specification).unwrap();
        cluster
    }

    /// Reserves ports and an empty directory, for tests that create the cluster themselves.
    pub fn reserve(program: impl Into<PathBuf>, mut specification: ClusterSpecification) -> Self {
        let port_count = specification.get_port_count() + GROWTH_PORT_COUNT + SPARE_PORT_COUNT;
        let ports = PortRange::reserve(TEST_PORTS, port_count).unwrap();
        specification.base_port = Some(ports.base_port);
        let temporary_directory = TempDir::with_prefix("varve-test-").unwrap();
        let directory = temporary_directory.path().join("cluster");
        std::fs::create_dir(&directory).unwrap();
        let cluster = LocalCluster::open(program, &directory).unwrap();
        Self { cluster, specification, ports, temporary_directory }
    }

    /// Makes a cluster that has never started write the previous format until `varve upgrade finalize`,
    /// as an upgraded one does.
    pub fn keep_previous_format(&self) {
        let path = self.load_config().unwrap().get_credentials_path(varve_net::Role::Server);
        let mut file = varve_net::CredentialFile::load_file(&path).unwrap();
        file.initial_version = 0;
        file.save_file(&path).unwrap();
    }

    /// Makes the clients and mounts that start from now on write small files to the data servers.
    pub fn disable_inline_files(&self) {
        let mut config = self.load_config().unwrap();
        config.inline_file_bytes = Some(0);
        config.save_file(&self.get_config_path()).unwrap();
    }

    pub fn get_base_port(&self) -> u16 {
        self.ports.base_port
    }

    /// Returns a reserved port that no server uses. `index` is below 20.
    pub fn get_spare_port(&self, index: usize) -> u16 {
        assert!(index < SPARE_PORT_COUNT);
        self.ports.base_port
            + (self.specification.get_port_count() + GROWTH_PORT_COUNT + index) as u16
    }

    /// Returns a path for the test's own use, outside the cluster's directory.
    pub fn get_scratch_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.temporary_directory.path().join(name)
    }

    /// Like [`LocalCluster::signal_server`], but `STOP` has taken effect on return. Until one thread
    /// has been scheduled to receive that signal, the others still answer requests.
    pub fn signal_server(
        &self,
        server: impl Into<ServerAddress>,
        signal: Signal,
    ) -> anyhow::Result<()> {
        let server = server.into();
        self.cluster.signal_server(server, signal)?;
        if signal == Signal::STOP {
            wait_until("the server has stopped", || self.get_pid(server).is_none_or(is_stopped));
        }
        Ok(())
    }

    /// Runs `varve` with `arguments` on this cluster.
    pub fn run_command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> CommandOutput {
        CommandOutput::capture(self.create_command().args(arguments))
    }

    /// Runs `varve` with `arguments`, asserts exit status 0, and returns stdout.
    #[track_caller]
    pub fn run_successfully(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> String {
        self.run_command(arguments).expect_success()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let servers = self.list_servers_with_file(Some("pid")).unwrap_or_default();
        if std::thread::panicking() {
            for &server in &servers {
                let log = std::fs::read_to_string(self.get_log_path(server)).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {server}\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
        for error in
            [self.unmount_all(), self.kill_servers(&servers)].into_iter().filter_map(Result::err)
        {
            eprintln!("cannot clean up the test cluster: {error:#}");
        }
    }
}

/// After one thread of a process has stopped, no other returns from the kernel.
fn is_stopped(process_id: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten();
    threads
        .flat_map(|thread| std::fs::read_to_string(thread?.path().join("status")))
        .any(|status| status.contains("\nState:\tT"))
}

/// Calls `condition` until it holds. Panics with `description` after two minutes.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Fails the test if `VARVE_FORBID_SKIPS` is set, as it is in CI. Otherwise it writes a notice.
pub fn report_skip(reason: &str) {
    assert!(std::env::var_os("VARVE_FORBID_SKIPS").is_none(), "the test cannot run: {reason}");
    let test_name = (std::env::var("NEXTEST_TEST_NAME").ok())
        .unwrap_or_else(|| std::thread::current().name().unwrap_or_default().to_owned());
    write_notice(&format!("SKIPPED {test_name}: {reason}\n"));
}

/// Returns whether this process is root, and reports a skip otherwise.
pub fn require_root() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        report_skip("only root can act as other users");
    }
    is_root
}

/// Returns whether FUSE works, and reports a skip otherwise. It mounts an empty file system, so
/// that a fault of Varve never counts as a missing FUSE.
pub fn require_fuse() -> bool {
    struct EmptyFileSystem;
    impl fuser::Filesystem for EmptyFileSystem {}
    let mount_point = tempfile::tempdir().unwrap();
    let session = fuser::Session::new(EmptyFileSystem, mount_point.path(), &Default::default());
    session.inspect_err(|error| report_skip(&format!("FUSE is unavailable: {error}"))).is_ok()
}

/// Marks a test as the expected failure of the open bug `bug_id`, which `docs/known-issues.md` lists.
///
/// `test` returns an error if it observes the bug. It panics if its set-up fails, which fails the
/// test as usual. So does `Ok`: remove the mark when the bug is fixed.
#[track_caller]
pub fn expect_failure(bug_id: &str, test: impl FnOnce() -> anyhow::Result<()>) {
    let Err(error) = test() else {
        panic!("{bug_id} did not occur: remove its `expect_failure` mark if it is fixed");
    };
    write_notice(&format!("EXPECTED FAILURE {bug_id}: {error:#}\n"));
}

/// Shows `line` although the test passes. It appends to the file in `VARVE_TEST_NOTICES`, which
/// `scripts/test.sh` prints, or else writes to stderr past the capture of `cargo test`.
fn write_notice(line: &str) {
    match std::env::var_os("VARVE_TEST_NOTICES") {
        Some(path) => File::options().append(true).open(path).unwrap().write_all(line.as_bytes()),
        None => std::io::stderr().write_all(line.as_bytes()),
    }
    .unwrap();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "example-1 did not occur")]
    fn expected_failure_that_passes_fails_the_test() {
        expect_failure("example-1", || Ok(()));
    }

    #[test]
    #[should_panic(expected = "no cluster")]
    fn failed_set_up_is_not_the_expected_failure() {
        expect_failure("example-1", || panic!("no cluster"));
    }
}
