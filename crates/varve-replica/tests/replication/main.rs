//! Deterministic simulation of replicators over a state machine that only digests its log.

mod administration;
mod archive;
mod cluster;
mod disk;
mod evacuation;
mod large_failures;
mod lost_disks;
mod network;
mod oracle;
mod placement;
mod repeated_pauses;
mod scenarios;
mod second_copy;
mod seeds;
mod server;
mod unstable_servers;
mod usage;
