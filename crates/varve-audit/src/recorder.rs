//! Runs all workloads at once, with one thread per caller and one clock for all.

mod edits;
mod endpoint;
mod isolation;
mod library_calls;
mod listing;
mod locks;
mod namespace;
mod quota;
mod shared_files;
mod system_calls;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use rustix::thread::{Gid, Uid};
use tokio::runtime::Runtime;
use varve_client::proto::{AttributeChanges, Credentials, DirectoryHandle, LayoutRequest, Node};
use varve_client::{Client, ClientOptions, Connector};

use self::endpoint::Endpoint;
use crate::record::{History, INITIAL_MODE, Interval};

const CLIENT_COUNT: usize = 4;
/// Shorter than most faults, so that calls fail in both ways.
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub struct RecorderOptions {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The record to write
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
    /// A mount of the cluster; may be repeated
    #[arg(long = "mount", value_name = "PATH")]
    pub mounts: Vec<PathBuf>,
    /// Length of the load, which begins when `the load is running` is printed
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub duration: u64,
    /// How long set-up and each read after the load may wait for servers
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub timeout: u64,
    /// Groups of callers that contend on a few names
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub groups: usize,
    /// Metadata servers that no fault will touch, including 0 or 1; enables the check of P5
    #[arg(long, value_name = "I,J", value_delimiter = ',')]
    pub healthy_servers: Vec<u8>,
    /// Make the calls as this ordinary user and group, which needs root
    #[arg(long, value_name = "ID")]
    pub user: Option<u32>,
    /// At most one server is down at a time; enables the check of P7, that no call fails
    #[arg(long)]
    pub single_faults: bool,
    /// Also write at the limits of a project. That needs root, and makes all writers use allowances
    #[arg(long)]
    pub quota: bool,
}

/// Runs after set-up, and returns its histories once it has read its files back.
type Workload<'a> = Box<dyn FnOnce() -> anyhow::Result<Vec<History>> + Send + 'a>;

struct Recorder<'a> {
    options: &'a RecorderOptions,
    runtime: &'a Runtime,
    /// These have `CALL_TIMEOUT`, unless no call may fail.
    clients: Vec<Client>,
    /// Has `options.timeout`. It sets up, and reads back without a cache.
    verifier: Client,
    /// Has the recorder's own identity, which may write to the root directory.
    administrator: Client,
    /// The clients, then the mounts.
    endpoints: Vec<Endpoint<'a>>,
    /// The prefix of this run's names in the root directory.
    base_name: String,
    clock_origin: Instant,
    load_end: std::sync::OnceLock<Instant>,
    last_id: AtomicU32,
    cached_read_count: AtomicUsize,
    failed_calls: Mutex<Vec<String>>,
}

/// Fails if the cluster does not serve again after the load, or refuses a call that cannot fail.
pub fn record_histories(options: &RecorderOptions) -> anyhow::Result<()> {
    let output = File::create(&options.output);
    let mut output = BufWriter::new(output.with_context(|| format!("{:?}", options.output))?);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let recorder = Recorder::new(options, &runtime)?;
    if let Some(id) = options.user {
        become_user(id).with_context(|| format!("cannot act as user {id}"))?;
    }
    let mut workloads = vec![
        listing::prepare_workload(&recorder)?,
        shared_files::prepare_regions(&recorder)?,
        shared_files::prepare_appends(&recorder)?,
        edits::prepare_workload(&recorder)?,
        locks::prepare_workload(&recorder)?,
        namespace::prepare_workload(&recorder)?,
    ];
    if options.quota {
        workloads.push(quota::prepare_workload(&recorder)?);
    }
    if !options.healthy_servers.is_empty() {
        workloads.push(isolation::prepare_workload(&recorder)?);
    }
    recorder.load_end.get_or_init(|| Instant::now() + Duration::from_secs(options.duration));
    println!("the load is running");
    let mut result = Ok(());
    for histories in run_in_parallel(workloads, |workload| workload()) {
        match histories {
            Ok(histories) => histories.iter().try_for_each(|it| write_history(&mut output, it))?,
            Err(error) => result = Err(error),
        }
    }
    result?;
    write_history(
        &mut output,
        &History::CachedReadCount(recorder.cached_read_count.load(Relaxed)),
    )?;
    if options.single_faults {
        write_history(&mut output, &History::FailedCalls(recorder.failed_calls.lock().clone()))?;
    }
    write_history(&mut output, &History::End)?;
    recorder.clients.iter().for_each(|client| runtime.block_on(client.close()));
    Ok(output.flush()?)
}

/// Changes the identity of this thread, and of the threads that it starts.
fn become_user(id: u32) -> rustix::io::Result<()> {
    rustix::thread::set_thread_groups(&[])?;
    rustix::thread::set_thread_gid(Gid::from_raw(id))?;
    rustix::thread::set_thread_uid(Uid::from_raw(id))
}

fn write_history(output: &mut impl Write, history: &History) -> anyhow::Result<()> {
    serde_json::to_writer(&mut *output, history)?;
    Ok(writeln!(output)?)
}

/// Runs `function` on one thread per input.
fn run_in_parallel<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    function: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    let function = &function;
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            inputs.into_iter().map(|input| scope.spawn(move || function(input))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a caller panicked")).collect()
    })
}

