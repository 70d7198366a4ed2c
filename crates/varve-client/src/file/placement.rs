//! The status of all data servers, and the choice of a file's layout.

use std::time::Duration;

use futures::future::join_all;
use varve_proto::{DataLayout, DataRequest, DataServerStatus, Errno};

use crate::data_engine::DataEngine;
use crate::{Cause, Error};

/// Bound on the wait for a silent server when all are asked.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bound on the wait for a connected server's current status. A slower one is reported as it was.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the latest status of `server`. Waits only for a first connection attempt.
async fn get_status(engine: &DataEngine, server: u16) -> Result<DataServerStatus, Error> {
    engine.wait_for_first_attempt(server, PROBE_TIMEOUT).await;
    engine.get_status(server)
}

async fn get_statuses(engine: &DataEngine) -> Vec<Result<DataServerStatus, Error>> {
    let servers = 0..engine.get_driver().get_server_count();
    join_all(servers.map(|server| get_status(engine, server))).await
}

/// Returns whether all servers of `layout` are connected.
pub(super) async fn is_connected(engine: &DataEngine, layout: &DataLayout) -> bool {
    let statuses = layout.stripes.iter().map(|stripe| get_status(engine, stripe.server));
    join_all(statuses.collect::<Vec<_>>()).await.iter().all(Result::is_ok)
}

/// Returns each server's status, after asking the connected ones: a heartbeat may be a second old,
/// and a disk can fill up or be emptied in less.
pub(super) async fn fetch_statuses(engine: &DataEngine) -> Vec<Result<DataServerStatus, Error>> {
    refresh_statuses(engine, REFRESH_TIMEOUT).await;
    get_statuses(engine).await
}

/// Asks the connected servers for their status. Returns one that exceeded `timeout`, if any.
async fn refresh_statuses(engine: &DataEngine, timeout: Duration) -> Option<u16> {
    let deadline = engine.get_time() + timeout;
    let refresh_status = |server| async move {
        let reply = engine.find_connection(server)?.send_request(&DataRequest::GetStatus, vec![]);
        engine.run_until(deadline, reply).await.is_none().then_some(server)
    };
    let servers = 0..engine.get_driver().get_server_count();
    join_all(servers.map(refresh_status)).await.into_iter().flatten().next()
}

/// Chooses among the connected servers that have space. Gives `ENOSPC` only from current statuses.
pub(super) async fn choose_layout(engine: &DataEngine) -> Result<DataLayout, Error> {
    if let Ok(layout) = select_stripes(engine).await {
        return Ok(layout);
    }
    let silent_server = refresh_statuses(engine, PROBE_TIMEOUT).await;
    select_stripes(engine).await.map_err(|error| match silent_server {
        Some(server) => Error::DataUnavailable { server, cause: Cause::Timeout },
        None => error,
    })
}

async fn select_stripes(engine: &DataEngine) -> Result<DataLayout, Error> {
    let mut servers = Vec::new();
    let mut error = Errno::ENOSPC.into();
    for (server, status) in (0..).zip(get_statuses(engine).await) {
        match status {
            Ok(status) => servers.push((server, status)),
            Err(cause) => error = cause,
        }
    }
    let layout = DataLayout::select_stripes(&servers, engine.generate_random());
    if layout.is_empty() { Err(error) } else { Ok(layout) }
}
