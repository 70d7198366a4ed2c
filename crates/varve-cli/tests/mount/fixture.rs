//! A cluster with two mounts.

use std::path::{Path, PathBuf};
use std::process::Command;

use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster, report_skip, require_fuse};

pub(crate) const METADATA_SERVER_COUNT: usize = 4;
pub(crate) const DATA_SERVER_COUNT: usize = 2;
pub(crate) const WRITABLE_MAPPINGS: &str = "--writable-mappings";

pub(crate) struct MountedCluster {
    pub(crate) cluster: TestCluster,
    /// Each mount has its own process and kernel state, like a node of its own.
    pub(crate) first: PathBuf,
    pub(crate) second: PathBuf,
}

/// When a mount makes a write durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    /// At the next sync or close, or after a delay.
    Buffered,
    /// Before the write returns.
    Durable,
}

impl WriteMode {
    /// Returns `options` and those that select this mode.
    pub(crate) fn extend_options<'a>(self, options: &[&'a str]) -> Vec<&'a str> {
        let mode_option = (self == Self::Durable).then_some("--sync");
        options.iter().copied().chain(mode_option).collect()
    }
}

/// Defines the tests `$name::buffered` and `$name::durable`, which call the function `$name`.
macro_rules! test_both_write_modes {
    ($name:ident) => {
        mod $name {
            #[test]
            fn buffered() {
                super::$name($crate::fixture::WriteMode::Buffered);
            }

            #[test]
            fn durable() {
                super::$name($crate::fixture::WriteMode::Durable);
            }
        }
    };
}
pub(crate) use test_both_write_modes;

/// Returns what `varve cluster start` chooses for these server counts.
pub(crate) fn get_default_specification() -> ClusterSpecification {
    // An emulated machine is too slow for replicas, and its kernel's behaviour does not depend on them.
    if std::env::var_os("VARVE_TEST_SINGLE_SERVER").is_some() {
        return ClusterSpecification {
            metadata_server_count: 1,
            data_server_count: DATA_SERVER_COUNT,
            replica_count: 1,
            data_replica_count: 1,
            shard_count: None,
            ..Default::default()
        };
    }
    ClusterSpecification {
        metadata_server_count: METADATA_SERVER_COUNT,
        data_server_count: DATA_SERVER_COUNT,
        replica_count: 3,
        data_replica_count: 2,
        shard_count: Some(4 * METADATA_SERVER_COUNT),
        ..Default::default()
    }
}

/// Returns a cluster in which the failure of one server is an outage of its shard or contents.
pub(crate) fn get_unreplicated_specification() -> ClusterSpecification {
    ClusterSpecification {
        replica_count: 1,
        data_replica_count: 1,
        shard_count: None,
        ..get_default_specification()
    }
}

fn start_cluster_with(specification: ClusterSpecification) -> TestCluster {
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    cluster
}

pub(crate) fn start_cluster() -> TestCluster {
    start_cluster_with(get_default_specification())
}

impl MountedCluster {
    /// Returns `None` where FUSE is unavailable.
    pub(crate) fn start() -> Option<Self> {
        Self::start_with_options(&[])
    }

    /// The mounts permit writable shared mappings. Also returns `None` where they cannot.
    pub(crate) fn start_for_mappings() -> Option<Self> {
        require_writable_mappings().then(|| Self::start_with_options(&[WRITABLE_MAPPINGS]))?
    }

    pub(crate) fn start_with_timeout(timeout: &str) -> Option<Self> {
        Self::start_with_options(&["--timeout", timeout])
    }

    pub(crate) fn start_with_options(options: &[&str]) -> Option<Self> {
        require_fuse().then(|| Self::mount_cluster(start_cluster(), options))
    }

    /// For the tests that make one shard or one copy of contents unreachable.
    pub(crate) fn start_unreplicated(options: &[&str]) -> Option<Self> {
        let specification = get_unreplicated_specification();
        require_fuse().then(|| Self::mount_cluster(start_cluster_with(specification), options))
    }

