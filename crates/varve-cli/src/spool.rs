//! Sequences of any length in bounded memory. The accesses to their temporary files block.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Context;
use itertools::{Either, Itertools};
use serde::Serialize;
use serde::de::DeserializeOwned;
use varve_proto::codec::{decode_value, encode_value};

/// This many items form a *run*, which then moves to the file.
const RUN_ITEM_COUNT: usize = 1 << 18;
/// Items that are read from the file together. A merge holds that many of each run.
const BLOCK_ITEM_COUNT: usize = 512;

/// Returns its items in the order of their arrival or, if `IS_SORTED`, in ascending order.
pub(crate) struct Spool<T, const IS_SORTED: bool> {
    items: Vec<T>,
    file: Option<Arc<File>>,
    file_bytes: u64,
    /// The blocks of each run in the file.
    runs: Vec<Vec<Range<u64>>>,
}

pub(crate) type SortedSpool<T> = Spool<T, true>;
pub(crate) type UnsortedSpool<T> = Spool<T, false>;

impl<T, const IS_SORTED: bool> Default for Spool<T, IS_SORTED> {
    fn default() -> Self {
        Self { items: Vec::new(), file: None, file_bytes: 0, runs: Vec::new() }
    }
}

impl<T: Ord + Serialize + DeserializeOwned, const IS_SORTED: bool> Spool<T, IS_SORTED> {
    pub(crate) fn count_items(&self) -> usize {
        self.runs.len() * RUN_ITEM_COUNT + self.items.len()
    }

    pub(crate) fn push_items(&mut self, items: impl IntoIterator<Item = T>) -> anyhow::Result<()> {
        for item in items {
            self.items.push(item);
            if self.items.len() == RUN_ITEM_COUNT {
                self.write_run().with_context(|| {
                    format!("cannot write a temporary file in {:?}", std::env::temp_dir())
                })?;
            }
        }
        Ok(())
    }

    fn write_run(&mut self) -> std::io::Result<()> {
        if IS_SORTED {
            self.items.sort_unstable();
        }
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(tempfile::tempfile()?.into()),
        };
        let mut blocks = Vec::new();
        for items in self.items.chunks(BLOCK_ITEM_COUNT) {
            let (bytes, offset) = (encode_value(&items), self.file_bytes);
            file.write_all_at(&bytes, offset)?;
            self.file_bytes += bytes.len() as u64;
            blocks.push(offset..self.file_bytes);
        }
        self.runs.push(blocks);
        self.items.clear();
        Ok(())
    }

    pub(crate) fn into_items(mut self) -> impl Iterator<Item = anyhow::Result<T>> {
        let file = self.file;
        let written_runs = self.runs.into_iter().map(move |blocks| {
            let file = file.clone().expect("the run was written to the file");
            blocks.into_iter().map(move |range| read_block(&file, range)).flatten_ok()
        });
        if !IS_SORTED {
            return Either::Left(written_runs.flatten().chain(self.items.into_iter().map(Ok)));
        }
        self.items.sort_unstable();
        // An error comes first.
        let precedes = |first: &anyhow::Result<T>, second: &anyhow::Result<T>| {
            first.as_ref().ok() < second.as_ref().ok()
        };
        Either::Right(
            written_runs.kmerge_by(precedes).merge_by(self.items.into_iter().map(Ok), precedes),
        )
    }
}

fn read_block<T: DeserializeOwned>(file: &File, range: Range<u64>) -> anyhow::Result<Vec<T>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).context("cannot read a temporary file")?;
    Ok(decode_value(&bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spool_items<const IS_SORTED: bool>(items: &[u32]) -> Vec<u32> {
        let mut spool = Spool::<_, IS_SORTED>::default();
        spool.push_items(items.iter().copied()).unwrap();
        assert_eq!(spool.count_items(), items.len());
        assert!(spool.items.capacity() <= RUN_ITEM_COUNT);
        spool.into_items().try_collect().unwrap()
    }

    #[test]
    fn spools_return_all_items_in_their_order() {
        for count in [0, 3, RUN_ITEM_COUNT, 3 * RUN_ITEM_COUNT + 700] {
            let mut items =
                Vec::from_iter((0..count as u32).map(|it| it.wrapping_mul(0x9e37_79b9) >> 14));
            assert!(spool_items::<false>(&items) == items);
            let sorted_items = spool_items::<true>(&items);
            items.sort_unstable();
            assert!(sorted_items == items);
        }
    }
}
