//! Keeps a delayed shared write from replacing one that began after its caller had ended.
//!
//! A writer that dies or is cancelled leaves requests in the network, and nobody knows of them. So the
//! primary applies a [`DataRequest::FencedWrite`](varve_proto::DataRequest::FencedWrite) only with a
//! proof that its caller outlived the start of each overlapping write that has been applied:
//!
//! - At first, the proof is the request's disk version. The sender has known the writes up to that one.
//! - If a later write overlaps, the primary refuses the request with a *ticket*. Only a running call
//!   sends it again. The ticket is the proof for all writes that had reached the primary before it,
//!   applied or not, and any other overlapping write voids it.
//! - Overlapping writes wait for the holders of earlier tickets, so that none starves. Once a ticket has
//!   come back too late, the wait for the next one is twice that delay.
//!
//! Writes that do not overlap need no ticket. Nothing here is durable, because a restart ends all
//! connections. Every copy records its writes, because it may be the primary of a later epoch.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use varve_proto::{DataError, DiskVersion, WriteTicket};

use crate::write_ids::UnitId;

/// A request whose version precedes this many writes to the server needs a ticket, if its object has
/// a later one.
const MAX_WRITE_COUNT: usize = 1 << 16;
/// Beyond this count, the tickets that are void or were never used are removed.
const MAX_TICKET_COUNT: usize = 1 << 16;
/// Each waiter occupies a thread, and the awaited writes need threads too.
const MAX_WAITER_COUNT: usize = 128;
/// The longest term of a ticket, as a multiple of the first: 30 s by default.
const MAX_TERM_FACTOR: u32 = 600;
/// The longest wait of one request, as such a multiple. A longer one would count as a hung disk.
const MAX_WAIT_FACTOR: u32 = 16;

/// The object offsets that a write changes in one unit.
#[derive(Clone)]
pub(crate) struct UnitRange {
    pub unit: UnitId,
    pub offsets: Range<u64>,
}

impl UnitRange {
    fn overlaps_offsets(&self, offsets: &Range<u64>) -> bool {
        self.offsets.start < offsets.end && offsets.start < self.offsets.end
    }
}

/// What a `FencedWrite` adds to a shared write.
#[derive(Clone, Copy)]
pub(crate) struct WriteProof {
    pub ticket: Option<WriteTicket>,
    /// The server's uptime at the arrival of the request, plus a wait that has timed out.
    pub uptime: Duration,
    /// The time from the refusal with `ticket` until that arrival.
    delay: Duration,
}

impl WriteProof {
    pub(crate) fn new(ticket: Option<WriteTicket>, uptime: Duration) -> Self {
        let delay = ticket.map_or(Duration::ZERO, |ticket| uptime.saturating_sub(ticket.uptime));
        Self { ticket, uptime, delay }
    }
}

struct PendingTicket {
    offsets: Range<u64>,
    /// Until this uptime, later writes wait for the ticket's holder.
    expiry: Duration,
    /// A write waits until all its senders are dropped.
    waiters: Vec<mpsc::Sender<()>>,
}

#[derive(Default)]
struct Tables {
    /// The latest shared writes, by the journal position of their records.
    writes: BTreeMap<(UnitId, u64), Range<u64>>,
    /// The keys of `writes`, oldest first.
    write_keys: VecDeque<(UnitId, u64)>,
    /// `writes` has all that follow this position.
    forgotten_position: u64,
    /// The valid tickets, by number.
    tickets: BTreeMap<(UnitId, u64), PendingTicket>,
    last_ticket_number: u64,
    waiter_count: usize,
}

/// Returns the keys of the tickets of `unit` that precede `ticket`.
fn get_earlier_keys(unit: UnitId, ticket: Option<WriteTicket>) -> Range<(UnitId, u64)> {
    (unit, 0)..(unit, ticket.map_or(u64::MAX, |ticket| ticket.number))
}

impl Tables {
    /// Returns the tickets that a write to `range` with `proof` must let pass.
    fn list_earlier_tickets(
        &mut self,
        range: &UnitRange,
        proof: WriteProof,
    ) -> impl Iterator<Item = &mut PendingTicket> {
        let entries = self.tickets.range_mut(get_earlier_keys(range.unit, proof.ticket));
        let tickets = entries.map(|(_, ticket)| ticket);
        tickets.filter(move |it| it.expiry > proof.uptime && range.overlaps_offsets(&it.offsets))
    }

    fn may_have_write_after(&self, range: &UnitRange, position: u64) -> bool {
        let keys = (range.unit, position.saturating_add(1))..=(range.unit, u64::MAX);
        position < self.forgotten_position
            || self.writes.range(keys).any(|(_, offsets)| range.overlaps_offsets(offsets))
    }

