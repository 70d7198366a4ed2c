//! Groups facts by inode, with temporary files if they exceed memory.

use std::io::{self, BufWriter, Read, Seek, Write};

use tempfile::SpooledTempFile;
use varve_proto::codec::{append_encoded, decode_next};
use varve_scan::Fact;

/// Facts that are sorted in memory together. One takes about 150 bytes.
const PARTITION_FACT_COUNT: u64 = 2_000_000;
/// Each partition is an open file.
const MAX_PARTITION_COUNT: u64 = 512;
/// Encoded bytes of all partitions that stay in memory.
const MEMORY_BYTES: usize = 64 << 20;

pub(crate) struct Spool {
    partitions: Vec<BufWriter<SpooledTempFile>>,
    buffer: Vec<u8>,
}

impl Spool {
    pub(crate) fn new(expected_fact_count: u64) -> Self {
        let count = expected_fact_count.div_ceil(PARTITION_FACT_COUNT).clamp(1, MAX_PARTITION_COUNT)
            as usize;
        let create_partition = |_| BufWriter::new(SpooledTempFile::new(MEMORY_BYTES / count));
        Self { partitions: (0..count).map(create_partition).collect(), buffer: Vec::new() }
    }

    pub(crate) fn add_fact(&mut self, fact: &Fact) -> io::Result<()> {
        self.buffer.clear();
        append_encoded(fact, &mut self.buffer);
        let index = fact.get_bucket(self.partitions.len());
        self.partitions[index].write_all(&self.buffer)
    }

    /// Calls `visit` with all the facts about each inode.
    pub(crate) fn visit_inodes(self, mut visit: impl FnMut(&[Fact])) -> io::Result<()> {
        for partition in self.partitions {
            let (mut file, mut bytes) =
                (partition.into_inner().map_err(|it| it.into_error())?, Vec::new());
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            let (mut input, mut facts) = (bytes.as_slice(), Vec::<Fact>::new());
            while !input.is_empty() {
                facts.push(decode_next(&mut input).map_err(io::Error::other)?);
            }
            facts.sort_by_key(Fact::get_inode);
            facts
                .chunk_by(|left, right| left.get_inode() == right.get_inode())
                .for_each(&mut visit);
        }
        Ok(())
    }
}
