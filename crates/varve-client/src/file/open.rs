//! Opens and creates files.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, ACCESS_WITHOUT_CLAIM, ACCESS_WRITE, Attributes, Change,
    ChangeOutput, ContentState, DataChange, DataPolicy, DirectoryHandle, Errno, FileClaim,
    FileGeneration, FileHandle, FileKind, FileState, LayoutProposal, MonotonicTime, Name, NewFile,
    Node,
};

use super::InProcessFile;
use super::open_file::OpenFile;
use super::protocol::owner_shard::OwnerShard;
use super::protocol::placement::choose_layout;
use super::state::LeasePeriod;
use super::subscription::ClaimGuard;
use crate::{Client, Error};

/// How a file is opened.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OpenOptions {
    pub read: bool,
    pub write: bool,
    /// Truncates the file to 0 bytes, which requires write permission.
    pub truncate: bool,
    /// Permits reads, but requires execute permission instead of read permission.
    pub execute: bool,
}

impl OpenOptions {
    pub const READ: Self = Self { read: true, write: false, truncate: false, execute: false };
    pub const WRITE: Self = Self { read: false, write: true, ..Self::READ };
    pub const READ_WRITE: Self = Self { write: true, ..Self::READ };

    pub(crate) fn get_access(self) -> u16 {
        let read_access =
            if self.execute { ACCESS_EXECUTE } else { ACCESS_READ * u16::from(self.read) };
        read_access | (ACCESS_WRITE * u16::from(self.write || self.truncate))
    }
}

/// See [`Client::open_linked_file`].
pub(crate) async fn open_file(
    client: &Client,
    file: FileHandle,
    options: OpenOptions,
    link_time: Option<MonotonicTime>,
) -> Result<InProcessFile, Error> {
    let (shared, claim) = open_and_claim(client, file, options.get_access(), link_time).await?;
    if options.write {
        let data = shared.get_data();
        let servers = data.layout.list_copies().map(|(_, copy)| copy.server);
        shared.service.engine.request_initial_grants(servers);
    }
    if options.write && shared.get_owner_shard(client).has_foreign_lease(&shared.get_data()) {
        // A mount's caller holds no kernel lock in `open`, but would in its first `write`.
        Box::pin(shared.wait_for_unresponsive_holder(client)).await?;
    }
    let mut file = InProcessFile::new(client.clone(), shared, options);
    if options.truncate {
        Box::pin(file.shared.truncate_file(client, 0)).await?;
        file.shared.finish_change(client).await?;
    }
    file.claim = claim.filter(|_| options.write || options.execute);
    Ok(file)
}

/// See [`Client::truncate_file`].
pub(crate) async fn truncate_file(
    client: &Client,
    file: FileHandle,
    size: u64,
) -> Result<(), Error> {
    let (file, _claim) = open_and_claim(client, file, ACCESS_WRITE, None).await?;
    file.truncate_file(client, size).await?;
    file.finish_change(client).await
}

/// Also acquires the claim that `access` needs.
async fn open_and_claim(
    client: &Client,
    file: FileHandle,
    access: u16,
    link_time: Option<MonotonicTime>,
) -> Result<(Arc<OpenFile>, Option<ClaimGuard>), Error> {
    let may_need_claim = access & ACCESS_WRITE != 0 && client.get_active_version() >= 6;
    let first_access = access | (ACCESS_WITHOUT_CLAIM * u16::from(may_need_claim));
    let (shared, claim) = match open_inode(client, file, first_access, link_time).await {
        Err(error) if error == Errno::ETXTBSY => {
            (Box::pin(open_inode(client, file, access, link_time)).await?, FileClaim::Write)
        }
        Ok(shared) if access == ACCESS_EXECUTE => (shared, FileClaim::Execute),
        result => return Ok((result?, None)),
    };
    let guard = Box::pin(shared.acquire_claim(client, claim)).await?;
    Ok((shared, guard))
}

async fn open_inode(
    client: &Client,
    file: FileHandle,
    access: u16,
    link_time: Option<MonotonicTime>,
) -> Result<Arc<OpenFile>, Error> {
    if file.kind != FileKind::Regular {
        return Err(Errno::EINVAL.into());
    }
    let service = client.get_data_service()?;
    let inode = file.inode;
    if client.get_config().options.cache_capacity > 0 {
        // It precedes the read of the cache, so a purge that revokes the lease learns of this open.
        service.record_use(inode);
    }
    let mut known_file = service.find_file(inode);
    if let Some(file) = &known_file {
        match file.ensure_open_lease(client).await {
            Err(error) if error == Errno::ESTALE => known_file = None,
            result => result?,
        }
    }
    let send_time = client.get_engine().get_time();
    let start = known_file.as_ref().map(|file| file.start_query()).unwrap_or_default();
    let mut file_state = client.get_file_state(inode, access).await?;
    if let Some(file) = known_file.take_if(|_| start.is_rolled_back(&file_state)) {
        file.mark_stale();
    }
    if file_state.data.is_none() {
        let layout = choose_layout(&service.engine).await.unwrap_or_default();
        let owner_shard = OwnerShard { client, engine: &service.engine, inode };
        let initialize_data = |layout| owner_shard.change_data(DataChange::Initialize { layout });
        submit_layout(layout, initialize_data).await?;
        file_state = client.get_file_state(inode, 0).await?;
    }
    let link_time = if known_file.is_none() && file_state.link_count == 0 {
        let is_recent =
            |&time: &_| client.get_engine().get_time() < time + service.get_open_lease_term();
        link_time.filter(is_recent).ok_or(Errno::ENOENT)?
    } else {
        send_time
    };
    Ok(service.register_file(client, inode, file_state, link_time))
}

