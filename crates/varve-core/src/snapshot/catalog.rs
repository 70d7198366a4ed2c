//! The list of snapshots. `CATALOG_SHARD` changes it, and every shard logs a copy.

use serde::{Deserialize, Serialize};
use varve_namespace::Retention;
use varve_proto::{
    CATALOG_SHARD, CatalogRequest, Errno, MAX_SNAPSHOT_COUNT, QueryOutput, ShardId, ShardSet,
    Snapshot, SnapshotEpoch, SnapshotName,
};
use varve_txn::SendPolicy;

use super::{SnapshotMessage, SnapshotRecord, driver, log_record, send_message};
use crate::context::Context;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::task::Task;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// An earlier epoch that has no snapshot here never gets one.
    pub(super) bound: SnapshotEpoch,
    /// The complete ones by epoch, and then the pending ones in the order of their requests.
    pub snapshots: Vec<Snapshot>,
}

fn get_epoch(snapshot: &Snapshot) -> Option<SnapshotEpoch> {
    Some(snapshot.cut?.epoch)
}

impl Catalog {
    pub fn get_retention(&self) -> Retention {
        Retention {
            epochs: self.snapshots.iter().filter_map(get_epoch).collect(),
            bound: self.bound,
        }
    }

    pub(super) fn find_pending(&self) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.cut.is_none())
    }

    fn without_pending(&self) -> Self {
        let snapshots = self.snapshots.iter().filter(|snapshot| snapshot.cut.is_some());
        Self { bound: self.bound, snapshots: snapshots.cloned().collect() }
    }

    /// Returns what both catalogs know, with the pending snapshots of this one. Neither a late message
    /// nor a shard that has lost its catalog can bring back a snapshot, or delete one.
    fn merge_with(&self, other: &Self) -> Self {
        let retention = other.get_retention();
        let is_kept = |it: &&Snapshot| get_epoch(it).is_none_or(|it| retention.includes_epoch(it));
        let is_new = |it: &&Snapshot| get_epoch(it).is_some_and(|epoch| epoch >= self.bound);
        let snapshots =
            self.snapshots.iter().filter(is_kept).chain(other.snapshots.iter().filter(is_new));
        let mut snapshots = Vec::from_iter(snapshots.cloned());
        snapshots.sort_by_key(|snapshot| (snapshot.cut.is_none(), get_epoch(snapshot)));
        Self { bound: self.bound.max(other.bound), snapshots }
    }
}

pub(super) fn send_catalog(context: &mut Context, peers: ShardSet) {
    let message = SnapshotMessage::Catalog(context.snapshots.catalog.without_pending());
    send_message(context, peers, message, SendPolicy::AfterSync);
}

/// Logs the result of `change`, if it differs. `CATALOG_SHARD` also sends it to all others.
pub(super) fn change_catalog(context: &mut Context, change: impl FnOnce(&mut Catalog)) {
    let mut catalog = context.snapshots.catalog.clone();
    change(&mut catalog);
    if catalog == context.snapshots.catalog {
        return;
    }
    let is_visible_to_peers =
        catalog.get_retention() != *context.database.namespace.get_retention();
    log_record(context, SnapshotRecord::Catalog(catalog));
    if context.id == CATALOG_SHARD {
        if is_visible_to_peers {
            send_catalog(context, context.membership.get_all_shards() - context.id.into());
        }
        driver::handle_catalog_change(context);
    }
}

pub(super) fn merge_catalog(context: &mut Context, peer: ShardId, other: &Catalog) {
    change_catalog(context, |catalog| *catalog = catalog.merge_with(other));
    if *context.database.namespace.get_retention() != other.get_retention() {
        send_catalog(context, peer.into());
    }
}

fn add_pending(
    context: &mut Context,
    id: u64,
    name: &SnapshotName,
    max_count: usize,
) -> Result<(), Errno> {
    let snapshots = &context.snapshots.catalog.snapshots;
    if context.snapshots.deleted_ids.contains(&id) {
        return Ok(());
    } else if let Some(snapshot) = snapshots.iter().find(|it| it.id == id || it.name == *name) {
        return (snapshot.id == id && snapshot.name == *name).then_some(()).ok_or(Errno::EEXIST);
    } else if snapshots.len() >= max_count {
        return Err(Errno::EMLINK);
    } else if context.membership.get_reachable().iter().any(|it| context.membership.is_full(it)) {
        return Err(Errno::ENOSPC);
    }
    let snapshot = Snapshot { id, name: name.clone(), time: context.now.wall, cut: None };
    change_catalog(context, |catalog| catalog.snapshots.push(snapshot));
    Ok(())
}

/// `task` has the query `Query::Catalog(request)`.
pub(crate) fn answer_catalog_request(
    context: &mut Context,
    task: QueryTask,
    request: CatalogRequest,
) {
    let snapshots = &context.snapshots.catalog.snapshots;
    let is_replacement = matches!(request, CatalogRequest::CreateReplacement { .. });
    let result = match request {
        CatalogRequest::List => Ok(QueryOutput::Snapshots(snapshots.clone())),
        CatalogRequest::Await { id } => match snapshots.iter().find(|it| it.id == id) {
            None => Err(Errno::ENOENT),
            Some(Snapshot { cut: None, .. }) => return driver::wait_for_completion(context, task),
            Some(snapshot) => Ok(QueryOutput::Snapshots(vec![snapshot.clone()])),
        },
        _ if !task.caller.has_global_capability(varve_proto::CapabilitySet::SYS_ADMIN) => {
            Err(Errno::EPERM)
        }
        CatalogRequest::Create { id, name } | CatalogRequest::CreateReplacement { id, name } => {
            let max_count = MAX_SNAPSHOT_COUNT + usize::from(is_replacement);
            let result = add_pending(context, id, &name, max_count);
            // A shard's last report may precede the request, and the space that was freed for it.
            let (now, settings) = (context.now.monotonic, &context.settings);
            let age = settings.request_timeout.saturating_sub(task.deadline - now);
            let delay =
                (settings.report_interval * 2).min(settings.request_timeout).saturating_sub(age);
            if result == Err(Errno::ENOSPC) && !delay.is_zero() {
                context.tasks.suspend_task(Task::Query(Box::new(task)), now + delay);
                return;
            }
            result.map(|()| QueryOutput::Done)
        }
        CatalogRequest::Delete { id } => {
            if context.active_version >= 6 && snapshots.iter().any(|it| it.id == id) {
                log_record(context, SnapshotRecord::Deleted(id));
            }
            change_catalog(context, |catalog| catalog.snapshots.retain(|it| it.id != id));
            Ok(QueryOutput::Done)
        }
    };
    task.origin.send_response(context, result.map_err(ReadFailure::Errno), SendPolicy::AfterSync);
}
