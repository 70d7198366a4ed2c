//! Sorts more values than the memory may hold, through a temporary file.

use std::cmp::Ordering;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use itertools::{Either, Itertools};
use serde::Serialize;
use serde::de::DeserializeOwned;
use varve_proto::codec::{append_encoded, decode_next};

/// A block ends with the value that reaches this size. The merge holds one block of each run.
const BLOCK_BYTES: usize = 32 << 10;

pub(super) struct Sorter<T> {
    compare: fn(&T, &T) -> Ordering,
    max_bytes: usize,
    values: Vec<T>,
    /// The memory of `values`.
    byte_count: usize,
    /// After an error, further values are dropped.
    spill: io::Result<Option<Spill>>,
}

struct Spill {
    file: Arc<File>,
    size: u64,
    /// The offsets of the blocks of each sorted run.
    runs: Vec<Vec<Range<u64>>>,
}

impl Spill {
    fn append_run<T: Serialize>(spill: Option<Self>, values: &[T]) -> io::Result<Option<Self>> {
        let mut spill = match spill {
            Some(spill) => spill,
            None => Self { file: tempfile::tempfile()?.into(), size: 0, runs: Vec::new() },
        };
        let (mut blocks, mut bytes) = (Vec::new(), Vec::new());
        for (index, value) in values.iter().enumerate() {
            append_encoded(value, &mut bytes);
            if bytes.len() >= BLOCK_BYTES || index + 1 == values.len() {
                let offset = spill.size;
                spill.file.write_all_at(&bytes, offset)?;
                spill.size += bytes.len() as u64;
                blocks.push(offset..spill.size);
                bytes.clear();
            }
        }
        spill.runs.push(blocks);
        Ok(Some(spill))
    }
}

fn read_block<T: DeserializeOwned>(file: &File, offsets: Range<u64>) -> io::Result<Vec<T>> {
    let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
    file.read_exact_at(&mut bytes, offsets.start)?;
    let mut input = &bytes[..];
    let decode_value =
        || (!input.is_empty()).then(|| decode_next(&mut input).map_err(io::Error::other));
    std::iter::from_fn(decode_value).collect()
}

impl<T: Serialize + DeserializeOwned> Sorter<T> {
    /// It uses no file until its values take `max_bytes`.
    pub(super) fn new(max_bytes: usize, compare: fn(&T, &T) -> Ordering) -> Self {
        Self { compare, max_bytes, values: Vec::new(), byte_count: 0, spill: Ok(None) }
    }

    /// `value` has allocated `heap_bytes`. This can block. [`Self::take_sorted`] returns its error.
    pub(super) fn push_value(&mut self, value: T, heap_bytes: usize) {
        self.values.push(value);
        self.byte_count += size_of::<T>() + heap_bytes;
        if self.byte_count >= self.max_bytes {
            self.spill_values();
        }
    }

    fn spill_values(&mut self) {
        self.values.sort_unstable_by(self.compare);
        let spill = std::mem::replace(&mut self.spill, Ok(None));
        self.spill = spill.and_then(|spill| Spill::append_run(spill, &self.values));
        self.values.clear();
        self.byte_count = 0;
    }

    /// Returns all values in order. An error precedes the values that a lost one might precede.
    pub(super) fn take_sorted(
        &mut self,
    ) -> io::Result<impl Iterator<Item = io::Result<T>> + use<T>> {
        if matches!(self.spill, Ok(Some(_))) {
            self.spill_values();
        }
        let (compare, mut values) = (self.compare, std::mem::take(&mut self.values));
        let Some(Spill { file, runs, .. }) = std::mem::replace(&mut self.spill, Ok(None))? else {
            values.sort_unstable_by(compare);
            return Ok(Either::Left(values.into_iter().map(Ok)));
        };
        let read_run = move |blocks: Vec<_>| {
            let file = file.clone();
            blocks.into_iter().map(move |offsets| read_block(&file, offsets)).flatten_ok()
        };
        let is_earlier = move |left: &io::Result<T>, right: &io::Result<T>| match (left, right) {
            (Ok(left), Ok(right)) => compare(left, right).is_lt(),
            _ => left.is_err(),
        };
        Ok(Either::Right(runs.into_iter().map(read_run).kmerge_by(is_earlier)))
    }
}
