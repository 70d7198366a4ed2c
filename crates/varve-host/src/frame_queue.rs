//! Frames that wait for their sockets.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use varve_proto::{MetadataServerId, PeerTraffic};

/// An empty queue keeps at most this much memory. A server has thousands of clients.
const PEER_RETAINED_BYTES: usize = 1 << 20;
const CLIENT_RETAINED_BYTES: usize = 16 << 10;

/// A client's connection to this server. The number is not reused while the server runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u64);

/// The other end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Endpoint {
    Peer(MetadataServerId, PeerTraffic),
    Client(SocketId),
}

#[derive(Default)]
struct FrameQueue {
    bytes: Vec<u8>,
    /// Offset in `bytes` of the first frame.
    start: usize,
    lengths: VecDeque<usize>,
}

/// One queue for each open connection.
#[derive(Default)]
pub(crate) struct FrameQueues {
    queues: FxHashMap<Endpoint, FrameQueue>,
    ready: Vec<Endpoint>,
}

impl FrameQueues {
    pub(crate) fn open_queue(&mut self, endpoint: Endpoint) {
        self.queues.insert(endpoint, FrameQueue::default());
    }

    pub(crate) fn is_open(&self, endpoint: Endpoint) -> bool {
        self.queues.contains_key(&endpoint)
    }

    pub(crate) fn close_queue(&mut self, endpoint: Endpoint) {
        self.queues.remove(&endpoint);
    }

    /// Queues the frame that `append_payload` appends, if `endpoint` is connected.
    #[inline]
    pub(crate) fn push_frame(
        &mut self,
        endpoint: Endpoint,
        append_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(queue) = self.queues.get_mut(&endpoint) else { return };
        if queue.lengths.is_empty() {
            self.ready.push(endpoint);
        }
        let start = queue.bytes.len();
        append_payload(&mut queue.bytes);
        queue.lengths.push_back(queue.bytes.len() - start);
    }

    pub(crate) fn drain_ready_endpoints(&mut self) -> impl Iterator<Item = Endpoint> {
        self.ready.drain(..)
    }

    #[inline]
    pub(crate) fn take_frame(&mut self, endpoint: Endpoint, output: &mut Vec<u8>) -> bool {
        let Some(queue) = self.queues.get_mut(&endpoint) else { return false };
        let Some(length) = queue.lengths.pop_front() else { return false };
        output.extend_from_slice(&queue.bytes[queue.start..][..length]);
        queue.start += length;
        if queue.lengths.is_empty() {
            queue.start = 0;
            queue.bytes.clear();
            queue.bytes.shrink_to(match endpoint {
                Endpoint::Peer(..) => PEER_RETAINED_BYTES,
                Endpoint::Client(_) => CLIENT_RETAINED_BYTES,
            });
        } else if queue.start > PEER_RETAINED_BYTES.max(queue.bytes.len() / 2) {
            queue.bytes.drain(..std::mem::take(&mut queue.start));
        }
        true
    }
}
