//! One WRITE that is no write-back: its position, its lease, its publication and its reply.
//!
//! The request has the descriptor's flags, but not `RWF_APPEND` or `RWF_NOAPPEND`. They do not matter at
//! the end of a file under the exclusive lease. Elsewhere they come from the caller's system call. If that
//! does not show them, the write is made only where no value of them replaces other bytes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::Duration;

use varve_client::{Error, File};
use varve_proto::{ContentState, Errno, InodeId};

use super::cached_file::{CachedFile, RunningCall, RunningChange};
use super::inode_state::{ALL_PAGES, Call, Continuation, LockedRequest, Outcome, Sequence};
use super::page_reads::align_to_pages;
use crate::system_call::{AppendFlag, FileIdentity, SystemCall};

/// How long a recalled lease is kept for a publication, which may be waiting for the recalling READ.
/// A request below `LONG_REQUEST_BYTES` has a continuation only if it has hundreds of buffers.
const SHORT_REQUEST_RECALL_DELAY: Duration = Duration::from_millis(20);
const LONG_REQUEST_RECALL_DELAY: Duration = Duration::from_secs(1);
const LONG_REQUEST_BYTES: u64 = 64 << 10;
/// A caller's buffer may map a file whose lease waits for that of its append.
const PAGE_FAULT_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub(crate) struct WriteRequest {
    pub(crate) thread_id: u32,
    pub(crate) offset: u64,
    pub(crate) byte_count: u64,
    /// The descriptor has `O_APPEND`.
    pub(crate) has_append_flag: bool,
    /// The descriptor has `O_DIRECT`.
    pub(crate) is_direct: bool,
}

impl WriteRequest {
    /// It has one byte, because the exclusion of an empty range never ends.
    fn for_holes(thread_id: u32, offset: u64) -> Self {
        Self { thread_id, offset, byte_count: 1, has_append_flag: false, is_direct: false }
    }
}

/// What a request's system call may do after it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sequel {
    Nothing,
    /// Another request, which needs nothing from this one.
    Write,
    /// Another request with unknown flags, which compares its offset with the file's size.
    CheckedWrite,
    /// Another request of an append, for which the lease stays.
    Append,
}

pub(crate) struct WriteCall {
    request: WriteRequest,
    sequence: Sequence,
    continuation: Option<Continuation>,
    /// The offset may be the kernel's size.
    may_append: bool,
    is_first_write: bool,
    /// Keeps the pages that the write changes from becoming dirty, until it has been made.
    exclusion: Option<RunningCall>,
    has_no_pages: bool,
    sequel: Sequel,
    change: RunningChange,
}

/// The reply to a WRITE. It must be dropped after it has been sent.
pub(crate) struct WrittenBytes {
    pub(crate) count: u32,
    request: Option<(Arc<CachedFile>, Sequence)>,
}

impl From<u32> for WrittenBytes {
    fn from(count: u32) -> Self {
        Self { count, request: None }
    }
}

impl Drop for WrittenBytes {
    fn drop(&mut self) {
        if let Some((file, sequence)) = &self.request {
            file.sent_write_sequence.fetch_max(*sequence, Release);
        }
    }
}

impl CachedFile {
    pub(super) fn get_identity(&self) -> FileIdentity {
        let device = self.context.inode_directory.get_mount_point().device;
        FileIdentity { device, number: self.number.0 }
    }

    pub(crate) fn begin_write(self: &Arc<Self>, request: WriteRequest) -> WriteCall {
        let WriteRequest { thread_id, offset, .. } = request;
        self.begin_write_call(request, LockedRequest::Write { thread_id, offset })
    }

    /// To the kernel's size, an allocation is a write that ends at `end`.
    pub(crate) fn begin_allocation(self: &Arc<Self>, thread_id: u32, end: u64) -> WriteCall {
        self.begin_write_call(WriteRequest::for_holes(thread_id, end), LockedRequest::Allocation)
    }

    pub(crate) fn begin_punch(self: &Arc<Self>, thread_id: u32) -> WriteCall {
        self.begin_write(WriteRequest::for_holes(thread_id, 0))
    }

