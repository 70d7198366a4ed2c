//! RocksDB's settings. `journal/store.md` has the measurements behind them.

use std::ops::Range;

use anyhow::{Result, anyhow};
use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, Env, LogLevel, Options};

use crate::system::spawn_thread;

/// A table file is synced in steps, because one large fsync would delay the update log's.
pub(super) const SYNC_BYTES: u64 = 1 << 20;
/// RocksDB's default for the size of these table files.
pub(super) const MAX_COMPACTION_BYTES: u64 = 25 * TABLE_BYTES;
const TABLE_BYTES: u64 = 32 << 20;
/// Part of the disk format, and of the wire format, because replicas exchange tables. RocksDB's
/// default rises with its releases.
const TABLE_FORMAT_VERSION: i32 = 7;
/// The counts of unmerged files at which a store is compacted. Each replica then rewrites its whole
/// base level, however small those files are, while only the leader's reads probe them.
const COMPACTION_FILE_COUNTS: Range<usize> = 13..20;
const COMPACTION_THREAD_COUNT: i32 = 2;
/// Compaction yields to request processing, but keeps a share of a saturated CPU.
const COMPACTION_NICE_VALUE: i32 = 5;

pub(super) fn create_options(cache_bytes: usize) -> Result<Options> {
    let mut table = BlockBasedOptions::default();
    table.set_format_version(TABLE_FORMAT_VERSION);
    table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes, 0));
    // It is as selective as a Bloom filter of 10 bits per key, with 7.
    table.set_ribbon_filter(10.0);
    // Filters and indexes count against the cache, which bounds memory, and load on first use,
    // which makes the time to open the store independent of its size.
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    // Otherwise the blocks of files that compaction has deleted stay until the cache is full, and
    // memory grows with time although the namespace does not. A value such as 300 skips each file
    // whose first blocks are not cached; 10,000 erases all.
    let mut options = Options::default().get_options_from_string("uncache_aggressiveness=10000")?;
    // The update log has what a memtable holds, and the wait for a flush that fails never ends.
    options = options.get_options_from_string("avoid_flush_during_shutdown=true")?;
    options.set_block_based_table_factory(&table);
    // With these checks, one unreadable table keeps the database from opening, and one failed
    // compaction stops the writes to all its stores. Each read still verifies its blocks' checksums.
    options.set_paranoid_checks(false);
    // A write stall would last for as long as compactions or a flush fail. `StoreWriter` limits the
    // unmerged files instead, and a store has at most one unflushed memtable.
    options.set_level_zero_slowdown_writes_trigger(i32::MAX);
    options.set_level_zero_stop_writes_trigger(i32::MAX);
    options.set_soft_pending_compaction_bytes_limit(usize::MAX);
    options.set_hard_pending_compaction_bytes_limit(usize::MAX);
    options.set_max_write_buffer_number(3);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_level_compaction_dynamic_level_bytes(true);
    options.set_target_file_size_base(TABLE_BYTES);
    options.set_max_bytes_for_level_base(64 << 20);
    // One job is reserved for memtable flushes, which only a damaged store needs.
    options.set_max_background_jobs(COMPACTION_THREAD_COUNT + 1);
    // A run of tombstones slows the listing of a purged directory until compaction removes it.
    options.add_compact_on_deletion_collector_factory(32 << 10, 24 << 10, 0.0);
    options.set_bytes_per_sync(SYNC_BYTES);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_skip_stats_update_on_db_open(true);
    // Opening the store reads the whole manifest, to which each checkpoint appends.
    options.set_max_manifest_file_size(4 << 20);
    // Opening the store preallocates a new manifest before it writes its other files. The default
    // of 4 MiB would consume all the space that deleting the reserve file has freed for them.
    options.set_manifest_preallocation_size(64 << 10);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(4);
    options.set_max_log_file_size(4 << 20);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

/// Returns `options` for the `index`th store of a database. All stores get checkpoints equally often,
/// so with one file count, their compactions would coincide and delay the log's syncs.
pub(super) fn create_store_options(options: &Options, index: usize) -> Options {
    let file_count = COMPACTION_FILE_COUNTS.start + index % COMPACTION_FILE_COUNTS.len();
    let mut options = options.clone();
    options.set_level_zero_file_num_compaction_trigger(file_count as i32);
    options
}

/// Fills the process-wide pool from a thread with a raised nice value, which its threads inherit.
/// RocksDB's own switch selects `SCHED_IDLE`, under which compaction starves at full load.
pub(crate) fn start_compaction_threads(prepare_thread: fn()) -> Result<()> {
    let thread = spawn_thread("compaction", move || {
        prepare_thread();
        rustix::process::nice(COMPACTION_NICE_VALUE)?;
        Env::new()?.set_low_priority_background_threads(COMPACTION_THREAD_COUNT);
        Ok(())
    })?;
    thread.join().map_err(|_| anyhow!("cannot start the compaction threads"))?
}
