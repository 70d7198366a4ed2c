//! Sends the result of an operation in the form that its request expects.

use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle as HandleNumber, FopenFlags, Generation, LockType, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr,
};
use varve_client::Error;
use varve_proto::limits::MAX_NAME_BYTES;
use varve_proto::{Errno, FileLock, LockMode};

use crate::errno::RequestKind;
use crate::usage::Usage;

/// How long the kernel may cache any reply. A timeout starts when the caller next
/// runs, which no lease can bound. See journal/mount-kernel-caching.md.
const CACHE_TIMEOUT: Duration = Duration::ZERO;
/// Inode numbers are never reused.
const GENERATION: Generation = Generation(0);
/// The unit of `statfs`.
const BLOCK_BYTES: u32 = 4096;

/// The kernel's pending request, which takes one result.
pub(crate) trait Reply: Send + Sized + 'static {
    type Value: Send;

    fn send_value(self, value: Self::Value);

    fn send_errno(self, errno: Errno);

    /// Returns the bytes that a READ or WRITE has transferred.
    fn count_bytes(_: &Self::Value) -> u64 {
        0
    }

    fn send_result(self, kind: RequestKind, result: Result<Self::Value, Error>) {
        let error = match result {
            Ok(value) => return self.send_value(value),
            Err(error) => error,
        };
        // The caller sees a number only. Calls that were not applied can fail by the thousand per
        // second while a server is down.
        match error {
            Error::Errno(_) => {}
            Error::NotApplied { .. } => tracing::debug!(%error, "call failed"),
            _ => tracing::warn!(%error, "call failed"),
        }
        self.send_errno(kind.convert_error(&error));
    }
}

pub(crate) struct Opened {
    pub(crate) handle: HandleNumber,
    pub(crate) flags: FopenFlags,
}

fn convert_errno(errno: Errno) -> fuser::Errno {
    fuser::Errno::from_i32(errno.0.into())
}

macro_rules! implement_replies {
    ($($reply_type:ty: |$reply:ident, $value:tt: $value_type:ty| $send:expr $(, bytes = $bytes:expr)?;)*) => {$(
        impl Reply for $reply_type {
            type Value = $value_type;

            fn send_value(self, $value: $value_type) {
                let $reply = self;
                $send
            }

            fn send_errno(self, errno: Errno) {
                self.error(convert_errno(errno));
            }

            $(fn count_bytes($value: &$value_type) -> u64 {
                $bytes
            })?
        }
    )*};
}

implement_replies! {
    ReplyLseek: |reply, offset: u64| reply.offset(offset);
    ReplyEmpty: |reply, (): ()| reply.ok();
    ReplyData: |reply, data: Bytes| reply.data(&data), bytes = data.len() as u64;
    ReplyWrite: |reply, written: crate::page_cache::WrittenBytes| reply.written(written.count),
        bytes = written.count.into();
    ReplyAttr: |reply, attributes: FileAttr| reply.attr(&CACHE_TIMEOUT, &attributes);
    ReplyEntry: |reply, attributes: FileAttr| reply.entry(&CACHE_TIMEOUT, &attributes, GENERATION);
    ReplyOpen: |reply, opened: Opened| reply.opened(opened.handle, opened.flags);
    ReplyCreate: |reply, (attributes, opened): (FileAttr, Opened)| {
        reply.created(&CACHE_TIMEOUT, &attributes, GENERATION, opened.handle, opened.flags)
    };
    ReplyLock: |reply, conflict: Option<FileLock>| match conflict {
        None => reply.locked(0, 0, LockType::Unlock, 0),
        Some(FileLock { start, end, mode, pid, .. }) => {
            let is_shared = mode == LockMode::Shared;
            reply.locked(start, end, if is_shared { LockType::Read } else { LockType::Write }, pid)
        }
    };
    ReplyStatfs: |reply, usage: Usage| {
        let [block_count, free_block_count] =
            [usage.total_bytes, usage.free_bytes].map(|bytes| bytes / u64::from(BLOCK_BYTES));
        reply.statfs(
            block_count,
            free_block_count,
            free_block_count,
            usage.used_inode_count + usage.free_inode_count,
            usage.free_inode_count,
            BLOCK_BYTES,
            MAX_NAME_BYTES as u32,
            BLOCK_BYTES,
        )
    };
    fuser::ReplyIoctl: |reply, output: Vec<u8>| reply.ioctl(0, &output);
}

/// A reply whose entry the kernel never revalidates. It also keeps the attributes of a directory.
pub(crate) struct PermanentEntryReply(pub(crate) ReplyEntry);

impl Reply for PermanentEntryReply {
    type Value = FileAttr;

    fn send_value(self, attributes: FileAttr) {
        let entry_timeout = Duration::from_secs(u32::MAX.into());
        let is_directory = attributes.kind == fuser::FileType::Directory;
        let attribute_timeout = if is_directory { entry_timeout } else { CACHE_TIMEOUT };
        self.0.entry_with_ttls(&attribute_timeout, &entry_timeout, &attributes, GENERATION);
    }

    fn send_errno(self, errno: Errno) {
        self.0.send_errno(errno);
    }
}

/// A reply to `getxattr` or `listxattr`. A `buffer_size` of 0 asks for the size alone.
pub(crate) struct XattrReply {
    pub(crate) reply: ReplyXattr,
    pub(crate) buffer_size: u32,
}

impl Reply for XattrReply {
    type Value = Vec<u8>;

    fn send_value(self, value: Vec<u8>) {
        match self.buffer_size as usize {
            0 => self.reply.size(value.len() as u32),
            buffer_size if buffer_size < value.len() => self.send_errno(Errno::ERANGE),
            _ => self.reply.data(&value),
        }
    }

    fn send_errno(self, errno: Errno) {
        self.reply.error(convert_errno(errno));
    }
}

impl Reply for ReplyDirectory {
    type Value = Vec<crate::directory::ListedEntry>;

    fn send_value(mut self, entries: Self::Value) {
        for entry in entries {
            if self.add(entry.number, entry.next_offset, entry.file_type, entry.get_name()) {
                break;
            }
        }
        self.ok();
    }

    fn send_errno(self, errno: Errno) {
        self.error(convert_errno(errno));
    }
}

pub(crate) struct AllocationReply(pub(crate) ReplyEmpty);

impl Reply for AllocationReply {
    type Value = crate::page_cache::WrittenBytes;

    fn send_value(self, _: Self::Value) {
        self.0.ok();
    }

    fn send_errno(self, errno: Errno) {
        self.0.send_errno(errno);
    }
}
