//! Runs with replicas whose disks have bad blocks or no space, and whose copies are slow.
//!
//! Each adds one of these faults to phase 1.
//!
//! | Fault | Required |
//! |---|---|
//! | Bad blocks on every copy, whose repair meets the random faults | All files return, unless the shard was down to one copy. No file is reported absent |
//! | Bad blocks on every copy that may keep each from starting, and a restart of all servers | The copies merge |
//! | An empty disk under continuous changes and checkpoints | Its copies finish |
//! | A full disk on any member, sometimes with a restart of all servers | Growth gives `ENOSPC`, and removal succeeds |
//! | A flipped bit in an update log | The server starts and catches up |
//! | A shard that fails on one leader after another | It serves again, and no copy is marked |

mod bad_blocks;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use varve_check::linearizability::{CheckOptions, check_history};
use varve_log::Storage;
use varve_proto::{Errno, LayoutRequest, MetadataServerId, MetadataServerSet, ShardId};
use varve_replica::{GroupId, ReplicaRole};
use varve_txn::coverage::record_mark;

use super::{Run, RunReport};
use crate::cluster::PROGRESS_TIMEOUT;
use crate::config::ClusterConfig;
use crate::disk::{Disk, DiskSpace};
use crate::fault::Fault;
use crate::injector::Injector;
use crate::narrowing::narrow_history;
use crate::random::RandomExt;
use crate::scheduler::trace;

/// Seeds from this one on add one of these faults to the random ones.
pub const FIRST_STORAGE_SEED: u64 = 1_500_000_000_000;

/// A directory outside the workload's, on the shard that a run damages.
const DIRECTORY: &str = "/storage";
const SECOND: Duration = Duration::from_secs(1);

pub(super) fn draw_storage_settings(config: &mut ClusterConfig, random: &mut Rng) {
    let settings = &mut config.host_settings;
    settings.copy_bytes_per_second = random.draw_from(&[4000, 32 << 20]);
    settings.scrub_bytes_per_second = random.draw_from(&[20_000, 4 << 20]);
    // A damaged follower may be unable to replay, and then needs the tables to keep up.
    settings.ships_tables = true;
    settings.min_scrub_pause = random.draw_from(&[SECOND / 10, SECOND * 3]);
    settings.replication.retained_bytes = random.draw_from(&[0, 10_000, 1 << 30]);
    // A third of the runs without a retained log have an archived one.
    settings.archived_bytes = if settings.copy_write_bytes == 1000 { 1 << 30 } else { 0 };
}

impl Run {
    pub(super) fn run_storage_scenario(mut self) -> RunReport {
        let shard = ShardId(self.random.u8(..self.cluster.get_all_shards().len() as u8));
        let layout = LayoutRequest::Servers(shard.into());
        let result =
            self.cluster.run_task(0, async move |it| it.mkdir(DIRECTORY, 0o755, layout).await);
        result.expect("the cluster is healthy");
        let damaged_inodes = self.random.draw_one_in(3).then(|| self.add_cold_bad_blocks(shard));
        let mut injector = Injector::new(self.random.fork(), &mut self.cluster);
        self.run_workload(&mut injector);
        injector.repair_faults(&mut self.cluster, MetadataServerSet::EMPTY);
        self.run_late_operations(PROGRESS_TIMEOUT);
        let mut is_readable = true;
        if let Some(inodes) = damaged_inodes {
            is_readable = self.check_cold_files(shard, inodes);
        } else {
            self.cluster.wait_until_replicated();
            let server = self.random.draw_from(&self.list_targets(shard));
            trace!(
                self.cluster.environment.scheduler,
                "phase: fault of shard {shard} on server {server}"
            );
            match self.random.u32(..5) {
                0 => self.run_with_hot_bad_blocks(shard),
                1 => self.run_copy_under_load(server),
                2 => self.run_with_full_member(shard, server),
                3 => self.run_with_damaged_log(server),
                _ => self.run_with_failing_shard(shard),
            }
        }
        if is_readable {
            self.run_with_all_servers();
            self.check_snapshots();
            self.cluster.check_stores();
        }
        let options =
            CheckOptions { allows_full_disk: injector.can_fill_disks(), ..CheckOptions::default() };
        let mut history = self.recorder.get_history();
        narrow_history(&mut history, self.cluster.get_audit().iterate_successes());
        let report = check_history(&history, &options).unwrap_or_else(|error| panic!("{error}"));
        RunReport {
            digest: self.cluster.get_digest(),
            operation_count: report.operation_count,
            transaction_count: self.cluster.get_audit().iterate_transactions().count(),
            simulated_time: Duration::from_nanos(self.cluster.get_time().0),
        }
    }

    fn list_targets(&self, shard: ShardId) -> Vec<MetadataServerId> {
        let host = self.cluster.get_host(MetadataServerId(0)).expect("server 0 is running");
        host.get_replicator().get_map().groups[shard.to_index()].targets.clone()
    }

