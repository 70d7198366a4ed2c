//! One seeded run: a workload under random faults, then two phases of recovery, then the checks.
//!
//! The seed selects 2 to 64 servers (most often 3 to 5), 2 to 4 clients, latencies, clock rates and
//! settings. Settings include timeouts close to one round trip, frames of one message, 256-byte log
//! segments, a checkpoint every 100 bytes and a cache that keeps one generation. Seeds with a window of
//! 4 transactions per peer also limit recovery to 8 messages per tick.
//!
//! 1. Up to 16 concurrent callers run 64 to 400 operations on a few names, under faults. Each run
//!    enables its own subset of the faults and favors its own kinds of operation. Faults follow log
//!    writes and Paxos acceptances, so they hit work in progress.
//! 2. Up to three servers stay dead, and all else is repaired.
//! 3. All servers return. In a quarter of the runs, all then lose power at once.
//!
//! | Component | Faults |
//! |---|---|
//! | Server | `kill -9`; power loss on one, several or all, which loses or tears unsynced writes; power loss during the start; pauses |
//! | Disk | Slow; full; a failed fsync that leaves its pages cached; an old copy; a newly formatted one |
//! | Network | Slow links; heavy-tailed latency; broken connections that each end notices at its own time; partitions in one or both directions |
//! | Clock | Rates 4.8% apart; wall-clock jumps of up to a year |
//! | Client | Pauses; death with calls in flight; requests submitted again by other clients |
//!
//! | When | Check |
//! |---|---|
//! | Each durable log record | A transaction has one record and one outcome in all logs. Its coordinator logged it first or had reserved its ID, and a commit follows every prepare. A request ID commits once. |
//! | Each acknowledged change | Every client's cache is read at that instant, and any hit goes into the history |
//! | During phase 1 | fsck of a consistent cut. No server stops, except after a failed fsync. |
//! | Phase 2 | The only locks are those of transactions that the recovery rules cannot decide: within 2 s if one death was the only server fault, and within 5 s otherwise. Directories on live servers can be read and changed, and a new job runs. |
//! | Phase 3 | Every call gets a final result. No lock, unsettled transaction, waiting task or running request remains. |
//! | End | The history is linearizable, with a final read of the whole tree. fsck finds nothing. In one run of 8, a server must refuse an old or empty disk. One seed in 32 runs twice, with identical traffic and logs. |
//!
//! Seeds with late votes add a fault that makes orphans: a server with a slow disk reaches only some
//! others, and then fails together with some of those. Without replicas, their clients have no caches.

mod administration;
mod replicated;
mod slow_servers;
mod storage;

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_check::history::Recorder;
use varve_check::linearizability::{CheckOptions, check_history};
use varve_check::workload::{GeneratorOptions, Workload, read_initial_state};
use varve_proto::{LayoutRequest, MetadataServerId, MetadataServerSet, Name, QuotaId};
use varve_txn::coverage::record_mark;

pub use self::administration::FIRST_ADMINISTRATION_SEED;
use self::slow_servers::SlowServers;
pub use self::storage::FIRST_STORAGE_SEED;
use crate::cache_audit::{AuditedClient, CacheAudit};
use crate::cluster::{Cluster, PROGRESS_TIMEOUT, Task};
use crate::config::ClusterConfig;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::files::{FIRST_FILE_SEED, run_file_seed};
use crate::injector::Injector;
use crate::narrowing::narrow_history;
use crate::online_fsck::OnlineFsck;
use crate::probe::{Probe, use_live_directories};
use crate::random::RandomExt;
use crate::scheduler::trace;
use crate::snapshot_load::{SNAPSHOT_SEED_OFFSET, SnapshotLoad};

/// Seeds from this one on have late votes without replicas.
pub const FIRST_LATE_VOTE_SEED: u64 = 500_000_000_000;
/// Seeds from this one on have clusters with replicas.
pub const FIRST_REPLICATED_SEED: u64 = 1_000_000_000_000;
/// Seeds from this one on have three replicas, and leaders that fail with records that others hold.
pub const FIRST_ORPHAN_SEED: u64 = 1_050_000_000_000;
const ORPHAN_SEED_COUNT: u64 = 50_000_000_000;
/// These seeds have replicas and servers that stay slow. The odd ones also have the faults of
/// [`FIRST_ORPHAN_SEED`].
pub const SLOW_SERVER_SEEDS: std::ops::Range<u64> = 1_020_000_000_000..1_030_000_000_000;

