//! A data server's machine: the production store on a simulated disk.
//!
//! Each request runs after its own random delay, so requests overtake each other and outlive their
//! connection, as on the real server's threads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use varve_objects::{Response, Scrubber, Session, SimulatedDisk, Store, StoreSettings};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{
    DataError, DataOutput, DataReply, DataRequest, DataServerId, DataServerStatus, DataSettings,
    HEARTBEAT_TAG, Space,
};
use varve_txn::coverage::record_mark;

use crate::environment::Environment;
use crate::network::{Packet, SocketId};
use crate::random::RandomExt;
use crate::scheduler::{Event, Machine, trace};
use crate::time::{Clock, SimulatedTime};

const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
const RESTART_DELAY: Duration = Duration::from_millis(100);
/// The longest time until a client notices a power loss.
const MAX_NOTICE_DELAY: Duration = Duration::from_secs(4);

/// A frame between a client and a data server: the tag, the message and the payload.
pub(crate) type DataFrame<Message> = (u64, Message, Bytes);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DataFault {
    /// The process ends, and starts again after `downtime`.
    Crash {
        loses_power: bool,
        downtime: Duration,
    },
    /// The process dies, with or without its page cache, after this many disk operations.
    CrashAfterOperations(u64),
    /// While set, the next deletion or replacement is followed by a power loss before its reply.
    SetCrashAfterRepairRequest(bool),
    /// Another program takes all free space, granted or not.
    SetFull(bool),
    /// Leaves this much space besides the grants, or removes the limit.
    SetFreeSpace(Option<Space>),
    SetNearlyFull(bool),
    SetDiskLatency(Duration),
    /// Takes a snapshot of the disk.
    SaveDisk,
    /// The server restarts on the latest snapshot, if there is one.
    RestoreDisk {
        downtime: Duration,
    },
    /// The server restarts on an empty disk.
    FormatDisk {
        downtime: Duration,
    },
    CorruptBlock,
    /// The server learns of an eviction, now or at its next start.
    EvictClient(varve_proto::ClientId),
    /// The server crashes, and restarts with one changed bit in its journal.
    DamageJournal {
        downtime: Duration,
    },
}

pub(crate) enum DataServerEvent {
    Start,
    Heartbeat,
    Execute { socket: SocketId, session: Rc<Session>, frame: Box<DataFrame<DataRequest>> },
    Commit,
}

struct Process {
    store: Store<SimulatedDisk>,
    start_time: SimulatedTime,
    sessions: BTreeMap<SocketId, Rc<Session>>,
    /// With their sockets and tags. They wait for the journal.
    responses: Vec<(SocketId, u64, Response)>,
}

pub(crate) struct DataServerMachine {
    index: DataServerId,
    clock: Clock,
    pub(crate) disk: SimulatedDisk,
    snapshot: Option<(SimulatedDisk, DataSettings)>,
    pub(crate) settings: DataSettings,
    evicted_clients: Vec<varve_proto::ClientId>,
    disk_latency: Duration,
    is_full: bool,
    crashes_after_repair_request: bool,
    /// Count of crashes. Events of an earlier generation are dropped.
    generation: u64,
    process: Option<Process>,
}

impl DataServerMachine {
    pub(crate) fn new(index: DataServerId, clock: Clock, environment: &mut Environment) -> Self {
        let mut machine = Self {
            index,
            clock,
            disk: SimulatedDisk::format_disk(environment.scheduler.random.u64(..)),
            disk_latency: environment.config.disk_latency,
            is_full: false,
            crashes_after_repair_request: false,
            snapshot: None,
            settings: DataSettings::default(),
            evicted_clients: Vec::new(),
            generation: 0,
            process: None,
        };
        machine.start_process(environment);
        machine
    }

