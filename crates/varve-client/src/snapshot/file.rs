//! An open file of a snapshot.

use async_trait::async_trait;
use bytes::Bytes;
use varve_proto::{ContentState, Errno, FileHandle, FileKind, SnapshotEpoch};

use crate::file::snapshot_reader::SnapshotReader;
use crate::file::{ExtentKind, find_dense_extent};
use crate::file_backend::FileBackend;
use crate::{Client, Error, OpenOptions};

pub(super) struct SnapshotFile {
    handle: FileHandle,
    size: u64,
    /// The bytes from here to `size` are 0.
    inline_bytes: Bytes,
    /// `None` for a file that is empty or inline.
    objects: Option<SnapshotReader>,
}

impl SnapshotFile {
    /// `client` reads `snapshot`.
    pub(super) async fn open_file(
        client: &Client,
        (live_client, snapshot): (Client, SnapshotEpoch),
        handle: FileHandle,
        options: OpenOptions,
    ) -> Result<Self, Error> {
        if handle.kind != FileKind::Regular {
            return Err(Errno::EINVAL.into());
        }
        let state = client.get_file_state(handle.inode, options.get_access()).await?;
        let data = state.data.unwrap_or_default();
        let objects = (data.uses_objects(state.size))
            .then(|| {
                SnapshotReader::new(
                    live_client,
                    handle.inode,
                    (client.clone(), snapshot),
                    state.size,
                )
            })
            .transpose()?;
        Ok(Self { handle, size: state.size, inline_bytes: data.contents.bytes, objects })
    }
}

#[async_trait]
impl FileBackend for SnapshotFile {
    fn get_handle(&self) -> FileHandle {
        self.handle
    }

    fn get_size(&self) -> u64 {
        self.size
    }

    async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        let length = self.size.saturating_sub(offset).min(length as u64);
        if let Some(objects) = self.objects.as_ref().filter(|_| length > 0) {
            return objects.read_range(offset..offset + length).await;
        }
        let mut bytes = vec![0; length as usize];
        let stored = self.inline_bytes.get(offset as usize..).unwrap_or_default();
        let stored_count = stored.len().min(bytes.len());
        bytes[..stored_count].copy_from_slice(&stored[..stored_count]);
        Ok(bytes.into())
    }

    async fn find_extent(&self, offset: u64, kind: ExtentKind) -> Result<Option<u64>, Error> {
        let offset = match (&self.objects, kind) {
            (_, ExtentKind::Hole) => offset,
            (Some(objects), ExtentKind::Data) => objects.skip_holes(offset).await?,
            (None, ExtentKind::Data) if offset < self.inline_bytes.len() as u64 => offset,
            (None, ExtentKind::Data) => self.size,
        };
        Ok(find_dense_extent(offset, kind, self.size))
    }

    async fn write_at(&self, _: u64, _: &[u8]) -> Result<(), Error> {
        Err(Errno::EBADF.into())
    }

    async fn append(&self, _: &[u8]) -> Result<u64, Error> {
        Err(Errno::EBADF.into())
    }

    async fn truncate(&self, _: u64) -> Result<(), Error> {
        Err(Errno::EBADF.into())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn flush(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn close(self: Box<Self>) -> Result<(), Error> {
        Ok(())
    }

    fn get_content_state(&self) -> ContentState {
        ContentState::default()
    }

    fn has_writer(&self) -> bool {
        false
    }

    fn has_seen_other_writer(&self) -> bool {
        false
    }
}
