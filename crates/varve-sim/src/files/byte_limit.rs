//! What a run with a byte limit adds: calls that give `EDQUOT`, and checks that the limit holds and no allowance leaks.

use std::time::Duration;

use varve_proto::{
    Acl, AclEntry, AclTag, DEFAULT_ACL_XATTR, Errno, Node, QuotaId, STRIPE_UNIT_BYTES, XattrChange,
};

use super::FileRun;
use crate::fault::Fault;
use crate::random::RandomExt;

const OWNER: QuotaId = QuotaId::User(0);
/// Exceeds the time for which the allowance of a dead client counts.
const ALLOWANCE_TIMEOUT: Duration = Duration::from_secs(30);

impl FileRun {
    pub(super) fn draw_byte_limit(&mut self) {
        let limit = self.random.draw_log_uniform(1000, 8 * STRIPE_UNIT_BYTES);
        self.history.byte_limit.set(Some(limit));
        self.cluster.run_task(0, async move |client| {
            let client = client.with_timeout(None);
            client.set_quota(OWNER, Some(limit), None).await.expect("the cluster is healthy");
        });
    }

    /// Makes each new file inherit an access control list.
    pub(super) fn set_default_acl(&mut self) {
        use AclTag::*;
        let tags = [Owner, User(1001), OwningGroup, Mask, Other];
        let acl =
            Acl::new(&tags.map(|tag| AclEntry { tag, access: 0o7 })).expect("tags are in order");
        self.cluster.run_task(0, async move |client| {
            let (client, root) = (client.with_timeout(None), Node::Directory(client.get_root()));
            let change = XattrChange::Set(acl.to_xattr());
            let result = client.change_xattr_of(root, DEFAULT_ACL_XATTR, change).await;
            result.expect("the cluster is healthy");
        });
    }

    /// Compares the shards' present counters with the limit, if no fault of the run permits an excess.
    pub(super) fn check_usage(&self) {
        let Some(limit) = self.history.byte_limit.get().filter(|_| self.has_strict_quota) else {
            return;
        };
        let shards = self.cluster.get_all_shards();
        let shards = shards.iter().filter_map(|id| self.cluster.get_state_machine(id));
        let quotas = shards.flat_map(|shard| shard.list_limited_quotas());
        let used_bytes: i128 = quotas.map(|(_, quota)| quota.usage.bytes).sum();
        assert!(used_bytes <= limit.into(), "the usage {used_bytes} exceeds the limit {limit}");
    }

    /// Call after all files were reclaimed. One file must get the whole limit, and no byte more.
    pub(super) fn check_byte_limit(&mut self) {
        let Some(limit) = self.history.byte_limit.get() else { return };
        self.run_for(ALLOWANCE_TIMEOUT);
        self.cluster.apply_fault(Fault::RestartClient(0));
        self.cluster.run_task(0, async move |client| {
            let client = client.with_timeout(None);
            let file = client.create_and_open("/last-file", 0o666).await.expect("no inode limit");
            file.write_at(0, b"x").await.expect("the limit exceeds 1 byte");
            assert_eq!(file.write_at(limit, b"x").await, Err(Errno::EDQUOT.into()));
            file.write_at(limit - 1, b"x").await.expect("no other file counts");
            file.close().await.expect("the write had its allowance");
        });
    }
}
