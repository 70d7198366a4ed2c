//! Access control lists, under the faults of seeded runs.

use varve_sim::{ACL_SEED_OFFSETS, FIRST_REPLICATED_SEED, SNAPSHOT_SEED_OFFSET};

use crate::file_support::check_seeds;

#[test]
fn seeds_with_acls_and_umasks_pass() {
    check_seeds(ACL_SEED_OFFSETS.start, 200, &["cached_result_audited"]);
    for first_seed in [SNAPSHOT_SEED_OFFSET, FIRST_REPLICATED_SEED] {
        check_seeds(first_seed + ACL_SEED_OFFSETS.start, 30, &[]);
    }
}
