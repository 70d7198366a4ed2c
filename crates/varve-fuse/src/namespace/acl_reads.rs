//! Replies to the GETXATTR of an access control list.
//!
//! With `FUSE_POSIX_ACL`, each permission check discards the kernel's copy, and sends this after its
//! GETATTR unless the caller is the owner. So the request may be part of a path walk.

use std::sync::LazyLock;

use fuser::INodeNo;
use rustix::thread::{CapabilitySet, capabilities};
use varve_client::Error;
use varve_proto::{ACCESS_ACL_XATTR, Errno, Query};

use super::Namespace;
use crate::caller::Caller;
use crate::own_thread::is_own_thread;

static OVERRIDES_PERMISSIONS: LazyLock<bool> = LazyLock::new(|| {
    capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::DAC_OVERRIDE))
});

impl Namespace {
    /// Leaves the record of the caller's walk as it is.
    pub(crate) async fn read_acl(
        &self,
        caller: Caller,
        number: INodeNo,
        name: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        // The mount's own calls must not wait for a server. Their capability overrides this result,
        // and the kernel would give any other to its concurrent checks too.
        let is_own_call = is_own_thread(caller.thread_id) || self.find_own_walk(caller).is_some();
        if is_own_call && *OVERRIDES_PERMISSIONS {
            return Err(Errno::EACCES.into());
        }
        let query = Query::GetXattr { node: self.get_node(number), name: name.clone() };
        if let Some(Err(errno)) = self.client.query_cache(&query) {
            return Err(errno.into());
        }
        let client = caller.create_primary_client(&self.client);
        match Box::pin(client.get_xattr_of(self.get_node(number), &name)).await {
            Err(error) if error == Errno::ENOENT => {
                // The GETATTR was answered from these. Without the list, the mask would be the group's.
                let last_known = self.inodes.lock().find_attributes(number);
                let had_acl = name == ACCESS_ACL_XATTR && last_known.is_some_and(|it| it.has_acl);
                Err(if had_acl { Errno::ESTALE } else { Errno::ENODATA }.into())
            }
            result => result,
        }
    }
}
