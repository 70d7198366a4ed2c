//! A replicator's driver, with a simulated disk, clock and state machines.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use varve_proto::{LeaderEpoch, MetadataServerId, MonotonicTime};
use varve_replica::{Batch, Config, Effect, GroupId, Replicator, SegmentId, Write};

use crate::cluster::World;
use crate::disk::{Checkpoint, Disk, State, Store};

struct StateMachine {
    epoch: LeaderEpoch,
    /// When its replay ends. `None` once it has appended its start record.
    start_time: Option<Duration>,
    /// The durable state, then the state after each later record.
    states: VecDeque<State>,
    /// The positions that become durable only together with the start record.
    inherited_positions: RangeInclusive<u64>,
}

pub(crate) struct Copy {
    pub(crate) source: MetadataServerId,
    /// Read from the source's disk by the cluster.
    pub(crate) checkpoint: Option<Checkpoint>,
    end_time: Duration,
}

pub(crate) struct Process {
    pub(crate) replicator: Replicator,
    pub(crate) copies: BTreeMap<GroupId, Copy>,
    pub(crate) segments: BTreeMap<SegmentId, Vec<Batch>>,
    segment_reads: VecDeque<SegmentId>,
    /// With the times at which they become durable.
    pending_writes: VecDeque<(Duration, Write)>,
    machines: BTreeMap<GroupId, StateMachine>,
    checked_sequence: u64,
    is_stopping: bool,
}

pub(crate) struct Server {
    server: MetadataServerId,
    pub(crate) disk: Disk,
    pub(crate) process: Option<Process>,
    pub(crate) is_paused: bool,
    /// It runs, but its messages stay queued.
    pub(crate) is_inbox_blocked: bool,
    pub(crate) is_disk_hung: bool,
    pub(crate) disk_latency: Duration,
    /// Nanoseconds that its clock advances per real microsecond.
    clock_rate: u64,
    pub(crate) copy_count: usize,
}

impl Server {
    pub(crate) fn new(server: MetadataServerId, disk: Disk, world: &mut World) -> Self {
        Self {
            server,
            disk,
            process: None,
            is_paused: false,
            is_inbox_blocked: false,
            is_disk_hung: false,
            disk_latency: Duration::ZERO,
            clock_rate: world.random.u64(960..=1040),
            copy_count: 0,
        }
    }

    pub(crate) fn read_clock(&self, now: Duration) -> MonotonicTime {
        MonotonicTime(now.as_micros() as u64 * self.clock_rate)
    }

    pub(crate) fn start_process(&mut self, config: Config, now: Duration) {
        let states = self.disk.states.clone();
        let mut replicator = Replicator::new(config, states, self.read_clock(now)).unwrap();
        for (group, store) in &self.disk.stores {
            replicator.restore_replica(*group, store.checkpoint.base, store.batches.clone());
        }
        self.is_paused = false;
        self.process = Some(Process {
            replicator,
            copies: BTreeMap::new(),
            segments: BTreeMap::new(),
            segment_reads: VecDeque::new(),
            pending_writes: VecDeque::new(),
            machines: BTreeMap::new(),
            checked_sequence: 0,
            is_stopping: false,
        });
    }

    /// Ends the process. Any prefix of its pending writes reaches the disk.
    pub(crate) fn crash_process(&mut self, world: &mut World) {
        let Some(process) = self.process.take() else { return };
        let write_count = world.random.usize(..=process.pending_writes.len());
        for (_, write) in process.pending_writes.into_iter().take(write_count) {
            self.disk.apply_write(write);
        }
    }

    pub(crate) fn begin_shutdown(&mut self) {
        if let Some(process) = &mut self.process {
            process.is_stopping = true;
            process.replicator.begin_shutdown();
        }
    }

