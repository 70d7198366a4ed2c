//! Requests to data servers, and their repetition on new connections.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::oneshot;
use varve_proto::{
    DataError, DataOutput, DataReply, DataRequest, DataServerId, DataServerStatus, Errno,
    MonotonicTime, StampChange, Timestamp, compute_payload_checksum,
};

use super::{DataConnectionId, DataEngine};
use crate::engine::Disconnection;
use crate::{Cause, Error};

/// The checksum of this many bytes takes about 80 µs, which repays a task of its own.
const MIN_CHECKSUM_TASK_BYTES: usize = 2 << 20;

/// Why a request has no output.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum RequestFailure {
    /// The connection ended. The request may have been executed.
    Disconnected,
    Refused(DataError),
}

/// Returns the caller's error for an `error` that a retry cannot cure.
pub fn convert_data_error(server: DataServerId, error: DataError) -> Error {
    match error {
        DataError::NoSpace => Errno::ENOSPC.into(),
        error => Error::Rejected(format!("data server {server}: {error}").into()),
    }
}

/// An attached connection. Its requests reach one incarnation of the server.
#[derive(Clone, Copy)]
pub(crate) struct DataConnection<'a> {
    pub(crate) engine: &'a DataEngine,
    id: DataConnectionId,
}

impl DataConnection<'_> {
    pub(crate) async fn send_request(
        self,
        request: &DataRequest,
        payload: Vec<Bytes>,
    ) -> Result<(DataOutput, Bytes), RequestFailure> {
        let Self { engine, id, .. } = self;
        let (sender, receiver) = oneshot::channel();
        let tag = engine.update_link(id.server, |link| link.register_request(id, sender));
        engine.driver.send_request(id, tag.ok_or(RequestFailure::Disconnected)?, request, payload);
        // Other writes are ordered by their IDs or stamps.
        let needs_fence = matches!(request, DataRequest::Write { shared: None, .. });
        let mut fence = WriteFence(needs_fence.then_some(self));
        let reply = receiver.await;
        fence.0.take();
        let (reply, payload) = reply.map_err(|_| RequestFailure::Disconnected)?;
        if let Ok(DataOutput::Data { checksum, .. }) = reply
            && checksum != compute_payload_checksum(&[&payload])
        {
            let message = format!("the received bytes do not match their checksum {checksum:08x}");
            return Err(RequestFailure::Refused(DataError::Failed(message)));
        }
        Ok((reply.map_err(RequestFailure::Refused)?, payload))
    }
}

/// Ends the connection of a write that is abandoned, which could otherwise overwrite a later one.
struct WriteFence<'a>(Option<DataConnection<'a>>);

impl Drop for WriteFence<'_> {
    fn drop(&mut self) {
        let Some(DataConnection { engine, id, .. }) = self.0 else { return };
        engine.update_connection(id, |link| {
            engine.driver.disconnect(id);
            let cause = Disconnection::Failed("a write was not answered in time".into());
            link.end_connection(cause, engine.get_time());
        });
    }
}

/// Receives the `Stamps` of a write.
pub(super) struct StampReceiver<'a> {
    engine: &'a DataEngine,
    server: DataServerId,
    pub(super) tag: u64,
    receiver: oneshot::Receiver<(DataReply, Bytes)>,
}

impl<'a> StampReceiver<'a> {
    pub(super) fn new(engine: &'a DataEngine, server: DataServerId) -> Self {
        let (sender, receiver) = oneshot::channel();
        Self {
            engine,
            server,
            tag: engine.update_link(server, |link| link.register_tag(sender)),
            receiver,
        }
    }

    /// Returns the stamps and the modification time. The server may never send them.
    pub(super) async fn receive_stamps(mut self) -> Option<(Vec<StampChange>, Timestamp)> {
        match (&mut self.receiver).await {
            Ok((Ok(DataOutput::Stamps { stamps, modify_time }), _)) => Some((stamps, modify_time)),
            _ => None,
        }
    }
}

impl Drop for StampReceiver<'_> {
    fn drop(&mut self) {
        self.engine.update_link(self.server, |link| link.unregister_tag(self.tag));
    }
}

impl DataEngine {
    /// Large payloads use separate tasks, so that one flush can use several cores.
    pub(crate) async fn compute_checksum(&self, payload: &[Bytes]) -> u32 {
        if payload.iter().map(Bytes::len).sum::<usize>() < MIN_CHECKSUM_TASK_BYTES {
            return compute_payload_checksum(payload);
        }
        let payload = payload.to_vec();
        let (task, checksum) = async move { compute_payload_checksum(&payload) }.remote_handle();
        self.spawn_task(task);
        checksum.await
    }

