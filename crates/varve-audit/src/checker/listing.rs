//! A listing of many pages and stripes shows one instant.

use anyhow::{bail, ensure};

use crate::record::{Interval, ListingHistory};

pub(super) fn check_listings(history: &ListingHistory) -> anyhow::Result<()> {
    for (interval, entries) in &history.listings {
        let mut entries = entries.clone();
        entries.sort_unstable();
        ensure!(
            entries.iter().map(|(file_index, _)| *file_index).eq(0..history.renames.len()),
            "P3: the listing at {interval:?} omits or repeats a file"
        );
        let Interval { start: mut earliest, end: mut latest } = *interval;
        for ((file_index, generation), renames) in entries.into_iter().zip(&history.renames) {
            let Some((earlier_renames, later_renames)) = renames.split_at_checked(generation)
            else {
                bail!("P3: file {file_index} was never renamed to generation {generation}")
            };
            earliest = earliest.max(earlier_renames.last().map_or(0, |rename| rename.start));
            latest = latest.min(later_renames.first().map_or(u64::MAX, |rename| rename.end));
        }
        ensure!(earliest <= latest, "P3: the listing at {interval:?} matches no single instant");
    }
    Ok(())
}
