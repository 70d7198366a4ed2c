//! Calls from background tasks to one shard. They are rare, so they poll its state machine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use varve_core::{ShardStateMachine, StoreReader};
use varve_proto::ShardId;

use crate::inbox::{Event, Inbox, LedShard};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The cause of a call's failure that a restart or another leader ends.
#[derive(Debug, thiserror::Error)]
pub(super) enum Unavailable {
    #[error("the server is stopping")]
    Stopping,
    #[error("the server has stopped leading shard {0}")]
    NotLeading(ShardId),
}

/// Its calls fail once this server has stopped leading the shard, even if it leads it again.
#[derive(Clone)]
pub struct ShardHandle {
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) led: LedShard,
}

impl ShardHandle {
    pub fn get_id(&self) -> ShardId {
        self.led.leadership.shard
    }

    pub fn get_store(&self) -> &dyn StoreReader {
        &*self.led.store
    }

    /// Does not wait for `call`.
    pub fn submit_call(&self, call: impl FnOnce(&mut ShardStateMachine) + Send + 'static) {
        self.inbox.push_event(Event::Call(self.led.leadership, Box::new(call)));
    }

    pub async fn call_server<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut ShardStateMachine) -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.submit_call(move |server| {
            let _ = sender.send(call(server));
        });
        let shard = self.led.leadership.shard;
        receiver.await.context(Unavailable::NotLeading(shard))
    }

    pub(super) async fn wait_until(
        &self,
        condition: impl Fn(&mut ShardStateMachine) -> bool + Copy + Send + 'static,
    ) -> Result<()> {
        while !self.call_server(condition).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn flush_log(&self) -> Result<()> {
        let position = self.call_server(ShardStateMachine::request_log_flush).await?;
        self.wait_until(move |server| server.is_log_durable(position)).await
    }

    /// Returns once the store holds every change that preceded the call.
    pub async fn write_checkpoint(&self) -> Result<()> {
        let count_checkpoints =
            |server: &ShardStateMachine| server.get_status().counters.checkpoint_count;
        // The first checkpoint that completes may have begun before the call.
        for _ in 0..2 {
            let request_checkpoint = move |server: &mut ShardStateMachine| {
                server.request_checkpoint();
                count_checkpoints(server)
            };
            let count = self.call_server(request_checkpoint).await?;
            self.wait_until(move |server| count_checkpoints(server) > count).await?;
        }
        Ok(())
    }
}
