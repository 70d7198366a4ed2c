//! Orders a change that sets the setuid or setgid bit with the writes that clear it.
//!
//! The owner shard clears the bits when an unprivileged writer acquires the exclusive lease, and at each of
//! its commits. So no lease may span such a change: an earlier write would clear the bits afterwards,
//! and a later one only at its commit.

use varve_proto::{
    AttributeChanges, DataChange, Errno, FileHandle, FileIntent, FileKind, MODE_SETGID,
    MODE_SETUID, MonotonicTime, Node, Sharing,
};

use super::protocol::holder_probe::HolderWait;
use super::protocol::owner_shard::OwnerShard;
use super::protocol::retry::RETRY_DELAY;
use super::protocol::sharing::query_file_use;
use crate::{Client, Error};

pub(super) fn has_set_id_bit(mode: u16) -> bool {
    mode & (MODE_SETUID | MODE_SETGID) != 0
}

pub(super) fn is_regular_file(node: Node) -> bool {
    matches!(node, Node::File(file) if file.kind == FileKind::Regular)
}

impl Client {
    /// Precedes a punch or allocation of `file`, which clears the bits even if it changes no byte.
    #[doc(hidden)]
    pub async fn clear_set_id_bits(&self, file: FileHandle) -> Result<(), Error> {
        if self.get_effective_credentials().keeps_privilege_bits()
            || self.get_active_version() < 6
            || !has_set_id_bit(self.get_permissions_of(Node::File(file)).await?.mode)
        {
            return Ok(());
        }
        OwnerShard::new(self, file.inode)?.change_data(DataChange::ClearSetIdBits).await.map(drop)
    }
}

/// Ends the exclusive lease on `node`, if `changes` set such a bit. Call this before and after them.
pub(crate) async fn end_lease_for_set_id(
    client: &Client,
    node: Node,
    changes: AttributeChanges,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let Ok(owner_shard) = OwnerShard::new(client, node.get_inode()) else { return Ok(()) };
    if !is_regular_file(node) || !changes.mode.is_some_and(has_set_id_bit) {
        return Ok(());
    }
    match Box::pin(end_exclusive_lease(owner_shard, deadline)).await {
        Err(error) if error == Errno::ENOENT => Ok(()),
        result => result,
    }
}

pub(super) async fn end_exclusive_lease(
    owner_shard: OwnerShard<'_>,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let mut first_generation = None;
    loop {
        let Some(data) = owner_shard.get_state().await?.data else { return Ok(()) };
        let Sharing::Exclusive(holder) = data.lease.sharing else { return Ok(()) };
        match first_generation.replace(data.lease.generation) {
            Some(generation) if generation != data.lease.generation => return Ok(()),
            Some(_) => {
                owner_shard.check_deadline(deadline)?;
                owner_shard.engine.sleep(RETRY_DELAY).await;
            }
            None => {}
        }
        if holder == owner_shard.get_holder() {
            owner_shard
                .client
                .get_data_service()?
                .return_lease(owner_shard.client, owner_shard.inode, data.lease.generation)
                .await;
        } else if query_file_use(owner_shard, FileIntent::Read, true, HolderWait::Skip, deadline)
            .await?
            .is_holder_unresponsive
        {
            // Only a writer waits for an unresponsive holder, and evicts it after the open lease term.
            query_file_use(owner_shard, FileIntent::Write, true, HolderWait::Skip, deadline)
                .await?;
        }
    }
}
