//! Collects the evidence that decides the transactions in doubt of incomplete copies. The rules are in
//! `varve-core/src/rollback.rs`. Nothing is changed.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use varve_core::{RollbackDecision, TransactionRecord};
use varve_net::{AdminConnection, AdminRequest, AdminResponse, ClusterConfig, Role};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{MetadataServerId, ShardId, ShardSet};
use varve_scan::{InspectionRequest, InspectionResponse, MAX_INSPECTED_COUNT};

use crate::shards::create_response_error;

/// Covers the replay of a log.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(300);

/// Asks the server in `copies` that has `shard`, or else its leader.
pub(crate) async fn inspect_shard(
    config: &ClusterConfig,
    copies: &BTreeMap<ShardId, MetadataServerId>,
    shard: ShardId,
    request: InspectionRequest,
) -> Result<InspectionResponse> {
    let exchange = async {
        let credentials = config.load_credentials(Role::Server)?;
        let mut connection = match copies.get(&shard) {
            Some(&server) => AdminConnection::connect_server(config, &credentials, server).await?,
            None => AdminConnection::connect_shard(config, &credentials, shard).await?,
        };
        let request = AdminRequest::InspectReplica(shard, encode_value(&request).into());
        match connection.send_request(&request).await? {
            AdminResponse::Maintenance(bytes) => Ok(decode_value(&bytes)?),
            _ => Err(create_response_error()),
        }
    };
    let result = tokio::time::timeout(INSPECTION_TIMEOUT, exchange).await;
    result
        .unwrap_or_else(|timeout| Err(timeout.into()))
        .with_context(|| format!("cannot read the transactions of shard {shard}"))
}

/// Returns each transaction with one of `down_shards` that is in doubt in one of `copies` or on another
/// shard. All other shards must serve. It needs format 6.
pub async fn decide_in_doubt(
    config: &ClusterConfig,
    copies: &BTreeMap<ShardId, MetadataServerId>,
    down_shards: ShardSet,
) -> Result<Vec<(TransactionRecord, RollbackDecision)>> {
    let list_records = async |shard: ShardId| {
        let mut records = Vec::<TransactionRecord>::new();
        loop {
            let after = records.last().map(|record| record.header.id);
            let request = InspectionRequest::ListInDoubt { after };
            let InspectionResponse::InDoubt(page) =
                inspect_shard(config, copies, shard, request).await?
            else {
                return Err(create_response_error());
            };
            let is_last = page.len() < MAX_INSPECTED_COUNT;
            records.extend(page);
            if is_last {
                return Ok(records);
            }
        }
    };
    let shards = (ShardSet::from_count(config.get_shard_count()) - down_shards)
        | copies.keys().copied().collect();
    let records = try_join_all(shards.iter().map(list_records)).await?.into_iter().flatten();
    let records = records.filter(|it| !(it.header.get_queried_shards() & down_shards).is_empty());
    let records = BTreeMap::from_iter(records.map(|record| (record.header.id, record)));

    let find_evidence = async |shard: ShardId| {
        let records = records.values().filter(|it| it.header.participants.contains(shard));
        let mut all_evidence = Vec::new();
        for page in Vec::from_iter(records.cloned()).chunks(MAX_INSPECTED_COUNT) {
            let request = InspectionRequest::FindEvidence(page.into());
            let InspectionResponse::Evidence(evidence) =
                inspect_shard(config, copies, shard, request).await?
            else {
                return Err(create_response_error());
            };
            all_evidence.extend(
                page.iter().zip(evidence).map(|(it, found)| (it.header.id, (shard, found))),
            );
        }
        Ok(all_evidence)
    };
    let mut evidence = BTreeMap::<_, Vec<_>>::new();
    for (id, found) in try_join_all(shards.iter().map(find_evidence)).await?.into_iter().flatten() {
        evidence.entry(id).or_default().push(found);
    }
    let decide_record = |(id, record): (_, TransactionRecord)| {
        let decision = record.decide_rollback(&evidence[&id], down_shards);
        (record, decision)
    };
    Ok(records.into_iter().map(decide_record).collect())
}

/// Returns the shards that have served beside any shard but `down_shards`. It needs format 6.
pub async fn list_seen_shards(config: &ClusterConfig, down_shards: ShardSet) -> Result<ShardSet> {
    let list_peers = async |shard| match inspect_shard(
        config,
        &BTreeMap::new(),
        shard,
        InspectionRequest::ListPeers,
    )
    .await?
    {
        InspectionResponse::Peers(peers) => Ok(peers),
        _ => Err(create_response_error()),
    };
    let shards = ShardSet::from_count(config.get_shard_count()) - down_shards;
    let peer_sets = try_join_all(shards.iter().map(list_peers)).await?;
    Ok(peer_sets.into_iter().fold(ShardSet::EMPTY, |all, peers| all | peers))
}
