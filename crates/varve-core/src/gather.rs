//! Reads of all stripes of a directory at one instant, on the directory's home.
//!
//! One round gets each stripe's version, and the next collects each stripe if it still has that
//! version and no pending transaction. Then all stripes held their contents between the rounds.
//! That alone makes a read correct. On a busy directory the first round also freezes the stripes,
//! so that the second succeeds; a freeze that lapses early costs only another attempt.

use std::time::Duration;

use varve_namespace::merge_summaries;
use varve_proto::{
    ACCESS_READ, DirectoryHandle, Errno, InodeId, Listing, MonotonicTime, Permissions, Query,
    QueryOutput, ServerId, ServerSet,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockMode, Release, WaiterId};

use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::stripe_read::{
    StripeContents, StripeOperation, StripeRequest, StripeResponse, get_stripe_locks,
};
use crate::task::Task;
use crate::{PeerMessage, Server};

/// After a freeze, writers get this many times its duration before the next one.
const WRITER_TIME_FACTOR: u32 = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Probe,
    Freeze,
    Collect { is_frozen: bool },
    Pause,
}

pub(crate) struct Gather {
    directory: DirectoryHandle,
    servers: ServerSet,
    phase: Phase,
    round_start: MonotonicTime,
    awaited: ServerSet,
    /// The responses of this round, with their senders and round-trip times.
    responses: Vec<(ServerId, Duration, StripeResponse)>,
    /// The readers that this `Collect` round serves. They arrived before it began.
    served_readers: Vec<QueryTask>,
    waiting_readers: Vec<QueryTask>,
    /// How long a freeze may last, if the last probe found that one can succeed.
    freeze_timeout: Option<Duration>,
    freeze_duration: Duration,
    failure_count: u32,
    blocker: ServerId,
}

impl QueryTask {
    fn is_listing(&self) -> bool {
        matches!(self.query, Query::OpenListing { .. })
    }

    pub(crate) fn check_directory_access(&self, permissions: &Permissions) -> Result<(), Errno> {
        permissions.check_access(&self.caller, if self.is_listing() { ACCESS_READ } else { 0 })
    }
}

fn count_listings(readers: &[QueryTask]) -> u32 {
    readers.iter().filter(|reader| reader.is_listing()).count() as u32
}

fn find_median(durations: impl Iterator<Item = Duration>) -> Duration {
    let mut durations: Vec<_> = durations.collect();
    let index = (durations.len() - 1) / 2;
    *durations.select_nth_unstable(index).1
}

impl Gather {
    /// Returns the oldest pending transaction's age and the blocking server, if there is one.
    fn find_oldest_pending(&self) -> Option<(Duration, ServerId)> {
        let ages = self.responses.iter().filter_map(|(_, _, response)| match response {
            StripeResponse::Version { pending, .. } => *pending,
            _ => None,
        });
        ages.max()
    }

    /// Judges from a probe how long a freeze needs. Medians are used, so that one slow server
    /// never lengthens the freeze of the others; it makes the reader wait instead.
    fn plan_freeze(&mut self, minimum: Duration) {
        let lock_time = find_median(self.responses.iter().map(|(_, _, response)| match response {
            StripeResponse::Version { typical_lock_time, .. } => *typical_lock_time,
            _ => Duration::ZERO,
        }));
        let round_trips =
            self.responses.iter().map(|&(server, round_trip, _)| (round_trip * 2, server));
        // This server's own response took no time, and says nothing of the network.
        let remote_round_trips = self.responses.iter().skip(usize::from(self.responses.len() > 1));
        let timeout = minimum.max(
            lock_time
                .max(find_median(remote_round_trips.map(|response| response.1)))
                .saturating_mul(4),
        );
        let slowest = round_trips
            .chain(self.find_oldest_pending())
            .max()
            .filter(|&(delay, _)| delay > timeout);
        self.freeze_timeout = slowest.is_none().then_some(timeout);
        self.blocker = slowest.map_or(self.blocker, |(_, server)| server);
    }
}

