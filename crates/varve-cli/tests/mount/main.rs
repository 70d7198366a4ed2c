//! Tests through real mounts. Each one prints its reason and passes where it cannot run.

mod coherence;
mod command;
mod data;
mod failure;
mod fixture;
mod locks;
mod permissions;
mod real_clients;
mod watches;
