//! The life cycle of one call: start, dispatch, completion and removal.
//!
//! A call's index is its tag. The call stays in the table until its future is gone and no queue or
//! connection refers to it, so a late reply never reaches another call.

use std::ops::Deref;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use varve_proto::limits::{MAX_GROUP_COUNT, MAX_NAME_BYTES, MAX_PATH_BYTES, MAX_XATTR_VALUE_BYTES};
use varve_proto::{
    Change, ChangeReply, ClientMessage, Credentials, Errno, InodeId, MonotonicTime, Name, NewFile,
    Query, QueryOutput, RequestId, ServerId, ServerSet, XattrChange,
};

use super::{Engine, Phase, State};
use crate::{Cause, Error};

/// Silence after which a read of the root is also sent to the other replica.
const HEDGE_DELAY: Duration = Duration::from_millis(20);

/// What a call asks for.
pub(crate) enum Work {
    /// The engine assigns `id` at the first transmission, and releases it with the call.
    Change {
        change: Change,
        id: Option<RequestId>,
    },
    /// A change under an ID that the caller owns.
    Submit {
        change: Change,
        id: RequestId,
    },
    Query(Query),
    /// `GetStatus` that fails as soon as a connection attempt does.
    Probe(ServerId),
    /// Reserves an ID for the caller.
    Prepare(ServerId),
    Acknowledge {
        server: ServerId,
        id: RequestId,
    },
}

pub(crate) enum Answer {
    Changed(ChangeReply),
    Output(QueryOutput),
    Prepared(RequestId),
    Acknowledged,
}

pub(super) enum Progress {
    Waiting(Option<Waker>),
    Finished(Result<Answer, Error>),
    /// The future is gone.
    Detached,
}

pub(super) struct Call {
    pub(super) work: Work,
    pub(super) credentials: Arc<Credentials>,
    pub(super) progress: Progress,
    pub(super) deadline: MonotonicTime,
    /// The servers that can answer.
    pub(super) servers: ServerSet,
    pub(super) queued_on: ServerSet,
    /// The servers whose current connection carries an unanswered copy.
    pub(super) sent_on: ServerSet,
    /// When the latest copy was sent.
    pub(super) send_time: MonotonicTime,
    /// While `sent_on` is not empty: when a responsive server is no longer expected to answer.
    pub(super) reply_deadline: MonotonicTime,
    /// A connection ended with an unanswered copy.
    pub(super) has_lost_copy: bool,
    /// When to send a copy to each server that has none.
    pub(super) retry_time: MonotonicTime,
    /// The call is in `State::lease_calls`.
    pub(super) requests_lease: bool,
    /// With `requests_lease`: the send time of the oldest unanswered copy, unless its grant is void.
    pub(super) grant_time: Option<MonotonicTime>,
    pub(super) refusals: Option<Refusals>,
}

#[derive(Clone, Copy)]
pub(super) struct Refusals {
    pub(super) first_time: MonotonicTime,
    pub(super) count: u32,
    /// The server that the latest refusal named.
    pub(super) blocker: ServerId,
}

impl Work {
    #[inline]
    fn get_servers(&self) -> ServerSet {
        match self {
            Self::Change { change, .. } | Self::Submit { change, .. } => {
                change.get_coordinator().into()
            }
            Self::Query(query) => query.get_servers(),
            Self::Probe(server) | Self::Prepare(server) | Self::Acknowledge { server, .. } => {
                (*server).into()
            }
        }
    }

    /// Refuses arguments of unbounded size, so that every message fits in a frame.
    #[inline]
    fn check_sizes(&self) -> Result<(), Errno> {
        let check_size = |bytes: &[u8], limit, errno| match bytes.len() <= limit {
            true => Ok(()),
            false => Err(errno),
        };
        match self {
            Self::Change { change, .. } | Self::Submit { change, .. } => match change {
                Change::Create { file: NewFile::Symlink { target }, .. } => {
                    check_size(target, MAX_PATH_BYTES, Errno::ENAMETOOLONG)
                }
                Change::ChangeXattr { name, change, .. } => {
                    check_size(name, MAX_NAME_BYTES, Errno::ERANGE)?;
                    match change {
                        XattrChange::Set(value)
                        | XattrChange::Create(value)
                        | XattrChange::Replace(value) => {
                            check_size(value, MAX_XATTR_VALUE_BYTES, Errno::E2BIG)
                        }
                        XattrChange::Remove => Ok(()),
                    }
                }
                _ => Ok(()),
            },
            Self::Query(Query::GetXattr { name, .. }) => {
                check_size(name, MAX_NAME_BYTES, Errno::ERANGE)
            }
            _ => Ok(()),
        }
    }

