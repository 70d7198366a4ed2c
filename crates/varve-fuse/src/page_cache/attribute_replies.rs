//! Refreshes of an open file in the kernel, and the replies that carry its attributes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use fuser::{FileAttr, FileType, INodeNo};
use tokio::time::timeout;
use varve_client::{Error, FileChange};
use varve_proto::{ContentState, Errno, FileHandle, FileKind, InodeId, Node, Permissions};

use super::cached_file::{CachedFile, FileState};
use super::inode_state::{Call, FileStatus, NewAttributes, Outcome, Purpose};
use crate::attributes::{ReplyAttributes, create_internal_attributes, read_attributes};
use crate::convert::convert_attributes;
use crate::errno::report_stale_inode;

/// Bounds on the wait of a `stat` and of a permission check for a refresh. Either may hold a directory's lock.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const PERMISSION_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// Of this inode.
    GetAttributes(INodeNo),
    /// The kernel always applies the attributes of a change, and no program sees them.
    Change,
}

impl AttributeRequest {
    pub(crate) fn new(request: &fuser::Request, kind: RequestType) -> Self {
        Self { thread_id: request.pid(), kind, start_time: Instant::now() }
    }
}

pub(super) fn get_permissions(attributes: &FileAttr) -> Permissions {
    Permissions { mode: attributes.perm, uid: attributes.uid, gid: attributes.gid }
}

/// The marker replaces the nanoseconds of the access time.
pub(super) fn replace_attributes(attributes: FileAttr, new: NewAttributes) -> FileAttr {
    let Permissions { mode, uid, gid } = new.permissions;
    let seconds =
        attributes.atime.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let atime = SystemTime::UNIX_EPOCH + Duration::new(seconds, new.marker);
    FileAttr { size: new.size, perm: mode, uid, gid, atime, ..attributes }
}

impl FileState {
    /// With automatic invalidation, a new time makes the reply's caller wait for all running READs and
    /// drop the pages. That is avoided unless a program sees the time.
    fn choose_modify_time(&mut self, attributes: &mut FileAttr, is_shown: bool) {
        if !is_shown && self.inode.has_pages() {
            attributes.mtime = self.modify_time.unwrap_or(attributes.mtime);
        }
        self.modify_time = Some(attributes.mtime);
    }
}

impl CachedFile {
    pub(super) fn get_handle(&self) -> FileHandle {
        FileHandle { inode: InodeId(self.number.0), kind: FileKind::Regular }
    }

    async fn fetch_attributes(&self) -> Result<(FileAttr, FileStatus), Error> {
        let result = read_attributes(&self.context.client, Node::File(self.get_handle())).await;
        let attributes = result.map_err(report_stale_inode)?;
        let (size, permissions, contents) =
            (attributes.size, attributes.permissions, attributes.contents);
        let attributes = convert_attributes(&attributes);
        self.state.lock().attributes = Some(attributes);
        Ok((attributes, FileStatus { size, permissions, contents }))
    }

    pub(super) async fn fetch_status(&self) -> Result<FileStatus, Error> {
        Ok(self.fetch_attributes().await?.1)
    }

    pub(crate) async fn fetch_size(&self) -> Result<u64, Error> {
        Ok(self.fetch_status().await?.size)
    }

    /// Returns whether the kernel's size may ever have exceeded the file's after a truncation had returned.
    pub(crate) fn has_had_excess_size(&self) -> bool {
        self.state.lock().inode.has_had_excess_size()
    }

    /// Gives the kernel a state that is no older than this call. With `drops_pages`, that holds even for
    /// a change by this node's client.
    pub(super) async fn refresh_state(
        self: &Arc<Self>,
        purpose: Purpose,
        drops_pages: bool,
    ) -> Result<FileAttr, Error> {
        let sequence = self.context.convert_time(Instant::now());
        let (attributes, mut status) = self.fetch_attributes().await?;
        if drops_pages {
            status.contents = ContentState::Volatile;
        }
        self.begin_call(Call::Refresh { purpose, status, sequence }).finish().await?;
        Ok(attributes)
    }

