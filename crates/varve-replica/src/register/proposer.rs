//! Runs one ballot at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime};

use super::{Acceptor, Ballot, Proposals, RegisterMessage, Response, Vote};
use crate::environment::Environment;
use crate::message::Body;
use crate::placement::place_first_followers;
use crate::{BALLOT_TIMEOUT, ClusterMap, REWRITE_DELAY};

/// Bounds of the random delay after a rejection, which doubles with each consecutive one.
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

struct Attempt {
    ballot: Ballot,
    start_time: MonotonicTime,
    /// Of the chosen map that was known at the start. With 0, the ballot may found the map.
    known_sequence: u64,
    /// The quorums of both maps must respond. In the read phase, they are the chosen map that was
    /// known at the start and the highest vote. In the write phase, the maps read and written.
    previous_map: Arc<ClusterMap>,
    vote: Vote,
    /// This server's vote at the start, which promises need not repeat.
    known_vote: Option<Vote>,
    is_writing: bool,
    asked_voters: BTreeSet<MetadataServerId>,
    responded_voters: BTreeSet<MetadataServerId>,
    /// The voters whose promise reported a vote, so that their disks are not empty.
    informed_voters: BTreeSet<MetadataServerId>,
}

impl Attempt {
    fn send_requests(&mut self, environment: &mut Environment) {
        let voters = self.previous_map.iterate_voters().chain(self.vote.map.iterate_voters());
        let has_empty_voter = !self.is_writing && self.informed_voters != self.responded_voters;
        let witnesses = self
            .vote
            .map
            .iterate_used_servers()
            .chain(self.previous_map.iterate_used_servers())
            .take_while(|_| has_empty_voter);
        for voter in voters.chain(witnesses).chain(self.get_founders().iter()) {
            if self.asked_voters.insert(voter) {
                let map = self.is_writing.then(|| self.vote.map.clone());
                let request = RegisterMessage::Request {
                    map_sequence: self.known_sequence,
                    ballot: self.ballot,
                    map,
                    known_ballot: self.known_vote.as_ref().map(|vote| vote.ballot),
                };
                environment.send_message(voter, Body::Register(request));
            }
        }
    }

    /// Returns the servers that must all respond, because any of them may know a chosen map.
    fn get_founders(&self) -> MetadataServerSet {
        let server_count =
            if self.known_sequence == 0 { self.previous_map.servers.len() } else { 0 };
        MetadataServerSet::from_count(server_count)
    }

    fn has_quorum(&self) -> bool {
        let has_responded = |voter| self.responded_voters.contains(&voter);
        let has_vote = |voter| self.informed_voters.contains(&voter);
        self.get_founders().iter().all(has_responded)
            && [&self.previous_map, &self.vote.map].into_iter().all(|map| {
                map.has_quorum(has_responded)
                    && (self.is_writing || map.can_read_latest_vote(has_responded, has_vote))
            })
    }

    fn start_write_phase(&mut self, proposals: &Proposals) {
        self.previous_map = self.vote.map.clone();
        let mut map = ClusterMap::clone(&self.previous_map);
        // Without a chosen map, the few votes are those of an interrupted first ballot.
        if self.known_sequence > 0
            && !map.has_half_of_voters(|it| self.informed_voters.contains(&it))
        {
            map.mark_entries_unconfirmed();
        }
        proposals.iterate_changes().for_each(|change| map.apply_change(change));
        if self.previous_map.sequence == 0 {
            place_first_followers(&mut map);
            map.sequence += 1;
        }
        self.vote = Vote { ballot: self.ballot, map: Arc::new(map) };
        self.is_writing = true;
        self.asked_voters.clear();
        self.responded_voters.clear();
    }
}

pub(crate) struct Proposer {
    incarnation: u64,
    highest_round: u64,
    attempt: Option<Attempt>,
    backoff: Duration,
    retry_time: MonotonicTime,
    /// A ballot that starts after this time replaces any votes that this server's disk has lost.
    rewrite_time: MonotonicTime,
    /// When all ballots that overlapped that one have ended.
    repair_time: MonotonicTime,
}

impl Proposer {
    pub(crate) fn new(incarnation: u64, now: MonotonicTime) -> Self {
        Self {
            incarnation,
            highest_round: 0,
            attempt: None,
            backoff: MIN_BACKOFF,
            retry_time: now,
            rewrite_time: now + REWRITE_DELAY,
            repair_time: MonotonicTime::NEVER,
        }
    }

    pub(crate) fn is_rewrite_due(&self, now: MonotonicTime) -> bool {
        now >= self.rewrite_time && self.repair_time == MonotonicTime::NEVER
    }