    /// Returns the directory and the name of the entry that the reply can grant.
    #[inline]
    pub(super) fn get_grantable_entry(&self) -> Option<(InodeId, &Name)> {
        match self {
            Self::Query(Query::Lookup { parent, name, requests_lease: true, .. })
            | Self::Change { change: Change::Mkdir { parent, name, .. }, .. }
            | Self::Submit { change: Change::Mkdir { parent, name, .. }, .. } => {
                Some((parent.inode, name))
            }
            _ => None,
        }
    }
}

impl Call {
    #[inline]
    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.progress, Progress::Waiting(_))
    }

    /// Returns when the call is next checked for a timeout.
    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        if self.sent_on.is_empty() { self.deadline } else { self.deadline.min(self.reply_deadline) }
    }

    /// Returns whether some copy of a change may have been applied, or may still be.
    pub(super) fn is_outcome_unknown(&self) -> bool {
        let has_unanswered_copy = self.has_lost_copy || !self.sent_on.is_empty();
        match self.work {
            Work::Change { .. } => has_unanswered_copy,
            // Only a refusal shows that no earlier submission was applied.
            Work::Submit { .. } => has_unanswered_copy || self.refusals.is_none(),
            _ => false,
        }
    }
}

/// The future of a started call. Dropping it ends the retries.
pub(crate) struct PendingCall<E: Deref<Target = Engine>> {
    engine: E,
    /// `None` once the result was returned.
    index: Option<usize>,
}

impl<E: Deref<Target = Engine>> PendingCall<E> {
    #[inline]
    pub(crate) fn start_call(
        engine: E,
        work: Work,
        credentials: &Arc<Credentials>,
        deadline: MonotonicTime,
    ) -> Result<Self, Error> {
        work.check_sizes()?;
        let servers = work.get_servers();
        if servers.is_empty() || credentials.groups.len() > MAX_GROUP_COUNT {
            return Err(Errno::EINVAL.into());
        }
        let call = Call {
            work,
            credentials: credentials.clone(),
            progress: Progress::Waiting(None),
            deadline,
            servers,
            queued_on: ServerSet::EMPTY,
            sent_on: ServerSet::EMPTY,
            send_time: MonotonicTime::default(),
            reply_deadline: MonotonicTime::NEVER,
            has_lost_copy: false,
            retry_time: MonotonicTime::NEVER,
            requests_lease: false,
            grant_time: None,
            refusals: None,
        };
        let index = engine.update_state(|state| state.insert_call(call, || engine.get_time()));
        Ok(Self { engine, index: Some(index) })
    }
}

impl<E: Deref<Target = Engine> + Unpin> Future for PendingCall<E> {
    type Output = Result<Answer, Error>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let index = self.index.expect("a finished call is not polled");
        let mut state = self.engine.state.lock();
        let progress = &mut state.calls[index].progress;
        if let Progress::Waiting(waker) = progress {
            if !waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                let previous = waker.replace(context.waker().clone());
                // Dropping a waker may drop a task, and with it other calls.
                drop(state);
                drop(previous);
            }
            return Poll::Pending;
        }
        let Progress::Finished(result) = std::mem::replace(progress, Progress::Detached) else {
            unreachable!("only the future detaches its call")
        };
        state.remove_if_unreferenced(index);
        drop(state);
        self.index = None;
        Poll::Ready(result)
    }
}

impl<E: Deref<Target = Engine>> Drop for PendingCall<E> {
    #[inline]
    fn drop(&mut self) {
        if let Some(index) = self.index {
            self.engine.update_state(|state| state.abandon_call(index, self.engine.get_time()));
        }
    }
}

impl State {
    /// `get_time` is lazy because a call to a connected server needs no clock reading.
    #[inline]
    fn insert_call(&mut self, call: Call, get_time: impl Fn() -> MonotonicTime) -> usize {
        let (servers, deadline) = (call.servers, call.deadline);
        let index = self.calls.insert(call);
        let call = &mut self.calls[index];
        if let Some((directory, name)) = call.work.get_grantable_entry()
            && (matches!(call.work, Work::Query(_)) || self.cache.is_mkdir_grant_useful())
        {
            self.lease_calls.insert((directory, name.get_hash(), index));
            call.requests_lease = true;
        }
        if self.phase != Phase::Running || self.failed_servers.contains_all(servers) {
            self.fail_call(index);
            return index;
        }
        self.schedule_call_deadline(deadline);
        let mut server = servers.get_first().expect("the set is not empty");
        if servers.len() > 1 {
            let responsive = servers.iter().filter(|&server| !self.is_suspect(server));
            server = responsive.max_by_key(|&id| id == self.preferred_replica).unwrap_or(server);
            self.set_retry_time(index, get_time() + HEDGE_DELAY);
        }
        self.queue_call(index, server, get_time);
        index
    }

