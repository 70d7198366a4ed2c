//! End-to-end tests of the command line, against real server processes.

mod administration;
mod bad_input;
mod cluster_control;
mod file_commands;
mod formats;
mod import;
mod main_job;
mod monitoring;
mod operands;
mod resources;
mod support;
mod trees;
