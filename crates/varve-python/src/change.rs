//! The changes that the package offers.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use varve_client::{Client, Error, PathChange};
use varve_proto::{Change, Errno, LayoutRequest, LinkSource, Node, RenameMode};

use crate::failure::Failure;
use crate::location::{Location, Mount};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Mkdir,
    Link,
    Rename,
    Unlink,
}

fn extract_kind(name: &Bound<'_, PyAny>) -> PyResult<Kind> {
    Ok(match name.extract::<&str>()? {
        "mkdir" => Kind::Mkdir,
        "link" => Kind::Link,
        "rename" => Kind::Rename,
        "unlink" => Kind::Unlink,
        name => return Err(PyValueError::new_err(format!("unknown operation {name:?}"))),
    })
}

/// A kind of change, with its options.
#[derive(FromPyObject)]
pub(crate) struct Operation {
    #[pyo3(from_py_with = extract_kind)]
    kind: Kind,
    mode: u16,
    umask: u16,
    stripe_count: Option<i16>,
    replaces_target: bool,
}

/// Returns the index of an operand whose entry an earlier change also uses, unless both only read it.
pub(crate) fn find_conflict(operation: &Operation, locations: &[Location<'_>]) -> Option<usize> {
    let mut users = FxHashMap::default();
    locations.iter().enumerate().position(|(index, location)| {
        let Ok(directory) = &location.directory else { return false };
        let change_index = index / operation.get_operand_count();
        let is_read = operation.kind == Kind::Link && index % 2 == 0;
        let cluster_id = directory.mount.client.get_config().cluster_id;
        match users.entry((cluster_id, directory.handle.inode, location.get_trimmed_name())) {
            Entry::Vacant(entry) => {
                entry.insert((change_index, is_read));
                false
            }
            Entry::Occupied(entry) => entry.get().0 != change_index && !(entry.get().1 && is_read),
        }
    })
}

impl Operation {
    pub(crate) fn get_operand_count(&self) -> usize {
        if matches!(self.kind, Kind::Link | Kind::Rename) { 2 } else { 1 }
    }

    pub(crate) fn get_client(&self, mount: &Mount) -> Client {
        mount.client.clone().with_umask(self.umask)
    }

    pub(crate) async fn resolve_change<'a>(
        &self,
        operands: &'a [Location<'_>],
    ) -> Result<(&'a Mount, Change), Failure> {
        let ([source, .., target] | [source @ target]) = operands else {
            return Err(Errno::EINVAL.into());
        };
        let (source_directory, directory) = (source.get_directory()?, target.get_directory()?);
        if !Arc::ptr_eq(&source_directory.mount, &directory.mount) {
            return Err(Errno::EXDEV.into());
        }
        let Self { kind, mode, .. } = *self;
        let (client, no_replace) = (&directory.mount.client, !self.replaces_target);
        let layout = self.stripe_count.map_or(LayoutRequest::Default, LayoutRequest::StripeCount);
        if let (Some(source_name), Some(name)) = (source.get_plain_name(), target.get_plain_name())
        {
            let (source_parent, parent) = (source_directory.handle, directory.handle);
            let change = match kind {
                Kind::Mkdir => Some(Change::Mkdir { parent, name, mode, layout }),
                Kind::Unlink => Some(Change::create_unlink(parent, name)),
                Kind::Rename => {
                    let mode = RenameMode::from_no_replace(no_replace);
                    Some(Change::create_rename((source_parent, source_name), (parent, name), mode))
                }
                Kind::Link => match client.lookup_at(source_parent, source_name).await? {
                    Node::File(file) => {
                        Some(Change::create_link(LinkSource::File(file), parent, name))
                    }
                    Node::Directory(_) => None,
                },
            };
            if let Some(change) = change {
                return Ok((&directory.mount, change));
            }
        }
        if kind == Kind::Link && source.get_plain_name().is_none() {
            // It names a directory or nothing, perhaps through a symbolic link that only the kernel can follow.
            rustix::fs::stat(source.local_path).map_err(std::io::Error::from)?;
            return Err(Errno::EPERM.into());
        }
        // The library's path walk has Linux's rules for all other cases, but needs more requests.
        let starts = [source_directory, directory].map(|it| std::slice::from_ref(&it.handle));
        let [source, target] = [source.last_component, target.last_component];
        let change = match kind {
            Kind::Mkdir => PathChange::Mkdir { path: target, mode, layout },
            Kind::Unlink => PathChange::Unlink { path: target },
            Kind::Rename => PathChange::Rename { source, target, no_replace },
            Kind::Link => PathChange::Link { source, target },
        };
        Ok((&directory.mount, Box::pin(client.resolve_relative_change(change, starts)).await?))
    }

    pub(crate) async fn apply_change(&self, operands: &[Location<'_>]) -> Result<(), Failure> {
        let mut failed_change = None;
        loop {
            let (mount, change) = self.resolve_change(operands).await?;
            if failed_change.as_ref() == Some(&change) {
                return Err(Errno::ENOENT.into());
            }
            match self.get_client(mount).change(change.clone()).await {
                // A rename may have replaced the source after its lookup, while the path existed.
                Err(Error::Errno(Errno::ENOENT)) if self.kind == Kind::Link => {
                    failed_change = Some(change)
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