    /// Returns `None` while the server has no process.
    pub(crate) fn get_status(&self, now: SimulatedTime) -> Option<DataServerStatus> {
        let process = self.process.as_ref()?;
        let uptime =
            self.clock.get_monotonic_time(now) - self.clock.get_monotonic_time(process.start_time);
        let mut status = process.store.get_status(uptime);
        self.settings.update_status(self.index, &mut status);
        Some(status)
    }

    /// Checks all blocks, if the server is running.
    pub(crate) fn run_scrub(&self) {
        let Some(process) = &self.process else { return };
        let mut scrubber = Scrubber::new(0);
        scrubber.start_pass();
        while scrubber.run_step(&process.store).is_some() {}
    }

    fn replace_disk(
        &mut self,
        contents: (SimulatedDisk, DataSettings),
        downtime: Duration,
        environment: &mut Environment,
    ) {
        (self.disk, self.settings) = contents;
        self.disk.set_full(self.is_full);
        self.disk.set_nearly_full(false);
        self.disk.set_free_space(None);
        self.crash_process(true, downtime, environment);
    }

    pub(crate) fn apply_fault(&mut self, fault: DataFault, environment: &mut Environment) {
        match fault {
            DataFault::Crash { loses_power, downtime } => {
                self.crash_process(loses_power, downtime, environment)
            }
            DataFault::CrashAfterOperations(operation_count) => {
                self.disk.schedule_crash(operation_count)
            }
            DataFault::SetCrashAfterRepairRequest(is_set) => {
                self.crashes_after_repair_request = is_set
            }
            DataFault::SetFull(is_full) => {
                self.is_full = is_full;
                self.disk.set_full(is_full);
            }
            DataFault::SetFreeSpace(free) => {
                let status = self.get_status(environment.scheduler.get_time());
                self.disk
                    .set_free_space(free.zip(status).map(|(free, it)| free + it.granted_space));
            }
            DataFault::DamageJournal { downtime } => {
                self.crash_process(true, downtime, environment);
                self.disk.damage_journal();
            }
            DataFault::SetNearlyFull(is_nearly_full) => self.disk.set_nearly_full(is_nearly_full),
            DataFault::SetDiskLatency(latency) => self.disk_latency = latency,
            DataFault::SaveDisk => {
                self.snapshot = Some((self.disk.copy_disk(0), self.settings.clone()))
            }
            DataFault::RestoreDisk { downtime } => {
                let Some((disk, settings)) = &self.snapshot else { return };
                record_mark("data_server_returned_with_an_old_disk");
                let disk = disk.copy_disk(environment.scheduler.random.u64(..));
                self.replace_disk((disk, settings.clone()), downtime, environment);
            }
            DataFault::FormatDisk { downtime } => {
                let disk = SimulatedDisk::format_disk(environment.scheduler.random.u64(..));
                self.replace_disk((disk, DataSettings::default()), downtime, environment);
            }
            DataFault::EvictClient(client) => {
                self.evicted_clients.push(client);
                self.process.iter().for_each(|process| process.store.evict_clients(&[client]));
            }
            DataFault::CorruptBlock => {
                let id = environment.scheduler.random.choice(self.disk.list_files());
                if id.and_then(|id| self.disk.corrupt_block(id)).is_some() {
                    record_mark("block_corrupted");
                }
            }
        }
    }

    fn schedule_event(
        &self,
        delay: Duration,
        event: DataServerEvent,
        environment: &mut Environment,
    ) {
        let event = Event::DataServer {
            server: self.index,
            generation: self.generation,
            event: Box::new(event),
        };
        environment.scheduler.schedule_after(delay, event);
    }

    fn schedule_disk_event(&self, event: DataServerEvent, environment: &mut Environment) {
        let delay = environment.scheduler.draw_latency(self.disk_latency);
        self.schedule_event(delay, event, environment);
    }

