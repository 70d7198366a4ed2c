//! Refuses squashed root at the GETATTR of a permission check. The kernel does not know of root squash.

use varve_client::Client;
use varve_proto::{ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, Attributes, Errno};

use super::Namespace;
use crate::call_stack::{KernelCall, is_in_function};
use crate::caller::Caller;
use crate::system_call::SystemCall;

impl Namespace {
    /// Gives `EACCES` if `caller` is known to wait in a check of `attributes` that the kernel would
    /// pass and the servers would not. `client` acts as `caller`.
    pub(super) async fn check_squashed_root(
        &self,
        client: &Client,
        caller: Caller,
        attributes: &Attributes,
    ) -> Result<(), Errno> {
        let Attributes { node, permissions, .. } = *attributes;
        let check_access =
            |access| permissions.check_access(&client.get_effective_credentials(), access);
        if caller.uid != 0 || check_access(ACCESS_READ | ACCESS_WRITE | ACCESS_EXECUTE).is_ok() {
            return Ok(());
        }
        if node.is_directory() {
            match self.classifier.wait_for_call(caller.thread_id).await {
                // A refusal of the next lookup could cost its dentry.
                KernelCall::WalkPermissionCheck => return check_access(ACCESS_EXECUTE),
                KernelCall::PermissionCheck => {}
                // The directory may be any component of the call's path.
                _ => return Ok(()),
            }
        }
        let call = SystemCall::read_call(caller.thread_id).await;
        let access = call.and_then(|call| call.find_kernel_checked_access(node));
        let result = access.map_or(Ok(()), check_access);
        // An overlay needs only to read its lower layer, whatever its caller asks for.
        if result.is_err() && is_in_function(caller.thread_id, "ovl_").await {
            return Ok(());
        }
        result
    }
}
