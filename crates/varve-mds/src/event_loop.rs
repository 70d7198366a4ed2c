//! The thread that runs the state machine.
//!
//! One iteration reads all ready sockets, feeds the state machine, submits one log batch and
//! writes one packet per destination, so its cost is shared by all operations in flight.

mod connection;
mod connections;
mod delay_queue;
mod pacing;
mod socket;
mod writers;

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::oneshot;
use varve_core::{Server, StoreRequest};
use varve_net::Faults;
use varve_proto::MonotonicTime;

use self::connections::Connections;
use self::pacing::Pacer;
pub(crate) use self::socket::TlsSocket;
pub(crate) use self::writers::{SocketWrite, Writers};
use crate::directory::BLOCK_BYTES;
use crate::inbox::{Event, Inbox, Report};
use crate::log_thread::{LogCommand, LogThread};
use crate::metrics::Metrics;
use crate::store::StoreWorkers;
use crate::system::{read_clocks, read_monotonic_time};

/// How long a stopping server lets its transactions in flight finish.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_EVENT_COUNT: usize = 4096;
/// Log space that triggers a checkpoint. The state machine counts only record bytes, but a small
/// batch occupies a whole block, and a restart reads all of it.
const CHECKPOINT_PADDED_BYTES: usize = 64 << 20;

/// Waits for a checkpoint whose contents were chosen after its request.
struct CheckpointWaiter {
    /// The first checkpoint that completes may have been cut before the request.
    has_seen_checkpoint: bool,
    reply: oneshot::Sender<()>,
}

pub(crate) struct EventLoop {
    /// Declared first, so that peers and clients see the stop before the threads are joined.
    connections: Connections,
    server: Server,
    poll: mio::Poll,
    pacer: Pacer,
    inbox: Arc<Inbox>,
    log: LogThread,
    /// The buffer for the next batch. `None` while the log thread is writing.
    log_buffer: Option<Vec<u8>>,
    /// Log space used since the last checkpoint started.
    padded_log_bytes: usize,
    store: StoreWorkers,
    metrics: Arc<Metrics>,
    checkpoint_waiters: Vec<CheckpointWaiter>,
    faults: Faults,
    /// Free and total bytes.
    disk_space: (u64, u64),
    drain_deadline: Option<MonotonicTime>,
}

impl EventLoop {
    pub(crate) fn new(
        server: Server,
        poll: mio::Poll,
        inbox: Arc<Inbox>,
        log: LogThread,
        store: StoreWorkers,
        writers: Writers,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        Ok(Self {
            connections: Connections::new(poll.registry().try_clone()?, writers),
            server,
            poll,
            pacer: Pacer::default(),
            inbox,
            log,
            log_buffer: Some(Vec::new()),
            padded_log_bytes: 0,
            store,
            metrics,
            checkpoint_waiters: Vec::new(),
            faults: Faults::default(),
            disk_space: (0, 0),
            drain_deadline: None,
        })
    }

    /// Returns after [`Event::Stop`], or with the error that stops the server.
    pub(crate) fn run_until_stopped(&mut self) -> Result<()> {
        let mut socket_events = mio::Events::with_capacity(MAX_EVENT_COUNT);
        let mut events = Vec::new();
        let mut is_serving = false;
        loop {
            self.wait_for_input(&mut socket_events)?;
            let start_time = read_monotonic_time();
            self.run_iteration(&mut events)?;
            if !is_serving && self.server.is_serving() {
                is_serving = true;
                let in_doubt_count = self.server.get_status().counters.in_doubt_at_start_count;
                tracing::info!(in_doubt_count, "serving");
            }
            let end_time = read_monotonic_time();
            if self.drain_deadline.is_some_and(|deadline| end_time >= deadline || self.is_drained())
            {
                return Ok(());
            }
            let (busy_time, pause) = self.pacer.end_iteration(
                end_time - start_time,
                self.connections.take_system_call_count(),
                self.connections.get_peer_count(),
            );
            self.metrics.iteration_seconds.observe(busy_time.as_secs_f64());
            if !pause.is_zero() {
                // Unlike `poll`, a sleep costs the senders of packets no wake-up.
                std::thread::sleep(pause);
            }
        }
    }

    fn is_accepting_clients(&self) -> bool {
        self.drain_deadline.is_none() && self.server.is_accepting_client_frames()
    }

    fn is_log_batch_ready(&self) -> bool {
        self.log_buffer.is_some() && self.server.is_log_flush_due()
    }

    fn is_drained(&self) -> bool {
        self.log_buffer.is_some() && self.server.get_status().undecided_count == 0
    }

