//! The settings of an inode that only Varve has. A backup stores them in an extended attribute.

use std::path::Path;

use anyhow::{Context, ensure};
use futures::try_join;
use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, lgetxattr, lremovexattr, lsetxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use varve_client::{Client, Error};
use varve_proto::limits::MAX_AUTOMATIC_STRIPE_COUNT;
use varve_proto::{
    Attributes, COPY_COUNT_XATTR, Change, DataChange, DataPolicy, FileKind, InodeId, Node,
    STRIPE_COUNT_XATTR, XattrChange,
};

use super::field_table::FieldTable;
use super::target::find_xattr;
use crate::copy::local_file::MAX_XATTR_BYTES;

/// Has [`InodeFields`] as JSON, unless they are automatic. If the source has this attribute itself, a line
/// feed and its value follow. No ordinary user can forge it.
pub(super) const FIELDS_XATTR: &[u8] = b"trusted.varve.fields";

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct InodeFields {
    #[serde(skip_serializing_if = "is_default")]
    pub project: u32,
    #[serde(skip_serializing_if = "is_default")]
    pub is_immutable: bool,
    /// `None` for a file, and for the root.
    #[serde(skip_serializing_if = "is_default")]
    pub stripe_count: Option<i16>,
    #[serde(skip_serializing_if = "is_default")]
    pub default_stripe_count: Option<i16>,
    /// 0 is unset, as it is in `data_stripe_count`.
    #[serde(skip_serializing_if = "is_default")]
    data_replica_count: u8,
    #[serde(skip_serializing_if = "is_default")]
    data_stripe_count: u8,
}

/// A file has no count of stripes of its own.
async fn read_data_policy(client: &Client, node: Node) -> Result<DataPolicy, Error> {
    let read_count = async |name| {
        let value = find_xattr(client, node, name).await?;
        Ok::<_, Error>(value.and_then(|it| DataPolicy::parse_count(name, &it).ok()).unwrap_or(0))
    };
    let (copy_count, stripe_count) = match node {
        Node::Directory(_) => {
            try_join!(read_count(COPY_COUNT_XATTR), read_count(STRIPE_COUNT_XATTR))?
        }
        Node::File(file) if file.kind == FileKind::Regular => {
            let state = client.get_file_state(file.inode, 0).await?;
            (state.data.map_or(0, |data| data.layout.policy.copy_count), 0)
        }
        Node::File(_) => (0, 0),
    };
    Ok(DataPolicy { copy_count, stripe_count })
}

/// Returns the value of `FIELDS_XATTR` of the local inode `path`, if it is readable. It blocks.
pub(super) fn read_local_value(path: &Path) -> Option<Vec<u8>> {
    let mut value = Vec::with_capacity(MAX_XATTR_BYTES);
    lgetxattr(path, FIELDS_XATTR, spare_capacity(&mut value)).ok().map(|_| value)
}

/// Gives the directory of a backup `FIELDS_XATTR`. A process that cannot read it there cannot read the
/// fields of the copies either. It blocks.
pub(super) fn write_probe_attribute(backup_path: &Path) -> rustix::io::Result<()> {
    let path = backup_path.join(".");
    match read_local_value(&path) {
        Some(_) => Ok(()),
        None => lsetxattr(path, FIELDS_XATTR, b"{}", XattrFlags::empty()),
    }
}

impl InodeFields {
    pub(super) async fn read_node(client: &Client, attributes: &Attributes) -> Result<Self, Error> {
        let node = attributes.node;
        let (project, is_immutable, policy) = try_join!(
            client.get_project_of(node),
            client.is_immutable(node),
            read_data_policy(client, node)
        )?;
        let stripe_count = match node {
            Node::Directory(it) if it.inode != InodeId::ROOT => Some(it.shards.len() as i16),
            _ => None,
        };
        let default_stripe_count = node.is_directory().then_some(attributes.default_stripe_count);
        Ok(Self {
            project,
            is_immutable,
            stripe_count,
            default_stripe_count,
            data_replica_count: policy.copy_count,
            data_stripe_count: policy.stripe_count,
        })
    }

