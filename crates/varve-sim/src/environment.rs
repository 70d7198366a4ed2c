//! What surrounds the machines: the scheduler, the network and the observers of their output.

use varve_core::LogRecord;
use varve_host::{Host, Leadership, LogPrefix, LogReplay};
use varve_proto::codec::decode_next;
use varve_proto::{MetadataServerId, MetadataServerSet, ShardId};

use crate::audit::LogAudit;
use crate::config::ClusterConfig;
use crate::description::{decode_log_batch, describe_frame, describe_records};
use crate::disk::MemoryStore;
use crate::network::{Network, Packet, SocketId};
use crate::replica_audit::ReplicaAudit;
use crate::scheduler::{Machine, Scheduler, trace};

pub(crate) struct Environment {
    pub(crate) config: ClusterConfig,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) audit: LogAudit,
    pub(crate) replica_audit: ReplicaAudit,
    /// Servers whose process has stopped by itself since this set was last taken.
    pub(crate) exited_servers: MetadataServerSet,
    /// The count of log writes started, and the server of the last. Faults follow this activity.
    pub(crate) last_log_write: (u64, MetadataServerId),
}

impl Environment {
    pub(crate) fn new(config: ClusterConfig) -> Self {
        Self {
            scheduler: Scheduler::new(config.seed, config.is_tracing),
            network: Network::new(&config),
            audit: LogAudit::default(),
            replica_audit: ReplicaAudit::default(),
            exited_servers: MetadataServerSet::EMPTY,
            last_log_write: Default::default(),
            config,
        }
    }

    pub(crate) fn send_frame(&mut self, socket: SocketId, frame: Vec<u8>) {
        self.scheduler.update_digest(&frame);
        self.network.send_packet(socket, Packet::Frame(frame), &mut self.scheduler);
    }

    pub(crate) fn observe_log_write(&mut self, server: MetadataServerId, batch: &[u8]) {
        self.last_log_write = (self.last_log_write.0 + 1, server);
        self.scheduler.update_digest(batch);
        if self.scheduler.is_tracing {
            for (LogPrefix { shard, .. }, records) in decode_log_batch(batch) {
                for record in describe_records(records) {
                    trace!(self.scheduler, "server {server} writes for shard {shard}: {record}");
                }
            }
        }
    }

    pub(crate) fn observe_durable_batch(&mut self, batch: &[u8]) {
        for (start, records) in decode_log_batch(batch) {
            self.observe_durable_records(start.shard, records);
            if self.config.may_have_replicas() {
                self.replica_audit.record_synced_batch(start, records);
            }
        }
    }

    /// With replicas, records on one disk are not durable yet: see [`Self::observe_replicas`].
    fn observe_durable_records(&mut self, server: ShardId, records: &[u8]) {
        if self.config.is_auditing && !self.config.may_have_replicas() {
            self.audit.observe_records(server, records);
        }
    }

    pub(crate) fn observe_replay(
        &mut self,
        leadership: Leadership,
        store: &MemoryStore,
        replay: &LogReplay,
    ) {
        if self.config.may_have_replicas() {
            return self.replica_audit.check_replay(leadership.epoch, store, replay);
        }
        for records in &replay.batches {
            self.observe_durable_records(leadership.shard, records);
        }
        self.audit.observe_start(leadership.shard);
    }

    /// Call before the shards of `host` learn of new durable positions.
    pub(crate) fn observe_replicas(&mut self, server: MetadataServerId, host: &Host) {
        let last_acceptor = self.audit.last_acceptor.take();
        // While a shard gets its first map, its log becomes durable without a leader.
        let map = host.get_replicator().get_map();
        let own_shard = Some(server.to_unreplicated_shard()).filter(|shard| {
            map.groups.get(shard.to_index()).is_none_or(|entry| entry.epoch.0 == 0)
        });
        let shards = host.iterate_leaderships().map(|it| it.shard).chain(own_shard);
        let mut audit_records = |shard, mut records: &[u8]| {
            while self.config.is_auditing && !records.is_empty() {
                let start = records;
                if let LogRecord::Started { .. } = decode_next(&mut records).expect("it is valid") {
                    self.audit.observe_start(shard);
                }
                self.audit.observe_records(shard, &start[..start.len() - records.len()]);
            }
        };
        for shard in shards.filter(|_| self.config.may_have_replicas()) {
            audit_records(shard, self.replica_audit.take_new_records(shard, host));
        }
        for prefix in host.iterate_delivered_prefixes() {
            audit_records(prefix.shard, self.replica_audit.take_delivered_records(prefix));
        }
        // The audit names a shard, but faults apply to its server.
        self.audit.last_acceptor = self.audit.last_acceptor.and(Some(server)).or(last_acceptor);
    }

    pub(crate) fn observe_checkpoint(&mut self, shard: ShardId, store: &MemoryStore) {
        if self.config.may_have_replicas() && store.is_complete() {
            self.replica_audit.check_checkpoint(shard, store);
        }
    }

    /// Prints a packet as it is received.
    pub(crate) fn trace_packet(&self, source: Machine, destination: Machine, packet: &Packet) {
        if self.scheduler.is_tracing {
            let lines = match packet {
                Packet::Frame(frame) => describe_frame(source, destination, frame),
                packet => vec![format!("{packet:?}")],
            };
            for line in lines {
                trace!(self.scheduler, "{source} -> {destination}: {line}");
            }
        }
    }
}
