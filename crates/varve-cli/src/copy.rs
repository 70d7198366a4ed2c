//! `varve cp` and `varve cat`: file contents without a mount.

mod import;
mod local_file;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, IntoRawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use tokio::task::spawn_blocking;
use varve_client::proxy::get_descriptor_path;
use varve_client::{Client, File, OpenOptions, Symlinks};
use varve_proto::{Errno, Node, STRIPE_UNIT_BYTES};

pub(crate) use self::import::backup::{BackupArgs, run_backup};
pub(crate) use self::import::restore::{RestoreArgs, run_restore};
use crate::client::{ClientArgs, Failures};
use crate::file::mode::read_umask;
use crate::mount_identity::Membership;
use crate::operand::{Access, CLUSTER_PREFIX, Operand, OperandResolver};
use crate::text::{StdoutClosed, escape_bytes};

const CHUNK_BYTES: usize = STRIPE_UNIT_BYTES as usize;
/// Threads for TLS, which limits one connection to 1 or 2 GB/s.
const THREAD_COUNT: usize = 4;
/// The types of a mount, and of the file systems that can show a mount's files.
const STACKED_FILE_SYSTEMS: [rustix::fs::FsWord; 3] =
    [libc::FUSE_SUPER_MAGIC, libc::OVERLAYFS_SUPER_MAGIC, libc::NFS_SUPER_MAGIC];
/// An overlay may put the index of a layer into the highest bits of an inode number.
const OVERLAY_LAYER_BITS: u32 = 10;

#[derive(clap::Args)]
#[command(after_help = "Example: varve cp input.nc varve:/scratch/")]
pub(crate) struct CpArgs {
    /// Copy local trees into the cluster in parallel, with their attributes, hard links and holes.
    /// Repeat an interrupted command to resume it
    #[arg(short, long)]
    archive: bool,
    #[command(flatten)]
    import: import::ImportOptions,
    /// A local file, varve:PATH for a file in the cluster, or - for stdin
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<Location>,
    /// A local file or directory, varve:PATH for one in the cluster, or - for stdout
    target: Location,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub(crate) struct CatArgs {
    /// Files in the cluster
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Location {
    Local(PathBuf),
    Cluster(Operand),
    StandardStream,
}

impl From<OsString> for Location {
    fn from(text: OsString) -> Self {
        match text.as_bytes().strip_prefix(CLUSTER_PREFIX) {
            Some(_) => Self::Cluster(text.into()),
            None if text == "-" => Self::StandardStream,
            None => Self::Local(text.into()),
        }
    }
}

impl std::fmt::Display for Location {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Local(path) => formatter.write_str(&escape_bytes(path.as_os_str().as_bytes())),
            Self::Cluster(path) => path.fmt(formatter),
            Self::StandardStream => formatter.write_str("-"),
        }
    }
}

impl Location {
    fn get_local_path(&self) -> Option<&Path> {
        match self {
            Self::Local(path) => Some(path),
            Self::Cluster(_) | Self::StandardStream => None,
        }
    }

    async fn is_directory(
        &self,
        client: &Client,
        resolver: &OperandResolver,
    ) -> anyhow::Result<bool> {
        match self {
            Self::Local(path) => Ok(path.is_dir()),
            Self::Cluster(path) => {
                let path = resolver.resolve_path(client, path, Symlinks::Follow).await;
                let path = path.with_context(|| self.to_string())?;
                match path.resolve_node(client, Symlinks::Follow).await {
                    Err(error) if error == Errno::ENOENT => Ok(false),
                    result => Ok(result.with_context(|| self.to_string())?.is_directory()),
                }
            }
            Self::StandardStream => Ok(false),
        }
    }

    /// Returns the location of `source`'s last component in this directory.
    fn join_source_name(&self, source: &Self) -> anyhow::Result<Self> {
        let name = match source {
            Self::Local(path) => path.file_name().map(OsStr::as_bytes),
            Self::Cluster(path) => Some(path.get_name()),
            Self::StandardStream => None,
        };
        let name =
            name.with_context(|| format!("{source} has no file name to create in {self}"))?;
        Ok(match self {
            Self::Local(path) => Self::Local(path.join(OsString::from_vec(name.into()))),
            Self::Cluster(path) => Self::Cluster(Operand(path.0.join_name(name))),
            Self::StandardStream => Self::StandardStream,
        })
    }
}

/// An open source or target. Local calls run on another thread, so that signals are handled.
enum Stream {
    Local(Arc<fs::File>),
    Cluster(File),
}

