//! Results other than success.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::{DataServerId, Errno, MetadataServerId, ShardId};

pub(crate) const MOUNT_DISCONNECTION_MESSAGE: &str = "the connection to the mount has ended";

/// Why a call did not succeed. A `server` is the one that the client took for the leader of `shard`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The file system refused the call, and nothing changed.
    #[error(transparent)]
    Errno(#[from] Errno),
    /// Nothing changed, and the call may be repeated. Reads fail only this way.
    #[error("not applied: metadata server {server} {cause}")]
    NotApplied { server: MetadataServerId, shard: ShardId, cause: Cause },
    /// The change may have been applied, or may be applied later. Only a [`crate::Request`] can be
    /// submitted again without the risk of applying it twice.
    #[error("outcome unknown: {}", cause.describe_failure(*server))]
    OutcomeUnknown { server: MetadataServerId, shard: ShardId, cause: Cause },
    /// The request was acknowledged or its session expired. It may have been applied, and it is
    /// never executed again.
    #[error("outcome unknown: the request ID has expired on metadata server {server}")]
    Expired { server: MetadataServerId, shard: ShardId },
    /// A read got no data, buffered writes are not durable yet, or a write or truncation of a
    /// write-shared file has an unknown outcome. The call may be repeated.
    #[error("data server {server} {cause}")]
    DataUnavailable { server: DataServerId, cause: Cause },
    /// Nothing changed, and a retry cannot succeed: wrong credentials, a wrong cluster file, a
    /// request that was altered, or a data server whose disk has failed or was replaced.
    #[error("{0}")]
    Rejected(Arc<str>),
}

/// Why a server gave no final answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// There is no connection, for this reason.
    Unreachable(Arc<str>),
    /// No reply arrived in time.
    Timeout,
    /// The coordinator refused because this server is down, slow or holds a contended key.
    Unavailable,
    /// [`crate::Client::close`] was called.
    Closed,
    /// Another client has the file's exclusive lease, or has not finished an append or confirmed a change.
    FileInUse,
    /// An administrator has evicted this client. All its calls fail from now on.
    Evicted,
    /// A write was refused with this errno after its first bytes, which stay in the file. The error
    /// equals that errno, and is not retryable.
    PartlyApplied(Errno),
}

impl Cause {
    fn describe_failure(&self, server: MetadataServerId) -> String {
        match self {
            Self::PartlyApplied(_) => self.to_string(),
            _ => format!("metadata server {server} {self}"),
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable(reason) => write!(formatter, "is unreachable: {reason}"),
            Self::Timeout => formatter.write_str("did not reply in time"),
            Self::Unavailable => formatter.write_str("is down, slow or holds a contended key"),
            Self::FileInUse => formatter.write_str("waits for another client that uses the file"),
            Self::Evicted => formatter.write_str("refuses this client, because it was evicted"),
            Self::PartlyApplied(errno) => write!(formatter, "only a part was written: {errno}"),
            Self::Closed => formatter.write_str("had not replied when the client was closed"),
        }
    }
}

impl Error {
    /// Returns whether the failure is temporary.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NotApplied { .. } | Self::OutcomeUnknown { .. } | Self::DataUnavailable { .. }
        ) && !self.is_eviction()
            && self.find_errno().is_none()
    }

    /// Returns the errno of a refusal, of the call or of its rest.
    fn find_errno(&self) -> Option<Errno> {
        match self {
            Self::Errno(errno)
            | Self::OutcomeUnknown { cause: Cause::PartlyApplied(errno), .. } => Some(*errno),
            _ => None,
        }
    }

    /// Returns whether the call was not sent, because the connection to a mount has ended. A new
    /// client may succeed.
    #[doc(hidden)]
    pub fn is_mount_disconnection(&self) -> bool {
        matches!(self, Self::Rejected(message) if **message == *MOUNT_DISCONNECTION_MESSAGE)
    }

    /// Returns whether the call has failed because an administrator has evicted this client.
    pub fn is_eviction(&self) -> bool {
        matches!(
            self,
            Self::NotApplied { cause: Cause::Evicted, .. }
                | Self::OutcomeUnknown { cause: Cause::Evicted, .. }
        )
    }

    /// Returns the metadata server that blocked the call.
    pub fn get_server(&self) -> Option<MetadataServerId> {
        match self {
            Self::NotApplied { server, .. }
            | Self::OutcomeUnknown { server, .. }
            | Self::Expired { server, .. } => Some(*server),
            _ => None,
        }
    }

    /// Returns the shard that blocked the call.
    pub fn get_shard(&self) -> Option<ShardId> {
        match self {
            Self::NotApplied { shard, .. }
            | Self::OutcomeUnknown { shard, .. }
            | Self::Expired { shard, .. } => Some(*shard),
            _ => None,
        }
    }

    /// Returns the number for a system call: `EAGAIN` if not applied, `EIO` if unknown.
    pub fn to_errno(&self) -> Errno {
        match self {
            Self::NotApplied { .. } if !self.is_eviction() => Errno::EAGAIN,
            _ => self.find_errno().unwrap_or(Errno::EIO),
        }
    }

    /// Like [`Self::to_errno`], for a call on an open file's data. It never gives `EAGAIN`, which
    /// callers take to mean that no data is available yet.
    pub fn to_data_errno(&self) -> Errno {
        match self.to_errno() {
            Errno::EAGAIN => Errno::EIO,
            errno => errno,
        }
    }

    /// Converts the error of a preparatory change, whose outcome does not matter to the caller.
    pub(crate) fn into_not_applied(self) -> Self {
        match self {
            Self::OutcomeUnknown { server, shard, cause } => {
                Self::NotApplied { server, shard, cause }
            }
            Self::Expired { server, shard } => {
                Self::NotApplied { server, shard, cause: Cause::Timeout }
            }
            error => error,
        }
    }

    /// Converts the error of a step that follows another, which may have been applied.
    #[doc(hidden)]
    pub fn into_outcome_unknown(self) -> Self {
        match self {
            Self::NotApplied { server, shard, cause } => {
                Self::OutcomeUnknown { server, shard, cause }
            }
            error => error,
        }
    }

    /// Returns the error for a reply whose type does not match the request.
    #[cold]
    #[doc(hidden)]
    pub fn from_unexpected_reply(reply: impl fmt::Debug) -> Self {
        Self::Rejected(format!("unexpected reply from a metadata server: {reply:.200?}").into())
    }
}

impl PartialEq<Errno> for Error {
    fn eq(&self, errno: &Errno) -> bool {
        self.find_errno() == Some(*errno)
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Errno(errno) => errno.into(),
            _ => Self::new(Self::from(error.to_errno()).kind(), error),
        }
    }
}
