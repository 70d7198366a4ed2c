//! Replicated clusters of real processes, under load.

mod faults;
mod operations;
mod support;
