//! The errno of a failed request. One failure needs different numbers in different system calls.

use varve_client::Error;
use varve_proto::Errno;

/// How the callers of a request interpret its errors.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// Reads metadata. `EAGAIN` and `EINTR` invite a retry.
    MetadataRead,
    /// One atomic change. `EAGAIN` promises that it was not applied.
    MetadataChange,
    /// Reads or syncs an open file or directory. Runtimes take `EAGAIN` from a descriptor for "no
    /// data yet", and return a partial result.
    DataRead,
    /// Writes, truncates or closes. It has several steps, so a failed one may follow applied ones.
    DataChange,
    /// Sets or tests a lock. `EAGAIN` would report a conflict.
    Lock,
}

impl RequestKind {
    pub(crate) fn convert_error(self, error: &Error) -> Errno {
        match (error, self) {
            // The kernel would stop sending this type of request, and report success for some.
            (Error::Errno(Errno::ENOSYS), _) => Errno::EOPNOTSUPP,
            (Error::Errno(Errno::EAGAIN), Self::DataRead | Self::DataChange) => Errno::EIO,
            (Error::Errno(errno), _) => *errno,
            (_, Self::Lock) if error.is_retryable() => Errno::ENOLCK,
            (_, Self::MetadataRead) if error.is_retryable() => Errno::EAGAIN,
            (Error::NotApplied { .. }, Self::MetadataChange) => Errno::EAGAIN,
            _ => Errno::EIO,
        }
    }

    /// Returns the errno of a request that a signal has ended. Programs repeat a call that gives
    /// `EINTR` and ignore it from `close`, so a change with an unknown outcome gives `EIO`.
    pub(crate) fn get_interrupt_errno(self) -> Errno {
        match self {
            Self::MetadataRead | Self::DataRead => Errno::EINTR,
            Self::MetadataChange | Self::DataChange => Errno::EIO,
            Self::Lock => Errno::ENOLCK,
        }
    }
}

/// For calls on an inode that a path walk found. `ESTALE` makes the kernel repeat the walk, which
/// finds the file that replaced this one.
pub(crate) fn report_stale_inode(error: Error) -> Error {
    if error == Errno::ENOENT { Errno::ESTALE.into() } else { error }
}

#[cfg(test)]
mod tests {
    use varve_client::Cause;
    use varve_proto::{DataServerId, ShardId};

    use super::RequestKind::*;
    use super::*;

    #[test]
    fn each_failure_has_the_errno_that_its_callers_expect() {
        let (server, shard) = (varve_client::proto::MetadataServerId(1), ShardId(1));
        let cases = [
            (
                Error::NotApplied { server, shard, cause: Cause::Timeout },
                "EAGAIN EAGAIN EIO EIO ENOLCK",
            ),
            (
                Error::OutcomeUnknown { server, shard, cause: Cause::Timeout },
                "EAGAIN EIO EIO EIO ENOLCK",
            ),
            (
                Error::DataUnavailable { server: DataServerId(0), cause: Cause::Timeout },
                "EAGAIN EIO EIO EIO ENOLCK",
            ),
            (Error::Expired { server, shard }, "EIO EIO EIO EIO EIO"),
            (Errno::EAGAIN.into(), "EAGAIN EAGAIN EIO EIO EAGAIN"),
            (Errno::ENOSPC.into(), "ENOSPC ENOSPC ENOSPC ENOSPC ENOSPC"),
        ];
        for (error, expected_names) in cases {
            let kinds = [MetadataRead, MetadataChange, DataRead, DataChange, Lock];
            let names = kinds.map(|kind| kind.convert_error(&error).get_name().unwrap());
            assert_eq!(names.join(" "), expected_names, "{error}");
        }
    }
}
