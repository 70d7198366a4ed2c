//! Makes a change of the lease term safe.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use varve_log::server_directory::replace_file;
use varve_proto::limits::{LEASE_TERM, add_drift_margin};

/// Holds the term of the server's last start, in milliseconds. Without it, that was the default.
const FILE_NAME: &str = "lease-term";

/// Records `term` in `directory`. After a start, a server allows only `term` for the leases of its
/// previous process, so this first waits for those that may be longer.
pub(crate) fn adopt_lease_term(directory: &Path, term: Duration) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let previous_term = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => LEASE_TERM,
        result => {
            let text = result.with_context(|| format!("cannot read {path:?}"))?;
            Duration::from_millis(
                text.parse().with_context(|| format!("{path:?} holds no number"))?,
            )
        }
    };
    if term < previous_term {
        tracing::info!(?previous_term, ?term, "waiting for the leases of the previous term");
        std::thread::sleep(add_drift_margin(previous_term));
    }
    if term != previous_term {
        replace_file(directory, FILE_NAME, term.as_millis().to_string().as_bytes())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorter_term_waits_for_the_recorded_one() {
        let (directory, long_term) = (tempfile::tempdir().unwrap(), Duration::from_millis(1200));
        adopt_lease_term(directory.path(), long_term).unwrap();
        let start_time = std::time::Instant::now();
        adopt_lease_term(directory.path(), LEASE_TERM).unwrap();
        assert!(start_time.elapsed() > long_term);
        assert_eq!(std::fs::read_to_string(directory.path().join(FILE_NAME)).unwrap(), "1000");
    }
}
