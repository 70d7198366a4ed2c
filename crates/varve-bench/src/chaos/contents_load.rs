//! Clients that each write files of their own, and compare them with a copy in memory.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use varve_client::{Client, ClientOptions, Connector, OpenOptions};
use varve_proto::LayoutRequest;

use crate::names::{derive_key, generate_random_key};
use crate::threads::ThreadGroup;

const WRITER_COUNT: usize = 4;
const FILES_PER_WRITER: usize = 12;
/// Inline files, files of one unit, and files of several stripes.
const MAX_WRITE_BYTES: [usize; 3] = [4 << 10, 100 << 10, 2 << 20];
const MAX_OFFSET: usize = 1 << 20;
const CHANGE_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Below the open lease term, so that a paused client loses no write, and every call must succeed.
const MAX_PAUSE: Duration = Duration::from_secs(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(180);

struct SharedState {
    connector: Connector,
    seed: u64,
    is_paused: Arc<AtomicBool>,
    is_stopping: AtomicBool,
    compared_file_count: AtomicUsize,
}

pub(super) struct ContentsLoad {
    shared: Arc<SharedState>,
    threads: ThreadGroup,
}

impl ContentsLoad {
    /// While `is_paused` is set, half of the writers send and receive nothing, also within a call.
    pub(super) fn start_load(
        connector: Connector,
        is_paused: Arc<AtomicBool>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let shared = Arc::new(SharedState {
            connector,
            seed,
            is_paused,
            is_stopping: AtomicBool::new(false),
            compared_file_count: AtomicUsize::new(0),
        });
        let thread_state = shared.clone();
        let run_thread = async move |index| run_writer(&thread_state, index).await;
        let threads = ThreadGroup::spawn_threads(WRITER_COUNT, &Arc::default(), run_thread)?;
        Ok(Self { shared, threads })
    }

    /// Stops the writers, and compares all their files. Returns the count of all comparisons.
    pub(super) fn finish_load(mut self) -> anyhow::Result<usize> {
        self.shared.is_stopping.store(true, Relaxed);
        self.threads.join_threads(|| {})?;
        Ok(self.shared.compared_file_count.load(Relaxed))
    }
}

struct ModelFile {
    path: String,
    contents: Vec<u8>,
}

async fn run_writer(shared: &SharedState, writer_index: usize) -> anyhow::Result<()> {
    let create_client = || {
        let options = ClientOptions { timeout: Some(CALL_TIMEOUT), ..ClientOptions::default() };
        shared.connector.create_client(options)
    };
    let (writer, reader) = (create_client(), create_client());
    let compare_file = async |client: &Client, file: &ModelFile| {
        shared.compared_file_count.fetch_add(1, Relaxed);
        file.compare_contents(client).await.with_context(|| format!("read of {}", file.path))
    };
    if writer_index % 2 == 1 {
        tokio::task::spawn_local(block_while_paused(shared.is_paused.clone()));
    }
    let mut random = Rng::with_seed(derive_key(shared.seed, writer_index as u64));
    let base_directory = format!("/contents-{:x}", generate_random_key());
    writer.mkdir(&base_directory, 0o755, LayoutRequest::StripeCount(1)).await?;
    let mut files = Vec::<ModelFile>::new();
    for change_index in (0u64..).take_while(|_| !shared.is_stopping.load(Relaxed)) {
        if files.len() < FILES_PER_WRITER {
            // Only a new directory uses the shards that were added.
            let directory = format!("{base_directory}/{change_index}");
            writer.mkdir(&directory, 0o755, LayoutRequest::StripeCount(-1)).await?;
            let path = format!("{directory}/file-{change_index}");
            writer.create(&path, 0o644).await?;
            files.push(ModelFile { path, contents: Vec::new() });
        } else if random.bool() {
            writer.unlink(files.swap_remove(random.usize(..files.len())).path).await?;
        } else {
            random.shuffle(&mut files);
        }
        let file = files.last_mut().expect("the list is not empty");
        let result = file.change_contents(&writer, &mut random).await;
        result.with_context(|| format!("change of {}", file.path))?;
        compare_file(&reader, &files[random.usize(..files.len())]).await?;
        tokio::time::sleep(CHANGE_INTERVAL).await;
    }
    let final_reader = create_client();
    for file in &files {
        compare_file(&final_reader, file).await?;
    }
    for client in [writer, reader, final_reader] {
        client.close().await;
    }
    Ok(())
}

/// Blocks the thread, and with it all tasks of its clients.
async fn block_while_paused(is_paused: Arc<AtomicBool>) {
    loop {
        while !is_paused.load(Relaxed) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let deadline = Instant::now() + MAX_PAUSE;
        while is_paused.load(Relaxed) {
            if Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            } else {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}

impl ModelFile {
    async fn change_contents(&mut self, client: &Client, random: &mut Rng) -> anyhow::Result<()> {
        let file = client.open(&self.path, OpenOptions::WRITE).await?;
        let offset = random.usize(..=self.contents.len().min(MAX_OFFSET));
        if random.bool() {
            file.truncate(offset as u64 / 2).await?;
            self.contents.truncate(offset / 2);
        }
        let max_length = MAX_WRITE_BYTES[random.usize(..MAX_WRITE_BYTES.len())];
        let range = offset..offset + random.usize(1..=max_length);
        self.contents.resize(self.contents.len().max(range.end), 0);
        random.fill(&mut self.contents[range.clone()]);
        file.write_at(offset as u64, &self.contents[range]).await?;
        Ok(file.close().await?)
    }

    async fn compare_contents(&self, client: &Client) -> anyhow::Result<()> {
        let file = client.open(&self.path, OpenOptions::READ).await?;
        let actual = file.read_at(0, self.contents.len() + 1).await?;
        file.close().await?;
        ensure!(
            actual == self.contents,
            "{} bytes, expected {}; first difference at offset {:?}",
            actual.len(),
            self.contents.len(),
            actual.iter().zip(&self.contents).position(|(left, right)| left != right)
        );
        Ok(())
    }
}
