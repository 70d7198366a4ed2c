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
use varve_proto::{LeaderEpoch, LeaderHint, MetadataServerId, MonotonicTime, ShardId, ShardSet};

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
    server: MetadataServerId,
    state: ChannelState,
}

pub(super) struct Router {
    engine: Arc<Engine>,
    servers: Arc<ServerTable>,
    /// Only hints that a server has given.
    leaders: BTreeMap<ShardId, LeaderHint>,
    channels: BTreeMap<ShardId, Channel>,
    sockets: BTreeMap<MetadataServerId, Socket>,
    socket_count: u64,
    notification_sender: UnboundedSender<(SocketId, Notification)>,
    notifications: UnboundedReceiver<(SocketId, Notification)>,
    suspect_shards: ShardSet,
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
            suspect_shards: ShardSet::EMPTY,
            suspicion_time: MonotonicTime::default(),
            next_query_time: MonotonicTime::NEVER,
            query_budget: QueryBudget::default(),
        }
    }

    fn is_replicated(&self) -> bool {
        self.servers.get_file_config().replica_count > 1 || !self.leaders.is_empty()
    }

    fn get_leader(&self, shard: ShardId) -> MetadataServerId {
        match self.leaders.get(&shard) {
            Some(hint) => hint.server,
            None => self.servers.get_file_config().get_first_leader(shard),
        }
    }

    fn get_or_open_socket(&mut self, server: MetadataServerId) -> &mut Socket {
        self.sockets.entry(server).or_insert_with(|| {
            self.socket_count += 1;
            let (commands, receiver) = unbounded_channel();
            let task = SocketTask {
                id: SocketId { server, number: self.socket_count },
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
        self.remove_channel(id.shard);
        let server = self.get_leader(id.shard);
        self.channels.insert(id.shard, Channel { id, server, state: ChannelState::Opening });
        let socket = self.get_or_open_socket(server);
        socket.send_command(Command::Open(id));
        if socket.state == SocketState::Handshaking {
            self.engine.handle_accepted(id);
        }
    }

    /// Closes the channel to `shard`, and its socket unless another channel uses that.
    pub(super) fn remove_channel(&mut self, shard: ShardId) {
        let Some(Channel { id, server, .. }) = self.channels.remove(&shard) else { return };
        if self.list_channels(server).is_empty() {
            self.sockets.remove(&server);
        } else if let Some(socket) = self.sockets.get(&server) {
            socket.send_command(Command::Close(id));
        }
    }

    /// Returns the channels that use the socket to `server`.
    fn list_channels(&self, server: MetadataServerId) -> Vec<ConnectionId> {
        let channels = self.channels.values().filter(|channel| {
            channel.server == server && !matches!(channel.state, ChannelState::Failed { .. })
        });
        channels.map(|channel| channel.id).collect()
    }

    fn find_channel(&mut self, id: ConnectionId, server: MetadataServerId) -> Option<&mut Channel> {
        self.channels
            .get_mut(&id.shard)
            .filter(|channel| channel.id == id && channel.server == server)
    }

    pub(super) fn poll_notifications(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some((id, notification))) = self.notifications.poll_recv(context) {
            self.handle_notification(id, notification);
        }
    }

    fn handle_notification(&mut self, sender: SocketId, notification: Notification) {
        let server = sender.server;
        let socket = self.sockets.get_mut(&server).filter(|socket| socket.number == sender.number);
        let Some(socket) = socket else { return };
        match notification {
            Notification::Accepted => {
                socket.state = SocketState::Handshaking;
                self.list_channels(server)
                    .into_iter()
                    .for_each(|id| self.engine.handle_accepted(id));
            }
            Notification::Established => socket.state = SocketState::Established,
            Notification::Opened(id, send_waker) => {
                if let Some(channel) = self.find_channel(id, server) {
                    channel.state = ChannelState::Open;
                    self.engine.handle_connected(id, send_waker);
                    self.sockets[&server].send_command(Command::StartSending(id));
                }
            }
            Notification::Closed(id, hint) => {
                if let Some(hint) = hint {
                    self.record_leader(id.shard, hint);
                }
                if self.find_channel(id, server).is_some() {
                    self.channels.remove(&id.shard);
                    let reason = format!("metadata server {server} does not serve the shard now");
                    self.engine.handle_disconnected(id, Disconnection::Failed(reason.into()));
                }
            }
            Notification::Leaders(hints) => {
                socket.has_unanswered_query = false;
                for (shard, hint) in (0..=u8::MAX).map(ShardId).zip(hints) {
                    self.record_leader(shard, hint);
                }
                self.report_failed_attempts(MonotonicTime::NEVER);
            }
            Notification::Ended(cause) => self.handle_socket_end(server, &cause),
        }
    }

    fn handle_socket_end(&mut self, server: MetadataServerId, cause: &Disconnection) {
        self.sockets.remove(&server);
        let now = self.engine.get_time();
        let may_redirect = self.is_replicated() && matches!(cause, Disconnection::Failed(_));
        for id in self.list_channels(server) {
            match self.find_channel(id, server) {
                Some(Channel { state: state @ ChannelState::Opening, .. }) if may_redirect => {
                    let deadline = now + REDIRECT_TIMEOUT;
                    *state = ChannelState::Failed { cause: cause.clone(), deadline };
                }
                _ => {
                    self.channels.remove(&id.shard);
                    self.engine.handle_disconnected(id, cause.clone());
                }
            }
        }
    }

    /// Adopts `hint` if it is newer, and moves the shard's channel off any other server.
    fn record_leader(&mut self, shard: ShardId, hint: LeaderHint) {
        if hint.epoch <= self.leaders.get(&shard).map_or(LeaderEpoch(0), |known| known.epoch) {
            return;
        }
        self.leaders.insert(shard, hint);
        let Some(channel) =
            self.channels.get(&shard).filter(|channel| channel.server != hint.server)
        else {
            return;
        };
        let id = channel.id;
        if matches!(channel.state, ChannelState::Open) {
            self.remove_channel(shard);
            let reason = format!("the shard has moved to metadata server {}", hint.server);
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
        let mut suspect_shards = self.engine.get_unreachable_shards();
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
        let suspect_servers: Vec<_> =
            self.suspect_shards.iter().map(|shard| self.get_leader(shard)).collect();
        let server_count = self.servers.get_config().metadata_servers.len();
        let mut servers: Vec<_> = (0..=u8::MAX).map(MetadataServerId).take(server_count).collect();
        servers
            .retain(|server| !self.sockets.get(server).is_some_and(|it| it.has_unanswered_query));
        self.random.shuffle(&mut servers);
        // A connected server may be cut off together with the leader, so others are asked too.
        let prefers_connected = self.engine.get_time() - self.suspicion_time < REDIRECT_TIMEOUT;
        let Some(server) = servers.into_iter().min_by_key(|server| {
            (
                suspect_servers.contains(server),
                prefers_connected && !self.sockets.contains_key(server),
            )
        }) else {
            return;
        };
        let socket = self.get_or_open_socket(server);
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