    #[inline]
    fn queue_call(&mut self, index: usize, server: ServerId, get_time: impl Fn() -> MonotonicTime) {
        self.calls[index].queued_on.insert(server);
        self.get_server_mut(server).queue.push_back(index);
        self.request_paced_output(server, get_time);
    }

    /// Queues a copy for each server that can answer and has none.
    pub(super) fn resend_call(&mut self, index: usize, now: MonotonicTime) {
        let call = &mut self.calls[index];
        call.retry_time = MonotonicTime::NEVER;
        for server in (call.servers - call.queued_on - call.sent_on).iter() {
            self.queue_call(index, server, || now);
        }
    }

    /// Delivers `result`, unless the call has one already or was abandoned.
    #[inline]
    pub(super) fn finish_call(
        &mut self,
        index: usize,
        result: Result<Answer, Error>,
        now: MonotonicTime,
    ) {
        if self.calls[index].is_waiting() {
            self.set_result(index, result);
        } else {
            self.discard_result(index, result, now);
        }
    }

    #[inline]
    pub(super) fn set_result(&mut self, index: usize, result: Result<Answer, Error>) {
        let progress = &mut self.calls[index].progress;
        if let Progress::Waiting(Some(waker)) =
            std::mem::replace(progress, Progress::Finished(result))
        {
            self.due_wakers.push(waker);
        }
    }

    /// Ends a waiting call that has no final answer, naming the server that blocks it.
    pub(super) fn fail_call(&mut self, index: usize) {
        let call = &self.calls[index];
        let coordinator = call.servers.get_first().expect("the set is not empty");
        let is_responsive = call.servers.iter().any(|server| !self.is_suspect(server));
        let (server, cause) = match call.refusals {
            _ if self.phase != Phase::Running => (coordinator, Cause::Closed),
            Some(Refusals { blocker, .. }) if is_responsive => {
                (blocker, self.get_connection_failure(blocker).unwrap_or(Cause::Unavailable))
            }
            _ => (coordinator, self.get_connection_failure(coordinator).unwrap_or(Cause::Timeout)),
        };
        let error = match call.is_outcome_unknown() {
            true => Error::OutcomeUnknown { server, cause },
            false => Error::NotApplied { server, cause },
        };
        self.set_result(index, Err(error));
    }

    /// Returns the call's waker, so that it is dropped outside the mutex.
    fn abandon_call(&mut self, index: usize, now: MonotonicTime) -> Option<Waker> {
        match std::mem::replace(&mut self.calls[index].progress, Progress::Detached) {
            Progress::Finished(result) => {
                self.discard_result(index, result, now);
                None
            }
            Progress::Waiting(waker) => {
                self.remove_if_unreferenced(index);
                waker
            }
            Progress::Detached => unreachable!("only the future detaches its call"),
        }
    }

    /// Releases what a result that nobody receives holds on a server.
    fn discard_result(&mut self, index: usize, result: Result<Answer, Error>, now: MonotonicTime) {
        match (result, &self.calls[index].work) {
            (Ok(Answer::Output(QueryOutput::Listing(listing))), _)
                if self.phase == Phase::Running =>
            {
                for listing in listing.listings {
                    if !ServerSet::from(listing.server).is_empty() {
                        let message = ClientMessage::CloseListing { listing };
                        self.queue_message(listing.server, &message, now);
                    }
                }
            }
            (Ok(Answer::Prepared(id)), &Work::Prepare(server)) => {
                self.get_server_mut(server).sessions.release_prepared_id(id);
            }
            _ => {}
        }
        self.remove_if_unreferenced(index);
    }

    #[inline]
    pub(super) fn remove_if_unreferenced(&mut self, index: usize) {
        let call = &self.calls[index];
        let is_referenced = !(call.queued_on | call.sent_on).is_empty();
        if is_referenced || !matches!(call.progress, Progress::Detached) {
            return;
        }
        if let (Work::Change { id: Some(id), .. }, Some(server)) =
            (&call.work, call.servers.get_first())
        {
            self.servers[server.to_index()].sessions.release_id(*id);
        }
        if call.requests_lease
            && let Some((directory, name)) = call.work.get_grantable_entry()
        {
            self.lease_calls.remove(&(directory, name.get_hash(), index));
        }
        self.calls.remove(index);
    }

    pub(super) fn find_waiting_calls(&self, is_selected: impl Fn(&Call) -> bool) -> Vec<usize> {
        let calls = self.calls.iter().filter(|(_, call)| call.is_waiting() && is_selected(call));
        calls.map(|(index, _)| index).collect()
    }
}
