//! Samples of the requests that a metadata server receives.

use serde::{Deserialize, Serialize};

use crate::InodeId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestSample {
    /// The count of requests that this one stands for.
    pub weight: u32,
    pub job_id: u32,
    pub uid: u32,
    /// The directory that the request names. A request for a file by its handle has none.
    pub directory: Option<InodeId>,
    pub is_change: bool,
}

/// The requests of the last few seconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The time that the samples cover.
    pub milliseconds: u64,
    pub samples: Vec<RequestSample>,
}