    fn add_ticket(&mut self, range: &UnitRange, expiry: Duration) -> u64 {
        self.last_ticket_number += 1;
        let number = self.last_ticket_number;
        if self.tickets.len() >= MAX_TICKET_COUNT {
            self.tickets.retain(|(_, it), _| number - it < MAX_TICKET_COUNT as u64 / 2);
        }
        let ticket = PendingTicket { offsets: range.offsets.clone(), expiry, waiters: Vec::new() };
        self.tickets.insert((range.unit, number), ticket);
        number
    }
}

pub(crate) struct WriteOrder {
    /// How long writes wait for the holder of a first ticket.
    ticket_term: Duration,
    tables: Mutex<Tables>,
}

impl WriteOrder {
    pub(crate) fn new(ticket_term: Duration) -> Self {
        Self { ticket_term, tables: Mutex::default() }
    }

    /// Precedes the lock of the unit.
    pub(crate) fn wait_for_earlier_tickets(&self, range: &UnitRange, proof: &mut WriteProof) {
        if proof.ticket.is_none() {
            return;
        }
        let mut tables = self.tables.lock();
        if tables.waiter_count >= MAX_WAITER_COUNT {
            return;
        }
        let (sender, receiver) = mpsc::channel();
        let add_waiter = move |ticket: &mut PendingTicket| {
            ticket.waiters.push(sender.clone());
            ticket.expiry
        };
        let Some(expiry) = tables.list_earlier_tickets(range, *proof).map(add_waiter).max() else {
            return;
        };
        tables.waiter_count += 1;
        drop(tables);
        let timeout = (expiry - proof.uptime).min(MAX_WAIT_FACTOR * self.ticket_term);
        if receiver.recv_timeout(timeout) == Err(mpsc::RecvTimeoutError::Timeout) {
            proof.uptime += timeout;
        }
        self.tables.lock().waiter_count -= 1;
    }

    /// Uses up the ticket of `proof`, or refuses the write with a valid one. The unit must stay locked
    /// until [`Self::record_write`]. `known_version` is that of the request. `may_be_overwritten` is
    /// false if the object's rows show that no later write overlaps `range`.
    pub(crate) fn admit_write(
        &self,
        range: &UnitRange,
        proof: WriteProof,
        known_version: Option<DiskVersion>,
        may_be_overwritten: bool,
    ) -> Result<(), DataError> {
        let mut tables = self.tables.lock();
        let must_wait = tables.list_earlier_tickets(range, proof).next().is_some();
        let term = (2 * proof.delay).clamp(self.ticket_term, MAX_TERM_FACTOR * self.ticket_term);
        let (uptime, expiry) = (proof.uptime, proof.uptime + term);
        let number = match proof.ticket {
            Some(ticket) => match tables.tickets.entry((range.unit, ticket.number)) {
                Entry::Occupied(mut entry) if must_wait => {
                    entry.get_mut().expiry = expiry;
                    ticket.number
                }
                Entry::Occupied(entry) => {
                    entry.remove();
                    return Ok(());
                }
                Entry::Vacant(_) => tables.add_ticket(range, expiry),
            },
            None => {
                let position = known_version.map_or(0, |version| version.position);
                if !(must_wait
                    || may_be_overwritten && tables.may_have_write_after(range, position))
                {
                    return Ok(());
                }
                tables.add_ticket(range, expiry)
            }
        };
        Err(DataError::Overtaken { ticket: WriteTicket { number, uptime } })
    }

