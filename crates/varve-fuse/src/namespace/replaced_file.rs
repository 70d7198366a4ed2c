//! A SETATTR whose inode another node has replaced since the caller's lookup.

use varve_client::{Client, Error, OpenOptions};
use varve_proto::{Errno, Node};

use super::Namespace;
use crate::caller::Caller;
use crate::errno::report_stale_inode;

fn is_missing<T>(result: &Result<T, Error>) -> bool {
    result.as_ref().is_err_and(|error| *error == Errno::ENOENT)
}

impl Namespace {
    /// Runs `change` of `node`, which the kernel has permitted. If `node` has no link, `ESTALE` makes
    /// the kernel repeat the call on the replacement, but only once. If that has no link either, the
    /// change still succeeds, as on a local file system.
    pub(crate) async fn change_found_inode<F: Future<Output = Result<(), Error>>>(
        &self,
        caller: Caller,
        client: &Client,
        node: Node,
        change: impl Fn() -> F,
    ) -> Result<(), Error> {
        let stale_entry = self.with_record(caller, |record| record.stale_change.take());
        let mut result = change().await;
        if !is_missing(&result) {
            return result.map_err(report_stale_inode);
        }
        let entry = self.with_record(caller, |record| record.find_node_entry(node).cloned());
        let entry = entry.ok_or(Errno::ESTALE)?;
        let Some((_, stale_node)) = stale_entry.filter(|(key, _)| *key == entry.key) else {
            self.with_record(caller, |record| record.stale_change = Some((entry.key, node)));
            return Err(Errno::ESTALE.into());
        };
        // A call on a descriptor finds the same inode again. The kernel does not know of root squash.
        if stale_node == node || client.get_effective_credentials().uid != caller.uid {
            return Err(Errno::ESTALE.into());
        }
        // A file without links can be truncated only while it is open.
        let (options, link_time) = (OpenOptions::WRITE, Some(entry.link_time));
        if let Node::File(file) = node
            && let Ok(_open_file) =
                Box::pin(client.open_linked_file(file, options, link_time)).await
        {
            result = Box::pin(change()).await;
        }
        // The change then takes effect at the end of the inode, where no call can observe it.
        if is_missing(&result) && is_missing(&Box::pin(client.get_permissions_of(node)).await) {
            return Ok(());
        }
        result.map_err(report_stale_inode)
    }
}
