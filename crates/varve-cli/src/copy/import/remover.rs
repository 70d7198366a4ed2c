//! Removes a tree of old copies, whose directories have the modes of their sources.

use varve_client::{Client, Error};
use varve_proto::{AttributeChanges, Node};

use crate::file::remove::Remover;
use crate::tree::{Entry, Visitor};

const OWNER_BITS: u16 = 0o700;

pub(super) struct CopyRemover;

/// Lets the caller empty `directory`, if it is the owner.
pub(super) async fn grant_owner_access(client: &Client, directory: Node) -> Result<(), Error> {
    let permissions = client.get_permissions_of(directory).await?;
    if permissions.uid == client.get_effective_credentials().uid
        && permissions.mode & OWNER_BITS != OWNER_BITS
    {
        let changes =
            AttributeChanges { mode: Some(permissions.mode | OWNER_BITS), ..Default::default() };
        client.set_attributes_of(directory, changes).await?;
    }
    Ok(())
}

impl Visitor for CopyRemover {
    const VERB: &str = Remover::VERB;
    const REMOVES_DIRECTORIES: bool = true;
    type Output = ();

    fn is_changing(&self) -> bool {
        true
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        if entry.node.is_directory() {
            entry
                .update_inode(client, async |client| grant_owner_access(client, entry.node).await)
                .await?;
        }
        Remover.visit_entry(client, entry).await
    }
}