    /// Files of all sizes use the data servers.
    pub(crate) fn start_without_inline_files(options: &[&str]) -> Option<Self> {
        Self::start_with_object_files(get_default_specification(), options)
    }

    /// Like [`Self::start_without_inline_files`], on a cluster of `specification`.
    pub(crate) fn start_with_object_files(
        specification: ClusterSpecification,
        options: &[&str],
    ) -> Option<Self> {
        require_fuse().then(|| {
            let cluster = start_cluster_with(specification);
            cluster.disable_inline_files();
            Self::mount_cluster(cluster, options)
        })
    }

    pub(crate) fn mount_cluster(cluster: TestCluster, options: &[&str]) -> Self {
        let [first, second] = ["first", "second"].map(|name| {
            let path = cluster.get_scratch_path(name);
            std::fs::create_dir(&path).unwrap();
            cluster.run_successfully([&["mount", path.to_str().unwrap()], options].concat());
            path
        });
        Self { cluster, first, second }
    }

    /// Returns the path of `name` on each mount.
    pub(crate) fn get_paths(&self, name: &str) -> (PathBuf, PathBuf) {
        (self.first.join(name), self.second.join(name))
    }

    /// Returns a bash script that stops at its first failure. It starts in the first mount, and has
    /// the mounts in `$FIRST` and `$SECOND` and a local directory in `$LOCAL`.
    pub(crate) fn create_script(&self, script: &str) -> Command {
        let local_directory = self.cluster.get_scratch_path("local");
        std::fs::create_dir_all(&local_directory).unwrap();
        let mut command = Command::new("bash");
        command.args(["-euxo", "pipefail", "-c", &format!("cd \"$FIRST\"\n{script}")]);
        command.env("FIRST", &self.first).env("SECOND", &self.second).env("LOCAL", local_directory);
        command.env("LC_ALL", "C");
        command
    }

    /// Runs [`Self::create_script`], asserts its success and returns its stdout.
    #[track_caller]
    pub(crate) fn run_script(&self, script: &str) -> String {
        CommandOutput::capture(&mut self.create_script(script)).expect_success()
    }

    /// Like [`Self::run_script`], for a Python script that follows `prelude.py`.
    #[track_caller]
    pub(crate) fn run_python(&self, script: &str) -> String {
        let mut command =
            self.create_script(r#"set +x; exec python3 -X faulthandler -c "$SCRIPT""#);
        command.env("SCRIPT", [include_str!("prelude.py"), script].concat());
        CommandOutput::capture(command.env("CLUSTER", self.cluster.get_directory()))
            .expect_success()
    }

    /// Like [`Self::run_python`], for a script that also follows `races.py`.
    #[track_caller]
    pub(crate) fn run_race(&self, script: &str) -> String {
        self.run_python(&[include_str!("races.py"), script].concat())
    }

    /// Like [`Self::run_python`], for a script that also follows `contents.py`.
    #[track_caller]
    pub(crate) fn run_contents_script(&self, script: &str) -> String {
        self.run_python(&[include_str!("contents.py"), script].concat())
    }

    #[track_caller]
    pub(crate) fn check_consistency(&self) {
        self.cluster.run_successfully(["fsck"]);
    }
}

#[track_caller]
pub(crate) fn get_errno<T: std::fmt::Debug>(result: std::io::Result<T>) -> i32 {
    result.unwrap_err().raw_os_error().unwrap()
}

/// Returns the major and minor version of the running Linux.
pub(crate) fn get_kernel_version() -> [u32; 2] {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let mut numbers = release.split('.');
    std::array::from_fn(|_| numbers.next().unwrap().parse().unwrap())
}

/// Returns whether a mount can permit writable mappings, and reports a skip otherwise.
pub(crate) fn require_writable_mappings() -> bool {
    let is_supported = get_kernel_version() >= [6, 16];
    if !is_supported {
        report_skip("writable mappings need Linux 6.16");
    }
    is_supported
}

pub(crate) fn list_names(directory: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Returns bytes that differ for each `seed` and repeat nowhere.
pub(crate) fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
