//! The engine against scripted shards, on a manual clock.

mod failures;
mod harness;
mod leases;
mod listings;
mod overload;
mod paths;
mod random_faults;
mod requests;
mod routing;
mod stalls;
