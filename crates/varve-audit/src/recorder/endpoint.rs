//! File access through the library or through a mount, in units of cells.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, FallocateFlags, FlockOperation, Mode, OFlags, fallocate, fcntl_lock, flock,
    linkat,
};
use tokio::runtime::Runtime;
use varve_client::proto::{LockClass, LockMode, LockRequest};
use varve_client::{Client, File};

use crate::record::{Extent, INITIAL_MODE};

const CELL_BYTES: usize = 8;
const READ_BYTES: usize = 256 << 10;

pub(super) enum Endpoint<'a> {
    Library(Client, &'a Runtime),
    Mount(&'a Path),
}

pub(super) enum OpenFile<'a> {
    Library(Box<File>, &'a Runtime),
    Mount(fs::File),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    Read,
    Write,
    ReadWrite,
    Append,
    Truncate,
}

fn encode_cells(write_id: u32, cell_count: u32) -> Vec<u8> {
    let encode_cell = |index| (u64::from(write_id) << 32 | u64::from(index)).to_le_bytes();
    (0..cell_count).flat_map(encode_cell).collect()
}

fn decode_cells(bytes: &[u8]) -> Vec<Extent> {
    let mut extents: Vec<Extent> = Vec::new();
    for chunk in bytes.chunks(CELL_BYTES) {
        // A partial cell, or a hole that is not zero, gets an ID that nobody wrote.
        let cell = chunk.try_into().map_or(u64::MAX, u64::from_le_bytes);
        let write_id = if cell != 0 && cell >> 32 == 0 { u32::MAX } else { (cell >> 32) as u32 };
        match extents.last_mut() {
            Some(last)
                if last.write_id == write_id
                    && (cell == 0
                        || last.first_index.wrapping_add(last.cell_count) == cell as u32) =>
            {
                last.cell_count += 1;
            }
            _ => extents.push(Extent { write_id, first_index: cell as u32, cell_count: 1 }),
        }
    }
    extents
}

fn to_bytes(cell_count: u32) -> u64 {
    u64::from(cell_count) * CELL_BYTES as u64
}

impl<'a> Endpoint<'a> {
    pub(super) fn create_file(&self, path: &str) -> io::Result<()> {
        match self {
            Self::Library(client, runtime) => {
                Ok(runtime.block_on(client.create(path, INITIAL_MODE)).map(drop)?)
            }
            Self::Mount(root) => fs::File::create_new(root.join(path)).map(drop),
        }
    }

    pub(super) fn open_file(&self, path: &str, access: Access) -> io::Result<OpenFile<'a>> {
        let read = matches!(access, Access::Read | Access::ReadWrite);
        let (write, truncate) = (access != Access::Read, access == Access::Truncate);
        match self {
            Self::Library(client, runtime) => {
                let options = varve_client::OpenOptions { read, write, truncate, execute: false };
                let file = runtime.block_on(client.open(path, options))?;
                Ok(OpenFile::Library(Box::new(file), runtime))
            }
            Self::Mount(root) => {
                let mut options = OpenOptions::new();
                options.read(read).write(write).truncate(truncate).append(access == Access::Append);
                options.open(root.join(path)).map(OpenFile::Mount)
            }
        }
    }

    /// Creates a file without a name, calls `write_file`, and then links the file to `path`.
    pub(super) fn link_temporary_file(
        &self,
        path: &str,
        write_file: impl FnOnce(&OpenFile) -> io::Result<()>,
    ) -> io::Result<OpenFile<'a>> {
        match self {
            Self::Library(client, runtime) => {
                let (parent, name) = runtime.block_on(client.resolve_parent(path))?;
                let options = varve_client::OpenOptions::WRITE;
                let create = client.create_temporary_file(parent, INITIAL_MODE, options, true);
                let (file, _) = runtime.block_on(create)?;
                let handle = file.get_handle();
                let file = OpenFile::Library(Box::new(file), runtime);
                write_file(&file)?;
                runtime.block_on(client.link_at(handle, parent, name))?;
                Ok(file)
            }
            Self::Mount(root) => {
                let path = root.join(path);
                let parent = path.parent().expect("`path` is below the mount");
                let (flags, mode) =
                    (OFlags::TMPFILE | OFlags::WRONLY, Mode::from_raw_mode(INITIAL_MODE.into()));
                let descriptor = rustix::fs::open(parent, flags, mode)?;
                let source = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
                let file = OpenFile::Mount(descriptor.into());
                write_file(&file)?;
                linkat(CWD, source, CWD, &path, AtFlags::SYMLINK_FOLLOW)?;
                Ok(file)
            }
        }
    }

    pub(super) fn read_file(&self, path: &str) -> io::Result<Vec<Extent>> {
        self.open_file(path, Access::Read)?.read_cells(0, u32::MAX)
    }

    pub(super) fn list_names(&self, path: &str) -> io::Result<Vec<String>> {
        match self {
            Self::Library(client, runtime) => runtime.block_on(async {
                let entries = client.read_directory(path).await?.collect_entries().await?;
                Ok(entries.iter().map(|entry| entry.name.to_string()).collect())
            }),
            Self::Mount(root) => fs::read_dir(root.join(path))?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect(),
        }
    }
}

