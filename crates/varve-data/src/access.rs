//! Applies the access list to the store.

use std::io;

use varve_net::AccessEnforcer;
use varve_proto::{AccessList, Holdings};

use crate::connection::Service;

impl AccessEnforcer for Service {
    async fn apply_list(&self, list: &AccessList) -> io::Result<()> {
        let clients = Vec::from_iter(list.evicted_clients.keys().copied());
        tokio::task::block_in_place(|| self.store.evict_clients(&clients));
        Ok(())
    }

    async fn list_holdings(&self) -> io::Result<Holdings> {
        Ok(Holdings::default())
    }

    async fn find_active_version(&self) -> io::Result<Option<u32>> {
        Ok(None)
    }
}
