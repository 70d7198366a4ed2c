//! The interface between the tree walker and the commands.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use varve_client::{Client, Error};
use varve_proto::{DirectoryHandle, Name, Node};

use crate::text::VarvePath;

/// What a visitor is called for.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub node: Node,
    pub(super) origin: Origin<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Origin<'a> {
    Operand(&'a VarvePath),
    Listing(&'a Directory, &'a Name),
}

impl Entry<'_> {
    /// Returns 0 for an operand of the command.
    pub(crate) fn get_depth(&self) -> usize {
        match self.origin {
            Origin::Operand(_) => 0,
            Origin::Listing(parent, _) => parent.depth + 1,
        }
    }

    pub(crate) fn get_name(&self) -> &[u8] {
        match self.origin {
            Origin::Operand(path) => path.split_last().1,
            Origin::Listing(_, name) => name.as_bytes(),
        }
    }

    pub(crate) fn create_path(&self) -> VarvePath {
        match self.origin {
            Origin::Operand(path) => path.clone(),
            Origin::Listing(parent, name) => parent.path.join_name(name.as_bytes()),
        }
    }

    /// Returns the parent and the name.
    pub(crate) async fn resolve_location(
        &self,
        client: &Client,
    ) -> Result<(DirectoryHandle, Name), Error> {
        match self.origin {
            // Boxed to keep the common future small.
            Origin::Operand(path) => Box::pin(client.resolve_parent(path)).await,
            Origin::Listing(parent, name) => Ok((parent.handle, name.clone())),
        }
    }
}

/// The work of one command on a tree.
pub(crate) trait Visitor: Send + Sync + 'static {
    /// Completes "cannot ... PATH".
    const VERB: &str;
    /// Whether the visitor writes to stdout during the walk.
    const IS_PRINTING: bool = false;
    type Output: Send;

    /// Called for each entry; for a directory, before it is listed.
    fn visit_entry(
        &self,
        client: &Client,
        entry: Entry<'_>,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// Receives the successful results of one batch of visits. An error ends the walk.
    fn finish_batch(&self, _outputs: Vec<(Entry<'_>, Self::Output)>) -> anyhow::Result<()> {
        Ok(())
    }

    /// Called for each directory below the operand after its subtree, unless that had a failure.
    fn leave_directory(
        &self,
        _client: &Client,
        _entry: Entry<'_>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// Returns whether visits wait for servers. If not, they need not run concurrently.
    fn is_sending_requests(&self) -> bool {
        true
    }

    /// Returns the greatest depth to visit.
    fn get_max_depth(&self) -> usize {
        usize::MAX
    }
}

/// A directory that the walk has reached.
pub(super) struct Directory {
    pub path: VarvePath,
    pub handle: DirectoryHandle,
    pub depth: usize,
    pub parent: Option<(Arc<Directory>, Name)>,
    /// Unfinished subdirectories, plus one until this directory's own entries are visited.
    pub pending_count: AtomicUsize,
    pub has_failure: AtomicBool,
}

impl Directory {
    pub(super) fn new(
        path: VarvePath,
        handle: DirectoryHandle,
        parent: Option<(Arc<Self>, Name)>,
    ) -> Arc<Self> {
        let depth = parent.as_ref().map_or(0, |(parent, _)| parent.depth + 1);
        let (pending_count, has_failure) = (AtomicUsize::new(1), AtomicBool::new(false));
        Arc::new(Self { path, handle, depth, parent, pending_count, has_failure })
    }
}
