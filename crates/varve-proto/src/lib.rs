//! Identifiers, messages and records of Varve, and their encoding.
//!
//! Every type is encoded with `postcard`, so the order of fields and variants is part of the
//! format: add variants at the end, and change [`WIRE_VERSION`] or [`DISK_VERSION`] otherwise.

mod activity;
mod attributes;
mod change;
pub mod codec;
mod credentials;
mod data_copy;
mod data_identifier;
mod data_layout;
mod data_message;
mod data_policy;
mod data_repair;
mod data_settings;
mod data_space;
mod data_unit;
mod errno;
mod file_data;
mod file_lock;
mod identifier;
mod index_set;
mod inline_contents;
mod lease;
pub mod limits;
mod message;
mod name;
mod node;
mod peer_traffic;
mod precondition;
mod query;
pub mod saved_change;
mod section;
mod status;
mod time;
mod xattr;

pub use activity::*;
pub use attributes::*;
pub use change::*;
pub use credentials::*;
pub use data_copy::*;
pub use data_identifier::*;
pub use data_layout::*;
pub use data_message::*;
pub use data_policy::*;
pub use data_repair::*;
pub use data_settings::{DataServerMode, DataSettings, Setting};
pub use data_space::*;
pub use data_unit::*;
pub use errno::*;
pub use file_data::*;
pub use file_lock::*;
pub use identifier::*;
pub use index_set::*;
pub use inline_contents::*;
pub use lease::*;
pub use message::*;
pub use name::*;
pub use node::*;
pub use peer_traffic::*;
pub use precondition::*;
pub use query::*;
pub use section::*;
pub use status::*;
pub use time::*;
pub use xattr::*;

/// Version of all messages. Both ends of a connection must have the same one.
pub const WIRE_VERSION: u32 = 5;

/// Version of a metadata server's directory.
pub const DISK_VERSION: u32 = 5;