    fn start_process(&mut self, environment: &mut Environment) {
        let random = &mut environment.scheduler.random;
        let settings = StoreSettings {
            max_journaled_write_bytes: random.draw_from(&[0, 4096, 1 << 20]),
            checkpoint_bytes: environment
                .config
                .data_checkpoint_bytes
                .unwrap_or(random.draw_from(&[4 << 10, 32 << 10, 32 << 20])),
            open_lease_term: environment.config.settings.open_lease_term,
            max_reorder_delay: Duration::ZERO,
        };
        match Store::open_disk(self.disk.clone(), settings) {
            Ok(store) => {
                store.evict_clients(&self.evicted_clients);
                let start_time = environment.scheduler.get_time();
                self.process = Some(Process {
                    store,
                    start_time,
                    sessions: BTreeMap::new(),
                    responses: Vec::new(),
                });
                self.schedule_event(HEARTBEAT_PERIOD, DataServerEvent::Heartbeat, environment);
            }
            Err(error) => self.exit_process(&format!("{error:#}"), environment),
        }
    }

    fn exit_process(&mut self, cause: &str, environment: &mut Environment) {
        assert!(
            self.is_full || self.disk.is_crash_scheduled(),
            "data server {} stopped: {cause}",
            self.index
        );
        record_mark("data_server_crashed_inside_an_operation");
        let loses_power = environment.scheduler.random.bool();
        self.crash_process(loses_power, RESTART_DELAY, environment);
    }

    fn crash_process(
        &mut self,
        loses_power: bool,
        downtime: Duration,
        environment: &mut Environment,
    ) {
        let Environment { scheduler, network, .. } = environment;
        trace!(scheduler, "data server {} ends, loses_power={loses_power}", self.index);
        self.process = None;
        self.generation += 1;
        self.disk.clear_crash();
        if loses_power {
            self.disk.cut_power();
        }
        let max_delay = if loses_power { MAX_NOTICE_DELAY } else { Duration::from_micros(200) };
        for socket in network.get_open_sockets(Machine::DataServer(self.index)).to_vec() {
            let delay = scheduler.random.draw_duration(max_delay / 1000, max_delay);
            network.abort_socket(socket, delay, scheduler);
        }
        self.schedule_event(downtime, DataServerEvent::Start, environment);
    }

    pub(crate) fn read_socket(&mut self, socket: SocketId, environment: &mut Environment) {
        let now = environment.scheduler.get_time();
        while let Some(packet) = environment.network.receive_packet(socket, now) {
            let client = environment.network.get_remote_machine(socket);
            environment.trace_packet(client, Machine::DataServer(self.index), &packet);
            let Environment { scheduler, network, .. } = environment;
            match (&mut self.process, packet) {
                (None, _) | (_, Packet::Close) => {
                    network.close_socket(socket, scheduler);
                    if let Some(process) = &mut self.process {
                        process.sessions.remove(&socket);
                    }
                }
                (_, Packet::Connect) => network.send_packet(socket, Packet::Accept, scheduler),
                (_, Packet::Accept) => unreachable!("a data server does not connect"),
                (Some(process), Packet::Frame(bytes)) => {
                    let frame: DataFrame<DataRequest> =
                        decode_value(&bytes).expect("the encoding is valid");
                    if let (tag, DataRequest::Attach { holder, generation }, _) = frame {
                        process
                            .sessions
                            .insert(socket, process.store.attach_client(holder, generation).into());
                        self.send_status(socket, tag, environment);
                    } else {
                        let session = process.sessions[&socket].clone();
                        let (tag, request, payload) = frame;
                        let Some(payload) = session.resolve_payload(tag, &request, payload) else {
                            continue;
                        };
                        if let DataRequest::MirrorWrite { payload_tag: Some(_), .. } = request {
                            record_mark(if payload.is_empty() {
                                "staged_payload_missing"
                            } else {
                                "staged_payload_used"
                            });
                        }
                        let frame = (tag, request, payload);
                        self.schedule_disk_event(
                            DataServerEvent::Execute { socket, session, frame: frame.into() },
                            environment,
                        );
                    }
                }
            }
        }
    }

