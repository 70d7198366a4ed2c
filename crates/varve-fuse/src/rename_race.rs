//! The kernel looks up a rename's source and then its target. If both are one inode it reports
//! success, and if only one is a directory it reports an error, in both cases without a request.
//! Either answer is wrong if another node moved the source between the two lookups.

use std::fs::File;

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use varve_client::Error;
use varve_proto::Errno;

use crate::caller::Caller;
use crate::convert::convert_inode;
use crate::mount::Mount;
use crate::recent_lookup::{RecentLookup, ThreadLookups};
use crate::system_call::{RenameArguments, SystemCall, read_path, read_system_call};

fn has_last_component(path: &[u8], lookup: &RecentLookup) -> bool {
    path.rsplit(|&byte| byte == b'/').find(|name| !name.is_empty()) == Some(lookup.name.as_bytes())
}

/// Returns whether the lookups are of this rename's source and target, or `None` if `/proc` does
/// not tell. The first may instead be of a path component, or belong to an earlier system call.
/// This can block on the caller's memory map, whose lock may wait for the mount.
fn match_operands(
    thread_id: u32,
    arguments: RenameArguments,
    source: &RecentLookup,
    target: &RecentLookup,
) -> Option<bool> {
    let memory = File::open(format!("/proc/{thread_id}/mem")).ok()?;
    let source_path = read_path(&memory, arguments.source_address)?;
    let target_path = read_path(&memory, arguments.target_address)?;
    if !has_last_component(&source_path, source) || !has_last_component(&target_path, target) {
        return Some(false);
    } else if source.name != target.name || target_path.contains(&b'/') {
        return Some(true);
    }
    let directory = match arguments.target_descriptor {
        libc::AT_FDCWD => format!("/proc/{thread_id}/cwd"),
        descriptor => format!("/proc/{thread_id}/fd/{descriptor}"),
    };
    let status = statx(CWD, directory, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    // The kernel has cached the number of the last reply, which was a lookup's or a stat's.
    Some(
        [target.parent_number, convert_inode(target.parent.inode)]
            .contains(&INodeNo(status.stx_ino)),
    )
}

impl Mount {
    /// Fails with `ESTALE`, so that the kernel walks both paths again, if the latest lookup is of
    /// the target of a rename whose source has moved.
    pub(crate) async fn check_rename_source(
        &self,
        caller: Caller,
        lookups: &ThreadLookups,
    ) -> Result<(), Error> {
        for source in lookups.list_possible_sources() {
            if self.is_rename_overtaken(caller, source, &lookups.latest).await? {
                return Err(Errno::ESTALE.into());
            }
        }
        Ok(())
    }

    /// Returns whether the kernel is about to decide a rename from a `source` that no longer holds.
    async fn is_rename_overtaken(
        &self,
        caller: Caller,
        source: &RecentLookup,
        target: &RecentLookup,
    ) -> Result<bool, Error> {
        let Some((source_node, target_node)) = source.node.zip(target.node) else {
            return Ok(false);
        };
        let is_same_inode = source_node == target_node;
        if !is_same_inode {
            // Path walks end here, without a read of `/proc`.
            let is_source_current = || {
                let cached = self.client.find_cached_directory(source.parent, &source.name);
                cached.is_some_and(|(directory, _)| directory.inode == source_node.get_inode())
            };
            if source_node.is_directory() == target_node.is_directory()
                || source_node.get_inode() == target.parent.inode
                || is_source_current()
            {
                return Ok(false);
            }
        }
        let is_rename = match read_system_call(caller.thread_id).await {
            SystemCall::Rename(arguments) => {
                let (source, target) = (source.clone(), target.clone());
                let task = move || match_operands(caller.thread_id, arguments, &source, &target);
                tokio::task::spawn_blocking(task).await.ok().flatten()
            }
            SystemCall::Unknown => None,
            _ => Some(false),
        };
        // In doubt, only a false success justifies an `ESTALE`.
        if !is_rename.unwrap_or(is_same_inode) {
            return Ok(false);
        } else if is_same_inode && target.link_count == 1 {
            return Ok(true);
        }
        match self.create_client(caller)?.lookup_at(source.parent, source.name.clone()).await {
            Err(Error::Errno(_)) => Ok(true),
            result => Ok(result? != source_node),
        }
    }
}
