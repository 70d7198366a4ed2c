//! Makes a reduction of the open lease term safe.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use varve_log::server_directory::replace_file;
use varve_proto::limits::DEFAULT_OPEN_LEASE_TERM;

/// Holds the term of the server's last start, in seconds.
const FILE_NAME: &str = "hold-term";

/// Records `term` in `directory`, and returns the term that was recorded before.
pub(crate) fn adopt_open_lease_term(directory: &Path, term: Duration) -> Duration {
    let text = std::fs::read_to_string(directory.join(FILE_NAME));
    let is_first_start = text.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
    let seconds = text.ok().and_then(|text| text.parse::<u16>().ok());
    let previous_term = seconds.map(|seconds| Duration::from_secs(seconds.into()));
    // A full disk must not prevent the start.
    if previous_term != Some(term)
        && let Err(error) =
            replace_file(directory, FILE_NAME, term.as_secs().to_string().as_bytes())
    {
        tracing::warn!(%error, "cannot record the open lease term");
    }
    previous_term.unwrap_or(if is_first_start { term } else { DEFAULT_OPEN_LEASE_TERM })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_returns_the_term_of_the_previous_start() {
        let directory = tempfile::tempdir().unwrap();
        let adopt_term =
            |seconds| adopt_open_lease_term(directory.path(), Duration::from_secs(seconds));
        assert_eq!([90, 10, 10].map(adopt_term), [90, 90, 10].map(Duration::from_secs));
    }
}