impl Server {
    /// Answers a stat or a listing of `directory`, whose local stripe was just read.
    pub(crate) fn read_directory(&mut self, reader: QueryTask, directory: &DirectoryHandle) {
        let servers =
            if directory.inode == InodeId::ROOT { self.id.into() } else { directory.servers };
        if servers.len() == 1 && self.get_pending_age(directory.inode).is_none() {
            let contents = self.collect_stripe(directory, u32::from(reader.is_listing()), true);
            let release =
                self.get_read_release(&get_stripe_locks(directory.inode, LockMode::Shared));
            return self.answer_readers(vec![reader], vec![contents], release);
        }
        if let Some(gather) = self.gathers.get_mut(&directory.inode) {
            return gather.waiting_readers.push(reader);
        }
        self.start_probe(Gather {
            directory: *directory,
            servers,
            phase: Phase::Probe,
            round_start: self.now.monotonic,
            awaited: ServerSet::EMPTY,
            responses: Vec::with_capacity(servers.len()),
            served_readers: Vec::new(),
            waiting_readers: vec![reader],
            freeze_timeout: None,
            freeze_duration: Duration::ZERO,
            failure_count: 0,
            blocker: self.id,
        });
    }

    /// Starts an attempt for the readers that can still be served, or ends `gather`.
    fn start_probe(&mut self, mut gather: Gather) {
        let unreachable = (gather.servers - self.membership.reachable).get_first();
        let now = self.now.monotonic;
        for reader in gather
            .waiting_readers
            .extract_if(.., |reader| unreachable.is_some() || reader.deadline <= now)
        {
            let failure = ReadFailure::Unavailable(unreachable.unwrap_or(gather.blocker));
            self.send_answer(reader.origin, Err(failure), Release::Now);
        }
        if !gather.waiting_readers.is_empty() {
            self.start_uniform_round(gather, Phase::Probe, StripeOperation::Probe);
        }
    }

    /// Returns the tag of the round, whose timer fires after `timeout`.
    fn begin_round(&mut self, mut gather: Gather, phase: Phase, timeout: Duration) -> u64 {
        let directory = gather.directory.inode;
        gather.phase = phase;
        gather.round_start = self.now.monotonic;
        gather.awaited = gather.servers;
        gather.responses.clear();
        self.gathers.insert(directory, gather);
        self.tasks.suspend_task(Task::Gather(directory), self.now.monotonic + timeout).0
    }

    fn start_uniform_round(&mut self, gather: Gather, phase: Phase, operation: StripeOperation) {
        let (servers, request) =
            (gather.servers, StripeRequest { directory: gather.directory, operation });
        let tag = self.begin_round(gather, phase, self.settings.request_timeout / 2);
        self.outbox.send_to_peers(
            servers,
            &PeerMessage::StripeRequest { tag, request },
            Release::Now,
        );
    }

    fn start_collect(&mut self, mut gather: Gather) {
        let (directory, responses) = (gather.directory, std::mem::take(&mut gather.responses));
        gather.served_readers = std::mem::take(&mut gather.waiting_readers);
        let listing_count = count_listings(&gather.served_readers);
        let phase = Phase::Collect { is_frozen: gather.phase == Phase::Freeze };
        let tag = self.begin_round(gather, phase, self.settings.request_timeout);
        for (server, _, response) in responses {
            let StripeResponse::Version { version, .. } = response else {
                unreachable!("every stripe sent its version")
            };
            let request = StripeRequest {
                directory,
                operation: StripeOperation::Collect { version, listing_count },
            };
            self.outbox.send_to_peers(
                server,
                &PeerMessage::StripeRequest { tag, request },
                Release::Now,
            );
        }
    }

    fn start_freeze(&mut self, gather: Gather) {
        let Some(timeout) = gather.freeze_timeout else {
            record_mark("freeze_avoided_for_slow_stripe");
            self.begin_round(gather, Phase::Pause, self.settings.freeze_timeout);
            return;
        };
        record_mark("stripes_frozen");
        self.start_uniform_round(gather, Phase::Freeze, StripeOperation::Freeze { timeout });
    }

    pub(crate) fn handle_stripe_response(
        &mut self,
        sender: ServerId,
        round: WaiterId,
        response: StripeResponse,
    ) {
        let Some(&Task::Gather(directory)) = self.tasks.get_task(round) else { return };
        let gather = self.gathers.get_mut(&directory).expect("a round belongs to a gather");
        if !gather.awaited.contains(sender) || gather.phase == Phase::Pause {
            return;
        }
        gather.awaited.remove(sender);
        gather.responses.push((sender, self.now.monotonic - gather.round_start, response));
        if gather.awaited.is_empty() {
            self.tasks.take_task(round, |_| true);
            self.handle_gather_timer(directory);
        }
    }

