//! The engine against scripted shards, on a manual clock.

mod congestion;
mod failures;
mod harness;
mod leases;
mod listings;
mod paths;
mod requests;
