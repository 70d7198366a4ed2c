//! The mounts that have a file open, and the writes that wait until their kernels have the change.
//!
//! A subscription has one unconfirmed notice at a time, and the next covers all changes since. Times
//! are serving times, which stop while this shard cannot read its clients.
//!
//! A mount subscribes to each file that it opens, at the file's shard. After a write or truncation, a
//! client has the shard notify the other subscribers, and waits until each has refreshed its kernel or
//! has left that undone for the open lease term. The holder of an exclusive lease omits that while the
//! file has none. A subscription is in the shard's log before the `open` returns. A file's creator
//! subscribes only when its exclusive lease ends, or for another node's `chown`. A subscription ends
//! about 10 ms after the last `close`. If the file was only read, it stays for as long as the file had
//! been unchanged, for at most half of `hold_term_seconds` and 4,096 files per mount, so that the next
//! `open` sends nothing. A refresh needs no lease: if a page read delays it, the mount drops the other
//! pages, raises the kernel's size and repeats that read. A change of the owner or group waits in the
//! same way, for directories too. A mount subscribes to one that stays open for 0.1 s. Until then it
//! confirms no revocation of the directory's lease without subscribing first.

mod claims;
mod log;
mod subscriber;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use varve_namespace::ReadError;
use varve_proto::limits::add_drift_margin;
use varve_proto::{
    Change, ClientId, DataChange, FileClaim, FileGeneration, Holdings, InodeId, MinSize,
    QueryOutput, SUBSCRIPTION_TERM, Sharing,
};
use varve_txn::{SendPolicy, WaiterId};

pub(crate) use self::log::SubscriptionLog;
use self::subscriber::Subscriber;
use crate::context::Context;
use crate::query::Origin;
use crate::recall::{MIN_TIMER_DELAY, compute_report_deadline, get_serving_time};
use crate::task::Task;

/// For this long after `QueryOutput::PublicationPending`, the publisher may continue its wait.
const PENDING_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);

