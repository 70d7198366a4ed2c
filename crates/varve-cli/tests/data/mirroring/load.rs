//! A sole writer, two writers of one file and a reader, each of which checks every byte.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::task::JoinHandle;
use varve_client::{Client, OpenOptions};
use varve_cluster::testing::TestCluster;

use crate::support::*;

/// A region has a unit on every stripe, and shares one with the next region.
const REGION_BYTES: usize = 3 * MIB + 5000;
/// The path, the index of the region, and whether it is written.
const REGIONS: [(&str, usize, bool); 4] =
    [("/sole", 0, true), ("/shared", 0, true), ("/shared", 1, true), ("/input", 0, false)];
const CALL_PAUSE: Duration = Duration::from_millis(5);

pub(super) struct Load {
    /// Each task returns the contents that its region must have.
    tasks: Vec<(JoinHandle<Vec<u8>>, Arc<AtomicU64>)>,
    is_stopped: Arc<AtomicBool>,
}

impl Load {
    pub(super) async fn start_tasks(cluster: &TestCluster) -> Self {
        let client = connect_client(cluster).await;
        let contents = generate_bytes(1, REGION_BYTES);
        for (path, region_count) in [("/sole", 1), ("/shared", 2), ("/input", 1)] {
            write_file(&client, path, &contents.repeat(region_count)).await.unwrap();
        }
        let is_stopped = Arc::<AtomicBool>::default();
        let start_task = |region| {
            let round_count = Arc::<AtomicU64>::default();
            let task = use_region(
                create_client(cluster),
                region,
                contents.clone(),
                round_count.clone(),
                is_stopped.clone(),
            );
            (tokio::spawn(task), round_count)
        };
        let load = Self { tasks: REGIONS.map(start_task).into(), is_stopped };
        load.wait_for_progress().await;
        load
    }

    /// Returns once each task has used all its stripes again.
    pub(super) async fn wait_for_progress(&self) {
        let targets = Vec::from_iter(self.tasks.iter().map(|(_, count)| count.load(Relaxed) + 13));
        for ((task, round_count), target) in self.tasks.iter().zip(targets) {
            let is_reached = async || {
                assert!(!task.is_finished(), "a call has failed");
                round_count.load(Relaxed) >= target
            };
            wait_until("the load makes progress", is_reached).await;
        }
    }

    pub(super) async fn stop_tasks(self) -> Vec<Vec<u8>> {
        self.is_stopped.store(true, Relaxed);
        futures::future::try_join_all(self.tasks.into_iter().map(|(task, _)| task)).await.unwrap()
    }
}

async fn use_region(
    client: Client,
    (path, region_index, is_written): (&str, usize, bool),
    mut contents: Vec<u8>,
    round_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
) -> Vec<u8> {
    let options = if is_written { OpenOptions::READ_WRITE } else { OpenOptions::READ };
    let file = client.open(path, options).await.unwrap();
    let get_offset = |start| (region_index * REGION_BYTES + start) as u64;
    let mut random = fastrand::Rng::with_seed(region_index as u64);
    while !is_stopped.load(Relaxed) {
        let round = round_count.fetch_add(1, Relaxed);
        let mut draw_range = || {
            let start = round as usize % 3 * MIB + random.usize(..MIB);
            start..REGION_BYTES.min(start + random.usize(1..400_000))
        };
        if is_written {
            let range = draw_range();
            let bytes = generate_bytes(round, range.len());
            file.write_at(get_offset(range.start), &bytes).await.unwrap();
            contents[range].copy_from_slice(&bytes);
        }
        if round.is_multiple_of(4) {
            file.sync().await.unwrap();
        }
        let range = draw_range();
        let bytes = file.read_at(get_offset(range.start), range.len()).await.unwrap();
        assert_same_bytes(&bytes, &contents[range], (path, round));
        tokio::time::sleep(CALL_PAUSE).await;
    }
    file.close().await.unwrap();
    contents
}

/// Reads the files through a new client. `regions` is from [`Load::stop_tasks`].
pub(super) async fn check_regions(cluster: &TestCluster, regions: &[Vec<u8>]) {
    let client = create_client(cluster);
    for ((path, region_index, _), expected) in REGIONS.iter().zip(regions) {
        let contents = read_file(&client, path).await.unwrap();
        assert_same_bytes(&contents[region_index * REGION_BYTES..][..REGION_BYTES], expected, path);
    }
}
