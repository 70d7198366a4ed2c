//! Checks and compares the copies of one file, and repairs nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use varve_client::data_engine::convert_data_error;
use varve_client::internal::{OwnerShard, confirm_copy, get_data};
use varve_client::{Client, Error};
use varve_proto::{
    CopyId, DATA_BLOCK_BYTES, DataCopy, DataError, DataOutput, DataRequest, DataServerId,
    DataState, Errno, InodeId, ObjectRange, ObjectReference, STRIPE_UNIT_BYTES, Sharing,
    UnitSummary,
};

use crate::repair::ServerView;

/// What is wrong with the copies of a file's written stripes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CopyReport {
    /// A stripe has too few copies that are in sync, reachable and intact.
    pub is_degraded: bool,
    /// The servers of stripes that have bytes on no copy.
    pub losing_servers: BTreeSet<DataServerId>,
    /// The copies with discarded writes, in stripes that have no readable copy.
    pub discarded_copies: BTreeSet<CopyId>,
    /// The servers that are down and have the only copies that may be intact.
    pub awaited_servers: BTreeSet<DataServerId>,
    /// Pairs of servers whose copies must be equal, and are not.
    pub differing_servers: BTreeSet<[DataServerId; 2]>,
}

impl CopyReport {
    pub fn is_unreadable(&self) -> bool {
        !self.losing_servers.is_empty() || !self.discarded_copies.is_empty()
    }
}

/// Whether the copies that a file's inode lists have all its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Readability {
    Readable,
    Unreadable,
    /// A copy is on a server that is down, or has a later epoch than the inode.
    Unknown,
}

#[derive(Debug, Clone, Copy)]
pub struct CopyChecker<'a> {
    pub client: &'a Client,
    /// They get no request.
    pub down_servers: &'a BTreeSet<DataServerId>,
    /// Read and compare all bytes, besides the units' stamps.
    pub compares_bytes: bool,
}

/// A copy whose disk has all committed changes.
struct ListedCopy {
    server: DataServerId,
    object: ObjectReference,
    units: Vec<UnitSummary>,
}

