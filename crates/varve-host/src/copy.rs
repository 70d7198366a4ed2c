//! Full copies of a store, for a replica that the leader's log cannot bring up to date.
//!
//! The receiver requests one chunk of a snapshot at a time, so a copy never fills a connection. It
//! writes them to a new store, which replaces the old one with a single entry in the update log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{ShardState, StartError, StoreReader};
use varve_proto::codec::{DecodeError, append_encoded, decode_next};
use varve_proto::{LogPosition, MetadataServerId, MonotonicTime, ShardId, StoreGeneration};
use varve_replica::LogPoint;

use crate::context::Context;
use crate::shard_logs::to_group;
use crate::store::Store;
use crate::{Job, Notice, ReplicaBase, StoreId, TransferMessage};

/// Above every key of a store.
const END_KEY: [u8; 1] = [u8::MAX];
/// A copy is abandoned when a request has had no answer for this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A copy that this server sends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CopyId {
    receiver: MetadataServerId,
    /// The receiver's new store.
    target: StoreId,
}

/// Consecutive keys of a store with their values. `P` is a position in the shard's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyChunk<P> {
    pairs: Bytes,
    continuation: Continuation<P>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Continuation<P> {
    NextKey(Bytes),
    /// The store has no further key, and holds the checkpoint at this position.
    End(P),
}

/// The reading of one chunk.
pub struct ChunkRead {
    start_key: Bytes,
    max_bytes: usize,
}

impl ChunkRead {
    pub fn execute(
        &self,
        snapshot: &dyn StoreReader,
    ) -> Result<CopyChunk<LogPosition>, StartError> {
        let mut pairs = Vec::new();
        let mut next_key = None;
        snapshot.scan_range(&self.start_key, &END_KEY, &mut |key, value| {
            if pairs.len() >= self.max_bytes {
                next_key = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            append_encoded(&[key, value].map(serde_bytes::Bytes::new), &mut pairs);
            ControlFlow::Continue(())
        })?;
        let continuation = match next_key {
            Some(key) => Continuation::NextKey(key),
            None => Continuation::End(ShardState::read_from_store(snapshot)?.position),
        };
        Ok(CopyChunk { pairs: pairs.into(), continuation })
    }
}

/// Chunks that are written together. Their keys follow all that the store has.
#[derive(Default)]
pub struct CopyWrites {
    chunks: Vec<Bytes>,
    byte_count: usize,
}

impl CopyWrites {
    /// Returns the keys in order, with their values.
    pub fn decode_pairs(&self) -> Result<Vec<[&[u8]; 2]>, DecodeError> {
        let mut pairs = Vec::new();
        for chunk in &self.chunks {
            let mut chunk = &chunk[..];
            while !chunk.is_empty() {
                pairs.push(decode_next(&mut chunk)?);
            }
        }
        Ok(pairs)
    }
}

/// The copies that this server sends.
#[derive(Default)]
pub(crate) struct CopySender {
    /// Those for which the driver holds a snapshot.
    open_copies: BTreeSet<CopyId>,
}

impl CopySender {
    pub(crate) fn handle_request(
        &mut self,
        receiver: MetadataServerId,
        target: StoreId,
        start_key: Bytes,
        store: Option<&Store>,
        context: &mut Context,
    ) {
        let copy = CopyId { receiver, target };
        // Only the first request may open a snapshot.
        let is_valid = start_key.is_empty() != self.open_copies.contains(&copy);
        let Some(store) = store.filter(|store| is_valid && !store.is_damaged()) else {
            return self.send_chunk(copy, None, context);
        };
        self.open_copies.insert(copy);
        let read = ChunkRead { start_key, max_bytes: context.config.settings.chunk_bytes };
        context.jobs.push_back(Job::ReadCopy { copy, store: store.get_id(), read });
    }

    pub(crate) fn handle_read(
        &mut self,
        copy: CopyId,
        chunk: CopyChunk<LogPosition>,
        context: &mut Context,
    ) {
        let continuation = match chunk.continuation {
            _ if !self.open_copies.contains(&copy) => return,
            Continuation::NextKey(key) => Some(Continuation::NextKey(key)),
            Continuation::End(position) => {
                context.logs.find_point(copy.target.shard, position).map(Continuation::End)
            }
        };
        let chunk = continuation.map(|continuation| CopyChunk { pairs: chunk.pairs, continuation });
        self.send_chunk(copy, chunk, context);
    }

    /// `None` refuses the copy.
    fn send_chunk(
        &mut self,
        copy: CopyId,
        chunk: Option<CopyChunk<LogPoint>>,
        context: &mut Context,
    ) {
        let is_continued =
            matches!(chunk, Some(CopyChunk { continuation: Continuation::NextKey(_), .. }));
        if !is_continued && self.open_copies.remove(&copy) {
            context.jobs.push_back(Job::CloseCopy(copy));
        }
        context
            .send_message(copy.receiver, TransferMessage::CopyChunk { target: copy.target, chunk });
    }

