//! The transaction table of one shard: its state, replay, timers and peer events.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{MonotonicTime, ShardId, ShardSet, TransactionId};

use crate::coverage::record_mark;
use crate::late_vote::{Proof, Reservation, VotePart};
use crate::proposer::{Promise, Proposer};
use crate::settlement::{SettlementPublisher, Watermark};
use crate::slow_peers::{SLOW_PEER_FACTOR, SlowPeers};
use crate::timeout::DecisionTimeout;
use crate::{
    Ballot, Effects, EngineMessage, EngineRecord, Header, Outcome, PrefetchStage, SendPolicy,
    SlabMap, Topology,
};

/// Timeouts and bounds. They affect progress, never correctness.
#[derive(Debug, Clone)]
pub struct EngineSettings {
    /// Period of announcements and of the scan for overdue transactions.
    pub tick_interval: Duration,
    /// Least age at which a coordinator recovers a transaction although its peers seem reachable.
    pub decision_timeout: Duration,
    /// First delay between recovery attempts. It doubles up to `decision_timeout`.
    pub retry_interval: Duration,
    /// Transactions of this coordinator that wait for one peer's vote or confirmation.
    pub window_size: u32,
    /// Bound on all coordinators' windows for one peer together, each taking an equal share. The
    /// peer must get through them within about `decision_timeout`.
    pub total_window_size: u32,
    /// Messages per tick that start or repeat recovery. Without a bound, a backlog that exceeds
    /// `decision_timeout` makes more work than it gets done, and never ends.
    pub recovery_message_count: usize,
    /// Sequence numbers that a coordinator reserves at once for tentative records.
    pub reserved_id_count: u64,
}

impl Default for EngineSettings {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(40),
            decision_timeout: Duration::from_secs(1),
            retry_interval: Duration::from_millis(100),
            window_size: 16_384,
            total_window_size: 65_536,
            recovery_message_count: 8192,
            reserved_id_count: 16_384,
        }
    }
}

/// A prepared transaction whose outcome was just logged. The caller applies and unlocks it.
#[derive(Debug)]
pub struct Decision<P> {
    pub outcome: Outcome,
    pub payload: P,
}

#[derive(Debug, Default)]
pub struct EngineStatus {
    pub undecided_count: u64,
    pub in_doubt_count: u64,
    pub unsettled_count: u64,
    /// Transactions whose recovery this incarnation has started.
    pub recovery_count: u64,
    pub awaited_peers: ShardSet,
}

/// What a shard's log shows of one transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TransactionState {
    Unseen,
    Prepared,
    Decided(Outcome),
    Forgotten,
}

pub(crate) enum Phase<P> {
    /// Only Paxos state: on a witness, or on a participant that has not seen the record.
    Unprepared,
    Prepared {
        header: Header,
        payload: P,
    },
    Decided(Outcome),
}

/// State that exists only once recovery has touched a transaction.
#[derive(Default)]
pub(crate) struct Recovery {
    pub(crate) promised: Ballot,
    pub(crate) accepted: Option<(Ballot, Outcome)>,
    /// This shard has logged [`EngineRecord::Abstained`].
    pub(crate) is_abstaining: bool,
    /// The acceptors that have answered with [`EngineMessage::Abstained`].
    pub(crate) abstainers: ShardSet,
    /// This shard or one of `abstainers` is a participant without the record.
    pub(crate) lacks_record: bool,
    pub(crate) proposer: Option<Proposer>,
    pub(crate) highest_round: u64,
    pub(crate) attempt_count: u32,
    /// Until then this shard starts no ballot, because another shard has one.
    pub(crate) deferral_end: MonotonicTime,
}

