//! Creates and compares the copy of anything but a directory, without its attributes.

use std::sync::OnceLock;

use anyhow::{bail, ensure};
use bytes::Bytes;
use tokio::task::spawn_blocking;
use varve_client::{Client, Error, ExtentKind, File, OpenOptions};
use varve_proto::{
    Attributes, DirectoryHandle, Errno, FileHandle, FileKind, Name, NewFile, Node,
    STRIPE_UNIT_BYTES,
};

use super::source::{Origin, Source, get_local_version};
use crate::copy::local_file::{Chunk, ChunkReader};

/// The chunks of a regular file, in order.
pub(super) enum Chunks {
    /// The next one.
    Local(Option<Chunk>),
    /// A file of a snapshot or a live copy, and the offset of the next one.
    Snapshot(File, u64),
}

impl Chunks {
    pub(super) async fn open(source: &Source) -> anyhow::Result<Self> {
        let (path, identity, size) = match source.origin {
            Origin::Local(identity) => (source.path.clone(), identity, source.size),
            Origin::Snapshot(ref client, Node::File(file)) => {
                return Ok(Self::Snapshot(client.open_file(file, OpenOptions::READ).await?, 0));
            }
            Origin::Snapshot(..) => bail!(Errno::EISDIR),
        };
        let read_chunk = move || ChunkReader::open(&path, identity, size)?.read_chunk();
        Ok(Self::Local(spawn_blocking(read_chunk).await??))
    }

    /// Returns an offset and the bytes there.
    pub(super) async fn read_next(&mut self) -> anyhow::Result<Option<(u64, Bytes)>> {
        match self {
            Self::Local(next_chunk) => {
                let Some(Chunk { offset, bytes, reader }) = next_chunk.take() else {
                    return Ok(None);
                };
                if let Some(reader) = reader {
                    *next_chunk = spawn_blocking(|| reader.read_chunk()).await??;
                }
                Ok(Some((offset, bytes.into())))
            }
            Self::Snapshot(file, next_offset) => {
                while *next_offset < file.get_size() {
                    let offset = *next_offset;
                    *next_offset += STRIPE_UNIT_BYTES;
                    let bytes = file.read_at(offset, STRIPE_UNIT_BYTES as usize).await?;
                    // A unit of zeros becomes a hole.
                    if bytes.iter().any(|byte| *byte != 0) {
                        return Ok(Some((offset, bytes)));
                    }
                    let data_offset = match file.find_extent(*next_offset, ExtentKind::Data).await {
                        // A mount's socket has no such call.
                        Err(Error::Errno(Errno::EOPNOTSUPP)) => Some(*next_offset),
                        result => result?,
                    };
                    *next_offset = data_offset.map_or(u64::MAX, |it| it - it % STRIPE_UNIT_BYTES);
                }
                Ok(None)
            }
        }
    }
}

/// Creates a file that only its owner may access, and sets `created_file` as soon as it exists.
pub(super) async fn create_copy(
    client: &Client,
    source: &Source,
    parent: DirectoryHandle,
    name: Name,
    created_file: &OnceLock<FileHandle>,
) -> anyhow::Result<FileHandle> {
    if let Some(special_file) = source.special_file.clone() {
        let mode = if source.is_symlink() { 0o777 } else { 0o600 };
        let handle = client.create_at(parent, name, special_file, mode).await?.handle;
        return Ok(*created_file.get_or_init(|| handle));
    }
    let mut chunks = Chunks::open(source).await?;
    let (file, _) = client.create_open_file(parent, name, 0o600, OpenOptions::WRITE).await?;
    let handle = *created_file.get_or_init(|| file.get_handle());
    // A later change of the project would ignore its limit. `copy_attributes` reports a refusal.
    match source.copy_project(client, Node::File(handle)).await {
        Err(Error::Errno(_)) => {}
        result => result?,
    }
    let mut written_size = 0;
    while let Some((offset, bytes)) = chunks.read_next().await? {
        file.write_at(offset, &bytes).await?;
        written_size = offset + bytes.len() as u64;
    }
    if written_size < source.size {
        file.truncate(source.size).await?;
    }
    file.close().await?;
    Ok(handle)
}

/// Fails if the source has changed since its attributes were read.
pub(super) async fn check_unchanged(source: &Source) -> anyhow::Result<()> {
    if let Origin::Snapshot(..) = source.origin {
        return Ok(());
    }
    let path = source.path.clone();
    let metadata = spawn_blocking(|| std::fs::symlink_metadata(path)).await??;
    ensure!(
        source.get_version() == get_local_version(&metadata),
        "the source changed while it was read"
    );
    Ok(())
}

/// Returns whether the inode with `attributes` has the type and the contents of `source`. With
/// `is_quick`, a regular file's size and modification time stand for its contents, unless the
/// source has changed since the copy did.
pub(super) async fn is_equal_copy(
    client: &Client,
    source: &Source,
    attributes: &Attributes,
    is_quick: bool,
) -> anyhow::Result<bool> {
    let Node::File(handle) = attributes.node else { return Ok(false) };
    if let Some(special_file) = source.special_file.clone() {
        return Ok(special_file.get_kind() == handle.kind
            && match special_file {
                NewFile::Symlink { target } => client.readlink_of(handle).await? == target,
                NewFile::CharacterDevice { device } | NewFile::BlockDevice { device } => {
                    attributes.device == device
                }
                _ => true,
            });
    }
    if handle.kind != FileKind::Regular
        || attributes.size != source.size
        || is_quick && attributes.modify_time != source.modify_time
    {
        return Ok(false);
    } else if is_quick && attributes.change_time > source.change_time {
        return Ok(true);
    }
    let compare_file = async {
        let mut chunks = Chunks::Snapshot(client.open_file(handle, OpenOptions::READ).await?, 0);
        let is_equal = has_equal_bytes(&mut chunks, source).await?;
        if let Chunks::Snapshot(file, _) = chunks {
            file.close().await?;
        }
        anyhow::Ok(is_equal)
    };
    match compare_file.await {
        // The copy is damaged, or its data server has lost it.
        Err(error) if error.downcast_ref().is_some_and(|error: &Error| !error.is_retryable()) => {
            Ok(false)
        }
        result => result,
    }
}

/// Compares `chunks` with the contents of `source`, which have the same size. It reads no hole.
pub(super) async fn has_equal_bytes(chunks: &mut Chunks, source: &Source) -> anyhow::Result<bool> {
    let mut readers = [chunks, &mut Chunks::open(source).await?];
    // The rest of each reader's chunk. The offset is `u64::MAX` at the end.
    let mut pieces = [(0, Bytes::new()), (0, Bytes::new())];
    loop {
        for (reader, piece) in readers.iter_mut().zip(&mut pieces) {
            if piece.1.is_empty() {
                *piece = reader.read_next().await?.unwrap_or((u64::MAX, Bytes::new()));
            }
        }
        let [first, second] = &mut pieces;
        let (first, second) = if first.0 <= second.0 { (first, second) } else { (second, first) };
        let is_equal = if first.0 == u64::MAX {
            return Ok(true);
        } else if first.0 == second.0 {
            let length = first.1.len().min(second.1.len());
            take_bytes(first, length) == take_bytes(second, length)
        } else {
            let length = (second.0 - first.0).min(first.1.len() as u64);
            take_bytes(first, length as usize).iter().all(|byte| *byte == 0)
        };
        if !is_equal {
            return Ok(false);
        }
    }
}

fn take_bytes((offset, bytes): &mut (u64, Bytes), length: usize) -> Bytes {
    *offset += length as u64;
    bytes.split_to(length)
}
