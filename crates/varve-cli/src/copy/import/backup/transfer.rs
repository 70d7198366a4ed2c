//! Copies single files and attributes from a snapshot to `current`. Paths are relative to both.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinHandle;
use varve_client::Client;
use varve_proto::Node;

use super::directory::BackupDirectory;
use super::is_space_error;
use super::local_inode::{AttributeResult, copy_attributes, create_copy, verify_copy};
use crate::client::{find_client_error, report_error};
use crate::copy::import::fields::FIELDS_XATTR;
use crate::copy::import::source::Source;
use crate::tree::create_progress_bar;

/// Files in progress, and also directories.
pub(super) const CONCURRENCY: usize = 64;
/// A prime, well above `CONCURRENCY`.
const INODE_LOCK_COUNT: usize = 4093;

/// Runs `call` on one of `CONCURRENCY` threads. The default pool grows to 512, of over a MiB each.
pub(super) fn spawn_blocking<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    static POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let pool = Builder::new_current_thread().max_blocking_threads(CONCURRENCY).build();
        pool.expect("a runtime without drivers needs no resource")
    });
    POOL.spawn_blocking(call)
}

fn count_data_bytes(source: &Source) -> u64 {
    source.size.saturating_sub(source.hole_bytes)
}

/// What all transfers of a run have copied.
#[derive(Default)]
pub(super) struct CopiedCounts {
    pub file_count: AtomicU64,
    pub byte_count: AtomicU64,
}

#[derive(Default)]
pub(super) struct TransferFailures {
    /// The entries whose errors were reported.
    pub reported_count: u64,
    /// The first error for a lack of space. None of those is reported.
    pub space_error: Option<anyhow::Error>,
    /// A name has lacked space, so `removed` may have the only names of renamed files.
    pub lacks_names: bool,
}

pub(super) struct Transfer<'a> {
    /// They read the snapshot.
    pub clients: Vec<Client>,
    pub source_path: &'a Path,
    pub directory: &'a Arc<BackupDirectory>,
    counts: &'a CopiedCounts,
    file_permits: Semaphore,
    /// Only one name of an inode copies it.
    inode_locks: Vec<Mutex<()>>,
    /// A file with this much data has not fitted on the target, with no other copy in progress.
    min_refused_size: AtomicU64,
    failures: parking_lot::Mutex<TransferFailures>,
    /// What [`WalkMode::FindUnnamed`](super::WalkMode::FindUnnamed) has found.
    pub unnamed_inodes: parking_lot::Mutex<Vec<u64>>,
    progress: ProgressBar,
}

