//! File data, end to end: real server processes, and clients in this process.

mod coherence;
mod commands;
mod connections;
mod crashes;
mod damage;
mod disk_faults;
mod fsck;
mod full_disk;
mod inline_files;
mod lock_closes;
mod locks;
mod loop_disk;
mod mirroring;
mod reclaim;
mod restored_metadata;
mod semantics;
mod support;
