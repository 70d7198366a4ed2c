//! Gives the kernel an open file's size, and keeps replies from changing that size unsafely.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fuser::FileAttr;
use futures::future::OptionFuture;
use tokio::time::timeout;
use varve_client::{Error, File};
use varve_proto::{Attributes, Errno, FileHandle, FileKind, InodeId, Node, Permissions};

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::{CachedFile, FileState};
use super::change_reply::PendingChange;
use super::leased_pages::LeaseState;
use crate::attributes::{ReplyAttributes, read_attributes};
use crate::convert::convert_attributes;
use crate::errno::report_stale_inode;

/// Each attempt fails if a write or another reply overtakes it.
const MAX_REFRESH_ATTEMPT_COUNT: usize = 1000;
/// Later attempts are delayed, so that they outlast a truncation that waits for a READ.
const IMMEDIATE_ATTEMPT_COUNT: usize = 100;
const ATTEMPT_DELAY: Duration = Duration::from_millis(20);
const TRUNCATION_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Ends the deadlock of a `statx` that needs the root's lock with an `lseek` that its holder waits for.
const SIZE_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A request whose reply has attributes.
#[derive(Clone, Copy)]
pub(crate) struct AttributeRequest {
    pub(super) thread_id: u32,
    pub(super) kind: RequestType,
    start_time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestType {
    Lookup,
    GetAttributes,
    /// The kernel always applies the attributes of a change, and no program sees them.
    Change,
}

impl AttributeRequest {
    pub(crate) fn new(request: &fuser::Request, kind: RequestType) -> Self {
        Self { thread_id: request.pid(), kind, start_time: Instant::now() }
    }
}

/// The result of an attempt to give the kernel a file's size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RefreshOutcome {
    Applied,
    /// The mount cannot reach itself through its mount point.
    Detached,
    Overtaken,
}

/// Which sizes of the kernel end a refresh, besides that of a later reply.
#[derive(Clone, Copy)]
enum SizeTarget {
    Exactly(u64),
    AtLeast(u64),
}

impl CachedFile {
    pub(super) async fn read_attributes(&self) -> Result<Attributes, Error> {
        let file = FileHandle { inode: InodeId(self.number.0), kind: FileKind::Regular };
        let start_time = Instant::now();
        let result = read_attributes(&self.context.client, Node::File(file)).await;
        result
            .inspect(|it| self.record_permissions(start_time, it.permissions))
            .map_err(report_stale_inode)
    }

    pub(super) fn discard_pending_attributes(&self, state: &mut FileState) {
        state.notification_count += 1;
        self.context.notifier.discard_pending_attributes(self.number);
    }

    /// Drops the pages, unless a lease keeps them current.
    pub(super) async fn drop_unleased_pages(self: &Arc<Self>) -> Result<(), Errno> {
        let has_pages = || {
            let state = self.state.lock();
            state.lease_state.is_none() && !state.pages.is_empty()
        };
        if !has_pages() {
            return Ok(());
        }
        let barrier = self.raise_barrier().await;
        if has_pages() { barrier.drop_all_pages().await } else { Ok(()) }
    }

    /// Precedes a reply with `size`, which could show the zeros that pad a cached last page.
    async fn drop_padded_pages(self: &Arc<Self>, size: u64) -> Result<(), Errno> {
        if !self.state.lock().pages.has_padding_below(size) {
            return Ok(());
        }
        self.drop_unleased_pages().await
    }

    /// Answers a request of the mount's own `statx`.
    pub(super) async fn read_own_attributes(
        self: &Arc<Self>,
        is_discarded: bool,
    ) -> Result<FileAttr, Error> {
        let start_time = Instant::now();
        let mut attributes = convert_attributes(&self.read_attributes().await?);
        if !is_discarded {
            self.protect_marker().await;
            self.drop_padded_pages(attributes.size).await?;
        }
        let state = &mut *self.state.lock();
        let is_unguarded = state.is_mapped()
            && state.leased_refresh_count == 0
            && state.size.get_applied() != Some(attributes.size);
        let would_show_zeros = state.would_show_padding(attributes.size);
        if would_show_zeros && !is_discarded {
            state.size.forget_own_reply();
        }
        if is_discarded
            || is_unguarded
            || would_show_zeros
            || state.lease_state.as_ref().is_some_and(LeaseState::has_unusable_lease)
        {
            self.discard_pending_attributes(state);
        } else {
            state.size.record_own_reply(attributes.size, start_time);
            state.record_attributes(&mut attributes, false);
        }
        Ok(attributes)
    }

