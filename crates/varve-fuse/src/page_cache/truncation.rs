//! A SETATTR with a size, which may also be the kernel's rollback of a failed asynchronous write.
//!
//! A rollback truncates the file to the kernel's size, which would undo other nodes' changes. Its request
//! is that of an `ftruncate` by the same thread, and the kernel ignores its result. So unless the caller's
//! system call is known, a truncation to a size that the kernel has had must not change the file's size.

use std::sync::Arc;
use std::time::Instant;

use fuser::FileAttr;
use varve_client::{Client, Error};
use varve_proto::{ContentState, Errno, InodeId};

use super::attribute_replies::{get_permissions, replace_attributes};
use super::cached_file::{CachedFile, RunningChange};
use super::inode_state::{Call, FileStatus, LockedRequest, Outcome, Purpose};
use crate::system_call::SystemCall;

const MAX_TRUNCATING_THREAD_COUNT: usize = 1024;

/// What a truncation through a handle has to change.
pub(crate) enum TruncationEffect {
    Size,
    /// The file has the requested size, and the request may be a rollback.
    Times,
    /// The same, for a request that is known to be one.
    Nothing,
}

impl CachedFile {
    /// Returns once no call of the mount may zero mapped pages that the truncation could extend.
    pub(crate) async fn begin_truncation(self: &Arc<Self>) -> Result<RunningChange, Errno> {
        let (change, _) = self.begin_request(true, |state| {
            state.inode.begin_locked_request(LockedRequest::Truncation)
        });
        self.begin_call(Call::Truncation).finish().await?;
        self.begin_call(Call::Exclusion { range: 0..0, is_outside_kernel: false })
            .wait_for_outcome()
            .await?;
        Ok(change)
    }

    /// Classifies the truncation to `size` by `thread_id`. Gives `EBUSY` if it may be a rollback, and the
    /// file has another size.
    pub(crate) async fn check_truncation(
        &self,
        thread_id: u32,
        size: u64,
    ) -> Result<TruncationEffect, Error> {
        let (is_kernel_size, is_repeated) = {
            let state = &mut *self.state.lock();
            let sizes = &mut state.truncation_sizes;
            let is_repeated =
                match sizes.len() < MAX_TRUNCATING_THREAD_COUNT || sizes.contains_key(&thread_id) {
                    true => sizes.insert(thread_id, size) == Some(size),
                    false => true,
                };
            (state.inode.may_be_kernel_size(size), is_repeated)
        };
        if !is_kernel_size {
            return Ok(TruncationEffect::Size);
        }
        let call = SystemCall::read_call(thread_id).await;
        let effect =
            match call.and_then(|call| call.is_rollback(self.get_identity(), size, is_repeated)) {
                Some(true) => TruncationEffect::Nothing,
                Some(false) => return Ok(TruncationEffect::Size),
                None => TruncationEffect::Times,
            };
        if self.fetch_status().await?.size == size { Ok(effect) } else { Err(Errno::EBUSY.into()) }
    }

    /// Publishes the truncation by `thread_id`, and returns its reply. `client` may open the file for its lease.
    pub(crate) async fn finish_truncation(
        self: &Arc<Self>,
        thread_id: u32,
        client: Option<Client>,
        read_attributes: impl Future<Output = Result<FileAttr, Errno>>,
    ) -> Result<FileAttr, Error> {
        self.context.client.publish_change(InodeId(self.number.0)).await?;
        let sequence = self.context.convert_time(Instant::now());
        let attributes = read_attributes.await?;
        let (size, permissions) = (attributes.size, get_permissions(&attributes));
        let status = FileStatus { size, permissions, contents: ContentState::Volatile };
        let id = self.update(|state| {
            (state.truncating_client, state.attributes) = (client, Some(attributes));
            state.modify_time = Some(attributes.mtime);
            state.inode.begin_call(Call::Refresh {
                purpose: Purpose::Truncation(thread_id),
                status,
                sequence,
            })
        });
        match self.wrap_call(id).finish().await {
            Ok(Outcome::Change(new)) => Ok(replace_attributes(attributes, new)),
            _ => Err(Errno::EIO.into()),
        }
    }
}
