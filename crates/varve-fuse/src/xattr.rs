//! Extended attributes.

use fuser::XattrFlags;
use varve_client::{Client, Error};
use varve_proto::{
    AttributeChanges, CapabilitySet, Errno, Node, XattrChange, is_acl_xattr, is_field_xattr,
};

use crate::caller::Caller;
use crate::errno::report_stale_inode;

/// A directory's default layout. It is not listed, so that archivers do not copy it.
const DEFAULT_STRIPE_COUNT_NAME: &[u8] = b"user.varve.default_stripe_count";
/// The count of this mount's cross-server changes, on any directory. It is not listed either.
const CROSS_SERVER_COUNT_NAME: &[u8] = b"user.varve.cross_server_count";
/// The kernel reads this before writes. The mount is `nosuid`, so it could have no effect.
const CAPABILITY_NAME: &[u8] = b"security.capability";
/// SELinux labels a FUSE mount as a whole, and ignores this attribute. `ls -l` walks to each file once more to
/// read it, unless it is unsupported.
const SELINUX_LABEL_NAME: &[u8] = b"security.selinux";
/// Includes other file systems' access control lists, which `ls` and `cp` ask for.
const SYSTEM_PREFIX: &[u8] = b"system.";

fn is_unsupported(client: &Client, name: &[u8]) -> bool {
    let is_applied_acl = is_acl_xattr(name) && client.get_config().has_kernel_acls;
    name == SELINUX_LABEL_NAME
        || (name.starts_with(SYSTEM_PREFIX) && !is_field_xattr(name) && !is_applied_acl)
}

pub(crate) fn convert_xattr_change(value: &[u8], flags: XattrFlags) -> XattrChange {
    if flags.contains(XattrFlags::XATTR_CREATE) {
        XattrChange::Create(value.into())
    } else if flags.contains(XattrFlags::XATTR_REPLACE) {
        XattrChange::Replace(value.into())
    } else {
        XattrChange::Set(value.into())
    }
}

/// The attribute always exists, and its removal restores single directories.
fn parse_stripe_count(change: &XattrChange) -> Result<i16, Errno> {
    match change {
        XattrChange::Set(value) | XattrChange::Replace(value) => {
            let text = str::from_utf8(value).map_err(|_| Errno::EINVAL)?;
            text.trim().parse().map_err(|_| Errno::EINVAL)
        }
        XattrChange::Create(_) => Err(Errno::EEXIST),
        XattrChange::Remove => Ok(1),
    }
}

pub(crate) async fn get_xattr(
    client: &Client,
    caller: Caller,
    node: Node,
    name: &[u8],
) -> Result<Vec<u8>, Error> {
    match name {
        CAPABILITY_NAME => Err(Errno::ENODATA.into()),
        name if is_unsupported(client, name) => Err(Errno::EOPNOTSUPP.into()),
        DEFAULT_STRIPE_COUNT_NAME if node.is_directory() => {
            let attributes = caller.create_primary_client(client).get_attributes_of(node).await;
            attributes.map(|attributes| attributes.default_stripe_count.to_string().into())
        }
        CROSS_SERVER_COUNT_NAME if node.is_directory() && client.get_shard_count() > 1 => {
            Ok(client.get_counters().cross_server_change_count.to_string().into())
        }
        // Only `user.` attributes depend on the mode. The kernel always checks `trusted.` ones.
        name if !name.starts_with(b"user.") => {
            let client = caller.create_capable_client(client, CapabilitySet::SYS_ADMIN);
            client.get_xattr_of(node, name).await
        }
        name => caller.create_client(client)?.get_xattr_of(node, name).await,
    }
}

pub(crate) async fn list_xattrs(
    client: &Client,
    caller: Caller,
    node: Node,
) -> Result<Vec<u8>, Error> {
    let capable_client = caller.create_capable_client(client, CapabilitySet::SYS_ADMIN);
    let mut names = capable_client.list_xattrs_of(node).await?;
    // The caller's capabilities cost a read of `/proc`, and can only shorten the list.
    if !names.is_empty() {
        let client = client.with_credentials(caller.read_primary_credentials()?);
        names = client.list_xattrs_of(node).await?;
    }
    // `get_xattr` never returns the first. An archiver must neither copy nor remove the others.
    let unlisted_names =
        [CAPABILITY_NAME, varve_proto::COPY_COUNT_XATTR, varve_proto::STRIPE_COUNT_XATTR];
    names
        .retain(|name| !unlisted_names.contains(&name.as_slice()) && !is_unsupported(client, name));
    Ok(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect())
}

pub(crate) async fn change_xattr(
    client: &Client,
    caller: Caller,
    node: Node,
    name: Vec<u8>,
    change: XattrChange,
) -> Result<(), Error> {
    let client = caller.create_client(client)?;
    let result = match name.as_slice() {
        CAPABILITY_NAME | CROSS_SERVER_COUNT_NAME => Err(Errno::EOPNOTSUPP.into()),
        name if is_unsupported(&client, name) => Err(Errno::EOPNOTSUPP.into()),
        DEFAULT_STRIPE_COUNT_NAME if !node.is_directory() => Err(Errno::ENOTDIR.into()),
        DEFAULT_STRIPE_COUNT_NAME => {
            let default_stripe_count = Some(parse_stripe_count(&change)?);
            let changes = AttributeChanges { default_stripe_count, ..Default::default() };
            client.set_attributes_of(node, changes).await
        }
        name => client.change_xattr_of(node, name, change).await,
    };
    result.map(drop).map_err(report_stale_inode)
}
