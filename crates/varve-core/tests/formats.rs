//! Golden encodings. A file in `fixtures` has one value per line, and never changes once its format
//! is released. `VARVE_SAVE_FIXTURE=1` rewrites those of the current format.

use std::io;

use varve_core::{
    Config, LogRecord, LogVersion, Replay, RequestRecord, StartError, TransactionRecord,
    create_initial_writes,
};
use varve_namespace::{
    Action, DirectoryChanges, Inode, InodeExtension, NewDirectory, ParentLink, Repair,
    ReservedFields, ScanVisitor, Step, StoreReader, Stripe, StripeCounts, Times, Versioned,
    WriteBatch, Xattrs,
};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::*;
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
        fencing: Fencing {
            epoch: DataEpoch(9),
            confirmed_epoch: DataEpoch(8),
            forgotten_epoch: DataEpoch(2),
            truncations: vec![Truncation { epoch: DataEpoch(9), size: 4000 }],
            ..Fencing::default()
        },
        lease: WriteLease { reserved_size: 5000, ..WriteLease::default() },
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
        positions: Default::default(),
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

/// Returns a state with every field of its lease and its fencing.
fn create_shared_data_state() -> DataState {
    let copy = DataCopy::new(0, DataServerId(1), 2);
    let stripes = vec![DataStripe { copies: vec![copy].into() }];
    let mut data = DataState {
        layout: DataLayout { stripes, default_copy_count: 1, revision: 3, ..Default::default() },
        may_differ: true,
        is_reclaiming: true,
        contents: InlineContents { revision: 0, bytes: b"inline".to_vec().into() },
        lease: WriteLease {
            committed_time: Timestamp::default(),
            sharing: Sharing::SharedAppend,
            reserved_size: 21,
            pending_appends: vec![PendingAppend { holder: ClientId(22), sequence: 23, start: 24 }],
            generation: FileGeneration(25),
            time_floor: Some(Timestamp(26)),
            eviction_count: 27,
            aborted_generation: Some(FileGeneration(28)),
        },
        fencing: Fencing {
            first_epoch: DataEpoch(11),
            forgotten_epoch: DataEpoch(12),
            confirmed_epoch: DataEpoch(13),
            epoch: DataEpoch(14),
            truncations: vec![Truncation { epoch: DataEpoch(14), size: 15 }],
            skipped_epochs: vec![DataEpoch(16)..DataEpoch(17)],
            barrier: Some(Barrier::ReplacesWriteTimes),
        },
        ..DataState::default()
    };
    data.copy_versions.raise_version(copy.get_id(), DiskVersion { position: 4, incarnation: 2 });
    data
}

/// The inode also has the two fields that format 5 has dropped.
#[test]
fn data_state_of_format_4_keeps_its_meaning() {
    let bytes = parse_hexadecimal(include_str!("fixtures/format-4-inode.hex").trim());
    let inode: Inode = decode_value(&bytes).unwrap();
    assert_eq!(inode.get_data(), Some(&create_shared_data_state()));
}

