//! Servers that stay slow during the random faults of a run with replicas.
//!
//! One or two servers stall repeatedly, and in half of the runs others take that role every few
//! seconds. The workload is stretched, so that shards and copies move while the other faults strike.

use std::time::Duration;

use fastrand::Rng;
use varve_proto::MetadataServerId;

use crate::cluster::Cluster;
use crate::fault::Fault;
use crate::random::RandomExt;
use crate::server::Stalls;
use crate::time::SimulatedTime;

pub(super) struct SlowServers {
    random: Rng,
    servers: Vec<MetadataServerId>,
    rotation_interval: Option<Duration>,
    rotation_time: SimulatedTime,
}

impl SlowServers {
    pub(super) fn new(mut random: Rng) -> Self {
        let rotation_interval = (random.bool())
            .then(|| random.draw_duration(Duration::from_secs(1), Duration::from_secs(12)));
        Self { random, servers: Vec::new(), rotation_interval, rotation_time: SimulatedTime(0) }
    }

    /// Chooses other slow servers if that is due.
    pub(super) fn rotate_stalls(&mut self, cluster: &mut Cluster) {
        let now = cluster.get_time();
        if now < self.rotation_time {
            return;
        }
        self.end_stalls(cluster);
        self.rotation_time = self.rotation_interval.map_or(SimulatedTime::NEVER, |it| now + it);
        for _ in 0..self.random.draw_from(&[1, 1, 2]) {
            let id = MetadataServerId(self.random.u8(..cluster.get_config().server_count as u8));
            let (duration, period) =
                self.random.draw_from(&[(30, 100), (30, 100), (10, 200), (100, 1000), (80, 200)]);
            let stalls =
                Stalls { is_random: self.random.bool(), ..Stalls::from_millis(duration, period) };
            cluster.apply_fault(Fault::SetStalls(id, Some(stalls)));
            self.servers.push(id);
        }
    }

    /// The next [`Self::rotate_stalls`] starts them again.
    pub(super) fn end_stalls(&mut self, cluster: &mut Cluster) {
        self.rotation_time = SimulatedTime(0);
        self.servers.drain(..).for_each(|id| cluster.apply_fault(Fault::SetStalls(id, None)));
    }
}
