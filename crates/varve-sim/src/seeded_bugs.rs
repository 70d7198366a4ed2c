//! Shows that the simulator can fail: builds it with one seeded bug at a time, in a temporary copy
//! of the sources, and runs seeds until one fails.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use varve_sim::{
    FIRST_FILE_SEED, FIRST_INLINE_SEED, FIRST_LATE_VOTE_SEED, FIRST_MIRROR_SEED,
    FIRST_SNAPSHOT_SEED, SNAPSHOT_SEED_OFFSET,
};

/// Characters of a failure's cause that the report shows.
const CAUSE_LENGTH: usize = 90;
const SCRIPTED_TESTS: &[&str] =
    &["--package=varve-sim", "--test=simulation", "--", "--skip=seeds::"];
const OVERLOAD_TESTS: &[&str] =
    &["--package=varve-sim", "--test=simulation", "--", "admission::", "overload::", "renewals::"];
const DIRECT_ACK_TESTS: &[&str] =
    &["--package=varve-host", "--package=varve-sim", "--lib", "--test=simulation", "direct_ack::"];
const STORE_TESTS: &[&str] = &["--package=varve-objects", "--test=store"];
const REPLICA_TESTS: &[&str] = &["--package=varve-replica", "--test=replication"];

#[derive(Deserialize)]
struct Table {
    bug: Vec<SeededBug>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SeededBug {
    name: String,
    /// Relative to `crates/`.
    file: PathBuf,
    old: String,
    new: String,
    /// Selects the kind of run.
    #[serde(default)]
    first_seed: u64,
    /// The bug needs a crash inside one request, which the tests of `varve-objects` enumerate.
    #[serde(default)]
    uses_store_tests: bool,
    /// The full name of a test that is known to catch the bug. It runs first, to save time.
    scenario: Option<String>,
    /// Replace the seeds and the scripted scenarios.
    #[serde(skip)]
    own_tests: Option<&'static [&'static str]>,
}

impl SeededBug {
    /// Returns the text of the bug's file under `workspace`, without and with the bug.
    fn substitute_text(&self, workspace: &Path) -> Result<(String, String)> {
        let path = workspace.join("crates").join(&self.file);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        let match_count = text.matches(&self.old).count();
        ensure!(
            match_count == 1,
            "seeded bug {} no longer applies: {:?} occurs {match_count} times in {:?}",
            self.name,
            self.old,
            self.file
        );
        let changed_text = text.replace(&self.old, &self.new);
        Ok((text, changed_text))
    }
}