    /// Returns whether an inode at `depth` below the root gets these fields unless somebody sets one, in a
    /// cluster of `shard_count`.
    pub(super) fn are_automatic(&self, depth: usize, shard_count: usize) -> bool {
        let stripe_counts = match depth {
            1 if shard_count > 1 => 2..=MAX_AUTOMATIC_STRIPE_COUNT as i16,
            _ => 1..=1,
        };
        self.stripe_count.is_none_or(|count| stripe_counts.contains(&count))
            && self.default_stripe_count.is_none_or(|it| it == if depth == 0 { -1 } else { 1 })
            && is_default(&Self { stripe_count: None, default_stripe_count: None, ..*self })
    }

    /// Returns the fields of an entry of this directory that has no `FIELDS_XATTR`.
    pub(super) fn create_entry_defaults(&self) -> Self {
        Self { stripe_count: self.stripe_count.map(|_| 1), ..Self::default() }
    }

    /// Gives `node` this data policy, instead of its parent's.
    pub(super) async fn apply_data_policy(&self, client: &Client, node: Node) -> Result<(), Error> {
        let policy = read_data_policy(client, node).await?;
        let counts = [
            (COPY_COUNT_XATTR, self.data_replica_count, policy.copy_count),
            (STRIPE_COUNT_XATTR, self.data_stripe_count, policy.stripe_count),
        ];
        for (name, count, _) in counts.into_iter().filter(|(_, count, old)| count != old) {
            let change = match (node, count) {
                (Node::File(file), copy_count) => {
                    let change = DataChange::SetCopyCount { copy_count, is_default: false };
                    client.change(Change::Data { inode: file.inode, change }).await?;
                    continue;
                }
                (_, 0) => XattrChange::Remove,
                _ => XattrChange::Set(count.to_string().into()),
            };
            client.change_xattr_of(node, name, change).await?;
        }
        Ok(())
    }

    /// An ordinary user gets `EPERM` only if the project differs.
    pub(super) async fn apply_project(&self, client: &Client, node: Node) -> Result<(), Error> {
        if client.get_project_of(node).await? != self.project {
            client.set_project_of(node, self.project).await?;
        }
        Ok(())
    }

    /// Returns the two parts of a value of `FIELDS_XATTR`.
    pub(super) fn parse_value(value: &[u8]) -> serde_json::Result<(Option<Self>, Option<Vec<u8>>)> {
        let mut parts = value.splitn(2, |byte| *byte == b'\n');
        let fields = parts.next().filter(|part| !part.is_empty()).map(serde_json::from_slice);
        Ok((fields.transpose()?, parts.next().map(Vec::from)))
    }

    /// The inverse of [`Self::parse_value`]. Returns `None` if both parts are absent.
    pub(super) fn encode_value(
        fields: Option<Self>,
        nested_value: Option<&[u8]>,
    ) -> serde_json::Result<Option<Vec<u8>>> {
        let mut value = fields.as_ref().map(serde_json::to_vec).transpose()?;
        if let Some(nested_value) = nested_value {
            value.get_or_insert_default().extend([b"\n", nested_value].concat());
        }
        Ok(value)
    }

    /// Stores the fields and `nested_value` with the local inode `path`, and reads them back. If its file system has no
    /// `trusted.` attributes, `table` gets them. It blocks.
    pub(super) fn write_local(
        &self,
        nested_value: Option<&[u8]>,
        path: &Path,
        table: &FieldTable,
    ) -> anyhow::Result<()> {
        let expected_value =
            Self::encode_value((!is_default(self)).then_some(*self), nested_value)?;
        if read_local_value(path) == expected_value {
            return Ok(table.write_record(path, None)?);
        }
        let write_value = || {
            let result = match &expected_value {
                Some(value) => lsetxattr(path, FIELDS_XATTR, value, XattrFlags::empty()),
                None => lremovexattr(path, FIELDS_XATTR),
            };
            if expected_value.is_some() && matches!(result, Err(Errno::NOTSUP | Errno::PERM)) {
                return Ok(table.write_record(path, expected_value.as_deref())?);
            }
            result?;
            ensure!(read_local_value(path) == expected_value, "it returns another value");
            Ok(())
        };
        write_value().with_context(|| {
            format!(
                "the target refuses the attribute {}, which has the project ID, the immutable flag and the layout",
                FIELDS_XATTR.escape_ascii()
            )
        })
    }
}
