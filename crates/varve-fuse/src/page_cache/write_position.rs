//! Decides whether a WRITE appends.
//!
//! The request has the descriptor's flags, but not `RWF_APPEND` or `RWF_NOAPPEND`. If the caller's
//! system call does not show those, the write is made only where no value of them replaces other bytes.

use std::sync::Arc;

use varve_client::{Error, File};
use varve_proto::Errno;

use super::append_lease::Continuation;
use super::cached_file::CachedFile;
use crate::system_call::{AppendFlag, FileIdentity, SystemCall};

/// The arguments of a WRITE that is no write-back.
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

/// Keeps the lease that the write needs, until it is dropped.
pub(crate) struct WritePosition<'a> {
    cached_file: &'a CachedFile,
    request: WriteRequest,
    pub(crate) is_append: bool,
    /// The call may be an append with further requests.
    may_continue: bool,
    keeps_lease: bool,
}

impl Drop for WritePosition<'_> {
    fn drop(&mut self) {
        self.cached_file.state.lock().append.end_write(self.keeps_lease);
    }
}

impl WritePosition<'_> {
    /// Follows the write of `byte_count` bytes to `file`. A short count ends the call.
    pub(crate) fn finish_write(mut self, file: &File, byte_count: u64) {
        let WriteRequest { thread_id, offset, .. } = self.request;
        let may_continue = self.may_continue && byte_count == self.request.byte_count;
        self.cached_file.record_written_contents(file, !may_continue);
        self.keeps_lease = may_continue && self.is_append;
        let file_size = self.is_append.then(|| file.get_size());
        let continuation = Continuation { thread_id, offset: offset + byte_count, file_size };
        self.cached_file.state.lock().append.continuation = may_continue.then_some(continuation);
    }
}

impl CachedFile {
    pub(super) fn get_identity(&self) -> FileIdentity {
        let device = self.context.inode_directory.get_mount_point().device;
        FileIdentity { device, number: self.number.0 }
    }

    /// Gives `EBUSY` if another node's change has made the position ambiguous, or would split an append.
    pub(crate) async fn choose_write_position(
        self: &Arc<Self>,
        file: &File,
        request: WriteRequest,
    ) -> Result<WritePosition<'_>, Error> {
        let WriteRequest { thread_id, offset, byte_count, has_append_flag, is_direct } = request;
        let (continuation, may_append) = {
            let mut state = self.state.lock();
            let continuation = state.append.continuation.take();
            let continuation =
                continuation.filter(|it| it.thread_id == thread_id && it.offset == offset);
            (continuation, continuation.is_some() || state.size.history.may_contain(offset))
        };
        let call = SystemCall::read_call(thread_id).await;
        let call = call.filter(|call| !(is_direct && call.may_hide_ring_request()));
        let flag = match &call {
            Some(call) => call.find_append_flag(self.get_identity()).await,
            None => None,
        };
        let continued_size = continuation.and_then(|it| it.file_size);
        let (is_append, required_size) = match (flag, has_append_flag) {
            (Some(AppendFlag::NoAppend), _) | (Some(AppendFlag::Absent), false) => (false, None),
            (Some(_), _) => (true, continued_size),
            (None, true) if may_append => (true, continued_size),
            // Only `RWF_NOAPPEND` gives such an offset. Kernels that lack the flag give this error too.
            (None, true) => return Err(Errno::EOPNOTSUPP.into()),
            (None, false) => (false, may_append.then_some(offset)),
        };
        let page_limit = self.context.request_limit.get_page_count();
        let is_last_request = byte_count < page_limit
            || call
                .is_some_and(|call| flag.is_some() && call.is_last_write(byte_count, page_limit));
        let may_continue = !is_last_request && (is_append || required_size.is_some());
        let position = WritePosition {
            cached_file: self,
            request,
            is_append,
            may_continue,
            keeps_lease: false,
        };
        if may_continue || required_size.is_some() {
            let acquisition = self.acquire_append_lease(file, may_continue && is_append);
            let size = Box::pin(acquisition).await?;
            if required_size.is_some_and(|required_size| required_size != size) {
                return Err(Errno::EBUSY.into());
            }
        }
        Ok(position)
    }
}
