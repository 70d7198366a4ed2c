//! Deterministic simulation of replicators over a state machine that only digests its log.

mod cluster;
mod disk;
mod network;
mod oracle;
mod scenarios;
mod seeds;
mod server;
