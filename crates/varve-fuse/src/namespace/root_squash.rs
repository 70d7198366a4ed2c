//! Refuses squashed root at the GETATTR of a permission check. The kernel does not know of root squash.

use fuser::INodeNo;
use varve_client::{Client, Error};
use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, Attributes, FileHandle, FileKind, Node,
};

use super::acl_reads::read_access_acl;
use crate::call_stack::{CallClassifier, KernelCall, is_in_function};
use crate::caller::Caller;
use crate::system_call::SystemCall;

/// Returns the most that a call can need of `node`, if the kernel uses that without a request.
fn find_special_access(node: Node) -> Option<u16> {
    match node {
        Node::File(FileHandle { kind: FileKind::Fifo, .. }) => Some(ACCESS_READ | ACCESS_WRITE),
        Node::File(FileHandle { kind: FileKind::Socket, .. }) => Some(ACCESS_WRITE),
        _ => None,
    }
}

pub(crate) fn is_squashed_root(client: &Client, caller: Caller) -> bool {
    caller.uid == 0 && client.has_root_squash()
}

/// Gives `EACCES` if `caller` is known to wait in a check of `attributes` that the kernel would
/// pass and the servers would not. `client` acts as `caller`. The kernel shows the inode as one of `numbers`.
pub(crate) async fn check_squashed_root(
    classifier: &(dyn CallClassifier + 'static),
    client: &Client,
    caller: Caller,
    (numbers, attributes): ([INodeNo; 2], &Attributes),
) -> Result<(), Error> {
    let Attributes { node, permissions, .. } = *attributes;
    if !is_squashed_root(client, caller) {
        return Ok(());
    }
    let acl = Box::pin(read_access_acl(client, attributes)).await?;
    let check_access = |access| {
        permissions
            .check_access(acl.as_ref(), &client.get_effective_credentials(), access)
            .map_err(Error::from)
    };
    if check_access(ACCESS_READ | ACCESS_WRITE | ACCESS_EXECUTE).is_ok() {
        return Ok(());
    }
    if node.is_directory() {
        match classifier.wait_for_call(caller.thread_id).await {
            // A refusal of the next lookup could cost its dentry.
            KernelCall::WalkPermissionCheck => return check_access(ACCESS_EXECUTE),
            KernelCall::PermissionCheck => {}
            // The directory may be any component of the call's path.
            KernelCall::Hidden => {
                let Some(call) = SystemCall::read_call(caller.thread_id).await else {
                    return Ok(());
                };
                let access = call.find_kernel_checked_access(node);
                if let Some(access) = access.filter(|it| check_access(it | ACCESS_EXECUTE).is_err())
                    && let Some(target) = call.find_path_target(numbers).await
                {
                    return check_access(
                        access | if target.is_searched { ACCESS_EXECUTE } else { 0 },
                    );
                }
                return Ok(());
            }
            _ => return Ok(()),
        }
    }
    let call = SystemCall::read_call(caller.thread_id).await;
    let special_access = find_special_access(node);
    let access = match (call.and_then(|it| it.find_kernel_checked_access(node)), special_access) {
        (Some(access), _) => access,
        // The call opens or connects, with flags that are unknown, as with `io_uring`.
        (None, Some(access))
            if classifier.wait_for_call(caller.thread_id).await.is_permission_check() =>
        {
            access
        }
        _ => return Ok(()),
    };
    let result = check_access(access);
    // An overlay writes to its own copy, for which it reads its lower layer.
    if result.is_err()
        && access & ACCESS_WRITE != 0
        && special_access.is_none()
        && is_in_function(caller.thread_id, "ovl_").await
    {
        return check_access(access & !ACCESS_WRITE | ACCESS_READ);
    }
    result
}
