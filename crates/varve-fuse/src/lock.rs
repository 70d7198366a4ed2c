//! `flock` and `fcntl` locks, which hold across nodes.

use fuser::{FileHandle as HandleNumber, LockType};
use varve_client::Error;
use varve_proto::{FileLock, LockMode, LockRequest};

use crate::dispatch::Interrupt;
use crate::file::OpenFiles;

pub(crate) fn convert_lock_type(lock_type: LockType) -> Option<LockMode> {
    match lock_type {
        LockType::Read => Some(LockMode::Shared),
        LockType::Write => Some(LockMode::Exclusive),
        LockType::Unlock => None,
    }
}

impl OpenFiles {
    pub(crate) async fn find_lock_conflict(
        &self,
        handle: HandleNumber,
        request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        self.handles.get_handle(handle)?.file.find_lock_conflict(request).await
    }

    /// Locks or unlocks. With `interrupt`, waits until the lock is free or a signal arrives.
    pub(crate) async fn set_lock(
        &self,
        handle: HandleNumber,
        request: LockRequest,
        interrupt: Option<Interrupt>,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        if request.mode.is_none() {
            return open_file.file.set_lock(request).await;
        }
        match interrupt {
            Some(interrupt) => {
                open_file.file.wait_for_lock(request, interrupt.wait_for_signal()).await?
            }
            None => open_file.file.set_lock(request).await?,
        }
        // Unlike reads, mappings and `splice` would otherwise not show what earlier holders wrote.
        open_file.reference.file.refresh_pages().await
    }
}