#[track_caller]
fn check_encodings<T>(file_name: &str, values: &[T])
where
    T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + std::fmt::Debug,
{
    let path = format!("{}/tests/fixtures/{file_name}", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("VARVE_SAVE_FIXTURE").is_some() {
        let format_line = |value| {
            String::from_iter(encode_value(value).iter().map(|byte| format!("{byte:02x}"))) + "\n"
        };
        std::fs::write(&path, String::from_iter(values.iter().map(format_line))).unwrap();
    }
    let lines =
        Vec::from_iter(std::fs::read_to_string(path).unwrap().lines().map(parse_hexadecimal));
    assert_eq!(lines.len(), values.len());
    for (bytes, value) in lines.iter().zip(values) {
        assert_eq!(encode_value(value), *bytes, "{value:?}");
        assert_eq!(decode_value(bytes).as_ref(), Ok(value));
    }
}

fn create_filter() -> AttributeFilter {
    AttributeFilter {
        uid: Some(1),
        gid: Some(2),
        min_size: Some(3),
        max_size: Some(4),
        modified_after: Some(Timestamp(5)),
        modified_before: Some(Timestamp(6)),
        changed_before: Some(Timestamp(7)),
    }
}

#[test]
fn records_of_format_5_have_their_golden_encoding() {
    let entries =
        [AclTag::Owner, AclTag::User(9), AclTag::OwningGroup, AclTag::Mask, AclTag::Other];
    let acl = Acl::new(&entries.map(|tag| AclEntry { tag, access: 0o5 })).ok();
    let acls = Acls { access: acl.clone(), default: acl };
    let reserved = Some(Box::new(ReservedFields { project_id: 1, acls, ..Default::default() }));
    let (directory, data) = (create_directory_handle(), Some(create_shared_data_state()));
    let extension = InodeExtension { data, reserved: reserved.clone(), ..Default::default() };
    let inode = Inode { extension: Some(extension.into()), ..list_inodes().pop().unwrap() };
    let stripe = Stripe { reserved, ..Stripe::new(directory, PERMISSIONS, TIME) };
    let actions = [
        Action::PutInode { id: FILE.inode, inode, is_new: false },
        Action::Repair(Box::new(Repair::CreateStripe(stripe))),
        Action::RequirePath { path: vec![(directory, Name::new("a").unwrap())], directory: PARENT },
        Action::RaiseChangeTime { inode: PARENT, is_directory: true },
        Action::RequireAttributes { file: FILE, filter: create_filter().into() },
    ];
    let mut records = list_expected_records();
    records.extend(actions.map(|action| create_transaction(None, Some(action))));
    records.extend([
        LogRecord::LeaseHolder { client: ClientId(8), is_registered: true },
        LogRecord::LostLocks { may_be_held: true },
        LogRecord::ActiveVersion(5),
    ]);
    check_encodings("format-5-records.hex", &records);
}

#[test]
fn stored_value_ends_with_its_snapshot_epoch_unless_that_is_0() {
    let value = Node::File(FILE);
    for (epoch, suffix) in [(0, &[][..]), (300, &[0xac, 0x02])] {
        let bytes = [&encode_value(&value), suffix].concat();
        let versioned = Versioned { value, epoch: SnapshotEpoch(epoch) };
        assert_eq!(encode_value(&versioned), bytes);
        assert_eq!(Versioned::decode(&bytes), Ok(versioned));
    }
}

#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
struct SavedChange(#[serde(with = "saved_change")] Change);

#[test]
fn changes_of_format_5_have_their_golden_encodings() {
    let (parent, name) = (create_directory_handle(), Name::new("a").unwrap());
    let preconditions = Some(Box::new(Preconditions {
        node: Some(Node::File(FILE)),
        path: vec![(parent, name.clone())],
        filter: Some(create_filter()),
    }));
    let sources = [
        LinkSource::File(FILE),
        LinkSource::Entry(parent, name.clone()),
        LinkSource::Symlink(b"b".into()),
    ];
    let modes = [
        RenameMode::Replace,
        RenameMode::NoReplace,
        RenameMode::Exchange,
        RenameMode::ReplaceDirectory(PARENT),
    ];
    let mut changes = Vec::new();
    for preconditions in [None, preconditions] {
        changes.extend(sources.clone().map(|source| Change::Link {
            source,
            parent,
            name: name.clone(),
            replaces_file: true,
            preconditions: preconditions.clone(),
        }));
        changes.extend(modes.map(|mode| Change::Rename {
            source_parent: parent,
            source_name: name.clone(),
            target_parent: DirectoryHandle::create_root(2),
            target_name: Name::new("b").unwrap(),
            mode,
            preconditions: preconditions.clone(),
        }));
        changes.push(Change::Remove {
            parent,
            name: name.clone(),
            is_directory: false,
            preconditions,
        });
    }
    check_encodings("format-5-changes.hex", &changes);
    check_encodings(
        "format-5-saved-changes.hex",
        &Vec::from_iter(changes.into_iter().map(SavedChange)),
    );
}

/// A newly formatted store of a shard without a replica of the root.
struct NewStore(WriteBatch);

impl StoreReader for NewStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.iter().find(|write| write.0 == key).and_then(|write| write.1).map(Vec::from))
    }

    /// It has no sessions and no locks.
    fn scan_range(&self, _: &[u8], _: &[u8], _: &mut ScanVisitor<'_>) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn records_of_a_later_version_are_not_taken_for_damage() {
    let (shard, version) = (ShardId(2), DISK_VERSION + 1);
    let store = NewStore(create_initial_writes(shard, 3, TIME));
    let config = Config { shard, shard_count: 3, settings: Default::default() };
    let records = [encode_value(&LogRecord::ActiveVersion(version)), vec![0x7f]].concat();
    let result = Replay::load_checkpoint(config, &store).unwrap().apply_records(&records, &store);
    assert!(
        matches!(result, Err(StartError::UnknownVersion(UnknownVersion(actual))) if actual == version),
        "{result:?}"
    );
}
