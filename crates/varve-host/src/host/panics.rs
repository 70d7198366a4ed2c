//! Passes a shard's [`Quarantine`](varve_core::Quarantine) to its later leaders.

use varve_core::ShardStateMachine;
use varve_proto::{MetadataServerSet, ShardId};

use super::Host;
use crate::shard::Input;
use crate::{JobResult, Leadership, Notice, TransferMessage};

impl Host {
    /// Like [`JobResult::ShardFailed`]. `request_digest` is that of the shard's quarantine.
    pub fn handle_panic(
        &mut self,
        leadership: Leadership,
        cause: String,
        request_digest: Option<u64>,
    ) {
        let shard = leadership.shard;
        if self.access_list.get_active_version() >= 6 {
            let servers = MetadataServerSet::from_count(self.context.config.server_count);
            for peer in (servers - self.context.config.server.into()).iter() {
                self.context
                    .send_message(peer, TransferMessage::ShardPanicked { shard, request_digest });
            }
        }
        self.record_panic(shard, request_digest);
        self.handle_job_result(JobResult::ShardFailed { leadership, cause });
    }

    /// Reports a panic of `shard` on any server, or before this one's start.
    pub fn record_panic(&mut self, shard: ShardId, request_digest: Option<u64>) {
        self.quarantines.entry(shard).or_default().record_panic(request_digest, self.context.now);
        if let Some(digest) = request_digest {
            self.context.notices.push_back(Notice::Error(format!(
                "shard {shard} has panicked again, so the request with digest {digest:016x} now gives EIO"
            )));
        }
        self.send_quarantine(shard);
    }

    pub(super) fn send_quarantine(&mut self, shard: ShardId) {
        if let Some(led) = self.shards.find_shard(shard)
            && let Some(quarantine) = self.quarantines.get(&shard).cloned()
        {
            let call = move |shard: &mut ShardStateMachine| shard.set_quarantine(quarantine);
            led.input.push_message(Input::Call(Box::new(call)));
        }
    }
}
