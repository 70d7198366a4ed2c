//! Reads and changes the attributes of a file that may have uncommitted writes.

use std::sync::Arc;
use std::time::Duration;

use varve_proto::{
    AttributeChanges, Attributes, Change, ChangeOutput, ContentState, DataChange, DataState, Errno,
    FileIntent, FileKind, FileState, FileUse, MonotonicTime, Node, Query, Sharing, Timestamp,
};

use super::open_file::OpenFile;
use super::protocol::holder_probe::{HolderWait, find_foreign_holder};
use super::protocol::owner_shard::{OwnerShard, get_data};
use super::protocol::sharing::{complete_barrier, query_file_use, use_file};
use super::resumption::find_lapsed_writer;
use super::set_id_bits::{end_exclusive_lease, end_lease_for_set_id, is_regular_file};
use super::state::{AccessMode, ExclusiveLease};
use super::{ChangeKind, FileChange};
use crate::handle::extract_attributes;
use crate::{Changed, Client, Error};

/// Bound on the wait of a lookup for uncommitted writes.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the file's state with the size and the times of all writes that have returned. Returns
/// `None` if `holder_wait` has skipped an unresponsive holder.
pub async fn stat_file(
    owner_shard: OwnerShard<'_>,
    holder_wait: HolderWait,
) -> Result<Option<FileState>, Error> {
    let deadline = owner_shard.client.compute_deadline();
    let FileUse { mut state, report, is_holder_unresponsive, .. } =
        query_file_use(owner_shard, FileIntent::Stat, false, holder_wait, deadline).await?;
    if is_holder_unresponsive
        && holder_wait == HolderWait::Skip
        && find_foreign_holder(owner_shard, &state).is_some()
    {
        return Ok(None);
    }
    let data = get_data(&state)?;
    let OwnerShard { client, inode, .. } = owner_shard;
    if let Some(file) = find_lapsed_writer(client, inode, data.lease.generation) {
        if holder_wait == HolderWait::Skip {
            return Ok(None);
        }
        file.wait_for_flush(client).await.map_err(Error::into_not_applied)?;
        return Box::pin(stat_file(owner_shard, holder_wait)).await;
    }
    // This client's own writes count even if its report was late.
    let own_file = client.get_data_service()?.find_file(inode);
    let own_report = own_file.and_then(|file| file.state.lock().get_write_report());
    match (data.lease.sharing, report.or(own_report)) {
        (Sharing::Exclusive(_), Some(report)) if report.generation == data.lease.generation => {
            add_writes(&mut state, report.size, report.time);
        }
        // The holder is unresponsive, or has committed its writes since `state` was read.
        (Sharing::Exclusive(_), _) => state = owner_shard.get_state().await?,
        // A shared write is committed before it returns, and before a read returns its bytes.
        _ => {}
    }
    Ok(Some(state))
}

/// Ends the exclusive lease of `inode`, or its write-sharing if no client is writing.
pub(crate) async fn end_writers(client: &Client, inode: varve_proto::InodeId) -> Result<(), Error> {
    if let Some(file) = client.get_data_service()?.find_file(inode) {
        file.recall_page_lease().await;
        file.state.lock().release_lease();
        file.wait_for_release(client).await?;
    }
    let owner_shard = OwnerShard::new(client, inode)?;
    use_file(owner_shard, FileIntent::Write, false, client.compute_deadline()).await.map(drop)
}

/// Makes the change to `state` that the commit of the writes will make.
fn add_writes(state: &mut FileState, size: u64, time: Timestamp) {
    state.size = state.size.max(size);
    let get_floor = |data: &DataState| data.get_time_floor(state.modify_time, state.change_time);
    if state.data.as_ref().is_some_and(|data| time > get_floor(data)) {
        state.modify_time = time;
        state.change_time = state.change_time.max(time);
    }
}

/// Returns whether the size and the times of `attributes` may lack uncommitted writes.
#[inline]
pub(crate) fn may_lack_writes(client: &Client, attributes: &Attributes) -> bool {
    match attributes.contents {
        ContentState::Stable(generation) => {
            find_lapsed_writer(client, attributes.node.get_inode(), generation).is_some()
        }
        contents => contents == ContentState::Provisional,
    }
}

/// Like [`Client::complete_attributes`], but leaves them provisional after a failure, so that a name
/// can be renamed or removed while a data server is down or the file's writer is unresponsive.
#[inline]
pub(crate) async fn try_complete_attributes(client: &Client, attributes: Attributes) -> Attributes {
    if !may_lack_writes(client, &attributes) {
        return attributes;
    }
    let timeout = client.get_timeout().map_or(LOOKUP_TIMEOUT, |it| it.min(LOOKUP_TIMEOUT));
    let client = client.with_timeout(timeout);
    Box::pin(add_uncommitted_writes(&client, attributes, HolderWait::Skip))
        .await
        .unwrap_or(attributes)
}

