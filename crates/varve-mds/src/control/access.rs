//! Applies the access list to the shards, and lists what clients hold on them.

use std::io;
use std::time::Duration;

use varve_net::AccessEnforcer;
use varve_proto::{AccessList, Holdings};

use super::Control;

/// A shard that has just started has to read the inodes that have writers.
const MAX_LISTING_ATTEMPT_COUNT: usize = 20;
const LOAD_DELAY: Duration = Duration::from_millis(10);

impl AccessEnforcer for Control {
    async fn apply_list(&self, list: &AccessList) -> io::Result<()> {
        let list = list.clone();
        self.call_host(move |host| host.merge_access_list(&list))
            .await
            .map_err(io::Error::other)?;
        // A shard handles its calls in order, so the report follows the evictions.
        self.get_report().await.map(drop).map_err(io::Error::other)
    }

    async fn list_holdings(&self) -> io::Result<Holdings> {
        let mut holdings = Holdings::default();
        for shard in self.list_shards().await.map_err(io::Error::other)?.0 {
            for attempt_count in 1.. {
                let result = shard.call_server(|server| server.list_holdings()).await;
                // A shard that has moved is listed by its next leader.
                let Ok((shard_holdings, is_complete)) = result else { break };
                if is_complete || attempt_count == MAX_LISTING_ATTEMPT_COUNT {
                    holdings.add_holdings(shard_holdings);
                    break;
                }
                tokio::time::sleep(LOAD_DELAY).await;
            }
        }
        Ok(holdings)
    }

    async fn find_active_version(&self) -> io::Result<Option<u32>> {
        let read_map = |host: &mut varve_host::Host| {
            let map = host.get_replicator().get_map();
            map.is_active().then_some(map.active_version)
        };
        let mut versions =
            Vec::from_iter(self.call_host(read_map).await.map_err(io::Error::other)?);
        for shard in self.list_shards().await.map_err(io::Error::other)?.0 {
            versions.extend(shard.call_server(|server| server.get_active_version()).await);
        }
        Ok(versions.into_iter().min())
    }
}
