//! The messages on the socket. Each frame holds one.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use varve_net::append_frame_with;
use varve_proto::codec::append_encoded;
use varve_proto::{
    Attributes, CatalogRequest, Change, ChangeOutput, Credentials, DataChange, DataServerStatus,
    DirectoryHandle, FileHandle, FileKind, InodeId, LastRead, LinkSource, ListingId, Name, NewFile,
    Node, PathHint, PurgeQuery, Query, QueryOutput, QuotaQuery, ShardId, SnapshotEpoch,
};

use crate::{Changed, Error, OpenOptions, Request};

/// On each directory of a mount: the wire version. Also the prefix of a [`ConnectionRequest`].
pub const SOCKET_XATTR_NAME: &str = "system.varve.socket";
/// The most that one call reads or writes.
pub const MAX_DATA_BYTES: usize = 1 << 20;
pub const MAX_REQUEST_BYTES: usize = MAX_DATA_BYTES + 128;
/// One user's calls in progress per shard, so that a dead shard blocks no call to another.
pub const MAX_CALL_COUNT: usize = 1024;
/// Holds the largest extended attribute with a saved request's credentials. Before wire version 6,
/// it also limits a change with an expected path.
pub(super) const MAX_METADATA_REQUEST_BYTES: usize = 80 << 10;
pub const MAX_WALK_NAME_COUNT: usize = 16;

/// Shows that this connection has received a handle.
pub type Proof = [u8; 8];
pub type NodeList = SmallVec<[Node; 2]>;

/// Asks a mount to connect to the caller's abstract socket. It is the name of an extended attribute
/// of a directory. Reading that gives a read-only connection. Setting it, which the kernel refuses
/// through a read-only mount or bind mount, gives a writable one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ConnectionRequest {
    pub(super) socket_id: u128,
    /// The mount proves its identity with this. Any process can see `socket_id`.
    pub token: u128,
    pub job_id: u32,
    /// The connection reads this snapshot instead of the live namespace.
    pub snapshot: Option<SnapshotEpoch>,
}

impl ConnectionRequest {
    /// Returns the request that lets the connection with `token` take the directory on which it is
    /// made. A mount of wire version 5 refuses it, because no such socket exists.
    pub(super) fn create_directory_grant(token: u128) -> Self {
        Self { socket_id: 0, token, job_id: 0, snapshot: None }
    }

    pub fn is_directory_grant(&self) -> bool {
        self.socket_id == 0
    }

    pub fn get_xattr_name(&self) -> String {
        let Self { socket_id, token, job_id, snapshot } = self;
        let snapshot = snapshot.map_or(String::new(), |epoch| epoch.0.to_string());
        format!("{SOCKET_XATTR_NAME}.{socket_id}.{token}.{job_id}.{snapshot}")
    }

    pub fn from_xattr_name(name: &[u8]) -> Option<Self> {
        let text = str::from_utf8(name.strip_prefix(SOCKET_XATTR_NAME.as_bytes())?).ok()?;
        let ["", socket_id, token, job_id, snapshot] = text.split('.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        Some(Self {
            socket_id: socket_id.parse().ok()?,
            token: token.parse().ok()?,
            job_id: job_id.parse().ok()?,
            snapshot: match snapshot {
                "" => None,
                epoch => Some(SnapshotEpoch(epoch.parse().ok()?)),
            },
        })
    }

    pub fn get_socket_name(&self) -> String {
        format!("varve-{:032x}", self.socket_id)
    }
}

/// The mount's first message.
#[derive(Serialize, Deserialize)]
pub struct ClusterDescription {
    pub cluster_id: u64,
    pub initial_server_count: usize,
    pub shard_count: usize,
    pub root_squash: bool,
    /// What the kernel reported for the connection.
    pub credentials: Credentials,
    /// From the `ConnectionRequest`.
    pub token: u128,
}

