//! The claims that give `ETXTBSY` across nodes. Within one mount, its kernel gives that error.
//!
//! A claim to execute outlasts its program like the subscription, so that the next start sends nothing.
//! A client that it refuses recalls it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{ClaimAction, Errno, FileClaim, FileHold, InodeId, Query, ShardId};

use super::FileSubscription;
use crate::file::open_file::OpenFile;
use crate::file::protocol::retry::{RETRY_DELAY, is_transient};
use crate::file::publication::wait_for_confirmations;
use crate::file::service::DataService;
use crate::{Client, Error};

/// The delays before the repetitions of a refused claim. A kernel reports the last close of a file only
/// after that call, or the exit of its process, has returned.
const RETRY_DELAYS_MILLISECONDS: [u64; 5] = [0, 10, 50, 250, 700];

#[derive(Default)]
pub(super) struct ClaimState {
    /// Counts the `ClaimGuard`s.
    pub(super) guard_count: usize,
    /// The owner shard may have the claim.
    pub(super) may_be_stored: bool,
    pub(super) is_granted: bool,
}

impl ClaimState {
    fn needs_release(&self) -> bool {
        self.may_be_stored && self.guard_count == 0
    }
}

/// Keeps a claim from being released.
pub(in crate::file) struct ClaimGuard {
    client: Client,
    subscription: FileSubscription,
    claim: FileClaim,
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        let FileSubscription { ref service, inode, .. } = self.subscription;
        let needs_release = service.update_claim(inode, self.claim, |state| {
            state.guard_count -= 1;
            state.needs_release()
        });
        // All nodes of a job would otherwise recall it.
        if self.claim == FileClaim::Write && needs_release == Some(true) {
            let (service, client) = (service.clone(), self.client.clone());
            let release = async move { service.release_unused_claims(&client, inode).await };
            self.subscription.service.engine.spawn_task(release);
        }
    }
}

impl OpenFile {
    /// Gives `ETXTBSY` if another client uses the conflicting claim. A client without a listener only tests
    /// that: its process may exit at any time, and other nodes would then wait for it.
    pub(in crate::file) async fn acquire_claim(
        &self,
        client: &Client,
        claim: FileClaim,
    ) -> Result<Option<ClaimGuard>, Error> {
        let (service, inode) = (&self.service, self.inode);
        let mut guard =
            service.subscriptions.listener.get().map(|_| service.add_claim(client, inode, claim));
        if let Some(guard) = guard.as_mut().filter(|_| claim == FileClaim::Execute) {
            guard.subscription.retention = self.choose_retention();
        }
        let is_granted = service.update_claim(inode, claim, |state| state.is_granted) == Some(true);
        if is_granted || client.get_active_version() < 6 {
            return Ok(guard);
        }
        let mut delays = RETRY_DELAYS_MILLISECONDS.into_iter().map(Duration::from_millis);
        loop {
            let result = match guard {
                Some(_) => service.send_claim(client, inode, claim, false).await,
                None => client
                    .query(service.create_claim_query(inode, claim, ClaimAction::Test))
                    .await
                    .map(drop),
            };
            match delays.next().filter(|_| result == Err(Errno::ETXTBSY.into())) {
                Some(delay) => service.engine.sleep(delay).await,
                None => return result.map(|()| guard),
            }
            let create_query = |pending_tag| {
                service.create_claim_query(inode, claim, ClaimAction::Recall { pending_tag })
            };
            wait_for_confirmations(self.get_owner_shard(client), create_query).await?;
        }
    }
}

impl DataService {
    fn update_claim<T>(
        &self,
        inode: InodeId,
        claim: FileClaim,
        update: impl FnOnce(&mut ClaimState) -> T,
    ) -> Option<T> {
        self.subscriptions.update_entry(inode, |entry| update(&mut entry.claims[claim as usize]))
    }

    fn create_claim_query(&self, inode: InodeId, claim: FileClaim, action: ClaimAction) -> Query {
        Query::HoldFile { inode, holder: self.holder, hold: FileHold::Claim(claim, action) }
    }