    /// Makes the kernel request the attributes until its size meets `target`, or is a later one.
    /// Returns false if the mount has been detached.
    async fn refresh_size(self: &Arc<Self>, target: SizeTarget) -> Result<bool, Error> {
        for attempt in 0..MAX_REFRESH_ATTEMPT_COUNT {
            if attempt >= IMMEDIATE_ATTEMPT_COUNT {
                tokio::time::sleep(ATTEMPT_DELAY).await;
            }
            // The kernel discards all attributes during a truncation.
            while attempt > 0 && self.state.lock().is_truncating {
                tokio::time::sleep(TRUNCATION_POLL_INTERVAL).await;
            }
            let pauses_writes = attempt > 0 && !self.state.lock().is_mapped();
            let _pause = OptionFuture::from(pauses_writes.then(|| self.write_gate.write())).await;
            let change_reply_count = self.state.lock().change_reply_count;
            self.wait_for_change_reply().await?;
            let (is_mapped, change_count) = {
                let state = self.state.lock();
                (state.is_mapped(), state.size.get_change_count())
            };
            let (SizeTarget::Exactly(size) | SizeTarget::AtLeast(size)) = target;
            // This takes no lease from the node that has extended the file.
            if is_mapped
                && attempt == 0
                && size > 0
                && self.find_lease().is_none()
                && self.try_raise_size(size).await?
            {
                return Ok(true);
            } else if is_mapped {
                match self.refresh_leased_size().await? {
                    RefreshOutcome::Overtaken => continue,
                    outcome => return Ok(outcome == RefreshOutcome::Applied),
                }
            }
            let request = self.context.inode_directory.read_size(self.number, true);
            let result = timeout(SIZE_REQUEST_TIMEOUT, request).await.map_err(|_| Errno::EIO)?;
            let Some(kernel_size) = result? else {
                self.drop_padded_pages(size).await?;
                self.try_raise_size(size).await?;
                return Ok(false);
            };
            let state = &mut *self.state.lock();
            if state.change_reply_count != change_reply_count {
                continue;
            }
            let size = &mut state.size;
            if size.get_own_reply_size() == Some(kernel_size) {
                size.confirm_size(kernel_size, change_count);
                return Ok(true);
            }
            match target {
                SizeTarget::Exactly(size) if kernel_size == size => return Ok(true),
                SizeTarget::AtLeast(size) if kernel_size >= size => return Ok(true),
                _ => {}
            }
        }
        Err(Errno::EIO.into())
    }

    /// Makes the kernel request the attributes, whose reply it may discard.
    pub(super) async fn send_attributes(self: &Arc<Self>) -> Result<(), Error> {
        self.refresh_size(SizeTarget::AtLeast(0)).await.map(drop)
    }

    /// Gives the kernel pages and a size that are no older than this call. Returns the attributes,
    /// and false if the mount cannot reach itself to correct the size.
    async fn refresh_attributes(self: &Arc<Self>) -> Result<(Attributes, bool), Error> {
        let attributes = self.read_attributes().await?;
        if self.state.lock().pages.is_stale(attributes.contents) {
            Box::pin(self.drop_unleased_pages()).await?;
        }
        if self.state.lock().lease_state.as_ref().is_some_and(LeaseState::has_unusable_lease) {
            Box::pin(self.release_unusable_lease()).await?;
        }
        let has_size = self.state.lock().size.get_expected() == Some(attributes.size);
        let target = SizeTarget::Exactly(attributes.size);
        Ok((attributes, has_size || Box::pin(self.refresh_size(target)).await?))
    }

    /// Gives the kernel pages and a size that are no older than this call.
    pub(crate) async fn refresh_pages(self: &Arc<Self>) -> Result<(), Error> {
        self.refresh_attributes().await.map(drop)
    }

    /// Like [`Self::refresh_pages`], for a call that must not wait for the file's servers.
    /// Returns the file's size, if the kernel has that or a later one.
    pub(crate) async fn try_refresh_pages(self: &Arc<Self>) -> Option<u64> {
        let result = timeout(OPTIONAL_REFRESH_TIMEOUT, self.refresh_attributes()).await;
        let (attributes, has_size) = result.ok()?.ok()?;
        has_size.then_some(attributes.size)
    }

    /// Follows an append to `file`. The kernel derives its next size from its own offset, which
    /// another node's append may have overtaken.
    pub(crate) async fn correct_size_after_append(self: &Arc<Self>, file: &File) {
        let size = file.get_size();
        if self.state.lock().size.get_expected() != Some(size) {
            Box::pin(self.try_refresh_pages()).await;
        }
    }

    /// Runs [`Self::refresh_pages`] in the background, unless it is running there.
    pub(super) fn start_refresh(self: Arc<Self>) {
        if !self.is_refreshing.swap(true, Relaxed) {
            tokio::spawn(async move {
                match self.refresh_attributes().await {
                    Ok((attributes, _)) => self.refresh_permissions(attributes.permissions).await,
                    Err(error) => {
                        tracing::debug!(number = self.number.0, %error, "cannot refresh an open file")
                    }
                }
                self.retire_earlier_sizes().await;
                self.is_refreshing.store(false, Relaxed);
            });
        }
    }