    /// Gives the kernel pages and a size that are no older than this call.
    pub(crate) async fn refresh_pages(self: &Arc<Self>) -> Result<(), Error> {
        self.refresh_state(Purpose::Use, false).await.map(drop)
    }

    /// Returns false if `change` needs [`Self::apply_foreign_change`].
    pub(super) async fn try_apply_extension(self: &Arc<Self>, change: &FileChange) -> bool {
        let id = self.update(|state| state.inode.begin_extension(change.find_min_size()?));
        let Some(id) = id else { return false };
        self.wrap_call(id).finish().await == Ok(Outcome::Proceed)
    }

    /// Returns once no call on this node can miss a change that precedes this call.
    pub(super) async fn apply_foreign_change(
        self: &Arc<Self>,
        drops_pages: bool,
    ) -> Result<(), Error> {
        match self.refresh_state(Purpose::Notice, drops_pages).await {
            Err(error) if error == Errno::ESTALE => Ok(()),
            result => result.map(drop),
        }
    }

    /// Runs [`Self::refresh_pages`] in the background, unless it is running there.
    pub(super) fn start_refresh(self: Arc<Self>) {
        self.update(|state| state.inode.request_lock_wait());
        if !self.is_refreshing.swap(true, Relaxed) {
            self.clone().start_task(async move {
                if let Err(error) = self.refresh_pages().await {
                    tracing::debug!(number = self.number.0, %error, "cannot refresh an open file");
                }
                self.is_refreshing.store(false, Relaxed);
            });
        }
    }

    /// Completes an open, and with it the subscription. Returns whether the kernel may keep its pages, and
    /// whether a READ of the last page may fail because the mount cannot reach itself.
    pub(crate) async fn prepare_open(
        self: &Arc<Self>,
        thread_id: u32,
    ) -> Result<(bool, bool), Error> {
        self.record_request(thread_id);
        self.refresh_state(Purpose::Open, false).await?;
        let inode = &self.state.lock().inode;
        Ok((inode.has_had_read(), inode.has_unknowable_size()))
    }

    /// Precedes the reply that gives the kernel a writable handle.
    pub(crate) fn record_writable_open(&self) {
        self.state.lock().inode.record_writable_open();
    }

    /// Precedes the subscription for a CREATE by `thread_id`.
    pub(crate) fn begin_create(self: &Arc<Self>, thread_id: u32) {
        self.update(|state| state.inode.begin_create(thread_id));
    }

    /// Precedes the reply to that CREATE.
    pub(crate) fn record_create_reply(self: &Arc<Self>, attributes: &FileAttr) {
        self.update(|state| {
            state.attributes = Some(*attributes);
            state.inode.record_create_reply(attributes.size, get_permissions(attributes));
        });
    }

    /// Answers the GETATTR of an `lseek` or cached read by `thread_id`. These use the kernel's size and
    /// pages even if it discards the reply.
    pub(crate) async fn prepare_cached_call(
        self: &Arc<Self>,
        thread_id: u32,
        is_direct: bool,
    ) -> Result<FileAttr, Error> {
        if !is_direct {
            self.add_reading_thread(thread_id);
            self.wait_for_read_time_slice().await;
        }
        let (request, ()) =
            self.begin_request(false, |state| state.inode.record_thread_request(thread_id));
        let attributes = self.refresh_state(Purpose::Use, false).await?;
        Ok(self.choose_attributes(attributes, request.start_time, true, false).await)
    }

    /// Precedes the reply to the mount's own `lseek`. An append takes its offset under the file's lock, so
    /// this keeps that until the kernel has the size after another node's truncation.
    pub(crate) async fn hold_lock(self: &Arc<Self>) {
        let _request = self.begin_change();
        while self.state.lock().inode.has_excess_size() && self.refresh_pages().await.is_ok() {}
    }