/// The seeds at these offsets from 0 and from [`FIRST_REPLICATED_SEED`] have quotas, project IDs and
/// immutable inodes.
pub const QUOTA_SEED_OFFSETS: std::ops::Range<u64> = 100_000_000_000..SNAPSHOT_SEED_OFFSET;
/// This part of [`QUOTA_SEED_OFFSETS`] also has access control lists and umasks.
pub const QUOTA_AND_ACL_SEED_OFFSETS: std::ops::Range<u64> = 110_000_000_000..120_000_000_000;
/// The seeds at these offsets have access control lists and umasks.
pub const ACL_SEED_OFFSETS: std::ops::Range<u64> = 90_000_000_000..QUOTA_SEED_OFFSETS.start;
/// The seeds at these offsets create and link files from `O_TMPFILE`, unless they take snapshots: those
/// would wait for the files' writer.
pub const TEMPORARY_FILE_SEED_OFFSETS: std::ops::Range<u64> = 40_000_000_000..50_000_000_000;

/// Callers start beyond the concurrency after this long without progress, up to twice as many, so
/// that work goes on while most of them wait for a faulty server.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);

/// The promised bound on locks after the death of one server.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The same after any faults, during which ballots may have backed off.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Concurrent calls that start as the dead servers return.
const LATE_OPERATION_COUNT: usize = 8;

/// What a run that passed has covered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RunReport {
    pub digest: u64,
    pub operation_count: usize,
    pub transaction_count: usize,
    pub simulated_time: Duration,
}

struct Run {
    random: Rng,
    cluster: Cluster,
    recorder: Recorder,
    workload: Rc<Workload<AuditedClient>>,
    cache_audit: Rc<CacheAudit>,
    /// Without directories if the workload uses the root itself, where they would interfere.
    probe: Probe,
    tasks: Vec<Task<bool>>,
    fsck: Option<OnlineFsck>,
    snapshots: Option<SnapshotLoad>,
    /// A workload has run with faults that can fill a disk.
    allows_full_disk: bool,
    has_quotas: bool,
    slow_servers: Option<SlowServers>,
}

fn is_orphan_seed(seed: u64) -> bool {
    let first_seeds = [FIRST_ORPHAN_SEED, FIRST_ORPHAN_SEED + SNAPSHOT_SEED_OFFSET];
    first_seeds.iter().any(|&first| (first..first + ORPHAN_SEED_COUNT).contains(&seed))
        || (SLOW_SERVER_SEEDS.contains(&seed) && seed % 2 == 1)
}

/// Runs `seed`, and panics on any violation.
pub fn run_seed(seed: u64, is_tracing: bool) -> RunReport {
    if seed >= FIRST_FILE_SEED {
        return run_file_seed(seed, is_tracing);
    }
    let mut run = Run::start_run(seed, is_tracing);
    if seed >= FIRST_STORAGE_SEED {
        return run.run_storage_scenario();
    }
    if seed >= FIRST_ADMINISTRATION_SEED {
        run.run_administration();
        let operation_count = run.finish_workload();
        return run.create_report(operation_count);
    }
    let mut injector = Injector::new(run.random.fork(), &mut run.cluster);
    if is_orphan_seed(seed) || run.cluster.get_config().forces_late_votes && run.random.bool() {
        injector.favor_lost_appends();
    }

    let backup_server = run.draw_server();
    let backup = run.cluster.get_disk(backup_server).copy_disk();

    run.run_workload(&mut injector);
    let is_replicated = seed >= FIRST_REPLICATED_SEED;
    if is_replicated {
        run.run_replicated_phases(&mut injector, backup_server, backup.copy_disk());
    } else {
        run.run_with_dead_servers(&mut injector);
    }
    let operation_count = run.finish_workload();
    if !is_replicated && run.random.draw_one_in(8) {
        run.check_old_disk(backup_server, backup);
    }
    run.create_report(operation_count)
}

