//! What a rename does when the moved directory's rank is not above its new parent's: it walks up
//! from the new parent, and then either proves a cycle or lowers the ranks on that chain.

use serde::{Deserialize, Serialize};
use varve_proto::InodeId;
use varve_txn::coverage::record_mark;

use crate::{Action, ParentLink};

/// Concurrent renames can lead a walk in circles, so it restarts after this many directories.
const MAX_CHAIN_LENGTH: usize = 1 << 16;

/// A call to a directory's home, which returns its durable `ParentLink` or nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RankRequest {
    Read { directory: InodeId },
    Lower { directory: InodeId, parent: InodeId, parent_rank: i64, target_rank: i64 },
}

impl RankRequest {
    pub fn get_directory(&self) -> InodeId {
        let (Self::Read { directory } | Self::Lower { directory, .. }) = self;
        *directory
    }

    pub fn to_action(self) -> Option<Action> {
        let Self::Lower { directory, parent, parent_rank, target_rank } = self else { return None };
        Some(Action::LowerRank { directory, parent, parent_rank, target_rank })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RankProgress {
    Call(RankRequest),
    /// At one instant during the repair, the new parent was the moved directory or below it.
    Cycle,
    /// Plan the rename again, with this upper bound on the new parent's rank if there is one.
    Retry {
        parent_rank: Option<i64>,
    },
}

#[derive(Debug)]
enum Phase {
    /// Reading this directory's position.
    Walk(InodeId),
    /// Rereading this element of the chain.
    Confirm(usize),
    /// Lowering the last element of the chain.
    Lower,
}

#[derive(Debug)]
pub struct RankRepair {
    moved: InodeId,
    moved_rank: i64,
    /// The new parent and its ancestors.
    chain: Vec<(InodeId, ParentLink)>,
    phase: Phase,
}

impl RankRepair {
    pub fn start(moved: InodeId, moved_rank: i64, parent: InodeId) -> (Self, RankProgress) {
        let mut repair = Self { moved, moved_rank, chain: Vec::new(), phase: Phase::Walk(parent) };
        let progress = repair.visit_directory(parent);
        (repair, progress)
    }

    /// Returns whether the last call was the first, which reads the new parent itself.
    pub fn is_reading_new_parent(&self) -> bool {
        matches!(self.phase, Phase::Walk(_)) && self.chain.is_empty()
    }

    /// Takes the response to the last call.
    pub fn handle_position(&mut self, position: Option<ParentLink>) -> RankProgress {
        let Some(position) = position else { return restart_rename() };
        match self.phase {
            // This ancestor ranks below the moved directory, so the latter is not above it.
            Phase::Walk(_) if position.rank <= self.get_target_rank(self.chain.len()) => {
                self.lower_next(position.rank)
            }
            Phase::Walk(_) if self.chain.len() == MAX_CHAIN_LENGTH => restart_rename(),
            Phase::Walk(directory) => {
                self.chain.push((directory, position));
                self.visit_directory(position.parent)
            }
            Phase::Confirm(index) if position.move_count == self.chain[index].1.move_count => {
                self.confirm_element(index + 1)
            }
            Phase::Confirm(_) => restart_rename(),
            Phase::Lower => {
                self.chain.pop();
                self.lower_next(position.rank)
            }
        }
    }

    fn get_target_rank(&self, distance: usize) -> i64 {
        self.moved_rank.saturating_sub(1 + distance as i64)
    }

    fn visit_directory(&mut self, directory: InodeId) -> RankProgress {
        if directory == self.moved {
            self.confirm_element(0)
        } else if directory == InodeId::ROOT {
            self.lower_next(i64::MIN)
        } else {
            self.phase = Phase::Walk(directory);
            RankProgress::Call(RankRequest::Read { directory })
        }
    }

    fn confirm_element(&mut self, index: usize) -> RankProgress {
        let Some(&(directory, _)) = self.chain.get(index) else {
            record_mark("rename_cycle_confirmed");
            return RankProgress::Cycle;
        };
        self.phase = Phase::Confirm(index);
        RankProgress::Call(RankRequest::Read { directory })
    }

    /// Lowers the chain from the top. `parent_rank` bounds the parent of its last element.
    fn lower_next(&mut self, parent_rank: i64) -> RankProgress {
        let Some(&(directory, position)) = self.chain.last() else {
            return RankProgress::Retry { parent_rank: Some(parent_rank) };
        };
        record_mark("rank_lowered");
        self.phase = Phase::Lower;
        let target_rank = self.get_target_rank(self.chain.len() - 1);
        RankProgress::Call(RankRequest::Lower {
            directory,
            parent: position.parent,
            parent_rank,
            target_rank,
        })
    }
}

fn restart_rename() -> RankProgress {
    record_mark("rank_repair_restarted");
    RankProgress::Retry { parent_rank: None }
}
