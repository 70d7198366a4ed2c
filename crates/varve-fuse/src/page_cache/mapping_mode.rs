//! Which shared mappings a mount permits, and the FUSE flags that follow from that.
//!
//! `mmap` sends no request. The kernel permits `MAP_SHARED` for each cached handle, and for either all
//! direct handles or none.

use std::io;

use anyhow::ensure;
use fuser::{FopenFlags, InitFlags, Version};

use crate::caller_memory::can_trace_callers;

/// That of Linux 6.16. Earlier kernels write back from temporary copies of the pages, which an
/// invalidation does not wait for, so their write-back can arrive after the end of its lease.
const FIRST_ABI_FOR_WRITABLE_MAPPINGS: Version = Version(7, 44);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MappingMode {
    /// Only `O_RDONLY` handles are cached, so no page becomes dirty. Each of their reads starts with a
    /// GETATTR, which the mount answers once the kernel's pages and size are current.
    ReadOnly,
    /// All handles are direct, and may be mapped. SQLite's WAL mode and `numpy.memmap` need that. It is
    /// off by default because the kernel drops mapped pages that another file system's direct read
    /// is filling: see journal/bug-bytes-6-last-page-and-pinned-pages.md.
    Writable,
}

impl MappingMode {
    /// Fails if a mount that serves all users (`is_shared`), or only its own, cannot have this mode.
    pub(crate) fn check_privileges(self, is_shared: bool) -> anyhow::Result<()> {
        ensure!(
            self == Self::ReadOnly || can_trace_callers(is_shared),
            "--writable-mappings needs the right to trace the mount's callers: CAP_SYS_PTRACE, and \
             kernel.yama.ptrace_scope below 3"
        );
        Ok(())
    }

    /// Fails if `syncfs` would confirm stores that are only in the kernel's pages.
    pub(crate) fn check_durability(self, receives_sync: bool) -> io::Result<()> {
        if self == Self::Writable && !receives_sync {
            return Err(io::Error::other(
                "--writable-mappings needs a mount that `syncfs` reaches: mount as root, with access \
                 to loop devices",
            ));
        }
        Ok(())
    }

    /// Returns what INIT must request from a kernel with the protocol version `abi`.
    pub(crate) fn get_capabilities(self, abi: Version) -> io::Result<InitFlags> {
        match self {
            Self::ReadOnly => Ok(InitFlags::FUSE_AUTO_INVAL_DATA),
            Self::Writable if abi < FIRST_ABI_FOR_WRITABLE_MAPPINGS => {
                Err(io::Error::other("--writable-mappings needs Linux 6.16 or later"))
            }
            // With automatic invalidation, a `stat` would drop the pages that a direct read has pinned.
            Self::Writable => {
                Ok(InitFlags::FUSE_EXPLICIT_INVAL_DATA | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
            }
        }
    }

    pub(crate) fn get_open_flags(self, is_read_only: bool) -> FopenFlags {
        match self {
            Self::ReadOnly if is_read_only => FopenFlags::empty(),
            _ => FopenFlags::FOPEN_DIRECT_IO,
        }
    }
}
