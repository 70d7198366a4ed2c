//! The shape of a populated tree. Each file's path is a function of the seed and the file's index,
//! and the tree's name holds its parameters, so any later run can stat its files.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use fastrand::Rng;
use varve_proto::Errno;

use crate::backend::Target;
use crate::names::{PathBuffer, derive_key};
use crate::threads::block_on_future;

pub(super) const POPULATION_PARENT: &str = "/populated";
/// Subdirectories of each directory on the second level, and on the first.
const FAN_OUTS: [u64; 2] = [64, 256];
/// The sizes of this many consecutive directories follow the distribution exactly, and then repeat.
const PERIOD: usize = 1 << 16;
/// (size, fraction of directories with more entries), from a 2019 survey of 52.8 million
/// directories on NERSC's Cori. Sizes in between are interpolated on logarithmic axes.
const SIZE_DISTRIBUTION: [(f64, f64); 6] =
    [(1.0, 0.61), (16.0, 0.1), (128.0, 0.014), (1024.0, 0.002), (65_536.0, 2.3e-5), (1e6, 5.5e-7)];

/// The index of the first file of each directory in a period, and then the period's file count.
static FIRST_FILE_INDEXES: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let mut sizes: Vec<u64> =
        (0..PERIOD).map(|index| compute_size((index as f64 + 0.5) / PERIOD as f64)).collect();
    // Not `Rng::shuffle`: the order must not change with a library's version.
    for index in 1..PERIOD {
        sizes.swap(index, (derive_key(0, index as u64) % (index as u64 + 1)) as usize);
    }
    let ends = sizes.iter().scan(0, |sum, size| {
        *sum += size;
        Some(*sum)
    });
    std::iter::once(0).chain(ends).collect()
});

/// Returns the size that `fraction` of all directories exceed.
fn compute_size(fraction: f64) -> u64 {
    let index = SIZE_DISTRIBUTION.partition_point(|(_, exceeding)| *exceeding > fraction);
    let Some(&[(low, low_fraction), (high, high_fraction)]) =
        index.checked_sub(1).and_then(|index| SIZE_DISTRIBUTION.get(index..index + 2))
    else {
        return 1;
    };
    let position = (fraction / low_fraction).ln() / (high_fraction / low_fraction).ln();
    (low * (high / low).powf(position)).ceil() as u64
}

/// A directory that holds files.
pub(super) struct Leaf {
    /// Keys of the names from the tree's root down. The large directory has only one.
    pub(super) keys: Vec<u64>,
    /// The indexes of its files.
    pub(super) files: Range<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Population {
    pub(crate) seed: u64,
    pub(crate) file_count: u64,
    /// The files with the lowest indexes, which share one directory.
    pub(crate) large_directory_file_count: u64,
    root: PathBuffer,
}

impl Population {
    pub(crate) fn new(seed: u64, file_count: u64, large_directory_file_count: u64) -> Self {
        let name = format!("seed-{seed}-files-{file_count}-large-{large_directory_file_count}");
        let root = PathBuffer::new(&format!("{POPULATION_PARENT}/{name}"));
        Self { seed, file_count, large_directory_file_count, root }
    }

    fn parse_name(name: &[u8]) -> Option<Self> {
        let fields: Vec<&str> = str::from_utf8(name).ok()?.split('-').collect();
        let ["seed", seed, "files", file_count, "large", large_count] = fields[..] else {
            return None;
        };
        Some(Self::new(seed.parse().ok()?, file_count.parse().ok()?, large_count.parse().ok()?))
            .filter(|population| population.file_count > 0)
    }

    pub(crate) fn get_root(&self) -> &PathBuffer {
        &self.root
    }

    pub(super) fn get_file_key(&self, file_index: u64) -> u64 {
        derive_key(derive_key(self.seed, 0), file_index)
    }

    pub(super) fn find_leaf(&self, file_index: u64) -> Leaf {
        let get_key = |level, index| derive_key(derive_key(self.seed, level), index);
        let Some(index) = file_index.checked_sub(self.large_directory_file_count) else {
            return Leaf { keys: vec![get_key(4, 0)], files: 0..self.large_directory_file_count };
        };
        let (period_index, offset) =
            (index / FIRST_FILE_INDEXES[PERIOD], index % FIRST_FILE_INDEXES[PERIOD]);
        let position = FIRST_FILE_INDEXES.partition_point(|first| *first <= offset) - 1;
        let leaf_index = period_index * PERIOD as u64 + position as u64;
        let parent_index = leaf_index / FAN_OUTS[0];
        let period_start = file_index - offset;
        let end = (period_start + FIRST_FILE_INDEXES[position + 1]).min(self.file_count);
        Leaf {
            keys: vec![
                get_key(1, parent_index / FAN_OUTS[1]),
                get_key(2, parent_index),
                get_key(3, leaf_index),
            ],
            files: period_start + FIRST_FILE_INDEXES[position]..end,
        }
    }

    /// Writes the path of a uniformly random file to `path`.
    pub(super) fn choose_file(&self, random: &mut Rng, path: &mut PathBuffer) {
        let file_index = random.u64(..self.file_count);
        let keys = self.find_leaf(file_index).keys;
        path.set_child(&self.root, keys[0]);
        for key in &keys[1..] {
            path.push_name(*key);
        }
        path.push_name(self.get_file_key(file_index));
    }
}

/// Returns the complete trees that `populate` has made. Fails if there is none.
pub(crate) fn find_populations(target: &Target) -> anyhow::Result<Vec<Population>> {
    let names = block_on_future(async {
        let backend = target.create_backend(0)?;
        match backend.list_names(POPULATION_PARENT.as_bytes()).await? {
            Err(Errno::ENOENT) => Ok(Vec::new()),
            result => result.with_context(|| format!("cannot list {POPULATION_PARENT}")),
        }
    })?;
    let populations: Vec<_> =
        names.iter().filter_map(|name| Population::parse_name(name)).collect();
    ensure!(
        !populations.is_empty(),
        "{POPULATION_PARENT} holds no old files: run `varve bench populate --files N` first"
    );
    Ok(populations)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_sizes_match_the_survey() {
        let sizes: Vec<u64> = FIRST_FILE_INDEXES.windows(2).map(|pair| pair[1] - pair[0]).collect();
        for (size, expected_fraction) in &SIZE_DISTRIBUTION[..4] {
            let count = sizes.iter().filter(|actual| **actual as f64 > *size).count();
            let fraction = count as f64 / PERIOD as f64;
            assert!((fraction / expected_fraction - 1.0).abs() < 0.01, "size {size}: {fraction}");
        }
    }

    #[test]
    fn leaves_partition_the_files_across_periods() {
        let population = Population::new(5, 2 * FIRST_FILE_INDEXES[PERIOD] + 777, 1000);
        let (mut file_index, mut leaf_keys) = (0, std::collections::BTreeSet::new());
        while file_index < population.file_count {
            let leaf = population.find_leaf(file_index);
            assert_eq!(leaf.files.start, file_index);
            assert_eq!(population.find_leaf(leaf.files.end - 1).keys, leaf.keys);
            assert!(leaf_keys.insert(leaf.keys));
            file_index = leaf.files.end;
        }
        assert_eq!(file_index, population.file_count);
        assert_eq!(Population::parse_name(population.root.get_name()), Some(population));
    }
}
