//! `varve cp -a`: copies local trees into the cluster, in parallel.
//!
//! A copy gets its modification time last. A target with its source's size and time is therefore
//! complete, and a repeated command skips it.

use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::{JoinSet, spawn_blocking};
use varve_client::{Client, Error, OpenOptions, Symlinks};
use varve_proto::{
    AttributeChanges, DirectoryHandle, Errno, FileHandle, FileKind, LayoutRequest, MODE_SETGID,
    MODE_SETUID, Name, Node, TimeChange, Timestamp, XattrChange,
};

use super::local_file::{Chunk, ChunkReader, Xattrs, read_special_file, read_xattrs};
use crate::client::{ClientArgs, Failures, find_client_error};
use crate::operand::{Operand, OperandResolver};
use crate::text::VarvePath;
use crate::tree::{create_progress_bar, get_worker_count};

/// Files in progress. Each holds a descriptor, and the usual limit is 1,024.
const MAX_FILE_COUNT: usize = 768;
/// Directories with a task of their own. Further ones are copied by their parent's task.
const MAX_DIRECTORY_TASK_COUNT: usize = 512;
/// Names the source of a target that an unfinished command has made. Without it, the repeated
/// command would find a directory there, and copy into it.
const SOURCE_XATTR: &[u8] = b"user.varve.import_source";

struct Importer {
    clients: Vec<Client>,
    task_count: AtomicUsize,
    file_permits: Arc<Semaphore>,
    directory_permits: Arc<Semaphore>,
    linked_files: Mutex<FxHashMap<LocalInode, Arc<OnceCell<FileHandle>>>>,
    failures: Failures,
    progress: ProgressBar,
}

/// A device and an inode number.
type LocalInode = (u64, u64);

struct Source {
    path: PathBuf,
    metadata: Metadata,
    xattrs: Xattrs,
}

struct Target {
    parent: DirectoryHandle,
    name: Name,
    /// False if this command has made `parent`.
    may_exist: bool,
}

pub(super) fn import_trees(
    args: &ClientArgs,
    sources: &[&Path],
    target: &Operand,
    is_target_exact: bool,
) -> anyhow::Result<ExitCode> {
    let resolver = OperandResolver::new(&args.config)?;
    args.run_with_clients(get_worker_count(), async |clients| {
        let client = &clients[0];
        let target_path = resolver.resolve_path(client, target, Symlinks::Follow).await?;
        let importer = Arc::new(Importer {
            clients: clients.into(),
            task_count: AtomicUsize::new(0),
            file_permits: Arc::new(Semaphore::new(MAX_FILE_COUNT)),
            directory_permits: Arc::new(Semaphore::new(MAX_DIRECTORY_TASK_COUNT)),
            linked_files: Mutex::default(),
            failures: Failures::default(),
            progress: create_progress_bar(false),
        });
        let is_directory = match client.resolve_path(&target_path, Symlinks::Follow).await {
            Err(Error::Errno(Errno::ENOENT)) => false,
            result => result.with_context(|| target.to_string())?.is_directory(),
        };
        let is_parent = is_directory && !is_target_exact;
        ensure!(is_parent || sources.len() == 1, "{target}: {}", Errno::ENOTDIR);
        let mut paths = Vec::new();
        for &source in sources {
            let source_text = std::path::absolute(source)?.into_os_string();
            let is_resumed = is_directory
                && match client.get_xattr(&target_path, SOURCE_XATTR).await {
                    Err(Error::Errno(_)) => false,
                    value => value? == source_text.as_bytes(),
                };
            let path = match VarvePath(source.as_os_str().as_bytes().into()).split_last().1 {
                b"" | b"." | b".." => target_path.clone(),
                name if is_parent && !is_resumed => target_path.join_name(name),
                _ => target_path.clone(),
            };
            ensure!(!paths.contains(&path), "{source:?}: an earlier source has the same target");
            if let Some(source_path) = resolver.find_mounted_path(client, source).await? {
                let is_inside = path.join_name(b"").0.starts_with(&source_path.join_name(b"").0);
                ensure!(!is_inside, "cannot copy {source:?} into itself");
            }
            paths.push(path);
        }
        for (&source, path) in sources.iter().zip(paths) {
            let result = importer.copy_operand(source, &path, path == target_path).await;
            importer.check_result(source, result)?;
        }
        Ok(importer.failures.get_exit_code())
    })
}

impl Source {
    async fn read_metadata(path: &Path) -> anyhow::Result<Self> {
        let path = path.to_owned();
        let read_source = move || {
            Ok(Self { metadata: fs::symlink_metadata(&path)?, xattrs: read_xattrs(&path)?, path })
        };
        spawn_blocking(read_source).await?
    }

