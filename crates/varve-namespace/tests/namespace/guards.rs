//! Each kind of change, against the immutable flag, the file's count of copies and root squash.

use varve_namespace::PlanError;
use varve_proto::*;

use crate::quota_admission::{Fixture, HOLDER, create_layout};
use crate::shard::create_name;

const OWNER_ID: u32 = 1001;
const COPY_COUNT: u8 = 3;

/// Whose permission a change needs. No change of any kind alters an immutable inode.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    /// The shard checks the caller, and gives `EPERM` for an immutable inode.
    Checked,
    /// The open has checked the caller. It gives `EPERM` for an immutable file.
    StartsWriting,
    /// It needs the caller to be root, and applies to an immutable file too.
    Maintenance,
    /// It continues a write, or changes nothing that a user sees.
    Unchecked,
}

fn get_rule(change: &Change) -> Rule {
    use DataChange::*;
    let change = match change {
        Change::Create { .. }
        | Change::Mkdir { .. }
        | Change::Link { .. }
        | Change::Remove { .. }
        | Change::RemoveFiles { .. }
        | Change::Rename { .. }
        | Change::SetAttributes { .. }
        | Change::ChangeXattr { .. }
        | Change::UpdateInode { .. } => return Rule::Checked,
        Change::Data { change, .. } => change,
    };
    match change {
        SetAttributes { .. } | SetCopyCount { is_default: false, .. } => Rule::Checked,
        AcquireLease { .. }
        | AcquirePageLease { .. }
        | ResumeLease { .. }
        | ClearSetIdBits
        | Truncate { .. } => Rule::StartsWriting,
        SetCopyCount { is_default: true, .. }
        | TrimObjects { .. }
        | InvalidateObjects { .. }
        | RecordHoles { .. } => Rule::Maintenance,
        AbandonTemporaryFile
        | AbortLease { .. }
        | DiscardWrites { .. }
        | ReportWriteLoss
        | AddSegment { .. }
        | BeginClone { .. }
        | CancelReservation { .. }
        | ChangeCopies { .. }
        | CommitExclusive { .. }
        | CommitShared { .. }
        | ConfirmEpoch { .. }
        | EndWriting { .. }
        | FinishClone { .. }
        | FinishRepair { .. }
        | ForgetCopies { .. }
        | Initialize { .. }
        | PrepareHole { .. }
        | PrepareOverwrite { .. }
        | RaiseBarrier
        | RaiseEpoch
        | ReserveAppend { .. }
        | ReserveStoredAppend { .. }
        | ReserveWrite { .. }
        | SealContents { .. }
        | SetLock { .. }
        | UndoExtension { .. }
        | TruncateUnderLease { .. } => Rule::Unchecked,
    }
}

fn create_xattr_change(node: Node, name: &[u8], value: &str) -> Change {
    Change::ChangeXattr { node, name: name.into(), change: XattrChange::Set(value.into()) }
}

/// Its setuid file and its root belong to `OWNER_ID`. The file has one copy, and should have `COPY_COUNT`.
fn create_fixture(is_immutable: bool) -> Fixture {
    let mut fixture = Fixture::new(Sharing::None);
    fixture.change_data(DataChange::SetCopyCount { copy_count: COPY_COUNT, is_default: false });
    for node in [Node::File(fixture.file), Node::Directory(fixture.shard.root)] {
        let changes =
            AttributeChanges { uid: Some(OWNER_ID), mode: Some(0o4755), ..Default::default() };
        fixture.shard.run_change(Change::SetAttributes { node, changes }).unwrap();
        let flag = create_xattr_change(node, IMMUTABLE_XATTR, if is_immutable { "1" } else { "0" });
        fixture.shard.run_change(flag).unwrap();
    }
    fixture
}

/// Adds to the changes of the quotas' test.
fn list_changes(fixture: &mut Fixture) -> Vec<Change> {
    use DataChange::*;
    let (parent, inode, data) = (fixture.shard.root, fixture.file.inode, fixture.get_data());
    let (generation, epoch, name) =
        (data.lease.generation, data.fencing.epoch, create_name("file"));
    let mut changes = fixture.list_changes();
    // That count would be a correction by the repair worker.
    changes.retain(|it| !matches!(it, Change::Data { change: SetCopyCount { .. }, .. }));
    changes.extend([
        Change::create_link(LinkSource::Entry(parent, name.clone()), parent, create_name("new")),
        Change::RemoveFiles { parent, names: vec![name], path: Vec::new(), unused_since: None },
        create_xattr_change(Node::Directory(parent), COPY_COUNT_XATTR, "1"),
        create_xattr_change(Node::Directory(parent), PROJECT_XATTR, "1"),
        create_xattr_change(Node::File(fixture.file), ACCESS_ACL_XATTR, ""),
    ]);
    let data_changes = [
        AcquireLease {
            holder: HOLDER,
            generation,
            content_digest: 0,
            is_append: false,
            requires_sharing: false,
        },
        SetCopyCount { copy_count: 0, is_default: false },
        SetCopyCount { copy_count: COPY_COUNT + 1, is_default: false },
        SetCopyCount { copy_count: 1, is_default: true },
        Initialize { layout: create_layout() },
        InvalidateObjects { epoch: epoch.get_next() },
        ChangeCopies { epoch, changes: Vec::new() },
        FinishRepair { epoch, versions: CopyVersions::default() },
        ForgetCopies { epoch, copies: Vec::new() },
        SealContents { unresponsive_generation: None },
        ResumeLease { holder: HOLDER, generation },
    ];
    changes.extend(data_changes.map(|change| Change::Data { inode, change }));
    changes
}