#[derive(Serialize, Deserialize)]
pub enum ProxyRequest<Call = ProxyCall> {
    /// `proofs` are for `call.list_nodes()`. Tags increase.
    Call {
        tag: u64,
        timeout: Option<Duration>,
        umask: u16,
        call: Call,
        proofs: SmallVec<[Proof; 2]>,
    },
    /// Ends the retries of a call, which then gets no reply.
    Cancel {
        tag: u64,
    },
    CloseListing(ListingId),
    DropFile {
        number: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub struct ProxyReply {
    pub tag: u64,
    /// `None` if the call was not started, because its user has too many in progress.
    pub result: Option<Result<ProxyOutput, Error>>,
    /// For the output's `list_nodes()`.
    pub proofs: Vec<Proof>,
}

#[derive(Serialize, Deserialize)]
pub enum ProxyCall {
    Change(Change),
    Query(Query),
    Probe(ShardId),
    /// Looks up successive path components, and stops before the first that is not a directory.
    Walk {
        directory: DirectoryHandle,
        names: Vec<Name>,
    },
    Prepare(Change),
    Submit(Request),
    Acknowledge(Request),
    /// The caller chooses `number`.
    Open {
        number: u64,
        file: FileHandle,
        options: OpenOptions,
    },
    Create {
        number: u64,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    },
    File {
        number: u64,
        call: FileCall,
    },
    GetDataServerStatuses,
    /// Commits the buffered writes to the files that this connection has written.
    SyncWrittenFiles,
    /// Returns the handle of a directory after [`ConnectionRequest::is_directory_grant`].
    TakeDirectory(InodeId),
    /// Like `Walk`, with the path's `last` name for the hint of its lookup. It needs wire version 6.
    HintedWalk {
        directory: DirectoryHandle,
        names: Vec<Name>,
        last: (Name, LastRead),
    },
    /// Like a `Query::Lookup` without `stats_file`. It needs wire version 6.
    HintedLookup {
        parent: DirectoryHandle,
        name: Name,
        hint: PathHint,
    },
}

#[derive(Serialize, Deserialize)]
pub enum FileCall {
    Read { offset: u64, length: usize },
    Write { offset: u64, data: Bytes },
    Append(Bytes),
    Truncate(u64),
    Sync,
    Flush,
    Close,
}

impl FileCall {
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Read { length, .. } => *length,
            Self::Write { data, .. } | Self::Append(data) => data.len(),
            _ => 0,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ProxyOutput {
    Changed {
        output: ChangeOutput,
        participant_count: u8,
    },
    Query(QueryOutput),
    Directories(Vec<DirectoryHandle>),
    Prepared(Request),
    Acknowledged,
    /// Only a new file has `attributes`.
    Opened {
        handle: FileHandle,
        size: u64,
        attributes: Option<Attributes>,
    },
    /// `offset` is that of an append, and `data` that of a read.
    File {
        size: u64,
        offset: u64,
        data: Bytes,
    },
    DataServerStatuses(Vec<Result<DataServerStatus, Error>>),
    Synced,
}

impl From<Changed> for ProxyOutput {
    fn from(Changed { output, participant_count }: Changed) -> Self {
        Self::Changed { output, participant_count }
    }
}

pub fn append_message(message: &impl Serialize, output: &mut Vec<u8>) {
    append_frame_with(output, |output| append_encoded(message, output));
}

impl ProxyCall {
    /// Returns whether the call can change the file system, or gives the means to.
    pub fn is_change(&self) -> bool {
        match self {
            Self::Change(_) | Self::Prepare(_) | Self::Submit(_) | Self::Create { .. } => true,
            Self::Query(Query::Purge { query, .. }) => matches!(**query, PurgeQuery::MarkFiles(_)),
            Self::Query(query) => query.is_change(),
            Self::Open { options, .. } => options.write || options.truncate,
            Self::File { call, .. } => {
                matches!(call, FileCall::Write { .. } | FileCall::Append(_) | FileCall::Truncate(_))
            }
            _ => false,
        }
    }

    pub fn get_max_request_bytes(&self) -> usize {
        match self {
            Self::File { .. } => MAX_REQUEST_BYTES,
            Self::Change(change) if !change.get_expected_path().is_empty() => MAX_REQUEST_BYTES,
            _ => MAX_METADATA_REQUEST_BYTES,
        }
    }

    /// Returns the shard that the call waits for first.
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Change(change) | Self::Prepare(change) => change.get_coordinator(),
            Self::Submit(request) | Self::Acknowledge(request) => request.change.get_coordinator(),
            Self::Query(query) => query.get_shards().get_first().unwrap_or_default(),
            Self::Probe(shard) => *shard,
            Self::TakeDirectory(inode) => inode.get_owner_shard(),
            Self::Open { file, .. } => file.inode.get_owner_shard(),
            Self::Create { parent, name, .. } | Self::HintedLookup { parent, name, .. } => {
                parent.get_entry_shard(name)
            }
            Self::File { .. } | Self::GetDataServerStatuses | Self::SyncWrittenFiles => ShardId(0),
            Self::Walk { directory, names } | Self::HintedWalk { directory, names, .. } => {
                names.first().map(|name| directory.get_entry_shard(name)).unwrap_or_default()
            }
        }
    }

    /// Returns the handles that need a proof, or `None` if users may not make this call. Servers
    /// trust a client to have checked the calls on file data and leases.
    pub fn list_nodes(&self) -> Option<NodeList> {
        let mut nodes = self.list_operand_nodes()?;
        if let Self::Change(change) | Self::Prepare(change) = self {
            nodes.extend(change.get_expected_path().iter().map(|entry| Node::Directory(entry.0)));
        } else if let Self::Query(Query::Purge { query, .. }) = self {
            match &**query {
                PurgeQuery::SelectUnused { nodes: selected, .. } => {
                    nodes.extend_from_slice(selected)
                }
                PurgeQuery::MarkFiles(files) => nodes.extend(files.iter().copied().map(Node::File)),
                PurgeQuery::SelectUnchanged { directory, .. } => {
                    nodes.push(Node::Directory(*directory))
                }
                PurgeQuery::GetClock
                | PurgeQuery::GetClockHistory
                | PurgeQuery::CollectUses { .. } => {}
            }
        }
        Some(nodes)
    }

    /// Like [`Self::list_nodes`], without the directories of an expected path and the nodes of a purge.
    pub fn list_operand_nodes(&self) -> Option<NodeList> {
        match self {
            Self::Change(change) | Self::Prepare(change) => list_change_nodes(change),
            Self::Query(query) => list_query_nodes(query),
            Self::Walk { directory, names } | Self::HintedWalk { directory, names, .. } => {
                (names.len() <= MAX_WALK_NAME_COUNT).then(|| smallvec![Node::Directory(*directory)])
            }
            Self::Open { file, .. } => Some(smallvec![Node::File(*file)]),
            Self::Create { parent, .. } | Self::HintedLookup { parent, .. } => {
                Some(smallvec![Node::Directory(*parent)])
            }
            Self::File { call, .. } => {
                (call.get_byte_count() <= MAX_DATA_BYTES).then(NodeList::new)
            }
            Self::GetDataServerStatuses | Self::SyncWrittenFiles | Self::TakeDirectory(_) => {
                Some(NodeList::new())
            }
            // A saved request's signature covers its handles.
            Self::Probe(_) | Self::Submit(_) | Self::Acknowledge(_) => Some(NodeList::new()),
        }
    }
}

fn list_change_nodes(change: &Change) -> Option<NodeList> {
    Some(match *change {
        Change::Create {
            parent,
            file: NewFile::Regular | NewFile::Symlink { .. } | NewFile::Fifo | NewFile::Socket,
            ..
        }
        | Change::Mkdir { parent, .. }
        | Change::Remove { parent, .. }
        | Change::RemoveFiles { parent, .. }
        | Change::Link { parent, source: LinkSource::Symlink(_), .. } => {
            smallvec![Node::Directory(parent)]
        }
        Change::Link { parent, source: LinkSource::File(file), .. } => {
            smallvec![Node::File(file), Node::Directory(parent)]
        }
        Change::Rename { source_parent, target_parent: parent, .. }
        | Change::Link { source: LinkSource::Entry(source_parent, _), parent, .. } => {
            smallvec![Node::Directory(source_parent), Node::Directory(parent)]
        }
        Change::SetAttributes { node, .. }
        | Change::ChangeXattr { node, .. }
        | Change::UpdateInode { node, .. } => smallvec![node],
        Change::Data { inode, change: DataChange::SetCopyCount { is_default: false, .. } } => {
            smallvec![create_regular_node(inode)]
        }
        _ => return None,
    })
}

fn create_regular_node(inode: InodeId) -> Node {
    Node::File(FileHandle { inode, kind: FileKind::Regular })
}

fn list_query_nodes(query: &Query) -> Option<NodeList> {
    let node = match *query {
        Query::Lookup { parent, .. } | Query::Stat { parent, .. } => Node::Directory(parent),
        Query::GetAttributes { node }
        | Query::GetPermissions { node }
        | Query::CheckAccess { node, .. }
        | Query::GetXattr { node, .. }
        | Query::ListXattrs { node } => node,
        Query::Quota { ref query, .. } => {
            return (!matches!(**query, QuotaQuery::ReserveSize { .. })).then(NodeList::new);
        }
        Query::ReadLink { file } => Node::File(file),
        // The mount leaves only the layout in the data state.
        Query::GetFileState { inode, .. } => create_regular_node(inode),
        Query::OpenListing { directory } => Node::Directory(directory),
        Query::ReadListing { listing, .. } if listing.directory.shards.contains(listing.shard) => {
            Node::Directory(listing.directory)
        }
        Query::GetStatus { .. }
        | Query::Purge { .. }
        | Query::ScanUsage { .. }
        | Query::GetPreferredLeaders { .. }
        | Query::Catalog(CatalogRequest::List) => return Some(NodeList::new()),
        _ => return None,
    };
    Some(smallvec![node])
}

impl ProxyOutput {
    /// Returns the handles that the caller learns.
    pub fn list_nodes(&self) -> NodeList {
        match self {
            Self::Changed {
                output: ChangeOutput::Created { node, .. } | ChangeOutput::SourceFound { node },
                ..
            }
            | Self::Query(QueryOutput::Entry { node, .. }) => smallvec![*node],
            Self::Query(QueryOutput::Attributes(attributes)) => smallvec![attributes.node],
            Self::Query(QueryOutput::Listing(listing)) => {
                listing.entries.iter().map(|entry| entry.node).collect()
            }
            Self::Query(QueryOutput::Page { entries, .. }) => {
                entries.iter().map(|entry| entry.node).collect()
            }
            Self::Opened { handle, .. } => smallvec![Node::File(*handle)],
            Self::Directories(directories) => {
                directories.iter().copied().map(Node::Directory).collect()
            }
            _ => NodeList::new(),
        }
    }
}
