//! Starts and stops a server.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};
use varve_core::{CopySource, Settings};
use varve_host::{Host, HostConfig, HostSettings};
use varve_net::{ClusterConfig, CpuClaim, avoid_claimable_cpus};
use varve_proto::{LeaderEpoch, MetadataServerId};

use crate::control::{ControlThreads, ShardHandle};
use crate::directory::{ServerDirectory, get_server_address};
use crate::event_loop::EventLoop;
use crate::inbox::{Event, Inbox};
use crate::lease_term::adopt_lease_term;
use crate::log_fingerprint::{detect_copied_log, record_fingerprint};
use crate::log_thread::LogThread;
use crate::metrics::Metrics;
use crate::open_lease_term::adopt_open_lease_term;
use crate::recovery::{open_log, read_replica_count};
use crate::store::{
    ShardHook, StoreWorkers, Worker, open_or_replace_database, start_compaction_threads,
};
use crate::system::{generate_random_number, read_monotonic_time, spawn_thread};

pub(crate) const DEFAULT_STORE_CACHE_MIB: u32 = 1024;

/// Starts background work on a shard that the server has begun to lead. The result is
/// dropped when it stops leading.
pub type ShardTask = Arc<dyn Fn(ShardHandle) -> Box<dyn Send> + Send + Sync>;

pub type StoreHook = Arc<dyn Fn() + Send + Sync>;

/// What a server needs to start.
#[derive(Clone)]
pub struct ServerOptions {
    pub config: ClusterConfig,
    pub server: MetadataServerId,
    /// A directory that [`format_server`](crate::format_server) has formatted.
    pub directory: PathBuf,
    pub settings: Settings,
    pub host_settings: HostSettings,
    /// Bound on RocksDB's cache of blocks, indexes and Bloom filters.
    pub store_cache_bytes: usize,
    /// The cores that this server may use. With 4 or more, other threads send its replies.
    pub core_count: usize,
    /// Whether the event loop takes a [`CpuClaim`], which checkpoints and compaction avoid. With many
    /// servers on a machine, that cuts the p99 to a quarter (`journal/server-speed.md`). It is off
    /// because servers in separate containers do not see each other's claims, and would share a CPU.
    pub pins_event_loop: bool,
    /// Whether administrators may send `AdminRequest::SetFaults`.
    pub is_fault_injection_enabled: bool,
    pub shard_task: Option<ShardTask>,
    /// For tests: runs before each access to a store, on the thread of that access.
    pub store_hook: Option<StoreHook>,
}

impl ServerOptions {
    /// Returns the default options.
    pub fn new(
        config: ClusterConfig,
        server: MetadataServerId,
        directory: impl Into<PathBuf>,
    ) -> Self {
        let (open_lease_term, lease_term) = (config.get_open_lease_term(), config.get_lease_term());
        let defaults = Settings::from_lease_term(lease_term);
        // The reclaim worker sees an unlinked file only after a checkpoint.
        let checkpoint_interval = defaults.checkpoint_interval.min(open_lease_term / 3);
        Self {
            config,
            server,
            directory: directory.into(),
            settings: Settings { open_lease_term, checkpoint_interval, ..defaults },
            host_settings: HostSettings::from_lease_term(lease_term),
            store_cache_bytes: (DEFAULT_STORE_CACHE_MIB as usize) << 20,
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            pins_event_loop: false,
            is_fault_injection_enabled: false,
            shard_task: None,
            store_hook: None,
        }
    }
}

/// A server that runs on threads of this process. Dropping the handle stops it.
pub struct ServerHandle {
    pub(crate) inbox: Arc<Inbox>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl ServerHandle {
    /// Replays the log, and returns once the server runs. It answers clients as soon as its peers
    /// have confirmed that its disk is current, or have been unresponsive for a short timeout.
    pub fn start(options: ServerOptions) -> Result<Self> {
        let server = options.server;
        let (start_sender, start_receiver) = std::sync::mpsc::channel();
        let thread = spawn_thread("event-loop", move || {
            let on_started = |inbox| drop(start_sender.send(inbox));
            run_threads(&options, on_started).with_context(|| format!("metadata server {server}"))
        })?;
        match start_receiver.recv() {
            Ok(inbox) => Ok(Self { inbox, thread: Some(thread) }),
            Err(_) => Err(join_thread(thread).expect_err("only an error prevents the start")),
        }
    }

    /// Lets transactions in flight finish, and stops. Returns the error that had stopped the
    /// server earlier, if any.
    pub fn stop(self) -> Result<()> {
        self.inbox.push_event(Event::Stop);
        self.wait_until_stopped()
    }

    /// Waits until the server stops, and returns the cause if that was an error.
    pub fn wait_until_stopped(mut self) -> Result<()> {
        self.thread.take().map_or(Ok(()), join_thread)
    }
}

impl Drop for ServerHandle {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take() {
            self.inbox.push_event(Event::Stop);
            let _ = join_thread(thread);
        }
    }
}