/// Returns what a user sees of the file.
fn read_file(fixture: &mut Fixture) -> impl PartialEq + std::fmt::Debug + use<> {
    let (node, inode) = (Node::File(fixture.file), fixture.file.inode);
    let copy_count = fixture.get_data().layout.get_copy_count();
    let value = fixture.shard.read_value(|namespace| {
        let state = namespace.get_file_state(&Credentials::default(), inode, 0)?;
        let (permissions, fields) =
            (namespace.get_permissions(&node)?, namespace.get_reserved_fields(&node)?);
        Ok((FileState { data: None, ..state }, permissions, fields, copy_count))
    });
    value.unwrap()
}

/// Runs each change as `caller` on a new fixture, and passes that and the errno to `check`.
fn run_each_change(
    is_immutable: bool,
    caller: &Credentials,
    check: impl Fn(&mut Fixture, &Change, Option<Errno>),
) {
    for change in list_changes(&mut create_fixture(is_immutable)) {
        let mut fixture = create_fixture(is_immutable);
        fixture.shard.caller = caller.clone();
        let errno = fixture.shard.run_change(change.clone()).err().map(|error| match error {
            PlanError::Errno(errno) => errno,
            error => panic!("{change:?} gives {error:?}"),
        });
        check(&mut fixture, &change, errno);
    }
}

#[test]
fn no_change_alters_an_immutable_inode() {
    let expected_file = read_file(&mut create_fixture(true));
    for caller in [Credentials::default(), Credentials::new(OWNER_ID, OWNER_ID, Vec::new())] {
        run_each_change(true, &caller, |fixture, change, errno| {
            let is_refused = match get_rule(change) {
                Rule::Checked | Rule::StartsWriting => true,
                Rule::Maintenance => !caller.is_root(),
                Rule::Unchecked => false,
            };
            assert_eq!(errno == Some(Errno::EPERM), is_refused, "{change:?} gives {errno:?}");
            assert_eq!(read_file(fixture), expected_file, "{change:?}");
        });
    }
}

#[test]
fn squashed_root_passes_no_check_of_the_caller() {
    let caller = Credentials::default().squash_root().unwrap();
    run_each_change(false, &caller, |fixture, change, errno| {
        let is_checked = matches!(get_rule(change), Rule::Checked | Rule::Maintenance);
        let is_refused = matches!(errno, Some(Errno::EPERM | Errno::EACCES));
        assert_eq!(is_refused, is_checked, "{change:?} gives {errno:?}");
        assert_eq!(fixture.get_data().layout.get_copy_count(), COPY_COUNT, "{change:?}");
    });
}

#[test]
fn only_root_lowers_an_unreached_count_of_an_immutable_file() {
    for (uid, expected) in [(0, Ok(ChangeOutput::Done)), (OWNER_ID, Err(Errno::EPERM.into()))] {
        let mut fixture = create_fixture(true);
        fixture.shard.caller = Credentials::new(uid, uid, Vec::new());
        let change = DataChange::SetCopyCount { copy_count: 1, is_default: false };
        let result = fixture.shard.run_change(Change::Data { inode: fixture.file.inode, change });
        assert_eq!(result, expected);
    }
}

#[test]
fn flag_needs_its_capability_and_the_owner() {
    let cases = [
        (OWNER_ID, CapabilitySet::LINUX_IMMUTABLE, true),
        (0, CapabilitySet::LINUX_IMMUTABLE | CapabilitySet::FOWNER, true),
        (0, CapabilitySet::LINUX_IMMUTABLE, false),
        (0, CapabilitySet::all() - CapabilitySet::LINUX_IMMUTABLE, false),
    ];
    for (uid, set, is_permitted) in cases {
        let mut fixture = create_fixture(true);
        let capabilities = Capabilities { set, namespace: None };
        fixture.shard.caller = Credentials::new(uid, 0, Vec::new()).with_capabilities(capabilities);
        let change = create_xattr_change(Node::File(fixture.file), IMMUTABLE_XATTR, "0");
        assert_eq!(fixture.shard.run_change(change).is_ok(), is_permitted, "{uid} with {set:?}");
    }
}
