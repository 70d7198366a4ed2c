//! The usage and the limits of users, groups and projects.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use varve_proto::{
    QUOTA_PAGE_LENGTH, Query, QueryOutput, Quota, QuotaId, QuotaLimit, QuotaQuery, ShardId,
    ShardSet,
};

use crate::{Client, Error};

/// Bound on the wait for a shard that has failed since it answered a probe.
const SHARD_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    async fn query_quotas(
        &self,
        shard: ShardId,
        query: QuotaQuery,
    ) -> Result<Vec<(QuotaId, Quota)>, Error> {
        match self.query(Query::Quota { shard, query: query.into() }).await? {
            QueryOutput::Quotas(quotas) => Ok(quotas),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Includes the shards that were added after this client started.
    pub(crate) async fn fetch_all_shards(&self) -> Result<ShardSet, Error> {
        let status = self.get_server_status(ShardId(0)).await?;
        self.get_engine().raise_shard_count(status.shard_count);
        Ok(ShardSet::from_count(self.get_shard_count()))
    }

    /// Returns the usage and the limits of `id`. It needs all shards, and omits buffered writes.
    /// Gives `EPERM` for another user, or a group that the caller is not in, except to an administrator.
    pub async fn get_quota(&self, id: QuotaId) -> Result<Quota, Error> {
        let shards = self.fetch_all_shards().await?;
        let queries = shards.iter().map(|shard| self.query_quotas(shard, QuotaQuery::Get(id)));
        let mut sum = Quota::default();
        try_join_all(queries)
            .await?
            .concat()
            .into_iter()
            .for_each(|(_, quota)| sum.add_shard(quota));
        Ok(sum)
    }

    /// Like [`Self::get_quota`], for all IDs that have usage or a limit. Requires an administrator.
    pub async fn list_quotas(&self) -> Result<BTreeMap<QuotaId, Quota>, Error> {
        let sums = parking_lot::Mutex::new(BTreeMap::<QuotaId, Quota>::new());
        let add_shard = async |shard| {
            let mut after = None;
            loop {
                let page = self.query_quotas(shard, QuotaQuery::List { after }).await?;
                let mut sums = sums.lock();
                page.iter().for_each(|(id, quota)| sums.entry(*id).or_default().add_shard(*quota));
                after = page.get(QUOTA_PAGE_LENGTH - 1).map(|(id, _)| *id);
                if after.is_none() {
                    return Ok::<_, Error>(());
                }
            }
        };
        try_join_all(self.fetch_all_shards().await?.iter().map(add_shard)).await?;
        Ok(sums.into_inner())
    }

    /// Sets the limits of `id` that are not `None`. 0 removes one. Requires an administrator.
    /// All shards that are up enforce them when it returns, and the others once they reach a peer.
    pub async fn set_quota(
        &self,
        id: QuotaId,
        byte_limit: Option<u64>,
        inode_limit: Option<u64>,
    ) -> Result<(), Error> {
        let statuses = self.get_cluster_status().await;
        let shards = ShardSet::from_iter(statuses.iter().flatten().map(|status| status.shard));
        let first_shard = shards.get_first().unwrap_or_default();
        let brief_client = self.with_timeout(SHARD_TIMEOUT);
        // The time orders this change after one that only an unreachable shard has.
        let mut version = self
            .get_data_service()
            .map_or(1, |it| it.engine.get_driver().get_wall_time().0.max(1) as u64);
        let mut is_repetition = false;
        loop {
            let create_limit = |value| QuotaLimit { version, value };
            let limits = [byte_limit, inode_limit].map(|value| value.map(create_limit));
            let [byte_limit, inode_limit] = limits.map(Option::unwrap_or_default);
            let query = QuotaQuery::SetLimits { id, byte_limit, inode_limit };
            let mut answers = match self.query_quotas(first_shard, query.clone()).await {
                Err(error) if is_repetition => {
                    return Err(self.convert_late_error(first_shard, error));
                }
                result => result?,
            };
            is_repetition = true;
            let other_shards = shards - first_shard.into();
            let queries =
                other_shards.iter().map(|it| brief_client.query_quotas(it, query.clone()));
            answers.extend(join_all(queries).await.into_iter().flatten().flatten());
            let mut known = Quota::default();
            answers.into_iter().for_each(|(_, quota)| known.add_shard(quota));
            let known_limits = limits.into_iter().zip([known.byte_limit, known.inode_limit]);
            let later_limits =
                known_limits.filter(|(own, known)| own.is_some_and(|it| it < *known));
            match later_limits.map(|(_, known)| known.version).max() {
                Some(known_version) if known_version < u64::MAX => version = known_version + 1,
                Some(_) => return Err(varve_proto::Errno::ERANGE.into()),
                None => return Ok(()),
            }
        }
    }
}
