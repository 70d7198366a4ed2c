//! What surrounds the machines: the scheduler, the network and the observers of their output.

use varve_proto::{ServerId, ServerSet};

use crate::audit::LogAudit;
use crate::config::ClusterConfig;
use crate::description::{decode_log_batch, describe_frame, describe_records};
use crate::network::{Network, Packet, SocketId};
use crate::scheduler::{Machine, Scheduler, trace};

pub(crate) struct Environment {
    pub(crate) config: ClusterConfig,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) audit: LogAudit,
    /// Servers whose process has stopped by itself since this set was last taken.
    pub(crate) exited_servers: ServerSet,
    /// The count of log writes started, and the server of the last. Faults follow this activity.
    pub(crate) last_log_write: (u64, ServerId),
}

impl Environment {
    pub(crate) fn new(config: ClusterConfig) -> Self {
        Self {
            scheduler: Scheduler::new(config.seed, config.is_tracing),
            network: Network::new(
                config.server_count,
                config.get_client_count(),
                config.network_latency,
            ),
            audit: LogAudit::default(),
            exited_servers: ServerSet::EMPTY,
            last_log_write: Default::default(),
            config,
        }
    }

    pub(crate) fn send_frame(&mut self, socket: SocketId, frame: Vec<u8>) {
        self.scheduler.update_digest(&frame);
        self.network.send_packet(socket, Packet::Frame(frame), &mut self.scheduler);
    }

    pub(crate) fn observe_log_write(&mut self, server: ServerId, batch: &[u8]) {
        self.last_log_write = (self.last_log_write.0 + 1, server);
        self.scheduler.update_digest(batch);
        if self.scheduler.is_tracing {
            for (shard, records) in decode_log_batch(batch) {
                for record in describe_records(records) {
                    trace!(self.scheduler, "server {server} writes for shard {shard}: {record}");
                }
            }
        }
    }

    pub(crate) fn observe_durable_batch(&mut self, batch: &[u8]) {
        for (shard, records) in decode_log_batch(batch) {
            self.observe_durable_records(shard, records);
        }
    }

    pub(crate) fn observe_durable_records(&mut self, server: ServerId, records: &[u8]) {
        if self.config.is_auditing {
            self.audit.observe_records(server, records);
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
