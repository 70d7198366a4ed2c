//! `varve._native`, the compiled part of the Python package. `python/varve` has the public interface.
//!
//! Each call opens its own connection to the mount, and runs it on the calling thread. So no thread, lock
//! or socket outlives a call, and `fork`, `setuid` and a restart of the mount need no handling.

mod change;
mod failure;
mod location;
mod stat;

use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use varve_client::{MountConnector, Request};

use crate::change::{Operation, find_conflict};
use crate::failure::Failure;
use crate::location::{Locator, connect_to_mount};
use crate::stat::{FileStatus, stat_location};

/// The operations of one call that are in progress.
const MAX_PENDING_OPERATION_COUNT: usize = 2048;
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `future` without the GIL. An exception from a signal handler drops it, and its connections.
///
/// `future` must own no Python object. Dropping one without the GIL takes a lock of PyO3, which would stay
/// locked in the child of a concurrent `fork`.
fn run_future<T: Send>(python: Python<'_>, future: impl Future<Output = T> + Send) -> PyResult<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut future = Box::pin(future);
    let process_id = std::process::id();
    loop {
        let run_interval = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
        if let Ok(output) = python.detach(|| runtime.block_on(run_interval)) {
            return Ok(output);
        }
        let result = python.check_signals();
        if std::process::id() != process_id {
            // Dropping them would change the epoll instance and the socket that the parent still uses.
            std::mem::forget(future);
            std::mem::forget(runtime);
            result?;
            return Err(std::io::Error::other("a signal handler has forked during the call").into());
        }
        result?;
    }
}

/// Like `join_all`, with bounded concurrency. A slow operation delays no other.
async fn run_all<T>(futures: Vec<impl Future<Output = T>>) -> Vec<T> {
    let tasks = futures.into_iter().enumerate().map(async |(index, future)| (index, future.await));
    let mut outputs: Vec<_> =
        stream::iter(tasks).buffer_unordered(MAX_PENDING_OPERATION_COUNT).collect().await;
    outputs.sort_unstable_by_key(|(index, _)| *index);
    outputs.into_iter().map(|(_, output)| output).collect()
}

fn parse_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|timeout| !timeout.is_zero());
    timeout.ok_or_else(|| {
        PyValueError::new_err(format!("timeout is {seconds}, not a positive number"))
    })
}

/// `paths` has the operands of all changes, one change after another.
#[pyfunction]
fn apply_changes(
    python: Python<'_>,
    operation: Operation,
    paths: Vec<PyBackedBytes>,
    timeout: f64,
) -> PyResult<Vec<Option<Failure>>> {
    let (locator, paths) = (Locator::new(parse_timeout(timeout)?), &paths);
    run_future(python, async move {
        let locations = locator.locate_paths(paths).await;
        if let Some(index) = find_conflict(&operation, &locations) {
            let path = String::from_utf8_lossy(&paths[index]);
            let message = format!("{path:?} is in two operations, whose order is undefined");
            return Err(PyValueError::new_err(message));
        }
        let operands = locations.chunks_exact(operation.get_operand_count());
        let changes = Vec::from_iter(operands.map(|operands| operation.apply_change(operands)));
        Ok(run_all(changes).await.into_iter().map(Result::err).collect())
    })?
}

#[derive(IntoPyObject)]
enum Outcome<T> {
    Success(T),
    Failure(Failure),
}

impl<T> From<Result<T, Failure>> for Outcome<T> {
    fn from(result: Result<T, Failure>) -> Self {
        result.map_or_else(Self::Failure, Self::Success)
    }
}

/// Returns the mount point, and the request as JSON.
#[pyfunction]
fn prepare_request(
    python: Python<'_>,
    operation: Operation,
    paths: Vec<PyBackedBytes>,
    timeout: f64,
) -> PyResult<Outcome<(PathBuf, String)>> {
    let (locator, paths) = (Locator::new(parse_timeout(timeout)?), &paths);
    let prepare = async move {
        let locations = locator.locate_paths(paths).await;
        let (mount, change) = operation.resolve_change(&locations).await?;
        let request = operation.get_client(mount).prepare_request(change).await?;
        Ok((mount.mount_point.clone(), serde_json::to_string(&request).expect("it has no map")))
    };
    run_future(python, prepare).map(Outcome::from)
}

#[pyfunction]
fn send_request(
    python: Python<'_>,
    mount_point: PathBuf,
    request: &str,
    is_acknowledgement: bool,
    timeout: f64,
) -> PyResult<Option<Failure>> {
    let timeout = parse_timeout(timeout)?;
    let request: Request = serde_json::from_str(request)
        .map_err(|error| PyValueError::new_err(format!("the request is damaged: {error}")))?;
    let send = async move {
        // An earlier submission may have been applied, so only an errno of the change is final.
        let connector = MountConnector::find_mount(&mount_point)
            .map_err(|error| std::io::Error::other(format!("{mount_point:?}: {error}")));
        let client = connect_to_mount(connector, timeout).map_err(Failure::into_outcome_unknown)?;
        match is_acknowledgement {
            true => Ok(client.acknowledge_request(&request).await?),
            false => Ok(client.submit_request(&request).await.map(drop)?),
        }
    };
    run_future(python, send).map(Result::err)
}

/// Returns `None` for each path that the caller must pass to the kernel instead.
#[pyfunction]
fn stat_paths(
    python: Python<'_>,
    paths: Vec<PyBackedBytes>,
    timeout: f64,
) -> PyResult<Vec<Outcome<Option<FileStatus>>>> {
    let (locator, paths) = (Locator::new(parse_timeout(timeout)?), &paths);
    run_future(python, async move {
        let locations = locator.locate_paths(paths).await;
        let results = run_all(locations.iter().map(stat_location).collect()).await;
        results.into_iter().map(Outcome::from).collect()
    })
}

#[pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use super::{Failure, FileStatus, apply_changes, prepare_request, send_request, stat_paths};
}
