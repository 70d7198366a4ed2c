//! A black-box check of Varve's promises.
//!
//! The [`recorder`] logs what library clients and mounts send and receive while something else
//! causes faults, and the [`checker`] judges that [`record`]. This crate shares no code with
//! `varve-check`, so that one mistake in a model cannot hide a bug from both.
//!
//! | Workload | Check |
//! |---|---|
//! | Callers on every client and mount contend on a few names; all is read back at the end | The history is linearizable, with errors, link counts, unknown outcomes and directory renames that would close a cycle |
//! | A request is submitted by several clients at once, and again at the end | It has one effect and one result, and expires exactly after its acknowledgement |
//! | A striped directory of 600 files is listed while they are renamed | Each listing shows one instant |
//! | Unaligned regions of one file, appends, truncations, and open files without a name | A read shows all that `fsync` or `close` confirmed before its open, and only bytes that were written there |
//! | An overwrite under `flock` or `fcntl` locks | Holders exclude each other and see the last write, and no lock remains |
//! | With `--quota`, also for the script: creates and writes at a project's limits | No refused write is stored, `fsync` and `close` give no `EDQUOT`, and the final usage equals a walk. It does not check the limit, which a failover may exceed |
//! | Jobs on `--healthy-servers`, in directories that also carry calls to the faulty ones | Each call succeeds within `--isolation-timeout` (3 s) |
//!
//! The checks assume that no client is unresponsive for the open lease term.

pub mod checker;
pub mod record;
pub mod recorder;
