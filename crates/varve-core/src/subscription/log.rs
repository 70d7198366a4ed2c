//! The subscriptions in the update log. A subscriber that is unresponsive during a restart or a
//! failover cannot subscribe again, and writes must wait for it all the same.

use std::collections::{BTreeMap, BTreeSet};

use varve_proto::{ClientId, InodeId};

use crate::LogRecord;
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct SubscriptionLog {
    inodes: BTreeMap<ClientId, BTreeSet<InodeId>>,
}

impl SubscriptionLog {
    /// Replays `LogRecord::Subscriptions`.
    pub(crate) fn apply_record(&mut self, client: ClientId, inodes: &[InodeId], is_added: bool) {
        let logged_inodes = self.inodes.entry(client).or_default();
        if is_added {
            logged_inodes.extend(inodes);
        } else {
            inodes.iter().for_each(|inode| _ = logged_inodes.remove(inode));
        }
        if logged_inodes.is_empty() {
            self.inodes.remove(&client);
        }
    }

    /// Logs the start or the end of the subscriptions of `client` to `inodes`.
    pub(super) fn append_record(
        &mut self,
        outbox: &mut Outbox,
        client: ClientId,
        inodes: Vec<InodeId>,
        is_added: bool,
    ) {
        if !inodes.is_empty() {
            self.apply_record(client, &inodes, is_added);
            outbox.append_record(&LogRecord::Subscriptions { client, inodes, is_added });
        }
    }

    /// Returns the records that rebuild this, for a checkpoint.
    pub(crate) fn export_records(&self) -> impl Iterator<Item = LogRecord> {
        self.inodes.iter().map(|(&client, inodes)| LogRecord::Subscriptions {
            client,
            inodes: inodes.iter().copied().collect(),
            is_added: true,
        })
    }

    pub(super) fn list_subscriptions(&self) -> impl Iterator<Item = (InodeId, ClientId)> {
        self.inodes.iter().flat_map(|(&client, inodes)| inodes.iter().map(move |it| (*it, client)))
    }
}
