//! The mounts that have a file open, and the writes that wait until their kernels have the change.
//!
//! A subscription has one unconfirmed notice at a time, and the next covers all changes since. Times
//! are serving times, which stop while this shard cannot read its clients.

mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use varve_proto::limits::add_drift_margin;
use varve_proto::{ClientId, InodeId, Notice, QueryOutput, SUBSCRIPTION_TERM, ShardMessage};
use varve_txn::{SendPolicy, WaiterId};

pub(crate) use self::log::SubscriptionLog;
use crate::ConnectionId;
use crate::context::Context;
use crate::query::Origin;
use crate::recall::{MIN_TIMER_DELAY, compute_report_deadline, get_serving_time, is_holder_alive};
use crate::task::Task;

/// For this long after `QueryOutput::PublicationPending`, the publisher may continue its wait.
const PENDING_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);

fn get_open_lease_term(context: &Context) -> Duration {
    context.database.namespace.holds.get_term()
}

/// A subscriber renews within `SUBSCRIPTION_TERM`, and may become unresponsive just before it would.
fn compute_expiry(context: &Context) -> Duration {
    get_serving_time(context) + SUBSCRIPTION_TERM + get_open_lease_term(context)
}

#[derive(Default)]
struct Subscription {
    sequence: u64,
    expiry: Duration,
    /// That of the latest publication, until the subscriber has confirmed it.
    required_tag: Option<u64>,
    /// While there is a `required_tag`: since when the subscriber has confirmed nothing.
    wait_start: Duration,
    /// The tag and the connection of the unconfirmed notice.
    notice: Option<(u64, ConnectionId)>,
}

impl Subscription {
    fn require_confirmation(&mut self, context: &Context, tag: u64) {
        if self.required_tag.replace(tag).is_none() {
            self.wait_start = get_serving_time(context);
        }
    }

    /// Returns false once `holder` has left a notice unconfirmed for the open lease term, or has sent
    /// nothing for that long. The latter covers all its files, so a dead node costs one term.
    fn is_awaited(&self, context: &Context, holder: ClientId) -> bool {
        is_holder_alive(context, holder)
            && get_serving_time(context) < self.wait_start + get_open_lease_term(context)
    }

    fn send_due_notice(&mut self, context: &mut Context, (inode, holder): (InodeId, ClientId)) {
        if let Some(tag) = self.required_tag
            && let Some(connection) = context.leases.find_connection(holder)
            && self.notice.is_none_or(|(_, used_connection)| used_connection != connection)
        {
            self.notice = Some((tag, connection));
            let message = ShardMessage::Notice(Notice::FileChanged { inode, tag });
            context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
        }
    }
}

struct Publication {
    /// `None` between `QueryOutput::PublicationPending` and the next query.
    origin: Option<Origin>,
    publisher: ClientId,
    pending_holders: BTreeSet<ClientId>,
    deadline: Duration,
    timer: Option<WaiterId>,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    subscriptions: BTreeMap<InodeId, BTreeMap<ClientId, Subscription>>,
    /// By file and tag.
    publications: BTreeMap<(InodeId, u64), Publication>,
    next_sweep_time: Duration,
}

impl Subscriptions {
    /// Returns the subscriptions of the shard's earlier incarnations.
    pub(crate) fn restore_from_log(context: &Context) -> Self {
        let mut restored = Self::default();
        for (inode, holder) in context.subscription_log.list_subscriptions() {
            let subscription =
                Subscription { expiry: compute_expiry(context), ..Default::default() };
            restored.subscriptions.entry(inode).or_default().insert(holder, subscription);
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
        let mut new_inodes = Vec::new();
        for &inode in inodes {
            let subscription = self.subscriptions.entry(inode).or_default().entry(holder);
            let subscription = subscription.or_insert_with(|| {
                new_inodes.push(inode);
                // `holder` may have had a subscription that a recovery has discarded.
                let mut subscription = Subscription::default();
                for (key, publication) in
                    self.publications.range_mut((inode, 0)..=(inode, u64::MAX))
                {
                    if publication.publisher != holder {
                        publication.pending_holders.insert(holder);
                        subscription.require_confirmation(context, key.1);
                    }
                }
                subscription
            });
            subscription.sequence = subscription.sequence.max(sequence);
            subscription.expiry = compute_expiry(context);
            subscription.send_due_notice(context, (inode, holder));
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
            let Some(holders) = self.subscriptions.get_mut(&inode) else { continue };
            if holders.get(&holder).is_some_and(|it| it.sequence < sequence) {
                holders.remove(&holder);
                if holders.is_empty() {
                    self.subscriptions.remove(&inode);
                }
                removed_inodes.push(inode);
                self.end_waits(context, (inode, holder), u64::MAX);
            }
        }
        context.subscription_log.append_record(&mut context.outbox, holder, removed_inodes, false);
    }

    /// Answers `Query::PublishChange`. A `pending_tag` of an earlier leader can match only a later
    /// publication of the same client, which covers its change too.
    pub(crate) fn publish_change(
        &mut self,
        context: &mut Context,
        origin: Origin,
        (inode, publisher): (InodeId, ClientId),
        pending_tag: Option<u64>,
    ) {
        let deadline = compute_report_deadline(context);
        if let Some(tag) = pending_tag
            && let Some(publication) = self.publications.get_mut(&(inode, tag))
            && publication.publisher == publisher
            && publication.origin.is_none()
        {
            (publication.origin, publication.deadline) = (Some(origin), deadline);
            return self.resume_publication(context, (inode, tag));
        }
        let tag = context.tasks.allocate_id().0;
        let mut pending_holders = BTreeSet::new();
        for (&holder, subscription) in self.subscriptions.get_mut(&inode).into_iter().flatten() {
            if holder != publisher {
                subscription.require_confirmation(context, tag);
                subscription.send_due_notice(context, (inode, holder));
                pending_holders.insert(holder);
            }
        }
        let origin = Some(origin);
        let publication = Publication { origin, publisher, pending_holders, deadline, timer: None };
        self.publications.insert((inode, tag), publication);
        self.resume_publication(context, (inode, tag));
    }

    pub(crate) fn confirm_change(
        &mut self,
        context: &mut Context,
        (inode, holder): (InodeId, ClientId),
        tag: u64,
    ) {
        if let Some(subscription) =
            self.subscriptions.get_mut(&inode).and_then(|it| it.get_mut(&holder))
            && subscription.notice.take_if(|(sent_tag, _)| *sent_tag == tag).is_some()
        {
            subscription.required_tag.take_if(|required_tag| *required_tag == tag);
            subscription.wait_start = get_serving_time(context);
            subscription.send_due_notice(context, (inode, holder));
            self.end_waits(context, (inode, holder), tag);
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
        let holders = self.subscriptions.get(&inode);
        publication.pending_holders.retain(|holder| {
            holders.and_then(|it| it.get(holder)).is_some_and(|it| it.is_awaited(context, *holder))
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
        self.subscriptions.get(&inode).is_some_and(|it| it.keys().any(|holder| *holder != writer))
    }

    pub(crate) fn remove_expired(&mut self, context: &mut Context) {
        let now = get_serving_time(context);
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SUBSCRIPTION_TERM / 4;
        let mut expired_inodes = BTreeMap::<_, Vec<_>>::new();
        for (&inode, holders) in &self.subscriptions {
            for (&holder, _) in holders.iter().filter(|(_, it)| now >= it.expiry) {
                expired_inodes.entry(holder).or_default().push(inode);
            }
        }
        for (holder, inodes) in expired_inodes {
            self.remove_subscriptions(context, holder, u64::MAX, &inodes);
        }
    }
}
