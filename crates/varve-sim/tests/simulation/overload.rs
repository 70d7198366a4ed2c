//! The scenarios of `varve-sim overload`, on a small cluster.

use varve_sim::{LoadShape, Scenario};

const SHAPE: LoadShape = LoadShape { server_count: 6, shards_per_server: 4, scale: 30, seed: 1 };

fn check_shape(scenario: Scenario, shape: LoadShape) {
    let violations = scenario.run_scenario(shape, |window| println!("{window}"));
    assert!(violations.is_empty(), "{shape:?}: {violations:#?}");
}

fn check_scenario(scenario: Scenario) {
    check_shape(scenario, SHAPE);
}

/// Requires each expectation of `scenario` whose text lacks `known_violation`.
fn check_with_known_violation(scenario: Scenario, known_violation: &str) {
    let violations = scenario.run_scenario(SHAPE, |window| println!("{window}"));
    assert!(violations.iter().all(|text| text.contains(known_violation)), "{violations:#?}");
}

fn search_for_known_violation(scenario: Scenario, known_violation: &str) {
    varve_cluster::testing::expect_failure("shards-10", || {
        (1..=40).try_for_each(|seed| {
            let mut violations = scenario.run_scenario(LoadShape { seed, ..SHAPE }, |_| {});
            violations.retain(|text| text.contains(known_violation));
            anyhow::ensure!(violations.is_empty(), "seed {seed}: {violations:?}");
            Ok(())
        })
    });
}

#[test]
fn overload_costs_only_waiting() {
    check_scenario(Scenario::Overload);
}

#[test]
fn server_that_is_lost_under_overload_moves_only_its_own_shards() {
    check_scenario(Scenario::OverloadWithLostServer);
}

#[test]
fn flooding_client_leaves_the_others_their_rate() {
    check_scenario(Scenario::Flood);
}

/// Five hops take 15 ms. With one iteration per period, the median is 34 ms.
#[test]
fn usual_change_waits_for_less_than_a_period_per_server() {
    let mut medians = Vec::new();
    Scenario::Flood.run_scenario(SHAPE, |window| {
        medians.extend((window.name == "usual load").then_some(window.p50.as_millis()));
    });
    assert!(matches!(medians[..], [..=31]), "{medians:?}");
}

#[test]
fn slow_link_costs_only_waiting() {
    check_scenario(Scenario::SlowLink);
}

#[test]
fn slow_network_costs_only_waiting() {
    check_scenario(Scenario::SlowNetwork);
}

#[test]
fn paused_server_fails_over_within_two_seconds_under_load() {
    check_scenario(Scenario::PausedServer);
}

#[test]
fn isolated_server_fails_over_within_two_seconds_under_load() {
    check_scenario(Scenario::IsolatedServer);
}

#[test]
fn killed_server_fails_over_within_two_seconds_under_load() {
    check_scenario(Scenario::KilledServer);
}

#[test]
fn server_with_a_hung_disk_fails_over_within_two_seconds_under_load() {
    check_scenario(Scenario::HungDisk);
}

#[test]
fn rate_returns_within_five_seconds_after_a_power_loss() {
    check_scenario(Scenario::PowerLoss);
}

#[test]
fn slow_network_costs_only_waiting_at_the_default_size() {
    std::thread::scope(|scope| {
        for seed in 1..=3 {
            let shape = LoadShape { server_count: 8, scale: 20, seed, ..SHAPE };
            scope.spawn(move || check_shape(Scenario::SlowNetwork, shape));
        }
    });
}

#[test]
fn very_slow_link_costs_only_waiting() {
    check_with_known_violation(Scenario::VerySlowLink, "map_change_count");
}

#[test]
#[ignore = "few seeds have the bug, so the search takes minutes"]
fn very_slow_link_changes_no_map() {
    search_for_known_violation(Scenario::VerySlowLink, "map_change_count");
}

#[test]
fn slow_server_keeps_the_rate() {
    check_scenario(Scenario::SlowServer);
}

#[test]
fn distant_clients_keep_their_rate() {
    check_scenario(Scenario::DistantClients);
}

#[test]
fn stalled_clients_cause_no_long_call() {
    check_scenario(Scenario::StalledClients);
}

#[test]
fn cold_start_causes_no_long_call() {
    check_scenario(Scenario::ColdStart);
}

#[test]
fn brief_congestion_causes_no_long_call() {
    check_scenario(Scenario::BriefCongestion);
}

#[test]
fn stalled_server_is_evacuated_and_the_p99_returns() {
    check_scenario(Scenario::StalledServer);
}

#[test]
fn hot_server_is_not_evacuated() {
    check_scenario(Scenario::SlightlyHotServer);
}

#[test]
fn restarted_server_fails_no_call() {
    check_with_known_violation(Scenario::RestartedServer, "MAX_HANDOVER_CALL_DURATION");
}

#[test]
#[ignore = "few seeds have the bug, so the search takes minutes"]
fn handover_delays_no_call_beyond_its_limit() {
    search_for_known_violation(Scenario::RestartedServer, "MAX_HANDOVER_CALL_DURATION");
}
