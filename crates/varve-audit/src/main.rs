//! The command line of the audit.

use std::fs::File;
use std::io::BufReader;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use varve_audit::checker::check_record;
use varve_audit::recorder::{RecorderOptions, record_histories};

/// Records what clients see under faults, and checks it against Varve's promises
#[derive(Parser)]
enum Command {
    /// Load a running cluster, read everything back, and write the record
    Record(RecorderOptions),
    /// Check a record; exits 1 on a violation
    Check {
        record: PathBuf,
        /// Longest permitted duration of a call that needs only healthy servers
        #[arg(long, value_name = "SECONDS", default_value_t = 3)]
        isolation_timeout: u64,
    },
    /// Discard the unsynced writes of an ext4 file system on a loop device, as a power loss does
    CutPower { mount_point: PathBuf },
}

fn cut_power(mount_point: &Path) -> anyhow::Result<()> {
    const LOOP_DEVICE_MAJOR: u32 = 7;
    const EXT4_IOC_SHUTDOWN: libc::Ioctl = 0x8004_587d;
    const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
    let directory = File::open(mount_point)?;
    let device = directory.metadata()?.dev();
    ensure!(
        libc::major(device) == LOOP_DEVICE_MAJOR
            && mount_point.join("..").metadata()?.dev() != device,
        "{mount_point:?} is not the mount point of a loop device"
    );
    // SAFETY: the request reads one `u32` through the pointer.
    let status = unsafe {
        libc::ioctl(directory.as_raw_fd(), EXT4_IOC_SHUTDOWN, &EXT4_GOING_FLAGS_NOLOGFLUSH)
    };
    ensure!(status == 0, "cannot shut down {mount_point:?}: {}", std::io::Error::last_os_error());
    Ok(())
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Record(options) => record_histories(&options),
        Command::Check { record, isolation_timeout } => {
            let file = File::open(&record).with_context(|| format!("cannot open {record:?}"))?;
            let report =
                check_record(BufReader::new(file), Duration::from_secs(isolation_timeout))?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
            Ok(())
        }
        Command::CutPower { mount_point } => cut_power(&mount_point),
    }
}
