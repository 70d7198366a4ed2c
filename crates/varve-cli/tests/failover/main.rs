//! Replicated clusters of real processes, under load.

mod advice;
mod backups;
mod damaged_stores;
mod empty_disks;
mod faults;
mod faulty_disk;
mod file_contents;
mod open_files;
mod operations;
mod placement;
mod recovery;
mod server_changes;
mod slow_servers;
mod stores;
mod support;
mod unreadable_keys;
