//! Single requests to the copies of one stripe, and the disk versions in their replies.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use varve_proto::{
    CopyId, DataCopy, DataError, DataOutput, DataRequest, DataState, InodeId, MonotonicTime,
    ObjectReference, ObjectStatus, WriteSummary,
};

use super::{CopyError, CopyFailure, DataEngine};
use crate::{Cause, Error};

/// The index of the primary among a stripe's copies.
pub(super) const PRIMARY: usize = 0;

/// A client returns an unused grant at the second heartbeat after its last write.
const MAX_SPACE_RETRY_COUNT: u32 = 10;
const SPACE_RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) type CopyReply = Result<(DataOutput, Bytes), DataError>;

pub(super) struct StripeCopies<'a> {
    pub(super) engine: &'a DataEngine,
    pub(super) inode: InodeId,
    pub(super) data: &'a DataState,
    pub(super) stripe_index: usize,
    pub(super) deadline: MonotonicTime,
    pub(super) summary: Mutex<WriteSummary>,
}

impl StripeCopies<'_> {
    pub(super) fn list_copies(&self) -> &[DataCopy] {
        &self.data.layout.stripes[self.stripe_index].copies
    }

    pub(super) fn get_id(&self, index: usize) -> CopyId {
        self.list_copies()[index].get_id()
    }

    /// Returns the indexes of the in-sync copies. Those on connected servers come first.
    pub(super) fn list_readable_indexes(&self) -> Vec<usize> {
        let copies = self.list_copies();
        let mut indexes = Vec::from_iter((0..copies.len()).filter(|it| !copies[*it].is_joining));
        if indexes.len() > 1 && self.engine.has_failed(copies[PRIMARY].server) {
            indexes.sort_by_key(|index| self.engine.has_failed(copies[*index].server));
        }
        indexes
    }

    /// Returns the joining and the removed copies, which may lack writes.
    pub(super) fn list_stale_copies(&self) -> impl Iterator<Item = CopyId> {
        let joining = self.list_copies().iter().filter(|copy| copy.is_joining);
        let removed = self.data.removed_copies.iter();
        let removed = removed.filter(|copy| usize::from(copy.stripe_index) == self.stripe_index);
        joining.map(DataCopy::get_id).chain(removed.map(|copy| copy.id))
    }

    pub(super) fn locate_copy(&self, index: usize) -> ObjectReference {
        self.data.locate_copy(self.inode, self.stripe_index, &self.list_copies()[index])
    }

    /// Returns a reference that any incarnation accepts. No stamp may change through it.
    pub(super) fn locate_in_any_incarnation(&self, index: usize) -> ObjectReference {
        ObjectReference { incarnation: None, ..self.locate_copy(index) }
    }

    /// Sends `request`, again on each new connection, however long the server is unresponsive.
    pub(super) async fn send_until_deadline(
        &self,
        index: usize,
        request: &DataRequest,
        payload: &[Bytes],
    ) -> Result<CopyReply, CopyError> {
        let copy = self.get_id(index);
        let mut retry_count = 0;
        loop {
            match self.engine.send_with_payload(copy.server, self.deadline, request, payload).await
            {
                Ok(Err(DataError::SpaceGranted)) if retry_count < MAX_SPACE_RETRY_COUNT => {}
                Ok(Err(DataError::SpaceGranted)) => return Ok(Err(DataError::NoSpace)),
                Ok(reply) => return Ok(reply),
                Err(error) => return Err(CopyError { copy, failure: CopyFailure::Failed(error) }),
            }
            retry_count += 1;
            self.engine.sleep(SPACE_RETRY_DELAY).await;
        }
    }

    /// Like [`Self::send_until_deadline`], but gives up on an unresponsive server if the stripe has another
    /// in-sync copy.
    pub(super) async fn send_request(
        &self,
        index: usize,
        request: &DataRequest,
        payload: &[Bytes],
    ) -> Result<CopyReply, CopyError> {
        let copy = self.get_id(index);
        let reply = self.send_until_deadline(index, request, payload);
        if self.list_copies().iter().all(|other| other.is_joining || other.get_id() == copy) {
            return reply.await;
        }
        let error = tokio::select! {
            biased;
            result = reply => match result {
                // The client's `unreachable_timeout` has passed.
                Err(CopyError { failure: CopyFailure::Failed(error), .. })
                    if error.is_retryable() && self.engine.get_time() < self.deadline => error,
                result => return result,
            },
            () = self.engine.wait_for_failover(copy.server, self.list_copies()) => {
                let timeout = Error::DataUnavailable { server: copy.server, cause: Cause::Timeout };
                self.engine.get_status(copy.server).err().unwrap_or(timeout)
            }
        };
        Err(CopyError { copy, failure: CopyFailure::Unresponsive(error) })
    }

    /// Like [`Self::send_request`], but omits a `payload` that the server has staged.
    pub(super) async fn send_mirror_write(
        &self,
        index: usize,
        mut request: DataRequest,
        payload: &[Bytes],
    ) -> Result<CopyReply, CopyError> {
        if let DataRequest::MirrorWrite { payload_tag: Some(_), .. } = request {
            match (self.send_request(index, &request, &[]).await?, &mut request) {
                (
                    Err(DataError::PayloadNotStaged),
                    DataRequest::MirrorWrite { payload_tag, .. },
                ) => *payload_tag = None,
                (reply, _) => return Ok(reply),
            }
            self.engine.suspend_staging(self.get_id(index).server);
        }
        self.send_request(index, &request, payload).await
    }

    /// Like [`Self::send_request`], for a caller that handles no refusal.
    pub(super) async fn execute_request(
        &self,
        index: usize,
        request: &DataRequest,
        payload: &[Bytes],
    ) -> Result<(DataOutput, Bytes), CopyError> {
        self.check_reply(index, self.send_request(index, request, payload).await?)
    }

    pub(super) fn check_reply(
        &self,
        index: usize,
        reply: CopyReply,
    ) -> Result<(DataOutput, Bytes), CopyError> {
        reply.map_err(|error| CopyError::from_refusal(self.get_id(index), error))
    }

    #[cold]
    pub(super) fn reject_output(&self, index: usize, output: &DataOutput) -> CopyError {
        let error = DataError::Failed(format!("unexpected reply {output:.200?}"));
        CopyError::from_refusal(self.get_id(index), error)
    }

    /// Adds the disk version of copy `index` to the summary, and the primary's time.
    pub(super) fn record_status(&self, index: usize, status: ObjectStatus) {
        let mut summary = self.summary.lock();
        if let Some(version) = status.version {
            summary.copy_versions.raise_version(self.get_id(index), version);
        }
        if index == PRIMARY {
            summary.time = summary.time.max(status.modify_time);
        }
    }

    pub(super) fn record_object_size(&self, object_size: u64) {
        let size = self.data.layout.get_file_size(self.stripe_index, object_size);
        let mut summary = self.summary.lock();
        summary.size = summary.size.max(size);
    }
}
