//! Every kind of log record of disk format 1 decodes with its original meaning.
//!
//! `fixtures/format-1-records.hex` holds the encoding of `list_expected_records` in that format,
//! one record per line. It never changes.

use varve_core::{LogRecord, LogVersion, RequestRecord, TransactionRecord};
use varve_namespace::{
    Action, DirectoryChanges, Inode, InodeExtension, NewDirectory, ParentLink, Repair, Step,
    Stripe, StripeCounts, Times, Xattrs,
};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{
    ChangeOutput, Credentials, DataCopy, DataEpoch, DataLayout, DataServerId, DataState,
    DataStripe, DirectoryEntry, DirectoryHandle, DiskVersion, Errno, FileHandle, FileKind, InodeId,
    LogPosition, Name, Node, Permissions, QueueReason, RequestId, SessionId, ShardId, ShardSet,
    Timestamp, TransactionId, Truncation,
};
use varve_txn::{Ballot, EngineRecord, Header, Outcome, SettledRange};

const ID: TransactionId = TransactionId { coordinator: ShardId(1), sequence: 300 };
const REQUEST_ID: RequestId = RequestId { session: SessionId(5), slot: 6, sequence: 7 };
const FILE: FileHandle = FileHandle { inode: InodeId(70_001), kind: FileKind::Regular };
const PARENT: InodeId = InodeId(50_002);
const PERMISSIONS: Permissions = Permissions { mode: 0o2750, uid: 1001, gid: 1002 };
const TIME: Timestamp = Timestamp(1_700_000_000_000_000_000);

fn create_directory_handle() -> DirectoryHandle {
    DirectoryHandle { inode: InodeId(60_001), shards: ShardSet::from_count(3), initial_rank: 99 }
}

fn create_xattrs() -> Xattrs {
    decode_value(b"\x01\x06user.a\x02bc").unwrap()
}

fn create_data_state() -> DataState {
    let copy =
        DataCopy { server: DataServerId(300), object_index: 0, incarnation: 0, is_joining: false };
    let stripes = vec![DataStripe { copies: vec![copy].into() }];
    let mut data = DataState {
        layout: DataLayout { stripes, default_copy_count: 1, ..DataLayout::default() },
        epoch: DataEpoch(9),
        confirmed_epoch: DataEpoch(8),
        forgotten_epoch: DataEpoch(2),
        truncations: vec![Truncation { epoch: DataEpoch(9), size: 4000 }],
        reserved_size: 5000,
        is_reclaiming: true,
        ..DataState::default()
    };
    data.copy_versions
        .raise_version(copy.get_id(), DiskVersion { position: 777, incarnation: 888 });
    data
}

fn list_inodes() -> Vec<Inode> {
    let empty = InodeExtension::default;
    let data = Some(create_data_state());
    let variants = [
        (FileKind::Fifo, None),
        (FileKind::Socket, Some(empty())),
        (FileKind::Symlink, Some(InodeExtension { symlink_target: b"../a".to_vec(), ..empty() })),
        (FileKind::CharacterDevice, Some(InodeExtension { device: 259, ..empty() })),
        (FileKind::BlockDevice, Some(InodeExtension { device: 2049, ..empty() })),
        (FileKind::Regular, Some(InodeExtension { xattrs: create_xattrs(), data, ..empty() })),
    ];
    let create_inode = |(kind, extension): (_, Option<_>)| Inode {
        kind,
        permissions: PERMISSIONS,
        link_count: 3,
        size: 4500,
        times: Times { access: Timestamp(10), modify: TIME, change: Timestamp(TIME.0 + 20) },
        extension: extension.map(Box::new),
    };
    variants.map(create_inode).into()
}

fn list_repairs() -> Vec<Repair> {
    let directory = create_directory_handle();
    let name = Name::new("entry").unwrap();
    let inline_stripe = Stripe {
        default_stripe_count: -1,
        entry_count: 1,
        version: 12_345,
        time_offsets: Default::default(),
        is_modify_time_explicit: true,
        position: Some(ParentLink {
            parent: PARENT,
            rank: 90,
            parent_rank_bound: -4,
            move_count: 2,
        }),
        xattrs: create_xattrs(),
        inline_entries: Some(vec![DirectoryEntry { name: name.clone(), node: Node::File(FILE) }]),
        ..Stripe::new(directory, PERMISSIONS, TIME)
    };
    let large_stripe = Stripe {
        entry_count: 40,
        subdirectory_count: 4,
        inline_entries: None,
        ..Stripe::new(directory, PERMISSIONS, TIME)
    };
    let counts = StripeCounts { entry_count: 11, subdirectory_count: 3 };
    vec![
        Repair::CreateStripe(inline_stripe),
        Repair::CreateStripe(large_stripe),
        Repair::SetCounts { directory: directory.inode, version: 17, counts },
        Repair::SetLinkCount { file: FILE, old: 2, new: 1 },
        Repair::SetParent { directory, parent: PARENT, move_count: 4 },
        Repair::RemoveEntryKey { directory: directory.inode, name },
        Repair::UpdateQueueEntry { inode: FILE.inode },
    ]
}

