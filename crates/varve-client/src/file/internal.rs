//! The steps of the file protocol that `varve-maintenance` shares with this library. They are not
//! part of its stable interface.

pub use super::attributes::stat_file;
pub use super::holes::recount_holes;
pub use super::protocol::cloning::{clone_contents, seal_contents};
pub use super::protocol::copies::{confirm_copy, list_incarnation_changes};
pub use super::protocol::deletion::{delete_objects, list_object_ids};
pub use super::protocol::holder_probe::HolderWait;
pub use super::protocol::owner_shard::{OwnerShard, get_data};
pub use super::protocol::placement::{fetch_settings, fetch_statuses, get_statuses};
pub use super::protocol::server_choice::{Candidate, rank_servers};
pub use super::protocol::sharing::confirm_epoch;
pub use super::protocol::starvation::StarvationGuard;
pub use super::service::DataService;