    fn begin_write_call(
        self: &Arc<Self>,
        request: WriteRequest,
        locked_request: LockedRequest,
    ) -> WriteCall {
        let WriteRequest { offset, byte_count, .. } = request;
        let (change, (sequence, continuation, may_append, is_first_write, exclusion_id)) = self
            .begin_request(true, |state| {
                let (sequence, continuation) = state.inode.begin_locked_request(locked_request);
                let may_append = continuation.is_some() || state.inode.may_be_kernel_size(offset);
                let end = if may_append || request.has_append_flag {
                    u64::MAX
                } else {
                    offset + byte_count
                };
                let exclusion = Call::Exclusion {
                    range: align_to_pages(offset..end),
                    is_outside_kernel: false,
                };
                let is_first_write = !std::mem::replace(&mut state.has_had_write, true);
                (
                    sequence,
                    continuation,
                    may_append,
                    is_first_write,
                    state.inode.begin_call(exclusion),
                )
            });
        let exclusion = self.wrap_call(exclusion_id);
        let may_continue = byte_count >= self.context.request_limit.get_page_count();
        WriteCall {
            request,
            sequence,
            continuation,
            may_append,
            is_first_write,
            has_no_pages: exclusion.try_take_outcome().is_some(),
            exclusion: Some(exclusion),
            sequel: if may_continue { Sequel::Write } else { Sequel::Nothing },
            change,
        }
    }
}

impl WriteCall {
    /// Returns whether the exclusive lease should replace the call's flags. It is kept for a continuation.
    fn prefers_lease(&self, file: &File) -> bool {
        let is_contended =
            || file.needs_publication() || self.change.file.state.lock().inode.is_lease_recalled();
        file.get_size() == self.request.offset
            && file.get_content_state() != ContentState::Volatile
            && match file.has_writer() {
                true => self.sequel == Sequel::Nothing || !is_contended(),
                false => self.is_first_write,
            }
    }

    /// Follows the grant of the lease. Returns whether the write appends, unless its flags matter.
    fn accept_end_of_file(&mut self, file: &File) -> Option<bool> {
        if file.get_size() != self.request.offset {
            return None;
        } else if self.sequel != Sequel::Nothing {
            self.sequel = Sequel::Append;
        }
        Some(self.request.has_append_flag)
    }

    /// Returns whether the write appends, if it may be buffered under the exclusive lease at once.
    pub(crate) fn try_choose_position(&mut self, file: &File) -> Option<bool> {
        if !self.has_no_pages {
            return None;
        } else if !self.may_append {
            return (!self.request.has_append_flag).then_some(false);
        } else if !file.has_writer() || !self.prefers_lease(file) {
            return None;
        } else if self.sequel != Sequel::Nothing {
            let lease = self.change.file.begin_call(Call::Lease);
            lease.try_take_outcome().filter(|it| *it == Outcome::Proceed)?;
            lease.into_id();
        }
        self.accept_end_of_file(file)
    }

    /// The lease stays until the caller has released the file's lock.
    pub(crate) async fn acquire_lease(&self) -> Result<(), Errno> {
        self.change.file.begin_call(Call::Lease).finish().await.map(drop)
    }

    async fn read_system_call(&self) -> Option<(SystemCall, AppendFlag)> {
        let call = SystemCall::read_call(self.request.thread_id).await;
        let call = call.filter(|call| !(self.request.is_direct && call.may_hide_ring_request()))?;
        let flag = call.find_append_flag(self.change.file.get_identity()).await?;
        Some((call, flag))
    }

    /// Returns whether the write appends, once it may be made. Gives `EBUSY` if another node's change has
    /// made its position ambiguous, or would split an append.
    pub(crate) async fn choose_position(&mut self, file: &File) -> Result<bool, Error> {
        if let Some(exclusion) = self.exclusion.as_ref().filter(|_| !self.has_no_pages) {
            exclusion.wait_for_outcome().await?;
        }
        let WriteRequest { offset, byte_count, has_append_flag, .. } = self.request;
        if !self.may_append && !has_append_flag {
            return Ok(false);
        } else if self.may_append && self.prefers_lease(file) {
            self.acquire_lease().await?;
            if let Some(is_append) = self.accept_end_of_file(file) {
                return Ok(is_append);
            }
        }
        let call = self.read_system_call().await;
        if call.as_ref().is_some_and(|(call, _)| call.has_write_length(byte_count)) {
            self.continuation = None;
        }
        let continued_size = self.continuation.and_then(|it| it.file_size);
        let (is_append, required_size) =
            match (call.as_ref().map(|(_, flag)| *flag), has_append_flag) {
                (Some(AppendFlag::NoAppend), _) | (Some(AppendFlag::Absent), false) => {
                    (false, None)
                }
                (Some(_), _) => (true, continued_size),
                (None, true) if self.may_append => (true, continued_size),
                // Only `RWF_NOAPPEND` gives such an offset. Kernels that lack the flag give this error too.
                (None, true) => return Err(Errno::EOPNOTSUPP.into()),
                (None, false) => (false, Some(offset)),
            };
        let page_limit = self.change.file.context.request_limit.get_page_count();
        self.sequel = match self.sequel {
            Sequel::Nothing => Sequel::Nothing,
            _ if call.is_some_and(|(call, _)| call.is_last_write(byte_count, page_limit)) => {
                Sequel::Nothing
            }
            _ if is_append => Sequel::Append,
            _ if required_size.is_some() => Sequel::CheckedWrite,
            _ => Sequel::Write,
        };
        if self.sequel == Sequel::Append || required_size.is_some() {
            self.acquire_lease().await?;
            if required_size.is_some_and(|size| size != file.get_size()) {
                return Err(Errno::EBUSY.into());
            }
        } else {
            self.change.file.update(|state| state.inode.set_continuation(None, false));
        }
        Ok(is_append)
    }

