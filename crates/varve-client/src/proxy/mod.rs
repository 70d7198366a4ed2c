//! The calls of a client, through a mount's process on a Unix socket.
//!
//! The messages are public for `varve-proxy`, which is the socket's server. They change with the
//! wire version, and programs need only [`crate::MountConnector`].

mod backend;
mod connection;
pub(crate) mod connector;
mod file;
mod message;
pub(crate) mod request_authority;

pub use connector::{
    CLUSTER_XATTR_NAME, FIRST_ALIAS_NUMBER, get_descriptor_path, read_file_identity,
};
pub use message::*;
pub use request_authority::RequestAuthority;