pub(crate) struct Transaction<P> {
    pub(crate) phase: Phase<P>,
    /// On the coordinator: peers whose vote, and later whose confirmation, is missing.
    pub(crate) awaited: ShardSet,
    /// On the coordinator: the peers that have sent each [`VotePart`].
    pub(crate) vote_parts: [ShardSet; 2],
    pub(crate) proof: Proof,
    /// This incarnation coordinates the transaction, so it knows whether it replied.
    pub(crate) is_created_here: bool,
    /// When this incarnation prepared it. It applies only with `is_created_here`.
    pub(crate) prepare_time: MonotonicTime,
    /// Since when it has waited for its outcome or confirmations. It is overdue one timeout later,
    /// by the timeout of that moment. `NEVER` once only `deadline` applies.
    pub(crate) wait_start: MonotonicTime,
    /// When to start or continue recovery, or to resend the outcome, after a failure.
    pub(crate) deadline: MonotonicTime,
    pub(crate) recovery: Option<Box<Recovery>>,
}

impl<P> Transaction<P> {
    pub(crate) fn new(phase: Phase<P>) -> Self {
        let deadline = MonotonicTime::default();
        Self {
            phase,
            awaited: ShardSet::EMPTY,
            vote_parts: [ShardSet::EMPTY; 2],
            proof: Proof::default(),
            is_created_here: false,
            prepare_time: MonotonicTime::NEVER,
            wait_start: MonotonicTime::NEVER,
            deadline,
            recovery: None,
        }
    }

    fn get_due_time(&self, timeout: Duration) -> MonotonicTime {
        self.deadline.min(self.wait_start + timeout)
    }
}

/// What this shard knows of one coordinator's transactions.
pub(crate) struct CoordinatorTable<P> {
    pub(crate) transactions: SlabMap<u64, Transaction<P>>,
    pub(crate) watermark: Watermark,
}

/// Commit, recovery and forgetting on one shard. `P` is the caller's prepared transaction.
///
/// After each call that takes `effects`, the caller drains [`Engine::pop_decision`] before it
/// appends any other record, because replay applies a transaction at its outcome record.
pub struct Engine<P> {
    pub(crate) shard: ShardId,
    pub(crate) incarnation: u64,
    pub(crate) settings: EngineSettings,
    pub(crate) now: MonotonicTime,
    pub(crate) random: fastrand::Rng,
    pub(crate) timeout: DecisionTimeout,
    /// By the latency of their votes, also on transactions that have timed out.
    pub(crate) slow_voters: SlowPeers,
    pub(crate) next_sequence: u64,
    pub(crate) reservation: Reservation,
    pub(crate) tables: Vec<CoordinatorTable<P>>,
    /// Includes this shard.
    pub(crate) reachable: ShardSet,
    /// Shards whose disk is lost and not yet replaced. They never answer again.
    pub(crate) lost: ShardSet,
    pub(crate) topology: Topology,
    /// A transaction for which a message or a record contradicted the known outcome.
    pub(crate) conflicting_outcome: Option<TransactionId>,
    pub(crate) window_usage: [u32; MAX_SHARD_COUNT],
    pub(crate) announcer: SettlementPublisher,
    pub(crate) decisions: VecDeque<Decision<P>>,
    next_tick: MonotonicTime,
    /// What is left of `recovery_message_count` until the next tick.
    recovery_budget: usize,
    recovery_count: u64,
    /// By shard index: when its latest vote or outcome arrived.
    progress_times: [MonotonicTime; MAX_SHARD_COUNT],
}

impl<P> Engine<P> {
    pub fn new(shard: ShardId, settings: EngineSettings) -> Self {
        let create_table = |_| CoordinatorTable {
            transactions: SlabMap::default(),
            watermark: Watermark::default(),
        };
        Self {
            shard,
            incarnation: 0,
            timeout: DecisionTimeout::new(settings.decision_timeout),
            slow_voters: SlowPeers::default(),
            recovery_budget: settings.recovery_message_count,
            settings,
            now: MonotonicTime::default(),
            random: fastrand::Rng::with_seed(0),
            next_sequence: 1,
            reservation: Reservation::default(),
            tables: (0..MAX_SHARD_COUNT).map(create_table).collect(),
            reachable: shard.into(),
            lost: ShardSet::EMPTY,
            topology: Topology::default(),
            conflicting_outcome: None,
            window_usage: [0; MAX_SHARD_COUNT],
            announcer: SettlementPublisher::default(),
            decisions: VecDeque::new(),
            next_tick: MonotonicTime::default(),
            recovery_count: 0,
            progress_times: [MonotonicTime::default(); MAX_SHARD_COUNT],
        }
    }