    /// Counts a use of `claim`, without a request.
    pub(in crate::file) fn add_claim(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
        claim: FileClaim,
    ) -> ClaimGuard {
        let subscription = self.add_subscription(client, inode);
        self.update_claim(inode, claim, |state| state.guard_count += 1);
        ClaimGuard { client: Client::from_shared(client.shared.clone()), subscription, claim }
    }

    /// A new leader does not know the sequences, so the queries for one file follow each other. The caller
    /// has a reference to the subscription.
    async fn lock_claims(&self, inode: InodeId) -> impl Drop {
        let order = self.subscriptions.update_entry(inode, |entry| entry.claim_order.clone());
        order.expect("a reference keeps its entry").lock_owned().await
    }

    /// The caller has a guard of `claim`. Without `is_renewal`, a granted claim needs no request.
    async fn send_claim(
        &self,
        client: &Client,
        inode: InodeId,
        claim: FileClaim,
        is_renewal: bool,
    ) -> Result<(), Error> {
        let _order = self.lock_claims(inode).await;
        let sequence = self.subscriptions.update_entry(inode, |entry| {
            (is_renewal || !entry.claims[claim as usize].is_granted).then(|| {
                let sequence = self.allocate_sequence();
                entry.record_request(sequence);
                entry.claims[claim as usize].may_be_stored = true;
                sequence
            })
        });
        let Some(sequence) = sequence.flatten() else { return Ok(()) };
        let query = self.create_claim_query(inode, claim, ClaimAction::Acquire { sequence });
        let result = client.query(query).await.map(drop);
        self.update_claim(inode, claim, |state| state.is_granted = result.is_ok());
        result
    }

    /// Repeats the claims of the running programs on `shard`, which may have lost or never had them.
    pub(super) fn renew_claims(self: &Arc<Self>, client: &Client, shard: ShardId) {
        let inodes = self.subscriptions.update_shard(shard, |it| it.list_executed_files());
        let Some(inodes) = inodes.filter(|it| !it.is_empty() && client.get_active_version() >= 6)
        else {
            return;
        };
        let (service, client) = (self.clone(), client.with_timeout(self.lease_term));
        self.engine.spawn_task(async move {
            let renew_claim = async |inode| {
                let _guard = service.add_claim(&client, inode, FileClaim::Execute);
                service.send_claim(&client, inode, FileClaim::Execute, true).await
            };
            join_all(inodes.into_iter().map(renew_claim)).await;
        });
    }

    /// Returns once the owner shard has no claim on `inode` that was unused at this call and still is.
    pub(super) async fn release_unused_claims(self: &Arc<Self>, client: &Client, inode: InodeId) {
        for claim in FileClaim::ALL {
            if self.update_claim(inode, claim, |state| state.needs_release()) == Some(true)
                && client.get_active_version() >= 6
            {
                Box::pin(self.release_claim(client, inode, claim)).await;
            }
        }
    }

    async fn release_claim(self: &Arc<Self>, client: &Client, inode: InodeId, claim: FileClaim) {
        let _subscription = self.add_subscription(client, inode);
        let _order = self.lock_claims(inode).await;
        let begin_release = |state: &mut ClaimState| {
            state.is_granted &= !state.needs_release();
            state.needs_release()
        };
        if self.update_claim(inode, claim, begin_release) == Some(true) {
            let action = ClaimAction::Release { sequence: self.allocate_sequence() };
            let query = self.create_claim_query(inode, claim, action);
            while client.query(query.clone()).await.is_err_and(|error| is_transient(&error)) {
                self.engine.sleep(RETRY_DELAY).await;
            }
            self.update_claim(inode, claim, |state| state.may_be_stored = false);
        }
    }

    /// See [`Client::check_own_executions`].
    pub(crate) async fn check_own_executions(&self, inode: InodeId) -> Result<(), Error> {
        let mut delays = RETRY_DELAYS_MILLISECONDS.into_iter().map(Duration::from_millis);
        while self.update_claim(inode, FileClaim::Execute, |state| state.guard_count) > Some(0) {
            self.engine.sleep(delays.next().ok_or(Errno::ETXTBSY)?).await;
        }
        Ok(())
    }
}
