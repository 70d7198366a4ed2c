//! What a rename does when the moved directory's rank is not above its new parent's: it walks up
//! from the new parent, and then either proves a cycle or lowers the ranks on that chain.
//!
//! Each directory has a rank and a bound, with `rank > bound >= rank(parent)`. Ranks rise along every
//! path, so there is no cycle. A rank starts at the creation time and only ever decreases, so any
//! durable value is an upper bound for good.
//!
//! Moving directory X into P has one precondition, at X's owner shard: `rank(X)` is above an upper
//! bound on P's rank. New output moved into an older archive passes at once, and no ancestor is locked
//! or contacted. Otherwise the coordinator walks up from P. If it meets X, and no directory on the
//! chain has moved by a second pass, the result is `EINVAL`. If it reaches the root, or an ancestor
//! whose rank or bound is low enough, it lowers the chain's ranks from the top and tries again.
//! Lowering a rank needs that ancestor's owner shard, so the move waits while it is unreachable. An
//! exchange is two moves in one transaction, each with this precondition. If X is its target, the
//! coordinator also checks between the two passes that the target entry still names X.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use varve_proto::{DirectoryHandle, InodeId, Name, ShardId};
use varve_txn::coverage::record_mark;

use crate::ParentLink;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RankRequest {
    /// Returns `Position`.
    Read { directory: InodeId },
    /// Returns `Position`.
    Lower { directory: InodeId, parent: InodeId, parent_rank: i64, target_rank: i64 },
    /// Returns `EntryConfirmed` if the entry names `directory`.
    CheckEntry { parent: DirectoryHandle, name: Name, directory: InodeId },
}

impl RankRequest {
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Read { directory } | Self::Lower { directory, .. } => directory.get_owner_shard(),
            Self::CheckEntry { parent, name, .. } => parent.get_entry_shard(name),
        }
    }
}

/// It shows only durable state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RankResponse {
    Position(ParentLink),
    EntryConfirmed,
    /// The directory does not exist, and so never will.
    Removed,
    /// A key stayed locked, or is not as the request assumes.
    Retry,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RankProgress {
    Call(RankRequest),
    /// At one instant during the repair, the new parent was the moved directory or below it.
    Cycle,
    /// The new parent does not exist.
    ParentRemoved,
    /// Plan the rename again, with this upper bound on the new parent's rank if there is one.
    Retry {
        parent_rank: Option<i64>,
    },
}

#[derive(Debug)]
enum Phase {
    /// Reading this directory's position.
    Walk(InodeId),
    /// Checking `RankRepair::entry`.
    CheckEntry,
    /// Rereading this element of the chain.
    Confirm(usize),
    /// Lowering the last element of the chain.
    Lower,
}

#[derive(Debug)]
pub struct RankRepair {
    moved: InodeId,
    moved_rank: i64,
    /// The entry that must name `moved` at the instant of a cycle, unless the caller watches it.
    entry: Option<(DirectoryHandle, Name)>,
    /// The new parent and its ancestors.
    chain: Vec<(InodeId, ParentLink)>,
    /// Concurrent renames can lead the walk in a circle.
    visited: BTreeSet<InodeId>,
    phase: Phase,
}

impl RankRepair {
    pub fn start(
        moved: InodeId,
        moved_rank: i64,
        parent: InodeId,
        entry: Option<(DirectoryHandle, Name)>,
    ) -> (Self, RankProgress) {
        let mut repair = Self {
            moved,
            moved_rank,
            entry,
            chain: Vec::new(),
            visited: BTreeSet::new(),
            phase: Phase::Walk(parent),
        };
        let progress = repair.visit_directory(parent);
        (repair, progress)
    }

    /// Takes the response to the last call.
    pub fn handle_response(&mut self, response: RankResponse) -> RankProgress {
        match (response, &self.phase) {
            (RankResponse::Position(position), _) => self.handle_position(position),
            (RankResponse::EntryConfirmed, Phase::CheckEntry) => self.confirm_element(0),
            (RankResponse::Removed, Phase::Walk(_)) if self.chain.is_empty() => {
                RankProgress::ParentRemoved
            }
            _ => restart_rename(),
        }
    }

    fn handle_position(&mut self, position: ParentLink) -> RankProgress {
        match self.phase {
            // This ancestor ranks below the moved directory, so the latter is not above it.
            Phase::Walk(_) if position.rank <= self.get_target_rank(self.chain.len()) => {
                self.lower_next(position.rank)
            }
            Phase::Walk(directory) if self.visited.contains(&directory) => restart_rename(),
            Phase::Walk(directory) => {
                self.chain.push((directory, position));
                self.visited.insert(directory);
                // The bound proves that the parent ranks low enough, so its owner shard is not needed.
                if position.parent != self.moved
                    && position.parent_rank_bound <= self.get_target_rank(self.chain.len())
                {
                    return self.lower_next(position.parent_rank_bound);
                }
                self.visit_directory(position.parent)
            }
            Phase::Confirm(index) if position.move_count == self.chain[index].1.move_count => {
                self.confirm_element(index + 1)
            }
            Phase::Confirm(_) | Phase::CheckEntry => restart_rename(),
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
            let Some((parent, name)) = self.entry.take() else { return self.confirm_element(0) };
            self.phase = Phase::CheckEntry;
            RankProgress::Call(RankRequest::CheckEntry { parent, name, directory })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers the calls for a chain of `depth` directories that are all newer than the moved one.
    /// The topmost is in the root, or with `is_circular` in the lowest.
    fn run_repair(depth: u64, is_circular: bool) -> RankProgress {
        let lowest = InodeId(1000 + depth);
        let (mut repair, mut progress) = RankRepair::start(InodeId(999), 0, lowest, None);
        while let RankProgress::Call(request) = progress {
            let (directory, rank) = match request {
                RankRequest::Read { directory } => (directory, directory.0 as i64),
                RankRequest::Lower { directory, target_rank, .. } => (directory, target_rank),
                RankRequest::CheckEntry { .. } => unreachable!("the rename is no exchange"),
            };
            let top_parent = if is_circular { lowest } else { InodeId::ROOT };
            let parent = if directory.0 == 1001 { top_parent } else { InodeId(directory.0 - 1) };
            let position = ParentLink::with_highest_bound(parent, rank, 0);
            progress = repair.handle_response(RankResponse::Position(position));
        }
        progress
    }

    #[test]
    fn repair_ends_at_any_depth() {
        assert_eq!(run_repair(70_000, false), RankProgress::Retry { parent_rank: Some(-1) });
    }

    #[test]
    fn walk_in_a_circle_restarts_the_rename() {
        assert_eq!(run_repair(5, true), RankProgress::Retry { parent_rank: None });
    }
}
