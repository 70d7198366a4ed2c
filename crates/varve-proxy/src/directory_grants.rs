//! Directories that a connection may use because its process has reached them through the kernel.
//!
//! A working directory stays usable while it moves, and below an ancestor that its user may not search.

use std::collections::VecDeque;

use parking_lot::Mutex;
use varve_proto::{DirectoryHandle, Errno, InodeId};

/// A further grant replaces the oldest one that the connection has not taken.
const MAX_GRANT_COUNT: usize = 4096;

pub(crate) struct DirectoryGrants {
    pub(crate) is_connection_writable: bool,
    directories: Mutex<VecDeque<DirectoryHandle>>,
}

impl DirectoryGrants {
    pub(crate) fn new(is_connection_writable: bool) -> Self {
        Self { is_connection_writable, directories: Mutex::default() }
    }

    /// `is_writable` says whether the process has reached `directory` through a writable mount.
    pub(crate) fn add_grant(
        &self,
        directory: DirectoryHandle,
        is_writable: bool,
    ) -> Result<(), Errno> {
        if self.is_connection_writable && !is_writable {
            return Err(Errno::EROFS);
        }
        let mut directories = self.directories.lock();
        if directories.len() == MAX_GRANT_COUNT {
            directories.pop_front();
        }
        directories.push_back(directory);
        Ok(())
    }

    pub(crate) fn take_grant(&self, inode: InodeId) -> Result<DirectoryHandle, Errno> {
        let mut directories = self.directories.lock();
        let index = directories.iter().position(|directory| directory.inode == inode);
        index.and_then(|index| directories.remove(index)).ok_or(Errno::EACCES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_needs_a_grant_with_the_access_of_the_connection() {
        let (grants, directory) = (DirectoryGrants::new(true), DirectoryHandle::create_root(2));
        assert_eq!(grants.add_grant(directory, false), Err(Errno::EROFS));
        assert_eq!(grants.take_grant(directory.inode), Err(Errno::EACCES));
        grants.add_grant(directory, true).unwrap();
        assert_eq!(grants.take_grant(InodeId(1 << 20)), Err(Errno::EACCES));
        assert_eq!(grants.take_grant(directory.inode), Ok(directory));
    }
}