    /// Answers the GETATTR of an `lseek` or cached read by `thread_id`. These use the kernel's size and
    /// pages even if it discards the reply.
    pub(crate) async fn prepare_cached_call(
        self: &Arc<Self>,
        thread_id: u32,
    ) -> Result<FileAttr, Error> {
        let start_time = Instant::now();
        // An `lseek` holds the file's lock, and may wait for an unresponsive writer.
        let _request = self.begin_locked_request(false);
        self.record_request(thread_id);
        self.protect_marker().await;
        let mut attributes = convert_attributes(&self.refresh_attributes().await?.0);
        // Another node may have read the bytes of a write whose caller has not applied its size.
        if self.state.lock().size.is_pending() {
            Box::pin(self.refresh_size(SizeTarget::Exactly(attributes.size))).await?;
        }
        let state = &mut *self.state.lock();
        if state.would_show_padding(attributes.size) {
            self.discard_pending_attributes(state);
        } else {
            state.size.record_attribute_reply(attributes.size, start_time);
            state.record_attributes(&mut attributes, false);
        }
        Ok(attributes)
    }

    /// Returns what the reply to `request` may carry, once the kernel is ready for it.
    pub(super) async fn prepare_reply(
        self: &Arc<Self>,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        let mut attributes = *reply;
        self.record_request(request.thread_id);
        if request.kind == RequestType::GetAttributes {
            self.protect_marker().await;
        }
        let permissions = Permissions { mode: reply.perm, uid: reply.uid, gid: reply.gid };
        if request.kind == RequestType::Change {
            self.state.lock().applied_permissions = Some(permissions);
        } else if self.state.lock().has_had_write {
            self.refresh_permissions(permissions).await;
        }
        let needs_refresh = {
            let mut state = self.state.lock();
            if !reply.is_exact {
                attributes.size = state.size.get_expected().unwrap_or(reply.size);
            }
            // The caller of a LOOKUP may hold the directory's lock.
            let keeps_pages = !reply.is_exact || request.kind == RequestType::Lookup;
            state.record_attributes(&mut attributes, keeps_pages);
            let size = Some(attributes.size);
            match request.kind {
                // The caller may map the file up to the size that `stat` gives it.
                RequestType::GetAttributes => state.size.get_applied() != size,
                RequestType::Change => state.is_mapped() && state.size.get_applied() != size,
                RequestType::Lookup => false,
            }
        };
        let mut preparation = Box::pin(async {
            self.drop_padded_pages(attributes.size).await?;
            match needs_refresh && reply.is_exact {
                true => self.refresh_size(SizeTarget::AtLeast(attributes.size)).await.map(Some),
                false => Ok(None),
            }
        });
        let result = loop {
            match timeout(OPTIONAL_REFRESH_TIMEOUT, &mut preparation).await {
                Ok(result) => break result.ok(),
                // During a truncation, the kernel may limit the result of a `stat` to its size.
                Err(_) if self.state.lock().is_truncating => {}
                Err(_) => break None,
            }
        };
        // After a timeout, it may hold `write_gate`.
        drop(preparation);
        let is_change = request.kind == RequestType::Change;
        let _gate = OptionFuture::from(is_change.then(|| self.write_gate.read())).await;
        let frozen_size = match is_change {
            true => Box::pin(self.freeze_kernel_size()).await,
            false => None,
        };
        let mut state = self.state.lock();
        if is_change {
            let change = PendingChange::mark_reply(request.thread_id, &mut attributes);
            self.record_change_reply(&mut state, change);
            // `reply` may precede another node's write that the kernel has been given since.
            let leased_size = state.lease_state.as_ref().and_then(LeaseState::get_leased_size);
            let leased_size = leased_size.filter(|_| !state.pages.is_empty());
            let kernel_size = frozen_size.as_ref().map(|(size, _)| *size);
            let size = state.size.get_expected().or(leased_size).or(kernel_size);
            let size = size.unwrap_or(attributes.size);
            state.size.record_reply(size);
            state.change_reply_size = Some(size);
            return FileAttr { size, ..attributes };
        }
        let is_unsafe = match state.is_mapped() {
            // The kernel would zero the last page beyond this size, at any later time.
            true => state.size.get_applied() != Some(attributes.size),
            false => state.would_show_padding(attributes.size),
        };
        // An inexact size may be lower than that of a write which has returned.
        let replaces_marker = request.kind == RequestType::Lookup
            && state.pending_change.is_some_and(|change| change.marker.is_some());
        if is_unsafe || replaces_marker || (!reply.is_exact && state.size.get_expected().is_none())
        {
            self.discard_pending_attributes(&mut state);
        } else if result != Some(Some(true)) {
            state.size.record_attribute_reply(attributes.size, request.start_time);
        }
        attributes
    }
}
