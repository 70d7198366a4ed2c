//! Holds the payloads that clients send ahead of their `MirrorWrite` requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use varve_proto::DataRequest;

const MAX_SERVER_STAGED_BYTES: usize = 256 << 20;
/// Keeps one client from taking all of [`MAX_SERVER_STAGED_BYTES`].
const MAX_CONNECTION_PAYLOAD_COUNT: usize = 16;

/// The staged payloads of one connection. One that exceeds a limit is dropped: waiting for memory
/// would block the requests that release it.
pub(crate) struct StagedPayloads {
    payloads: FxHashMap<u64, Bytes>,
    /// The total of all connections.
    server_bytes: Arc<AtomicUsize>,
}

impl StagedPayloads {
    pub(crate) fn new(server_bytes: Arc<AtomicUsize>) -> Self {
        Self { payloads: FxHashMap::default(), server_bytes }
    }

    /// See [`crate::Session::resolve_payload`].
    pub(crate) fn resolve_payload(
        &mut self,
        tag: u64,
        request: &DataRequest,
        payload: Bytes,
    ) -> Option<Bytes> {
        match *request {
            DataRequest::StagePayload => {
                self.take_payload(tag);
                self.insert_payload(tag, payload);
                None
            }
            DataRequest::MirrorWrite { payload_tag: Some(payload_tag), .. } => {
                Some(self.take_payload(payload_tag))
            }
            _ => Some(payload),
        }
    }

    fn insert_payload(&mut self, tag: u64, payload: Bytes) {
        let add_payload =
            |bytes| Some(bytes + payload.len()).filter(|sum| *sum <= MAX_SERVER_STAGED_BYTES);
        if !payload.is_empty()
            && self.payloads.len() < MAX_CONNECTION_PAYLOAD_COUNT
            && self.server_bytes.fetch_update(Relaxed, Relaxed, add_payload).is_ok()
        {
            self.payloads.insert(tag, payload);
        }
    }

    /// The result is empty if `tag` has no payload.
    fn take_payload(&mut self, tag: u64) -> Bytes {
        let payload = self.payloads.remove(&tag).unwrap_or_default();
        self.server_bytes.fetch_sub(payload.len(), Relaxed);
        payload
    }
}

impl Drop for StagedPayloads {
    fn drop(&mut self) {
        self.server_bytes.fetch_sub(self.payloads.values().map(Bytes::len).sum(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payloads_beyond_the_limits_are_dropped_and_all_memory_returns() {
        let server_bytes = Arc::new(AtomicUsize::new(0));
        let payload = Bytes::from(vec![7; 1 << 20]);
        let create_connection = |_| {
            let mut staged = StagedPayloads::new(server_bytes.clone());
            for tag in 0..20 {
                staged.resolve_payload(tag, &DataRequest::StagePayload, payload.clone());
            }
            staged
        };
        let mut connections = Vec::from_iter((0..17).map(create_connection));
        assert_eq!(server_bytes.load(Relaxed), 256 << 20);
        assert_eq!(connections[0].take_payload(15), payload);
        assert_eq!(connections[0].take_payload(16), "");
        assert_eq!(connections[16].take_payload(0), "");

        connections[1].resolve_payload(3, &DataRequest::StagePayload, Bytes::new());
        assert_eq!(server_bytes.load(Relaxed), 254 << 20);
        drop(connections);
        assert_eq!(server_bytes.load(Relaxed), 0);
    }
}
