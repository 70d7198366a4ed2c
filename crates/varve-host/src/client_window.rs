//! Limits the packets to clients that may be queued on the server's link.
//!
//! A burst of replies to thousands of clients would delay the votes and acknowledgements behind it.
//! Beyond the window, clients wait here in turn instead, and each gets all its frames in one packet.
//! A peer's echo shows that the packets before it have left. See `journal/leader-change.md`.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::{MetadataServerId, MonotonicTime, PeerTraffic};

use crate::context::Context;
use crate::{Endpoint, HostMessage};

/// An echo counts as answered after this time, so that failed peers do not stop the packets.
const ECHO_TIMEOUT: Duration = Duration::from_millis(50);
/// While answers are slow, the timeout is twice their round trip, up to this. A fixed timeout would
/// release packets faster than a slow link carries them.
const MAX_ECHO_TIMEOUT: Duration = Duration::from_millis(500);
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(1);
const ECHOES_PER_WINDOW: u64 = 4;
/// The first answer counts, so that one slow peer delays no client.
const ECHO_PEER_COUNT: usize = 3;

pub(crate) struct ClientWindow {
    size: u64,
    waiting_endpoints: VecDeque<Endpoint>,
    /// Counts of packets since the start: all, those before the last echo, and those that have left.
    sent_count: u64,
    echoed_count: u64,
    drained_count: u64,
    /// The `sent_count` and the deadline of each unanswered echo.
    echoes: VecDeque<(u64, MonotonicTime)>,
    /// The `sent_count` and the send time of the echo whose round trip is being measured.
    timed_echo: Option<(u64, MonotonicTime)>,
    round_trip: Duration,
    round_trip_expiry: MonotonicTime,
    next_peer_index: usize,
}

impl ClientWindow {
    pub(crate) fn new(size: usize) -> Self {
        assert!(size > 0, "the size of the client window is 0");
        Self {
            size: size as u64,
            waiting_endpoints: VecDeque::new(),
            sent_count: 0,
            echoed_count: 0,
            drained_count: 0,
            echoes: VecDeque::new(),
            timed_echo: None,
            round_trip: Duration::ZERO,
            round_trip_expiry: MonotonicTime::default(),
            next_peer_index: 0,
        }
    }

    /// Appends to `output` the peers of `ready_endpoints`, and the clients whose turn has come.
    /// Fewer clients than the window's size cause no long burst, so they never wait.
    #[inline]
    pub(crate) fn admit_endpoints(
        &mut self,
        ready_endpoints: impl Iterator<Item = Endpoint>,
        client_count: usize,
        output: &mut Vec<Endpoint>,
    ) {
        if client_count as u64 <= self.size {
            return output.extend(ready_endpoints.chain(self.waiting_endpoints.drain(..)));
        }
        for endpoint in ready_endpoints {
            match endpoint {
                Endpoint::Peer(..) => output.push(endpoint),
                Endpoint::Client(_) => self.waiting_endpoints.push_back(endpoint),
            }
        }
        while self.sent_count - self.drained_count < self.size
            && let Some(endpoint) = self.waiting_endpoints.pop_front()
        {
            self.sent_count += 1;
            output.push(endpoint);
        }
    }

    fn is_echo_due(&self) -> bool {
        self.sent_count - self.echoed_count >= self.size.div_ceil(ECHOES_PER_WINDOW)
    }

    fn get_echo_timeout(&self, now: MonotonicTime) -> Duration {
        if now < self.round_trip_expiry {
            (self.round_trip * 2).clamp(ECHO_TIMEOUT, MAX_ECHO_TIMEOUT)
        } else {
            ECHO_TIMEOUT
        }
    }

    /// Returns the packet count of the echo to send, if one is due.
    fn take_due_echo(&mut self, now: MonotonicTime) -> Option<u64> {
        while let Some((count, _)) = self.echoes.pop_front_if(|(_, deadline)| now >= *deadline) {
            self.drained_count = count;
        }
        self.is_echo_due().then(|| {
            self.echoed_count = self.sent_count;
            self.echoes.push_back((self.sent_count, now + self.get_echo_timeout(now)));
            self.timed_echo.get_or_insert((self.sent_count, now));
            self.sent_count
        })
    }

