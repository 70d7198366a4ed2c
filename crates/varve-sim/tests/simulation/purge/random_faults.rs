//! Repeated purges beside uses, steps of clocks and crashes, checked against the true time of each use.

use std::collections::BTreeMap;

use super::clocks::SIXTY_DAYS;
use super::*;

const SERVER_COUNT: u8 = 3;
const ROUND_COUNT: u64 = 8;
/// A node that crashes may lose the report of an open until its first renewal.
const REPORT_DELAY: Duration = Duration::from_secs(4);

struct Workload {
    cluster: Cluster,
    random: fastrand::Rng,
    start_time: varve_sim::SimulatedTime,
    /// By path. The time is a lower bound on the last use, from `start_time` on.
    files: BTreeMap<String, (FileHandle, Duration)>,
    open_files: Vec<(String, File)>,
    created_count: usize,
    /// By server index, in nanoseconds.
    clock_offsets: [i64; SERVER_COUNT as usize],
    max_clock_offset: i64,
}

impl Workload {
    fn get_elapsed_time(&self) -> Duration {
        self.cluster.get_time() - self.start_time
    }

    fn record_use(&mut self, path: &str, time: Duration) {
        self.files.get_mut(path).expect("no used file is removed").1 = time;
    }

    fn set_clock_offset(&mut self, index: u8, offset: i64) {
        let nanoseconds =
            offset - std::mem::replace(&mut self.clock_offsets[usize::from(index)], offset);
        self.max_clock_offset = self.max_clock_offset.max(offset);
        self.cluster
            .apply_fault(Fault::ShiftWallClock { server: MetadataServerId(index), nanoseconds });
    }

    fn run_random_step(&mut self) {
        let (time, index) = (self.get_elapsed_time(), self.random.u8(..SERVER_COUNT));
        let path = self.random.choice(self.files.keys()).cloned();
        let offsets =
            [0, 0, 0, -SIXTY_DAYS, SIXTY_DAYS, -(AGE / 2).as_nanos().cast_signed() as i64];
        let offset = self.random.choice(offsets).unwrap();
        match (self.random.u32(..12), path) {
            (0..3, _) | (_, None) => {
                self.created_count += 1;
                let path = format!("/scratch/{}", self.created_count);
                let file = write_file(&mut self.cluster, &path);
                self.files.insert(path, (file, time));
            }
            (step @ 3..6, Some(path)) => {
                self.record_use(&path, time);
                let task_path = path.clone();
                let file = (self.cluster)
                    .run_task(READER, async move |it| it.open(task_path, OpenOptions::READ).await);
                match step {
                    3 => self.open_files.push((path, file.unwrap())),
                    _ => close_file(&mut self.cluster, file.unwrap()),
                }
            }
            (6, Some(path)) => {
                self.record_use(&path, time);
                self.cluster.run_task(READER, async move |client| {
                    client.rename(&path, "/moved").await.unwrap();
                    client.rename("/moved", &path).await.unwrap();
                });
            }
            (7, _) => self.set_clock_offset(index, offset),
            (8, _) => (0..SERVER_COUNT).for_each(|index| self.set_clock_offset(index, offset)),
            (9, _) => {
                self.cluster.apply_fault(Fault::CutPower(MetadataServerId(index)));
                self.set_clock_offset(index, offset);
                self.cluster.run_for(self.random.u32(..5) * SECOND);
                self.cluster.apply_fault(Fault::StartServer(MetadataServerId(index)));
                self.cluster.run_for(5 * SECOND);
            }
            (10, _) => self.crash_reader(),
            _ => self.cluster.run_for(self.random.u32(..AGE.as_secs() as u32) * SECOND),
        }
    }

    fn crash_reader(&mut self) {
        self.cluster.run_for(REPORT_DELAY);
        self.record_open_files();
        self.cluster.apply_fault(Fault::RestartClient(READER));
        self.open_files.clear();
    }

    fn record_open_files(&mut self) {
        for path in Vec::from_iter(self.open_files.iter().map(|(path, _)| path.clone())) {
            self.record_use(&path, self.get_elapsed_time());
        }
    }

    /// Follows `varve purge`, with up to `step_count` random steps between its own. Returns the count
    /// of removed files.
    fn run_purge(&mut self, id: u64, step_count: usize) -> usize {
        let run_steps = |workload: &mut Self| {
            (0..workload.random.usize(..=step_count)).for_each(|_| workload.run_random_step())
        };
        let first_cutoff = compute_cutoff(&mut self.cluster);
        let files = self.files.clone();
        files.values().for_each(|(file, _)| mark_file(&mut self.cluster, *file));
        run_steps(self);
        assert!(try_collect_uses(&mut self.cluster, id, 3 * DEFAULT_OPEN_LEASE_TERM));
        let since = first_cutoff.min(compute_cutoff(&mut self.cluster));
        let mut removed_count = 0;
        for (path, (file, _)) in files {
            let (shard, nodes) = (file.inode.get_owner_shard(), vec![Node::File(file)]);
            (self
                .cluster
                .run_task(PURGER, async move |it| it.select_unused(shard, nodes, since).await))
            .unwrap();
            if self.random.u8(..8) == 0 {
                run_steps(self);
            }
            self.record_open_files();
            let task_path = path.clone();
            match self
                .cluster
                .run_task(PURGER, async move |it| remove_unused(it, task_path, since).await)
            {
                Ok(()) => {
                    let age = self.get_elapsed_time() - self.files.remove(&path).unwrap().1;
                    assert!(age >= AGE, "{path} is removed {age:?} after its use");
                    removed_count += 1;
                }
                Err(Error::Errno(Errno::ESTALE | Errno::EBUSY)) => {}
                Err(error) => panic!("cannot remove {path}: {error}"),
            }
        }
        removed_count
    }
}

/// Returns the count of the files that were removed beside the faults.
fn run_workload(seed: u64) -> usize {
    println!("seed {seed}");
    let replica_count = if seed.is_multiple_of(2) { 3 } else { 1 };
    let config = ClusterConfig {
        replica_count,
        data_server_count: 1,
        ..ClusterConfig::new(SERVER_COUNT.into(), seed)
    };
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/scratch", &[0, 1, 2]);
    let mut workload = Workload {
        start_time: cluster.get_time(),
        cluster,
        random: fastrand::Rng::with_seed(seed),
        files: BTreeMap::new(),
        open_files: Vec::new(),
        created_count: 0,
        clock_offsets: Default::default(),
        max_clock_offset: 0,
    };
    let mut removed_count = 0;
    for id in 0..ROUND_COUNT {
        (0..8).for_each(|_| workload.run_random_step());
        removed_count += workload.run_purge(id, 2);
    }
    // Each file goes once the clocks have passed its times, and a rounded use, for the age.
    workload.crash_reader();
    let offset = workload.max_clock_offset + 2 * 3600 * 1_000_000_000;
    (0..SERVER_COUNT).for_each(|index| workload.set_clock_offset(index, offset));
    workload.cluster.run_for(2 * AGE);
    workload.run_purge(ROUND_COUNT, 0);
    assert_eq!(workload.files, BTreeMap::new());
    workload.cluster.finish_scenario();
    removed_count
}

/// `VARVE_PURGE_SEED_COUNT` widens the range of seeds.
#[test]
fn no_file_is_removed_within_the_age_of_its_use() {
    let seed_count = std::env::var("VARVE_PURGE_SEED_COUNT").map_or(4, |it| it.parse().unwrap());
    assert!((0..seed_count).map(run_workload).sum::<usize>() > 0);
}