impl Stream {
    /// Returns the stream and its permission bits.
    async fn open_source(
        client: &Client,
        resolver: &OperandResolver,
        location: &Location,
    ) -> anyhow::Result<(Self, u16)> {
        match location {
            Location::Local(path) => {
                let file = open_local_file(path, fs::File::options().read(true)).await?;
                let metadata = file.metadata()?;
                ensure!(!metadata.is_dir(), Errno::EISDIR);
                Ok((Self::Local(file), metadata.mode() as u16 & 0o777))
            }
            Location::Cluster(path) => {
                let path = resolver.resolve_path(client, path, Symlinks::Follow).await?;
                let file = path.open_file(client, OpenOptions::READ).await?;
                let permissions = client.get_permissions_of(Node::File(file.get_handle())).await?;
                Ok((Self::Cluster(file), permissions.mode & 0o777))
            }
            Location::StandardStream => Ok((Self::from_descriptor(io::stdin())?, 0o666)),
        }
    }

    fn from_descriptor(stream: impl AsFd) -> io::Result<Self> {
        Ok(Self::Local(Arc::new(stream.as_fd().try_clone_to_owned()?.into())))
    }

    /// Creates or empties the target. A new file gets `mode`.
    async fn open_target(
        client: &Client,
        resolver: &OperandResolver,
        location: &Location,
        source: &Self,
        mode: u16,
    ) -> anyhow::Result<Self> {
        let target = match location {
            Location::Local(path) => {
                let mut options = fs::File::options();
                options.write(true).create(true).mode(mode.into());
                Self::Local(open_local_file(path, &options).await?)
            }
            Location::StandardStream => Self::from_descriptor(io::stdout())?,
            Location::Cluster(path) => {
                let path = &resolver.resolve_path(client, path, Symlinks::Follow).await?;
                match path.create_and_open(client, mode).await {
                    Err(error) if error == Errno::EEXIST => {
                        Self::Cluster(path.open_file(client, OpenOptions::WRITE).await?)
                    }
                    result => return Ok(Self::Cluster(result?)),
                }
            }
        };
        ensure!(
            !target.is_same_file(client, resolver, source)?,
            "source and target are the same file"
        );
        match (&target, location) {
            (Self::Cluster(file), _) => file.truncate(0).await?,
            (Self::Local(file), Location::Local(_)) if file.metadata()?.is_file() => {
                let file = file.clone();
                spawn_blocking(move || file.set_len(0)).await??;
            }
            _ => {}
        }
        Ok(target)
    }

    /// A local file is a file of the cluster if it is on one of its mounts. A file system on top of a
    /// mount cannot be told from another of its type, so there the inode number decides.
    fn is_same_file(
        &self,
        client: &Client,
        resolver: &OperandResolver,
        other: &Self,
    ) -> anyhow::Result<bool> {
        match (self, other) {
            (Self::Cluster(file), Self::Cluster(other)) => {
                Ok(file.get_handle() == other.get_handle())
            }
            (Self::Cluster(file), Self::Local(local))
            | (Self::Local(local), Self::Cluster(file)) => {
                let metadata = local.metadata()?;
                Ok((metadata.ino() ^ file.get_handle().inode.0) << OVERLAY_LAYER_BITS == 0
                    && STACKED_FILE_SYSTEMS.contains(&rustix::fs::fstatfs(local)?.f_type)
                    && resolver.classify_file(client, &get_descriptor_path(local))?
                        != Membership::Other)
            }
            (Self::Local(_), Self::Local(_)) => Ok(false),
        }
    }

    /// Returns the next bytes, or none at the end.
    async fn read_chunk(&self, offset: u64) -> anyhow::Result<Bytes> {
        let file = match self {
            Self::Cluster(file) => return Ok(file.read_at(offset, CHUNK_BYTES).await?),
            Self::Local(file) => file.clone(),
        };
        let read_chunk = move || {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            (&*file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk).map(|_| chunk.into())
        };
        Ok(spawn_blocking(read_chunk).await??)
    }

    async fn write_chunk(&self, offset: u64, chunk: Bytes) -> anyhow::Result<()> {
        let file = match self {
            Self::Cluster(file) => return Ok(file.write_at(offset, &chunk).await?),
            Self::Local(file) => file.clone(),
        };
        match spawn_blocking(move || (&*file).write_all(&chunk)).await? {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
            result => Ok(result?),
        }
    }

