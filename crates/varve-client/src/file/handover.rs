//! Continues a client in the next program of its process, for `varve mount --restart`.
//!
//! The successor has the same client ID, so servers see only a reconnection. It takes over the open
//! files with their locks and leases. Caches start empty, and no write may be buffered.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{ClientId, Credentials, FileClaim, InodeId, MonotonicTime};

use super::lock::LockOwners;
use super::open_file::OpenFile;
use super::state::{SavedState, State};
use super::{FileSubscription, InProcessFile, OpenOptions, PageLease};
use crate::{Client, Error, File};

/// Other threads take these locks in another order, so a wait for one must end.
pub const LOCK_TIMEOUT: Duration = Duration::from_millis(20);
/// Each program of a client has this many bits for each of its counters.
const SEQUENCE_BITS: u32 = 44;

/// Says what must end before the state can be saved.
pub type Obstacle = &'static str;

/// A successor runs on the same machine, and so has the same clock.
#[derive(Serialize, Deserialize)]
#[serde(remote = "MonotonicTime")]
pub struct SavedMonotonicTime(pub u64);

/// Copies the part of `value` that is serialized.
pub fn copy_saved_part<T: Serialize + DeserializeOwned>(value: &T) -> T {
    decode_value(&encode_value(value)).expect("a value decodes from its encoding")
}

/// The identity of a client that continues another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub(crate) client_id: ClientId,
    predecessor_count: u64,
}

impl crate::ClientOptions {
    /// Returns a number above the sequences and connection generations of all predecessors. Servers
    /// would take a lower one for a duplicate or for an old connection.
    pub(crate) fn get_first_sequence(&self) -> u64 {
        self.succession.map_or(0, |it| it.predecessor_count << SEQUENCE_BITS)
    }
}

#[derive(Serialize, Deserialize)]
struct SavedInode {
    inode: InodeId,
    credentials: Arc<Credentials>,
    state: SavedState,
    lock_owners: LockOwners,
}

#[derive(Serialize, Deserialize)]
struct SavedFile {
    inode_index: usize,
    credentials: Arc<Credentials>,
    options: OpenOptions,
    number: u64,
    initial_loss_count: u64,
    reported_loss_count: u64,
    #[serde(default)]
    has_claim: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SavedClient {
    /// For the successor's options.
    pub succession: Succession,
    /// The closed files whose subscriptions the successor must end, or their writers would wait for it.
    pub subscribed_closed_files: Vec<InodeId>,
    has_byte_limits: bool,
    unreported_loss: Option<Error>,
    unreported_uses: Vec<InodeId>,
    /// An inode is repeated if it has become stale and was opened again.
    inodes: Vec<SavedInode>,
    files: Vec<SavedFile>,
}

impl Client {
    /// Calls `use_state` with the state of `files`, which cannot change until it returns. They must be
    /// all open files of this client, and no call on them may run.
    #[doc(hidden)]
    pub fn save_files<T>(
        &self,
        files: &[&File],
        use_state: impl FnOnce(SavedClient) -> T,
    ) -> Result<T, Obstacle> {
        let service = self.get_data_service().expect("a mount's client has a data engine");
        let (mut inodes, mut inode_indexes) = (Vec::new(), FxHashMap::default());
        let mut saved_files = Vec::new();
        for file in files.iter().map(|file| file.find_in_process_file().expect("it is a mount's")) {
            let inode_index =
                *inode_indexes.entry(Arc::as_ptr(&file.shared)).or_insert_with(|| {
                    inodes.push(&file.shared);
                    inodes.len() - 1
                });
            saved_files.push(SavedFile {
                inode_index,
                credentials: file.client.credentials.clone(),
                options: file.options,
                number: file.number,
                initial_loss_count: file.initial_loss_count,
                reported_loss_count: file.reported_loss_count.load(Relaxed),
                has_claim: file.claim.is_some(),
            });
        }
        if service.list_files().iter().any(|it| !inode_indexes.contains_key(&Arc::as_ptr(it))) {
            return Err("a closed file waits for a server");
        }
        let (mut guards, mut saved_inodes) = (Vec::new(), Vec::new());
        for file in inodes {
            let lease_order = file.lease_order.try_write().map_err(|_| "a lease is changing")?;
            drop(file.append_order.try_lock().map_err(|_| "an append waits for a server")?);
            let lock_owners = file.lock_owners.try_lock_for(LOCK_TIMEOUT);
            let lock_owners = lock_owners.filter(|it| it.is_idle()).ok_or("a lock is changing")?;
            let state = file.state.try_lock_for(LOCK_TIMEOUT).ok_or("a file is in use")?;
            saved_inodes.push(SavedInode {
                inode: file.inode,
                credentials: file.client.credentials.clone(),
                state: state.save_state().ok_or("writes or a lease wait for a server")?,
                lock_owners: copy_saved_part(&lock_owners),
            });
            guards.push((lease_order, lock_owners, state));
        }
        let succession = self.get_config().options.succession;
        let predecessor_count = succession.map_or(0, |it| it.predecessor_count) + 1;
        let unreported_loss = service.unreported_loss.lock().clone();
        Ok(use_state(SavedClient {
            succession: Succession { client_id: self.get_client_id(), predecessor_count },
            subscribed_closed_files: service.subscriptions.list_closed_files(),
            has_byte_limits: service.has_byte_limits.load(Relaxed),
            unreported_loss,
            unreported_uses: service.unreported_uses.list_inodes(),
            inodes: saved_inodes,
            files: saved_files,
        }))
    }

