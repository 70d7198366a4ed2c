//! The part of fsck that runs on a metadata server: scans of its store, and their messages.

mod fact;
mod fault;

mod pass;
mod protocol;
mod scanner;

pub use fact::*;
pub use fault::Fault;

pub use pass::summarize_stripe;
pub use protocol::*;
pub use scanner::Scanner;