    /// Follows each change of a locked unit that includes a shared write, whose record has `version`.
    pub(crate) fn record_write(
        &self,
        range: &UnitRange,
        ticket: Option<WriteTicket>,
        version: Option<DiskVersion>,
    ) {
        let key = (range.unit, version.expect("a write gives its object a version").position);
        let tables = &mut *self.tables.lock();
        tables.writes.insert(key, range.offsets.clone());
        tables.write_keys.push_back(key);
        if tables.write_keys.len() > MAX_WRITE_COUNT
            && let Some(key) = tables.write_keys.pop_front()
        {
            tables.writes.remove(&key);
            tables.forgotten_position = tables.forgotten_position.max(key.1);
        }
        let keys = get_earlier_keys(range.unit, ticket);
        let is_void = |_: &_, it: &mut PendingTicket| range.overlaps_offsets(&it.offsets);
        tables.tickets.extract_if(keys, is_void).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{InodeId, ObjectId};

    use super::*;

    const TERM: Duration = Duration::from_secs(3600);

    fn create_range(offsets: Range<u64>) -> UnitRange {
        UnitRange { unit: ((ObjectId { inode: InodeId(7), index: 1 }), 0), offsets }
    }

    fn create_version(position: u64) -> Option<DiskVersion> {
        Some(DiskVersion { position, incarnation: 1 })
    }

    /// Returns the ticket with which a write to `offsets` is refused, whose sender knows `position`.
    fn try_admit(
        order: &WriteOrder,
        offsets: Range<u64>,
        position: u64,
        proof: WriteProof,
    ) -> Option<WriteTicket> {
        match order.admit_write(&create_range(offsets), proof, create_version(position), true) {
            Err(DataError::Overtaken { ticket }) => Some(ticket),
            result => result.map(|()| None).unwrap(),
        }
    }

    fn create_proof(ticket: Option<WriteTicket>) -> WriteProof {
        WriteProof::new(ticket, Duration::ZERO)
    }

    #[test]
    fn only_an_unknown_overlapping_write_causes_a_refusal() {
        let order = WriteOrder::new(Duration::ZERO);
        order.record_write(&create_range(10..20), None, create_version(5));
        for (offsets, position, is_refused) in
            [(0..10, 4, false), (20..30, 4, false), (19..21, 5, false), (19..21, 4, true)]
        {
            let ticket = try_admit(&order, offsets, position, create_proof(None));
            assert_eq!(ticket.is_some(), is_refused);
        }
    }

    #[test]
    fn forgotten_write_still_causes_a_refusal() {
        let order = WriteOrder::new(Duration::ZERO);
        order.record_write(&create_range(10..20), None, create_version(5));
        for position in 6..6 + MAX_WRITE_COUNT as u64 {
            order.record_write(&create_range(0..1), None, create_version(position));
        }
        assert_eq!(order.tables.lock().writes.len(), MAX_WRITE_COUNT);
        assert_eq!(try_admit(&order, 10..20, 5, create_proof(None)), None);
        let ticket = try_admit(&order, 10..20, 4, create_proof(None));
        assert!(ticket.is_some());
        assert_eq!(try_admit(&order, 10..20, 4, create_proof(ticket)), None);
    }

    #[test]
    fn write_voids_earlier_tickets_and_keeps_later_ones() {
        let order = WriteOrder::new(Duration::ZERO);
        order.record_write(&create_range(0..10), None, create_version(5));
        let [first, second, third] =
            [0; 3].map(|_| try_admit(&order, 0..10, 0, create_proof(None)));
        assert_eq!(try_admit(&order, 0..10, 0, create_proof(second)), None);
        order.record_write(&create_range(0..10), second, create_version(6));
        assert_eq!(try_admit(&order, 0..10, 0, create_proof(third)), None);
        assert!(try_admit(&order, 0..10, 0, create_proof(first)).is_some());
    }

    #[test]
    fn writer_that_knows_every_write_waits_for_an_earlier_ticket() {
        let order = WriteOrder::new(TERM);
        order.record_write(&create_range(0..10), None, create_version(5));
        let first = try_admit(&order, 0..10, 0, create_proof(None));
        let second = try_admit(&order, 0..10, 5, create_proof(None));
        assert!(second.is_some());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                order.wait_for_earlier_tickets(&create_range(0..10), &mut create_proof(second));
                assert_eq!(try_admit(&order, 0..10, 5, create_proof(second)), None);
            });
            while order.tables.lock().waiter_count == 0 {
                std::thread::yield_now();
            }
            assert_eq!(try_admit(&order, 0..10, 0, create_proof(first)), None);
        });
    }

    #[test]
    fn third_attempt_of_a_slow_writer_succeeds_beside_a_fast_one() {
        let (order, delay) = (WriteOrder::new(TERM), 100 * TERM);
        let try_at = |ticket, position, uptime| {
            try_admit(&order, 0..10, position, WriteProof::new(ticket, uptime))
        };
        order.record_write(&create_range(0..10), None, create_version(5));
        let slow_ticket = try_at(None, 0, Duration::ZERO);
        assert_eq!(try_at(None, 5, 2 * TERM), None);
        order.record_write(&create_range(0..10), None, create_version(6));
        let slow_ticket = try_at(slow_ticket, 0, delay);
        // The fast writer keeps its position over any count of refusals.
        let fast_ticket = try_at(None, 6, delay + TERM);
        let renewed_ticket = try_at(fast_ticket, 6, 2 * delay - TERM);
        assert_eq!(renewed_ticket.unwrap().number, fast_ticket.unwrap().number);
        assert_eq!(try_at(slow_ticket, 0, 2 * delay), None);
        order.record_write(&create_range(0..10), slow_ticket, create_version(7));
        assert_eq!(try_at(renewed_ticket, 6, 2 * delay), None);
    }

    #[test]
    fn expired_ticket_delays_no_write() {
        let order = WriteOrder::new(TERM);
        order.record_write(&create_range(0..10), None, create_version(5));
        assert!(try_admit(&order, 0..10, 0, create_proof(None)).is_some());
        assert_eq!(try_admit(&order, 0..10, 5, WriteProof::new(None, TERM)), None);
    }
}