fn list_actions() -> Vec<Action> {
    let directory = create_directory_handle();
    let changes = DirectoryChanges {
        permissions: PERMISSIONS,
        are_permissions_changed: true,
        default_stripe_count: 2,
        access_time: None,
        modify_time: Some(TIME),
    };
    let mut actions = vec![
        Action::SetEntry {
            directory,
            name: Name::new("entry").unwrap(),
            old: Some(Node::File(FILE)),
            new: Some(Node::Directory(directory)),
            is_owner_required: true,
        },
        Action::AddLink { file: FILE },
        Action::DropLink { file: FILE },
        Action::CreateDirectory(NewDirectory {
            handle: directory,
            permissions: PERMISSIONS,
            parent: PARENT,
            parent_rank_bound: 50,
        }),
        Action::RemoveDirectory { directory },
        Action::MoveDirectory { directory, parent: PARENT, parent_rank_bound: 51 },
        Action::LowerRank {
            directory: directory.inode,
            parent: PARENT,
            parent_rank: 52,
            target_rank: 53,
        },
        Action::SetDirectoryAttributes { directory: directory.inode, changes },
        Action::SetDirectoryXattrs { directory: directory.inode, xattrs: create_xattrs() },
        Action::RequireOwner { node: Node::File(FILE) },
        Action::SetQueueEntry { id: FILE.inode, reason: Some(QueueReason::Unlinked) },
        Action::SetQueueEntry { id: FILE.inode, reason: Some(QueueReason::Truncation) },
        Action::RemoveInode { id: FILE.inode },
    ];
    let create_action = |inode| Action::PutInode { id: FILE.inode, inode, is_new: true };
    actions.extend(list_inodes().into_iter().map(create_action));
    actions.extend(list_repairs().into_iter().map(|repair| Action::Repair(Box::new(repair))));
    actions
}

fn create_transaction(
    result: Option<Result<ChangeOutput, Errno>>,
    action: Option<Action>,
) -> LogRecord {
    let shards = ShardSet::from_count(2);
    let step = action.map(|action| Step { shards, action, expected_errno: Some(Errno::EPERM) });
    LogRecord::Transaction(TransactionRecord {
        header: Header { id: ID, participants: shards, witness: Some(ShardId(100)) },
        time: TIME,
        age: 1234,
        request: result.map(|result| RequestRecord { id: REQUEST_ID, digest: 0xfeed, result }),
        caller: Credentials { job_id: 44, ..Credentials::new(41, 42, vec![43]) },
        steps: step.into_iter().collect(),
    })
}

fn list_expected_records() -> Vec<LogRecord> {
    let results = [
        Err(Errno::ENOTEMPTY),
        Ok(ChangeOutput::Done),
        Ok(ChangeOutput::Created { node: Node::File(FILE), permissions: PERMISSIONS, time: TIME }),
        Ok(ChangeOutput::Committed { size: 21, readable_size: 20, time: TIME }),
        Ok(ChangeOutput::Reserved { offset: 23, readable_size: 22 }),
        Ok(ChangeOutput::SourceFound { node: Node::File(FILE) }),
    ];
    let ballot = Ballot { round: 2, shard: ShardId(3), incarnation: 4 };
    let settled_range = SettledRange { start: 10, end: 400, exceptions: vec![300] };
    let engine_records = [
        EngineRecord::Outcome { id: ID, outcome: Outcome::Commit },
        EngineRecord::Promised { id: ID, ballot },
        EngineRecord::Accepted { id: ID, ballot, outcome: Outcome::Abort },
        EngineRecord::Settled { coordinator: ShardId(1), announcement: settled_range },
        EngineRecord::Decided { id: ID, outcome: Outcome::Commit, unconfirmed: ShardId(2).into() },
        EngineRecord::NextSequence(401),
    ];
    let version = LogVersion { incarnation: 62, position: LogPosition(63) };
    let mut records = vec![
        LogRecord::Started { incarnation: 61 },
        LogRecord::PeerSeen { peer: ShardId(2), mark: version },
        LogRecord::SessionOpened(SessionId(5)),
        LogRecord::SessionExpired(SessionId(5)),
        LogRecord::Acknowledged(REQUEST_ID),
    ];
    records.extend(engine_records.map(LogRecord::Engine));
    records.extend(results.map(|result| create_transaction(Some(result), None)));
    records.extend(list_actions().into_iter().map(|action| create_transaction(None, Some(action))));
    records
}

fn parse_hexadecimal(line: &str) -> Vec<u8> {
    let parse_byte = |index| u8::from_str_radix(&line[index..index + 2], 16).unwrap();
    (0..line.len()).step_by(2).map(parse_byte).collect()
}

#[test]
fn records_of_format_1_keep_their_meaning_when_decoded_and_encoded_again() {
    let lines: Vec<_> = include_str!("fixtures/format-1-records.hex").lines().collect();
    let expected_records = list_expected_records();
    assert_eq!(lines.len(), expected_records.len());
    for (line, expected) in lines.into_iter().zip(expected_records) {
        assert_eq!(decode_value(&parse_hexadecimal(line)).as_ref(), Ok(&expected));
        assert_eq!(decode_value(&encode_value(&expected)), Ok(expected));
    }
}