    pub(crate) fn is_repaired(&self, now: MonotonicTime) -> bool {
        now >= self.repair_time
    }

    /// Starts a ballot above the promise of this server's `acceptor`, unless one is active or was just rejected.
    pub(crate) fn start_ballot(
        &mut self,
        chosen_map: &Arc<ClusterMap>,
        acceptor: &Acceptor,
        environment: &mut Environment,
    ) {
        self.abandon_expired_ballot(environment.now);
        if self.attempt.is_some() || environment.now < self.retry_time {
            return;
        }
        let round = self.highest_round.max(acceptor.get_promised_ballot().round) + 1;
        self.highest_round = round;
        let attempt = self.attempt.insert(Attempt {
            ballot: Ballot { round, server: environment.server, incarnation: self.incarnation },
            start_time: environment.now,
            known_sequence: chosen_map.sequence,
            previous_map: chosen_map.clone(),
            vote: Vote { ballot: Ballot::default(), map: chosen_map.clone() },
            known_vote: acceptor.get_last_vote().cloned(),
            is_writing: false,
            asked_voters: BTreeSet::new(),
            responded_voters: BTreeSet::new(),
            informed_voters: BTreeSet::new(),
        });
        attempt.send_requests(environment);
    }

    fn abandon_expired_ballot(&mut self, now: MonotonicTime) {
        self.attempt.take_if(|attempt| now - attempt.start_time >= BALLOT_TIMEOUT);
    }

    /// Abandons a ballot that may wait for voters that `chosen_map` has replaced.
    pub(crate) fn handle_chosen_map(&mut self, chosen_map: &Arc<ClusterMap>) {
        self.attempt.take_if(|attempt| {
            attempt.known_sequence == 0
                || attempt.previous_map.voter_version < chosen_map.voter_version
        });
        if let Some(attempt) = self.attempt.as_mut().filter(|attempt| !attempt.is_writing) {
            attempt.previous_map = chosen_map.clone();
            if attempt.vote.map.sequence < chosen_map.sequence {
                attempt.vote.map = chosen_map.clone();
            }
        }
    }

    /// Repeats the request that the previous connection to `peer` may have lost.
    pub(crate) fn handle_connection(
        &mut self,
        peer: MetadataServerId,
        environment: &mut Environment,
    ) {
        if let Some(attempt) = &mut self.attempt {
            attempt.asked_voters.remove(&peer);
            attempt.send_requests(environment);
        }
    }

    /// Returns the map if this response completes its choice.
    pub(crate) fn handle_response(
        &mut self,
        voter: MetadataServerId,
        ballot: Ballot,
        response: Response,
        proposals: &Proposals,
        environment: &mut Environment,
    ) -> Option<Arc<ClusterMap>> {
        self.abandon_expired_ballot(environment.now);
        let attempt = self.attempt.as_mut().filter(|attempt| attempt.ballot == ballot)?;
        let response = match response {
            Response::PromisedWithKnownVote => {
                Response::Promised { last_vote: attempt.known_vote.clone() }
            }
            response => response,
        };
        match response {
            Response::Rejected { promised } => {
                self.handle_rejection(promised, environment);
                return None;
            }
            Response::Promised { .. } if attempt.is_writing => return None,
            Response::Promised { last_vote: Some(vote) } => {
                attempt.informed_voters.insert(voter);
                // A vote from before the chosen map may name servers that no longer exist.
                if vote.ballot > attempt.vote.ballot
                    && vote.map.sequence >= attempt.previous_map.sequence
                {
                    attempt.vote = vote;
                }
            }
            Response::Promised { .. } | Response::PromisedWithKnownVote | Response::Accepted => {}
        }
        attempt.responded_voters.insert(voter);
        if attempt.has_quorum() {
            if attempt.is_writing {
                return self.complete_ballot(environment.now);
            }
            attempt.start_write_phase(proposals);
        }
        attempt.send_requests(environment);
        None
    }

    fn handle_rejection(&mut self, promised: Ballot, environment: &mut Environment) {
        self.attempt = None;
        self.highest_round = self.highest_round.max(promised.round);
        self.retry_time = environment.now + self.backoff.mul_f64(environment.random.f64());
        self.backoff = (2 * self.backoff).min(MAX_BACKOFF);
    }

    fn complete_ballot(&mut self, now: MonotonicTime) -> Option<Arc<ClusterMap>> {
        let attempt = self.attempt.take()?;
        self.backoff = MIN_BACKOFF;
        if self.is_rewrite_due(attempt.start_time) {
            self.repair_time = now + BALLOT_TIMEOUT;
        }
        Some(attempt.vote.map)
    }
}
