//! Under sustained load, no kind of operation starves another.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use varve_client::{Client, Error};
use varve_proto::{Change, DirectoryHandle, Errno, LayoutRequest, Preconditions, Query, ShardId};
use varve_sim::Cluster;

use crate::support::*;

/// Tasks on client 1 that repeat an operation without pause.
pub(crate) struct Load {
    /// For each task, the count of its completed operations.
    counts: Vec<Rc<Cell<u64>>>,
}

impl Load {
    /// `operation` receives a name that no other call uses.
    pub(crate) fn start_tasks(
        cluster: &mut Cluster,
        task_count: usize,
        operation: impl AsyncFn(&Client, String) -> Result<(), Error> + Copy + 'static,
    ) -> Self {
        let counts: Vec<Rc<Cell<u64>>> = (0..task_count).map(|_| Rc::default()).collect();
        for (index, count) in counts.iter().cloned().enumerate() {
            cluster.spawn_task(1, async move |client| {
                loop {
                    operation(&client, format!("{index}-{}", count.get())).await.unwrap();
                    count.set(count.get() + 1);
                }
            });
        }
        cluster.run_for(MILLISECOND * 50);
        Self { counts }
    }

    /// Returns how many operations each task completes in `duration`.
    pub(crate) fn count_operations(&self, cluster: &mut Cluster, duration: Duration) -> Vec<u64> {
        let start_counts: Vec<u64> = self.counts.iter().map(|count| count.get()).collect();
        cluster.run_for(duration);
        self.counts.iter().zip(start_counts).map(|(count, start)| count.get() - start).collect()
    }
}

/// A loop of cache hits takes no simulated time, and so would never end.
async fn wait_for_round_trip(client: &Client) -> Result<(), Error> {
    client.get_server_status(ShardId(2)).await.map(drop)
}

/// Keeps multi-server transactions pending on every stripe of `directory`.
pub(crate) fn start_writers(cluster: &mut Cluster, directory: DirectoryHandle) -> Load {
    Load::start_tasks(cluster, 32, async move |client, name| {
        let name = create_name(&name);
        client.mkdir_at(directory, name.clone(), 0o755, LayoutRequest::StripeCount(2)).await?;
        client.rmdir_at(directory, name).await.map(drop)
    })
}

/// Returns the longest duration of 20 calls on client 0, 10 ms apart.
fn find_worst_latency(
    cluster: &mut Cluster,
    operation: impl AsyncFn(&Client, usize) -> Result<(), Error> + Copy + 'static,
) -> Duration {
    let latencies = (0..20).map(|index| {
        cluster.run_for(MILLISECOND * 10);
        let start_time = cluster.get_time();
        cluster.run_task(0, async move |client| operation(&client, index).await).unwrap();
        cluster.get_time() - start_time
    });
    latencies.max().unwrap()
}

#[test]
fn readers_of_a_busy_directory_finish_and_leave_writers_most_of_the_time() {
    for servers in [&[2][..], &[0, 1, 2, 3]] {
        let mut cluster = start_cluster(4);
        let directory = cluster.create_directory("/directory", servers);
        let writers = start_writers(&mut cluster, directory);
        let usual_count: u64 = writers.count_operations(&mut cluster, SECOND / 2).iter().sum();

        let readers = Load::start_tasks(&mut cluster, 16, async move |client, _| {
            while client.query_cache(&Query::OpenListing { directory }).is_some() {
                wait_for_round_trip(client).await?;
            }
            client.read_directory_of(directory).await.map(drop)
        });
        let write_count: u64 = writers.count_operations(&mut cluster, SECOND / 2).iter().sum();
        assert!(write_count > usual_count * 3 / 4, "{write_count} writes, usually {usual_count}");
        let read_counts = readers.count_operations(&mut cluster, SECOND / 2);
        assert!(read_counts.iter().all(|&count| count >= 4), "{read_counts:?}");
    }
}

#[test]
fn chmod_of_a_busy_striped_directory_finishes() {
    let mut cluster = start_cluster(8);
    let directory = cluster.create_directory("/directory", &[0, 1, 2, 3, 4, 5, 6, 7]);
    start_writers(&mut cluster, directory);
    let latency = find_worst_latency(&mut cluster, async |client, index| {
        client.chmod("/directory", 0o700 + index as u16).await.map(drop)
    });
    assert!(latency < MILLISECOND * 200, "{latency:?}");
}

