//! The mounts that have a file open, and the writes that wait until their kernels have the change.
//!
//! A subscription has one unconfirmed notice at a time, and the next covers all changes since. Times
//! are serving times, which stop while this shard cannot read its clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use varve_proto::limits::add_drift_margin;
use varve_proto::{ClientId, InodeId, Notice, QueryOutput, SUBSCRIPTION_TERM, ShardMessage};
use varve_txn::{SendPolicy, WaiterId};

use crate::ConnectionId;
use crate::context::Context;
use crate::query::Origin;
use crate::recall::{MIN_TIMER_DELAY, compute_report_deadline, get_serving_time};
use crate::task::Task;

#[derive(Default)]
struct Subscription {
    sequence: u64,
    expiry: Duration,
    /// That of the latest publication, until the subscriber has confirmed it.
    required_tag: Option<u64>,
    /// The tag and the connection of the unconfirmed notice.
    notice: Option<(u64, ConnectionId)>,
}

impl Subscription {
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
    origin: Origin,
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
    /// For each subscriber that is not unresponsive, the time until which its last message excuses it.
    contact_deadlines: BTreeMap<ClientId, Duration>,
    next_sweep_time: Duration,
}

impl Subscriptions {
    pub(crate) fn add_subscriptions(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        sequence: u64,
        inodes: &[InodeId],
    ) {
        self.contact_deadlines.insert(holder, compute_report_deadline(context));
        for &inode in inodes {
            let subscription = self.subscriptions.entry(inode).or_default().entry(holder);
            let subscription = subscription.or_insert_with(|| {
                // `holder` may have subscribed at the shard's previous leader.
                let mut required_tag = None;
                for (key, publication) in
                    self.publications.range_mut((inode, 0)..=(inode, u64::MAX))
                {
                    if publication.publisher != holder {
                        publication.pending_holders.insert(holder);
                        required_tag = Some(key.1);
                    }
                }
                Subscription { required_tag, ..Subscription::default() }
            });
            subscription.sequence = subscription.sequence.max(sequence);
            subscription.expiry = get_serving_time(context) + SUBSCRIPTION_TERM;
            subscription.send_due_notice(context, (inode, holder));
        }
    }

    pub(crate) fn remove_subscriptions(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        sequence: u64,
        inodes: &[InodeId],
    ) {
        for &inode in inodes {
            let Some(holders) = self.subscriptions.get_mut(&inode) else { continue };
            if holders.get(&holder).is_some_and(|it| it.sequence < sequence) {
                holders.remove(&holder);
                if holders.is_empty() {
                    self.subscriptions.remove(&inode);
                }
                self.end_waits(context, (inode, holder), u64::MAX);
            }
        }
    }

    pub(crate) fn publish_change(
        &mut self,
        context: &mut Context,
        origin: Origin,
        inode: InodeId,
        publisher: ClientId,
    ) {
        let tag = context.tasks.allocate_id().0;
        let mut pending_holders = BTreeSet::new();
        for (&holder, subscription) in self.subscriptions.get_mut(&inode).into_iter().flatten() {
            if holder != publisher {
                subscription.required_tag = Some(tag);
                subscription.send_due_notice(context, (inode, holder));
                pending_holders.insert(holder);
            }
        }
        let deadline = compute_report_deadline(context);
        let publication = Publication { origin, publisher, pending_holders, deadline, timer: None };
        self.publications.insert((inode, tag), publication);
        self.resume_publication(context, (inode, tag));
    }

    pub(crate) fn confirm_change(
        &mut self,
        context: &mut Context,
        (inode, holder): (InodeId, ClientId),
        tag: Option<u64>,
    ) {
        self.contact_deadlines.insert(holder, compute_report_deadline(context));
        if let Some(subscription) =
            self.subscriptions.get_mut(&inode).and_then(|it| it.get_mut(&holder))
            && let Some((tag, _)) =
                subscription.notice.take_if(|(sent_tag, _)| Some(*sent_tag) == tag)
        {
            subscription.required_tag.take_if(|required_tag| *required_tag == tag);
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
        let now = get_serving_time(context);
        // Until then, the subscribers of the previous leader may not have subscribed again.
        let grace_end = add_drift_margin(context.settings.lease_term);
        let mut wake_time = (now < grace_end).then_some(grace_end);
        publication.pending_holders.retain(|holder| {
            let deadline =
                self.contact_deadlines.get(holder).map(|it| publication.deadline.max(*it));
            let Some(deadline) = deadline.filter(|deadline| now < *deadline) else {
                self.contact_deadlines.remove(holder);
                return false;
            };
            wake_time = Some(wake_time.map_or(deadline, |time| time.min(deadline)));
            true
        });
        if let Some(wake_time) = wake_time {
            let wake_time = context.now.monotonic + (wake_time - now).max(MIN_TIMER_DELAY);
            publication.timer =
                Some(context.tasks.suspend_task(Task::Publication(inode, tag), wake_time));
            self.publications.insert((inode, tag), publication);
            return;
        }
        let has_subscribers = self.has_subscribers(inode, publication.publisher);
        let output = QueryOutput::Published { has_subscribers };
        publication.origin.send_response(context, Ok(output), SendPolicy::Immediate);
    }

    /// Returns whether a client other than `writer` subscribes to `inode`.
    pub(crate) fn has_subscribers(&self, inode: InodeId, writer: ClientId) -> bool {
        self.subscriptions.get(&inode).is_some_and(|it| it.keys().any(|holder| *holder != writer))
    }

    pub(crate) fn remove_expired(&mut self, context: &Context) {
        let now = get_serving_time(context);
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + SUBSCRIPTION_TERM / 4;
        self.contact_deadlines.retain(|_, deadline| now < *deadline + SUBSCRIPTION_TERM);
        self.subscriptions.retain(|_, holders| {
            holders.retain(|_, subscription| now < subscription.expiry);
            !holders.is_empty()
        });
    }
}
