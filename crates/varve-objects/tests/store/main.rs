//! The store on simulated disks, without a network.

mod clones;
mod crashes;
mod discarded_writes;
mod journal_damage;
mod mirroring;
mod support;