impl CopyChecker<'_> {
    /// `data` may be outdated: a finding counts only if the inode is the same before and after it.
    /// A file that changes during each attempt has an empty report, unless each finds lost bytes.
    pub async fn check_file(
        self,
        inode: InodeId,
        mut data: DataState,
    ) -> Result<CopyReport, Error> {
        const ATTEMPT_COUNT: usize = 4;
        let owner_shard = OwnerShard::new(self.client, inode)?;
        let mut is_always_losing = true;
        for attempt_index in 1..=ATTEMPT_COUNT {
            let result = self.check_stripes(owner_shard, &data).await;
            if result == Ok(CopyReport::default()) {
                break;
            }
            is_always_losing &= result.as_ref().is_ok_and(CopyReport::is_unreadable);
            let current =
                match owner_shard.get_state().await.and_then(|it| Ok(get_data(&it)?.clone())) {
                    Err(Error::Errno(Errno::ENOENT | Errno::ESTALE)) => break,
                    current => current?,
                };
            let get_revisions =
                |it: &DataState| (it.lease.generation, it.fencing.epoch, it.layout.revision);
            if (get_revisions(&current) == get_revisions(&data)
                && result != Err(Errno::ESTALE.into()))
                || (is_always_losing && attempt_index == ATTEMPT_COUNT)
            {
                return result;
            }
            data = current;
        }
        Ok(CopyReport::default())
    }

    /// Precedes the deletion of an object that `data` does not list. After a recovery of the inode, that
    /// object may be the only intact copy.
    pub async fn check_readability(
        self,
        inode: InodeId,
        data: &DataState,
    ) -> Result<Readability, Error> {
        Ok(match self.check_stripes(OwnerShard::new(self.client, inode)?, data).await {
            Ok(report) if report.is_unreadable() => Readability::Unreadable,
            Ok(report) if report.awaited_servers.is_empty() => Readability::Readable,
            Ok(_) | Err(Error::Errno(Errno::ESTALE)) => Readability::Unknown,
            Err(error) => return Err(error),
        })
    }

    async fn check_stripes(
        self,
        owner_shard: OwnerShard<'_>,
        data: &DataState,
    ) -> Result<CopyReport, Error> {
        let mut report = CopyReport::default();
        let server_view = ServerView::from_active_servers(owner_shard.engine);
        for (stripe_index, stripe) in data.layout.stripes.iter().enumerate() {
            let copies = stripe.list_in_sync_copies();
            let list_copy = |copy: &DataCopy| {
                let object = data.locate_copy(owner_shard.inode, stripe_index, copy);
                list_units(
                    owner_shard,
                    copy.server,
                    ObjectReference { incarnation: None, ..object },
                )
            };
            if copies.clone().all(|copy| data.copy_versions.get_version(copy.get_id()).is_none()) {
                // A stripe without bytes is unreadable if all its disks are from before a truncation.
                if data.fencing.confirmed_epoch > data.fencing.first_epoch
                    && data.layout.is_mirrored()
                    && !data.is_inline()
                    && copies.clone().all(|copy| !self.down_servers.contains(&copy.server))
                    && try_join_all(copies.clone().map(list_copy))
                        .await?
                        .iter()
                        .all(Option::is_none)
                {
                    report.losing_servers.extend(copies.map(|copy| copy.server));
                }
                continue;
            }
            let servers = copies.clone().map(|copy| copy.server);
            report.is_degraded |= server_view.lacks_domain(servers, data.layout.get_copy_count());
            let (down_copies, copies): (Vec<&DataCopy>, Vec<_>) =
                copies.partition(|copy| self.down_servers.contains(&copy.server));
            let listed_copies = try_join_all(copies.iter().map(|it| list_copy(it))).await?;
            let mut listed_copies = Vec::from_iter(listed_copies.into_iter().flatten());
            for copy in &mut listed_copies {
                copy.units.retain(|unit| data.layout.is_unit_reachable(stripe_index, unit.index));
            }
            let mut differing_servers = BTreeSet::new();
            if self.compares_bytes {
                differing_servers = compare_bytes(owner_shard, &mut listed_copies).await?;
            }
            let list_bad_units = |copy: &ListedCopy| {
                BTreeSet::from_iter(
                    copy.units.iter().filter(|it| it.has_bad_blocks).map(|it| it.index),
                )
            };
            let bad_units = listed_copies.iter().map(list_bad_units);
            let intact_count = bad_units.clone().filter(BTreeSet::is_empty).count();
            report.is_degraded |= intact_count < data.layout.get_copy_count().into();
            let common_bad_units = bad_units.reduce(|left, right| &left & &right);
            let mut is_readable = common_bad_units.is_some();
            for unit_index in common_bad_units.into_iter().flatten() {
                is_readable = is_readable
                    && can_combine_unit(owner_shard, &listed_copies, unit_index).await?;
            }
            if !is_readable && !down_copies.is_empty() {
                report.awaited_servers.extend(down_copies.iter().map(|copy| copy.server));
            } else if !is_readable {
                let discarded_copies =
                    list_discarded_copies(owner_shard, data, stripe_index).await?;
                if discarded_copies.is_empty() {
                    report.losing_servers.extend(copies.iter().map(|copy| copy.server));
                }
                report.discarded_copies.extend(discarded_copies);
            }
            if data.lease.sharing == Sharing::None && !data.may_differ {
                let get_stamp = |unit: &UnitSummary| (unit.index, unit.stamp);
                for [left, right] in listed_copies.array_windows() {
                    if left.units.iter().map(get_stamp).ne(right.units.iter().map(get_stamp)) {
                        differing_servers.insert([left.server, right.server]);
                    }
                }
                report.differing_servers.append(&mut differing_servers);
            }
        }
        Ok(report)
    }
}

async fn list_discarded_copies(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    stripe_index: usize,
) -> Result<Vec<CopyId>, Error> {
    let mut ids = Vec::new();
    for copy in data.layout.stripes[stripe_index].list_in_sync_copies() {
        let deadline = owner_shard.client.compute_deadline();
        let reply = confirm_copy(owner_shard, data, (stripe_index, copy), deadline).await?;
        ids.extend((reply == Err(DataError::DiscardedWrites)).then(|| copy.get_id()));
    }
    Ok(ids)
}

