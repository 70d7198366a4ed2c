//! The steps that a client takes on any file, with its owner shard and its data servers. They keep no
//! state, and the file need not be open.

pub(super) mod cloning;
pub(super) mod copies;
pub(super) mod deletion;
pub(super) mod holder_probe;
pub(super) mod owner_shard;
pub(super) mod placement;
pub(super) mod retry;
pub(super) mod server_choice;
pub(super) mod sharing;
pub(super) mod snapshot_read;
mod stalled_appends;
pub(super) mod starvation;
pub(super) mod stripe;
