//! `ETXTBSY` across nodes: a file is not both executed and open for writing. From version 6 on.
//!
//! A claim is part of its holder's subscription, so it is in the shard's log, and ends with that.

use serde::{Deserialize, Serialize};

/// In the `access` of `Query::GetFileState`: a file with an execute bit gives `ETXTBSY`, which tells a
/// writer that it needs a [`FileClaim`]. Other files cost it no further request.
pub const ACCESS_WITHOUT_CLAIM: u16 = 0o10;

/// Returns the permission bits of the `access` to a file of `mode`, and the result once they are granted.
pub fn split_file_access(access: u16, mode: u16) -> (u16, Result<(), crate::Errno>) {
    let needs_claim = access & ACCESS_WITHOUT_CLAIM != 0 && mode & 0o111 != 0;
    (access & !ACCESS_WITHOUT_CLAIM, if needs_claim { Err(crate::Errno::ETXTBSY) } else { Ok(()) })
}

/// One client's claim excludes the other kind for all other clients, until it has been unresponsive for
/// the open lease term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileClaim {
    Execute,
    Write,
}

impl FileClaim {
    pub const ALL: [Self; 2] = [Self::Execute, Self::Write];

    pub fn get_conflicting_claim(self) -> Self {
        if self == Self::Execute { Self::Write } else { Self::Execute }
    }
}

/// What a `FileHold::Claim` does. The shard ignores a `sequence` below that of the holder's previous one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimAction {
    /// Returns `Done`, or gives `ETXTBSY` on a conflict.
    Test,
    /// Like `Test`, but it stores the claim. It subscribes the holder also on a conflict.
    Acquire { sequence: u64 },
    /// Returns `Done`.
    Release { sequence: u64 },
    /// Like `Query::PublishChange`, but only for the holders of conflicting claims. Each releases those
    /// that it no longer uses before it confirms the notice.
    Recall { pending_tag: Option<u64> },
}
