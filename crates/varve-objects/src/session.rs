//! Orders the connections of one client, so that a write from a broken connection cannot overwrite
//! what the client sends on the next one.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{ClientId, DataRequest};

use crate::staging::StagedPayloads;

/// The newest generation of an evicted client, which none of its sessions has.
const EVICTED_GENERATION: u64 = u64::MAX;

/// One connection of a client.
pub struct Session {
    pub(crate) holder: ClientId,
    generation: u64,
    /// Running requests hold it shared.
    newest_generation: Arc<RwLock<u64>>,
    staged_payloads: Mutex<StagedPayloads>,
}

impl Session {
    /// Returns the payload to execute `request` with, or `None` if it needs no execution. The driver
    /// calls this for all requests, in the order of their arrival.
    pub fn resolve_payload(
        &self,
        tag: u64,
        request: &DataRequest,
        payload: Bytes,
    ) -> Option<Bytes> {
        self.staged_payloads.lock().resolve_payload(tag, request, payload)
    }

    /// Returns a guard that delays newer connections, or `None` if one has attached.
    pub(crate) fn begin_request(&self) -> Option<RwLockReadGuard<'_, u64>> {
        Some(self.newest_generation.read()).filter(|newest| **newest == self.generation)
    }
}

#[derive(Default)]
pub(crate) struct Sessions {
    newest_generations: Mutex<FxHashMap<ClientId, Weak<RwLock<u64>>>>,
    /// Locked after `newest_generations`.
    evicted_clients: Mutex<FxHashSet<ClientId>>,
    staged_bytes: Arc<AtomicUsize>,
}

impl Sessions {
    /// Ends all present and future sessions of `holders`, and waits for their running requests.
    pub(crate) fn evict_clients(&self, holders: &[ClientId]) {
        let clients = self.newest_generations.lock();
        self.evicted_clients.lock().extend(holders);
        let generations =
            Vec::from_iter(holders.iter().filter_map(|it| clients.get(it)?.upgrade()));
        drop(clients);
        generations.iter().for_each(|newest| *newest.write() = EVICTED_GENERATION);
    }

    /// Waits for the running requests of the other connections of `holder`.
    pub(crate) fn attach_client(&self, holder: ClientId, generation: u64) -> Session {
        let mut clients = self.newest_generations.lock();
        let newest_generation = clients.get(&holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            clients.retain(|_, generation| generation.strong_count() > 0);
            let generation = Arc::default();
            clients.insert(holder, Arc::downgrade(&generation));
            generation
        });
        let is_evicted = self.evicted_clients.lock().contains(&holder);
        drop(clients);
        let generation = generation.min(EVICTED_GENERATION - 1);
        let mut newest = newest_generation.write();
        *newest = if is_evicted { EVICTED_GENERATION } else { generation.max(*newest) };
        drop(newest);
        let staged_payloads = Mutex::new(StagedPayloads::new(self.staged_bytes.clone()));
        Session { holder, generation, newest_generation, staged_payloads }
    }
}
