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

/// An echo counts as answered after this time, which sets the least rate of packets.
const ECHO_TIMEOUT: Duration = Duration::from_millis(50);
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

    /// Returns the packet count of the echo to send, if one is due.
    fn take_due_echo(&mut self, now: MonotonicTime) -> Option<u64> {
        while let Some((count, _)) = self.echoes.pop_front_if(|(_, deadline)| now >= *deadline) {
            self.drained_count = count;
        }
        self.is_echo_due().then(|| {
            self.echoed_count = self.sent_count;
            self.echoes.push_back((self.sent_count, now + ECHO_TIMEOUT));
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
                break;
            }
        }
    }

    pub(crate) fn handle_echo(&mut self, packet_count: u64) {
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

        window.handle_echo(4);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), list_clients(4..8));
        assert_eq!(window.take_due_echo(now), Some(8));
        window.handle_echo(4);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), []);

        assert_eq!(window.get_next_deadline(), now + ECHO_TIMEOUT);
        assert_eq!(window.take_due_echo(now + ECHO_TIMEOUT), None);
        assert_eq!(admit_endpoints(&mut window, Vec::new()), list_clients(8..10));
        assert_eq!(window.get_next_deadline(), MonotonicTime::NEVER);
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
