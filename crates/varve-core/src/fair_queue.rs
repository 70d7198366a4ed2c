//! A queue that serves clients round-robin, and each client's requests in order.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{MonotonicTime, Refusal};

use crate::ConnectionId;

/// Estimated memory of a queued request, besides its encoded bytes.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 512;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

struct ClientQueue<T> {
    /// Each request with its size.
    requests: VecDeque<(T, usize)>,
    byte_count: usize,
}

pub(crate) struct FairQueue<T> {
    /// No queue in it is empty.
    clients: FxHashMap<ConnectionId, ClientQueue<T>>,
    /// Each key of `clients`, with the time since which it has waited to be served.
    round_robin: VecDeque<(ConnectionId, MonotonicTime)>,
    request_count: usize,
    byte_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            clients: FxHashMap::default(),
            round_robin: VecDeque::new(),
            request_count: 0,
            byte_count: 0,
        }
    }
}

impl<T> FairQueue<T> {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.request_count == 0
    }

    pub(crate) fn len(&self) -> usize {
        self.request_count
    }

    #[inline]
    pub(crate) fn get_client_count(&self) -> usize {
        self.round_robin.len()
    }

    /// Returns how long a client with one request waits.
    pub(crate) fn get_delay(&self, now: MonotonicTime) -> Duration {
        self.round_robin.front().map_or(Duration::ZERO, |&(_, start_time)| now - start_time)
    }

    /// Beyond `capacity_bytes`, refuses the clients that have at least an equal share of the queue.
    /// Beyond twice that, refuses all.
    pub(crate) fn check_capacity(
        &self,
        connection: ConnectionId,
        capacity_bytes: usize,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        if self.byte_count < capacity_bytes {
            return Ok(());
        }
        let own_bytes = self.clients.get(&connection).map_or(0, |queue| queue.byte_count);
        if own_bytes * self.clients.len() < self.byte_count && self.byte_count < capacity_bytes * 2
        {
            return Ok(());
        }
        let delay = self.get_delay(now).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        Err(Refusal::QueueFull { retry_delay_milliseconds: delay.as_millis() as u16 })
    }

    pub(crate) fn push_back(
        &mut self,
        connection: ConnectionId,
        request: T,
        byte_count: usize,
        now: MonotonicTime,
    ) {
        self.reserve_entry(connection, byte_count, now).push_back((request, byte_count));
    }

    /// Adds `request` before the other requests of its client.
    pub(crate) fn push_front(
        &mut self,
        connection: ConnectionId,
        request: T,
        byte_count: usize,
        now: MonotonicTime,
    ) {
        self.reserve_entry(connection, byte_count, now).push_front((request, byte_count));
    }

    fn reserve_entry(
        &mut self,
        connection: ConnectionId,
        byte_count: usize,
        now: MonotonicTime,
    ) -> &mut VecDeque<(T, usize)> {
        self.request_count += 1;
        self.byte_count += byte_count;
        let queue = self.clients.entry(connection).or_insert_with(|| {
            self.round_robin.push_back((connection, now));
            ClientQueue { requests: VecDeque::new(), byte_count: 0 }
        });
        queue.byte_count += byte_count;
        &mut queue.requests
    }

    pub(crate) fn pop_front(&mut self, now: MonotonicTime) -> Option<T> {
        let (connection, _) = self.round_robin.pop_front()?;
        let queue = self.clients.get_mut(&connection).expect("each waiting client has a queue");
        let (request, byte_count) = queue.requests.pop_front().expect("no queue is empty");
        queue.byte_count -= byte_count;
        self.byte_count -= byte_count;
        self.request_count -= 1;
        if queue.requests.is_empty() {
            self.clients.remove(&connection);
        } else {
            self.round_robin.push_back((connection, now));
        }
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: MonotonicTime = MonotonicTime(0);

    /// Client 1 has the requests 10 to 13, and client 2 has 20. Each takes 100 bytes.
    fn create_queue() -> FairQueue<u64> {
        let mut queue = FairQueue::default();
        for request in [11, 12, 13, 20] {
            queue.push_back(ConnectionId(request / 10), request, 100, NOW);
        }
        queue.push_front(ConnectionId(1), 10, 100, NOW);
        queue
    }

    #[test]
    fn clients_are_served_round_robin() {
        let mut queue = create_queue();
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_front(NOW))),
            [10, 20, 11, 12, 13]
        );
        assert_eq!((queue.len(), queue.byte_count, queue.clients.len()), (0, 0, 0));
    }

    #[test]
    fn full_queue_refuses_its_largest_clients_first() {
        let queue = create_queue();
        let list_accepted = |capacity_bytes| {
            [1, 2, 3].map(|client| {
                queue.check_capacity(ConnectionId(client), capacity_bytes, NOW).is_ok()
            })
        };
        assert_eq!(list_accepted(501), [true, true, true]);
        assert_eq!(list_accepted(500), [false, true, true]);
        assert_eq!(list_accepted(250), [false, false, false]);
    }
}