    /// Ends the copies for whose receiver and target `is_selected` holds.
    pub(crate) fn close_copies(
        &mut self,
        is_selected: impl Fn(MetadataServerId, StoreId) -> bool,
        context: &mut Context,
    ) {
        for copy in self.open_copies.clone() {
            if is_selected(copy.receiver, copy.target) {
                self.send_chunk(copy, None, context);
            }
        }
    }
}

struct IncomingCopy {
    source: MetadataServerId,
    target: StoreId,
    /// `None` while a request is unanswered.
    continuation: Option<Continuation<LogPoint>>,
    request_time: MonotonicTime,
    writes: CopyWrites,
    is_writing: bool,
    /// The copy ends once its write has.
    is_aborted: bool,
}

/// The copies that this server receives. The replicator is told of each one's end exactly once.
pub(crate) struct CopyReceiver {
    copies: BTreeMap<ShardId, IncomingCopy>,
    last_generation: StoreGeneration,
}

impl CopyReceiver {
    /// `incarnation` is random, so no generation equals one from before the restart.
    pub(crate) fn new(incarnation: u64) -> Self {
        Self { copies: BTreeMap::new(), last_generation: StoreGeneration(incarnation >> 1) }
    }

    pub(crate) fn start_copy(
        &mut self,
        shard: ShardId,
        source: MetadataServerId,
        context: &mut Context,
    ) {
        self.last_generation = self.last_generation.get_next();
        let copy = IncomingCopy {
            source,
            target: StoreId { shard, generation: self.last_generation },
            continuation: Some(Continuation::NextKey(Bytes::new())),
            request_time: context.now,
            writes: CopyWrites::default(),
            is_writing: false,
            is_aborted: false,
        };
        assert!(self.copies.insert(shard, copy).is_none(), "shard {shard} is being copied");
        context
            .notices
            .push_back(Notice::Info(format!("copying shard {shard} from server {source}")));
    }

    pub(crate) fn is_receiving(&self, target: StoreId) -> bool {
        self.copies.get(&target.shard).is_some_and(|copy| copy.target == target)
    }

    pub(crate) fn handle_chunk(&mut self, target: StoreId, chunk: Option<CopyChunk<LogPoint>>) {
        let copy = self.copies.get_mut(&target.shard);
        let Some(copy) = copy.filter(|copy| copy.target == target) else { return };
        match chunk {
            Some(CopyChunk { pairs, continuation }) if copy.continuation.is_none() => {
                copy.writes.byte_count += pairs.len();
                copy.writes.chunks.push(pairs);
                copy.continuation = Some(continuation);
            }
            _ => copy.is_aborted = true,
        }
    }

    pub(crate) fn finish_write(&mut self, shard: ShardId, is_success: bool) {
        let copy = self.copies.get_mut(&shard).expect("a copy outlasts its write");
        copy.is_writing = false;
        copy.is_aborted |= !is_success;
    }

    /// Aborts the copies for whose source and shard `is_selected` holds.
    pub(crate) fn abort_copies(&mut self, is_selected: impl Fn(MetadataServerId, ShardId) -> bool) {
        for (&shard, copy) in &mut self.copies {
            copy.is_aborted |= is_selected(copy.source, shard);
        }
    }

    /// Starts the due requests and writes. Returns a store that has become complete, which the
    /// caller installs.
    pub(crate) fn advance_copies(&mut self, context: &mut Context) -> Option<Store> {
        self.copies.values_mut().for_each(|copy| copy.start_next_step(context));
        let has_ended = |_: &ShardId, copy: &mut IncomingCopy| {
            !copy.is_writing
                && (copy.is_aborted || matches!(copy.continuation, Some(Continuation::End(_))))
        };
        for (shard, copy) in self.copies.extract_if(.., has_ended) {
            if let (Some(Continuation::End(point)), false) = (copy.continuation, copy.is_aborted) {
                let base = ReplicaBase { generation: copy.target.generation, point };
                return Some(Store::new(shard, base));
            }
            context.send_message(copy.source, TransferMessage::CopyAborted { target: copy.target });
            context.jobs.push_back(Job::DeleteStore(copy.target));
            context.logs.replicator.abort_copy(to_group(shard));
        }
        None
    }
}

impl IncomingCopy {
    fn start_next_step(&mut self, context: &mut Context) {
        self.is_aborted |=
            self.continuation.is_none() && context.now - self.request_time >= REQUEST_TIMEOUT;
        if self.is_aborted {
            return;
        }
        let write_bytes = context.config.settings.copy_write_bytes;
        let is_complete = matches!(self.continuation, Some(Continuation::End(_)));
        let min_bytes = if is_complete { 1 } else { write_bytes };
        if !self.is_writing && self.writes.byte_count >= min_bytes {
            self.is_writing = true;
            let writes = std::mem::take(&mut self.writes);
            context.jobs.push_back(Job::WriteCopy { store: self.target, writes });
        }
        if !is_complete
            && self.writes.byte_count < write_bytes
            && let Some(Continuation::NextKey(start_key)) = self.continuation.take()
        {
            self.request_time = context.now;
            // A copy must not use the reserve. It then times out, and frees its space.
            if !context.is_disk_full() {
                let request = TransferMessage::CopyRequest { target: self.target, start_key };
                context.send_message(self.source, request);
            }
        }
    }
}
