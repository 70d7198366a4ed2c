//! The engine against scripted shards, on a manual clock.

mod failures;
mod harness;
mod leases;
mod listings;
mod overload;
mod paths;
mod requests;
mod routing;
mod stalls;