impl<'a> Transfer<'a> {
    pub(super) fn new(
        clients: Vec<Client>,
        source_path: &'a Path,
        directory: &'a Arc<BackupDirectory>,
        counts: &'a CopiedCounts,
    ) -> Self {
        Self {
            clients,
            source_path,
            directory,
            counts,
            file_permits: Semaphore::new(CONCURRENCY),
            inode_locks: (0..INODE_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            min_refused_size: AtomicU64::new(u64::MAX),
            failures: Default::default(),
            unnamed_inodes: Default::default(),
            progress: create_progress_bar(false),
        }
    }

    pub(super) fn is_target_full(&self) -> bool {
        self.failures.lock().space_error.is_some()
    }

    pub(super) fn finish_transfer(self) -> TransferFailures {
        self.progress.finish_and_clear();
        self.failures.into_inner()
    }

    /// Records an error of one entry, and returns one that all others would get too.
    pub(super) fn check_result<T>(&self, path: &Path, result: Result<T>) -> Result<Option<T>> {
        self.progress.inc(1);
        let context = || format!("cannot back up {:?}", self.source_path.join(path));
        let error = match result.with_context(context) {
            Ok(output) => return Ok(Some(output)),
            Err(error) => error,
        };
        match find_client_error(&error) {
            Some(cause) if cause.is_retryable() => return Err(error),
            _ if is_space_error(&error) => {
                _ = self.failures.lock().space_error.get_or_insert(error)
            }
            _ => {
                self.progress.suspend(|| report_error(&error));
                self.failures.lock().reported_count += 1;
            }
        }
        Ok(None)
    }

    pub(super) async fn run_blocking<T, E>(
        &self,
        path: &Path,
        call: impl FnOnce(&BackupDirectory, &Path) -> Result<T, E> + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        E: Into<anyhow::Error> + Send + 'static,
    {
        let (directory, path) = (self.directory.clone(), path.to_owned());
        let result = spawn_blocking(move || call(&directory, &path)).await?.map_err(Into::into);
        result.inspect_err(|error| self.failures.lock().lacks_names |= is_space_error(error))
    }

    async fn read_source(&self, path: &Path, node: Node) -> Result<Arc<Source>> {
        let index = node.get_inode().0 as usize % INODE_LOCK_COUNT;
        let client = &self.clients[index % self.clients.len()];
        let attributes = client.get_attributes_of(node).await?;
        let mut source = Source::read_in_snapshot(client, path, attributes).await?;
        let depth = self.source_path.iter().count() - 1 + path.iter().count();
        let Source { fields, nested_fields, xattrs, .. } = Source::get_unshared(&mut source);
        // It describes another inode, of which this one is a backup or has been restored by cp(1).
        *nested_fields =
            xattrs.extract_if(.., |(name, _)| name == FIELDS_XATTR).next().map(|it| it.1);
        fields.take_if(|fields| fields.are_automatic(depth, client.get_shard_count()));
        Ok(source)
    }

    /// With `has_old_version`, `current` may have an entry of exactly this name.
    pub(super) async fn copy_file(
        &self,
        path: PathBuf,
        node: Node,
        has_old_version: bool,
    ) -> Result<()> {
        let (index, inode) = (&self.directory.index, node.get_inode());
        let link_file = |copy_path: PathBuf| {
            self.run_blocking(&path, move |it, path| {
                it.link_file(&copy_path, path, has_old_version)
            })
        };
        let copy_file = async {
            let _guard = self.inode_locks[inode.0 as usize % INODE_LOCK_COUNT].lock().await;
            if link_file(index.get_verified_path(inode)).await? {
                return Ok(());
            }
            match self.update_index(&path, node).await {
                Ok((copy_path, attribute_result)) => {
                    link_file(copy_path).await.and(attribute_result)
                }
                Err(error) if has_old_version => Err(error),
                // A renamed file keeps its earlier copy too.
                Err(error) => link_file(index.get_unverified_path(inode)).await.and(Err(error)),
            }
        };
        self.check_result(&path, copy_file.await).map(drop)
    }

    /// Gives the index a copy of `node`, and returns its path there. One that lacks an attribute stays
    /// unverified, so that each run reports it.
    async fn update_index(&self, path: &Path, node: Node) -> Result<(PathBuf, AttributeResult)> {
        let (inode, permit) = (node.get_inode(), self.file_permits.acquire().await?);
        let source = self.read_source(path, node).await?;
        let mut copy_path = self.directory.index.get_unverified_path(inode);
        let staging_path = self.directory.get_staging_path(inode);
        let result = match verify_copy(
            &source,
            copy_path.clone(),
            staging_path.clone(),
            self.directory.field_table.clone(),
        )
        .await?
        {
            Some(result) => result,
            None => {
                copy_path = staging_path;
                let mut result = self.create_staged_copy(&source, &copy_path).await;
                if result.as_ref().is_err_and(is_space_error) && self.may_fit(&source) {
                    // Another file may have taken the space before it failed too.
                    drop(permit);
                    let _permits = self.file_permits.acquire_many(CONCURRENCY as u32).await?;
                    result = self.create_staged_copy(&source, &copy_path).await;
                    if result.as_ref().is_err_and(is_space_error) {
                        self.min_refused_size
                            .fetch_min(count_data_bytes(&source), Ordering::Relaxed);
                    }
                }
                result?
            }
        };
        let is_verified = result.is_ok();
        let insert_copy = move |directory: &BackupDirectory, path: &Path| {
            directory.index.insert_copy(inode, path, is_verified).inspect_err(|_| {
                _ = directory.field_table.remove_file(&directory.get_staging_path(inode));
            })
        };
        Ok((self.run_blocking(&copy_path, insert_copy).await?, result))
    }

    fn may_fit(&self, source: &Source) -> bool {
        count_data_bytes(source) < self.min_refused_size.load(Ordering::Relaxed)
    }

    /// A failure leaves no file.
    async fn create_staged_copy(
        &self,
        source: &Arc<Source>,
        path: &Path,
    ) -> Result<AttributeResult> {
        if !self.may_fit(source) {
            return Err(io::Error::from(rustix::io::Errno::NOSPC).into());
        }
        let result =
            create_copy(source.clone(), path.into(), self.directory.field_table.clone()).await;
        let result = result.inspect_err(|_| _ = self.directory.field_table.remove_file(path))?;
        self.counts.file_count.fetch_add(1, Ordering::Relaxed);
        self.counts.byte_count.fetch_add(source.size, Ordering::Relaxed);
        Ok(result)
    }

    pub(super) async fn copy_directory_attributes(&self, path: &Path, node: Node) -> Result<()> {
        let source = self.read_source(path, node).await?;
        self.run_blocking(path, move |it, path| {
            copy_attributes(&source, &it.open_current_path(path)?, &it.field_table)
        })
        .await
    }
}
