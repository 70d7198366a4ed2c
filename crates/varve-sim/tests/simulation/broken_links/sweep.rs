//! All combinations of failures of a few kinds. The ordinary test run has a sample of each.

use super::*;

/// Returns the failures that `kind` names.
fn list_failures(server_count: u8, kind: &str) -> Vec<Failure> {
    match kind {
        "link" => list_link_failures(server_count),
        "server" => list_server_failures(server_count),
        "dead" => (0..server_count).map(DeadServer).collect(),
        "slow" => (0..server_count).map(SlowServer).collect(),
        "pausing" => (0..server_count).map(PausingServer).collect(),
        _ => panic!("unknown kind of failure: {kind}"),
    }
}

/// Returns each combination of one failure of each of `kinds`, which `+` separates. They have a fixed
/// random order, so that each prefix is a sample.
fn iterate_cases(server_count: u8, kinds: &str) -> impl ExactSizeIterator<Item = Case> {
    let kinds = Vec::from_iter(kinds.split('+'));
    let lists = Vec::from_iter(kinds.iter().map(|kind| list_failures(server_count, kind)));
    let mut combinations = vec![Vec::<usize>::new()];
    for (index, list) in lists.iter().enumerate() {
        let is_repeated = index > 0 && kinds[index] == kinds[index - 1];
        let extend_combination = |indexes: Vec<usize>| {
            let end = if is_repeated { indexes[index - 1] } else { list.len() };
            (0..end).map(move |next| [&indexes[..], &[next]].concat())
        };
        combinations = combinations.into_iter().flat_map(extend_combination).collect();
    }
    let mut random = fastrand::Rng::with_seed(0);
    random.shuffle(&mut combinations);
    combinations.into_iter().map(move |indexes| {
        let mut failures = Vec::from_iter(lists.iter().zip(indexes).map(|(list, it)| list[it]));
        random.shuffle(&mut failures);
        Case { active_versions: &[6], ..Case::draw_timing(server_count, &failures, &mut random) }
    })
}

/// Returns false if a dead server and broken links leave no majority of connected servers.
fn has_connected_majority(case: &Case) -> bool {
    let is_broken = |ends: [u8; 2]| {
        case.failures.iter().any(|failure| match *failure {
            OneWay(_, first, second) | TwoWay(_, first, second) => {
                ends == [first, second] || ends == [second, first]
            }
            DeadServer(index) => ends.contains(&index),
            _ => false,
        })
    };
    let servers = 0..case.server_count;
    servers.clone().any(|server| {
        servers.clone().filter(|&peer| !is_broken([server, peer])).count() * 2 > servers.len()
    })
}

/// Returns what has gone wrong in `case`.
fn find_violation(case: &Case) -> Option<&'static str> {
    let Some(cluster) = case.run_failures(6) else { return Some("a shard does not serve") };
    let has_only_link_failures =
        case.failures.iter().all(|it| matches!(it, OneWay(..) | TwoWay(..) | SlowServer(_)));
    (has_only_link_failures && !has_two_copies(&cluster)).then_some("a shard has one copy")
}

fn check_cases(cases: impl Iterator<Item = (usize, Case)>) {
    let mut failed_count = 0;
    for (index, case) in cases.filter(|(_, case)| has_connected_majority(case)) {
        let violation = find_violation(&case);
        println!("{index}: {}: {case:?}", violation.unwrap_or("passed"));
        failed_count += usize::from(violation.is_some());
    }
    assert_eq!(failed_count, 0);
}

#[test]
fn shards_serve_in_a_sample_of_each_kind() {
    for kinds in ["link+link", "link+dead", "link+link+dead", "link+slow"] {
        for server_count in [4, 6] {
            check_cases(iterate_cases(server_count, kinds).enumerate().take(2));
        }
    }
}

/// `VARVE_LINK_SWEEP` is like `6 link+link+dead 0 1`: servers, kinds, first index and step.
#[test]
#[ignore = "takes hours"]
fn shards_serve_in_every_case() {
    let text = std::env::var("VARVE_LINK_SWEEP").unwrap_or("6 link+link 0 1".into());
    let fields = Vec::from_iter(text.split(' '));
    let cases = iterate_cases(fields[0].parse().unwrap(), fields[1]);
    println!("{} cases", cases.len());
    let [first_index, step] = [fields[2], fields[3]].map(|field| field.parse().unwrap());
    check_cases(cases.enumerate().skip(first_index).step_by(step));
}