    /// Answers a LOOKUP or GETATTR of the mount's own thread, which may be that of the action `statx_id`.
    pub(super) fn answer_own_request(self: &Arc<Self>, statx_id: Option<u64>) -> FileAttr {
        self.update(|state| {
            let create_attributes =
                || create_internal_attributes(self.number, FileType::RegularFile, 0);
            let mut attributes = state.attributes.unwrap_or_else(create_attributes);
            let Some(new) = statx_id.and_then(|id| state.inode.answer_statx(id)) else {
                state.inode.discard_reply(attributes.size);
                return attributes;
            };
            state.choose_modify_time(&mut attributes, false);
            replace_attributes(attributes, new)
        })
    }

    /// Returns the reply to a GETATTR or LOOKUP that has read `attributes` since `start_time`.
    async fn choose_attributes(
        self: &Arc<Self>,
        mut attributes: FileAttr,
        start_time: Instant,
        uses_size: bool,
        shows_time: bool,
    ) -> FileAttr {
        let (permissions, sequence) =
            (get_permissions(&attributes), self.context.convert_time(start_time));
        let call =
            Call::Attributes { size: attributes.size, is_shown: uses_size, permissions, sequence };
        if let Ok(Outcome::Attributes { size, is_discarded }) = self.begin_call(call).finish().await
        {
            attributes.size = size;
            if !is_discarded {
                self.state.lock().choose_modify_time(&mut attributes, shows_time);
            }
        }
        attributes
    }

    /// Returns the reply to a SETATTR or LINK by `thread_id`, which has read `attributes` after `sequence`.
    async fn prepare_change_reply(
        self: &Arc<Self>,
        thread_id: u32,
        mut attributes: FileAttr,
        mut sequence: u64,
    ) -> FileAttr {
        let (_request, mut may_repeat) = (self.begin_change(), true);
        loop {
            let (size, permissions) = (attributes.size, get_permissions(&attributes));
            let call = self.begin_call(Call::Change {
                size,
                permissions,
                sequence,
                thread_id,
                may_repeat,
            });
            if let Ok(Outcome::Change(new)) = call.finish().await {
                self.state.lock().modify_time = Some(attributes.mtime);
                return replace_attributes(attributes, new);
            }
            let next_sequence = self.context.convert_time(Instant::now());
            // The change has been made, so no error may follow.
            let read = self.context.client.try_get_attributes_of(Node::File(self.get_handle()));
            match timeout(STATUS_TIMEOUT, read).await {
                Ok(Ok(result)) => {
                    (attributes, sequence) = (convert_attributes(&result), next_sequence)
                }
                _ => may_repeat = false,
            }
        }
    }

    /// Returns what the reply to `request` may carry, once the kernel is ready for it.
    pub(super) async fn prepare_reply(
        self: &Arc<Self>,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        let (thread_id, size, permissions) =
            (request.thread_id, reply.size, get_permissions(&reply));
        let sequence = self.context.convert_time(request.start_time);
        if request.kind == RequestType::Change {
            return self.prepare_change_reply(thread_id, *reply, sequence).await;
        }
        let is_status = request.kind != RequestType::Lookup && reply.is_exact;
        let refresh = self.update(|state| {
            state.inode.record_thread_request(thread_id);
            // Each write makes the kernel discard the replies to running requests.
            let lacks_permissions = request.kind != RequestType::Lookup
                && state.has_had_write
                && !state.inode.has_permissions(permissions);
            // The caller of a `stat` may map the file up to its size.
            (is_status || lacks_permissions).then(|| {
                state.attributes = Some(*reply);
                let status = FileStatus { size, permissions, contents: ContentState::Volatile };
                let sequence = if is_status { sequence } else { 0 };
                state.inode.begin_call(Call::Refresh { purpose: Purpose::Status, status, sequence })
            })
        });
        if let Some(call) = refresh.map(|id| self.wrap_call(id)) {
            let mut refresh = std::pin::pin!(call.finish());
            let duration = if is_status { STATUS_TIMEOUT } else { PERMISSION_TIMEOUT };
            // During a truncation or allocation, the kernel may limit the result of a `stat` to its size.
            while futures::poll!(&mut refresh).is_pending()
                && timeout(duration, &mut refresh).await.is_err()
                && is_status
                && self.state.lock().inode.is_discarding_attributes()
            {}
        }
        self.choose_attributes(*reply, request.start_time, is_status, is_status).await
    }
}