fn join_thread(thread: JoinHandle<Result<()>>) -> Result<()> {
    thread.join().map_err(|_| anyhow!("the event loop panicked"))?
}

/// The body of the event loop's thread. The directory's lock is released last.
fn run_threads(options: &ServerOptions, on_started: impl FnOnce(Arc<Inbox>)) -> Result<()> {
    get_server_address(&options.config, options.server)?;
    let mut directory = ServerDirectory::open(&options.config, options.server, &options.directory)?;
    let copy_source = detect_copied_log(&options.directory)?;
    adopt_lease_term(&options.directory, options.settings.lease_term)?;
    let poll = mio::Poll::new()?;
    let inbox = Arc::new(Inbox::new(&poll)?);
    let metrics = Arc::new(Metrics::new(options.server));
    let volumes = [directory.store_directory.clone(), directory.log_directory.clone()];
    let control = ControlThreads::start(options, volumes.clone(), inbox.clone(), metrics.clone())?;

    let prepare_background_thread =
        if options.pins_event_loop { avoid_claimable_cpus } else { || () };
    start_compaction_threads(prepare_background_thread)?;
    let host = options.server;
    let replica_count = options.config.replica_count;
    let database = open_or_replace_database(
        &directory.store_directory,
        host,
        options.store_cache_bytes,
        || {
            let logged_count = read_replica_count(host, &directory.log_directory)?;
            Ok(logged_count.unwrap_or(replica_count).min(replica_count) > 1)
        },
    )?;
    directory
        .migrate_format(&database)
        .context("cannot convert the directory to the current disk version")?;
    database.hook.get_or_init(|| options.store_hook.clone());
    control.set_database(&database);
    let describe_failure = || format!("cannot replay the update log {:?}", directory.log_directory);
    let (restored, log, log_start) =
        open_log(host, replica_count, &directory.log_directory, &database)
            .with_context(describe_failure)?;
    let config = HostConfig {
        server: host,
        incarnation: generate_random_number()?,
        server_count: options.config.metadata_servers.len(),
        first_leaders: options.config.list_first_leaders(),
        replica_count: options.config.replica_count,
        settings: options.host_settings.clone(),
        shard_settings: Settings {
            root_squash: options.config.root_squash,
            previous_open_lease_term: adopt_open_lease_term(
                &options.directory,
                options.settings.open_lease_term,
            ),
            ..options.settings.clone()
        },
    };
    let mut host =
        Host::new(config, restored, read_monotonic_time()).with_context(describe_failure)?;
    for request_digest in crate::panic_record::read_panics(&options.directory) {
        host.record_panic(options.server.to_unreplicated_shard(), request_digest);
    }
    if let Some(source) = copy_source {
        host.mark_disk_copied(source);
        control.record_confirmed_fingerprint(options.directory.clone());
    } else {
        record_fingerprint(&options.directory, CopySource::RunningServer);
    }
    let log = LogThread::start(log, log_start, volumes, inbox.clone(), metrics.clone())?;
    let prepare_shard = create_shard_hook(options, &control, inbox.clone());
    let worker = Worker::new(database, inbox.clone(), metrics.clone(), prepare_shard);
    let store = StoreWorkers::start(worker, &control.pending_jobs, prepare_background_thread)?;
    let access = control.get_access_control();
    let mut event_loop =
        EventLoop::new(options, host, (poll, inbox.clone()), access, log, store, metrics)?;

    // Last, because threads inherit the affinity.
    let _claim = options.pins_event_loop.then(CpuClaim::pin_current_thread);
    let result = event_loop.run_until_started().and_then(|()| {
        on_started(inbox.clone());
        event_loop.run_until_stopped()
    });
    inbox.close_queue();
    // Closes the listener before the slower teardown of the store and the cache.
    drop(control);
    if result.is_ok() && event_loop.try_confirm_disk() {
        record_fingerprint(&options.directory, CopySource::StoppedServer);
    }
    result
}

fn create_shard_hook(
    options: &ServerOptions,
    control: &ControlThreads,
    inbox: Arc<Inbox>,
) -> ShardHook {
    let list_absent_peers = control.watch_absent_peers(options.settings.start_timeout);
    let shard_task = options.shard_task.clone();
    Box::new(move |led, shard| {
        // Only without replicas does an absent server imply an absent shard.
        if led.leadership.epoch == LeaderEpoch(0) {
            shard
                .get_state_machine_mut()
                .set_absent_peers(list_absent_peers().to_unreplicated_shards());
        }
        let handle = ShardHandle { inbox: inbox.clone(), led: led.clone() };
        Ok(shard_task.as_ref().map(|start_task| start_task(handle)))
    })
}