    pub(crate) fn send_due_echo(&mut self, context: &mut Context) {
        let Some(packet_count) = self.take_due_echo(context.now) else { return };
        let server_count = context.config.server_count;
        let mut peer_count = 0;
        for _ in 0..server_count {
            self.next_peer_index = (self.next_peer_index + 1) % server_count;
            let peer = MetadataServerId(self.next_peer_index as u8);
            if context.queues.is_open(Endpoint::Peer(peer, PeerTraffic::Commit)) {
                HostMessage::EchoRequest { packet_count }.send_to(peer, &mut context.queues);
                peer_count += 1;
            }
            if peer_count == ECHO_PEER_COUNT {
                return;
            }
        }
        // With fewer peers, a long round trip may be caused by their links.
        self.timed_echo = None;
    }

    pub(crate) fn handle_echo(&mut self, packet_count: u64, now: MonotonicTime) {
        // If a later echo is answered first, the delay of the timed one is not this link's.
        if let Some((count, send_time)) =
            self.timed_echo.take_if(|(count, _)| *count <= packet_count)
            && count == packet_count
        {
            (self.round_trip, self.round_trip_expiry) =
                (now - send_time, now + ROUND_TRIP_LIFETIME);
        }
        while let Some((count, _)) = self.echoes.pop_front_if(|(count, _)| *count <= packet_count) {
            self.drained_count = count;
        }
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        match self.echoes.front() {
            _ if self.waiting_endpoints.is_empty() => MonotonicTime::NEVER,
            Some(&(_, deadline)) if !self.is_echo_due() => deadline,
            _ => MonotonicTime::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SocketId;

    const PEER: Endpoint = Endpoint::Peer(MetadataServerId(1), PeerTraffic::Commit);

    fn list_clients(range: std::ops::Range<u64>) -> Vec<Endpoint> {
        range.map(|index| Endpoint::Client(SocketId(index))).collect()
    }

    fn admit_endpoints(window: &mut ClientWindow, ready: Vec<Endpoint>) -> Vec<Endpoint> {
        let mut output = Vec::new();
        window.admit_endpoints(ready.into_iter(), 10, &mut output);
        output
    }

    #[test]
    fn full_window_holds_only_clients_until_an_echo_or_its_timeout() {
        let (mut window, now) = (ClientWindow::new(4), MonotonicTime(1));
        assert_eq!(admit_endpoints(&mut window, list_clients(0..10)), list_clients(0..4));
        assert!(window.get_next_deadline() <= now);
        assert_eq!(window.take_due_echo(now), Some(4));
        assert_eq!(admit_endpoints(&mut window, vec![PEER]), [PEER]);

        window.handle_echo(4, now);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), list_clients(4..8));
        assert_eq!(window.take_due_echo(now), Some(8));
        window.handle_echo(4, now);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), []);

        assert_eq!(window.get_next_deadline(), now + ECHO_TIMEOUT);
        assert_eq!(window.take_due_echo(now + ECHO_TIMEOUT), None);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), list_clients(8..10));
        assert_eq!(window.get_next_deadline(), MonotonicTime::NEVER);
    }

    #[test]
    fn timeout_follows_the_recent_round_trip_of_answered_echoes() {
        let (mut window, mut now) = (ClientWindow::new(4), MonotonicTime(1));
        // Sends a full window, lets `delay` pass, and returns the echo's timeout. Both are in ms.
        let send_window = |(delay, is_answered)| {
            window.take_due_echo(now);
            assert_eq!(admit_endpoints(&mut window, list_clients(0..5)).len(), 4);
            let packet_count = window.take_due_echo(now).unwrap();
            let timeout = window.get_next_deadline() - now;
            now = now + Duration::from_millis(delay);
            if is_answered {
                window.handle_echo(packet_count, now);
            }
            timeout.as_millis()
        };
        let echoes =
            [(5, true), (180, true), (900, true), (1000, false), (5, true), (5, true), (5, true)];
        assert_eq!(echoes.map(send_window), [50, 50, 360, 500, 50, 50, 50]);
    }

    #[test]
    fn few_clients_never_wait_and_cause_no_echo() {
        let mut window = ClientWindow::new(10);
        for _ in 0..3 {
            assert_eq!(admit_endpoints(&mut window, list_clients(0..10)), list_clients(0..10));
        }
        assert_eq!(window.take_due_echo(MonotonicTime(1)), None);
    }
}