#[test]
fn chmod_finishes_while_renames_cross_between_its_stripes() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/directory", &[0, 1, 2, 3]);
    Load::start_tasks(&mut cluster, 32, async move |client, name| {
        let target = format!("{name}.done");
        client.change(build_create(directory, create_name(&name))).await?;
        client.change(build_rename((directory, &name), (directory, &target))).await?;
        client.unlink_at(directory, create_name(&target)).await.map(drop)
    });
    let latency = find_worst_latency(&mut cluster, async |client, index| {
        client.chmod("/directory", 0o700 + index as u16).await?;
        client.read_directory("/directory").await.map(drop)
    });
    assert!(latency < MILLISECOND * 300, "{latency:?}");
}

#[test]
fn changes_finish_while_clients_keep_asking_for_leases() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/directory", &[0, 1, 2, 3]);
    for index in 0..16 {
        cluster.create_directory(&format!("/directory/{index}"), &[2]);
    }
    Load::start_tasks(&mut cluster, 16, async move |client, name| {
        let name = create_name(name.split('-').next().unwrap());
        let child = client.lookup_at(directory, name).await?;
        client.get_permissions_of(child).await?;
        wait_for_round_trip(client).await
    });
    let latency = find_worst_latency(&mut cluster, async |client, index| {
        client.chmod("/directory", 0o700 + index as u16).await.map(drop)
    });
    assert!(latency < MILLISECOND * 100, "{latency:?}");
}

#[test]
fn no_server_starves_at_one_contended_file() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/links", &[0, 1, 2, 3]);
    cluster.create_directory("/files", &[3]);
    let file = cluster.create_file("/files/file");
    let load = Load::start_tasks(&mut cluster, 64, async move |client, name| {
        client.link_at(file, directory, create_name(&name)).await.map(drop)
    });
    let counts = load.count_operations(&mut cluster, SECOND * 2);
    assert!(counts.iter().all(|&count| count >= 3), "{counts:?}");
}

#[test]
fn old_directory_moves_below_a_deep_new_tree() {
    let mut cluster = start_cluster(4);
    let archive = cluster.create_directory("/archive", &[1]);
    cluster.create_directory("/archive/old", &[2]);
    let mut path = String::new();
    let deepest = (0..1000).map(|depth| {
        path += "/d";
        cluster.create_directory(&path, &[depth as u8 % 4])
    });
    let deepest = deepest.last().unwrap();
    cluster.run_change(build_rename((archive, "old"), (deepest, "old"))).unwrap();
    cluster.finish_scenario();
}

#[test]
fn removals_that_require_a_path_neither_starve_nor_follow_its_rename() {
    for moved_path in ["/scratch", "/scratch/run"] {
        let mut cluster = start_cluster(4);
        let root = cluster.run_task(0, async |client| client.get_root());
        let scratch = cluster.create_directory("/scratch", &[2]);
        let parent = cluster.create_directory("/scratch/run", &[0, 1, 3]);
        let expected_path = vec![(root, create_name("scratch")), (scratch, create_name("run"))];
        let removers = Vec::from_iter((0..64).map(|index| {
            let (name, expected_path) = (create_name(&index.to_string()), expected_path.clone());
            let creation = build_create(parent, name.clone());
            let removal =
                Change::create_removal(parent, name, Preconditions::new(None, expected_path));
            cluster.spawn_task(1, async move |client| {
                loop {
                    client.change(creation.clone()).await.unwrap();
                    if let Err(error) = client.change(removal.clone()).await {
                        return error;
                    }
                }
            })
        }));
        cluster.run_for(MILLISECOND * 50);
        let rename =
            cluster.spawn_task(0, async move |client| client.rename(moved_path, "/archive").await);
        assert!(cluster.run_until(MILLISECOND * 200, |_| rename.is_finished()), "{moved_path}");
        cluster.finish_task(&rename).unwrap();
        for remover in &removers {
            assert_eq!(cluster.finish_task(remover), Errno::ENOENT);
        }
        cluster.finish_scenario();
    }
}
