//! The life cycle of a mount: its threads, its options and its end.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, anyhow, ensure};
use fuser::{MountOption, SessionACL};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{MountAttrFlags, UnmountFlags};
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use varve_client::{Client, Connector};
use varve_proxy::{ProxyServer, WriteListener};

use crate::adapter::Adapter;
use crate::block_mount::{BlockMount, DetachedMount};
use crate::call_stack::{StackClassifier, verify_symbols};
use crate::caller::verify_procfs;
use crate::command::TRANSITION_TIMEOUT;
use crate::convert::convert_inode;
use crate::directory::OpenDirectories;
use crate::dispatch::Dispatcher;
use crate::durability::{Buffering, CrashTable, Durability, Predecessor, inherit_table};
use crate::exit_watchdog::ExitWatchdog;
use crate::file::OpenFiles;
use crate::file_system::FileSystem;
use crate::mount_point::{MOUNT_DEVICE, MountPoint, is_disconnected_mount};
use crate::namespace::Namespace;
use crate::outage::OutageMonitor;
use crate::own_thread::{hold_mount_namespace, run_on_own_thread};
use crate::page_cache::MappingMode;
use crate::reader_pool::{ReaderPool, SESSION_THREAD_COUNT};
use crate::restart::Restarter;
use crate::restart::control::enable_restarts;
use crate::restart::gate::Activity;
use crate::restart::saved_mount::{SavedMount, adopt_descriptor};
use crate::snapshots::{Router, SnapshotAdapter, SnapshotTrees};
use crate::supervisor::lock_replacements;

type Unmounter = Box<dyn FnOnce() -> io::Result<()> + Send>;

pub(crate) struct SessionOptions {
    /// The mount serves all users.
    pub(crate) is_shared: bool,
    pub(crate) has_explicit_timeout: bool,
    /// The mount point had a disconnected mount when this process started.
    pub(crate) replaces_mount: bool,
    pub(crate) buffering: Buffering,
    pub(crate) mapping_mode: MappingMode,
    pub(crate) flags: Vec<MountOption>,
    /// Those of a crashed mount that its replacement keeps.
    pub(crate) inherited_attributes: MountAttrFlags,
}

/// A file system that is mounted and served.
pub(crate) struct Session {
    pub(crate) file_system: &'static FileSystem,
    thread: JoinHandle<io::Result<()>>,
    restarter: &'static Restarter,
}

