//! Runs the tests of the Python package, each class on its own cluster.

use std::path::Path;

use varve_cluster::testing::CommandOutput;

use crate::fixture::MountedCluster;
use crate::local_access::{permit_access, start_accessible_mounts};
use crate::permissions::start_unreplicated_shared_mounts;

const SCRIPT: &str = r#"
cp -r "$PACKAGE/python/varve" "$LOCAL"
ln -s "$MODULE" "$LOCAL/varve/_native.abi3.so"
if ldd "$MODULE" | grep -i -e rocksdb -e libstdc++; then exit 1; fi
PYTHONPATH=$LOCAL python3 -B -X faulthandler "$PACKAGE/tests/test_package.py" --verbose "$CLASS"
"#;

fn run_test_class(mounts: Option<MountedCluster>, class: &str) {
    run_with_variables(mounts, class, &[]);
}

fn run_with_variables(mounts: Option<MountedCluster>, class: &str, variables: &[(&str, &Path)]) {
    let Some(mounts) = mounts else { return };
    let mut command = mounts.create_script(SCRIPT);
    command.envs(variables.iter().copied());
    command.env("PACKAGE", concat!(env!("CARGO_MANIFEST_DIR"), "/../varve-python"));
    // The crate is a development dependency, so Cargo has built it beside this program.
    command.env("MODULE", std::env::current_exe().unwrap().with_file_name("libvarve_python.so"));
    command
        .env("VARVE", env!("CARGO_BIN_EXE_varve"))
        .env("CLUSTER", mounts.cluster.get_directory());
    let output = CommandOutput::capture(command.env("CLASS", class));
    assert!(output.exit_code == Some(0) && output.stderr.contains(" ... ok"), "{}", output.stderr);
    mounts.check_consistency();
}

#[test]
fn operations_match_those_of_the_kernel() {
    run_test_class(start_accessible_mounts(), "Operations");
}

#[test]
fn cluster_that_covers_the_mount_is_not_changed() {
    let Some(other) = start_accessible_mounts() else { return };
    let variables = [("OTHER_MOUNT", other.first.as_path())];
    run_with_variables(start_accessible_mounts(), "CoveredMounts", &variables);
}

#[test]
fn saved_requests_are_applied_once() {
    run_test_class(start_accessible_mounts(), "Requests");
}

#[test]
fn calls_end_during_an_outage() {
    run_test_class(start_unreplicated_shared_mounts().map(permit_access), "Outages");
}