    /// Precedes a write that is not buffered. Its failure ends the lease, which dirty pages need.
    pub(crate) async fn exclude_all_pages(&self) -> Result<impl Drop + use<>, Errno> {
        let exclusion = self
            .change
            .file
            .begin_call(Call::Exclusion { range: ALL_PAGES, is_outside_kernel: false });
        exclusion.wait_for_outcome().await?;
        Ok(exclusion)
    }

    /// Runs and publishes a `change` that is no write, and that may be applied in part if it fails. With
    /// `keeps_lease`, that of [`Self::acquire_lease`] stays, unless the publication may be waiting for it.
    pub(crate) async fn change_contents(
        &mut self,
        change: impl Future<Output = Result<(), Error>>,
        keeps_lease: bool,
    ) -> Result<(), Error> {
        let exclusion = self.exclude_all_pages().await?;
        let result = change.await;
        drop((exclusion, self.exclusion.take()));
        let cached_file = &self.change.file;
        let recall = cached_file.update(|state| {
            state.inode.set_continuation(None, keeps_lease);
            state.lease.as_ref().filter(|_| keeps_lease).map(|(lease, _)| lease.wait_for_recall())
        });
        let return_lease = async {
            if let Some(recall) = recall {
                recall.await;
                tokio::time::sleep(LONG_REQUEST_RECALL_DELAY).await;
                cached_file.update(|state| state.inode.set_continuation(None, false));
            }
            std::future::pending().await
        };
        tokio::select! {
            publication = cached_file.context.client.publish_change(InodeId(cached_file.number.0)) => publication.and(result),
            never = return_lease => never,
        }
    }

    /// Drops the pages once the caller has released the file's lock, and so has ceased to change them.
    pub(crate) fn drop_pages_after_reply(&self) {
        let file = self.change.file.clone();
        tokio::spawn(async move {
            let drop_pages = async {
                file.context.notifier.wait_for_inode_lock(file.number).await?;
                file.apply_foreign_change(true).await
            };
            if let Err(error) = drop_pages.await {
                tracing::warn!(number = file.number.0, %error, "cannot drop the pages of a punch");
            }
        });
    }

    /// Like [`Self::change_contents`], for an `allocation`. The kernel may have got a size that its failure undoes.
    pub(crate) async fn extend_contents(
        &mut self,
        allocation: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        self.change.file.begin_call(Call::Truncation).finish().await?;
        let result = self.change_contents(allocation, false).await;
        if matches!(result, Err(Error::Errno(_))) {
            self.change.file.apply_foreign_change(true).await?;
        }
        result
    }

    /// Follows [`Self::change_contents`], for a reply that raises the kernel's size to the request's offset.
    pub(crate) async fn finish_published(self) -> Result<WrittenBytes, Error> {
        let WriteRequest { thread_id, offset: end, .. } = self.request;
        let cached_file = &self.change.file;
        cached_file
            .begin_call(Call::Write { end, thread_id, may_continue: false })
            .finish()
            .await?;
        Ok(WrittenBytes { count: 0, request: Some((cached_file.clone(), self.sequence)) })
    }

