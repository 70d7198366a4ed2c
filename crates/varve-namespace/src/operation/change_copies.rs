//! The inode as the configuration record of a file's copies.
//! `varve-objects/src/mirroring.rs` has the rules.

use varve_proto::{
    CopyChange, CopyId, CopyVersions, DataCopy, DataEpoch, DataServerId, DataState, Errno,
    MAX_DATA_COPY_COUNT, RemovedCopy,
};

/// A stripe may have a replacement for each of its copies.
const MAX_LISTED_COPY_COUNT: usize = 2 * MAX_DATA_COPY_COUNT as usize;

fn check_epoch(data: &DataState, epoch: DataEpoch) -> Result<(), Errno> {
    if epoch == data.fencing.epoch { Ok(()) } else { Err(Errno::ESTALE) }
}

pub(super) fn change_copies(
    data: &mut DataState,
    epoch: DataEpoch,
    changes: &[CopyChange],
) -> Result<(), Errno> {
    check_epoch(data, epoch)?;
    for change in changes {
        match *change {
            CopyChange::RecordIncarnation { server, incarnation } => {
                let copies = data.layout.stripes.iter_mut().flat_map(|stripe| &mut stripe.copies);
                for copy in copies.filter(|copy| copy.server == server) {
                    copy.incarnation = incarnation;
                }
            }
            CopyChange::Remove(id) => remove_copy(data, id)?,
            CopyChange::Promote(id) => promote_copy(data, id)?,
            CopyChange::Add { stripe_index, server, incarnation } => {
                add_copy(data, stripe_index, server, incarnation)?
            }
        }
    }
    // The generation stays, and with it the exclusive lease and the readers' caches.
    data.fencing.epoch = epoch.get_next();
    data.layout.revision += 1;
    Ok(())
}

/// Gives `EINVAL` for the last in-sync copy of a stripe.
fn remove_copy(data: &mut DataState, id: CopyId) -> Result<(), Errno> {
    let (stripe_index, _) = data.layout.find_copy(id).ok_or(Errno::EINVAL)?;
    let copies = &mut data.layout.stripes[stripe_index].copies;
    copies.retain(|copy| copy.get_id() != id);
    let primary_index = copies.iter().position(|copy| !copy.is_joining).ok_or(Errno::EINVAL)?;
    copies.swap(0, primary_index);
    data.copy_versions.remove_version(id);
    data.removed_copies.push(RemovedCopy { stripe_index: stripe_index as u8, id });
    Ok(())
}

fn promote_copy(data: &mut DataState, id: CopyId) -> Result<(), Errno> {
    let (stripe_index, _) = data.layout.find_copy(id).ok_or(Errno::EINVAL)?;
    let copies = &mut data.layout.stripes[stripe_index].copies;
    let copy_index = copies.iter().position(|copy| copy.get_id() == id && !copy.is_joining);
    copies.swap(0, copy_index.ok_or(Errno::EINVAL)?);
    data.may_differ = true;
    Ok(())
}

fn add_copy(
    data: &mut DataState,
    stripe_index: u8,
    server: DataServerId,
    incarnation: u32,
) -> Result<(), Errno> {
    let stripe = data.layout.stripes.get_mut(usize::from(stripe_index)).ok_or(Errno::EINVAL)?;
    if stripe.has_server(server) || stripe.copies.len() >= MAX_LISTED_COPY_COUNT {
        return Err(Errno::EINVAL);
    }
    let mut copy = DataCopy::new(stripe_index.into(), server, incarnation);
    copy.is_joining = true;
    let is_reused =
        |it: &mut RemovedCopy| it.stripe_index == stripe_index && it.id.server == server;
    for removed in data.removed_copies.extract_if(.., is_reused) {
        copy.object_index = removed.id.object_index;
    }
    stripe.copies.push(copy);
    data.may_differ |= data.lease.sharing.is_shared();
    Ok(())
}

pub(super) fn finish_repair(
    data: &mut DataState,
    repair_epoch: DataEpoch,
    versions: &CopyVersions,
) -> Result<(), Errno> {
    check_epoch(data, repair_epoch)?;
    data.commit_versions(versions);
    for copy in data.layout.stripes.iter_mut().flat_map(|stripe| &mut stripe.copies) {
        copy.is_joining = false;
    }
    data.may_differ &= data.lease.sharing.is_shared();
    data.layout.revision += 1;
    Ok(())
}

/// After a later epoch, a copy with the same ID may have joined and been removed again.
pub(super) fn forget_copies(
    data: &mut DataState,
    deletion_epoch: DataEpoch,
    copies: &[CopyId],
) -> Result<(), Errno> {
    check_epoch(data, deletion_epoch)?;
    data.removed_copies.retain(|removed| !copies.contains(&removed.id));
    Ok(())
}

pub(super) fn set_copy_count(
    data: &mut DataState,
    copy_count: u8,
    is_default: bool,
) -> Result<(), Errno> {
    if !(u8::from(is_default)..=MAX_DATA_COPY_COUNT).contains(&copy_count) {
        return Err(Errno::EINVAL);
    }
    if is_default {
        data.layout.default_copy_count = copy_count;
    } else {
        data.layout.policy.copy_count = copy_count;
    }
    data.layout.revision += 1;
    Ok(())
}
