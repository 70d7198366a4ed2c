//! Replicas on damaged and full disks.

use std::num::NonZeroUsize;

use varve_sim::{FIRST_STORAGE_SEED, run_campaign};

const SEED_COUNT: u64 = 300;

#[test]
fn storage_seeds_pass_and_reach_every_kind_of_repair() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let seeds = FIRST_STORAGE_SEED..FIRST_STORAGE_SEED + SEED_COUNT;
    let report = run_campaign(seeds, thread_count.min(8), 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, SEED_COUNT);
    for name in [
        "copy_chunk_fragmented",
        "copy_merged_sources",
        "hot_bad_blocks",
        "log_gap_skipped",
        "member_disk_full",
        "scrub_found_damage",
        "shard_suspended",
        "store_repaired",
    ] {
        assert!(report.marks.contains_key(name), "no seed reached {name}");
    }
}
