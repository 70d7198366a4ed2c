//! The background processes of a mount: how they start, report readiness and log.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;

use anyhow::{Context, anyhow};

/// Marks a background process. It has the directory to which the paths of the command line are relative.
const DIRECTORY_VARIABLE: &str = "VARVE_MOUNT_BACKGROUND";
/// Marks the standby of a restart. It has the path of the installed binary.
pub(crate) const STANDBY_VARIABLE: &str = "VARVE_MOUNT_STANDBY";
/// Where `systemd-cat` and services connect.
const JOURNAL_SOCKET_PATH: &str = "/run/systemd/journal/stdout";
/// The identifier, no unit, the priority `info`, no level prefixes, and no forwarding to three other logs.
const JOURNAL_HEADER: &[u8] = b"varve-mount\n\n6\n0\n0\n0\n0\n";

/// Returns the working directory of the command that has started this background process.
pub(crate) fn find_start_directory() -> Option<PathBuf> {
    std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from)
}

/// Returns the path by which this process was started, which may lead to a new version now. Its symbolic
/// links are unresolved, since an upgrade may redirect one. Once a link or a directory of it is gone, this
/// returns the path that the binary had at the first call, which precedes any `chdir`.
pub(crate) fn get_program_path() -> io::Result<&'static Path> {
    static PATHS: OnceLock<[PathBuf; 2]> = OnceLock::new();
    let start_path = std::env::var_os(STANDBY_VARIABLE)
        .unwrap_or(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()).into());
    let paths = [std::path::absolute(start_path)?, std::env::current_exe()?];
    let [start_path, resolved_path] = PATHS.get_or_init(|| paths);
    Ok(if start_path.exists() { start_path } else { resolved_path })
}

/// Returns this process's command line with another `subcommand`, for a background process.
pub(crate) fn create_command(subcommand: &str) -> io::Result<Command> {
    create_program_command(get_program_path()?, subcommand)
}

/// Like [`create_command`], for the binary at `program_path`.
pub(crate) fn create_program_command(program_path: &Path, subcommand: &str) -> io::Result<Command> {
    let mut arguments = Vec::from_iter(std::env::args_os().skip(1));
    let is_value = |previous: &OsString| previous == "--config" || previous == "--timeout";
    let is_subcommand = |&index: &usize| {
        !arguments[index].as_encoded_bytes().starts_with(b"-")
            && !arguments[..index].last().is_some_and(is_value)
    };
    let index = (0..arguments.len()).find(is_subcommand).expect("the arguments were parsed");
    arguments[index] = subcommand.into();
    // Absolute paths need no working directory.
    let directory = find_start_directory().or(std::env::current_dir().ok()).unwrap_or("/".into());
    let mut command = Command::new(program_path);
    command.arg0(get_program_path()?).env_remove(STANDBY_VARIABLE);
    command.args(arguments).env(DIRECTORY_VARIABLE, directory);
    command.stdin(Stdio::null()).stdout(Stdio::piped());
    Ok(command)
}

/// Starts a background process. Returns it, and whether it has become ready before its exit.
pub(crate) fn try_start_process(command: &mut Command) -> anyhow::Result<(Child, bool)> {
    let mut process = command.spawn().context("cannot start the background process")?;
    let is_ready = process.stdout.take().expect("stdout is piped").read(&mut [0])? > 0;
    Ok((process, is_ready))
}

/// Like [`try_start_process`], but exits with the status of a process that fails.
pub(crate) fn start_process(command: &mut Command) -> anyhow::Result<Child> {
    let (mut process, is_ready) = try_start_process(command)?;
    if is_ready {
        return Ok(process);
    }
    let status = process.wait()?;
    // The process has printed its error.
    std::process::exit(status.code().ok_or_else(|| anyhow!("the mount ended with {status}"))?)
}

/// Opens the file at `path`, or by default the system's journal if there is one.
pub(crate) fn open_log(path: Option<&Path>) -> anyhow::Result<OwnedFd> {
    if path.is_none()
        && let Ok(journal) = connect_journal()
    {
        return Ok(journal.into());
    }
    let path = path.unwrap_or("/dev/null".as_ref());
    let file = File::options().append(true).create(true).open(path);
    Ok(file.with_context(|| format!("cannot open {path:?}"))?.into())
}

fn connect_journal() -> io::Result<UnixStream> {
    let mut stream = UnixStream::connect(JOURNAL_SOCKET_PATH)?;
    stream.write_all(JOURNAL_HEADER)?;
    // A stalled journal loses records, and stops no request.
    stream.set_nonblocking(true)?;
    Ok(stream)
}

/// Reports readiness to the starting process, and lets go of its terminal, pipes and directory.
pub(crate) fn detach_process(log: &OwnedFd) -> anyhow::Result<()> {
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    rustix::stdio::dup2_stderr(log)?;
    io::stdout().write_all(b"\n")?;
    Ok(rustix::stdio::dup2_stdout(log)?)
}
