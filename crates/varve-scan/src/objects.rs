//! The objects that inodes expect on data servers.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use varve_namespace::{Inode, StoreKey, StoreReader};
use varve_proto::codec::decode_value;
use varve_proto::{CopyId, DataServerId, DiskVersion, InodeId, ObjectId};

/// Inodes that one request reads from a snapshot.
pub(crate) const PAGE_INODE_COUNT: usize = 1 << 16;

/// The objects that committed writes have created for a range of linked inodes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenObjects {
    pub objects: Vec<(CopyId, InodeId, DiskVersion)>,
    pub next_inode: Option<InodeId>,
}

impl WrittenObjects {
    pub fn group_by_server(&self) -> BTreeMap<DataServerId, Vec<(ObjectId, Option<DiskVersion>)>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &(copy, inode, version) in &self.objects {
            groups.entry(copy.server).or_default().push((copy.to_object_id(inode), Some(version)));
        }
        groups
    }
}

/// The namespace check reports values that cannot be decoded.
pub fn read_written_objects(
    store: &dyn StoreReader,
    start: InodeId,
    max_inode_count: usize,
) -> io::Result<WrittenObjects> {
    let (mut page, mut inode_count) = (WrittenObjects::default(), 0);
    let [start, end] = [start, InodeId(u64::MAX)].map(|inode| StoreKey::Inode(inode).encode());
    store.scan_range(&start, &end, &mut |key, value| {
        let Some(StoreKey::Inode(id)) = StoreKey::decode(key) else {
            return ControlFlow::Continue(());
        };
        inode_count += 1;
        if inode_count > max_inode_count {
            page.next_inode = Some(id);
            return ControlFlow::Break(());
        }
        if let Ok(inode @ Inode { link_count: 1.., .. }) = decode_value(value)
            && let Some(data) = inode.get_data()
        {
            let versions = data.copy_versions.list_versions().iter();
            page.objects.extend(versions.map(|&(copy, version)| (copy, id, version)));
        }
        ControlFlow::Continue(())
    })?;
    Ok(page)
}
