//! The server of [`varve_client::proxy`], which a mount's process runs.
//!
//! Whoever holds a node's credentials can act as any user, so users do not get them. The mount runs
//! their calls on its own client, with the credentials that they had when they connected.

mod authority;
mod directory_grants;
mod executor;
mod file_table;
mod scope;
mod server;
mod user_limits;

pub use server::{ConnectionGrant, PageAction, ProxyServer, WriteGuard, WriteListener};
