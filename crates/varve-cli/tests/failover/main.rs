//! Replicated clusters of real processes, under load.

mod faults;
mod open_files;
mod operations;
mod support;