    pub(crate) fn run_step(&mut self, server_count: usize, world: &mut World) {
        let clock = self.read_clock(world.now);
        let Some(mut process) = self.process.take_if(|_| !self.is_paused) else { return };
        process.replicator.set_time(clock);
        // A process that resumes may serve before it has read anything.
        self.run_effects(&mut process, world);
        self.run_machines(&mut process, world);
        let peer_count = if self.is_inbox_blocked { 0 } else { server_count };
        for peer in (0..).map(MetadataServerId).take(peer_count) {
            while let Some(message) = world.network.receive_message(peer, self.server, world.now) {
                process.replicator.handle_message(peer, message);
                self.run_effects(&mut process, world);
            }
        }
        if !self.is_disk_hung {
            self.complete_writes(&mut process, world);
            self.complete_copies(&mut process, world);
            self.write_checkpoint(&mut process, world);
            if let Some(id) = process.segment_reads.pop_front() {
                process.replicator.handle_segment(id, process.segments.get(&id).cloned());
            }
        }
        process.replicator.set_max_archived_bytes(world.max_archived_bytes);
        process.replicator.handle_tick();
        self.run_effects(&mut process, world);
        let has_exited = process.is_stopping && process.replicator.is_ready_to_stop();
        self.process = Some(process);
        if has_exited {
            self.crash_process(world);
        }
    }

    fn run_effects(&mut self, process: &mut Process, world: &mut World) {
        let map = process.replicator.get_map();
        if std::mem::replace(&mut process.checked_sequence, map.sequence) != map.sequence {
            world.oracle.record_map(map);
        }
        while let Some(effect) = process.replicator.pop_effect() {
            match effect {
                Effect::Send { peer, message } => {
                    let arrival_time = world.now + world.draw_delay();
                    world.network.send_message(self.server, peer, arrival_time, message);
                }
                Effect::Write(write) => {
                    let end_time = world.now + self.disk_latency + world.draw_delay();
                    process.pending_writes.push_back((end_time, write));
                }
                Effect::StartLeading { group, epoch } => {
                    let state = self.disk.stores[&group].checkpoint.state;
                    let batches = process.replicator.get_batches(group, state.position);
                    let durable_position = process.replicator.get_durable_position(group);
                    let end = process.replicator.get_log_end(group).expect("a leader has a log");
                    let machine = StateMachine {
                        inherited_positions: durable_position.0 + 1..=end.position.0,
                        epoch,
                        start_time: Some(world.now + 4 * world.draw_delay()),
                        states: state.replay_batches(&batches).into(),
                    };
                    assert!(process.machines.insert(group, machine).is_none());
                }
                Effect::StopLeading { group } => assert!(process.machines.remove(&group).is_some()),
                Effect::FetchCopy { group, source } => {
                    let end_time = world.now + world.copy_time + 10 * world.draw_delay();
                    let copy = Copy { source, checkpoint: None, end_time };
                    assert!(process.copies.insert(group, copy).is_none());
                }
                Effect::CreateStore { group } => {
                    let (checkpoint, end_time) =
                        (Some(Checkpoint::default()), world.now + world.draw_delay());
                    assert!(
                        process
                            .copies
                            .insert(group, Copy { source: self.server, checkpoint, end_time })
                            .is_none()
                    );
                }
                Effect::SaveRejectedCopy { group, recovery_epoch } => {
                    let is_saved = !self.is_disk_hung;
                    if let Some(end) = process.replicator.get_log_end(group).filter(|_| is_saved) {
                        self.disk.rejected_ends.entry((group, recovery_epoch)).or_insert(end);
                    }
                    process.replicator.finish_rejected_copy(group, is_saved);
                }
                Effect::CancelCopy { group } => {
                    process.copies.get_mut(&group).expect("a copy is running").end_time = world.now;
                }
                Effect::WriteSegment { id, batches } => {
                    assert!(process.segments.insert(id, batches).is_none())
                }
                Effect::ReadSegment(id) => process.segment_reads.push_back(id),
                Effect::DeleteSegment(id) => drop(process.segments.remove(&id)),
                Effect::PrepareHandover { .. } => {}
                Effect::LogEvent { text, .. } => world.events.push((world.now, self.server, text)),
            }
        }
    }

