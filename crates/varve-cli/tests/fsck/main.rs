//! `varve fsck` and `varve replace-disk` against real servers and stores.

mod damage;
mod fixture;
mod load;
mod lost_disk;
mod outdated_scan;
mod snapshots;
