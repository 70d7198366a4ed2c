//! File contents and locks.

use std::collections::HashMap;

use anyhow::{bail, ensure};

use crate::record::{
    CriticalSection, Edit, EditHistory, Extent, FileRead, FileWrite, SharedFileHistory,
};

fn is_confirmed_before(write: &FileWrite, read: &FileRead) -> bool {
    write.is_confirmed && write.interval.end < read.interval.start
}

/// Returns each extent with the offset of its first cell.
fn locate_extents(extents: &[Extent]) -> impl Iterator<Item = (u32, &Extent)> {
    extents.iter().scan(0, |end, extent| {
        *end += extent.cell_count;
        Some((*end - extent.cell_count, extent))
    })
}

/// Returns the write of `extent`, which must have started before `read` ended.
fn find_write<'a>(
    history: &'a SharedFileHistory,
    read: &FileRead,
    extent: &Extent,
) -> anyhow::Result<&'a FileWrite> {
    match history.writes.iter().find(|write| write.write_id == extent.write_id) {
        Some(write) if write.interval.start < read.interval.end => Ok(write),
        _ => bail!("data: the read at {:?} has {extent:?}, which nobody wrote", read.interval),
    }
}

/// Every cell of a region is from the last write confirmed before the open, or from a later one.
pub(super) fn check_region(history: &SharedFileHistory) -> anyhow::Result<()> {
    for read in &history.reads {
        let confirmed = history.writes.iter().rfind(|write| is_confirmed_before(write, read));
        if let Some(write) = confirmed {
            ensure!(
                read.extents.iter().map(|extent| extent.cell_count).sum::<u32>()
                    == write.cell_count
                    && read.extents.iter().all(|extent| extent.write_id >= write.write_id),
                "data: {read:?} lacks cells of the confirmed {write:?}"
            );
        }
        for (offset, extent) in locate_extents(&read.extents).filter(|it| it.1.write_id != 0) {
            find_write(history, read, extent)?;
            ensure!(extent.first_index == offset, "data: {extent:?} is at offset {offset}");
        }
    }
    Ok(())
}

/// Each append has one range, which is complete once the append is confirmed. Appends that do not
/// overlap in time are in order, and only failed appends leave holes: a read waits for one in progress.
pub(super) fn check_appends(history: &SharedFileHistory) -> anyhow::Result<()> {
    let mut offsets = HashMap::new();
    for read in &history.reads {
        let (mut latest_start, mut hole_size) = (0, 0);
        for (offset, extent) in locate_extents(&read.extents) {
            if extent.write_id == 0 {
                hole_size += extent.cell_count;
                continue;
            }
            let write = find_write(history, read, extent)?;
            let write_offset = offset.wrapping_sub(extent.first_index);
            ensure!(
                *offsets.entry(write.write_id).or_insert(write_offset) == write_offset,
                "data: the append {write:?} has two ranges"
            );
            ensure!(
                !write.is_confirmed || latest_start < write.interval.end,
                "data: the append {write:?} follows a later one"
            );
            latest_start = latest_start.max(write.interval.start);
        }
        let mut unconfirmed_size = 0;
        for write in history.writes.iter().filter(|it| it.interval.start < read.interval.end) {
            let FileWrite { write_id, cell_count, .. } = *write;
            if is_confirmed_before(write, read) {
                ensure!(
                    read.extents.contains(&Extent { write_id, first_index: 0, cell_count }),
                    "data: the read at {:?} lacks the confirmed append {write:?}",
                    read.interval
                );
            } else if !write.is_confirmed {
                unconfirmed_size += cell_count;
            }
        }
        ensure!(hole_size <= unconfirmed_size, "data: no append explains the holes of {read:?}");
    }
    Ok(())
}

/// The write ID and index of a cell, `(0, 0)` in a hole, or `None` beyond the end of the file.
type Cell = Option<(u32, u32)>;

fn compute_cell(edits: &[Edit], position: u32) -> Cell {
    edits.iter().fold(None, |cell, edit| match *edit {
        Edit::Truncate { size } if position >= size => None,
        Edit::Write { offset, cell_count, .. } if position >= offset + cell_count => cell,
        Edit::Write { write_id, offset, .. } if position >= offset => {
            Some((write_id, position - offset))
        }
        Edit::Punch { offset, cell_count } if (offset..offset + cell_count).contains(&position) => {
            cell.and(Some((0, 0)))
        }
        Edit::Punch { .. } => cell,
        _ => cell.or(Some((0, 0))),
    })
}

fn find_cell(extents: &[Extent], position: u32) -> Cell {
    let (offset, extent) =
        locate_extents(extents).find(|(offset, extent)| position < offset + extent.cell_count)?;
    let index = extent.first_index.wrapping_add(position - offset);
    Some(if extent.write_id == 0 { (0, 0) } else { (extent.write_id, index) })
}

/// A read shows exactly the edits before it. Each cell may show any subset of unconfirmed edits.
pub(super) fn check_edits(history: &EditHistory) -> anyhow::Result<()> {
    for (edit_count, extents) in &history.reads {
        let edits = &history.edits[..*edit_count];
        let (confirmed, unconfirmed) = edits.split_at(history.confirmed_count.min(*edit_count));
        let select_edits = |mask: u32| {
            let selected = (0..).zip(unconfirmed).filter(move |(bit, _)| mask >> bit & 1 == 1);
            confirmed.iter().chain(selected.map(|(_, edit)| edit)).copied().collect::<Vec<_>>()
        };
        let variants: Vec<_> = (0..1 << unconfirmed.len()).map(select_edits).collect();
        // Both sides are linear between these positions.
        let edit_bounds = edits.iter().flat_map(|edit| match *edit {
            Edit::Write { offset, cell_count, .. } | Edit::Punch { offset, cell_count } => {
                [offset, offset + cell_count]
            }
            Edit::Truncate { size } => [0, size],
        });
        let extent_ends = locate_extents(extents).map(|(offset, it)| offset + it.cell_count);
        for position in edit_bounds.chain(extent_ends).chain([0]) {
            let cell = find_cell(extents, position);
            ensure!(
                variants.iter().any(|edits| compute_cell(edits, position) == cell),
                "data: after {edit_count} edits, cell {position} is {cell:?}, expected {:?}",
                compute_cell(edits, position)
            );
        }
    }
    Ok(())
}

/// Holders exclude each other, and each sees the last confirmed write or a later one.
pub(super) fn check_locks(sections: &[CriticalSection]) -> anyhow::Result<()> {
    let mut sections: Vec<_> = sections.iter().collect();
    sections.sort_by_key(|section| section.interval.start);
    let (mut previous_end, mut expected_ids) = (0, vec![0]);
    for section in sections {
        ensure!(previous_end <= section.interval.start, "locks: two holders at {section:?}");
        previous_end = section.interval.end;
        ensure!(
            section.read_id.is_none_or(|id| expected_ids.contains(&id)),
            "locks: {section:?} read none of the expected IDs {expected_ids:?}"
        );
        if section.is_confirmed {
            expected_ids.clear();
        }
        expected_ids.push(section.write_id);
    }
    Ok(())
}
