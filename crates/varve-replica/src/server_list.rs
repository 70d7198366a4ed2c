//! Brings the servers, failure domains and active version that the driver knows of into the map.

use varve_proto::MetadataServerId;

use crate::ClusterMap;
use crate::map::MapChange;

pub(crate) struct ServerList {
    /// One element per server.
    failure_domains: Vec<Option<String>>,
    /// The map has had this server's own domain since its start. A later change is an operator's.
    is_own_domain_applied: bool,
    pub(crate) active_version: u32,
}

impl ServerList {
    pub(crate) fn new(server_count: usize) -> Self {
        Self {
            failure_domains: vec![None; server_count],
            is_own_domain_applied: false,
            active_version: 0,
        }
    }

    pub(crate) fn set_failure_domains(&mut self, failure_domains: Vec<Option<String>>) {
        self.failure_domains = failure_domains;
    }

    /// Any server adds what the map lacks, but renames only its own domain. Servers with different
    /// cluster files thus never undo each other's changes.
    pub(crate) fn plan_change(
        &mut self,
        map: &ClusterMap,
        server: MetadataServerId,
    ) -> Option<MapChange> {
        if map.is_extended_by(&self.failure_domains) {
            return Some(MapChange::Extension { failure_domains: self.failure_domains.clone() });
        } else if self.active_version > map.active_version {
            return Some(MapChange::ActiveVersion(self.active_version));
        }
        let name = self.failure_domains.get(server.to_index())?.as_ref()?;
        self.is_own_domain_applied |=
            map.sequence > 0 && map.failure_domains[server.to_index()].as_ref() == Some(name);
        (map.sequence > 0 && !self.is_own_domain_applied).then(|| MapChange::FailureDomain {
            version: map.policy_version + 1,
            servers: server.into(),
            name: name.clone(),
        })
    }
}