fn select_item<T>(items: &[T]) -> &T {
    &items[fastrand::usize(..items.len())]
}

fn sleep_randomly(max_milliseconds: u64) {
    std::thread::sleep(Duration::from_micros(fastrand::u64(..1000 * max_milliseconds)));
}

impl<'a> Recorder<'a> {
    fn new(options: &'a RecorderOptions, runtime: &'a Runtime) -> anyhow::Result<Self> {
        let _context = runtime.enter();
        let connector = Connector::from_cluster_file(&options.config)?;
        let timeout = Duration::from_secs(options.timeout);
        let call_timeout = if options.single_faults { timeout } else { CALL_TIMEOUT };
        let bind_user = |client: Client| match options.user {
            Some(id) => client.with_credentials(Credentials::new(id, id, Vec::new())),
            None => client,
        };
        let create_client =
            |_| connector.create_client(ClientOptions::default()).with_timeout(call_timeout);
        let clients: Vec<_> = (0..CLIENT_COUNT).map(create_client).map(bind_user).collect();
        let administrator = connector.create_client(ClientOptions {
            timeout: Some(timeout),
            cache_capacity: 0,
            ..ClientOptions::default()
        });
        let libraries = clients.iter().map(|client| Endpoint::Library(client.clone(), runtime));
        let mounts = options.mounts.iter().map(|path| Endpoint::Mount(path));
        Ok(Self {
            options,
            runtime,
            endpoints: libraries.chain(mounts).collect(),
            clients,
            verifier: bind_user(administrator.clone()),
            administrator,
            base_name: format!("audit-{:016x}", fastrand::u64(..)),
            clock_origin: Instant::now(),
            load_end: Default::default(),
            last_id: AtomicU32::new(0),
            cached_read_count: AtomicUsize::new(0),
            failed_calls: Mutex::default(),
        })
    }

    fn is_loading(&self) -> bool {
        self.load_end.get().is_none_or(|end| Instant::now() < *end)
    }

    fn get_time(&self) -> u64 {
        self.clock_origin.elapsed().as_nanos() as u64
    }

    fn time_call<T>(&self, call: impl FnOnce() -> T) -> (Interval, T) {
        let start = self.get_time();
        let result = call();
        (Interval { start, end: self.get_time() }, result)
    }

    fn allocate_id(&self) -> u32 {
        self.last_id.fetch_add(1, Relaxed) + 1
    }

    fn get_verifier_endpoint(&self) -> Endpoint<'a> {
        Endpoint::Library(self.verifier.clone(), self.runtime)
    }

    fn record_failure(&self, description: &impl std::fmt::Debug) {
        if self.options.single_faults {
            self.failed_calls.lock().push(format!("{description:?}"));
        }
    }

    /// Turns a failure that faults may cause into `None`, and records it for the check of P7.
    fn tolerate_outage<T>(&self, result: std::io::Result<T>) -> std::io::Result<Option<T>> {
        match result {
            Err(error) if endpoint::is_outage(&error) => self.record_failure(&error),
            result => return result.map(Some),
        }
        std::thread::sleep(RETRY_DELAY);
        Ok(None)
    }

    /// Repeats `call` through outages, for up to `options.timeout`.
    fn retry_after_load<T>(&self, call: impl Fn() -> std::io::Result<T>) -> anyhow::Result<T> {
        let deadline = Instant::now() + Duration::from_secs(self.options.timeout);
        while Instant::now() < deadline {
            match call() {
                Err(error) if endpoint::is_outage(&error) => std::thread::sleep(RETRY_DELAY),
                result => return Ok(result?),
            }
        }
        Ok(call()?)
    }

    /// Makes a workload's directory, striped over all servers. Paths are relative to the root.
    fn make_directory(&self, workload: &str) -> anyhow::Result<(String, DirectoryHandle)> {
        let layout = LayoutRequest::StripeCount(self.verifier.get_shard_count() as i16);
        self.make_directory_with_layout(workload, layout)
    }

    fn make_directory_with_layout(
        &self,
        workload: &str,
        layout: LayoutRequest,
    ) -> anyhow::Result<(String, DirectoryHandle)> {
        let path = format!("{}-{workload}", self.base_name);
        let created =
            self.runtime.block_on(self.administrator.mkdir(&path, INITIAL_MODE, layout))?;
        if let id @ Some(_) = self.options.user {
            let changes = AttributeChanges { uid: id, gid: id, ..Default::default() };
            self.runtime.block_on(
                self.administrator.set_attributes_of(Node::Directory(created.handle), changes),
            )?;
        }
        Ok((path, created.handle))
    }

    /// Makes an empty file in `directory`, trying new names until one is on a reachable server.
    /// Returns `None` once the load has ended.
    fn make_file(&self, directory: &str) -> Option<String> {
        while self.is_loading() {
            let path = format!("{directory}/{}", self.allocate_id());
            match select_item(&self.endpoints).create_file(&path) {
                Ok(()) => return Some(path),
                Err(error) => self.record_failure(&error),
            }
            std::thread::sleep(RETRY_DELAY);
        }
        None
    }
}
