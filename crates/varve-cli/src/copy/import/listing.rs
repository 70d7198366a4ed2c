//! Lists a directory in pages, so that the memory does not depend on its size.

use std::fs;
use std::os::unix::ffi::OsStrExt;

use anyhow::bail;
use tokio::task::spawn_blocking;
use varve_client::{DirectoryReader, Error};
use varve_proto::{DirectoryEntry, Errno, Name, Node};

use super::source::{Origin, Source};
use crate::copy::local_file::{get_descriptor_path, open_known_path};

const PAGE_ENTRY_COUNT: usize = 256;

enum Reader {
    Local(fs::ReadDir),
    Snapshot(Box<DirectoryReader>),
}

/// A part of the listing of a source.
pub(super) struct ListingPage {
    /// Each name, and whether it is a directory.
    pub entries: Vec<(Name, bool)>,
    /// `None` in the last page, which thus holds no descriptor.
    reader: Option<Reader>,
}

/// Returns no entry only at the end.
pub(super) async fn read_cluster_page(
    reader: &mut DirectoryReader,
) -> Result<Vec<DirectoryEntry>, Error> {
    let mut entries = Vec::new();
    while entries.len() < PAGE_ENTRY_COUNT
        && let Some(entry) = reader.read_entry().await?
    {
        entries.push(entry);
    }
    Ok(entries)
}

impl ListingPage {
    fn new(entries: Vec<(Name, bool)>, reader: Reader) -> Self {
        Self { reader: (entries.len() == PAGE_ENTRY_COUNT).then_some(reader), entries }
    }

    pub(super) async fn read_first_page(source: &Source) -> anyhow::Result<Self> {
        match source.origin {
            Origin::Local(identity) => {
                let path = source.path.clone();
                let read_page = move || {
                    let directory = open_known_path(&path, identity)?;
                    Self::read_local_page(fs::read_dir(get_descriptor_path(&directory))?)
                };
                spawn_blocking(read_page).await?
            }
            Origin::Snapshot(ref client, Node::Directory(directory)) => {
                Self::read_snapshot_page(client.read_directory_of(directory).await?.into()).await
            }
            Origin::Snapshot(..) => bail!(Errno::ENOTDIR),
        }
    }

    fn read_local_page(mut reader: fs::ReadDir) -> anyhow::Result<Self> {
        let describe_entry = |entry: fs::DirEntry| {
            anyhow::Ok((Name::new(entry.file_name().as_bytes())?, entry.file_type()?.is_dir()))
        };
        let entries = reader.by_ref().take(PAGE_ENTRY_COUNT).map(|entry| describe_entry(entry?));
        Ok(Self::new(entries.collect::<Result<_, _>>()?, Reader::Local(reader)))
    }

    async fn read_snapshot_page(mut reader: Box<DirectoryReader>) -> anyhow::Result<Self> {
        let entries = read_cluster_page(&mut reader).await?.into_iter();
        let entries = entries.map(|entry| (entry.name, entry.node.is_directory()));
        Ok(Self::new(entries.collect(), Reader::Snapshot(reader)))
    }

    pub(super) fn is_last(&self) -> bool {
        self.reader.is_none()
    }

    /// Becomes the next page. Returns false, and changes nothing, if this is the last.
    pub(super) async fn advance_page(&mut self) -> anyhow::Result<bool> {
        *self = match self.reader.take() {
            None => return Ok(false),
            Some(Reader::Local(reader)) => {
                spawn_blocking(|| Self::read_local_page(reader)).await??
            }
            Some(Reader::Snapshot(reader)) => Self::read_snapshot_page(reader).await?,
        };
        Ok(true)
    }
}