impl OpenFile<'_> {
    /// Reads sequentially, which starts the read-ahead, up to `cell_count` cells.
    pub(super) fn read_cells(&self, offset: u32, cell_count: u32) -> io::Result<Vec<Extent>> {
        let mut bytes = Vec::new();
        loop {
            let old_length = bytes.len();
            let position = to_bytes(offset) + old_length as u64;
            let length = READ_BYTES.min(to_bytes(cell_count) as usize - old_length);
            match self {
                _ if length == 0 => {}
                Self::Library(file, runtime) => {
                    bytes.extend_from_slice(&runtime.block_on(file.read_at(position, length))?);
                }
                Self::Mount(file) => {
                    bytes.resize(old_length + length, 0);
                    let read_length = file.read_at(&mut bytes[old_length..], position)?;
                    bytes.truncate(old_length + read_length);
                }
            }
            if bytes.len() == old_length {
                return Ok(decode_cells(&bytes));
            }
        }
    }

    pub(super) fn write_cells(&self, offset: u32, write_id: u32, count: u32) -> io::Result<()> {
        let (offset, bytes) = (to_bytes(offset), encode_cells(write_id, count));
        match self {
            Self::Library(file, runtime) => Ok(runtime.block_on(file.write_at(offset, &bytes))?),
            Self::Mount(file) => file.write_all_at(&bytes, offset),
        }
    }

    pub(super) fn append_cells(&mut self, write_id: u32, cell_count: u32) -> io::Result<()> {
        let bytes = encode_cells(write_id, cell_count);
        match self {
            Self::Library(file, runtime) => Ok(runtime.block_on(file.append(&bytes)).map(drop)?),
            Self::Mount(file) => file.write_all(&bytes),
        }
    }

    pub(super) fn truncate_cells(&self, size: u32) -> io::Result<()> {
        match self {
            Self::Library(file, runtime) => Ok(runtime.block_on(file.truncate(to_bytes(size)))?),
            Self::Mount(file) => file.set_len(to_bytes(size)),
        }
    }

    pub(super) fn punch_cells(&self, offset: u32, cell_count: u32) -> io::Result<()> {
        let (offset, length) = (to_bytes(offset), to_bytes(cell_count));
        match self {
            Self::Library(file, runtime) => {
                Ok(runtime.block_on(file.punch_hole(offset..offset + length))?)
            }
            Self::Mount(file) => {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                Ok(fallocate(file, flags, offset, length)?)
            }
        }
    }

    /// Takes an exclusive lock on the whole file without waiting, or releases it.
    pub(super) fn set_lock(&self, class: LockClass, is_locked: bool) -> io::Result<()> {
        match self {
            Self::Library(file, runtime) => {
                let (mode, end) = (is_locked.then_some(LockMode::Exclusive), i64::MAX as u64);
                let request = LockRequest { class, owner: 1, pid: 1, start: 0, end, mode };
                Ok(runtime.block_on(file.set_lock(request))?)
            }
            Self::Mount(file) => {
                let operation = match is_locked {
                    true => FlockOperation::NonBlockingLockExclusive,
                    false => FlockOperation::Unlock,
                };
                match class {
                    LockClass::Flock => Ok(flock(file, operation)?),
                    LockClass::Range => Ok(fcntl_lock(file, operation)?),
                }
            }
        }
    }

    /// Returns false if another owner has the lock.
    pub(super) fn try_lock(&self, class: LockClass) -> io::Result<bool> {
        match self.set_lock(class, true) {
            Err(error) if error.raw_os_error() == Some(libc::EAGAIN) => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub(super) fn sync_writes(&self) -> io::Result<()> {
        match self {
            Self::Library(file, runtime) => Ok(runtime.block_on(file.sync())?),
            Self::Mount(file) => file.sync_all(),
        }
    }

    /// Confirms the writes with either `fsync` or `close`.
    pub(super) fn confirm_writes(self) -> io::Result<()> {
        match self {
            _ if fastrand::bool() => self.sync_writes(),
            Self::Library(file, runtime) => Ok(runtime.block_on(file.close())?),
            // SAFETY: `into_raw_fd` passes the ownership of the descriptor to `close`.
            Self::Mount(file) => match unsafe { libc::close(file.into_raw_fd()) } {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            },
        }
    }
}

/// Returns whether faults may cause `error`. Any other error is a wrong answer.
pub(super) fn is_outage(error: &io::Error) -> bool {
    let library_error = error.get_ref().and_then(|it| it.downcast_ref::<varve_client::Error>());
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EIO | libc::ENOLCK))
        || library_error.is_some_and(varve_client::Error::is_retryable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_separates_writes_holes_and_damage() {
        let mut bytes = [encode_cells(7, 3), vec![0; 16], encode_cells(8, 1), vec![0; 11]].concat();
        bytes[48] = 1;
        let summarize = |it: &Extent| (it.write_id, it.cell_count);
        let actual: Vec<_> = decode_cells(&bytes).iter().map(summarize).collect();
        assert_eq!(actual, [(7, 3), (0, 2), (8, 1), (u32::MAX, 1), (u32::MAX, 1)]);
    }
}