/// See [`Client::complete_attributes`].
pub(crate) async fn fetch_uncommitted_writes(
    client: &Client,
    attributes: Attributes,
) -> Result<Attributes, Error> {
    add_uncommitted_writes(client, attributes, HolderWait::Wait).await
}

/// Leaves `attributes` provisional if `holder_wait` has skipped an unresponsive holder.
async fn add_uncommitted_writes(
    client: &Client,
    mut attributes: Attributes,
    holder_wait: HolderWait,
) -> Result<Attributes, Error> {
    let deadline = client.compute_deadline();
    let mut is_repetition = false;
    loop {
        overlay_own_writes(client, &mut attributes);
        if attributes.contents != ContentState::Provisional {
            return Ok(attributes);
        }
        let owner_shard = OwnerShard::new(client, attributes.node.get_inode())?;
        let read_again = async {
            // The writer may be the one that keeps changing the attributes. This makes it share the file.
            // It is no condition, because the holder may keep its lease until this client has its size.
            if is_repetition {
                let recall = use_file(owner_shard, FileIntent::Read, false, deadline);
                let engine = owner_shard.engine;
                let recall_deadline = engine.get_time() + owner_shard.get_lease_term();
                engine.run_until(recall_deadline, recall).await.transpose()?;
            }
            let state = stat_file(owner_shard, holder_wait).await?;
            let output = client.query(Query::GetAttributes { node: attributes.node }).await?;
            Ok((state, extract_attributes(output)?))
        };
        let (state, mut later_attributes) = match read_again.await {
            // The file has been reclaimed since `attributes` were read, and their size may be too low.
            Err(Error::Errno(Errno::ENOENT)) => return Err(Errno::ESTALE.into()),
            result => result?,
        };
        let Some(state) = state else {
            overlay_own_writes(client, &mut later_attributes);
            return Ok(later_attributes);
        };
        let data = get_data(&state)?;
        let contents = get_content_state(data, owner_shard);
        let get_fixed_part = |it: &Attributes| (it.permissions, it.link_count, it.access_time);
        if get_fixed_part(&later_attributes) == get_fixed_part(&attributes) {
            let FileState { size, modify_time, change_time, .. } = state;
            return Ok(Attributes { size, modify_time, change_time, contents, ..attributes });
        } else if data.lease.sharing.is_shared() {
            // If the sharing has ended meanwhile, `later_attributes` may lack buffered writes.
            let later_data = owner_shard.get_state().await?.data;
            if later_data.is_some_and(|it| it.lease.generation == data.lease.generation) {
                return Ok(Attributes { contents, ..later_attributes });
            }
        }
        owner_shard.check_deadline(deadline)?;
        (attributes, is_repetition) = (later_attributes, true);
    }
}

pub(super) fn get_content_state(data: &DataState, owner_shard: OwnerShard<'_>) -> ContentState {
    if data.lease.sharing == Sharing::None
        || data.lease.sharing == Sharing::Exclusive(owner_shard.get_holder())
    {
        ContentState::Stable(data.lease.generation)
    } else {
        ContentState::Volatile
    }
}

/// See [`Client::overlay_attributes`].
pub(crate) fn overlay_own_writes(client: &Client, attributes: &mut Attributes) {
    if attributes.contents != ContentState::Provisional {
        if may_lack_writes(client, attributes) {
            attributes.contents = ContentState::Provisional;
        }
        return;
    }
    let Ok(service) = client.get_data_service() else { return };
    let Some(file) = service.find_file(attributes.node.get_inode()) else { return };
    let state = file.state.lock();
    let mode = state.get_access_mode(FileIntent::Stat, file.get_time());
    let (Some(AccessMode::Exclusive), Some(report)) = (mode, state.get_write_report()) else {
        return;
    };
    if state.is_committing_hidden_write() {
        // Only the owner shard knows whether it has been applied.
        return;
    } else if report.time > attributes.change_time {
        attributes.modify_time = report.time;
        attributes.change_time = report.time;
    } else if report.time != Timestamp::default() && report.time != attributes.modify_time {
        // Only the owner shard knows whether the later change has set the modification time.
        return;
    }
    if attributes.hole_bytes > 0 {
        attributes.hole_bytes =
            attributes.hole_bytes.saturating_sub(state.count_overwritten_bytes());
    }
    attributes.size = report.size;
    attributes.contents = ContentState::Stable(report.generation);
}

