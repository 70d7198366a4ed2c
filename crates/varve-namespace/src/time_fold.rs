//! Keeps the [`TimeOffsets`] of a directory small, without changing its times.

use std::collections::BTreeSet;

use varve_proto::{DirectoryHandle, InodeId, LayoutKind, ShardSet, TimeOffsets};

use crate::cache::StripeKey;
use crate::{Action, Namespace, Step, StoreKey, Stripe};

/// The directories whose stripe on this shard has counted enough changes for a fold.
#[derive(Debug, Default)]
pub struct TimeFolds {
    /// A fold is due at each multiple of this count, which repeats one that has failed. With 0,
    /// none is due.
    pub change_count: u32,
    pub due_directories: BTreeSet<InodeId>,
}

impl TimeFolds {
    #[inline]
    pub(crate) fn check_stripe(&mut self, stripe: &Stripe) {
        let count = stripe.time_offsets.change;
        if count > 0 && count.is_multiple_of(self.change_count) {
            self.due_directories.insert(stripe.handle.inode);
        }
    }
}

impl Stripe {
    pub(crate) fn fold_time_offsets(&mut self, offsets: TimeOffsets, is_source: bool) {
        self.times.change = self.times.change.add_nanoseconds(offsets.change.into());
        if !self.is_modify_time_explicit {
            self.times.modify = self.times.modify.add_nanoseconds(offsets.modify.into());
        }
        if is_source {
            self.time_offsets = TimeOffsets::default();
        }
    }
}

impl Namespace {
    /// Returns the steps that fold the offsets of this shard's stripe of `directory`, or the key to
    /// load first. Returns no step if no fold is due.
    pub fn plan_time_fold(&mut self, directory: InodeId) -> Result<Vec<Step>, StoreKey> {
        let Some(stripe) = self.cache.get_value(StripeKey(directory))? else {
            return Ok(Vec::new());
        };
        let (DirectoryHandle { shards, .. }, offsets) = (stripe.handle, stripe.time_offsets);
        // The root's replicas are copies of one stripe. The first of them folds for all.
        let source_shards = match stripe.handle.get_layout_kind() {
            LayoutKind::Replicated => shards,
            _ => ShardSet::from(self.shard),
        };
        if offsets.change < self.time_folds.change_count
            || source_shards.get_first() != Some(self.shard)
        {
            return Ok(Vec::new());
        }
        let groups = [(source_shards, true), (shards - source_shards, false)];
        let create_step = |(shards, is_source)| Step {
            shards,
            action: Action::FoldTimeOffsets { directory, offsets, is_source },
            expected_errno: None,
        };
        Ok(groups.into_iter().filter(|(shards, _)| !shards.is_empty()).map(create_step).collect())
    }
}
