//! The engine against scripted servers, on a manual clock.

mod congestion;
mod failures;
mod harness;
mod leases;
mod listings;
mod paths;
mod requests;
