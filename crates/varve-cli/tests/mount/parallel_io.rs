//! MPI ranks on two mounts write one file. `scripts/install-mount-clients.sh` installs the libraries.

use std::process::Command;

use varve_cluster::testing::{CommandOutput, report_skip};

use crate::fixture::MountedCluster;

const PROGRAM_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/mount/parallel_io.c");
const LIBRARIES: &str = "netcdf-mpi hdf5-openmpi";
/// As in `PROGRAM_SOURCE`.
const RANK_COUNT: usize = 4;
/// Open MPI's own implementation of MPI-IO, and the other one: ROMIO, which MPICH uses too.
const IO_COMPONENTS: [&str; 2] = ["ompio", "^ompio"];

fn check_workloads(workloads: &[&str]) {
    let probe = Command::new("pkg-config").args(LIBRARIES.split(' ')).status();
    if !probe.is_ok_and(|status| status.success()) {
        return report_skip("parallel NetCDF is missing; run scripts/install-mount-clients.sh");
    }
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(&format!(
        r#"mpicc.openmpi -O -o "$LOCAL/parallel_io" '{PROGRAM_SOURCE}' \
            -I "/usr/lib/$(cc -print-multiarch)/netcdf/mpi/include" \
            $(pkg-config --cflags --libs {LIBRARIES})"#
    ));
    let mut failures = Vec::new();
    for component in IO_COMPONENTS {
        for workload in workloads {
            let script = format!(
                r#"rm -f {workload}; cd "$LOCAL"
                TMPDIR=$LOCAL mpirun.openmpi -n {RANK_COUNT} --timeout 300 --allow-run-as-root \
                    --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 \
                    --mca pml ob1 --mca btl self,vader --mca io '{component}' \
                    ./parallel_io {workload} "$FIRST" "$SECOND""#
            );
            let output = CommandOutput::capture(&mut mounts.create_script(&script));
            if output.exit_code != Some(0) || output.stdout != "verified\n".repeat(RANK_COUNT) {
                eprintln!("{}{}", output.stdout, output.stderr);
                failures.push((component, workload));
            }
        }
    }
    assert_eq!(failures, []);
    mounts.check_consistency();
}

#[test]
fn parallel_netcdf4_has_the_written_values() {
    check_workloads(&["netcdf-independent", "netcdf-collective", "netcdf-collective-compressed"]);
}

#[test]
fn parallel_hdf5_has_the_written_values() {
    check_workloads(&["hdf5-independent", "hdf5-collective", "hdf5-collective-compressed"]);
}

#[test]
fn mpi_io_has_the_written_values() {
    check_workloads(&["independent", "collective", "independent-strided", "collective-strided"]);
}
