//! Assigns the engine's connections, one per shard, to the sockets of the shards' leaders.
//!
//! Leaders are learned from refused channels. A server that is dead or paused refuses nothing, so
//! while the engine suspects a shard, the router asks other servers who leads it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::AbortHandle;
use varve_net::ServerTable;
use varve_proto::{HostId, LeaderHint, MonotonicTime, ServerId, ServerSet};

use super::socket::{Command, Notification, SocketId, SocketTask};
use crate::engine::{ConnectionId, Disconnection, Engine};

/// Interval between queries during the first `FAILOVER_TIME` after a shard becomes suspect.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
const FAILOVER_TIME: Duration = Duration::from_secs(5);
/// Applies after that, and in a cluster that is not known to be replicated.
const SLOW_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a failed attempt waits for the reply to a query before the engine learns of it.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The queries of one `FAILOVER_TIME`.
const QUERY_BURST_COUNT: u32 = 50;

/// A token bucket that refills once per `SLOW_QUERY_INTERVAL`. Under overload, shards become suspect
/// again and again, and unlimited queries would add to the load.
#[derive(Default)]
struct QueryBudget {
    full_time: MonotonicTime,
}

impl QueryBudget {
    /// Without a token, returns when there is one.
    fn take_token(&mut self, now: MonotonicTime) -> Result<(), MonotonicTime> {
        let delay = self.full_time - (now + SLOW_QUERY_INTERVAL * QUERY_BURST_COUNT);
        if !delay.is_zero() {
            return Err(now + delay);
        }
        self.full_time = self.full_time.max(now) + SLOW_QUERY_INTERVAL;
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SocketState {
    Connecting,
    Handshaking,
    Established,
}

struct Socket {
    number: u64,
    state: SocketState,
    has_unanswered_query: bool,
    commands: UnboundedSender<Command>,
    task: AbortHandle,
}

impl Socket {
    fn send_command(&self, command: Command) {
        // If the task has ended, its `Ended` notification is queued.
        let _ = self.commands.send(command);
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.task.abort();
    }
}

enum ChannelState {
    /// The engine has sent nothing yet, so the channel can move to another server unnoticed.
    Opening,
    Open,
    /// The attempt has failed, but the reply to a query may redirect it.
    Failed {
        cause: Disconnection,
        deadline: MonotonicTime,
    },
}

struct Channel {
    id: ConnectionId,
    host: HostId,
    state: ChannelState,
}

pub(super) struct Router {
    engine: Arc<Engine>,
    servers: Arc<ServerTable>,
    /// Only hints that a server has given.
    leaders: BTreeMap<ServerId, LeaderHint>,
    channels: BTreeMap<ServerId, Channel>,
    sockets: BTreeMap<HostId, Socket>,
    socket_count: u64,
    notification_sender: UnboundedSender<(SocketId, Notification)>,
    notifications: UnboundedReceiver<(SocketId, Notification)>,
    suspect_shards: ServerSet,
    /// When a shard last became suspect.
    suspicion_time: MonotonicTime,
    next_query_time: MonotonicTime,
    query_budget: QueryBudget,
    random: fastrand::Rng,
}

impl Router {
    pub(super) fn new(engine: Arc<Engine>, servers: Arc<ServerTable>) -> Self {
        let (notification_sender, notifications) = unbounded_channel();
        Self {
            random: fastrand::Rng::with_seed(engine.get_config().seed),
            engine,
            servers,
            leaders: BTreeMap::new(),
            channels: BTreeMap::new(),
            sockets: BTreeMap::new(),
            socket_count: 0,
            notification_sender,
            notifications,
            suspect_shards: ServerSet::EMPTY,
            suspicion_time: MonotonicTime::default(),
            next_query_time: MonotonicTime::NEVER,
            query_budget: QueryBudget::default(),
        }
    }

    fn is_replicated(&self) -> bool {
        self.servers.get_file_config().replica_count > 1 || !self.leaders.is_empty()
    }

    fn get_leader(&self, shard: ServerId) -> HostId {
        match self.leaders.get(&shard) {
            Some(hint) => hint.host,
            None => self.servers.get_file_config().get_first_leader(shard),
        }
    }

    fn get_or_open_socket(&mut self, host: HostId) -> &mut Socket {
        self.sockets.entry(host).or_insert_with(|| {
            self.socket_count += 1;
            let (commands, receiver) = unbounded_channel();
            let task = SocketTask {
                id: SocketId { host, number: self.socket_count },
                engine: self.engine.clone(),
                commands: receiver,
                notifications: self.notification_sender.clone(),
            };
            Socket {
                number: self.socket_count,
                state: SocketState::Connecting,
                has_unanswered_query: false,
                commands,
                task: tokio::spawn(task.run_socket(self.servers.clone())).abort_handle(),
            }
        })
    }

    pub(super) fn open_channel(&mut self, id: ConnectionId) {
        self.remove_channel(id.server);
        let host = self.get_leader(id.server);
        self.channels.insert(id.server, Channel { id, host, state: ChannelState::Opening });
        let socket = self.get_or_open_socket(host);
        socket.send_command(Command::Open(id));
        if socket.state == SocketState::Handshaking {
            self.engine.handle_accepted(id);
        }
    }

    /// Closes the channel to `shard`, and its socket unless another channel uses that.
    pub(super) fn remove_channel(&mut self, shard: ServerId) {
        let Some(Channel { id, host, .. }) = self.channels.remove(&shard) else { return };
        if self.list_channels(host).is_empty() {
            self.sockets.remove(&host);
        } else if let Some(socket) = self.sockets.get(&host) {
            socket.send_command(Command::Close(id));
        }
    }

    /// Returns the channels that use the socket to `host`.
    fn list_channels(&self, host: HostId) -> Vec<ConnectionId> {
        let channels = self.channels.values().filter(|channel| {
            channel.host == host && !matches!(channel.state, ChannelState::Failed { .. })
        });
        channels.map(|channel| channel.id).collect()
    }

    fn find_channel(&mut self, id: ConnectionId, host: HostId) -> Option<&mut Channel> {
        self.channels.get_mut(&id.server).filter(|channel| channel.id == id && channel.host == host)
    }

    pub(super) fn poll_notifications(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some((id, notification))) = self.notifications.poll_recv(context) {
            self.handle_notification(id, notification);
        }
    }

    fn handle_notification(&mut self, sender: SocketId, notification: Notification) {
        let host = sender.host;
        let socket = self.sockets.get_mut(&host).filter(|socket| socket.number == sender.number);
        let Some(socket) = socket else { return };
        match notification {
            Notification::Accepted => {
                socket.state = SocketState::Handshaking;
                self.list_channels(host).into_iter().for_each(|id| self.engine.handle_accepted(id));
            }
            Notification::Established => socket.state = SocketState::Established,
            Notification::Opened(id, send_waker) => {
                if let Some(channel) = self.find_channel(id, host) {
                    channel.state = ChannelState::Open;
                    self.engine.handle_connected(id, send_waker);
                    self.sockets[&host].send_command(Command::StartSending(id));
                }
            }
            Notification::Closed(id, hint) => {
                if let Some(hint) = hint {
                    self.record_leader(id.server, hint);
                }
                if self.find_channel(id, host).is_some() {
                    self.channels.remove(&id.server);
                    let reason = format!("metadata server {host} does not serve the shard now");
                    self.engine.handle_disconnected(id, Disconnection::Failed(reason.into()));
                }
            }
            Notification::Leaders(hints) => {
                socket.has_unanswered_query = false;
                for (shard, hint) in (0..=u8::MAX).map(ServerId).zip(hints) {
                    self.record_leader(shard, hint);
                }
                self.report_failed_attempts(MonotonicTime::NEVER);
            }
            Notification::Ended(cause) => self.handle_socket_end(host, &cause),
        }
    }

    fn handle_socket_end(&mut self, host: HostId, cause: &Disconnection) {
        self.sockets.remove(&host);
        let now = self.engine.get_time();
        let may_redirect = self.is_replicated() && matches!(cause, Disconnection::Failed(_));
        for id in self.list_channels(host) {
            match self.find_channel(id, host) {
                Some(Channel { state: state @ ChannelState::Opening, .. }) if may_redirect => {
                    let deadline = now + REDIRECT_TIMEOUT;
                    *state = ChannelState::Failed { cause: cause.clone(), deadline };
                }
                _ => {
                    self.channels.remove(&id.server);
                    self.engine.handle_disconnected(id, cause.clone());
                }
            }
        }
    }

    /// Adopts `hint` if it is newer, and moves the shard's channel off any other server.
    fn record_leader(&mut self, shard: ServerId, hint: LeaderHint) {
        if hint.epoch <= self.leaders.get(&shard).map_or(0, |known| known.epoch) {
            return;
        }
        self.leaders.insert(shard, hint);
        let Some(channel) = self.channels.get(&shard).filter(|channel| channel.host != hint.host)
        else {
            return;
        };
        let id = channel.id;
        if matches!(channel.state, ChannelState::Open) {
            self.remove_channel(shard);
            let reason = format!("the shard has moved to metadata server {}", hint.host);
            self.engine.handle_disconnected(id, Disconnection::Failed(reason.into()));
        } else {
            self.open_channel(id);
        }
    }

    /// Tells the engine of the failed attempts whose deadline is at or before `time`.
    fn report_failed_attempts(&mut self, time: MonotonicTime) {
        self.channels.retain(|_, channel| match &channel.state {
            ChannelState::Failed { cause, deadline } if *deadline <= time => {
                self.engine.handle_disconnected(channel.id, cause.clone());
                false
            }
            _ => true,
        });
    }

    /// Sends a query if one is due, and returns when to call this again.
    pub(super) fn handle_tick(&mut self) -> MonotonicTime {
        let now = self.engine.get_time();
        self.report_failed_attempts(now);
        let mut suspect_shards = self.engine.get_unreachable_servers();
        for (shard, channel) in &self.channels {
            if matches!(channel.state, ChannelState::Failed { .. }) {
                suspect_shards.insert(*shard);
            }
        }
        if !self.suspect_shards.contains_all(suspect_shards) {
            self.suspicion_time = now;
            let delay = if self.is_replicated() { Duration::ZERO } else { SLOW_QUERY_INTERVAL };
            self.next_query_time = self.next_query_time.min(now + delay);
        }
        self.suspect_shards = suspect_shards;
        if suspect_shards.is_empty() {
            self.next_query_time = MonotonicTime::NEVER;
        } else if now >= self.next_query_time {
            if let Err(time) = self.query_budget.take_token(now) {
                self.next_query_time = time;
                return time;
            }
            self.send_query();
            let is_urgent = self.is_replicated() && now - self.suspicion_time < FAILOVER_TIME;
            self.next_query_time =
                now + if is_urgent { QUERY_INTERVAL } else { SLOW_QUERY_INTERVAL };
        }
        self.next_query_time
    }

    /// Asks a random server, if possible one that is not suspect and needs no handshake.
    fn send_query(&mut self) {
        let suspect_hosts: Vec<_> =
            self.suspect_shards.iter().map(|shard| self.get_leader(shard)).collect();
        let host_count = self.servers.get_config().metadata_servers.len();
        let mut hosts: Vec<_> = (0..=u8::MAX).map(HostId).take(host_count).collect();
        hosts.retain(|host| !self.sockets.get(host).is_some_and(|it| it.has_unanswered_query));
        self.random.shuffle(&mut hosts);
        // A connected server may be cut off together with the leader, so others are asked too.
        let prefers_connected = self.engine.get_time() - self.suspicion_time < REDIRECT_TIMEOUT;
        let Some(host) = hosts.into_iter().min_by_key(|host| {
            (suspect_hosts.contains(host), prefers_connected && !self.sockets.contains_key(host))
        }) else {
            return;
        };
        let socket = self.get_or_open_socket(host);
        socket.has_unanswered_query = true;
        socket.send_command(Command::QueryLeaders);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_allows_one_burst_and_then_one_query_per_second() {
        let mut budget = QueryBudget::default();
        let times = (0..1000).map(|index| MonotonicTime(1) + QUERY_INTERVAL * index);
        let results: Vec<_> = times.map(|now| budget.take_token(now).is_ok()).collect();
        assert_eq!(results[..50], [true; 50]);
        assert_eq!(results[100..].iter().filter(|is_sent| **is_sent).count(), 90);
    }
}
