//! Confines a connection to the directory through which it was requested.
//!
//! A container may have only a subdirectory of the mount. Its paths still start at the file system's
//! root, so it may pass through that directory's ancestors, but do nothing else in them.

use varve_client::proxy::{ProxyCall, ProxyOutput};
use varve_client::{Client, Error};
use varve_proto::{Change, Errno, InodeId, Node, Query};

pub(crate) struct Scope {
    directory: InodeId,
    ancestors: Vec<InodeId>,
}

impl Scope {
    pub(crate) async fn locate_directory(
        client: &Client,
        directory: InodeId,
    ) -> Result<Self, Error> {
        let mut ancestors = Vec::new();
        let mut inode = directory;
        while inode != InodeId::ROOT {
            inode = client.locate_directory(inode).await?.1;
            ancestors.push(inode);
        }
        Ok(Self { directory, ancestors })
    }

    /// Returns whether `call` must go through [`Self::run_ancestor_call`].
    pub(crate) fn uses_ancestor(&self, call: &ProxyCall) -> bool {
        let is_ancestor = |node: Node| self.ancestors.contains(&node.get_inode());
        !self.ancestors.is_empty()
            && call.list_operand_nodes().into_iter().flatten().any(is_ancestor)
    }

    /// Gives `EACCES` unless `call` is a step toward the scope's directory.
    pub(crate) async fn run_ancestor_call<F: Future<Output = Result<ProxyOutput, Error>>>(
        &self,
        call: ProxyCall,
        run_call: impl FnOnce(ProxyCall) -> F,
    ) -> Result<ProxyOutput, Error> {
        use Query::{CheckAccess, GetPermissions, Lookup, Stat};
        let is_change = call.is_change();
        let step = match call {
            ProxyCall::Query(
                Lookup { .. } | Stat { .. } | GetPermissions { .. } | CheckAccess { .. },
            )
            | ProxyCall::HintedLookup { .. } => call,
            ProxyCall::Walk { directory, mut names }
            | ProxyCall::HintedWalk { directory, mut names, .. } => {
                names.truncate(1);
                ProxyCall::Walk { directory, names }
            }
            // `mkdir_all` expects `EEXIST` for each existing component.
            ProxyCall::Change(Change::Mkdir { parent, name, .. }) => {
                ProxyCall::Walk { directory: parent, names: vec![name] }
            }
            _ => return Err(Errno::EACCES.into()),
        };
        let is_on_path = |node: &Node| {
            node.get_inode() == self.directory || self.ancestors.contains(&node.get_inode())
        };
        match run_call(step).await {
            Ok(output) if !output.list_nodes().iter().all(is_on_path) => Err(Errno::EACCES.into()),
            Ok(_) if is_change => Err(Errno::EEXIST.into()),
            // `ENOENT` would reveal which names exist.
            Err(Error::Errno(_)) => Err(Errno::EACCES.into()),
            result => result,
        }
    }
}
