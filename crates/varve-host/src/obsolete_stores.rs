//! Deletes the stores that the update log no longer names.

use varve_proto::{LogPosition, ShardId};

use crate::context::Context;
use crate::{Job, StoreId};

#[derive(Default)]
pub(crate) struct ObsoleteStores {
    /// Each with the physical position at which the log stops naming it.
    stores: Vec<(LogPosition, StoreId)>,
    durable_position: LogPosition,
}

impl ObsoleteStores {
    pub(crate) fn add_store(&mut self, position: LogPosition, store: StoreId) {
        self.stores.push((position, store));
    }

    pub(crate) fn set_durable_position(&mut self, position: LogPosition) {
        self.durable_position = position;
    }

    /// An old store may have keys that its successor lacks, so it stays while its shard `lacks_keys`.
    pub(crate) fn delete_stores(
        &mut self,
        lacks_keys: impl Fn(ShardId) -> bool,
        context: &mut Context,
    ) {
        let is_due = |&mut (position, store): &mut (LogPosition, StoreId)| {
            position <= self.durable_position && !lacks_keys(store.shard)
        };
        let stores = self.stores.extract_if(.., is_due);
        context.jobs.extend(stores.map(|(_, store)| Job::DeleteStore(store)));
    }
}