fn load_bugs() -> Result<Vec<SeededBug>> {
    let mut bugs = toml::from_str::<Table>(include_str!("../seeded-bugs.toml"))?.bug;
    let mirror_bugs = toml::from_str::<Table>(include_str!("../seeded-mirror-bugs.toml"))?.bug;
    bugs.extend(mirror_bugs.into_iter().map(|bug| SeededBug {
        first_seed: FIRST_MIRROR_SEED,
        own_tests: bug.uses_store_tests.then_some(STORE_TESTS),
        ..bug
    }));
    let file_bugs = toml::from_str::<Table>(include_str!("../seeded-file-bugs.toml"))?.bug;
    bugs.extend(file_bugs.into_iter().map(|bug| SeededBug { first_seed: FIRST_FILE_SEED, ..bug }));
    let inline_bugs = toml::from_str::<Table>(include_str!("../seeded-inline-bugs.toml"))?.bug;
    bugs.extend(
        inline_bugs.into_iter().map(|bug| SeededBug { first_seed: FIRST_INLINE_SEED, ..bug }),
    );
    let content_bugs = toml::from_str::<Table>(include_str!("../seeded-clone-bugs.toml"))?.bug;
    bugs.extend(
        content_bugs.into_iter().map(|bug| SeededBug { first_seed: FIRST_SNAPSHOT_SEED, ..bug }),
    );
    bugs.extend(toml::from_str::<Table>(include_str!("../seeded-client-bugs.toml"))?.bug);
    let snapshot_bugs = toml::from_str::<Table>(include_str!("../seeded-snapshot-bugs.toml"))?.bug;
    bugs.extend(
        snapshot_bugs.into_iter().map(|bug| SeededBug { first_seed: SNAPSHOT_SEED_OFFSET, ..bug }),
    );
    let late_vote_table = include_str!("../seeded-late-vote-bugs.toml");
    let late_vote_bugs = toml::from_str::<Table>(late_vote_table)?.bug.into_iter();
    bugs.extend(late_vote_bugs.map(|bug| SeededBug { first_seed: FIRST_LATE_VOTE_SEED, ..bug }));
    let overload_bugs = toml::from_str::<Table>(include_str!("../seeded-overload-bugs.toml"))?.bug;
    bugs.extend(
        overload_bugs.into_iter().map(|bug| SeededBug { own_tests: Some(OVERLOAD_TESTS), ..bug }),
    );
    let direct_ack_table = include_str!("../seeded-direct-ack-bugs.toml");
    let direct_ack_bugs = toml::from_str::<Table>(direct_ack_table)?.bug.into_iter();
    bugs.extend(direct_ack_bugs.map(|bug| SeededBug { own_tests: Some(DIRECT_ACK_TESTS), ..bug }));
    let replica_table =
        fs::read_to_string(get_workspace().join("crates/varve-replica/seeded-bugs.toml"))?;
    bugs.extend(toml::from_str::<Table>(&replica_table)?.bug.into_iter().map(|bug| SeededBug {
        file: Path::new("varve-replica/src").join(bug.file),
        own_tests: Some(REPLICA_TESTS),
        ..bug
    }));
    Ok(bugs)
}

fn get_workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn copy_workspace(destination: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    copy.current_dir(get_workspace())
        .args(["-R", "Cargo.toml", "Cargo.lock", "crates"])
        .arg(destination);
    ensure!(copy.status()?.success(), "cannot copy the sources to {destination:?}");
    Ok(())
}

fn run_cargo(workspace: &Path, command: &str, arguments: &[&str]) -> Result<Output> {
    Command::new(env!("CARGO"))
        .current_dir(workspace)
        .env("CARGO_TARGET_DIR", workspace.join("target"))
        .env(
            "VARVE_REPLICA_SEEDS",
            std::env::var("VARVE_REPLICA_SEEDS").unwrap_or("0..3000".into()),
        )
        .env("CARGO_INCREMENTAL", "1")
        .args([command, "--profile=simulation"])
        .args(arguments)
        .output()
        .context("cannot run cargo")
}