/// Calls `submit` with `layout`. The owner shard refuses a layout from before a change of the settings,
/// which is then left to the first flush.
async fn submit_layout<T, F: Future<Output = Result<T, Error>>>(
    layout: LayoutProposal,
    submit: impl Fn(LayoutProposal) -> F,
) -> Result<T, Error> {
    let has_servers = !layout.is_empty();
    match submit(layout).await {
        Err(error) if error == Errno::ESTALE && has_servers => {
            Box::pin(submit(LayoutProposal::default())).await
        }
        result => result,
    }
}

/// The links that a new file has.
pub(crate) enum Linkage {
    Entry(Name),
    Temporary { is_linkable: bool },
}

/// See [`Client::create_open_file`] and [`Client::create_temporary_file`].
pub(crate) async fn create_file(
    client: &Client,
    parent: DirectoryHandle,
    linkage: Linkage,
    mode: u16,
    options: OpenOptions,
) -> Result<(InProcessFile, Attributes), Error> {
    let service = client.get_data_service()?;
    // Without a usable data server, the layout is left to the first flush.
    let layout = choose_layout(&service.engine).await.unwrap_or_default();
    let send_time = client.get_engine().get_time();
    let name = match &linkage {
        Linkage::Entry(name) => name.clone(),
        Linkage::Temporary { .. } => Name::new(send_time.0.to_string())?,
    };
    let link_count = matches!(linkage, Linkage::Entry(_)).into();
    let owner_shard = parent.get_entry_shard(&name);
    let _pending = service.pending_creates.start_create(owner_shard, service.allocate_sequence());
    let notice_count = service.unmatched_notice_count.load(SeqCst);
    let create_with_layout = |layout: LayoutProposal| {
        let new_file = match options.write {
            true => {
                service.engine.request_initial_grants(layout.servers.iter().map(|it| it.server));
                let holder = service.holder;
                match linkage {
                    Linkage::Entry(_) => NewFile::LeasedRegular { layout, holder },
                    Linkage::Temporary { is_linkable } => {
                        NewFile::Temporary { layout, holder, is_linkable }
                    }
                }
            }
            false => NewFile::OpenRegular { layout },
        };
        let change = Change::Create { parent, name: name.clone(), file: new_file.clone(), mode };
        async move { Ok((client.change(change).await?, new_file)) }
    };
    let (changed, new_file) = submit_layout(layout, create_with_layout).await?;
    let policy = match changed.output {
        ChangeOutput::CreatedWithPolicy { policy, .. }
        | ChangeOutput::CreatedWithAllowance { policy, .. } => policy,
        _ => DataPolicy::default(),
    };
    let has_allowance = matches!(changed.output, ChangeOutput::CreatedWithAllowance { .. });
    let created = changed.into_file()?;
    let time = created.time;
    let data = new_file.create_data_state(policy, time).expect("the file is regular");
    let contents = ContentState::Stable(data.lease.generation);
    let data = Some(data);
    let file_state = FileState { size: 0, link_count, modify_time: time, change_time: time, data };
    let inode = created.handle.inode;
    let shared = service.register_file(client, inode, file_state, send_time);
    let file = InProcessFile::new(client.clone(), shared, options);
    if options.write {
        // Another task of this client may already have opened the file and replaced the lease.
        let _order = file.shared.lease_order.write().await;
        let mut state = file.shared.state.lock();
        state.is_linkable = matches!(linkage, Linkage::Temporary { is_linkable: true });
        if state.get_lease().is_none() && !state.cache.has_ever_expired() {
            state.accept_lease(FileGeneration(0));
            if has_allowance {
                state.allowance = file.shared.create_initial_allowance(send_time);
            }
            if notice_count == service.unmatched_notice_count.load(SeqCst) {
                state.publication.exempt_period = Some(LeasePeriod::default());
            }
            if super::set_id_bits::has_set_id_bit(created.permissions.mode) {
                state.record_set_id_bits();
            }
        }
    }
    let attributes = Attributes {
        node: Node::File(created.handle),
        permissions: created.permissions,
        link_count,
        size: 0,
        device: 0,
        default_stripe_count: 0,
        hole_bytes: 0,
        has_acl: false,
        access_time: time,
        modify_time: time,
        change_time: time,
        contents,
    };
    Ok((file, attributes))
}
