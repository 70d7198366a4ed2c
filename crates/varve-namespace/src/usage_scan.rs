//! Sums the stored inodes by owner and by the time of their last use, one page at a time.

use std::io;
use std::ops::ControlFlow;

use rustc_hash::FxHashMap;
use varve_proto::{FileTotals, InodeId, UsageGroup, UsagePage, UsageScanRequest};

use crate::{
    Inode, StoreKey, StoreReader, create_decode_error, decode_stored_value, scan_fallibly,
};

/// A page then takes a few tens of milliseconds, and its groups fit in a frame.
const PAGE_INODE_COUNT: usize = 1 << 16;

pub fn scan_usage(store: &dyn StoreReader, request: &UsageScanRequest) -> io::Result<UsagePage> {
    let UsageScanRequest { grouping, time_bounds, start, .. } = request;
    let [start, end] =
        [start.unwrap_or(InodeId(0)), InodeId(u64::MAX)].map(|it| StoreKey::Inode(it).encode());
    let mut groups = FxHashMap::<UsageGroup, FileTotals>::default();
    let (mut inode_count, mut next_inode) = (0, None);
    scan_fallibly(store, &start, &end, |key, value| {
        inode_count += 1;
        if inode_count > PAGE_INODE_COUNT
            && let Some(StoreKey::Inode(id)) = StoreKey::decode(key)
        {
            next_inode = Some(id);
            return Ok(ControlFlow::Break(()));
        }
        let inode: Inode = decode_stored_value(value).map_err(|it| create_decode_error(key, it))?;
        if inode.link_count > 0 {
            let last_use = inode.get_last_use();
            let group = UsageGroup {
                uid: grouping.by_user.then_some(inode.permissions.uid),
                gid: grouping.by_group.then_some(inode.permissions.gid),
                project_id: grouping.by_project.then(|| inode.get_project_id()),
                age_index: time_bounds.iter().filter(|bound| last_use < **bound).count() as u8,
            };
            *groups.entry(group).or_default() +=
                FileTotals { file_count: 1, bytes: inode.size.into() };
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(UsagePage { groups: groups.into_iter().collect(), next_inode })
}
