//! Tests of the reference model and the history checker.

mod concurrent_histories;
mod file_histories;
mod known_histories;
mod linux;
mod linux_comparison;
