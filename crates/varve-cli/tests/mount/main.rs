//! Tests through real mounts. Each one prints its reason and passes where it cannot run.

mod bench;
mod byte_model;
mod coherence;
mod command;
mod containers;
mod data;
mod errors;
mod failure;
mod fencing;
mod fixture;
mod listings;
mod local_access;
mod locks;
mod mappings;
mod moved_directories;
mod parallel_io;
mod paused_mounts;
mod permissions;
mod prefetch;
mod real_clients;
mod replaced_names;
mod request_order;
mod resized_reads;
mod socket_calls;
mod waiting;
mod watches;