    fn wait_for_input(&mut self, socket_events: &mut mio::Events) -> Result<()> {
        let socket_deadline = self.connections.get_next_deadline(self.is_accepting_clients());
        let mut timeout =
            socket_deadline.min(self.server.get_next_deadline()) - read_monotonic_time();
        if self.drain_deadline.is_some() {
            timeout = timeout.min(DRAIN_POLL_INTERVAL);
        }
        if self.is_log_batch_ready() || !timeout.is_zero() && !self.inbox.prepare_wait() {
            timeout = Duration::ZERO;
        }
        match self.poll.poll(socket_events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        socket_events.iter().for_each(|event| self.connections.handle_socket_event(event));
        Ok(())
    }

    fn run_iteration(&mut self, events: &mut Vec<Event>) -> Result<()> {
        self.inbox.take_events(events);
        let is_accepting_clients = self.is_accepting_clients();
        let now = read_clocks();
        self.server.set_time(now);
        // These sockets can then be read in this iteration.
        for event in events.extract_if(.., |event| matches!(event, Event::SocketsWritten(_))) {
            self.handle_event(event, now.monotonic)?;
        }
        self.connections.read_sockets(&mut self.server, is_accepting_clients);
        // Leases are timed from this reading, so it must follow the arrival of their requests.
        let now = read_clocks();
        self.server.set_time(now);
        // Frames of a replaced connection precede the event that replaces it.
        self.connections.deliver_peer_frames(&mut self.server, now.monotonic);
        for event in events.drain(..) {
            self.handle_event(event, now.monotonic)?;
        }
        if self.drain_deadline.is_none() {
            self.connections.deliver_client_frames(&mut self.server, now.monotonic);
        }
        if self.server.get_next_deadline() <= now.monotonic {
            self.server.handle_tick();
        }
        self.submit_store_requests();
        for result in self.store.take_cached_results()? {
            self.server.handle_store_result(result);
        }
        self.check_fatal_error()?;
        self.submit_disk_requests();
        while self.log_buffer.is_none() && self.pacer.wait_for_log(now.monotonic) {
            self.inbox.take_events(events);
            let now = read_clocks();
            self.server.set_time(now);
            events.drain(..).try_for_each(|event| self.handle_event(event, now.monotonic))?;
            self.check_fatal_error()?;
        }
        self.connections.write_sockets(&mut self.server, now.monotonic);
        self.submit_disk_requests();
        Ok(())
    }

    fn check_fatal_error(&self) -> Result<()> {
        self.server.get_fatal_error().map_or(Ok(()), |error| bail!("{error}"))
    }

    fn submit_disk_requests(&mut self) {
        if self.server.is_log_flush_due()
            && let Some(mut batch) = self.log_buffer.take()
        {
            batch.clear();
            self.server.take_log_batch(&mut batch);
            self.padded_log_bytes += batch.len().next_multiple_of(BLOCK_BYTES as usize);
            self.log.send_command(LogCommand::Append(batch));
            if self.padded_log_bytes >= CHECKPOINT_PADDED_BYTES {
                self.padded_log_bytes = 0;
                self.server.request_checkpoint();
            }
        }
        self.submit_store_requests();
        self.store.flush_reads();
    }

    fn submit_store_requests(&mut self) {
        while let Some(request) = self.server.pop_store_request() {
            if matches!(request, StoreRequest::Checkpoint(_)) {
                self.padded_log_bytes = 0;
            }
            self.store.submit_request(request);
        }
    }

    fn handle_event(&mut self, event: Event, now: MonotonicTime) -> Result<()> {
        match event {
            Event::LogDurable { position, buffer } => {
                self.log_buffer = Some(buffer);
                self.server.handle_log_durable(position);
            }
            Event::StoreResults(results) => {
                results.into_iter().for_each(|result| self.server.handle_store_result(result));
            }
            Event::CheckpointWritten { position, result } => {
                self.log.send_command(LogCommand::Release(position));
                self.server.handle_store_result(result);
                self.advance_checkpoint_waiters();
            }
            Event::SocketsWritten(writes) => {
                for write in writes {
                    self.connections.finish_write(&mut self.server, write);
                }
            }
            Event::ClientConnected(socket) => self.connections.add_client(&mut self.server, socket),
            Event::PeerConnected { peer, socket, lifetime } => {
                self.connections.add_peer(&mut self.server, peer, socket, lifetime);
            }
            Event::DiskSpace { free_bytes, total_bytes } => {
                self.disk_space = (free_bytes, total_bytes);
                self.report_disk_space();
            }
            Event::ServerCount(server_count) => self.server.raise_server_count(server_count),
            Event::SetClosed(is_closed) => self.server.set_closed(is_closed),
            Event::GetReport(reply) => drop(reply.send(Report {
                status: self.server.get_status(),
                is_serving: self.server.is_serving(),
                client_connection_count: self.connections.get_client_count(),
                latencies: self.server.get_latency_histograms(),
            })),
            Event::SetFaults(faults, reply) => {
                self.faults = faults;
                self.log.send_command(LogCommand::SetFaults(faults));
                self.connections.set_faults(&mut self.server, faults);
                self.report_disk_space();
                let _ = reply.send(());
            }
            Event::WriteCheckpoint(reply) => {
                self.checkpoint_waiters
                    .push(CheckpointWaiter { has_seen_checkpoint: false, reply });
                self.server.request_checkpoint();
            }
            Event::Call(call) => call(&mut self.server),
            Event::Failed(error) => return Err(error),
            Event::Stop => drop(self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT)),
        }
        Ok(())
    }

    fn report_disk_space(&mut self) {
        let (free_bytes, total_bytes) = self.disk_space;
        self.server.set_disk_space(self.faults.free_bytes.unwrap_or(free_bytes), total_bytes);
    }

    fn advance_checkpoint_waiters(&mut self) {
        let waiters = &mut self.checkpoint_waiters;
        for waiter in waiters
            .extract_if(.., |waiter| std::mem::replace(&mut waiter.has_seen_checkpoint, true))
        {
            let _ = waiter.reply.send(());
        }
        if !waiters.is_empty() {
            self.server.request_checkpoint();
        }
    }
}
