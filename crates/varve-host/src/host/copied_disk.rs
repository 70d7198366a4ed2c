//! A server whose directory is a copy, which may be old.
//!
//! A shard with other members compares its log with theirs. One without serves only after every
//! other shard has checked its log, because any of them may be the only one that saw a later state.

use varve_core::CopySource;
use varve_proto::LeaderEpoch;

use super::Host;
use crate::Leadership;
use crate::shard_logs::to_shard;

impl Host {
    /// Call it before the first iteration of any shard.
    pub fn mark_disk_copied(&mut self, source: CopySource) {
        self.copy_source = Some(source);
        for leadership in Vec::from_iter(self.iterate_leaderships()) {
            self.require_check_of_copy(leadership);
        }
    }

    /// Ends the effect of [`Self::mark_disk_copied`] if each shard that depends on this disk has
    /// passed its check. Returns whether it has ended.
    pub fn try_confirm_disk(&mut self) -> bool {
        let (replicator, server) = (self.get_replicator(), self.context.config.server);
        // The disk's own map may be old too, until this server has rewritten the register.
        let has_current_map = !replicator.is_active() || replicator.get_status().is_voter_repaired;
        let is_checked = replicator.get_map().iterate_groups().all(|(group, entry)| {
            let shard = to_shard(group);
            !entry.has_member(server)
                || self.context.has_other_member(shard)
                || self.shards.0.get(&shard).is_some_and(|led| led.is_serving)
        });
        self.copy_source.take_if(|_| has_current_map && is_checked);
        self.copy_source.is_none()
    }

    pub(super) fn require_check_of_copy(&mut self, leadership: Leadership) {
        let Leadership { shard, epoch } = leadership;
        let is_forced = epoch > LeaderEpoch(0)
            && self.context.find_entry(shard).is_some_and(|entry| entry.recovery_epoch == epoch);
        if let Some(source) = self.copy_source
            && !is_forced
            && !self.context.has_other_member(shard)
        {
            self.call_server(leadership, Box::new(move |it| it.mark_disk_copied(source)));
        }
    }
}
