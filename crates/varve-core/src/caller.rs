//! The identity under which a client's request runs.

use rustc_hash::FxHashSet;
use varve_proto::Credentials;
use varve_proto::limits::MAX_GROUP_COUNT;

use crate::{ConnectionId, ProtocolError};

pub(crate) struct CallerPolicy {
    root_squash: bool,
    /// The connections that root squash does not apply to.
    administrators: FxHashSet<ConnectionId>,
}

impl CallerPolicy {
    pub(crate) fn new(root_squash: bool) -> Self {
        Self { root_squash, administrators: FxHashSet::default() }
    }

    pub(crate) fn add_administrator(&mut self, connection: ConnectionId) {
        self.administrators.insert(connection);
    }

    pub(crate) fn remove_connection(&mut self, connection: ConnectionId) {
        self.administrators.remove(&connection);
    }

    /// Checks the credentials that a client asserts, and applies root squash to them. Transaction
    /// records carry the result, so all participants check the same identity.
    #[inline]
    pub(crate) fn admit_caller(
        &self,
        connection: ConnectionId,
        caller: &mut Credentials,
    ) -> Result<(), ProtocolError> {
        let value = caller.groups.len();
        if value > MAX_GROUP_COUNT {
            let name = "the count of supplementary groups";
            return Err(ProtocolError::LimitExceeded { name, value, limit: MAX_GROUP_COUNT });
        }
        if self.root_squash && caller.is_root() && !self.administrators.contains(&connection) {
            *caller = Credentials { job_id: caller.job_id, ..Credentials::NOBODY };
        }
        Ok(())
    }
}
