//! Clients that cache a file's size and bytes as a mount's kernel does, under random calls and faults.
//! Whenever no call is running, each cache must equal the file, without any request of its own.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::lock::Mutex;
use varve_client::{ChangeOutcome, Client, File, FileChange, FileSubscription, OpenOptions};
use varve_proto::MetadataServerId;
use varve_sim::{Cluster, Fault, Machine};

use crate::file_support::create_config;
use crate::support::SECOND;

const SEED_COUNT: u64 = 100;
const ROUND_COUNT: usize = 40;
const CLIENT_COUNT: usize = 3;
const MAX_OFFSET: u64 = 200;

/// The notices that needed no attributes.
static RAISE_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
struct Cache {
    handle: Option<(Arc<File>, FileSubscription)>,
    size: u64,
    bytes: Option<Vec<u8>>,
}

/// The lock stands for the order that a mount keeps between its notices, reads and truncations.
type SharedCache = Arc<Mutex<Cache>>;

async fn read_size(client: &Client) -> u64 {
    client.stat("/file").await.unwrap().size
}

async fn apply_change(client: Client, cache: SharedCache, change: FileChange) -> ChangeOutcome {
    let mut cache = cache.lock().await;
    cache.bytes = None;
    cache.size = match change.find_min_size() {
        Some(size) => {
            RAISE_COUNT.fetch_add(1, Relaxed);
            size.max(cache.size)
        }
        None => read_size(&client).await,
    };
    ChangeOutcome::SizeOnly
}

async fn attach_file(client: &Client, cache: &mut Cache, file: File) {
    let subscription = client.subscribe_to_file(file.get_handle().inode).await.unwrap();
    let size = read_size(client).await;
    *cache = Cache { handle: Some((Arc::new(file), subscription)), size, bytes: None };
}

async fn make_random_call(client: &Client, shared_cache: &SharedCache, mut random: Rng) {
    let mut cache = shared_cache.lock().await;
    let Some(file) = cache.handle.as_ref().map(|(file, _)| file.clone()) else {
        let file = client.open("/file", OpenOptions::READ_WRITE).await.unwrap();
        return attach_file(client, &mut cache, file).await;
    };
    let (inode, offset) = (file.get_handle().inode, random.u64(..MAX_OFFSET));
    match random.u8(..12) {
        0 => return *cache = Cache::default(),
        1 => return file.flush().await.unwrap(),
        2..5 => {
            client.watch_contents(inode).await.unwrap();
            return cache.bytes = Some(file.read_at(0, 1 << 20).await.unwrap().into());
        }
        5 => {
            file.truncate(offset).await.unwrap();
            cache.size = read_size(client).await;
        }
        _ => {
            file.write_at(offset, &[random.u8(1..)]).await.unwrap();
            cache.size = cache.size.max(offset + 1);
        }
    }
    cache.bytes = None;
    drop(cache);
    client.publish_change(inode).await.unwrap();
}

fn inject_fault(cluster: &mut Cluster, random: &mut Rng) {
    let (server, client) = (MetadataServerId(random.u8(..2)), random.usize(..CLIENT_COUNT));
    match random.u8(..16) {
        0 => {
            cluster.apply_fault(Fault::CutPower(server));
            cluster.apply_fault(Fault::StartServer(server));
        }
        1 | 2 => {
            let machines = (Machine::Client(client), Machine::Server(server));
            cluster.apply_fault(Fault::BreakConnections(machines.0, machines.1));
        }
        3 | 4 => {
            cluster.apply_fault(Fault::PauseClient(client));
            cluster.run_for(Duration::from_millis(1 << random.u32(..12)));
            cluster.apply_fault(Fault::ResumeClient(client));
        }
        _ => {}
    }
}

fn check_seed(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let mut config = create_config(seed, 1, 1);
    config.client_options.resize(CLIENT_COUNT + 1, config.client_options[0].clone());
    let mut cluster = Cluster::start_cluster(config);
    let caches = Rc::new([(); CLIENT_COUNT].map(|()| SharedCache::default()));
    for index in 0..CLIENT_COUNT {
        let cache = caches[index].clone();
        cluster.run_task(index, async move |client| {
            let client = client.with_timeout(None);
            if index == 0 {
                let file = client.create_and_open("/file", 0o666).await.unwrap();
                attach_file(&client, &mut *cache.lock().await, file).await;
            }
            let listener_client = client.clone();
            let listener =
                move |it| apply_change(listener_client.clone(), cache.clone(), it).boxed();
            client.set_change_listener(Box::new(listener)).unwrap();
        });
    }
    for round in 0..ROUND_COUNT {
        let tasks = Vec::from_iter((0..CLIENT_COUNT).map(|index| {
            let (cache, mut random) = (caches[index].clone(), random.fork());
            cluster.spawn_task(index, async move |client| {
                for _ in 0..random.u8(..4) {
                    make_random_call(&client.with_timeout(None), &cache, random.fork()).await;
                }
            })
        }));
        cluster.run_for(Duration::from_micros(1 << random.u32(6..14)));
        inject_fault(&mut cluster, &mut random);
        assert!(
            cluster.run_until(50 * SECOND, |_| tasks.iter().all(|it| it.is_finished())),
            "seed {seed}"
        );
        let cached_values = Vec::from_iter(caches.iter().filter_map(|cache| {
            let cache = cache.try_lock().filter(|cache| cache.handle.is_some())?;
            Some((cache.size, cache.bytes.clone()))
        }));
        let expected = cluster.run_task(CLIENT_COUNT, async |client| {
            let file = client.open("/file", OpenOptions::READ).await.unwrap();
            Vec::from(file.read_at(0, 1 << 20).await.unwrap())
        });
        for (size, bytes) in cached_values {
            assert_eq!(size, expected.len() as u64, "seed {seed}, round {round}");
            assert!(bytes.is_none_or(|it| it == expected), "seed {seed}, round {round}");
        }
        if random.u8(..8) == 0 {
            cluster.run_for(2 * SECOND);
        }
    }
}

#[test]
fn caches_equal_the_file_after_random_calls_and_faults() {
    (0..SEED_COUNT).for_each(check_seed);
    assert!(RAISE_COUNT.load(Relaxed) > SEED_COUNT as usize);
}
