//! A black-box check of Varve's promises.
//!
//! The [`recorder`] logs what library clients and mounts send and receive while something else
//! causes faults, and the [`checker`] judges that [`record`]. This crate shares no code with
//! `varve-check`, so that one mistake in a model cannot hide a bug from both.

pub mod checker;
pub mod record;
pub mod recorder;