/// Applies `changes` to `node`, in order with the writes to it.
pub(crate) async fn change_attributes(
    client: &Client,
    node: Node,
    changes: AttributeChanges,
    deadline: MonotonicTime,
) -> Result<Changed, Error> {
    let inode = node.get_inode();
    let file = client.get_data_service().ok().and_then(|service| service.find_file(inode));
    end_lease_for_set_id(client, node, changes, deadline).await.map_err(Error::into_not_applied)?;
    let file = file.filter(|_| changes.modify_time.is_some());
    let send_change = || async {
        match &file {
            Some(file) => Box::pin(file.replace_modify_time(client, node, changes, deadline)).await,
            None => {
                let change = client.add_expected_path(Change::SetAttributes { node, changes });
                client.change_until(change, deadline).await
            }
        }
    };
    let changed = match send_change().await {
        // The new owner needs quota for a writer's whole allowance, which may exceed its writes.
        Err(error) if error == Errno::EDQUOT && is_regular_file(node) => {
            let owner_shard = OwnerShard::new(client, inode).map_err(|_| error)?;
            let release = Box::pin(end_exclusive_lease(owner_shard, deadline));
            release.await.map_err(Error::into_not_applied)?;
            Box::pin(send_change()).await?
        }
        result => result?,
    };
    finish_attribute_change(client, node, changes, changed).await
}

/// Completes the barrier that a change of the attributes of `node` has raised, if any, and publishes
/// a new owner. A client without a data engine leaves the barrier to the file's next user.
pub(crate) async fn finish_attribute_change(
    client: &Client,
    node: Node,
    changes: AttributeChanges,
    mut changed: Changed,
) -> Result<Changed, Error> {
    let result = end_lease_for_set_id(client, node, changes, client.compute_deadline()).await;
    result.map_err(|error| client.convert_late_error(node.get_inode().get_owner_shard(), error))?;
    if changed.output == ChangeOutput::BarrierRaised
        && let Ok(owner_shard) = OwnerShard::new(client, node.get_inode())
    {
        Box::pin(complete_barrier(owner_shard)).await?;
        changed.output = ChangeOutput::Done;
    }
    if needs_publication(node, changes)
        && let Ok(service) = client.get_data_service()
    {
        Box::pin(service.publish_change(client, node.get_inode(), ChangeKind::Owner)).await?;
    }
    Ok(changed)
}

/// A kernel checks its own copy of an open inode's owner and group, without a request.
fn needs_publication(node: Node, changes: AttributeChanges) -> bool {
    (changes.uid.is_some() || changes.gid.is_some())
        && !matches!(node, Node::File(file) if file.kind != FileKind::Regular)
}

impl Client {
    /// Runs this client's own change listener for its applied `change`, if other subscribers had to.
    pub async fn run_change_listener(&self, change: &Change) {
        if let Some((node, changes)) = change.get_attribute_changes()
            && needs_publication(node, changes)
            && let Ok(service) = self.get_data_service()
            && let Some(listener) = service.subscriptions.listener.get()
        {
            listener(FileChange::new(service.clone(), node.get_inode(), None)).await;
        }
    }
}

impl OpenFile {
    /// Applies `changes`, which set the modification time. Buffered writes stay buffered, so that
    /// one commit at `close` stores them and releases the lease.
    async fn replace_modify_time(
        self: &Arc<Self>,
        client: &Client,
        node: Node,
        changes: AttributeChanges,
        deadline: MonotonicTime,
    ) -> Result<Changed, Error> {
        let write_time = self.state.lock().get_lease().and_then(ExclusiveLease::get_write_time);
        let change = if let (Some(write_time), None) = (write_time, &client.expected_path) {
            let change = DataChange::SetAttributes { changes: changes.into(), write_time };
            Change::Data { inode: self.inode, change }
        } else {
            // Shared writes may await their commit or their fence.
            self.wait_for_flush(client).await.map_err(Error::into_not_applied)?;
            client.add_expected_path(Change::SetAttributes { node, changes })
        };
        let mut result = client.change_until(change, deadline).await;
        // The next write needs the new `DataState::time_floor`.
        if let Ok(changed) = &mut result
            && let ChangeOutput::TimeReplaced { time_floor } = changed.output
        {
            self.state.lock().record_time_floor(time_floor);
            changed.output = ChangeOutput::Done;
        } else {
            self.expire_state();
        }
        result
    }
}