impl Session {
    /// Mounts `client`'s cluster on the absolute path `mount_point`, or continues the `saved` mount.
    /// Requests that wait run on the current runtime.
    pub(crate) fn start(
        client: Client,
        connector: Connector,
        config_path: &Path,
        mount_point: &Path,
        options: SessionOptions,
        saved: Option<SavedMount>,
    ) -> anyhow::Result<Self> {
        let SessionOptions {
            is_shared,
            has_explicit_timeout,
            buffering,
            mapping_mode,
            ref flags,
            ..
        } = options;
        let root_client = client.with_timeout(TRANSITION_TIMEOUT);
        let has_catalog = match &saved {
            Some(saved) => saved.has_catalog,
            None => {
                !futures::executor::block_on(SnapshotTrees::is_catalog_name_taken(&root_client))?
            }
        };
        if !has_catalog {
            tracing::warn!("the root has an entry `.snapshots`, which hides the list of snapshots");
        }
        verify_procfs()?;
        mapping_mode.check_privileges(is_shared)?;
        let classifier = Arc::new(StackClassifier);
        // A mount that continues has its source already, and its cluster file may be gone.
        let source =
            if saved.is_some() { config_path.into() } else { config_path.canonicalize()? };
        let block_mount = saved.is_none().then(|| create_block_mount(&source, &options)).flatten();
        let durability = Durability::new(block_mount.as_ref(), buffering);
        let mut files = OpenFiles::new(client.clone(), durability, mapping_mode);
        if let Some(saved) = &saved {
            files.page_cache.restore_context(&saved.files.page_cache);
            if saved.receives_sync {
                files.durability.record_syncfs_capability();
                hold_mount_namespace()?;
            }
        }
        let page_cache = files.page_cache.clone();
        let write_listener: WriteListener = Box::new(move |inode, action| {
            Box::pin(page_cache.clone().begin_socket_call(convert_inode(inode), action))
        });
        let proxy_server = ProxyServer::new(client.clone(), connector, write_listener)
            .context("cannot read the client credentials")?;
        let namespace = Namespace::new(client.clone(), classifier.clone());
        // Requests borrow the file system for the life of the process.
        let file_system = &*Box::leak(Box::new(FileSystem {
            namespace,
            classifier: classifier.clone(),
            directories: OpenDirectories::new(),
            files,
            outage_monitor: (!has_explicit_timeout).then(|| OutageMonitor::new(client.clone())),
            client,
            proxy_server,
        }));
        file_system.client.set_change_listener(Box::new(move |change| {
            Box::pin(async move {
                let _activity = Activity::begin_when_open().await;
                let page_cache = file_system.files.page_cache.clone();
                let outcome = page_cache.apply_foreign_change(&change).await;
                file_system.namespace.refresh_directory(change.inode).await;
                outcome
            })
        }))?;
        file_system.attach_barrier();
        let readers = Arc::new(ReaderPool::default());
        let dispatcher = Dispatcher::new(Handle::current(), readers.clone(), has_explicit_timeout);
        let trees = &*Box::leak(Box::new(SnapshotTrees::new(file_system.client.clone())));
        let adapter = Router {
            live: Adapter { file_system, dispatcher },
            snapshots: create_snapshot_adapter(
                trees,
                &readers,
                has_explicit_timeout,
                flags.contains(&MountOption::RO),
            ),
            has_catalog,
        };
        let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        let (session, unmounter, mount_point) = match &saved {
            Some(saved) => {
                let config = create_config(source, "varve", is_shared)?;
                let session = saved.negotiation.resume_session(
                    adapter,
                    adopt_descriptor(saved.device)?,
                    config,
                )?;
                let mount_point =
                    MountPoint { path: mount_point.into(), device: saved.device_number };
                (session, create_unmounter(mount_point.path.clone()), mount_point)
            }
            None => {
                let (session, unmounter) =
                    open_session(adapter, block_mount, mount_point, (&source, "varve"), &options)?;
                (session, unmounter, MountPoint::new(mount_point)?)
            }
        };
        readers.set_device(session.as_fd().try_clone_to_owned()?);
        let page_cache = &file_system.files.page_cache;
        page_cache.context.notifier.attach_mount(session.notifier(), session.as_fd().as_raw_fd());
        page_cache.context.inode_directory.attach_mount(mount_point.clone());
        mount_point.raise_read_ahead();
        MOUNT_DEVICE.get_or_init(|| mount_point.device);
        file_system.namespace.attach_mount(mount_point.clone(), session.notifier());
        let restarter = &*Box::leak(Box::new(Restarter {
            file_system,
            trees,
            has_catalog,
            mount_point: mount_point.clone(),
            device: session.as_fd().try_clone_to_owned()?,
            runtime: Handle::current(),
            exit_watchdog: None.into(),
        }));
        let durability = &file_system.files.durability;
        let had_buffers = buffering != Buffering::Never || mapping_mode == MappingMode::Writable;
        if options.replaces_mount && had_buffers && durability.receives_sync() {
            file_system.client.record_possible_loss()?;
            durability.require_sync()?;
        }
        let is_new_mount = saved.is_none();
        if rustix::process::geteuid().is_root() && !flags.contains(&MountOption::RO) {
            let predecessor = match (is_new_mount, options.replaces_mount) {
                (false, _) => Predecessor::Restarted,
                (true, true) => Predecessor::Crashed,
                (true, false) => Predecessor::None,
            };
            let is_mappable = mapping_mode == MappingMode::Writable;
            let table = CrashTable::open_table(mount_point.device, predecessor, is_mappable)?;
            file_system.client.set_crash_record(Box::leak(Box::new(table)))?;
        }
        if let Some(standby) = saved.as_ref().and_then(|saved| saved.standby) {
            standby.release_standby()?;
        }
        let exit_watchdog = ExitWatchdog::start(mount_point.device).inspect_err(|error| {
            tracing::warn!(%error, "cannot use fusectl: a killed mount may need `umount -f` to exit");
        });
        *restarter.exit_watchdog.lock() = exit_watchdog.ok();
        if let Some(saved) = saved {
            saved.restore_mount(restarter)?;
        }
        tokio::spawn(page_cache.clone().refresh_open_files());
        let thread = std::thread::spawn(move || session.run());
        if is_new_mount {
            page_cache.context.inode_directory.cache_entry();
            futures::executor::block_on(page_cache.context.measure_request_limit());
        }
        tokio::spawn(file_system.run_loss_reporter());
        if is_new_mount && !verify_symbols(&mount_point.path) {
            tracing::warn!(
                "cannot recognize permission checks in /proc/TID/stack, which needs CAP_SYS_ADMIN: \
                 path walks will be slow, and need every stripe of each directory"
            );
        }
        tokio::spawn(unmount_on_signal(
            mount_point,
            restarter.device.try_clone()?,
            unmounter,
            signals,
        ));
        enable_restarts(restarter);
        Ok(Self { file_system, thread, restarter })
    }

