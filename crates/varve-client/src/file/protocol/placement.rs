//! The status of all data servers, and the choice of a file's layout.

use std::time::Duration;

use futures::future::{join_all, select_ok};
use varve_proto::{
    DataChange, DataLayout, DataOutput, DataRequest, DataServerId, DataServerStatus, DataSettings,
    DataState, Errno, LayoutProposal, MonotonicTime,
};

use super::server_choice::propose_layout;
use crate::data_engine::DataEngine;
use crate::{Cause, Error};

/// Bound on the wait for an unresponsive server when all are asked.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bound on the wait for a connected server's current status. A slower one is reported as it was.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
/// How often a choice waits for reconnections before it accepts a single copy.
const RECONNECTION_WAIT_COUNT: usize = 3;
/// How often [`wait_for_layout`] checks whether a connected server has free space again.
const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the latest status of `server`. Waits only for a first connection attempt.
async fn get_status(engine: &DataEngine, server: DataServerId) -> Result<DataServerStatus, Error> {
    engine.wait_for_first_attempt(server, PROBE_TIMEOUT).await;
    engine.get_status(server)
}

pub async fn get_statuses(engine: &DataEngine) -> Vec<Result<DataServerStatus, Error>> {
    let servers = (0..engine.get_driver().get_server_count()).map(DataServerId);
    join_all(servers.map(|server| get_status(engine, server))).await
}

/// Returns whether each stripe of `layout` has an in-sync copy on a connected server.
pub(crate) async fn is_connected(engine: &DataEngine, layout: &DataLayout) -> bool {
    let statuses = layout.list_copies().map(|(_, copy)| get_status(engine, copy.server));
    join_all(statuses.collect::<Vec<_>>()).await;
    let mut stripes = layout.stripes.iter();
    stripes
        .all(|stripe| stripe.list_in_sync_copies().any(|it| engine.get_status(it.server).is_ok()))
}

/// Returns each server's status, after asking the connected ones: a heartbeat may be a second old,
/// and a disk can fill up or be emptied in less.
pub async fn fetch_statuses(engine: &DataEngine) -> Vec<Result<DataServerStatus, Error>> {
    refresh_statuses(engine, REFRESH_TIMEOUT).await;
    get_statuses(engine).await
}

/// Asks the connected servers for their status. Returns one that exceeded `timeout`, if any.
async fn refresh_statuses(engine: &DataEngine, timeout: Duration) -> Option<DataServerId> {
    let deadline = engine.get_time() + timeout;
    let refresh_status = |server| async move {
        let reply = engine.find_connection(server)?.send_request(&DataRequest::GetStatus, vec![]);
        engine.run_until(deadline, reply).await.is_none().then_some(server)
    };
    let servers = (0..engine.get_driver().get_server_count()).map(DataServerId);
    join_all(servers.map(refresh_status)).await.into_iter().flatten().next()
}

/// Exchanges `known` with the connected servers that have another version. Returns the merge of all.
pub async fn fetch_settings(engine: &DataEngine, known: &DataSettings) -> DataSettings {
    let deadline = engine.get_time() + PROBE_TIMEOUT;
    let exchange_settings = |server| async move {
        engine.get_status(server).ok().filter(|it| it.settings_version != known.get_version())?;
        let request = DataRequest::ExchangeSettings(known.clone());
        match engine.send_request(server, deadline, &request).await {
            Ok(Ok((DataOutput::Settings(settings), _))) => Some(settings),
            _ => None,
        }
    };
    let servers = (0..engine.get_driver().get_server_count()).map(DataServerId);
    let replies = join_all(servers.map(exchange_settings)).await;
    replies.iter().flatten().fold(known.clone(), DataSettings::merge_settings)
}

/// Chooses among the connected servers that have space. Gives `ENOSPC` only from current statuses.
pub(crate) async fn choose_layout(engine: &DataEngine) -> Result<LayoutProposal, Error> {
    if let Ok(layout) = select_servers(engine, &DataSettings::default()).await {
        return Ok(layout);
    }
    let unresponsive_server = refresh_statuses(engine, PROBE_TIMEOUT).await;
    // Only the other servers can tell that a stopped one was removed.
    let settings = &Box::pin(fetch_settings(engine, &DataSettings::default())).await;
    let unresponsive_server = unresponsive_server.filter(|server| !settings.is_removed(*server));
    select_servers(engine, settings).await.map_err(|error| match unresponsive_server {
        Some(server) => Error::DataUnavailable { server, cause: Cause::Timeout },
        None => error,
    })
}

