//! Loads the state of a batch of messages into the CPU's cache before it is executed. This changes
//! no result.

use varve_namespace::{PrefetchKey, PrefetchKeys, get_inode_lock, get_name_hash_lock};
use varve_proto::{ClientMessage, LeaseKey, LeaseRequest, RequestId, ShardId, TransactionId};
use varve_txn::{EngineMessage, PrefetchStage, prefetch_value};

use super::client_input::ClientRequest;
use crate::PeerMessage;
use crate::context::Context;
use crate::coordinator::Coordinator;

/// What the next messages touch.
pub(super) struct Prefetcher {
    keys: PrefetchKeys,
    lease_keys: Vec<LeaseKey>,
    requests: Vec<RequestId>,
    transactions: Vec<TransactionId>,
}

impl Prefetcher {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            keys: PrefetchKeys::new(shard),
            lease_keys: Vec::new(),
            requests: Vec::new(),
            transactions: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn add_client_request(&mut self, shard: ShardId, request: &ClientRequest<'_>) {
        let lease = match (&request.message, &request.change_body) {
            (ClientMessage::Change { id, lease, .. }, Some(body)) => {
                self.keys.add_change(&body.change);
                self.requests.push(*id);
                lease
            }
            (ClientMessage::Query { query, lease, .. }, _) => {
                self.keys.add_query(query);
                lease
            }
            _ => return,
        };
        if let Some(lease) = lease {
            self.add_released_grants(shard, lease);
        }
    }

    #[inline]
    fn add_released_grants(&mut self, shard: ShardId, lease: &LeaseRequest) {
        let grants = lease.released_grants.iter().filter(|grant| grant.shard == shard);
        self.lease_keys.extend(grants.map(|grant| grant.key));
    }

    #[inline]
    pub(super) fn add_peer_message(&mut self, shard: ShardId, message: &PeerMessage) {
        match *message {
            PeerMessage::Prepare(ref record) | PeerMessage::TentativePrepare(ref record) => {
                self.transactions.push(record.header.id);
                for (_, step) in record.iterate_steps(shard) {
                    self.keys.add_action(&step.action);
                }
            }
            PeerMessage::Engine(
                EngineMessage::Prepared { sequence }
                | EngineMessage::Appended { sequence }
                | EngineMessage::Proven { sequence }
                | EngineMessage::OutcomeLogged { sequence },
            ) => self.transactions.push(TransactionId { coordinator: shard, sequence }),
            PeerMessage::Engine(EngineMessage::Outcome { id, .. }) => self.transactions.push(id),
            PeerMessage::LeaseRequest(ref lease) => self.add_released_grants(shard, &lease.request),
            PeerMessage::StripeRequest { ref request, .. } => {
                self.keys.add_stripe(&request.directory)
            }
            PeerMessage::AttributesRequest { ref node, .. } => self.keys.add_node(node),
            _ => {}
        }
    }

    /// Prefetches and forgets what was added.
    pub(super) fn prefetch_state(&mut self, context: &Context, coordinator: &Coordinator) {
        if !self.transactions.is_empty() {
            self.prefetch_transactions(context);
        }
        let Context { database, leases, .. } = context;
        for stage in PrefetchStage::ALL {
            for &id in &self.requests {
                coordinator.prefetch_request(id, stage);
            }
            for &key in self.keys.as_slice() {
                database.namespace.prefetch_key(key, stage);
            }
            if stage > PrefetchStage::Entry {
                continue;
            }
            for &key in &self.lease_keys {
                leases.prefetch_key(key, stage);
            }
            for &key in self.keys.as_slice() {
                let (lock, lease) = match key {
                    PrefetchKey::Entry { directory, name_hash } => (
                        get_name_hash_lock(directory, name_hash),
                        LeaseKey::Entry { directory, name_hash },
                    ),
                    PrefetchKey::File(inode) => (get_inode_lock(inode), LeaseKey::Inode(inode)),
                    PrefetchKey::Stripe(inode) => (get_inode_lock(inode), LeaseKey::Stripe(inode)),
                };
                database.locks.prefetch_lock(lock, stage);
                leases.prefetch_key(lease, stage);
            }
        }
        self.keys.clear();
        self.lease_keys.clear();
        self.requests.clear();
    }

    /// Prefetches the prepared transactions, and adds what their commits touch.
    fn prefetch_transactions(&mut self, context: &Context) {
        let engine = &context.database.engine;
        for stage in PrefetchStage::ALL {
            for &id in &self.transactions {
                let Some(prepared) = engine.prefetch_transaction(id, stage) else { continue };
                if stage == PrefetchStage::Contents {
                    prefetch_value(&**prepared);
                    continue;
                }
                prefetch_value(&prepared.record.steps[..]);
                if let Some(task) = &prepared.task {
                    prefetch_value(&**task);
                }
            }
        }
        for id in self.transactions.drain(..) {
            let Some(prepared) = engine.prefetch_transaction(id, PrefetchStage::Contents) else {
                continue;
            };
            for action in prepared.record.iterate_updates(context.id) {
                self.keys.add_action(action);
            }
            if id.coordinator == context.id
                && let Some(request) = &prepared.record.request
            {
                self.requests.push(request.id);
            }
        }
    }
}