    /// Returns whether the latest connection to `server`, or attempt at one, has failed, or its
    /// disk is stalled.
    pub(crate) fn has_failed(&self, server: DataServerId) -> bool {
        self.update_link(server, |link| {
            !link.is_first_attempt() && link.get_status().map_or(true, |it| it.is_stalled)
        })
    }

    /// Returns the status in the latest heartbeat of `server`, or why it is not connected.
    pub fn get_status(&self, server: DataServerId) -> Result<DataServerStatus, Error> {
        self.update_link(server, |link| link.get_status())
    }

    /// Waits until the first attempt to connect to `server` has ended or has lasted for `timeout`.
    pub(crate) async fn wait_for_first_attempt(&self, server: DataServerId, timeout: Duration) {
        let attempt = self.update_link(server, |link| {
            let is_first = link.is_first_attempt();
            is_first
                .then(|| (link.disconnect_time + timeout, link.changes.clone().notified_owned()))
        });
        if let Some((deadline, change)) = attempt {
            self.run_until(deadline, change).await;
        }
    }

    pub(crate) fn find_connection(&self, server: DataServerId) -> Option<DataConnection<'_>> {
        self.update_link(server, |link| {
            link.get_status().ok().map(|_| DataConnection { engine: self, id: link.id })
        })
    }

    /// Returns when a call fails whose server has been unreachable since `start`.
    pub(crate) fn add_unreachable_timeout(&self, start: MonotonicTime) -> MonotonicTime {
        let timeout = self.config.options.unreachable_timeout;
        timeout.map_or(MonotonicTime::NEVER, |timeout| start + timeout)
    }

    /// Returns when the calls fail that need `server`, which is not connected.
    pub(crate) fn get_failure_time(&self, server: DataServerId) -> MonotonicTime {
        self.add_unreachable_timeout(self.update_link(server, |link| link.disconnect_time))
    }

    /// Returns `None` if `server` is misconfigured or has exceeded `unreachable_timeout`.
    pub(crate) async fn wait_for_connection(
        &self,
        server: DataServerId,
    ) -> Option<DataConnection<'_>> {
        loop {
            if let Some(connection) = self.find_connection(server) {
                return Some(connection);
            }
            let wait = self.update_link(server, |link| {
                let is_misconfigured = !link.get_status().err()?.is_retryable();
                let deadline = match is_misconfigured {
                    true => MonotonicTime::default(),
                    false if link.is_first_attempt() => MonotonicTime::NEVER,
                    false => self.add_unreachable_timeout(link.disconnect_time),
                };
                Some((deadline, link.changes.clone().notified_owned()))
            });
            if let Some((deadline, change)) = wait {
                self.run_until(deadline, change).await?;
            }
        }
    }

    /// Runs `exchange` on a connection to `server`, and again from its start on each new
    /// connection, until it ends or `deadline` passes.
    pub(crate) async fn run_exchange<'a, T, Exchange>(
        &'a self,
        server: DataServerId,
        deadline: MonotonicTime,
        mut exchange: impl FnMut(DataConnection<'a>) -> Exchange,
    ) -> Result<Result<T, DataError>, Error>
    where
        Exchange: Future<Output = Result<T, RequestFailure>>,
    {
        let retry_exchange = async {
            loop {
                match exchange(self.wait_for_connection(server).await?).await {
                    Ok(output) => return Some(Ok(output)),
                    Err(RequestFailure::Refused(error)) => return Some(Err(error)),
                    Err(RequestFailure::Disconnected) => {}
                }
            }
        };
        self.run_until(deadline, retry_exchange).await.flatten().ok_or_else(|| {
            let timeout = Error::DataUnavailable { server, cause: Cause::Timeout };
            self.get_status(server).err().unwrap_or(timeout)
        })
    }

    /// Sends one request without a payload.
    pub async fn send_request(
        &self,
        server: DataServerId,
        deadline: MonotonicTime,
        request: &DataRequest,
    ) -> Result<Result<(DataOutput, Bytes), DataError>, Error> {
        self.send_with_payload(server, deadline, request, &[]).await
    }

    /// Sends one request, again on each new connection, until it is answered or `deadline` passes.
    pub(super) async fn send_with_payload(
        &self,
        server: DataServerId,
        deadline: MonotonicTime,
        request: &DataRequest,
        payload: &[Bytes],
    ) -> Result<Result<(DataOutput, Bytes), DataError>, Error> {
        self.run_exchange(server, deadline, |connection| {
            connection.send_request(request, payload.into())
        })
        .await
    }
}