/// Returns whether each block of a unit that is damaged in all `copies` is intact in one of them.
async fn can_combine_unit(
    owner_shard: OwnerShard<'_>,
    copies: &[ListedCopy],
    unit_index: u64,
) -> Result<bool, Error> {
    let units =
        copies.iter().filter_map(|copy| copy.units.iter().find(|it| it.index == unit_index));
    let stamps = Vec::from_iter(units.map(|unit| unit.stamp));
    if stamps.len() < 2 || stamps.iter().any(|stamp| *stamp != stamps[0]) {
        return Ok(false);
    }
    for start in (0..stamps[0].length).step_by(DATA_BLOCK_BYTES as usize) {
        let range = ObjectRange {
            offset: unit_index * STRIPE_UNIT_BYTES + u64::from(start),
            length: (stamps[0].length - start).min(DATA_BLOCK_BYTES as u32),
        };
        let read_block = |copy: &ListedCopy| {
            send_request(
                owner_shard,
                copy.server,
                DataRequest::Read { object: copy.object.clone(), range },
            )
        };
        if try_join_all(copies.iter().map(read_block)).await?.iter().all(Option::is_none) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads all units of `copies`, and marks those that cannot be read as having bad blocks. Returns
/// the pairs of servers that have different bytes.
async fn compare_bytes(
    owner_shard: OwnerShard<'_>,
    copies: &mut [ListedCopy],
) -> Result<BTreeSet<[DataServerId; 2]>, Error> {
    let mut differing_servers = BTreeSet::new();
    let units = copies.iter().flat_map(|copy| &copy.units);
    for unit_index in BTreeSet::from_iter(units.map(|unit| unit.index)) {
        let reads = copies.iter_mut().map(|copy| read_unit(owner_shard, copy, unit_index));
        let units = Vec::from_iter(try_join_all(reads).await?.into_iter().flatten());
        let pairs = units.array_windows().filter(|[left, right]| left.1 != right.1);
        differing_servers.extend(pairs.map(|[left, right]| [left.0, right.0]));
    }
    Ok(differing_servers)
}

/// Returns `None` if the server has lost data, and gives `ESTALE` if the epoch is old.
async fn send_request(
    owner_shard: OwnerShard<'_>,
    server: DataServerId,
    request: DataRequest,
) -> Result<Option<(DataOutput, Bytes)>, Error> {
    match owner_shard
        .engine
        .send_request(server, owner_shard.client.compute_deadline(), &request)
        .await?
    {
        Ok(reply) => Ok(Some(reply)),
        Err(DataError::StaleEpoch { .. }) => Err(Errno::ESTALE.into()),
        Err(error) if error.is_data_loss() => Ok(None),
        Err(error) => Err(convert_data_error(server, error)),
    }
}

async fn list_units(
    owner_shard: OwnerShard<'_>,
    server: DataServerId,
    object: ObjectReference,
) -> Result<Option<ListedCopy>, Error> {
    // Makes the server notice a file that is missing or truncated.
    send_request(owner_shard, server, DataRequest::Inspect { objects: vec![(object.id, None)] })
        .await?;
    let mut copy = ListedCopy { server, object, units: Vec::new() };
    let mut first_unit_index = 0;
    while first_unit_index < u64::MAX {
        let request = DataRequest::ListUnits { object: copy.object.clone(), first_unit_index };
        match send_request(owner_shard, server, request).await? {
            None => return Ok(None),
            Some((DataOutput::Units { units, end_unit_index, .. }, _)) => {
                copy.units.extend(units.into_iter().filter(|unit| unit.stamp.length > 0));
                first_unit_index = end_unit_index;
            }
            Some((output, _)) => return Err(Error::from_unexpected_reply(output)),
        }
    }
    Ok(Some(copy))
}

/// Returns `None` if `copy` lacks the unit, or cannot read it.
async fn read_unit(
    owner_shard: OwnerShard<'_>,
    copy: &mut ListedCopy,
    unit_index: u64,
) -> Result<Option<(DataServerId, Bytes)>, Error> {
    let Ok(index) = copy.units.binary_search_by_key(&unit_index, |unit| unit.index) else {
        return Ok(None);
    };
    let unit = &mut copy.units[index];
    let range = ObjectRange { offset: unit.index * STRIPE_UNIT_BYTES, length: unit.stamp.length };
    let request = DataRequest::Read { object: copy.object.clone(), range };
    let reply = send_request(owner_shard, copy.server, request).await?;
    unit.has_bad_blocks |= reply.is_none();
    Ok(reply.map(|(_, bytes)| (copy.server, bytes)))
}
