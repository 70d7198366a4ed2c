//! The subscriptions in the update log. A subscriber that is unresponsive during a restart or a
//! failover cannot subscribe again, and writes must wait for it all the same.

use std::collections::{BTreeMap, BTreeSet};

use varve_proto::{Change, ChangeOutput, ClientId, Errno, InodeId, NewFile};

use crate::LogRecord;
use crate::outbox::Outbox;

/// The subscription that comes with a `NewFile::SubscribedRegular`.
#[derive(Clone, Copy)]
pub(crate) struct NewSubscription {
    pub(super) inode: InodeId,
    pub(super) holder: ClientId,
    pub(super) sequence: u64,
}

impl NewSubscription {
    #[inline]
    pub(crate) fn from_create(
        change: &Change,
        result: &Result<ChangeOutput, Errno>,
    ) -> Option<Self> {
        let Change::Create { file: NewFile::SubscribedRegular { holder, sequence, .. }, .. } =
            *change
        else {
            return None;
        };
        let inode = match (*result).ok()? {
            ChangeOutput::Created { node, .. } => node.get_inode(),
            ChangeOutput::CreatedWithPolicy { file, .. } => file.inode,
            _ => return None,
        };
        Some(Self { inode, holder, sequence })
    }
}

#[derive(Default)]
pub(crate) struct SubscriptionLog {
    inodes: BTreeMap<ClientId, BTreeSet<InodeId>>,
    /// These are logged, and wait for [`super::Subscriptions::add_new_subscriptions`].
    pub(super) new_subscriptions: Vec<NewSubscription>,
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

    /// Precedes the record of the create, so that no log has the file without its subscription.
    pub(crate) fn append_new_subscription(
        &mut self,
        outbox: &mut Outbox,
        subscription: NewSubscription,
    ) {
        self.append_record(outbox, subscription.holder, vec![subscription.inode], true);
        self.new_subscriptions.push(subscription);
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