impl Run {
    fn start_run(seed: u64, is_tracing: bool) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut config = ClusterConfig { is_tracing, ..ClusterConfig::draw_config(&mut random) };
        config.select_format(seed);
        if seed >= FIRST_REPLICATED_SEED {
            config.draw_replication(&mut random);
        } else if seed >= FIRST_LATE_VOTE_SEED {
            config.force_late_votes();
        }
        if seed >= FIRST_STORAGE_SEED {
            storage::draw_storage_settings(&mut config, &mut random);
        } else if seed >= FIRST_ADMINISTRATION_SEED {
            administration::draw_first_servers(&mut config, &mut random);
        } else if is_orphan_seed(seed) {
            config.replica_count = 3;
        }
        if SLOW_SERVER_SEEDS.contains(&seed) {
            config.host_settings.replication.min_probed_request_rate = 0;
        }
        if is_tracing {
            println!("{config:#?}");
        }
        let mut cluster = Cluster::start_cluster(config);
        let has_quotas = QUOTA_SEED_OFFSETS.contains(&(seed % SNAPSHOT_SEED_OFFSET));
        let has_acls = [ACL_SEED_OFFSETS, QUOTA_AND_ACL_SEED_OFFSETS]
            .iter()
            .any(|offsets| offsets.contains(&(seed % SNAPSHOT_SEED_OFFSET)));
        let mut options = GeneratorOptions {
            has_acls,
            has_inode_fields: has_quotas,
            has_temporary_files: TEMPORARY_FILE_SEED_OFFSETS
                .contains(&(seed % (2 * SNAPSHOT_SEED_OFFSET))),
            name_count: random.draw_from(&[2, 3, 4, 6]),
            directory_count: random.draw_from(&[3, 6, 12]),
            favored_kind_count: random.draw_from(&[0, 1, 2, 3]),
            ..GeneratorOptions::default()
        };
        if !random.draw_one_in(8) {
            options.large_name_count = 0;
        }
        if random.bool() && !has_acls {
            // Root alone: more operations succeed.
            options.users.truncate(1);
        }
        let has_snapshots = seed / SNAPSHOT_SEED_OFFSET % 2 == 1;
        let base_name = Name::new("base").ok().filter(|_| {
            seed >= FIRST_STORAGE_SEED
                || has_snapshots
                || has_quotas
                || has_acls
                || !random.draw_one_in(4)
        });
        let workload_seed = random.u64(..);
        let (recorder, workload, probe) = cluster.run_task(0, async move |client| {
            let initial_state = read_initial_state(&client).await.expect("the cluster is healthy");
            let recorder = Recorder::new(initial_state, || 0);
            let mut probe = Probe::default();
            if base_name.is_some() {
                probe = Probe::create_directories(&client).await.expect("the cluster is healthy");
            }
            let client = AuditedClient { client, audit: Rc::default() };
            let workload = Workload::create_directories(
                &client,
                recorder.clone(),
                base_name,
                options,
                workload_seed,
            )
            .await;
            (recorder, Rc::new(workload.expect("the cluster is healthy")), probe)
        });
        for id in [QuotaId::User(1001), QuotaId::Group(1002), QuotaId::Project(1)]
            .into_iter()
            .filter(|_| has_quotas)
        {
            let [byte_limit, inode_limit] =
                [(); 2].map(|()| Some(random.draw_from(&[0, 2, 6, 500])));
            let set_quota = async move |client: varve_client::Client| {
                client.set_quota(id, byte_limit, inode_limit).await
            };
            cluster.run_task(0, set_quota).expect("the cluster is healthy");
        }
        cluster.environment.audit.recorder = Some(recorder.clone());
        let cache_audit = Rc::default();
        let snapshots = has_snapshots.then(|| {
            SnapshotLoad::new(random.fork(), recorder.clone(), probe.get_directory_count())
        });
        let slow_servers =
            SLOW_SERVER_SEEDS.contains(&seed).then(|| SlowServers::new(random.fork()));
        Self {
            slow_servers,
            random,
            cluster,
            recorder,
            workload,
            cache_audit,
            probe,
            tasks: Vec::new(),
            fsck: None,
            snapshots,
            allows_full_disk: false,
            has_quotas,
        }
    }

    /// Checks the history and the stores, and returns the count of checked operations.
    fn finish_workload(&mut self) -> usize {
        self.slow_servers.iter_mut().for_each(|it| it.end_stalls(&mut self.cluster));
        self.run_with_all_servers();
        self.check_snapshots();

        let options = CheckOptions {
            allows_full_disk: self.allows_full_disk,
            allows_full_quota: self.has_quotas,
            ..CheckOptions::default()
        };
        let mut history = self.recorder.get_history();
        narrow_history(&mut history, self.cluster.get_audit().iterate_successes());
        let report = check_history(&history, &options).unwrap_or_else(|error| panic!("{error}"));
        self.cluster.check_stores();
        self.snapshots.take().into_iter().for_each(|it| it.delete_snapshots(&mut self.cluster));
        report.operation_count
    }

    fn check_snapshots(&mut self) {
        let Some(snapshots) = &mut self.snapshots else { return };
        snapshots.check_snapshots(&mut self.cluster);
    }

    fn create_report(&self, operation_count: usize) -> RunReport {
        RunReport {
            digest: self.cluster.get_digest(),
            operation_count,
            transaction_count: self.cluster.get_audit().iterate_transactions().count(),
            simulated_time: Duration::from_nanos(self.cluster.get_time().0),
        }
    }

    fn draw_server(&mut self) -> MetadataServerId {
        MetadataServerId(self.random.u8(..self.cluster.get_config().server_count as u8))
    }

    fn start_operation(&mut self, timeout: Duration) {
        let index = self.random.u32(..self.cluster.get_config().get_client_count() as u32) as usize;
        let (workload, audit) = (self.workload.clone(), self.cache_audit.clone());
        self.tasks.push(self.cluster.spawn_task(index, async move |client| {
            workload
                .run_operation(&AuditedClient { client: client.with_timeout(timeout), audit })
                .await
        }));
    }

    fn advance_fsck(&mut self) {
        let server = self.draw_server();
        if let Some(fsck) = self.fsck.take_if(|fsck| {
            fsck.advance_cluster_snapshot(&mut self.cluster, server.to_unreplicated_shard())
        }) {
            fsck.end_cluster_snapshot(&mut self.cluster);
        } else if self.fsck.is_none()
            && !self.cluster.get_config().may_have_replicas()
            && self.random.draw_one_in(200)
        {
            self.fsck = OnlineFsck::begin_cluster_snapshot(&mut self.cluster, self.random.u64(..));
        }
    }

    /// Returns as soon as the last operation has started, so that the next phase interrupts some.
    fn run_workload(&mut self, injector: &mut Injector) {
        self.allows_full_disk |= injector.can_fill_disks();
        let concurrency = self.random.draw_from(&[2, 4, 6, 8]);
        let mut remaining_count = self.random.draw_log_uniform(64, 400);
        let mut start_time = self.cluster.get_time();
        let mut stall_time = start_time;
        while remaining_count > 0 {
            let now = self.cluster.get_time();
            self.tasks.retain(|task| !task.is_finished());
            let limit = if now >= stall_time { concurrency * 2 } else { concurrency };
            if now >= start_time && self.tasks.len() < limit {
                let timeout = Duration::from_millis(self.random.draw_from(&[30, 500, 3000, 3000]));
                self.start_operation(timeout);
                self.advance_fsck();
                self.snapshots.iter_mut().for_each(|it| it.advance_load(&mut self.cluster));
                remaining_count -= 1;
                stall_time = now + STALL_TIMEOUT;
                if self.random.draw_one_in(150) {
                    // Lets leases run out.
                    start_time =
                        now + self.random.draw_duration(STALL_TIMEOUT, Duration::from_millis(1500));
                } else if let Some(slow_servers) = &mut self.slow_servers {
                    slow_servers.rotate_stalls(&mut self.cluster);
                    if self.random.draw_one_in(concurrency as u32) {
                        start_time =
                            now + self.random.draw_duration(STALL_TIMEOUT, STALL_TIMEOUT * 8);
                    }
                }
                continue;
            }
            let wake_times = [start_time, stall_time].into_iter().filter(|time| *time > now);
            self.cluster.run_event(
                wake_times.fold(injector.get_next_time(), Ord::min).min(now + STALL_TIMEOUT),
            );
            self.cache_audit.read_caches(&self.cluster, &self.recorder);
            injector.inject_faults(&mut self.cluster);
        }
        if let Some(fsck) = self.fsck.take() {
            fsck.end_cluster_snapshot(&mut self.cluster);
        }
        let config = self.cluster.get_config();
        let max_delay = (config.disk_latency + config.network_latency) * 8;
        let delay = self.random.draw_duration(max_delay / 8, max_delay);
        self.cluster.run_for(delay);
    }

    /// Some servers stay dead, and all else is healthy. The live ones must unlock and serve.
    fn run_with_dead_servers(&mut self, injector: &mut Injector) {
        let dead_count = self.random.draw_from(&[0, 1, 1, 2, 3]);
        let dead_servers: MetadataServerSet = (0..dead_count).map(|_| self.draw_server()).collect();
        trace!(self.cluster.environment.scheduler, "phase: servers {dead_servers:?} stay dead");
        for id in dead_servers.iter() {
            self.cluster
                .apply_fault(self.random.draw_from(&[Fault::KillServer(id), Fault::CutPower(id)]));
        }
        injector.repair_faults(&mut self.cluster, dead_servers);
        if dead_servers.is_empty() {
            return;
        }
        let (live_servers, death_time) =
            (self.cluster.get_all_servers() - dead_servers, self.cluster.get_time());
        self.cluster.wait_until_connected(live_servers.to_unreplicated_shards());
        // Until then, new transactions may involve the dead servers.
        self.cluster.wait_until_down(dead_servers.to_unreplicated_shards());
        let is_unlocked = self
            .cluster
            .wait_until_unlocked(live_servers.to_unreplicated_shards(), RECOVERY_TIMEOUT)
            == 0;
        let (delay, is_only_fault) = (
            self.cluster.get_time() - death_time,
            dead_servers.len() == 1 && !injector.has_disturbed_servers(),
        );
        assert!(
            !is_only_fault || delay < UNLOCK_TIMEOUT,
            "keys were locked for {delay:?} after one death"
        );
        if !is_unlocked {
            record_mark("undecidable_without_dead_servers");
            assert!(
                !is_only_fault || live_servers.len() < 2,
                "the death of server {dead_servers:?} alone has left keys locked"
            );
        }
        // A new process, because an old connection or session may be lost unnoticed.
        self.cluster.apply_fault(Fault::RestartClient(0));
        let (probe, recorder) = (self.probe.clone(), self.recorder.clone());
        self.cluster.run_task(0, async move |client| {
            if let Err(error) = probe.run_job(&client, live_servers.to_unreplicated_shards()).await
            {
                panic!("a job on servers {live_servers:?} failed: {error}");
            }
            if is_unlocked {
                use_live_directories(&client, &recorder, live_servers.to_unreplicated_shards())
                    .await;
            }
        });
    }

    /// These calls retry for longer than any wait, so only a final result ends them.
    fn start_late_operations(&mut self) {
        for _ in 0..LATE_OPERATION_COUNT {
            self.start_operation(PROGRESS_TIMEOUT * 2);
        }
    }

    /// Starts calls. They, and all earlier ones, must end within `timeout`.
    fn run_late_operations(&mut self, timeout: Duration) {
        self.start_late_operations();
        let has_finished =
            self.cluster.run_until(timeout, |_| self.tasks.iter().all(Task::is_finished));
        assert!(has_finished, "a call has not ended after {timeout:?} without a new fault");
    }

    fn restart_servers(&mut self, servers: MetadataServerSet) {
        servers.iter().for_each(|id| self.cluster.apply_fault(Fault::CutPower(id)));
        servers.iter().for_each(|id| self.cluster.apply_fault(Fault::StartServer(id)));
    }

    /// All servers return. Every call must end, and every transaction must settle.
    fn run_with_all_servers(&mut self) {
        trace!(self.cluster.environment.scheduler, "phase: all servers return");
        let servers = self.cluster.get_all_servers();
        servers.iter().for_each(|id| self.cluster.apply_fault(Fault::StartServer(id)));
        self.run_late_operations(PROGRESS_TIMEOUT);
        if self.random.draw_one_in(4) {
            // Whatever was acknowledged must be on the disks.
            self.restart_servers(servers);
        }
        self.cluster.wait_until_settled();
        let workload = self.workload.clone();
        let result = self.cluster.run_task(0, async move |client| {
            workload.finish_run(&AuditedClient { client, audit: Rc::default() }).await
        });
        result.unwrap_or_else(|error| panic!("in a healthy cluster, {error}"));
        self.cluster.wait_until_settled();
    }

    /// A server must refuse an old copy of its disk, and a newly formatted one.
    fn check_old_disk(&mut self, id: MetadataServerId, backup: Disk) {
        trace!(self.cluster.environment.scheduler, "phase: server {id} gets an old disk");
        let layout = LayoutRequest::Servers(id.to_unreplicated_shard().into());
        // A change that is resent in a session that has timed out must get `Expired`.
        self.cluster.apply_fault(Fault::RestartClient(0));
        let result = self
            .cluster
            .run_task(0, async move |client| client.mkdir("/newer", 0o755, layout).await);
        result.expect("the cluster is healthy");
        let config = self.cluster.get_config().clone();
        self.cluster.run_for(config.settings.report_interval * 2);
        let disk = if self.random.bool() {
            backup
        } else {
            Disk::format_disk(id, &config, Default::default())
        };
        self.cluster.check_disk_refusal(id, disk);
        self.cluster.wait_until_settled();
    }
}
