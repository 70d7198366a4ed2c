//! Bad blocks on all copies of a shard, each in another key range.

use std::ops::Range;

use varve_core::{ShardState, StoreKey};
use varve_proto::{Errno, InodeId, MetadataServerId, ShardId, ShardSet};
use varve_txn::coverage::record_mark;

use super::{DIRECTORY, SECOND};
use crate::cluster::{Cluster, PROGRESS_TIMEOUT};
use crate::disk::MemoryStore;
use crate::fault::Fault;

use crate::run::Run;

const FILES_PER_BLOCK: usize = 3;

fn find_store(cluster: &Cluster, server: MetadataServerId, shard: ShardId) -> Option<&MemoryStore> {
    let (id, _) = cluster.get_host(server)?.iterate_stores().find(|(id, _)| id.shard == shard)?;
    cluster.get_disk(server).find_store(id)
}

fn list_member_stores(cluster: &Cluster, shard: ShardId) -> Vec<Option<&MemoryStore>> {
    let host = cluster.get_host(MetadataServerId(0)).expect("server 0 is running");
    let members = &host.get_replicator().get_map().groups[shard.to_index()].members;
    members.iter().map(|member| find_store(cluster, member.server, shard)).collect()
}

impl Cluster {
    /// Makes `keys` unreadable in the store of `shard` on the running `server`.
    pub fn add_bad_block(
        &mut self,
        server: MetadataServerId,
        shard: ShardId,
        keys: Range<Vec<u8>>,
    ) {
        let host = self.get_host(server).expect("it is running");
        let (id, _) =
            host.iterate_stores().find(|(id, _)| id.shard == shard).expect("it is a member");
        let disk = &mut self.servers[server.to_index()].host.disk;
        disk.find_store_mut(id).expect("the store is current").add_bad_block(keys);
    }
}

impl Run {
    /// The blocks hold new files that the workload does not use. Returns their inodes.
    pub(super) fn add_cold_bad_blocks(&mut self, shard: ShardId) -> Vec<InodeId> {
        let file_count = self.list_targets(shard).len() * FILES_PER_BLOCK;
        let inodes = self.cluster.run_task(0, async move |client| {
            let mut inodes = Vec::new();
            for index in 0..file_count {
                let result = client.create(format!("{DIRECTORY}/{index}"), 0o644).await;
                inodes.push(result.expect("the cluster is healthy").handle.inode);
            }
            inodes
        });
        self.wait_for_equal_checkpoints(shard);
        // A snapshot is checked by reading all its files.
        self.snapshots.iter_mut().for_each(|it| it.allow_damage(&inodes));
        let encode_key = |inode| StoreKey::Inode(InodeId(inode)).encode();
        let blocks = inodes.chunks(FILES_PER_BLOCK);
        self.add_bad_blocks(
            shard,
            blocks.map(|it| encode_key(it[0].0)..encode_key(it[it.len() - 1].0 + 1)),
        );

        inodes
    }

    /// Returns whether all files were restored. Any other must fail with `EIO`.
    pub(super) fn check_cold_files(&mut self, shard: ShardId, inodes: Vec<InodeId>) -> bool {
        let is_restored = self.wait_until_repaired(shard);
        self.cluster.apply_fault(Fault::RestartClient(0));
        self.cluster.run_task(0, async move |client| {
            for (index, inode) in inodes.into_iter().enumerate() {
                match client.stat(format!("{DIRECTORY}/{index}")).await {
                    Ok(attributes) => assert_eq!(attributes.node.get_inode(), inode),
                    Err(error) => {
                        assert!(!is_restored && error.to_errno() == Errno::EIO, "{error}")
                    }
                }
            }
        });
        is_restored
    }

    /// The blocks may hold any key but the last, so that perhaps no copy can even start.
    pub(super) fn run_with_hot_bad_blocks(&mut self, shard: ShardId) {
        record_mark("hot_bad_blocks");
        self.wait_for_equal_checkpoints(shard);
        let keys =
            list_member_stores(&self.cluster, shard)[0].expect("a member has a store").list_keys();
        // Like those of RocksDB, the bounds of a block are short prefixes of keys.
        let bounds = Vec::from_iter(
            keys.iter()
                .map(|key| &key[..key.len().min(16)])
                .step_by(self.random.usize(1..=keys.len().div_ceil(4))),
        );
        self.add_bad_blocks(
            shard,
            bounds.windows(2).map(|pair| pair[0].to_vec()..pair[1].to_vec()),
        );

        let servers = self.cluster.get_all_servers();
        servers.iter().for_each(|server| self.cluster.apply_fault(Fault::KillServer(server)));
        servers.iter().for_each(|server| self.cluster.apply_fault(Fault::StartServer(server)));
        assert!(self.wait_until_repaired(shard), "the copies were not merged");
    }

    /// Copies merge only at one log point, and a damaged one may be unable to advance.
    fn wait_for_equal_checkpoints(&mut self, shard: ShardId) {
        self.cluster.wait_until_settled();
        self.cluster.check_stores();
        self.cluster.wait_until(PROGRESS_TIMEOUT, |cluster| {
            let read_position = |store: Option<&MemoryStore>| {
                Some(ShardState::read_from_store(store?).ok()?.position)
            };
            let positions =
                Vec::from_iter(list_member_stores(cluster, shard).into_iter().map(read_position));
            match positions.iter().all(|position| *position == positions[0]) {
                true => Ok(()),
                false => Err(format!("the stores of shard {shard} are at {positions:?}")),
            }
        });
    }

    /// Deals the `blocks` to the copies in turn.
    fn add_bad_blocks(&mut self, shard: ShardId, blocks: impl Iterator<Item = Range<Vec<u8>>>) {
        let mut servers = self.list_targets(shard);
        servers.retain(|&server| find_store(&self.cluster, server, shard).is_some());
        self.random.shuffle(&mut servers);
        self.cluster.environment.replica_audit.single_copy_shards = ShardSet::EMPTY;
        for (&server, keys) in servers.iter().cycle().zip(blocks) {
            self.cluster.add_bad_block(server, shard, keys);
        }
    }

    /// Returns false if a copy has lost keys, which requires that the shard had only one member.
    fn wait_until_repaired(&mut self, shard: ShardId) -> bool {
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT * 4;
        loop {
            let stores = list_member_stores(&self.cluster, shard);
            let had_one_copy =
                self.cluster.environment.replica_audit.single_copy_shards.contains(shard);

            if stores.iter().flatten().any(|store| !store.is_complete()) {
                assert!(had_one_copy, "shard {shard} lost keys that a member could read");
                return false;
            }
            if stores.len() > 1
                && stores.iter().all(|store| store.is_some_and(MemoryStore::is_intact))
            {
                return true;
            }
            // A new replica waits for a former member that may have the keys.
            let rebuild_delay = self.cluster.get_config().host_settings.replication.rebuild_delay;
            let deadline = deadline + rebuild_delay * u32::from(had_one_copy);
            assert!(self.cluster.get_time() < deadline, "shard {shard} is not repaired");
            self.cluster.run_for(SECOND / 10);
        }
    }
}
