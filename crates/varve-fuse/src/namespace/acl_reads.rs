//! Replies to the GETXATTR of an access control list.
//!
//! With `FUSE_POSIX_ACL`, each permission check discards the kernel's copy, and sends this after its
//! GETATTR unless the caller is the owner. So the request may be part of a path walk.

use std::sync::{LazyLock, Once};

use fuser::INodeNo;
use rustix::thread::{CapabilitySet, capabilities};
use varve_client::{Client, Error};
use varve_proto::{
    ACCESS_ACL_XATTR, Acl, Attributes, Errno, FileKind, Node, Permissions, Query, QueryOutput,
};

use super::Namespace;
use crate::call_stack::has_any_function;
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
    fn is_own_call(&self, caller: Caller) -> bool {
        is_own_thread(caller.thread_id) || self.find_own_walk(caller).is_some()
    }

    /// Returns the reply if it is an error that needs no server, as for an inode without a list.
    pub(crate) fn find_acl_error(
        &self,
        caller: Caller,
        number: INodeNo,
        name: &[u8],
    ) -> Option<Errno> {
        // The mount's own calls must not wait for a server. Their capability overrides this result,
        // and the kernel would give any other to its concurrent checks too.
        if self.is_own_call(caller) && *OVERRIDES_PERMISSIONS {
            return Some(Errno::EACCES);
        }
        let node = self.get_node(number);
        if self.is_open_directory(node) {
            return None;
        }
        let errno = self.client.query_cache(&Query::GetXattr { node, name: name.into() })?.err()?;
        if errno == Errno::ENODATA && node.is_directory() && name == ACCESS_ACL_XATTR {
            self.inodes.lock().record_access_acl(number, &[]);
        }
        Some(errno)
    }

    fn is_open_directory(&self, node: Node) -> bool {
        node.is_directory() && self.directory_handles.has_handle(node.get_inode())
    }

    /// Follows [`Self::find_acl_error`]. Both leave the record of the caller's walk as it is.
    pub(crate) async fn read_acl(
        &self,
        caller: Caller,
        number: INodeNo,
        name: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let client = caller.create_primary_client(&self.client);
        let node = self.get_node(number);
        let is_directory_acl = node.is_directory() && name == ACCESS_ACL_XATTR;
        let result = Box::pin(client.get_xattr_of(node, &name)).await;
        let is_regular = matches!(node, Node::File(file) if file.kind == FileKind::Regular);
        if self.is_open_directory(node) || result.is_ok() && !is_regular {
            self.discard_kernel_acls(number, !self.is_own_call(caller)).await;
        }
        match &result {
            Ok(acl) if is_directory_acl => self.inodes.lock().record_access_acl(number, acl),
            Err(Error::Errno(Errno::ENODATA)) if is_directory_acl => {
                self.inodes.lock().record_access_acl(number, &[])
            }
            Err(Error::Errno(Errno::ENOENT)) => {
                if is_directory_acl
                    && let Some(acl) = Box::pin(self.find_removed_acl(caller, number)).await?
                {
                    return if acl.is_empty() { Err(Errno::ENODATA.into()) } else { Ok(acl) };
                }
                // The GETATTR was answered from these. Without the list, the mask would be the group's.
                let last_known = self.inodes.lock().find_attributes(number);
                let had_acl = name == ACCESS_ACL_XATTR && last_known.is_some_and(|it| it.has_acl);
                return Err(if had_acl { Errno::ESTALE } else { Errno::ENODATA }.into());
            }
            _ => {}
        }
        result
    }

    /// Records the list of the directory `number` from its lease, and returns false without one. Its owner's
    /// checks read no list, and another user may inherit it as a working directory after its removal.
    pub(super) fn record_leased_acl(&self, number: INodeNo) -> bool {
        let query = Query::GetXattr { node: self.get_node(number), name: ACCESS_ACL_XATTR.into() };
        let acl = match self.client.query_cache(&query) {
            Some(Ok(QueryOutput::Bytes(acl))) => Some(acl),
            Some(Err(Errno::ENODATA)) => None,
            _ => return false,
        };
        self.inodes.lock().record_unreturned_acl(number, acl);
        true
    }

    /// Like [`Self::record_leased_acl`], but asks a server if `caller` is in a `chdir`.
    pub(super) async fn record_working_directory_acl(
        &self,
        client: &Client,
        caller: Caller,
        number: INodeNo,
        attributes: &Attributes,
    ) {
        if !self.record_leased_acl(number)
            && has_any_function(caller.thread_id, &["chdir"])
            && let Ok(acl) = Box::pin(read_access_acl(client, attributes)).await
        {
            self.inodes.lock().record_unreturned_acl(number, acl.map(|it| it.to_xattr()));
        }
    }

    /// Returns the list for a check of the removed directory `number`, which is empty for none. If the
    /// mount has never read it, the check takes effect on the name that `caller` has looked up: that is
    /// absent, or has a replacement, which must have the same owners and mode.
    async fn find_removed_acl(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<Option<Vec<u8>>, Error> {
        let last_acl = self.inodes.lock().find_access_acl(number);
        let node = self.get_node(number);
        let entry = self.with_record(caller, |record| record.find_node_entry(node).cloned());
        let (None, Some(entry)) = (&last_acl, entry) else {
            return Ok(last_acl.or_else(|| self.inodes.lock().find_unreturned_acl(number)));
        };
        let permissions = self.inodes.lock().find_attributes(number).map(|it| it.permissions);
        let client = caller.create_client(&self.client)?;
        let mut removed_node = node;
        loop {
            let replacement = client.lookup_at(entry.parent, entry.key.name.clone()).await?;
            if replacement == removed_node || !replacement.is_directory() {
                return Ok(None);
            }
            let read_acl = async {
                if Some(client.get_permissions_of(replacement).await?) != permissions {
                    return Ok(None);
                }
                client.get_xattr_of(replacement, ACCESS_ACL_XATTR).await.map(Some)
            };
            match read_acl.await {
                Err(Error::Errno(Errno::ENOENT)) => removed_node = replacement,
                Err(Error::Errno(Errno::ENODATA)) => return Ok(Some(Vec::new())),
                result => return result,
            }
        }
    }
}
