//! The quick seeded set.

use std::num::NonZeroUsize;

use varve_sim::{
    FIRST_ADMINISTRATION_SEED, FIRST_FILE_SEED, FIRST_INLINE_SEED, FIRST_LATE_VOTE_SEED,
    FIRST_MIRROR_SEED, FIRST_REPLICATED_SEED, FIRST_SNAPSHOT_SEED, FIRST_STORAGE_SEED,
    PREVIOUS_FORMAT_SEED_OFFSETS, SNAPSHOT_SEED_OFFSET, run_campaign, run_seed,
};

use crate::file_support::check_seeds;

const SEED_COUNT: u64 = 2000;

/// Branches of recovery and of the other rare paths that the set must reach.
const EXPECTED_MARKS: &[&str] = &[
    "aborted_on_query",
    "attributes_grant_relayed",
    "ballot_rejected",
    "ballot_succeeded",
    "cached_result_audited",
    "change_queued",
    "change_queued_for_participant",
    "chose_abort",
    "chose_accepted_value",
    "chose_commit",
    "coordinator_ballot",
    "covered_accept",
    "covered_outcome",
    "covered_query",
    "duplicate_got_stored_reply",
    "duplicate_joined_running_request",
    "duplicate_replaced_aborted_attempt",
    "fetch_timed_out",
    "freeze_avoided_for_slow_stripe",
    "freeze_failed",
    "fsck_saw_half_applied_transaction",
    "in_doubt_after_restart",
    "late_prepare_ignored",
    "lease_update_relayed",
    "leases_evicted",
    "leases_restored",
    "listing_evicted",
    "listing_reopened",
    "old_disk_refused",
    "outcome_reported",
    "outcome_resent",
    "recovery_postponed",
    "participant_ballot",
    "participant_promised",
    "permissions_relayed",
    "query_queued",
    "quorum_without_choice",
    "rank_lowered",
    "rank_repair_restarted",
    "refused_for_dead_coordinator",
    "refused_for_full_queue",
    "refused_for_lock",
    "refused_for_overload",
    "refused_for_revocation",
    "rename_cycle_confirmed",
    "replanned_after_precondition_failure",
    "request_id_refused",
    "session_evicted",
    "session_expired",
    "stat_entry_changed",
    "stripe_granted_with_change",
    "stripes_frozen",
    "undecidable_without_dead_servers",
    "votes_complete_after_promise",
    "waited_for_earlier_leases",
    "walk_forwarded",
    "watermark_with_exceptions",
    "witness_promised",
];

#[test]
fn quick_seeds_pass_and_reach_every_recovery_branch() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let report = run_campaign(0..SEED_COUNT, thread_count.min(8), 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, SEED_COUNT);
    let missing: Vec<_> =
        EXPECTED_MARKS.iter().filter(|name| !report.marks.contains_key(*name)).collect();
    assert!(missing.is_empty(), "no seed reached {missing:?}");
}

#[test]
fn seeds_of_each_kind_pass_in_the_previous_format() {
    for first_seed in [
        0,
        SNAPSHOT_SEED_OFFSET,
        FIRST_LATE_VOTE_SEED,
        FIRST_REPLICATED_SEED,
        FIRST_ADMINISTRATION_SEED,
        FIRST_STORAGE_SEED,
        FIRST_FILE_SEED,
        FIRST_MIRROR_SEED,
        FIRST_INLINE_SEED,
        FIRST_SNAPSHOT_SEED,
    ] {
        check_seeds(first_seed + PREVIOUS_FORMAT_SEED_OFFSETS.start, 30, &[]);
    }
}

#[test]
fn digest_depends_on_the_seed_alone() {
    assert_eq!(run_seed(7, false), std::thread::spawn(|| run_seed(7, false)).join().unwrap());
    assert_ne!(run_seed(7, false).digest, run_seed(8, false).digest);
}
