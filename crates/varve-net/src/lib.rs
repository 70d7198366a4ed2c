//! The cluster file, credentials, mutual TLS, framing and the hello exchange of Varve.
//!
//! A connection is TCP, then TLS 1.3 with certificates on both sides, then length-prefixed frames.
//! The first frame in each direction is the hello exchange: the connecting side sends a [`Hello`],
//! and the server replies with [`ServerIdentity::answer_hello`]. Only `stream` and `bulk` read and
//! write frames, so servers with their own event loop share the rest.

mod access;
mod admin;
mod bulk;
mod cluster_file;
mod cpu_claim;
mod credentials;
mod delayed_ack;
mod file_io;
mod frame;
mod hello;
mod listener;
mod mount_table;
mod network_path;
mod scrape;
mod server_table;
mod stream;
mod tcp_info;

pub use access::*;
pub use admin::*;
pub use bulk::*;
pub use cluster_file::*;
pub use cpu_claim::*;
pub use credentials::*;
pub use delayed_ack::DelayedAck;
pub use frame::*;
pub use hello::*;
pub use listener::*;
pub use mount_table::*;
pub use network_path::*;
pub use scrape::*;
pub use server_table::*;
pub use stream::*;
pub use tcp_info::read_tcp_info;