    /// Ends replay. Replayed transactions are overdue, so the next tick recovers them.
    pub fn start_incarnation(&mut self, incarnation: u64, effects: &mut impl Effects) {
        self.skip_reserved_ids(effects);
        self.incarnation = incarnation;
        self.random = fastrand::Rng::with_seed(incarnation);
        // A checkpoint omits settled transactions, whether they were announced or not.
        if self.next_sequence > 1 {
            self.announcer.mark_settled(0);
            let all_shards = ShardSet::from_count(MAX_SHARD_COUNT);
            self.announcer.mark_participants(all_shards, self.next_sequence - 1);
            self.announcer.mark_settled(self.next_sequence - 1);
        }
    }

    #[inline]
    pub fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
    }

    pub fn set_topology(&mut self, topology: Topology) {
        self.topology = topology;
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    /// Returns a transaction that was reported with both outcomes. The engine kept the first. Only
    /// a damaged or old disk can cause this, so the caller stops the shard.
    #[inline]
    pub fn get_conflicting_outcome(&self) -> Option<TransactionId> {
        self.conflicting_outcome
    }

    #[inline]
    pub fn pop_decision(&mut self) -> Option<Decision<P>> {
        self.decisions.pop_front()
    }

    #[inline]
    pub(crate) fn get_transaction(&mut self, id: TransactionId) -> Option<&mut Transaction<P>> {
        self.tables.get_mut(id.coordinator.to_index())?.transactions.get_mut(&id.sequence)
    }

    pub(crate) fn get_or_create_transaction(&mut self, id: TransactionId) -> &mut Transaction<P> {
        let transactions = &mut self.tables[id.coordinator.to_index()].transactions;
        transactions.get_or_insert_with(id.sequence, || Transaction::new(Phase::Unprepared))
    }

    /// Returns whether `id` is settled and forgotten, which must never be read as "never seen".
    #[inline]
    pub(crate) fn is_forgotten(&self, id: TransactionId) -> bool {
        let Some(table) = self.tables.get(id.coordinator.to_index()) else { return true };
        // A coordinator has an entry before anyone else hears of it, unless a restart has lost it.
        (id.coordinator == self.shard || table.watermark.covers(id.sequence))
            && !table.transactions.contains_key(&id.sequence)
    }

    fn iterate_transactions(&self) -> impl Iterator<Item = (TransactionId, &Transaction<P>)> {
        self.tables.iter().enumerate().flat_map(|(index, table)| {
            let coordinator = ShardId(index as u8);
            let transactions = table.transactions.iter();
            transactions
                .map(move |(&sequence, entry)| (TransactionId { coordinator, sequence }, entry))
        })
    }

    /// Returns the transactions that are prepared and have no outcome.
    pub fn iterate_prepared(&self) -> impl Iterator<Item = &P> {
        self.iterate_transactions().filter_map(|(_, transaction)| match &transaction.phase {
            Phase::Prepared { payload, .. } => Some(payload),
            _ => None,
        })
    }

    /// Returns the payload of `id` if it is prepared and has no outcome.
    pub fn get_prepared(&mut self, id: TransactionId) -> Option<&mut P> {
        match &mut self.get_transaction(id)?.phase {
            Phase::Prepared { payload, .. } => Some(payload),
            _ => None,
        }
    }

    /// See [`SlabMap::prefetch_key`]. Returns the payload only if one more message may decide `id`.
    #[inline]
    pub fn prefetch_transaction(&self, id: TransactionId, stage: PrefetchStage) -> Option<&P> {
        let transaction = self
            .tables
            .get(id.coordinator.to_index())?
            .transactions
            .prefetch_key(&id.sequence, stage)?;
        match &transaction.phase {
            Phase::Prepared { payload, .. } if transaction.awaited.len() <= 1 => Some(payload),
            _ => None,
        }
    }

    pub fn handle_message(
        &mut self,
        sender: ShardId,
        message: EngineMessage,
        effects: &mut impl Effects,
    ) {
        if matches!(
            message,
            EngineMessage::Prepared { .. }
                | EngineMessage::Appended { .. }
                | EngineMessage::Outcome { .. }
        ) {
            self.progress_times[sender.to_index()] = self.now;
        }
        match message {
            EngineMessage::Prepared { sequence } => self.handle_vote(sender, sequence, effects),
            EngineMessage::Appended { sequence } => {
                self.handle_vote_part(sender, sequence, VotePart::Appended, effects)
            }
            EngineMessage::Proven { sequence } => {
                self.handle_vote_part(sender, sequence, VotePart::Proven, effects)
            }
            EngineMessage::RecordDurable { sequence } => {
                self.handle_proof(TransactionId { coordinator: sender, sequence }, effects)
            }
            EngineMessage::Forgotten { id } => self.handle_forgotten(id, effects),
            EngineMessage::ReservationDurable { end } if sender == self.shard => {
                self.reservation.durable_end = end
            }
            EngineMessage::ReservationDurable { .. } => {}
            EngineMessage::Outcome { id, outcome } => {
                self.handle_outcome(sender, id, outcome, effects)
            }
            EngineMessage::OutcomeLogged { sequence } => self.handle_confirmation(sender, sequence),
            EngineMessage::Settled(announcement) => {
                self.handle_announcement(sender, announcement, effects)
            }
            EngineMessage::SettlementRequest => self.send_unsent_range(sender, effects),
            EngineMessage::Query { id, ballot, is_witness } => {
                self.handle_query(sender, id, ballot, is_witness, effects);
            }
            EngineMessage::Promise { id, ballot, accepted, is_unacknowledged, is_proven } => {
                let promise = Promise { accepted, is_unacknowledged, is_proven };
                self.handle_promise(sender, id, ballot, promise, effects);
            }
            EngineMessage::Accept { id, ballot, outcome } => {
                self.handle_accept(sender, id, ballot, outcome, effects);
            }
            EngineMessage::Accepted { id, ballot } => {
                self.handle_accepted(sender, id, ballot, effects)
            }
            EngineMessage::Rejected { id, promised } => self.handle_rejection(sender, id, promised),
            EngineMessage::Abstained { id, lacks_record } => {
                self.handle_abstention(sender, id, lacks_record, effects)
            }
        }
    }

    /// Returns whether the table has a record or an outcome of transaction `id`.
    pub fn is_prepared_or_decided(&mut self, id: TransactionId) -> bool {
        self.get_transaction(id)
            .is_some_and(|transaction| !matches!(transaction.phase, Phase::Unprepared))
    }

    pub fn get_state(&mut self, id: TransactionId) -> TransactionState {
        let is_issued = id.coordinator != self.shard || id.sequence < self.next_sequence;
        let is_forgotten = is_issued && self.is_forgotten(id);
        match self.get_transaction(id).map(|transaction| &transaction.phase) {
            Some(Phase::Prepared { .. }) => TransactionState::Prepared,
            Some(Phase::Decided(outcome)) => TransactionState::Decided(*outcome),
            None if is_forgotten => TransactionState::Forgotten,
            None | Some(Phase::Unprepared) => TransactionState::Unseen,
        }
    }

    /// Changes the table as `record` says. Live operation and replay both pass through here.
    pub fn apply_record(&mut self, record: &EngineRecord) {
        match *record {
            EngineRecord::Outcome { id, outcome } => {
                self.set_outcome(id, outcome);
            }
            EngineRecord::Promised { id, ballot } => {
                self.get_or_create_transaction(id).recovery.get_or_insert_default().promised =
                    ballot;
            }
            EngineRecord::Accepted { id, ballot, outcome } => {
                let recovery = self.get_or_create_transaction(id).recovery.get_or_insert_default();
                recovery.promised = ballot;
                recovery.accepted = Some((ballot, outcome));
            }
            EngineRecord::Settled { coordinator, ref announcement } => {
                self.forget_settled(coordinator, announcement);
            }
            EngineRecord::Decided { id, outcome, unconfirmed } => {
                let transaction = self.get_or_create_transaction(id);
                transaction.phase = Phase::Decided(outcome);
                transaction.awaited = unconfirmed;
                self.occupy_windows(unconfirmed);
            }
            EngineRecord::NextSequence(sequence) => {
                self.next_sequence = self.next_sequence.max(sequence)
            }
            EngineRecord::Reserved { end } => self.reservation.logged_end = end,
            EngineRecord::Tentative { id } => {
                self.get_or_create_transaction(id).proof = Proof::Unknown
            }
            EngineRecord::Proven { id } => self.get_or_create_transaction(id).proof = Proof::Logged,
            EngineRecord::Abstained { id, lacks_record } => {
                self.tables[id.coordinator.to_index()].watermark.add_exception(id.sequence);
                let transaction = self.get_or_create_transaction(id);
                if !matches!(transaction.phase, Phase::Decided(_)) {
                    let recovery = transaction.recovery.get_or_insert_default();
                    recovery.is_abstaining = true;
                    recovery.lacks_record |= lacks_record;
                }
            }
        }
    }

    pub(crate) fn log_record(&mut self, record: EngineRecord, effects: &mut impl Effects) {
        self.apply_record(&record);
        effects.append_engine_record(record);
    }

    /// Emits records that rebuild the table when they are replayed after those of
    /// [`Engine::iterate_prepared`].
    pub fn export_records(&self, mut emit: impl FnMut(EngineRecord)) {
        emit(EngineRecord::NextSequence(self.next_sequence));
        if self.reservation.logged_end > self.next_sequence {
            emit(EngineRecord::Reserved { end: self.reservation.logged_end });
        }
        for (index, table) in self.tables.iter().enumerate() {
            if let Some(announcement) = table.watermark.to_announcement() {
                emit(EngineRecord::Settled { coordinator: ShardId(index as u8), announcement });
            }
        }
        for (id, transaction) in self.iterate_transactions() {
            if transaction.proof.is_missing() {
                emit(EngineRecord::Tentative { id });
            }
            if let Phase::Decided(outcome) = transaction.phase {
                emit(EngineRecord::Decided { id, outcome, unconfirmed: transaction.awaited });
            } else if let Some(recovery) = &transaction.recovery {
                if let Some((ballot, outcome)) = recovery.accepted {
                    emit(EngineRecord::Accepted { id, ballot, outcome });
                }
                emit(EngineRecord::Promised { id, ballot: recovery.promised });
                if recovery.is_abstaining {
                    emit(EngineRecord::Abstained { id, lacks_record: recovery.lacks_record });
                }
            }
        }
    }

    /// Returns when [`Engine::handle_tick`] is due. An idle engine needs no tick.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.next_tick
    }

    /// Keeps ticks coming while the table has work.
    #[inline]
    pub(crate) fn schedule_tick(&mut self) {
        if self.next_tick == MonotonicTime::NEVER {
            self.next_tick = self.now + self.settings.tick_interval;
        }
    }

    pub fn handle_tick(&mut self, effects: &mut impl Effects) {
        if self.now < self.next_tick {
            return;
        }
        self.timeout.advance_window(self.now);
        self.announce_settled(effects);
        self.request_settlements(effects);
        self.next_tick = MonotonicTime::NEVER;
        if self.iterate_transactions().next().is_some() || self.announcer.has_work() {
            self.schedule_tick();
        }
        self.recovery_budget = self.settings.recovery_message_count;
        let (now, shard, timeout) = (self.now, self.shard, self.timeout.get_value());
        // The coordinator goes first, because only it can abort without an unresponsive participant.
        let participant_timeout =
            timeout + self.settings.retry_interval * (2 + u32::from(shard.0 % 4));
        let is_answering = |peer: &ShardId| now - self.progress_times[peer.to_index()] < timeout;
        let answering_peers: ShardSet = self.reachable.iter().filter(is_answering).collect();
        let slow_voters = self.slow_voters.list_shards(now) & self.reachable;
        self.send_keepalives(slow_voters, effects);
        self.advance_transactions(effects, |id, transaction| {
            let (peers, timeout) = match id.coordinator == shard {
                true if transaction.wait_start <= now => {
                    (transaction.awaited - slow_voters, timeout)
                }
                true => (transaction.awaited, timeout),
                false => (id.coordinator.into(), participant_timeout),
            };
            transaction.get_due_time(timeout) <= now
                && (!answering_peers.contains_all(peers)
                    || transaction.get_due_time(timeout * SLOW_PEER_FACTOR) <= now)
        });
    }

    /// Keeps the participants from recovering the transactions that wait for `slow_voters`, which
    /// would abort them.
    fn send_keepalives(&self, slow_voters: ShardSet, effects: &mut impl Effects) {
        if slow_voters.is_empty() {
            return;
        }
        let mut participants = ShardSet::EMPTY;
        for (_, transaction) in self.tables[self.shard.to_index()].transactions.iter() {
            if let Phase::Prepared { header, .. } = &transaction.phase
                && self.now - transaction.wait_start >= self.settings.decision_timeout / 2
                && transaction.recovery.is_none()
                && !(transaction.awaited & slow_voters).is_empty()
            {
                participants = participants | (header.get_voters() & self.reachable);
            }
        }
        if !participants.is_empty() {
            record_mark("waited_for_slow_voter");
            let message = EngineMessage::create_keepalive();
            effects.send_engine_message(participants, message, SendPolicy::Immediate);
        }
    }

    /// Recovers the selected undecided transactions and resends the outcomes of decided ones.
    /// Those beyond the budget become overdue, and later ticks take the most overdue first.
    fn advance_transactions(
        &mut self,
        effects: &mut impl Effects,
        is_selected: impl Fn(TransactionId, &Transaction<P>) -> bool,
    ) {
        let selected = self.iterate_transactions().filter(|&(id, transaction)| {
            let has_work = matches!(transaction.phase, Phase::Prepared { .. })
                || !(transaction.awaited & self.reachable).is_empty();
            has_work && is_selected(id, transaction)
        });
        let (now, reachable, timeout) = (self.now, self.reachable, self.timeout.get_value());
        let mut queue: Vec<_> = selected
            .map(|(id, transaction)| (transaction.get_due_time(timeout).min(now), id))
            .collect();
        queue.sort_unstable();
        for (due_time, id) in queue {
            let (deadline, budget) = (now + timeout, self.recovery_budget);
            let transaction = self.get_or_create_transaction(id);
            transaction.wait_start = MonotonicTime::NEVER;
            if budget == 0 {
                record_mark("recovery_postponed");
                transaction.deadline = due_time;
                self.schedule_tick();
                continue;
            }
            let recipients = match &transaction.phase {
                Phase::Prepared { header, .. } => header.get_queried_shards(),
                _ => transaction.awaited,
            };
            if let Phase::Decided(outcome) = transaction.phase {
                record_mark("outcome_resent");
                transaction.deadline = deadline;
                let message = EngineMessage::Outcome { id, outcome };
                effects.send_engine_message(
                    transaction.awaited & reachable,
                    message,
                    SendPolicy::Immediate,
                );
            } else {
                self.recovery_count += u64::from(transaction.recovery.is_none());
                self.continue_recovery(id, effects);
            }
            self.recovery_budget = budget.saturating_sub((recipients & reachable).len());
        }
    }

    /// Resends whatever `peer` may have missed.
    pub fn handle_peer_up(&mut self, peer: ShardId, effects: &mut impl Effects) {
        self.reachable.insert(peer);
        self.lost.remove(peer);
        self.send_watermark(peer.into(), effects);
        self.advance_transactions(effects, |id, transaction| match &transaction.phase {
            Phase::Prepared { header, .. } => {
                let is_proposing =
                    transaction.recovery.as_ref().is_some_and(|state| state.proposer.is_some());
                id.coordinator == peer
                    || (is_proposing && header.get_queried_shards().contains(peer))
            }
            _ => transaction.awaited.contains(peer),
        });
    }

    /// Starts recovery of the transactions that wait for `peer`. One shard goes first for each,
    /// so that proposers rarely compete; the others follow after a delay, and meanwhile ask it for
    /// the outcome, because it starts no recovery if it has that.
    pub fn handle_peer_down(&mut self, peer: ShardId, effects: &mut impl Effects) {
        self.reachable.remove(peer);
        let (shard, reachable) = (self.shard, self.reachable);
        for transaction in self.tables.iter_mut().flat_map(|table| table.transactions.values_mut())
        {
            let promised = transaction.recovery.as_ref().map(|recovery| recovery.promised);
            let is_deferring =
                promised.is_some_and(|ballot| ballot.round > 0 && ballot.shard == peer);
            if let Phase::Prepared { header, .. } = &transaction.phase
                && (header.id.coordinator == peer || is_deferring)
            {
                let live_participants = header.participants & reachable;
                let order = live_participants.iter().take_while(|&other| other != shard).count();
                // A refusal needs no ballot.
                let order = if transaction.proof == Proof::Awaited { 0 } else { order };
                if let Some(first) = live_participants.get_first()
                    && order > 0
                    && self.recovery_budget > 0
                {
                    self.recovery_budget -= 1;
                    let poll = EngineMessage::create_poll(header.id);
                    effects.send_engine_message(first.into(), poll, SendPolicy::AfterSync);
                }
                let delay = self.settings.retry_interval * order.min(4) as u32;
                transaction.deadline = transaction.deadline.min(self.now + delay);
                if let Some(recovery) = &mut transaction.recovery {
                    recovery.deferral_end = self.now;
                }
            }
        }
        let now = self.now;
        self.advance_transactions(effects, |_, transaction| {
            matches!(transaction.phase, Phase::Prepared { .. })
                && (transaction.awaited.contains(peer) || transaction.deadline <= now)
        });
    }

    /// Lets recovery decide without `peer`, which must never answer for its old disk again.
    pub fn mark_disk_lost(&mut self, peer: ShardId) {
        self.lost = self.lost | (ShardSet::from(peer) - self.reachable);
    }

    /// Returns a number above every sequence number of `coordinator` that this shard has seen.
    pub fn get_sequence_bound(&self, coordinator: ShardId) -> u64 {
        let Some(table) = self.tables.get(coordinator.to_index()) else { return 0 };
        let last_sequence =
            table.transactions.iter().map(|(&sequence, _)| sequence).max().unwrap_or(0);
        table.watermark.get_end().max(last_sequence + 1)
    }

    pub fn get_status(&self) -> EngineStatus {
        let mut status =
            EngineStatus { recovery_count: self.recovery_count, ..EngineStatus::default() };
        let mut awaited_count = 0;
        for (_, transaction) in self.iterate_transactions() {
            status.unsettled_count += 1;
            awaited_count += transaction.awaited.len();
            let Phase::Prepared { header, .. } = &transaction.phase else { continue };
            status.undecided_count += 1;
            if let Some(recovery) = &transaction.recovery {
                status.in_doubt_count += 1;
                let answered =
                    recovery.proposer.as_ref().map_or(self.reachable, Proposer::get_responders);
                status.awaited_peers =
                    status.awaited_peers | (header.get_queried_shards() - answered);
            }
        }
        status.awaited_peers.remove(self.shard);
        let window_usage: u32 = self.window_usage.iter().sum();
        assert_eq!(window_usage as usize, awaited_count, "window_usage counts each awaited peer");
        status
    }
}
