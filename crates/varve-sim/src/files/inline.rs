//! What a run with inline files adds: their limit, and shards that have no space for them.

use std::time::Duration;

use fastrand::Rng;
use varve_proto::{DEFAULT_INLINE_FILE_BYTES, MAX_INLINE_FILE_BYTES, MetadataServerId};

use super::history::History;
use super::injector::FileInjector;
use crate::cluster::Cluster;
use crate::disk::DiskSpace;
use crate::fault::Fault;
use crate::random::RandomExt;

/// Seeds from this one on keep small files in their inodes. Half of them keep several copies.
pub const FIRST_INLINE_SEED: u64 = 4_000_000_000_000;

pub(super) fn draw_inline_limit(random: &mut Rng) -> u64 {
    random.draw_from(&[300, 4096, DEFAULT_INLINE_FILE_BYTES, MAX_INLINE_FILE_BYTES])
}

/// Call after a client has started a call. In one run of four, it may fill a metadata server's disk.
pub(super) fn draw_full_shard(
    random: &mut Rng,
    cluster: &Cluster,
    injector: &mut FileInjector,
    history: &History,
) {
    let config = cluster.get_config();
    if config.inline_file_bytes == 0 || !config.seed.is_multiple_of(4) || !random.draw_one_in(24) {
        return;
    }
    history.has_filled_shard.set(true);
    let server = MetadataServerId(random.u8(..config.server_count as u8));
    let start = cluster.get_time() + Duration::from_micros(1);
    let end =
        start + random.draw_duration(Duration::from_millis(10), config.settings.open_lease_term);
    injector.schedule_fault(start, Fault::SetDiskSpace(server, DiskSpace::BelowReserve));
    injector.schedule_fault(end, Fault::SetDiskSpace(server, DiskSpace::Ample));
}
