//! Checks of Varve's correctness.
//!
//! - [`model`]: a sequential reference model of the namespace.
//! - [`history`]: a record of what clients sent and received.
//! - [`linearizability`]: checks a history against the model.
//! - [`coherence`]: checks one file's reads, writes and locks against a byte-level model.
//! - [`workload`]: random contended operations that record a history.

pub mod coherence;
pub mod history;
pub mod linearizability;
pub mod model;
pub mod workload;
