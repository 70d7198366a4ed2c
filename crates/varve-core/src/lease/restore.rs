//! Grants in one message the keys that a client has lost with its previous attachment.
//!
//! These are new grants of the current values, so no lease outlives its leader.

use varve_namespace::{Namespace, ReadError};
use varve_proto::{Credentials, LeaseScope, LeaseTarget, MAX_RESTORED_LEASE_COUNT, MonotonicTime};
use varve_txn::coverage::record_mark;

use super::GrantBuilder;
use crate::context::Context;
use crate::task::Task;
use crate::{ConnectionId, ProtocolError};

pub(crate) struct RestoreTask {
    connection: ConnectionId,
    targets: Vec<LeaseTarget>,
    /// From then on, targets that are not in memory are left out.
    deadline: MonotonicTime,
}

fn read_target(namespace: &mut Namespace, target: &LeaseTarget) -> Result<(), ReadError> {
    match *target {
        LeaseTarget::Entry { directory, ref name } => {
            let parent = namespace.get_handle(directory)?;
            namespace.find_entry(&Credentials::default(), &parent, name).map(drop)
        }
        LeaseTarget::File(file) => namespace.get_inode(file).map(drop),
        LeaseTarget::Directory(inode) | LeaseTarget::Stripe(inode) => {
            namespace.get_handle(inode).map(drop)
        }
    }
}

impl RestoreTask {
    pub(crate) fn new(
        context: &Context,
        connection: ConnectionId,
        targets: Vec<LeaseTarget>,
    ) -> Result<Self, ProtocolError> {
        if targets.len() > MAX_RESTORED_LEASE_COUNT {
            return Err(ProtocolError::LimitExceeded {
                name: "the target count of RestoreLeases",
                value: targets.len(),
                limit: MAX_RESTORED_LEASE_COUNT,
            });
        }
        let deadline = context.now.monotonic + context.settings.lease_term / 2;
        Ok(Self { connection, targets, deadline })
    }

    pub(crate) fn send_grants(self, context: &mut Context) {
        if context.outbox.is_client_backlogged(self.connection) {
            return;
        }
        let mut last_missing_key = None;
        if context.now.monotonic < self.deadline {
            for target in &self.targets {
                if let Err(ReadError::Miss(key)) =
                    read_target(&mut context.database.namespace, target)
                    && let Some(key) = last_missing_key.replace(key)
                {
                    context.start_load(key, None);
                }
            }
        }
        if let Some(key) = last_missing_key {
            return context.wait_for_load(Task::Restore(Box::new(self)), key);
        }
        if let Some(mut builder) = GrantBuilder::new(context, self.connection, LeaseScope::All) {
            record_mark("leases_restored");
            for target in &self.targets {
                // A target that has been removed needs no grant.
                let _ = builder.add_target(target);
            }
            builder.send_without_reply();
        }
    }
}
