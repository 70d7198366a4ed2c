//! Replicated clusters of real processes, under load.

mod damaged_stores;
mod faults;
mod open_files;
mod operations;
mod stores;
mod support;
