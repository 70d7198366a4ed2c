//! The eviction of clients, and the list of what they hold.

use varve_namespace::ReadError;
use varve_proto::limits::add_drift_margin;
use varve_proto::{ClientId, Holdings, Sharing};

use super::ShardStateMachine;
use crate::ConnectionId;

/// Bounds the reads that one listing starts, since they delay those of requests.
const MAX_LOAD_COUNT: usize = 1024;

impl ShardStateMachine {
    /// Refuses `clients` from now on. Returns their connections, which the driver closes before it
    /// delivers another frame.
    ///
    /// Their locks and exclusive leases end one lease term later, since a client that is cut off
    /// reads from its cache for that long. So call this only while the shard has its leader lease.
    #[must_use]
    pub fn evict_clients(&mut self, clients: &[ClientId]) -> Vec<ConnectionId> {
        let Self { context, executor, .. } = self;
        let delay = add_drift_margin(context.settings.lease_term);
        for &client in clients {
            context.database.namespace.holds.record_eviction(client, delay);
            executor.reads.recalls.end_waits(context, client);
        }
        executor.reads.subscriptions.remove_evicted(context);
        executor.coordinator.fence_connections(ConnectionId(self.last_connection));
        let holds = &context.database.namespace.holds;
        context.leases.find_connections(|client| holds.is_evicted(client))
    }

    /// Returns the locks, exclusive leases and subscriptions of all clients, and whether the list is
    /// complete. If not, the shard is reading inodes, and a later call lists more.
    pub fn list_holdings(&mut self) -> (Holdings, bool) {
        let Self { context, executor, .. } = self;
        let (mut holdings, mut missing_keys) = (Holdings::default(), Vec::new());
        let namespace = &mut context.database.namespace;
        for (id, _) in namespace.file_writers.export_files() {
            match namespace.get_inode_by_id(id).map(|inode| inode.get_data()) {
                Ok(Some(data)) if let Sharing::Exclusive(holder) = data.lease.sharing => {
                    holdings.get_or_insert_client(holder).exclusive_leases.add_file(id)
                }
                Err(ReadError::Miss(key)) => missing_keys.push(key),
                _ => {}
            }
        }
        namespace.add_lock_holdings(&mut holdings);
        executor.reads.recalls.add_waiters(context, &mut holdings);
        executor.reads.subscriptions.add_holdings(&mut holdings);
        let holds = &context.database.namespace.holds;
        holdings.0.retain(|&client, _| holds.is_holder_alive(client) && !holds.is_evicted(client));
        let is_complete = missing_keys.is_empty();
        for key in missing_keys.into_iter().take(MAX_LOAD_COUNT) {
            context.start_load(key, None);
        }
        (holdings, is_complete)
    }
}