    /// Ends the current round or pause, whether all responses have come or not.
    pub(crate) fn handle_gather_timer(&mut self, directory: InodeId) {
        let mut gather = self.gathers.remove(&directory).expect("a round belongs to a gather");
        let is_collect = matches!(gather.phase, Phase::Collect { .. });
        let is_expected = |response: &StripeResponse| match response {
            StripeResponse::Version { .. } => !is_collect,
            StripeResponse::Contents(_) => is_collect,
            _ => false,
        };
        let failed = gather.responses.iter().find(|(_, _, response)| !is_expected(response)).map(
            |(sender, _, response)| match response {
                StripeResponse::Busy { server } => *server,
                _ => *sender,
            },
        );
        if gather.phase == Phase::Freeze {
            gather.freeze_duration = self.now.monotonic - gather.round_start;
        }
        match (gather.phase, gather.awaited.get_first().or(failed)) {
            (Phase::Pause, _) => self.start_probe(gather),
            (_, Some(server)) => self.handle_failed_round(gather, server),
            (Phase::Probe, None) => {
                gather.plan_freeze(self.settings.freeze_timeout);
                if gather.find_oldest_pending().is_some() {
                    self.start_freeze(gather)
                } else {
                    self.start_collect(gather)
                }
            }
            (Phase::Freeze, None) => self.start_collect(gather),
            (Phase::Collect { is_frozen }, None) => {
                let contents =
                    gather.responses.drain(..).filter_map(|(_, _, response)| match response {
                        StripeResponse::Contents(contents) => Some(*contents),
                        _ => None,
                    });
                self.answer_readers(
                    std::mem::take(&mut gather.served_readers),
                    contents.collect(),
                    Release::Now,
                );
                gather.failure_count = 0;
                if is_frozen { self.pause_for_writers(gather) } else { self.start_probe(gather) }
            }
        }
    }

    fn pause_for_writers(&mut self, gather: Gather) {
        let duration = gather.freeze_duration * (WRITER_TIME_FACTOR << gather.failure_count.min(4));
        self.begin_round(gather, Phase::Pause, duration.min(self.settings.request_timeout / 2));
    }

    fn handle_failed_round(&mut self, mut gather: Gather, server: ServerId) {
        gather.blocker = server;
        let reader_count = count_listings(&gather.served_readers);
        gather.waiting_readers.append(&mut gather.served_readers);
        for (server, _, response) in &gather.responses {
            match response {
                StripeResponse::Contents(contents) if let Some(listing) = contents.listing => {
                    self.outbox.send_to_peers(
                        *server,
                        &PeerMessage::CloseListing { listing, reader_count },
                        Release::Now,
                    );
                }
                // Removal is permanent, so it holds for readers that arrived later, too.
                StripeResponse::Failed(errno) => {
                    for reader in gather.waiting_readers.drain(..) {
                        self.send_answer(
                            reader.origin,
                            Err(ReadFailure::Errno(*errno)),
                            Release::Now,
                        );
                    }
                }
                _ => {}
            }
        }
        if gather.phase == Phase::Freeze {
            self.outbox.send_to_peers(
                gather.servers,
                &PeerMessage::Thaw { directory: gather.directory.inode },
                Release::Now,
            );
        }
        match gather.phase {
            _ if gather.waiting_readers.is_empty() => {}
            Phase::Collect { is_frozen: false } if gather.awaited.is_empty() => {
                self.start_freeze(gather)
            }
            Phase::Freeze | Phase::Collect { is_frozen: true } => {
                record_mark("freeze_failed");
                gather.failure_count += 1;
                self.pause_for_writers(gather);
            }
            _ => drop(self.begin_round(gather, Phase::Pause, self.settings.freeze_timeout)),
        }
    }

    fn answer_readers(
        &mut self,
        mut readers: Vec<QueryTask>,
        stripes: Vec<StripeContents>,
        release: Release,
    ) {
        let mut attributes =
            stripes.iter().find_map(|stripe| stripe.attributes).expect("the home has a stripe");
        merge_summaries(
            &mut attributes,
            &stripes.iter().map(|stripe| stripe.summary).collect::<Vec<_>>(),
        );
        let listings = stripes.iter().filter_map(|stripe| stripe.listing).collect();
        let mut entries: Vec<_> = stripes.into_iter().flat_map(|stripe| stripe.entries).collect();
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let mut listing = Some(Box::new(Listing { attributes, entries, listings }));
        while let Some(reader) = readers.pop() {
            let output = match if readers.is_empty() {
                listing.take()
            } else {
                listing.clone().filter(|_| reader.is_listing())
            } {
                Some(listing) if reader.is_listing() => QueryOutput::Listing(listing),
                _ => QueryOutput::Attributes(attributes),
            };
            let result = reader.check_directory_access(&attributes.permissions).map(|()| output);
            self.send_answer(reader.origin, result.map_err(ReadFailure::Errno), release);
        }
    }
}
