//! The subscriptions in the update log. A subscriber that is unresponsive during a restart or a
//! failover cannot subscribe again, and writes must wait for it all the same.

use std::collections::{BTreeMap, BTreeSet};

use varve_proto::{ClientId, FileClaim, InodeId};

use crate::LogRecord;
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct SubscriptionLog {
    inodes: BTreeMap<ClientId, BTreeSet<InodeId>>,
    /// Each has a subscription.
    claims: BTreeSet<(InodeId, FileClaim, ClientId)>,
}

impl SubscriptionLog {
    /// Replays `LogRecord::Subscriptions`.
    pub(crate) fn apply_record(&mut self, client: ClientId, inodes: &[InodeId], is_added: bool) {
        let logged_inodes = self.inodes.entry(client).or_default();
        if is_added {
            logged_inodes.extend(inodes);
        } else {
            for inode in inodes {
                logged_inodes.remove(inode);
                FileClaim::ALL.iter().for_each(|it| _ = self.claims.remove(&(*inode, *it, client)));
            }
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

    /// Replays `LogRecord::FileClaim`.
    pub(crate) fn apply_claim(
        &mut self,
        (inode, client): (InodeId, ClientId),
        claim: FileClaim,
        is_added: bool,
    ) {
        match is_added {
            true => self.claims.insert((inode, claim, client)),
            false => self.claims.remove(&(inode, claim, client)),
        };
    }

    /// Logs the start or the end of a subscriber's `claim`.
    pub(super) fn append_claim(
        &mut self,
        outbox: &mut Outbox,
        key @ (inode, client): (InodeId, ClientId),
        claim: FileClaim,
        is_added: bool,
    ) {
        self.apply_claim(key, claim, is_added);
        outbox.append_record(&LogRecord::FileClaim { client, inode, claim, is_added });
    }

    pub(super) fn has_claim(&self, (inode, client): (InodeId, ClientId), claim: FileClaim) -> bool {
        self.claims.contains(&(inode, claim, client))
    }

    pub(super) fn list_claim_holders(
        &self,
        inode: InodeId,
        claim: FileClaim,
    ) -> impl Iterator<Item = ClientId> {
        let keys = (inode, claim, ClientId(0))..=(inode, claim, ClientId(!0));
        self.claims.range(keys).map(|(_, _, client)| *client)
    }

    /// Returns the records that rebuild this, for a checkpoint.
    pub(crate) fn export_records(&self) -> impl Iterator<Item = LogRecord> {
        let subscriptions = self.inodes.iter().map(|(&client, inodes)| LogRecord::Subscriptions {
            client,
            inodes: inodes.iter().copied().collect(),
            is_added: true,
        });
        subscriptions.chain(self.claims.iter().map(|&(inode, claim, client)| {
            LogRecord::FileClaim { client, inode, claim, is_added: true }
        }))
    }

    pub(super) fn list_subscriptions(&self) -> impl Iterator<Item = (InodeId, ClientId)> {
        self.inodes.iter().flat_map(|(&client, inodes)| inodes.iter().map(move |it| (*it, client)))
    }
}