fn get_subscriber_keys(inode: InodeId) -> RangeInclusive<(InodeId, ClientId)> {
    (inode, ClientId(0))..=(inode, ClientId(!0))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PublicationKind {
    Change,
    /// It waits only for the holders of the claims that conflict with this one.
    Recall(FileClaim),
}

struct Publication {
    kind: PublicationKind,
    /// `None` between `QueryOutput::PublicationPending` and the next query.
    origin: Option<Origin>,
    publisher: ClientId,
    pending_holders: BTreeSet<ClientId>,
    deadline: Duration,
    timer: Option<WaiterId>,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    subscribers: BTreeMap<(InodeId, ClientId), Subscriber>,
    /// By file and tag.
    publications: BTreeMap<(InodeId, u64), Publication>,
    next_sweep_time: Duration,
}

impl Subscriptions {
    /// Returns the subscriptions of the shard's earlier incarnations.
    pub(crate) fn restore_from_log(context: &Context) -> Self {
        let mut restored = Self::default();
        for key in context.subscription_log.list_subscriptions() {
            restored.subscribers.entry(key).or_default().renew_subscription(context, 0);
        }
        restored
    }

    pub(crate) fn add_subscriptions(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        sequence: u64,
        inodes: &[InodeId],
    ) {
        context.database.namespace.holds.renew_open_leases(holder, &[]);
        self.insert_subscribers(context, holder, sequence, inodes);
    }

    /// Precedes each attempt of `change`, whose record therefore follows that of its subscription.
    #[inline]
    pub(crate) fn prepare_change(&mut self, context: &mut Context, change: &Change) {
        if let Change::Data { inode, change } = change
            && let DataChange::CommitExclusive { holder, subscription_sequence, .. } = *change
            && let Some(sequence) = subscription_sequence
        {
            self.add_subscriptions(context, holder, sequence, &[*inode]);
        }
    }

    fn insert_subscribers(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        sequence: u64,
        inodes: &[InodeId],
    ) {
        let mut new_inodes = Vec::new();
        for &inode in inodes {
            let subscriber = self.subscribers.entry((inode, holder)).or_insert_with(|| {
                new_inodes.push(inode);
                // `holder` may have had a subscription that a recovery has discarded.
                let mut subscriber = Subscriber::default();
                for (key, publication) in
                    self.publications.range_mut((inode, 0)..=(inode, u64::MAX))
                {
                    if publication.publisher != holder
                        && publication.kind == PublicationKind::Change
                    {
                        publication.pending_holders.insert(holder);
                        subscriber.require_confirmation(context, key.1, None);
                    }
                }
                subscriber
            });
            subscriber.renew_subscription(context, sequence);
            subscriber.send_due_notice(context, (inode, holder));
        }
        context.subscription_log.append_record(&mut context.outbox, holder, new_inodes, true);
    }

    pub(crate) fn remove_subscriptions(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        sequence: u64,
        inodes: &[InodeId],
    ) {
        let mut removed_inodes = Vec::new();
        for &inode in inodes {
            if self.subscribers.get(&(inode, holder)).is_some_and(|it| it.sequence < sequence) {
                self.subscribers.remove(&(inode, holder));
                removed_inodes.push(inode);
                self.end_waits(context, (inode, holder), u64::MAX);
            }
        }
        context.subscription_log.append_record(&mut context.outbox, holder, removed_inodes, false);
    }

    /// Returns false unless `pending_tag` is that of a publication. A tag of an earlier leader can match only
    /// a later publication of the same client and `kind`, which covers the earlier one too.
    fn continue_publication(
        &mut self,
        context: &mut Context,
        origin: Origin,
        (inode, publisher): (InodeId, ClientId),
        kind: PublicationKind,
        pending_tag: Option<u64>,
    ) -> bool {
        if let Some(tag) = pending_tag
            && let Some(publication) = self.publications.get_mut(&(inode, tag))
            && (publication.publisher, publication.kind) == (publisher, kind)
            && publication.origin.is_none()
        {
            publication.origin = Some(origin);
            publication.deadline = compute_report_deadline(context);
            self.resume_publication(context, (inode, tag));
            return true;
        }
        false
    }

    /// Each of `pending_holders` must confirm the notice `tag`.
    fn start_publication(
        &mut self,
        context: &mut Context,
        origin: Origin,
        (inode, publisher): (InodeId, ClientId),
        kind: PublicationKind,
        tag: u64,
        pending_holders: BTreeSet<ClientId>,
    ) {
        let (origin, deadline) = (Some(origin), compute_report_deadline(context));
        let publication =
            Publication { kind, origin, publisher, pending_holders, deadline, timer: None };
        self.publications.insert((inode, tag), publication);
        self.resume_publication(context, (inode, tag));
    }

    /// Answers `Query::PublishChange`.
    pub(crate) fn publish_change(
        &mut self,
        context: &mut Context,
        origin: Origin,
        (inode, publisher, min_size): (InodeId, ClientId, Option<MinSize>),
        pending_tag: Option<u64>,
    ) -> Result<(), ReadError> {
        let (key, kind) = ((inode, publisher), PublicationKind::Change);
        if self.continue_publication(context, origin, key, kind, pending_tag) {
            return Ok(());
        }
        let data = match context.database.namespace.get_inode_by_id(inode) {
            Ok(inode) => inode.get_data(),
            Err(ReadError::Errno(_)) => None,
            Err(miss) => return Err(miss),
        };
        let min_size =
            min_size.filter(|it| data.is_some_and(|data| data.fencing.epoch == it.epoch));
        // The creator subscribes only when its lease ends, which a `chown` does not cause.
        if let Some(lease) = data.map(|data| &data.lease)
            && let (Sharing::Exclusive(holder), FileGeneration(0)) =
                (lease.sharing, lease.generation)
            && holder != publisher
            && !context.database.namespace.holds.is_evicted(holder)
        {
            self.insert_subscribers(context, holder, 0, &[inode]);
        }
        let tag = context.tasks.allocate_id().0;
        let mut pending_holders = BTreeSet::new();
        for (&(_, holder), subscriber) in self.subscribers.range_mut(get_subscriber_keys(inode)) {
            if holder != publisher && subscriber.require_confirmation(context, tag, min_size) {
                subscriber.send_due_notice(context, (inode, holder));
                pending_holders.insert(holder);
            }
        }
        self.start_publication(context, origin, key, kind, tag, pending_holders);
        Ok(())
    }

    pub(crate) fn confirm_change(
        &mut self,
        context: &mut Context,
        key: (InodeId, ClientId),
        tag: u64,
        size_only_sequence: Option<u64>,
    ) {
        if let Some(subscriber) = self.subscribers.get_mut(&key)
            && subscriber.confirm_notice(context, tag, size_only_sequence)
        {
            subscriber.send_due_notice(context, key);
            self.end_waits(context, key, tag);
        }
    }

    /// Ends the waits for `holder` of the publications up to `last_tag`.
    fn end_waits(
        &mut self,
        context: &mut Context,
        (inode, holder): (InodeId, ClientId),
        last_tag: u64,
    ) {
        let publications = self.publications.range_mut((inode, 0)..=(inode, last_tag));
        let finished_keys = Vec::from_iter(publications.filter_map(|(key, it)| {
            (it.pending_holders.remove(&holder) && it.pending_holders.is_empty()).then_some(*key)
        }));
        finished_keys.into_iter().for_each(|key| self.resume_publication(context, key));
    }

    /// Answers a publication, or sets its timer.
    pub(crate) fn resume_publication(
        &mut self,
        context: &mut Context,
        (inode, tag): (InodeId, u64),
    ) {
        let Some(mut publication) = self.publications.remove(&(inode, tag)) else { return };
        if let Some(timer) = publication.timer {
            context.tasks.take_task(timer, |_| true);
        }
        publication.pending_holders.retain(|&holder| {
            self.subscribers.get(&(inode, holder)).is_some_and(|it| it.is_awaited(context, holder))
        });
        let now = get_serving_time(context);
        // A recovery may have discarded subscriptions. Until then, their clients subscribe again.
        let grace_end = add_drift_margin(context.settings.lease_term);
        let mut wake_time = publication.deadline;
        match publication.origin {
            Some(origin) if publication.pending_holders.is_empty() && now >= grace_end => {
                let has_subscribers = self.has_subscribers(inode, publication.publisher);
                let output = QueryOutput::Published { has_subscribers };
                return origin.send_response(context, Ok(output), SendPolicy::Immediate);
            }
            Some(_) if publication.pending_holders.is_empty() => wake_time = grace_end,
            // A client takes a query that stays unanswered for a lost one, and reconnects.
            Some(origin) if now >= publication.deadline => {
                for &holder in &publication.pending_holders {
                    context.record_client_wait(inode, holder);
                }
                let output = QueryOutput::PublicationPending { tag };
                origin.send_response(context, Ok(output), SendPolicy::Immediate);
                wake_time = now + PENDING_PUBLICATION_TIMEOUT;
                (publication.origin, publication.deadline) = (None, wake_time);
            }
            None if now >= publication.deadline => return,
            _ => {}
        }
        let wake_time = context.now.monotonic + (wake_time - now).max(MIN_TIMER_DELAY);
        publication.timer =
            Some(context.tasks.suspend_task(Task::Publication(inode, tag), wake_time));
        self.publications.insert((inode, tag), publication);
    }

    /// Returns whether a client other than `writer` subscribes to `inode`.
    pub(crate) fn has_subscribers(&self, inode: InodeId, writer: ClientId) -> bool {
        self.subscribers.range(get_subscriber_keys(inode)).any(|((_, holder), _)| *holder != writer)
    }

    pub(crate) fn remove_expired(&mut self, context: &mut Context) {
        let now = get_serving_time(context);
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SUBSCRIPTION_TERM / 4;
        self.remove_selected(context, |_, _, subscriber| now >= subscriber.expiry);
    }

    pub(crate) fn remove_evicted(&mut self, context: &mut Context) {
        self.remove_selected(context, |context, holder, _| {
            context.database.namespace.holds.is_evicted(holder)
        });
    }

    fn remove_selected(
        &mut self,
        context: &mut Context,
        is_selected: impl Fn(&Context, ClientId, &Subscriber) -> bool,
    ) {
        let mut selected_inodes = BTreeMap::<_, Vec<_>>::new();
        for (&(inode, holder), subscriber) in &self.subscribers {
            if is_selected(context, holder, subscriber) {
                selected_inodes.entry(holder).or_default().push(inode);
            }
        }
        for (holder, inodes) in selected_inodes {
            self.remove_subscriptions(context, holder, u64::MAX, &inodes);
        }
    }

    pub(crate) fn add_holdings(&self, holdings: &mut Holdings) {
        for &(inode, holder) in self.subscribers.keys() {
            holdings.get_or_insert_client(holder).subscriptions.add_file(inode);
        }
        for (&(inode, _), publication) in &self.publications {
            for &holder in &publication.pending_holders {
                holdings.get_or_insert_client(holder).add_waiter(publication.publisher, inode);
            }
        }
    }
}
