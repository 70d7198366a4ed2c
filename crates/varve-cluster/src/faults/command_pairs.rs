//! Two administrative commands that run at the same time.

use std::process::Child;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, ensure};
use fastrand::Rng;
use varve_proto::limits::MAX_SHARD_COUNT;

use super::administration::{create_bounded_command, run_line, start_line};
use crate::LocalCluster;

const REPAIR_ARGUMENTS: &str = "fsck --repair --json";
const RETRYABLE_EXIT_CODE: i32 = 75;

#[derive(Debug)]
pub(super) struct CommandPair {
    /// The arguments of each command.
    commands: Vec<String>,
    /// Those of the commands that restore the previous settings.
    undo_commands: Vec<String>,
}

impl CommandPair {
    /// One of the two is `fsck --repair` if `includes_repair`.
    pub(super) fn choose_commands(
        cluster: &LocalCluster,
        includes_repair: bool,
        random: &mut Rng,
    ) -> anyhow::Result<Self> {
        let config = cluster.load_config()?;
        let change_count = |name, new_count: usize, old_count: usize| {
            (format!("{name} {new_count}"), Some(format!("{name} {old_count}")))
        };
        let drain_server = |name, index: usize| {
            (format!("{name} {index}"), Some(format!("{name} {index} --cancel")))
        };
        let mut candidates = vec![
            (format!("set-shards {}", (config.get_shard_count() + 1).min(MAX_SHARD_COUNT)), None),
            ("rebalance-data".to_owned(), None),
            change_count("set-replicas", config.replica_count - 1, config.replica_count),
            change_count(
                "set-data-replicas --wait",
                [1, 3][random.usize(..2)],
                config.data_replica_count,
            ),
            drain_server("drain-server", random.usize(..config.metadata_servers.len())),
            drain_server("drain-data-server", random.usize(..config.data_servers.len())),
        ];
        random.shuffle(&mut candidates);
        if includes_repair {
            candidates[0] = (REPAIR_ARGUMENTS.to_owned(), None);
        }
        let (commands, undo_commands): (_, Vec<_>) = candidates.into_iter().take(2).unzip();
        Ok(Self { commands, undo_commands: undo_commands.into_iter().flatten().collect() })
    }

    pub(super) fn start_commands(&self, cluster: &LocalCluster) -> std::io::Result<Vec<Child>> {
        self.commands.iter().map(|arguments| start_line(cluster, arguments)).collect()
    }

    pub(super) fn run_commands(&self, cluster: &LocalCluster) -> anyhow::Result<()> {
        run_concurrently(cluster, &self.commands)
    }

    pub(super) fn undo_commands(&self, cluster: &LocalCluster) -> anyhow::Result<()> {
        run_concurrently(cluster, &self.undo_commands)
    }
}

/// Repeats `fsck --repair` until the other commands have ended.
fn run_concurrently(cluster: &LocalCluster, commands: &[String]) -> anyhow::Result<()> {
    let running_count = AtomicUsize::new(commands.len());
    let run_command = |arguments: &str| {
        let result = match arguments {
            REPAIR_ARGUMENTS => repeat_repair(cluster, || running_count.load(Relaxed) > 1),
            _ => run_line(cluster, arguments),
        };
        running_count.fetch_sub(1, Relaxed);
        result
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(commands.iter().map(|it| scope.spawn(|| run_command(it))));
        threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
    })
}

/// No run may find a fault. One that starts while `is_concurrent` may end without a verdict.
fn repeat_repair(cluster: &LocalCluster, is_concurrent: impl Fn() -> bool) -> anyhow::Result<()> {
    loop {
        let is_last_run = !is_concurrent();
        let output = create_bounded_command(cluster, REPAIR_ARGUMENTS).output()?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let has_no_verdict = output.status.code() == Some(RETRYABLE_EXIT_CODE)
            || stderr.contains("the cluster file is outdated");
        if has_no_verdict && !is_last_run {
            continue;
        }
        let description =
            format!("`varve {REPAIR_ARGUMENTS}` ({}): {stdout}{stderr}", output.status);
        let report: serde_json::Value =
            serde_json::from_str(&stdout).context(description.clone())?;
        ensure!(output.status.success() && report["repair"]["update_count"] == 0, description);
        if is_last_run {
            return Ok(());
        }
    }
}
