//! The part of fsck that runs on a metadata server: scans of its store, and their messages.

mod clone_check;
mod fact;
mod fault;
mod gaps;
mod history_pass;
mod pass;
mod protocol;
mod scanner;
mod snapshot_scanner;

pub use fact::*;
pub use fault::Fault;
pub use gaps::{KeyRange, has_readable_key};
pub use pass::summarize_stripe;
pub use protocol::*;
pub use scanner::Scanner;
