//! Seeded runs and scripted scenarios on the simulator.

mod admission;
mod contention;
mod crash_points;
mod disks;
mod exchange;
mod file_support;
mod files;
mod full_data_disks;
mod fuzzing;
mod isolation;
mod leader_changes;
mod leases;
mod links;
mod lost_disk;
mod mirrored_io;
mod mirroring;
mod overload;
mod races;
mod regressions;
mod renewals;
mod replication;
mod requests;
mod seeds;
mod silent_nodes;
mod storage;
mod support;
