//! What the metadata servers received during the timed window, by their own counters.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::{ShardCounters, ShardId, ShardStatus};

use crate::clock::{Nanoseconds, read_clock, to_seconds};
use crate::load::LoadRun;

/// Sums over all servers. They include the load of other generators and of other users.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ServerCounts {
    pub(crate) duration_seconds: f64,
    /// All messages from clients, including renewals and confirmations.
    pub(crate) request_count: u64,
    pub(crate) change_count: u64,
    pub(crate) query_count: u64,
    pub(crate) cross_server_count: u64,
    pub(crate) revocation_count: u64,
}

struct Reading {
    time: Nanoseconds,
    statuses: Vec<ShardStatus>,
}

/// Returns `None` if a shard does not answer.
fn read_counters(runtime: &Runtime, client: &Client) -> Option<Reading> {
    let time = read_clock();
    let calls =
        (0..client.get_shard_count()).map(|index| client.get_server_status(ShardId(index as u8)));
    Some(Reading { time, statuses: runtime.block_on(futures::future::try_join_all(calls)).ok()? })
}

impl ServerCounts {
    /// Waits for the end of the timed window of `run`, and returns its counts and those of each phase.
    /// Counts are `None` if a shard was unreachable at either end, or has restarted or moved between.
    pub(crate) fn measure_run(
        run: &mut LoadRun,
        connector: &Connector,
    ) -> anyhow::Result<(Option<Self>, Vec<Option<Self>>)> {
        // The client must run between the readings too, or it would delay the end of a rotation.
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.context("cannot start a runtime")?;
        let client = runtime.block_on(async { connector.create_client(ClientOptions::default()) });
        // Opens the connections before the load starts.
        read_counters(&runtime, &client);
        run.wait_until(0.0);
        let mut readings = vec![read_counters(&runtime, &client)];
        let mut end_seconds = 0.0;
        let phases = run.get_plan().get_phases().to_vec();
        for phase in &phases[..phases.len().saturating_sub(1)] {
            end_seconds += phase.seconds;
            run.wait_until(end_seconds);
            readings.push(read_counters(&runtime, &client));
        }
        run.wait_for_timed_end();
        readings.push(read_counters(&runtime, &client));
        let subtract_readings = |start: usize, end: usize| {
            Self::from_difference(readings[start].as_ref()?, readings[end].as_ref()?)
        };
        let phase_counts = (0..phases.len()).map(|index| subtract_readings(index, index + 1));
        Ok((subtract_readings(0, readings.len() - 1), phase_counts.collect()))
    }

    fn from_difference(start: &Reading, end: &Reading) -> Option<Self> {
        let duration_seconds = to_seconds(end.time - start.time);
        // Clock rates may differ by 5%.
        if end
            .statuses
            .iter()
            .any(|status| (status.uptime_milliseconds as f64) < duration_seconds * 950.0)
        {
            return None;
        }
        let sum_increases = |get_count: fn(&ShardCounters) -> u64| -> Option<u64> {
            let pairs = start.statuses.iter().zip(&end.statuses);
            pairs
                .map(|(start, end)| {
                    get_count(&end.counters).checked_sub(get_count(&start.counters))
                })
                .sum()
        };
        Some(Self {
            duration_seconds,
            request_count: sum_increases(|counters| counters.client_request_count)?,
            change_count: sum_increases(|counters| counters.change_count)?,
            query_count: sum_increases(|counters| counters.query_count)?,
            cross_server_count: sum_increases(|counters| counters.cross_server_change_count)?,
            revocation_count: sum_increases(|counters| counters.revocation_count)?,
        })
    }
}