    fn get_modify_time(&self) -> Timestamp {
        convert_time(self.metadata.mtime(), self.metadata.mtime_nsec())
    }

    /// Gives `node` the extended attributes, owner, mode and times of this source.
    async fn copy_attributes(&self, client: &Client, node: Node) -> anyhow::Result<()> {
        for (name, value) in &self.xattrs {
            let result = client.change_xattr_of(node, name, XattrChange::Set(value.clone())).await;
            result.with_context(|| format!("cannot set {}", name.escape_ascii()))?;
        }
        let metadata = &self.metadata;
        let mut changes = AttributeChanges {
            mode: (!metadata.is_symlink()).then_some(metadata.mode() as u16 & 0o7777),
            uid: Some(metadata.uid()),
            gid: Some(metadata.gid()),
            access_time: Some(TimeChange::At(convert_time(
                metadata.atime(),
                metadata.atime_nsec(),
            ))),
            modify_time: Some(TimeChange::At(self.get_modify_time())),
            ..Default::default()
        };
        loop {
            match client.set_attributes_of(node, changes).await {
                // As with cp(1), a user who may not keep the owner tries the group, and then neither.
                Err(Error::Errno(Errno::EPERM))
                    if changes.uid.take().or_else(|| changes.gid.take()).is_some() =>
                {
                    changes.mode = changes.mode.map(|mode| mode & !(MODE_SETUID | MODE_SETGID));
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Copies anything but a directory.
    async fn copy_file(&self, client: &Client, target: &Target) -> anyhow::Result<FileHandle> {
        let size = self.metadata.len();
        let old_attributes = target.find_attributes(client).await?;
        if let Some(attributes) = old_attributes
            && let Node::File(file) = attributes.node
            && (file.kind == FileKind::Regular) == self.metadata.is_file()
            && (attributes.size, attributes.modify_time) == (size, self.get_modify_time())
        {
            return Ok(file);
        }
        // An unreadable source leaves the target as it is.
        let mut next_chunk = None;
        let mut special_file = None;
        if self.metadata.is_file() {
            let path = self.path.clone();
            next_chunk =
                spawn_blocking(move || ChunkReader::open(&path, size)?.read_chunk()).await??;
        } else {
            special_file = Some(read_special_file(&self.path, &self.metadata)?);
        }
        let Target { parent, ref name, .. } = *target;
        if old_attributes.is_some() {
            client.unlink_at(parent, name.clone()).await?;
        }
        let handle = if let Some(special_file) = special_file {
            let mode = if self.metadata.is_symlink() { 0o777 } else { 0o600 };
            client.create_at(parent, name.clone(), special_file, mode).await?.handle
        } else {
            let (file, _) =
                client.create_open_file(parent, name.clone(), 0o600, OpenOptions::WRITE).await?;
            let mut written_size = 0;
            while let Some(Chunk { offset, bytes, reader }) = next_chunk.take() {
                file.write_at(offset, &bytes).await?;
                written_size = offset + bytes.len() as u64;
                if let Some(reader) = reader {
                    next_chunk = spawn_blocking(|| reader.read_chunk()).await??;
                }
            }
            if written_size < size {
                file.truncate(size).await?;
            }
            let handle = file.get_handle();
            file.close().await?;
            handle
        };
        self.copy_attributes(client, Node::File(handle)).await?;
        Ok(handle)
    }
}

fn convert_time(seconds: i64, nanoseconds: i64) -> Timestamp {
    Timestamp(seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds))
}

impl Target {
    async fn find_attributes(
        &self,
        client: &Client,
    ) -> Result<Option<varve_proto::Attributes>, Error> {
        if !self.may_exist {
            return Ok(None);
        }
        match client.stat_at(self.parent, self.name.clone()).await {
            Err(Error::Errno(Errno::ENOENT)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns a directory that its owner may write, and whether it existed.
    async fn ensure_directory(&self, client: &Client) -> Result<(DirectoryHandle, bool), Error> {
        let Some(attributes) = self.find_attributes(client).await? else {
            let name = self.name.clone();
            let created = client.mkdir_at(self.parent, name, 0o700, LayoutRequest::Default).await?;
            return Ok((created.handle, false));
        };
        let Node::Directory(directory) = attributes.node else { return Err(Errno::ENOTDIR.into()) };
        if attributes.permissions.mode & 0o700 != 0o700 {
            let mode = Some(attributes.permissions.mode | 0o700);
            let changes = AttributeChanges { mode, ..Default::default() };
            client.set_attributes_of(attributes.node, changes).await?;
        }
        Ok((directory, true))
    }

    async fn ensure_link(&self, client: &Client, file: FileHandle) -> Result<(), Error> {
        if let Some(attributes) = self.find_attributes(client).await? {
            if attributes.node == Node::File(file) {
                return Ok(());
            }
            client.unlink_at(self.parent, self.name.clone()).await?;
        }
        client.link_at(file, self.parent, self.name.clone()).await.map(drop)
    }
}

impl Importer {
    fn select_client(&self) -> &Client {
        &self.clients[self.task_count.fetch_add(1, Ordering::Relaxed) % self.clients.len()]
    }

    /// Reports a final error, and returns a retryable one, which ends the command.
    fn check_result(&self, path: &Path, result: anyhow::Result<()>) -> anyhow::Result<()> {
        self.progress.inc(1);
        let Err(error) = result.with_context(|| format!("cannot copy {path:?}")) else {
            return Ok(());
        };
        if find_client_error(&error).is_some_and(Error::is_retryable) {
            return Err(error);
        }
        self.progress.suspend(|| self.failures.check_result::<()>(Err(error)));
        Ok(())
    }

    async fn copy_operand(
        self: &Arc<Self>,
        source_path: &Path,
        path: &VarvePath,
        is_target_operand: bool,
    ) -> anyhow::Result<()> {
        let client = &self.clients[0];
        let source = Source::read_metadata(source_path).await?;
        if source.metadata.is_dir() && client.resolve_directory(path).await == Ok(client.get_root())
        {
            return self.copy_entries(source_path, client.get_root(), true).await;
        }
        let path = path.0.strip_suffix(b"/.").unwrap_or(&path.0);
        let (parent, name) = client.resolve_parent(path).await?;
        let target = Target { parent, name, may_exist: true };
        if !(source.metadata.is_dir() && is_target_operand) {
            return self.copy_entry(source_path, target).await;
        }
        let (directory, has_existed) = target.ensure_directory(client).await?;
        let node = Node::Directory(directory);
        let source_text = std::path::absolute(source_path)?.as_os_str().as_bytes().into();
        client.change_xattr_of(node, SOURCE_XATTR, XattrChange::Set(source_text)).await?;
        self.copy_entries(source_path, directory, has_existed).await?;
        if self.failures.get_exit_code() == ExitCode::SUCCESS {
            client.change_xattr_of(node, SOURCE_XATTR, XattrChange::Remove).await?;
        }
        source.copy_attributes(client, node).await
    }

    async fn copy_entry(self: &Arc<Self>, path: &Path, target: Target) -> anyhow::Result<()> {
        let client = self.select_client();
        let source = Source::read_metadata(path).await?;
        if source.metadata.is_dir() {
            let (directory, has_existed) = target.ensure_directory(client).await?;
            self.copy_entries(path, directory, has_existed).await?;
            return source.copy_attributes(client, Node::Directory(directory)).await;
        }
        if source.metadata.nlink() == 1 {
            return source.copy_file(client, &target).await.map(drop);
        }
        let inode = (source.metadata.dev(), source.metadata.ino());
        let first_copy = self.linked_files.lock().entry(inode).or_default().clone();
        let mut is_first_name = false;
        let copy_file = || {
            is_first_name = true;
            source.copy_file(client, &target)
        };
        let file = *first_copy.get_or_try_init(copy_file).await?;
        if !is_first_name {
            target.ensure_link(client, file).await?;
        }
        Ok(())
    }

    fn copy_entries(
        self: &Arc<Self>,
        path: &Path,
        parent: DirectoryHandle,
        may_exist: bool,
    ) -> BoxFuture<'static, anyhow::Result<()>> {
        let importer = self.clone();
        let path = path.to_owned();
        let list_entries = move || -> std::io::Result<Vec<_>> {
            let describe_entry = |entry: fs::DirEntry| Ok((entry.path(), entry.file_type()?));
            fs::read_dir(path)?.map(|entry| describe_entry(entry?)).collect()
        };
        Box::pin(async move {
            let mut tasks = JoinSet::new();
            for (path, file_type) in spawn_blocking(list_entries).await?? {
                // A directory never waits for a permit, because its ancestors hold some.
                let permit = if file_type.is_dir() {
                    importer.directory_permits.clone().try_acquire_owned().ok()
                } else {
                    Some(importer.file_permits.clone().acquire_owned().await?)
                };
                let name = Name::new(path.file_name().unwrap_or_default().as_bytes())?;
                let has_permit = permit.is_some();
                let importer = importer.clone();
                let task = async move {
                    let _permit = permit;
                    let result =
                        importer.copy_entry(&path, Target { parent, name, may_exist }).await;
                    importer.check_result(&path, result)
                };
                if has_permit {
                    tasks.spawn(task);
                } else {
                    task.await?;
                }
                while let Some(result) = tasks.try_join_next() {
                    result??;
                }
            }
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            Ok(())
        })
    }
}