    fn complete_writes(&mut self, process: &mut Process, world: &World) {
        let pending_writes = &mut process.pending_writes;
        let write_count = pending_writes.iter().take_while(|(time, _)| *time <= world.now).count();
        if write_count > 0 {
            let (due_time, _) = pending_writes[write_count - 1];
            let sync_duration = self.disk_latency + (world.now - due_time);
            pending_writes.drain(..write_count).for_each(|(_, write)| self.disk.apply_write(write));
            process.replicator.handle_writes_durable(write_count, sync_duration);
        }
    }

    fn complete_copies(&mut self, process: &mut Process, world: &mut World) {
        let is_complete = |group: &GroupId, copy: &mut Copy| {
            let is_append =
                |write: &_| matches!(write, Write::Append { group: own, .. } if own == group);
            copy.end_time <= world.now && !process.pending_writes.iter().any(|it| is_append(&it.1))
        };
        for (group, copy) in process.copies.extract_if(.., is_complete) {
            match copy.checkpoint {
                Some(checkpoint) => {
                    self.copy_count += 1;
                    self.disk.stores.insert(group, Store { checkpoint, batches: Vec::new() });
                    process.replicator.install_copy(group, checkpoint.base);
                }
                None => process.replicator.abort_copy(group),
            }
        }
    }

    /// Now and then checkpoints one replica, whose digest must equal that of all others.
    fn write_checkpoint(&mut self, process: &mut Process, world: &mut World) {
        let index = world.random.usize(..100);
        let Some((&group, store)) = self.disk.stores.iter_mut().nth(index) else { return };
        let replicator = &mut process.replicator;
        let position = replicator.get_durable_position(group);
        let Some(base) = replicator.get_log_point(group, position) else { return };
        let state = store.checkpoint.state;
        for state in state.replay_batches(&replicator.get_batches(group, state.position)) {
            if state.position <= position {
                world.oracle.record_durable_state(group, state);
                store.checkpoint = Checkpoint { base, state };
            }
        }
        store.batches.retain(|batch| batch.get_end().position > position);
        replicator.trim_log(group, position);
    }

    fn run_machines(&self, process: &mut Process, world: &mut World) {
        let replicator = &mut process.replicator;
        for (&group, machine) in &mut process.machines {
            let durable_position = replicator.get_durable_position(group);
            assert!(
                !machine.inherited_positions.contains(&durable_position.0),
                "group {group}: an inherited record is durable before the start record"
            );
            let has_commit = machine.states[0].position < durable_position;
            while machine.states[0].position < durable_position {
                machine.states.pop_front();
                world.oracle.record_durable_state(group, machine.states[0]);
            }
            let is_serving = self.read_clock(world.now) < replicator.get_lease_deadline(group);
            if is_serving {
                replicator.confirm_serving(group);
                let grant_deadline = replicator.get_grant_deadline(group);
                let grant_end = Duration::from_micros(grant_deadline.0 / self.clock_rate);
                let World { oracle, now, .. } = world;
                oracle.record_service(group, machine.epoch, machine.states[0], grant_end, *now);
                if has_commit {
                    oracle.record_commit(group, *now);
                }
            }
            let is_starting = machine.start_time.take_if(|time| *time <= world.now).is_some();
            if is_starting || (is_serving && world.random.f32() < world.append_probability) {
                let mut bytes = Vec::new();
                for _ in 0..world.random.usize(1..=3) {
                    let record = world.random.u64(..).to_le_bytes();
                    let state = machine.states[machine.states.len() - 1];
                    machine.states.push_back(state.apply_record(record));
                    bytes.extend(record);
                }
                replicator.append_batch(group, machine.epoch, bytes.into());
            }
        }
    }
}