    fn send_status(&self, socket: SocketId, tag: u64, environment: &mut Environment) {
        let status =
            self.get_status(environment.scheduler.get_time()).expect("the server is running");
        let frame: DataFrame<DataReply> = (tag, Ok(DataOutput::Status(status)), Bytes::new());
        environment.send_frame(socket, encode_value(&frame));
    }

    pub(crate) fn handle_event(
        &mut self,
        generation: u64,
        event: DataServerEvent,
        environment: &mut Environment,
    ) {
        if generation != self.generation {
            return;
        }
        let Some(status) = self.get_status(environment.scheduler.get_time()) else {
            return self.start_process(environment);
        };
        let process = self.process.as_mut().expect("the server has a status");
        match event {
            DataServerEvent::Start => unreachable!("the server is running"),
            DataServerEvent::Heartbeat => {
                let sockets = Vec::from_iter(process.sessions.keys().copied());
                // As on a real server, the objects that a repair has changed wait for no pass.
                let mut scrubber = Scrubber::new(0);
                while scrubber.run_step(&process.store).is_some() {}
                if environment.scheduler.random.draw_one_in(8) {
                    self.run_scrub();
                }
                for socket in sockets {
                    self.send_status(socket, HEARTBEAT_TAG, environment);
                }
                self.schedule_event(HEARTBEAT_PERIOD, DataServerEvent::Heartbeat, environment);
            }
            DataServerEvent::Execute { socket, session, frame } => {
                let (tag, request, payload) = *frame;
                let uptime = Duration::from_millis(status.uptime_milliseconds);
                let response = if let DataRequest::ExchangeSettings(offered) = &request {
                    self.settings = self.settings.clone().merge_settings(offered);
                    let reply = Ok(DataOutput::Settings(self.settings.clone()));
                    Some(Response { reply, payload: Bytes::new(), position: 0 })
                } else {
                    let environment = RefCell::new(&mut *environment);
                    let send_output = |tag, output| {
                        let frame: DataFrame<DataReply> = (tag, Ok(output), Bytes::new());
                        environment.borrow_mut().send_frame(socket, encode_value(&frame));
                    };
                    process.store.execute_request(
                        &session,
                        &request,
                        &payload,
                        uptime,
                        &send_output,
                    )
                };
                let is_repair_request = matches!(
                    request,
                    DataRequest::Delete { .. }
                        | DataRequest::Clone { .. }
                        | DataRequest::DeleteCopy { .. }
                        | DataRequest::ReplaceUnit { .. }
                        | DataRequest::RestoreUnit { .. }
                        | DataRequest::RestoreFromStaleUnit { .. }
                );
                if is_repair_request && std::mem::take(&mut self.crashes_after_repair_request) {
                    record_mark("data_server_crashed_after_a_repair_request");
                    return self.crash_process(true, RESTART_DELAY, environment);
                }
                if let Some(mut response) = response {
                    if let Err(DataError::Overtaken { .. }) = response.reply {
                        record_mark("shared_write_overtaken");
                    }
                    if let Ok(DataOutput::Status(status)) = &mut response.reply {
                        self.settings.update_status(self.index, status);
                    }
                    process.responses.push((socket, tag, response));
                    self.schedule_disk_event(DataServerEvent::Commit, environment);
                }
            }
            DataServerEvent::Commit => {
                let positions = process.responses.iter().map(|(.., response)| response.position);
                process.store.call_when_durable(positions.max().unwrap_or(0), || {});
            }
        }
        self.send_durable_responses(environment);
    }

    fn send_durable_responses(&mut self, environment: &mut Environment) {
        let Process { store, responses, .. } =
            self.process.as_mut().expect("the server is running");
        if self.disk.has_crashed() || store.is_stopped() {
            return self.exit_process("a disk operation failed", environment);
        }
        for (socket, tag, response) in
            responses.extract_if(.., |(.., response)| store.is_durable(response.position))
        {
            environment.send_frame(socket, encode_value(&(tag, response.reply, response.payload)));
        }
    }
}
