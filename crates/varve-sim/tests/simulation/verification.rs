//! A shard gives up an intact copy only after the remaining ones have been verified and repaired.

use varve_core::StoreKey;
use varve_proto::{InodeId, MetadataServerId, ShardId};
use varve_replica::{GroupEntry, ReplicationRequest, ServerState};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::support::{SECOND, Script};

const SHARD: ShardId = ShardId(0);

/// A file on `SHARD` whose inode is in all stores, and which no scrub reads.
struct Scenario {
    cluster: Cluster,
    inode: InodeId,
}

impl Scenario {
    fn new(replica_count: usize) -> Self {
        let mut config = ClusterConfig { replica_count, ..ClusterConfig::new(6, 1) };
        config.host_settings.min_scrub_pause = 3600 * SECOND;
        let mut cluster = Cluster::start_cluster(config);
        cluster.wait_until_replicated();
        cluster.create_directory("/directory", &[SHARD.0]);
        let inode = cluster.run_task(0, async |client| {
            client.create("/directory/file", 0o644).await.unwrap().handle.inode
        });
        cluster.wait_until_settled();
        cluster.check_stores();
        cluster.run_for(SECOND);
        Self { cluster, inode }
    }

    fn get_entry(&self) -> GroupEntry {
        self.cluster.get_map().groups[SHARD.to_index()].clone()
    }

    fn damage_inode(&mut self, server: MetadataServerId) {
        let [start, end] = [0, 1].map(|it| StoreKey::Inode(InodeId(self.inode.0 + it)).encode());
        self.cluster.add_bad_block(server, SHARD, start..end);
    }

    fn submit_request(&mut self, request: ReplicationRequest) {
        self.cluster.submit_request(self.get_entry().leader, request).unwrap();
    }

    /// Checks that the shard ends with `expected_count` stores, which are all intact.
    fn check_stores(&mut self, expected_count: usize) {
        self.cluster.run_for(40 * SECOND);
        let cluster = &self.cluster;
        let results = cluster.get_all_servers().iter().filter_map(|server| {
            let mut stores = cluster.get_host(server)?.iterate_stores();
            let (id, _) = stores.find(|(id, _)| id.shard == SHARD)?;
            Some(cluster.get_disk(server).find_store(id)?.is_intact())
        });
        assert_eq!(Vec::from_iter(results), vec![true; expected_count], "{:?}", self.get_entry());
        assert_eq!(self.get_entry().members.len(), expected_count);
        let result = self.cluster.run_task(1, async |client| client.stat("/directory/file").await);
        assert_eq!(result.unwrap().node.get_inode(), self.inode);
    }
}

#[test]
fn lower_replica_count_repairs_unread_damage_first() {
    for replica_count in [1, 2] {
        for intact_index in 0..3 {
            let mut scenario = Scenario::new(3);
            let mut servers = scenario.get_entry().targets;
            servers.remove(intact_index);
            servers.into_iter().for_each(|server| scenario.damage_inode(server));
            scenario.submit_request(ReplicationRequest::SetReplicaCount(replica_count));
            scenario.check_stores(replica_count);
        }
    }
}

#[test]
fn lower_replica_count_waits_for_intact_copies_that_are_down() {
    let mut scenario = Scenario::new(3);
    let servers = scenario.get_entry().targets;
    scenario.damage_inode(servers[0]);
    servers[1..].iter().for_each(|&it| scenario.cluster.apply_fault(Fault::KillServer(it)));
    scenario.submit_request(ReplicationRequest::SetReplicaCount(1));
    scenario.cluster.run_for(5 * SECOND);
    assert_eq!(scenario.get_entry().members.len(), 1);
    servers[1..].iter().for_each(|&it| scenario.cluster.apply_fault(Fault::StartServer(it)));
    scenario.check_stores(1);
}

#[test]
fn drain_of_the_only_intact_copy_repairs_the_others_first() {
    for replica_count in [2, 3] {
        for intact_index in 0..replica_count {
            let mut scenario = Scenario::new(replica_count);
            let mut servers = scenario.get_entry().targets;
            let server = servers.remove(intact_index);
            servers.into_iter().for_each(|server| scenario.damage_inode(server));
            scenario
                .submit_request(ReplicationRequest::SetServerState(server, ServerState::Draining));
            scenario.check_stores(replica_count);
            assert!(!scenario.get_entry().involves_server(server));
        }
    }
}

#[test]
fn drain_finishes_although_a_key_is_damaged_on_all_copies() {
    let mut scenario = Scenario::new(3);
    let servers = scenario.get_entry().targets;
    servers.iter().for_each(|&server| scenario.damage_inode(server));
    scenario.submit_request(ReplicationRequest::SetServerState(servers[2], ServerState::Draining));
    scenario.cluster.run_for(40 * SECOND);
    assert!(!scenario.get_entry().involves_server(servers[2]), "{:?}", scenario.get_entry());
}