    /// Returns when the file system is unmounted and its last file is closed.
    pub(crate) fn wait_for_end(self) -> anyhow::Result<()> {
        let result = join_session(self.thread);
        self.restarter.exit_watchdog.lock().take();
        result
    }
}

pub(crate) fn join_session(thread: JoinHandle<io::Result<()>>) -> anyhow::Result<()> {
    Ok(thread.join().map_err(|_| anyhow!("the session thread panicked"))??)
}

fn create_snapshot_adapter(
    trees: &'static SnapshotTrees,
    readers: &Arc<ReaderPool>,
    has_explicit_timeout: bool,
    is_read_only: bool,
) -> SnapshotAdapter {
    let dispatcher = Dispatcher::new(Handle::current(), readers.clone(), has_explicit_timeout);
    SnapshotAdapter { trees, dispatcher, is_read_only }
}

/// Mounts the snapshot that is the root of `trees`, and returns the thread that serves it until the unmount.
pub(crate) fn start_snapshot_session(
    trees: SnapshotTrees,
    config_path: &Path,
    mount_point: &Path,
    options: SessionOptions,
) -> anyhow::Result<JoinHandle<io::Result<()>>> {
    verify_procfs()?;
    let (trees, readers) = (Box::leak(Box::new(trees)), Arc::default());
    let adapter = create_snapshot_adapter(trees, &readers, options.has_explicit_timeout, true);
    // With the type of a live mount, commands would take its paths for live ones.
    let source = (&*config_path.canonicalize()?, "varve-snapshot");
    let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    let (session, unmounter) = open_session(adapter, None, mount_point, source, &options)?;
    readers.set_device(session.as_fd().try_clone_to_owned()?);
    let mount_point = MountPoint::new(mount_point)?;
    mount_point.raise_read_ahead();
    MOUNT_DEVICE.get_or_init(|| mount_point.device);
    let connection = session.as_fd().try_clone_to_owned()?;
    tokio::spawn(unmount_on_signal(mount_point, connection, unmounter, signals));
    Ok(std::thread::spawn(move || session.run()))
}

/// Returns `None` for a mount that cannot be of type `fuseblk`, or has no writes.
fn create_block_mount(source: &Path, options: &SessionOptions) -> Option<BlockMount> {
    if !rustix::process::geteuid().is_root() || options.flags.contains(&MountOption::RO) {
        return None;
    }
    let report_error = |error: &anyhow::Error| {
        tracing::warn!(
            "cannot mount as fuseblk, so each write may have to wait for its disks: {error:#}"
        );
    };
    BlockMount::create(source, convert_flags(options)).inspect_err(report_error).ok()
}

