//! The interface between the tree walker and the commands.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use varve_client::{Client, Error};
use varve_proto::{DirectoryHandle, Name, Node};

use crate::operand::Operand;
use crate::text::VarvePath;

/// What a visitor is called for.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub node: Node,
    pub(super) origin: Origin<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Origin<'a> {
    /// With its path in the cluster.
    Operand(&'a Operand, &'a VarvePath),
    Listing(&'a Directory, &'a Name),
}

impl Entry<'_> {
    /// Returns 0 for an operand of the command.
    pub(crate) fn get_depth(&self) -> usize {
        match self.origin {
            Origin::Operand(..) => 0,
            Origin::Listing(parent, _) => parent.depth + 1,
        }
    }

    pub(crate) fn get_name(&self) -> &[u8] {
        match self.origin {
            Origin::Operand(operand, _) => operand.get_name(),
            Origin::Listing(_, name) => name.as_bytes(),
        }
    }

    pub(crate) fn create_path(&self) -> VarvePath {
        self.create_batch_path(&mut None)
    }

    /// Like `create_path`. The entries of a batch have one parent, so they can share `parent_path`.
    pub(crate) fn create_batch_path(&self, parent_path: &mut Option<VarvePath>) -> VarvePath {
        match self.origin {
            Origin::Operand(operand, _) => operand.0.clone(),
            Origin::Listing(parent, name) => {
                parent_path.get_or_insert_with(|| parent.create_path()).join_name(name.as_bytes())
            }
        }
    }

    /// Returns the parent and the name.
    pub(crate) async fn resolve_location(
        &self,
        client: &Client,
    ) -> Result<(DirectoryHandle, Name), Error> {
        match self.origin {
            // Boxed to keep the common future small.
            Origin::Operand(_, path) => Box::pin(client.resolve_parent(path)).await,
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

#[derive(Clone)]
pub(super) enum Location {
    Operand(Operand),
    Child(Arc<Directory>, Name),
}

/// A directory that the walk has reached.
pub(super) struct Directory {
    pub handle: DirectoryHandle,
    pub depth: usize,
    pub location: Location,
    /// Unfinished subdirectories, plus one until this directory's own entries are visited.
    pub pending_count: AtomicUsize,
    pub has_failure: AtomicBool,
}

impl Directory {
    pub(super) fn new(handle: DirectoryHandle, location: Location) -> Arc<Self> {
        let depth = match &location {
            Location::Operand(_) => 0,
            Location::Child(parent, _) => parent.depth + 1,
        };
        let pending_count = AtomicUsize::new(1);
        Arc::new(Self {
            handle,
            depth,
            location,
            pending_count,
            has_failure: AtomicBool::new(false),
        })
    }

    /// Paths are not stored, because their total size is quadratic in the depth.
    pub(super) fn create_path(&self) -> VarvePath {
        let mut names = Vec::with_capacity(self.depth);
        let mut directory = self;
        loop {
            match &directory.location {
                Location::Child(parent, name) => {
                    names.push(name.as_bytes());
                    directory = parent;
                }
                Location::Operand(operand) if names.is_empty() => return operand.0.clone(),
                Location::Operand(operand) => {
                    names.reverse();
                    return operand.0.join_name(&names.join(&b'/'));
                }
            }
        }
    }

    fn take_parent(&mut self) -> Option<Arc<Self>> {
        let empty_location = Location::Operand(Operand(VarvePath(Vec::new())));
        match std::mem::replace(&mut self.location, empty_location) {
            Location::Child(parent, _) => Some(parent),
            Location::Operand(_) => None,
        }
    }
}

impl Drop for Directory {
    /// Frees ancestors in a loop. Recursion would overflow the stack in a deep tree.
    fn drop(&mut self) {
        let mut parent = self.take_parent();
        while let Some(mut directory) = parent.and_then(Arc::into_inner) {
            parent = directory.take_parent();
        }
    }
}