    /// A local regular file is made durable if `syncs_local_file`.
    async fn close_stream(self, syncs_local_file: bool) -> anyhow::Result<()> {
        let file = match self {
            Self::Cluster(file) => return Ok(file.close().await?),
            Self::Local(file) => Arc::into_inner(file).context("a write is still in progress")?,
        };
        let close_file = move || {
            if syncs_local_file && file.metadata()?.is_file() {
                match file.sync_all() {
                    // The file system has no fsync.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                    result => result?,
                }
            }
            // SAFETY: `into_raw_fd` gives up the ownership of the descriptor.
            let result = unsafe { libc::close(file.into_raw_fd()) };
            if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
        };
        Ok(spawn_blocking(close_file).await??)
    }
}

async fn open_local_file(path: &Path, options: &fs::OpenOptions) -> anyhow::Result<Arc<fs::File>> {
    let (path, options) = (path.to_owned(), options.clone());
    Ok(Arc::new(spawn_blocking(move || options.open(path)).await??))
}

async fn copy_file(
    client: &Client,
    resolver: &OperandResolver,
    source: &Location,
    target: &Location,
) -> anyhow::Result<()> {
    let (name_source, name_target) = (|| source.to_string(), || target.to_string());
    let (reader, mode) = Stream::open_source(client, &resolver.with_read_access(), source)
        .await
        .with_context(name_source)?;
    // An unreadable source leaves the target as it is.
    let mut chunk = reader.read_chunk(0).await.with_context(name_source)?;
    let writer = Stream::open_target(client, resolver, target, &reader, mode)
        .await
        .with_context(name_target)?;
    let mut offset = 0;
    while !chunk.is_empty() {
        let next_offset = offset + chunk.len() as u64;
        let (written, next_chunk) =
            tokio::join!(writer.write_chunk(offset, chunk), reader.read_chunk(next_offset));
        written.with_context(name_target)?;
        (offset, chunk) = (next_offset, next_chunk.with_context(name_source)?);
    }
    writer.close_stream(matches!(target, Location::Local(_))).await.with_context(name_target)
}

fn copy_files(
    args: &ClientArgs,
    sources: &[Location],
    target: &Location,
) -> anyhow::Result<ExitCode> {
    let (failures, umask) = (Failures::default(), read_umask());
    let resolver = &OperandResolver::new(&args.config, Access::Change)?;
    args.run_with_clients(THREAD_COUNT, async |clients| {
        let client = &clients[0].clone().with_umask(umask);
        let is_directory = target.is_directory(client, resolver).await?;
        let is_stream = matches!(target, Location::StandardStream);
        ensure!(is_directory || is_stream || sources.len() == 1, "{target}: {}", Errno::ENOTDIR);
        let mut written_targets = HashSet::new();
        for source in sources {
            let target = if is_directory { &target.join_source_name(source)? } else { target };
            let result = match is_directory && written_targets.contains(target) {
                true => Err(anyhow!("{source}: an earlier source has the same last component")),
                false => copy_file(client, resolver, source, target).await,
            };
            written_targets.extend(result.is_ok().then(|| target.clone()));
            match result {
                Err(error) if error.is::<StdoutClosed>() => return Err(error),
                result => failures.check_result(result),
            };
        }
        Ok(())
    })?;
    Ok(failures.get_exit_code())
}

pub(crate) fn run_cp(args: CpArgs) -> anyhow::Result<ExitCode> {
    if args.archive {
        let sources: Option<Vec<_>> = args.sources.iter().map(Location::get_local_path).collect();
        let (Some(sources), Location::Cluster(target)) = (sources, &args.target) else {
            let message = "-a requires local sources, and a target of the form varve:PATH\n";
            clap::Error::raw(clap::error::ErrorKind::InvalidValue, message).exit();
        };
        return import::import_trees(&args.client, &sources, target, args.import);
    }
    let is_local = |location: &&Location| !matches!(location, Location::Cluster(_));
    if let Some(source) = args.sources.iter().find(is_local).filter(|_| is_local(&&args.target)) {
        let message = format!(
            "neither {source} nor {} is in the cluster: write a cluster path as varve:PATH\n",
            args.target
        );
        clap::Error::raw(clap::error::ErrorKind::InvalidValue, message).exit();
    }
    copy_files(&args.client, &args.sources, &args.target)
}

pub(crate) fn run_cat(args: CatArgs) -> anyhow::Result<ExitCode> {
    let sources: Vec<_> = args.paths.into_iter().map(Location::Cluster).collect();
    copy_files(&args.client, &sources, &Location::StandardStream)
}