/// Like [`choose_layout`], but if no connected server has space and another is disconnected, waits
/// until `deadline` for free space or a connection.
pub(crate) async fn wait_for_layout(
    engine: &DataEngine,
    deadline: MonotonicTime,
) -> Result<LayoutProposal, Error> {
    loop {
        // Listed first, so that a server that connects during the choice ends the wait.
        let disconnected_servers: Vec<_> = (0..engine.get_driver().get_server_count())
            .map(DataServerId)
            .filter(|&server| engine.find_connection(server).is_none())
            .collect();
        let error = match choose_layout(engine).await {
            Err(error) if error.is_retryable() && !disconnected_servers.is_empty() => error,
            // A connected server was slow to report its space.
            Err(error) if error.is_retryable() && engine.get_time() < deadline => continue,
            result => return result,
        };
        let wait_for_server = |server| {
            Box::pin(async move { engine.wait_for_connection(server).await.map(drop).ok_or(()) })
        };
        let any_connection = select_ok(disconnected_servers.into_iter().map(wait_for_server));
        let retry_time = deadline.min(engine.get_time() + SPACE_POLL_INTERVAL);
        match engine.run_until(retry_time, any_connection).await {
            Some(Ok(_)) => {}
            None if retry_time < deadline => {}
            // The cause may have changed during the wait, as by this client's eviction.
            _ => match error {
                Error::DataUnavailable { server, .. } => {
                    return Err(engine.get_status(server).err().unwrap_or(error));
                }
                _ => return Err(error),
            },
        }
    }
}

/// Returns the change that moves the units beyond `size` away from servers that are nearly full, if
/// there are better ones. Uncommitted writes may have reached the servers up to `written_end`.
pub(crate) async fn plan_segment(
    engine: &DataEngine,
    data: &DataState,
    size: u64,
    written_end: u64,
) -> Option<DataChange> {
    let (size, written_end) = (data.get_object_end(size), written_end.max(size));
    let get_known_status = |server| engine.get_status(server).ok();
    let statuses = data.layout.list_servers_from(size).into_iter().filter_map(get_known_status);
    let fullest = statuses
        .filter(DataServerStatus::is_nearly_full)
        .min_by_key(|status| (!status.is_full(), status.free_bytes))?;
    let segment = select_servers(engine, &DataSettings::default()).await.ok()?;
    // A clear improvement is required, or a cluster of nearly full servers would never settle.
    let is_better = |status: DataServerStatus| {
        fullest.is_full() || !status.is_nearly_full() || status.free_bytes / 2 > fullest.free_bytes
    };
    let is_useful =
        segment.servers.iter().all(|it| get_known_status(it.server).is_some_and(is_better))
            && data.layout.clone().add_segment(&segment, size, written_end);
    let revision = data.layout.revision;
    is_useful.then_some(DataChange::AddSegment {
        generation: data.lease.generation,
        revision,
        segment,
        written_end,
    })
}

/// Returns the cluster's copy count, from the latest settings that a data server has announced.
fn get_default_copy_count(engine: &DataEngine, statuses: &[Result<DataServerStatus, Error>]) -> u8 {
    let latest_status = statuses.iter().flatten().max_by_key(|status| status.settings_version);
    let copy_count = latest_status.and_then(|status| status.default_copy_count);
    copy_count.unwrap_or_else(|| engine.get_driver().get_default_copy_count())
}

/// Waits until each server is connected, or has been unresponsive for long enough to lose its copies.
async fn wait_for_reconnections(engine: &DataEngine) {
    let wait_for_server = |server| async move {
        tokio::select! {
            biased;
            _ = engine.wait_for_connection(server) => {}
            () = engine.wait_until_unresponsive(server) => {}
        }
    };
    join_all((0..engine.get_driver().get_server_count()).map(DataServerId).map(wait_for_server))
        .await;
}

/// A file gets too few copies only if servers are down, never because they are full. A server that
/// `settings` have as removed is never the cause of an error.
async fn select_servers(
    engine: &DataEngine,
    settings: &DataSettings,
) -> Result<LayoutProposal, Error> {
    let count_usable = |statuses: &[Result<DataServerStatus, _>]| {
        statuses.iter().flatten().filter(|it| !it.is_draining && !it.is_stalled).count()
    };
    let mut statuses = get_statuses(engine).await;
    // A pause of this client during the wait ends the connections that it had before.
    for _ in 0..RECONNECTION_WAIT_COUNT {
        if count_usable(&statuses) == 1 && get_default_copy_count(engine, &statuses) > 1 {
            Box::pin(wait_for_reconnections(engine)).await;
            statuses = get_statuses(engine).await;
        }
    }
    let copy_count = get_default_copy_count(engine, &statuses);
    let required_count = count_usable(&statuses).clamp(1, copy_count.into());
    let mut servers = Vec::new();
    let mut error = Errno::ENOSPC.into();
    for (server, status) in (0..).map(DataServerId).zip(statuses) {
        match status {
            Ok(status) => servers.push((server, status)),
            Err(_) if settings.is_removed(server) => {}
            Err(cause) => error = cause,
        }
    }
    let random = &mut fastrand::Rng::with_seed(engine.generate_random());
    let draining_servers =
        Vec::from_iter(servers.iter().filter(|(_, it)| it.is_draining).map(|(server, _)| *server));
    let layout = propose_layout(servers, copy_count, random);
    // A draining server only adds a copy that the file would otherwise lack. In place of a full
    // server, its drain could not finish, and as the only server, it could not be stopped.
    let usable_count =
        layout.servers.iter().filter(|it| !draining_servers.contains(&it.server)).count();
    if usable_count < required_count { Err(error) } else { Ok(layout) }
}
