//! Replies to the GETXATTR of an access control list.
//!
//! With `FUSE_POSIX_ACL`, each permission check discards the kernel's copy, and sends this after its
//! GETATTR unless the caller is the owner. So the request may be part of a path walk.

use std::sync::{LazyLock, Once};

use fuser::INodeNo;
use rustix::thread::{CapabilitySet, capabilities};
use varve_client::{Client, Error};
use varve_proto::{ACCESS_ACL_XATTR, Acl, Attributes, Errno, Permissions, Query};

use super::Namespace;
use crate::caller::Caller;
use crate::own_thread::is_own_thread;

static OVERRIDES_PERMISSIONS: LazyLock<bool> = LazyLock::new(|| {
    capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::DAC_OVERRIDE))
});

/// A directory's `attributes` may be from a read of its permissions alone, so its list is always read.
pub(super) async fn read_access_acl(
    client: &Client,
    attributes: &Attributes,
) -> Result<Option<Acl>, Error> {
    if !attributes.has_acl && !attributes.node.is_directory() {
        return Ok(None);
    }
    match client.get_xattr_of(attributes.node, ACCESS_ACL_XATTR).await {
        Err(Error::Errno(Errno::ENODATA | Errno::ENOENT)) => Ok(None),
        result => Ok(Acl::from_xattr(&result?)?),
    }
}

/// Returns whether the kernel would ignore a list that applies to the user `uid`.
pub(super) fn may_ignore_acl(client: &Client, uid: u32, permissions: Permissions) -> bool {
    !client.get_config().has_kernel_acls && ![0, permissions.uid].contains(&uid)
}

/// Precedes the reply to a GETATTR. A kernel that ignores lists would decide some calls from the mode alone.
pub(super) async fn refuse_unapplied_acl(
    client: &Client,
    attributes: &Attributes,
) -> Result<(), Error> {
    if !may_ignore_acl(client, client.get_credentials().uid, attributes.permissions) {
        return Ok(());
    }
    Box::pin(read_access_acl(client, attributes))
        .await?
        .map_or(Ok(()), |_| Err(create_acl_refusal()))
}

pub(crate) fn create_acl_refusal() -> Error {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(
            "refusing inodes that have an ACL, because the cluster file has `acls = false`"
        )
    });
    Errno::EACCES.into()
}

impl Namespace {
    /// Returns the reply if it is an error that needs no server, as for an inode without a list.
    pub(crate) fn find_acl_error(
        &self,
        caller: Caller,
        number: INodeNo,
        name: &[u8],
    ) -> Option<Errno> {
        // The mount's own calls must not wait for a server. Their capability overrides this result,
        // and the kernel would give any other to its concurrent checks too.
        let is_own_call = is_own_thread(caller.thread_id) || self.find_own_walk(caller).is_some();
        if is_own_call && *OVERRIDES_PERMISSIONS {
            return Some(Errno::EACCES);
        }
        let query = Query::GetXattr { node: self.get_node(number), name: name.into() };
        self.client.query_cache(&query)?.err()
    }

    /// Follows [`Self::find_acl_error`]. Both leave the record of the caller's walk as it is.
    pub(crate) async fn read_acl(
        &self,
        caller: Caller,
        number: INodeNo,
        name: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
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