    /// Returns the files of [`Self::save_files`] in their order, without a request. It must precede this
    /// client's first call, because a recall of an unknown lease would abort it.
    #[doc(hidden)]
    pub fn restore_files(&self, saved: SavedClient) -> Result<Vec<File>, Error> {
        assert_eq!(self.get_config().options.succession, Some(saved.succession));
        let service = self.get_data_service()?;
        service.has_byte_limits.store(saved.has_byte_limits, Relaxed);
        *service.unreported_loss.lock() = saved.unreported_loss;
        saved.unreported_uses.into_iter().for_each(|inode| service.record_use(inode));
        let restore_inode = |saved: SavedInode| {
            let open_blocks = |version: (&_, _)| service.open_blocks(saved.inode, version);
            let state = State::restore_state(service.holder, saved.state, open_blocks);
            let client = self.with_credentials(saved.credentials);
            let file = service.create_file(&client, saved.inode, state);
            if saved.lock_owners.has_any_lock() && !file.state.lock().open_lease.is_stale() {
                file.register_locks();
            }
            *file.lock_owners.lock() = saved.lock_owners;
            file.restore_mark();
            file
        };
        let inodes: Vec<Arc<OpenFile>> = saved.inodes.into_iter().map(restore_inode).collect();
        service
            .insert_files(self, inodes.iter().filter(|it| !it.state.lock().open_lease.is_stale()));
        let restore_file = |file: SavedFile| {
            let claim = if file.options.execute { FileClaim::Execute } else { FileClaim::Write };
            let add_claim = || service.add_claim(self, inodes[file.inode_index].inode, claim);
            File::new(InProcessFile {
                claim: (file.has_claim || file.options.execute).then(add_claim),
                client: self.with_credentials(file.credentials),
                shared: inodes[file.inode_index].clone(),
                options: file.options,
                number: file.number,
                is_writer: file.options.write,
                initial_loss_count: file.initial_loss_count,
                reported_loss_count: file.reported_loss_count.into(),
                open_time: MonotonicTime::default(),
                read_pattern: Default::default(),
            })
        };
        Ok(saved.files.into_iter().map(restore_file).collect())
    }

    /// Returns the valid [`PageLease`] that the predecessor had for `inode`.
    #[doc(hidden)]
    pub fn restore_page_lease(&self, inode: InodeId) -> Option<PageLease> {
        self.get_data_service().ok()?.find_file(inode).map(PageLease)
    }

    /// Returns the predecessor's subscription to `inode`, without a request.
    #[doc(hidden)]
    pub fn restore_subscription(&self, inode: InodeId) -> Result<FileSubscription, Error> {
        let service = self.get_data_service()?;
        let subscription = service.add_subscription(self, inode);
        // The owner shard may have it, so its end needs a request.
        service.start_subscription(inode);
        service.subscriptions.assume_claims(inode);
        service.subscriptions.assume_size_only(inode, service.allocate_sequence());
        Ok(subscription)
    }

    /// Connects to the owner shards of the open files, which then repeat their unanswered notices and recalls.
    #[doc(hidden)]
    pub fn renew_restored_subscriptions(&self) -> Result<(), Error> {
        let service = self.get_data_service()?;
        for file in service.list_files() {
            service.subscriptions.record_disconnection(file.inode.get_owner_shard());
        }
        Ok(())
    }
}
