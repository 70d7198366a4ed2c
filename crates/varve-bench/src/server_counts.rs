//! What the metadata servers received during the timed window, by their own counters.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::{ShardCounters, ShardId};

use crate::clock::{read_clock, to_seconds};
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

/// Returns `None` if a server does not answer.
fn read_counters(runtime: &Runtime, client: &Client) -> Option<Vec<ShardCounters>> {
    let calls = (0..client.get_shard_count()).map(async |index| {
        client.get_server_status(ShardId(index as u8)).await.map(|status| status.counters)
    });
    runtime.block_on(futures::future::try_join_all(calls)).ok()
}

impl ServerCounts {
    /// Waits for the end of the timed window of `run`. Returns `None` if a server was unreachable
    /// at either end of it, or if a restart has lowered a counter.
    pub(crate) fn measure_run(
        run: &mut LoadRun,
        connector: &Connector,
    ) -> anyhow::Result<Option<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.context("cannot start a runtime")?;
        let client = runtime.block_on(async { connector.create_client(ClientOptions::default()) });
        // Opens the connections before the load starts.
        read_counters(&runtime, &client);
        run.wait_until(0.0);
        let start_time = read_clock();
        let start = read_counters(&runtime, &client);
        run.wait_for_timed_end();
        let duration_seconds = to_seconds(read_clock() - start_time);
        let end = read_counters(&runtime, &client);
        Ok(start
            .zip(end)
            .and_then(|(start, end)| Self::from_difference(&start, &end, duration_seconds)))
    }

    fn from_difference(
        start: &[ShardCounters],
        end: &[ShardCounters],
        duration_seconds: f64,
    ) -> Option<Self> {
        let sum_increases = |get_count: fn(&ShardCounters) -> u64| -> Option<u64> {
            start
                .iter()
                .zip(end)
                .map(|(start, end)| get_count(end).checked_sub(get_count(start)))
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
