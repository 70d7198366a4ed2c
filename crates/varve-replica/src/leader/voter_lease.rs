//! The second lease that the leader of a group with too few members needs.
//!
//! Such a group has former members, from which an operator can force a recovery while the leader is
//! merely cut off. A voter grants no lease once it has voted for that recovery, and half of the voters
//! meet every majority. So this lease ends before the recovered leader's wait does.

use std::collections::BTreeMap;

use varve_proto::{LeaderEpoch, MetadataServerId, MonotonicTime};

use crate::GroupId;
use crate::environment::Environment;
use crate::message::Body;

pub(super) struct VoterLease {
    voter_deadlines: BTreeMap<MetadataServerId, MonotonicTime>,
    deadline: MonotonicTime,
}

impl VoterLease {
    /// `deadline` is the end of the lease that the members have granted, the removed ones included.
    pub(super) fn new(deadline: MonotonicTime) -> Self {
        Self { voter_deadlines: BTreeMap::new(), deadline }
    }

    pub(super) fn get_deadline(&self) -> MonotonicTime {
        self.deadline
    }

    pub(super) fn send_requests(group: GroupId, epoch: LeaderEpoch, environment: &mut Environment) {
        let send_time = environment.now.0;
        for &voter in &environment.map.clone().voters {
            environment.send_message(voter, Body::LeaseRequest { group, epoch, send_time });
        }
    }

    pub(super) fn record_grant(
        &mut self,
        voter: MetadataServerId,
        send_time: MonotonicTime,
        environment: &Environment,
    ) {
        self.voter_deadlines.insert(voter, send_time + environment.settings.lease_term);
        let voters = &environment.map.voters;
        let get_deadline = |voter| self.voter_deadlines.get(voter).copied().unwrap_or_default();
        let mut deadlines = Vec::from_iter(voters.iter().map(get_deadline));
        deadlines.sort_unstable();
        self.deadline = self.deadline.max(deadlines[voters.len() / 2]);
    }
}
