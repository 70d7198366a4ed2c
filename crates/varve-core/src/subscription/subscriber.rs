//! One client's subscription to one file: which changes it must confirm, and what its notices say.

use std::time::Duration;

use varve_proto::{ClientId, InodeId, MinSize, Notice, SUBSCRIPTION_TERM, ShardMessage};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use crate::ConnectionId;
use crate::context::Context;
use crate::recall::{get_serving_time, is_holder_alive};

fn get_open_lease_term(context: &Context) -> Duration {
    context.database.namespace.holds.get_term()
}

#[derive(Clone, Copy)]
struct SentNotice {
    tag: u64,
    connection: ConnectionId,
    min_size: Option<MinSize>,
}

/// The part that only the subscribers of a changed file have.
#[derive(Default)]
struct Changes {
    /// That of the latest publication, until the subscriber has confirmed it.
    required_tag: Option<u64>,
    /// That of the latest publication that may not be a write, until the subscriber has confirmed it.
    refresh_tag: Option<u64>,
    /// Covers the publications since that one.
    min_size: Option<MinSize>,
    /// The subscriber has no pages and at least this size, in the epoch of `min_size`.
    confirmed_size: Option<u64>,
    /// While there is a `required_tag`: since when the subscriber has confirmed nothing.
    wait_start: Duration,
    unconfirmed_notice: Option<SentNotice>,
}

#[derive(Default)]
pub(super) struct Subscriber {
    pub(super) sequence: u64,
    /// That of the latest `FileHold::Claim`.
    pub(super) claim_sequence: u64,
    pub(super) expiry: Duration,
    changes: Option<Box<Changes>>,
}

impl Subscriber {
    /// A subscriber renews within `SUBSCRIPTION_TERM`, and may become unresponsive just before it would.
    pub(super) fn renew_subscription(&mut self, context: &Context, sequence: u64) {
        self.sequence = self.sequence.max(sequence);
        self.expiry = get_serving_time(context) + SUBSCRIPTION_TERM + get_open_lease_term(context);
        self.changes.iter_mut().for_each(|changes| changes.confirmed_size = None);
    }

    /// Returns false if the publication `tag` changes nothing that the subscriber has.
    pub(super) fn require_confirmation(
        &mut self,
        context: &Context,
        tag: u64,
        min_size: Option<MinSize>,
    ) -> bool {
        let changes = self.changes.get_or_insert_default();
        match (&mut changes.min_size, min_size) {
            (Some(known), Some(MinSize { epoch, size })) if known.epoch == epoch => {
                if Some(size) <= changes.confirmed_size {
                    record_mark("notice_omitted");
                    return false;
                }
                known.size = known.size.max(size);
            }
            _ => {
                changes.min_size = min_size;
                (changes.refresh_tag, changes.confirmed_size) = (Some(tag), None);
            }
        }
        if changes.required_tag.replace(tag).is_none() {
            changes.wait_start = get_serving_time(context);
        }
        true
    }

    /// Returns false once `holder` has left a notice unconfirmed for the open lease term, or has sent
    /// nothing for that long. The latter covers all its files, so a dead node costs one term.
    pub(super) fn is_awaited(&self, context: &Context, holder: ClientId) -> bool {
        let is_in_time = |changes: &Changes| {
            get_serving_time(context) < changes.wait_start + get_open_lease_term(context)
        };
        is_holder_alive(context, holder) && self.changes.as_deref().is_some_and(is_in_time)
    }

    pub(super) fn send_due_notice(
        &mut self,
        context: &mut Context,
        (inode, holder): (InodeId, ClientId),
    ) {
        if let Some(changes) = &mut self.changes
            && let Some(tag) = changes.required_tag
            && let Some(connection) = context.leases.find_connection(holder)
            && changes.unconfirmed_notice.is_none_or(|notice| notice.connection != connection)
        {
            // A truncation may have followed, whose publication has not arrived yet.
            let inode_value = context.database.namespace.get_inode_by_id(inode).ok();
            let epoch = inode_value.and_then(|it| it.get_data()).map(|data| data.fencing.epoch);
            let min_size = changes.min_size.filter(|_| changes.refresh_tag.is_none());
            let min_size = min_size.filter(|it| Some(it.epoch) == epoch);
            changes.unconfirmed_notice = Some(SentNotice { tag, connection, min_size });
            let message = ShardMessage::Notice(Notice::FileChanged { inode, tag, min_size });
            context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
        }
    }

    /// Handles `Query::ConfirmChange`. Returns false unless `tag` is that of the latest notice.
    pub(super) fn confirm_notice(
        &mut self,
        context: &Context,
        tag: u64,
        size_only_sequence: Option<u64>,
    ) -> bool {
        let Some(changes) = &mut self.changes else { return false };
        let Some(notice) = changes.unconfirmed_notice.take_if(|it| it.tag == tag) else {
            return false;
        };
        if changes.refresh_tag.is_none() && size_only_sequence > Some(self.sequence) {
            changes.confirmed_size = notice.min_size.map(|it| it.size);
        }
        changes.required_tag.take_if(|required_tag| *required_tag == tag);
        changes.refresh_tag.take_if(|refresh_tag| *refresh_tag <= tag);
        changes.wait_start = get_serving_time(context);
        true
    }
}
