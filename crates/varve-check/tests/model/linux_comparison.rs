//! The model must allow what Linux does.

use std::collections::BTreeSet;

use proptest::prelude::*;
use varve_check::model::Model;
use varve_check::workload::{Call, Generator, GeneratorOptions};
use varve_proto::Errno;

use crate::linux::{LinuxDirectory, list_available_users};

/// Returns the errnos that changes returned.
fn compare_sequence(seed: u64, operation_count: usize, has_acls: bool) -> BTreeSet<Errno> {
    let mut linux = LinuxDirectory::new();
    let initial_state = linux.get_initial_state();
    let mut model = Model::new(&initial_state);
    let options = GeneratorOptions {
        users: list_available_users(),
        has_conditional_changes: false,
        has_acls,
        ..GeneratorOptions::default()
    };
    let mut generator =
        Generator::new(seed, options, initial_state.shard_count, initial_state.root, None);
    let mut errnos = BTreeSet::new();
    for index in 0..operation_count {
        let (caller, call) = generator.generate_call();
        let (verdict, result) = match &call {
            Call::Change(change) => {
                let Some(result) = linux.run_change(&caller, change) else { continue };
                errnos.extend(result.err());
                generator.observe_change(change, &result);
                (model.apply_change(&caller, change, &result), format!("{result:?}"))
            }
            Call::Query(query) => {
                let result = linux.run_query(&caller, query);
                generator.observe_query(query, &result);
                (model.check_query(&caller, query, &result), format!("{result:?}"))
            }
        };
        if let Err(mismatch) = verdict {
            panic!("operation {index}, {caller:?}, {call:?}: Linux gave {result}, {mismatch}");
        }
    }
    errnos
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn model_allows_the_results_of_linux(seed in any::<u64>().no_shrink(), count in 1..1000usize) {
        compare_sequence(seed, count, false);
    }

    #[test]
    fn model_applies_acls_as_linux_does(seed in any::<u64>().no_shrink(), count in 1..1000usize) {
        compare_sequence(seed, count, true);
    }
}

#[test]
fn generated_changes_reach_each_errno() {
    let errnos: BTreeSet<_> = (0..8).flat_map(|seed| compare_sequence(seed, 2000, false)).collect();
    let names = "EPERM ENOENT EACCES EEXIST ENOTDIR EISDIR EINVAL ENOTEMPTY ENODATA EOPNOTSUPP";
    assert_eq!(errnos, names.split(' ').filter_map(Errno::from_name).collect());
}
