//! The identity under which a client's request runs.

use rustc_hash::FxHashSet;
use varve_proto::limits::MAX_GROUP_COUNT;
use varve_proto::{Credentials, MAX_ID_RANGE_COUNT};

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

    #[inline]
    pub(crate) fn is_squashing_root(&self, connection: ConnectionId) -> bool {
        self.root_squash && !self.administrators.contains(&connection)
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
        if let Some(namespace) = caller.capabilities.as_ref().and_then(|it| it.namespace.as_ref())
            && let value = namespace.users.len().max(namespace.groups.len())
            && value > MAX_ID_RANGE_COUNT
        {
            let name = "the count of a user namespace's ID ranges";
            return Err(ProtocolError::LimitExceeded { name, value, limit: MAX_ID_RANGE_COUNT });
        }
        if self.is_squashing_root(connection)
            && let Some(squashed_caller) = caller.squash_root()
        {
            *caller = squashed_caller;
        }
        Ok(())
    }
}
