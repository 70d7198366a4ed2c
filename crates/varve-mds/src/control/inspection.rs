//! Replays a replica in memory for `varve recover`, whether or not this server leads its shard.

use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use varve_host::{Host, LogReplay, StoreId};
use varve_proto::ShardId;
use varve_scan::{InspectionRequest, InspectionResponse, MAX_INSPECTED_COUNT, has_readable_key};

use super::Control;
use crate::panics::contain_job_panic;
use crate::store::{Database, Snapshot};

fn inspect_log(
    database: &Arc<Database>,
    (store, log): (StoreId, Box<LogReplay>),
    request: InspectionRequest,
) -> Result<InspectionResponse> {
    let snapshot = Snapshot::new(Arc::new(database.get_store(store)));
    let replay_log = || log.apply_batches(&snapshot);
    Ok(match request {
        InspectionRequest::FindReadableKey(ranges) => {
            InspectionResponse::HasReadableKey(has_readable_key(&snapshot, &ranges)?)
        }
        InspectionRequest::ListInDoubt { after } => {
            let records =
                replay_log()?.list_in_doubt().into_iter().filter(|it| Some(it.header.id) > after);
            InspectionResponse::InDoubt(records.take(MAX_INSPECTED_COUNT).collect())
        }
        InspectionRequest::ListPeers => InspectionResponse::Peers(replay_log()?.list_seen_peers()),
        InspectionRequest::FindEvidence(records) => {
            let mut replay = replay_log()?;
            InspectionResponse::Evidence(
                records.iter().map(|record| replay.find_evidence(record, &snapshot)).collect(),
            )
        }
    })
}

impl Control {
    pub(super) async fn inspect_replica(
        &self,
        shard: ShardId,
        request: InspectionRequest,
    ) -> Result<InspectionResponse> {
        /// A checkpoint between the reads of the log and of the store fails an attempt.
        const ATTEMPT_COUNT: usize = 20;
        let mut attempt_count = 0;
        loop {
            let log = self.call_host(move |host: &mut Host| host.read_replica_log(shard)).await?;
            if log.is_none() && matches!(request, InspectionRequest::FindReadableKey(_)) {
                return Ok(InspectionResponse::HasReadableKey(false));
            }
            let log = log.with_context(|| format!("this server has no copy of shard {shard}"))?;
            let database = self.database.get().and_then(Weak::upgrade);
            let (database, request) = (database.context("the store is closed")?, request.clone());
            let run_inspection = move || contain_job_panic(|| inspect_log(&database, log, request));
            let result =
                tokio::task::spawn_blocking(run_inspection).await?.map_err(anyhow::Error::msg)?;
            attempt_count += 1;
            if result.is_ok() || attempt_count == ATTEMPT_COUNT {
                return result.with_context(|| format!("cannot replay the copy of shard {shard}"));
            }
            tokio::time::sleep(25 * super::shard::POLL_INTERVAL).await;
        }
    }
}
