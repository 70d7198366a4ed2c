//! A trace in memory: one encoded program per process, over shared directory and entry names.

use serde::{Deserialize, Serialize};

use super::barrier::Arrival;
use super::interner::Strings;
use crate::operation::{Expected, Operation};

/// The indexes of a path's directory part, with its final `/`, and of the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PathReference(pub(super) u32, pub(super) u32);

/// What one line of a trace does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Step {
    Execute(Operation<PathReference>, Expected),
    Wait(Arrival),
    /// The index of the phase's name.
    EnterPhase(u32),
}

/// The steps of one process with their line numbers, at about 12 bytes each.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Program(Vec<u8>);

impl Program {
    pub(super) fn push_step(&mut self, line_number: u32, step: Step) {
        let bytes = std::mem::take(&mut self.0);
        self.0 = postcard::to_extend(&(line_number, step), bytes).expect("a vector can grow");
    }

    pub(super) fn iterate_steps(&self) -> impl Iterator<Item = (u32, Step)> {
        let mut bytes = self.0.as_slice();
        std::iter::from_fn(move || {
            let (step, remaining_bytes) = postcard::take_from_bytes(bytes).ok()?;
            bytes = remaining_bytes;
            Some(step)
        })
    }
}

pub(super) struct Trace {
    pub(super) programs: Vec<Program>,
    pub(super) directories: Strings,
    pub(super) names: Strings,
    /// Every process starts in the first one.
    pub(super) phase_names: Strings,
    pub(super) barrier_count: usize,
    pub(super) operation_count: u64,
}

impl Trace {
    /// Appends the path to `buffer`.
    #[inline]
    pub(super) fn write_path(&self, path: PathReference, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.directories.get_string(path.0));
        buffer.extend_from_slice(self.names.get_string(path.1));
    }
}