    /// Follows the failure of this request. Its call returns the count of the earlier ones, which may have
    /// left their publication to it.
    pub(crate) async fn abandon(mut self) -> Result<(), Error> {
        let (cached_file, exclusion) = (&self.change.file, self.exclusion.take());
        if self.continuation.is_some() {
            drop(exclusion);
            cached_file.update(|state| state.inode.set_continuation(None, false));
            cached_file.context.client.publish_change(InodeId(cached_file.number.0)).await?;
        }
        Ok(())
    }

    /// Follows the write of `byte_count` bytes to `file`. A short count ends the system call.
    pub(crate) async fn finish(
        mut self,
        file: &File,
        byte_count: u64,
        is_append: bool,
    ) -> Result<WrittenBytes, Error> {
        let WriteRequest { thread_id, offset, .. } = self.request;
        let (end, size) = (offset + byte_count, file.get_size());
        let sequel =
            if byte_count == self.request.byte_count { self.sequel } else { Sequel::Nothing };
        let continuation =
            matches!(sequel, Sequel::Append | Sequel::CheckedWrite).then(|| Continuation {
                thread_id,
                offset: end,
                start_offset: self.continuation.map_or(offset, |it| it.start_offset),
                file_size: (sequel == Sequel::Append).then_some(size),
            });
        // The kernel derives its next size from its own offset, which another node's append may have overtaken.
        let (needs_refresh, needs_publication) =
            (is_append && size != end, file.needs_publication());
        let reply = Call::Write { end, thread_id, may_continue: sequel != Sequel::Nothing };
        let (cached_file, exclusion_id) =
            (&self.change.file, self.exclusion.take().map(RunningCall::into_id));
        let reply_id = cached_file.update(|state| {
            exclusion_id.inspect(|id| state.inode.drop_call(*id));
            state.inode.set_continuation(continuation, sequel == Sequel::Append);
            (!needs_refresh && !needs_publication).then(|| state.inode.begin_call(reply.clone()))
        });
        let reply = match reply_id {
            Some(id) => cached_file.wrap_call(id),
            None => {
                let refresh = async {
                    if needs_refresh { cached_file.refresh_pages().await } else { Ok(()) }
                };
                let publication =
                    self.publish_write(file, continuation.filter(|_| sequel == Sequel::Append));
                Box::pin(futures::future::try_join(refresh, publication)).await?;
                cached_file.begin_call(reply)
            }
        };
        reply.finish().await?;
        Ok(WrittenBytes {
            count: byte_count as u32,
            request: Some((cached_file.clone(), self.sequence)),
        })
    }

    /// Waits until the other nodes that have the file open have the write. The lease stays for `append`,
    /// but not for long once it is recalled: such a node may need to read before it can confirm.
    async fn publish_write(&self, file: &File, append: Option<Continuation>) -> Result<(), Error> {
        let cached_file = &self.change.file;
        let (client, inode) = (cached_file.context.client.clone(), InodeId(cached_file.number.0));
        let recall =
            cached_file.state.lock().lease.as_ref().map(|(lease, _)| lease.wait_for_recall());
        let mut publication = Box::pin(async move { client.publish_change(inode).await });
        let (Some(mut append), Some(recall)) = (append, recall) else { return publication.await };
        let is_long = self.request.byte_count >= LONG_REQUEST_BYTES;
        let delay = if is_long { LONG_REQUEST_RECALL_DELAY } else { SHORT_REQUEST_RECALL_DELAY };
        let expiry = pin!(async {
            recall.await;
            tokio::time::sleep(delay).await;
            let (call, _) = self.read_system_call().await?;
            let inspection =
                call.has_next_write(append.offset - append.start_offset, append.offset);
            tokio::time::timeout(PAGE_FAULT_TIMEOUT, inspection).await.ok()?
        });
        let has_next_write = tokio::select! {
            result = &mut publication => return result,
            has_next_write = expiry => has_next_write,
        };
        if has_next_write == Some(true) {
            // The call's last request publishes all its bytes, also if it fails.
            tokio::spawn(publication);
            return Ok(());
        }
        cached_file.update(|state| state.inode.set_continuation(None, false));
        publication.await?;
        if has_next_write.is_none() {
            // The kernel's size then tells a continuation from the next call, unless it is not larger.
            self.acquire_lease().await?;
            cached_file.refresh_pages().await?;
            append
                .file_size
                .take_if(|size| *size != file.get_size() && file.get_size() <= append.offset);
            cached_file.update(|state| state.inode.set_continuation(Some(append), true));
        }
        Ok(())
    }
}
