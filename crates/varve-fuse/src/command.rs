//! `varve mount`: options, the background process, and the mount's life cycle.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use fuser::{MountOption, Session, SessionACL, SessionUnmounter};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::Node;

use crate::adapter::Adapter;
use crate::dispatch::Dispatcher;
use crate::event_loop::EventLoop;
use crate::mount::Mount;

/// Bound on the wait for the cluster at the start, and for unsynced data at the end, when
/// `--timeout` is `never`.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(60);

/// Threads for the connections to data servers. Each encrypts about a gigabyte per second.
const DATA_THREAD_COUNT: usize = 4;
/// Marks the background process, which reports on stdout when it has mounted.
const BACKGROUND_VARIABLE: &str = "VARVE_MOUNT_BACKGROUND";

/// The options of `varve mount`.
#[derive(Debug, clap::Args)]
pub struct MountArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// How long calls wait for a server, from when it became unreachable, or `never`
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_timeout)]
    timeout: Timeout,
    /// Stay in the foreground until the file system is unmounted
    #[arg(long)]
    foreground: bool,
    /// Append the log of the background process to this file
    #[arg(long, value_name = "FILE", conflicts_with = "foreground")]
    log_file: Option<PathBuf>,
    /// Serve all users, as a mount by root does (needs user_allow_other in /etc/fuse.conf)
    #[arg(long)]
    allow_other: bool,
    /// An existing directory
    #[arg(value_name = "PATH")]
    mount_point: PathBuf,
}

#[derive(Debug, Clone, Copy)]
struct Timeout(Option<Duration>);

fn parse_timeout(text: &str) -> Result<Timeout, &'static str> {
    if text == "never" {
        return Ok(Timeout(None));
    }
    let timeout = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    match timeout {
        Some(timeout) if !timeout.is_zero() => Ok(Timeout(Some(timeout))),
        _ => Err("expected a positive count of seconds, or `never`"),
    }
}

/// Mounts the file system. Without `--foreground`, it runs this process's command line again in
/// the background, and returns when the mount is ready.
pub fn run_mount(args: MountArgs) -> anyhow::Result<()> {
    if !args.foreground && std::env::var_os(BACKGROUND_VARIABLE).is_none() {
        return start_background_process();
    }
    serve_mount(&args).with_context(|| format!("cannot mount {:?}", args.mount_point))
}

fn start_background_process() -> anyhow::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env(BACKGROUND_VARIABLE, "1");
    let process = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn();
    let mut process = process.context("cannot start the background process")?;
    if process.stdout.take().expect("stdout is piped").read(&mut [0])? > 0 {
        return Ok(());
    }
    let status = process.wait()?;
    // The process has printed its error.
    std::process::exit(status.code().ok_or_else(|| anyhow!("the mount ended with {status}"))?)
}

/// Reports readiness to the starting process, and lets go of its terminal, pipes and directory.
fn detach_process(log_file: &File) -> anyhow::Result<()> {
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    rustix::stdio::dup2_stderr(log_file)?;
    std::io::stdout().write_all(b"\n")?;
    Ok(rustix::stdio::dup2_stdout(log_file)?)
}

fn create_session_config(args: &MountArgs) -> anyhow::Result<fuser::Config> {
    let config_path = args.config.canonicalize()?.into_os_string().into_string();
    let config_path = config_path.map_err(|path| anyhow!("the path {path:?} is not UTF-8"))?;
    let mut config = fuser::Config::default();
    // `varve cluster stop` finds its mounts by this source and type.
    config.mount_options = vec![
        MountOption::FSName(config_path),
        MountOption::Subtype("varve".into()),
        MountOption::NoAtime,
    ];
    if args.allow_other || rustix::process::geteuid().is_root() {
        config.acl = SessionACL::All;
    }
    Ok(config)
}

/// Detaches the mount at `SIGTERM` or `SIGINT`. It is served until its last file is closed.
fn unmount_on_signal(mut unmounter: SessionUnmounter) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        // On a thread of its own, because unmounting can send requests to this process.
        std::thread::spawn(move || {
            unmounter.unmount().unwrap_or_else(|error| tracing::error!(%error, "cannot unmount"));
        });
    });
    Ok(())
}

fn serve_mount(args: &MountArgs) -> anyhow::Result<()> {
    ensure!(std::fs::metadata(&args.mount_point)?.is_dir(), "it is not a directory");
    let log_path = args.log_file.clone().unwrap_or_else(|| "/dev/null".into());
    let log_file = File::options().append(true).create(true).open(&log_path);
    let log_file = log_file.with_context(|| format!("cannot open {log_path:?}"))?;

    // Requests borrow the runtime, the mount and the dispatcher for the life of the process.
    let runtime = &*Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
    let _runtime_context = runtime.enter();
    let client = runtime.block_on(connect_client(args))?;
    let config = create_session_config(args)?;
    let mount = Mount::new(client, args.mount_point.canonicalize()?, config.acl == SessionACL::All);
    let mount = &*Box::leak(Box::new(mount));
    let dispatcher = &*Box::leak(Box::new(Dispatcher::new(runtime)));

    let mut session = Session::new(Adapter { mount, dispatcher }, &args.mount_point, &config)?;
    let event_loop = EventLoop::new(runtime, session.as_fd().try_clone_to_owned()?)?;
    let event_loop = dispatcher.event_loop.get_or_init(|| event_loop);
    mount.notifier.get_or_init(|| session.notifier());
    unmount_on_signal(session.unmount_callable())?;
    if !args.foreground {
        detach_process(&log_file)?;
    }

    let session_thread = std::thread::spawn(move || session.run());
    event_loop.run_backup(|| session_thread.is_finished());
    let release = tokio::time::timeout(TRANSITION_TIMEOUT, mount.release_all_files());
    let release_result = runtime.block_on(release);
    runtime.block_on(mount.client.close());
    release_result.context("closed files were not synced")?;
    Ok(session_thread.join().map_err(|_| anyhow!("the session thread panicked"))??)
}

/// Returns a client that has reached the root directory.
async fn connect_client(args: &MountArgs) -> anyhow::Result<Client> {
    let Timeout(unreachable_timeout) = args.timeout;
    let options = ClientOptions { timeout: None, unreachable_timeout, ..Default::default() };
    let data_runtime = Builder::new_multi_thread()
        .worker_threads(DATA_THREAD_COUNT)
        .thread_name("data")
        .enable_all()
        .build()?;
    let data_runtime = Box::leak(Box::new(data_runtime)).handle().clone();
    let connector = Connector::from_cluster_file(&args.config)?.with_data_runtime(data_runtime);
    let client = connector.create_client(options);
    let root = Node::Directory(client.get_root());
    client.with_timeout(TRANSITION_TIMEOUT).get_permissions_of(root).await?;
    Ok(client)
}
