//! The part of `varve layout` that concerns file contents.

use anyhow::{Context, ensure};
use serde::Serialize;
use varve_client::{Client, Error};
use varve_proto::{
    COPY_COUNT_XATTR, Change, DataChange, DataPolicy, DataServerId, DataStripe, Errno, FileKind,
    MAX_DATA_COPY_COUNT, MAX_DATA_STRIPE_COUNT, Node, STRIPE_COUNT_XATTR, XattrChange,
};

use super::change_runner::StepRunner;
use crate::operand::Operand;

#[derive(clap::Args, Serialize)]
pub(super) struct DataLayoutArgs {
    /// Set the copies of a file's contents, or of those of new files below a directory; 0 for the
    /// cluster's count
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u8).range(..=MAX_DATA_COPY_COUNT as i64))]
    #[serde(skip_serializing_if = "Option::is_none")]
    set_data_replicas: Option<u8>,
    /// Set the most data servers that a new file below the directory is striped over; 0 for 8
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=MAX_DATA_STRIPE_COUNT as i64))]
    #[serde(skip_serializing_if = "Option::is_none")]
    set_data_stripe_count: Option<u8>,
}

impl DataLayoutArgs {
    /// Returns whether there was anything to set.
    pub(super) async fn apply_changes(
        &self,
        step: &mut StepRunner<'_>,
        path: &Operand,
    ) -> anyhow::Result<bool> {
        let StepRunner { client, resolver, .. } = *step;
        for (name, description, count) in [
            (COPY_COUNT_XATTR, "data replicas", self.set_data_replicas),
            (STRIPE_COUNT_XATTR, "data stripe count", self.set_data_stripe_count),
        ] {
            let Some(count) = count else { continue };
            let plan = async || {
                let node = resolver.resolve_node(client, path).await?;
                plan_change(client, node, name, count).await.map(Some)
            };
            match step.apply_change(plan).await {
                Err(error) if error.downcast_ref() == Some(&Error::from(Errno::ENODATA)) => {}
                result => {
                    result.with_context(|| format!("cannot set the {description} of '{path}'"))?
                }
            }
        }
        Ok(self.set_data_replicas.or(self.set_data_stripe_count).is_some())
    }
}

async fn plan_change(
    client: &Client,
    node: Node,
    name: &[u8],
    count: u8,
) -> anyhow::Result<Change> {
    if name == COPY_COUNT_XATTR {
        let server_count = client.get_data_server_statuses().await.len();
        ensure!(usize::from(count) <= server_count, "the cluster has {server_count} data servers");
    }
    match node {
        Node::Directory(_) => {
            let change = if count == 0 {
                XattrChange::Remove
            } else {
                XattrChange::Set(count.to_string().into())
            };
            Ok(Change::ChangeXattr { node, name: name.into(), change })
        }
        Node::File(file) if file.kind == FileKind::Regular && name == COPY_COUNT_XATTR => {
            let change = DataChange::SetCopyCount { copy_count: count, is_default: false };
            Ok(Change::Data { inode: file.inode, change })
        }
        Node::File(_) => Err(Error::from(Errno::ENOTDIR).into()),
    }
}

/// A directory has only the counts that are set on it.
#[derive(Default, Serialize)]
pub(super) struct DataLayoutReport {
    #[serde(skip_serializing_if = "Option::is_none")]
    data_replica_count: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data_stripe_count: Option<u8>,
    /// For each stripe of a file, the servers of its in-sync copies, with the primary first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    data_servers: Vec<Vec<DataServerId>>,
}

impl DataLayoutReport {
    pub(super) async fn read_node(client: &Client, node: Node) -> Result<Self, Error> {
        let Node::File(file) = node else {
            let read_count = async |name| match client.get_xattr_of(node, name).await {
                Err(Error::Errno(Errno::ENODATA | Errno::EACCES)) => Ok(None),
                result => result.map(|value| DataPolicy::parse_count(name, &value).ok()),
            };
            let (data_replica_count, data_stripe_count) =
                futures::try_join!(read_count(COPY_COUNT_XATTR), read_count(STRIPE_COUNT_XATTR))?;
            return Ok(Self { data_replica_count, data_stripe_count, data_servers: Vec::new() });
        };
        if file.kind != FileKind::Regular {
            return Ok(Self::default());
        }
        let layout = client.get_file_state(file.inode, 0).await?.data.unwrap_or_default().layout;
        let list_servers =
            |stripe: &DataStripe| stripe.list_in_sync_copies().map(|it| it.server).collect();
        Ok(Self {
            data_replica_count: Some(layout.get_copy_count()).filter(|count| *count > 0),
            data_stripe_count: Some(layout.stripes.len() as u8).filter(|count| *count > 0),
            data_servers: layout.stripes.iter().map(list_servers).collect(),
        })
    }

    pub(super) fn format_lines(&self) -> String {
        let mut text = String::new();
        text.extend(self.data_replica_count.map(|count| format!("data_replica_count: {count}\n")));
        text.extend(self.data_stripe_count.map(|count| format!("data_stripe_count: {count}\n")));
        let format_stripe = |servers: &Vec<_>| {
            Vec::from_iter(servers.iter().map(DataServerId::to_string)).join("+")
        };
        if !self.data_servers.is_empty() {
            let stripes = Vec::from_iter(self.data_servers.iter().map(format_stripe));
            text += &format!("data_servers: {}\n", stripes.join(","));
        }
        text
    }
}
