//! Checks of Varve's correctness.
//!
//! - [`model`]: a sequential reference model of the namespace.
//! - [`history`]: a record of what clients sent and received.
//! - [`linearizability`]: checks a history against the model.

pub mod history;
pub mod linearizability;
pub mod model;