fn convert_flags(
    SessionOptions { flags, inherited_attributes, .. }: &SessionOptions,
) -> MountAttrFlags {
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    attributes.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, flags.contains(&MountOption::NoExec));
    attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, flags.contains(&MountOption::RO));
    attributes | *inherited_attributes
}

/// Mounts on `path`, and answers the kernel's INIT. Also returns the function that unmounts.
fn open_session<F: fuser::Filesystem>(
    adapter: F,
    block_mount: Option<BlockMount>,
    path: &Path,
    (source, subtype): (&Path, &str),
    options: &SessionOptions,
) -> anyhow::Result<(fuser::Session<F>, Unmounter)> {
    let mut config = create_config(source.into(), subtype, options.is_shared)?;
    config.mount_options.extend(options.flags.iter().cloned());
    let replaces_mount = options.replaces_mount;
    let _lock = replaces_mount.then(lock_replacements).transpose()?;
    ensure!(
        !replaces_mount || is_disconnected_mount(path),
        "the crashed mount has been unmounted or replaced meanwhile"
    );
    let mount = match block_mount {
        Some(block_mount) => block_mount.into_mount(),
        // fuser needs the attributes of the mount point.
        None if replaces_mount => {
            DetachedMount::create_without_device(source, subtype, convert_flags(options))?
        }
        None => {
            let mut session = fuser::Session::new(adapter, path, &config)?;
            let mut unmounter = session.unmount_callable();
            return Ok((session, Box::new(move || unmounter.unmount())));
        }
    };
    if replaces_mount {
        inherit_table(MountPoint::new(path)?.device, mount.read_device()?)
            .context("cannot copy the crashed mount's list of unsynced files")?;
    }
    let connection = mount.attach(path, replaces_mount)?;
    let unmount = create_unmounter(path.into());
    match fuser::Session::from_fd(adapter, connection, config.acl, config) {
        Ok(session) => Ok((session, unmount)),
        Err(error) => Ok(unmount().and(Err(error))?),
    }
}

fn create_unmounter(path: PathBuf) -> Unmounter {
    Box::new(move || {
        if rustix::process::geteuid().is_root() {
            return Ok(run_on_own_thread(|_| {
                rustix::mount::unmount(&path, UnmountFlags::DETACH)
            })??);
        }
        // It logs its own error.
        Command::new("fusermount3").arg("-uz").arg(path).status().map(drop)
    })
}

fn create_config(
    config_path: PathBuf,
    subtype: &str,
    is_shared: bool,
) -> anyhow::Result<fuser::Config> {
    let config_path = config_path.into_os_string().into_string();
    let config_path = config_path.map_err(|path| anyhow!("the path {path:?} is not UTF-8"))?;
    let mut config = fuser::Config::default();
    // `varve cluster stop` finds its mounts by this source and type.
    config.mount_options = vec![
        MountOption::FSName(config_path),
        MountOption::Subtype(subtype.into()),
        MountOption::NoAtime,
        MountOption::DefaultPermissions,
    ];
    if is_shared {
        config.acl = SessionACL::All;
    }
    config.n_threads = Some(SESSION_THREAD_COUNT);
    Ok(config)
}

/// Returns false once the kernel has ended `connection`, which is a descriptor of `/dev/fuse`.
fn is_connected(connection: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(connection, PollFlags::empty())], Some(&Timespec::default())) == Ok(0)
}

/// Detaches the mount at either signal. It is served until its last file is closed.
async fn unmount_on_signal(
    mount_point: MountPoint,
    connection: OwnedFd,
    unmounter: Unmounter,
    [mut terminate, mut interrupt]: [Signal; 2],
) {
    loop {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        // Unmounting goes by path, where another mount may have replaced or covered this one.
        // That one may have the same device number, but only after this connection has ended.
        if mount_point.is_attached() && is_connected(&connection) {
            break;
        }
        tracing::warn!(path = ?mount_point.path, "not unmounting: the path has another file system");
    }
    // On a thread of its own, because unmounting can send requests to this process.
    std::thread::spawn(move || {
        if let Err(error) = unmounter() {
            tracing::error!(%error, "cannot unmount");
        }
    });
}
