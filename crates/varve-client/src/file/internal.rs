//! The steps of the file protocol that `varve-maintenance` shares with this library. They are not
//! part of its stable interface.

pub use super::attributes::stat_file;
pub use super::copies::{confirm_copy, list_incarnation_changes};
pub use super::deletion::{delete_objects, list_object_ids};
pub use super::holder_probe::HolderWait;
pub use super::owner_shard::{OwnerShard, get_data};
pub use super::placement::{fetch_statuses, get_statuses};
pub use super::server_choice::{Candidate, rank_servers};
pub use super::service::DataService;
pub use super::sharing::confirm_epoch;
pub use super::starvation::StarvationGuard;