/// Runs the `tests` in `workspace`, and returns the name of one that fails.
fn find_failing_scenario(workspace: &Path, tests: &[&str]) -> Result<Option<String>> {
    let output = run_cargo(workspace, "test", tests)?;
    let stdout = String::from_utf8_lossy(&output.stdout);
    let name =
        stdout.lines().find_map(|line| line.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
    ensure!(
        name.is_some() || output.status.success(),
        "the tests did not run:\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(name.map(str::to_owned))
}

/// Like [`find_failing_scenario`], for only that one of `tests` whose full name is `name`.
fn run_scenario(workspace: &Path, tests: &[&str], name: &str) -> Result<Option<String>> {
    let targets = tests.iter().copied().take_while(|it| it.starts_with("--") && *it != "--");
    find_failing_scenario(workspace, &Vec::from_iter(targets.chain(["--", "--exact", name])))
}

/// Builds and runs the simulator in `workspace`. Returns the lowest failing seed and its cause.
fn find_first_failure(
    workspace: &Path,
    first_seed: u64,
    seed_count: u64,
    thread_count: usize,
) -> Result<Option<(u64, String)>> {
    let (count, threads) = (format!("--count={seed_count}"), format!("--threads={thread_count}"));
    let start = format!("--start={first_seed}");
    let output = run_cargo(
        workspace,
        "run",
        &["--package=varve-sim", "--", "run", &start, &count, &threads],
    )?;
    if output.status.success() {
        return Ok(None);
    }
    let stdout = String::from_utf8_lossy(&output.stdout);
    let failure = stdout.split_once("\nseed ").and_then(|(_, text)| {
        let (seed, text) = text.split_once(" failed: ")?;
        // The first line holds the location of the panic.
        Some((seed.parse().ok()?, text.lines().nth(1)?.chars().take(CAUSE_LENGTH).collect()))
    });
    match failure {
        Some(failure) => Ok(Some(failure)),
        None => bail!("the simulator did not run:\n{}", String::from_utf8_lossy(&output.stderr)),
    }
}

/// Prints one table row for each bug whose name is in `names`, or for all if that is empty.
/// Returns whether all were caught, within `seed_count` seeds or else by a scripted scenario.
pub(crate) fn check_seeded_bugs(
    names: &[String],
    seed_count: u64,
    thread_count: usize,
) -> Result<bool> {
    let mut bugs = load_bugs()?;
    if let Some(name) = names.iter().find(|name| bugs.iter().all(|bug| bug.name != **name)) {
        bail!("seeded-bugs.toml has no bug named {name:?}");
    }
    bugs.retain(|bug| names.is_empty() || names.contains(&bug.name));
    let copy = tempfile::tempdir()?;
    copy_workspace(copy.path())?;

    println!("| Seeded bug | First failing seed | Failure |\n|---|---|---|");
    let mut caught_count = 0;
    let mut highest_seeds = BTreeMap::new();
    let mut failed_scenarios = BTreeSet::new();
    for bug in &bugs {
        let path = copy.path().join("crates").join(&bug.file);
        let (text, changed_text) = bug.substitute_text(copy.path())?;
        fs::write(&path, changed_text)?;
        let tests = bug.own_tests.unwrap_or(SCRIPTED_TESTS);
        let mut scenario = match &bug.scenario {
            Some(name) => run_scenario(copy.path(), tests, name)?,
            None => None,
        };
        let failure = if scenario.is_some() || bug.own_tests.is_some() {
            None
        } else {
            find_first_failure(copy.path(), bug.first_seed, seed_count, thread_count)
                .context(bug.name.clone())?
        };
        let (seed, cause) = match failure {
            Some((seed, cause)) => {
                let highest_seed = highest_seeds.entry(bug.first_seed).or_default();
                *highest_seed = seed.max(*highest_seed);
                ((seed - bug.first_seed).to_string(), Some(cause))
            }
            None => {
                if scenario.is_none() {
                    scenario = find_failing_scenario(copy.path(), tests)?;
                }
                failed_scenarios.extend(scenario.clone().map(|name| (tests, name)));
                ("-".to_owned(), scenario.map(|name| format!("`{name}`")))
            }
        };
        fs::write(&path, text)?;
        caught_count += usize::from(cause.is_some());
        println!("| `{}` | {seed} | {} |", bug.name, cause.as_deref().unwrap_or("NOT CAUGHT"));
    }
    // Otherwise a failure above could have had another cause than its bug.
    for (first_seed, highest_seed) in highest_seeds {
        let seed_count = highest_seed - first_seed + 1;
        if let Some((seed, cause)) =
            find_first_failure(copy.path(), first_seed, seed_count, thread_count)?
        {
            bail!("seed {seed} fails without a seeded bug: {cause}");
        }
    }
    for (tests, name) in failed_scenarios {
        if run_scenario(copy.path(), tests, &name)?.is_some() {
            bail!("{name} fails without a seeded bug");
        }
    }
    println!("\n{caught_count} of {} seeded bugs were caught", bugs.len());
    Ok(caught_count == bugs.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seeded_bug_still_applies() {
        let bugs = load_bugs().unwrap();
        let errors: Vec<_> =
            bugs.iter().filter_map(|bug| bug.substitute_text(&get_workspace()).err()).collect();
        assert!(errors.is_empty(), "update crates/varve-sim/seeded-*.toml: {errors:#?}");
    }
}
