//! End-to-end tests of the command line, against real server processes.

mod administration;
mod bad_input;
mod cluster_control;
mod credentials;
mod feature_images;
mod file_commands;
mod format4_requests;
mod formats;
mod import;
mod import_races;
mod links;
mod main_job;
mod monitoring;
mod mount_table;
mod operands;
mod purge;
mod replacement;
mod resources;
mod snapshots;
mod support;
mod tree_races;
mod trees;
mod unused_files;