    /// The copies to an empty disk must succeed at once, although changes and checkpoints never pause.
    fn run_copy_under_load(&mut self, server: MetadataServerId) {
        self.cluster.apply_fault(Fault::KillServer(server));
        let disk = Disk::format_disk(server, self.cluster.get_config(), Default::default());
        self.cluster.replace_disk(server, disk);
        self.cluster.apply_fault(Fault::StartServer(server));
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT * 2;
        let mut copies = BTreeMap::new();
        while !self.has_all_replicas(server) {
            let stores = self.cluster.get_host(server).expect("it is running").iterate_stores();
            for (store, _) in stores.filter(|(store, _)| store.generation.0 != 0) {
                let first_copy = *copies.entry(store.shard).or_insert(store);
                assert_eq!(store, first_copy, "the log did not continue the first copy");
            }
            assert!(
                self.cluster.get_time() < deadline,
                "the copies to server {server} do not finish"
            );
            self.tasks.retain(|task| !task.is_finished());
            if self.tasks.len() < 2 {
                self.start_operation(PROGRESS_TIMEOUT * 2);
            }
            for server in self.cluster.get_all_servers().iter() {
                self.cluster.apply_fault(Fault::RequestCheckpoint(server));
            }
            self.cluster.run_for(SECOND / 20);
        }
    }

    fn has_all_replicas(&self, server: MetadataServerId) -> bool {
        let status =
            self.cluster.get_host(server).expect("it is running").get_replicator().get_status();
        let mut shards = self.cluster.get_all_shards().iter();
        shards.all(|shard| {
            let replica = status.replicas.iter().find(|it| it.group == GroupId(shard.0.into()));
            !self.list_targets(shard).contains(&server)
                || replica.is_some_and(|it| {
                    matches!(it.role, ReplicaRole::Leader | ReplicaRole::Follower)
                })
        })
    }

    /// The shard refuses growth and accepts removals, whichever member is full.
    fn run_with_full_member(&mut self, shard: ShardId, server: MetadataServerId) {
        // Earlier faults may have filled a disk.
        self.cluster.run_for(SECOND);
        assert_eq!(self.change_file("old", true), Ok(()));
        self.cluster.apply_fault(Fault::SetDiskSpace(server, DiskSpace::BelowReserve));
        if self.random.bool() {
            self.restart_servers(self.cluster.get_all_servers());
        }
        self.cluster.run_for(SECOND * 5);
        self.cluster.wait_until_replicated();
        let result = self.change_file("refused", true);
        // The copy may have moved to a server with space.
        if self.list_targets(shard).contains(&server) {
            record_mark("member_disk_full");
            assert_eq!(result, Err(Errno::ENOSPC));
        }
        assert_eq!(self.change_file("old", false), Ok(()));
        self.cluster.apply_fault(Fault::SetDiskSpace(server, DiskSpace::Ample));
        self.cluster.run_for(SECOND);
        assert_eq!(self.change_file("new", true), Ok(()));
    }

    /// Creates or removes the file `name` in `DIRECTORY`.
    fn change_file(&mut self, name: &str, is_creation: bool) -> Result<(), Errno> {
        let path = format!("{DIRECTORY}/{name}");
        // An old session may have expired.
        self.cluster.apply_fault(Fault::RestartClient(0));
        let result = self.cluster.run_task(0, async move |client| match is_creation {
            true => client.create(&path, 0o644).await.map(drop),
            false => client.unlink(&path).await.map(drop),
        });
        result.map_err(|error| error.to_errno())
    }

    /// One bit of the update log flips, and the server must still start.
    fn run_with_damaged_log(&mut self, server: MetadataServerId) {
        self.start_late_operations();
        self.cluster.run_for(self.random.draw_duration(SECOND / 1000, SECOND / 10));
        self.cluster.apply_fault(Fault::KillServer(server));
        let log = &self.cluster.get_disk(server).log;
        let mut names = log.list_files().expect("listing cannot fail");
        names.retain(|name| name.starts_with("segment"));
        let name = &names[self.random.usize(..names.len())];
        let flip_bit = |bytes: &mut Vec<u8>| {
            let offset = self.random.usize(..=bytes.len());
            bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1);
        };
        log.damage_file(name, flip_bit).expect("the file was listed");
        self.cluster.apply_fault(Fault::StartServer(server));
    }

    /// The shard fails on one leader after another. No copy may be given up for that.
    fn run_with_failing_shard(&mut self, shard: ShardId) {
        self.start_late_operations();
        for _ in 0..self.random.u32(1..6) {
            self.cluster
                .run_until(PROGRESS_TIMEOUT, |cluster| cluster.find_leader(shard).is_some());
            let leader = self.cluster.find_leader(shard).expect("the shard gets a leader again");
            self.cluster.apply_fault(Fault::FailShard(leader, shard));
            self.cluster.run_for(self.random.draw_duration(SECOND / 100, SECOND * 2));
            let host = self.cluster.get_host(leader).expect("the failure stops no server");
            let replicas = host.get_replicator().get_status().replicas;
            assert!(replicas.iter().all(|it| it.role != ReplicaRole::Damaged), "{replicas:?}");
        }
    }
}
