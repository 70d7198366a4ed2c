//! Orders a change on one node before the next use of other nodes' kernel sizes and pages.
//!
//! The changing call waits for those nodes' [refreshes](super::foreign_change), which may run during
//! their own such waits.

use varve_client::Error;
use varve_proto::InodeId;

use super::cached_file::CachedFile;

impl CachedFile {
    /// Waits until the other nodes that have the file open have this node's earlier changes.
    pub(crate) async fn publish_change(&self) -> Result<(), Error> {
        let _change = self.begin_locked_request(true);
        self.context.client.publish_change(InodeId(self.number.0)).await
    }

    /// Precedes the read of the attributes for a truncation's reply. The result must be kept until
    /// `record_new_size`, because the kernel replaces even a later size with the one in that reply.
    /// Its holder must wait for no lease.
    pub(crate) async fn lock_truncation_reply(&self) -> impl Drop {
        self.size_order.lock().await
    }
}
