//! A voter. Every server answers as one, because only proposers know whose replies count.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::MetadataServerId;

use super::{Ballot, RegisterMessage, Response, Vote};
use crate::ClusterMap;
use crate::disk_monitor::WriteNumber;
use crate::effect::StateKey;
use crate::environment::Environment;
use crate::message::Body;

/// Bounds the memory that a hung disk costs. Further requests are ignored, as if they were lost.
const MAX_PENDING_RESPONSE_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Acceptor {
    promised: Ballot,
    last_vote: Option<Vote>,
    /// Each leaves once its write is durable.
    #[serde(skip)]
    pending_responses: VecDeque<(WriteNumber, MetadataServerId, RegisterMessage)>,
}

impl Acceptor {
    pub(super) fn get_last_vote(&self) -> Option<&Vote> {
        self.last_vote.as_ref()
    }

    pub(super) fn get_promised_ballot(&self) -> Ballot {
        self.promised
    }

    pub(crate) fn get_voted_map(&self) -> Option<&ClusterMap> {
        self.last_vote.as_ref().map(|vote| &*vote.map)
    }

    pub(crate) fn handle_request(
        &mut self,
        proposer: MetadataServerId,
        ballot: Ballot,
        map: Option<Arc<ClusterMap>>,
        known_ballot: Option<Ballot>,
        environment: &mut Environment,
    ) {
        if ballot < self.promised {
            let response = Response::Rejected { promised: self.promised };
            let message = RegisterMessage::Response { ballot, response };
            return environment.send_message(proposer, Body::Register(message));
        }
        if self.pending_responses.len() >= MAX_PENDING_RESPONSE_COUNT {
            return;
        }
        self.promised = ballot;
        let response = match map {
            None if self.get_last_vote().is_some_and(|vote| Some(vote.ballot) == known_ballot) => {
                Response::PromisedWithKnownVote
            }
            None => Response::Promised { last_vote: self.last_vote.clone() },
            Some(map) => {
                self.last_vote = Some(Vote { ballot, map });
                Response::Accepted
            }
        };
        let write = environment.write_state(StateKey::Acceptor, self);
        let message = RegisterMessage::Response { ballot, response };
        self.pending_responses.push_back((write, proposer, message));
    }

    pub(crate) fn send_durable_responses(&mut self, environment: &mut Environment) {
        while let Some((_, proposer, message)) =
            self.pending_responses.pop_front_if(|(write, ..)| environment.disk.is_durable(*write))
        {
            environment.send_message(proposer, Body::Register(message));
        }
    }
}
