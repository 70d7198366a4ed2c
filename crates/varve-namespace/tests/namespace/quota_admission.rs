//! Each kind of change, against the one admission by quotas.

use std::collections::BTreeMap;

use varve_namespace::UsageTable;
use varve_proto::*;

use crate::shard::{Shard, create_name};

pub(crate) const HOLDER: ClientId = ClientId(7);
const OTHER_ID: u32 = 5;
const FILE_BYTES: u64 = 100_000;
const ALLOWED_BYTES: u64 = 3 * FILE_BYTES;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    /// Its plan has all that it adds to any usage, and the shard refuses it if a limit is too low.
    Admitted,
    /// It commits bytes that were reserved, so it is never refused and adds nothing to the reservations.
    Reserved,
    /// Only an administrator makes it, and it may exceed a limit.
    Exempt,
    NeverGrows,
}

fn get_rule(change: &Change) -> Rule {
    if change.get_xattr_change().is_some_and(|(name, _)| name == PROJECT_XATTR) {
        return Rule::Exempt;
    }
    match change {
        Change::Create { .. }
        | Change::Mkdir { .. }
        | Change::Link { source: LinkSource::Symlink(_), .. }
        | Change::SetAttributes { .. }
        | Change::UpdateInode { update: InodeUpdate::Attributes(_), .. } => Rule::Admitted,
        Change::Link { source: LinkSource::File(_) | LinkSource::Entry(..), .. }
        | Change::Remove { .. }
        | Change::RemoveFiles { .. }
        | Change::Rename { .. }
        | Change::ChangeXattr { .. }
        | Change::UpdateInode { update: InodeUpdate::Xattr(..), .. } => Rule::NeverGrows,
        Change::Data { change, .. } => get_data_rule(change),
    }
}

fn get_data_rule(change: &DataChange) -> Rule {
    use DataChange::*;
    match change {
        Truncate { .. }
        | TruncateUnderLease { .. }
        | UndoExtension { .. }
        | ReserveAppend { .. }
        | ReserveStoredAppend { .. }
        | ReserveWrite { .. }
        | SetAttributes { .. } => Rule::Admitted,
        CommitExclusive { .. } | CommitShared { .. } | ConfirmEpoch { .. } => Rule::Reserved,
        Initialize { .. }
        | AddSegment { .. }
        | AcquireLease { .. }
        | AcquirePageLease { .. }
        | AbortLease { .. }
        | EndWriting { .. }
        | RaiseEpoch
        | RaiseBarrier
        | SetLock { .. }
        | ChangeCopies { .. }
        | FinishRepair { .. }
        | ForgetCopies { .. }
        | SetCopyCount { .. }
        | TrimObjects { .. }
        | RecordHoles { .. }
        | InvalidateObjects { .. }
        | PrepareHole { .. }
        | PrepareOverwrite { .. }
        | CancelReservation { .. }
        | SealContents { .. }
        | BeginClone { .. }
        | FinishClone { .. }
        | DiscardWrites { .. }
        | ReportWriteLoss
        | ClearSetIdBits
        | ResumeLease { .. }
        | AbandonTemporaryFile => Rule::NeverGrows,
    }
}

pub(crate) fn create_layout() -> LayoutProposal {
    let server = ProposedServer {
        server: DataServerId(0),
        incarnation: 1,
        domain_index: 0,
        is_draining: false,
    };
    LayoutProposal { servers: vec![server], default_copy_count: 1, settings_version: 0 }
}

/// A shard with `/file` of `FILE_BYTES`, whose writers may reach `ALLOWED_BYTES`.
pub(crate) struct Fixture {
    pub(crate) shard: Shard,
    pub(crate) file: FileHandle,
}

impl Fixture {
    pub(crate) fn new(sharing: Sharing) -> Self {
        let mut shard = Shard::new();
        let file = shard.create_file(shard.root, "file");
        let mut fixture = Self { shard, file };
        fixture.change_data(DataChange::Initialize { layout: create_layout() });
        let truncation = fixture.create_truncation(FILE_BYTES);
        fixture.change_data(truncation);
        if sharing != Sharing::None {
            let generation = fixture.get_data().lease.generation;
            fixture.change_data(DataChange::AcquireLease {
                holder: HOLDER,
                generation,
                content_digest: 0,
                is_append: sharing == Sharing::SharedAppend,
                requires_sharing: sharing.is_shared(),
            });
            fixture.shard.namespace.reserve_size(file.inode, ALLOWED_BYTES);
        }
        assert_eq!(fixture.get_data().lease.sharing, sharing);
        fixture
    }

    pub(crate) fn get_data(&mut self) -> DataState {
        let (caller, inode) = (Credentials::default(), self.file.inode);
        self.shard.read_value(|it| it.get_file_state(&caller, inode, 0)).unwrap().data.unwrap()
    }

    pub(crate) fn change_data(&mut self, change: DataChange) {
        self.shard.run_change(Change::Data { inode: self.file.inode, change }).unwrap();
    }

    fn create_truncation(&mut self, size: u64) -> DataChange {
        DataChange::Truncate {
            holder: HOLDER,
            generation: self.get_data().lease.generation,
            eviction_count: 0,
            content_digest: 0,
            max_write_time: Timestamp(i64::MAX),
            size,
            acquires_lease: false,
        }
    }

    fn list_data_changes(&mut self) -> Vec<DataChange> {
        use DataChange::*;
        let data = self.get_data();
        let (holder, generation, epoch) = (HOLDER, data.lease.generation, data.fencing.epoch);
        let (size, sequence) = (2 * ALLOWED_BYTES, 1);
        let writes = WriteSummary { size: ALLOWED_BYTES, ..WriteSummary::default() };
        vec![
            self.create_truncation(size),
            TruncateUnderLease { holder, generation, size },
            UndoExtension { holder, generation, size },
            ReserveAppend { holder, epoch, sequence, length: size },
            ReserveWrite { holder, epoch, sequence, start: 0, end: size, may_be_applied: false },
            SetAttributes { changes: create_chown().into(), write_time: Timestamp(0) },
            CommitExclusive {
                holder,
                generation,
                epoch,
                writes: Some(writes.clone()),
                blocks: WrittenBlocks::default(),
                contents: None,
                releases_lease: true,
                subscription_sequence: None,
            },
            CommitShared {
                holder,
                epoch,
                writes: writes.clone(),
                append_sequence: 0,
                is_from_writer: true,
            },
            ConfirmEpoch { epoch, writes },
            AddSegment { generation, revision: 0, segment: create_layout(), written_end: size },
            AcquirePageLease { holder, generation },
            AbortLease { holder, generation },
            EndWriting { generation },
            RaiseEpoch,
            RaiseBarrier,
            SetCopyCount { copy_count: 2, is_default: false },
            TrimObjects { generation },
            RecordHoles { generation, hole_bytes: 0 },
            PrepareHole { holder, generation },
            PrepareOverwrite { holder, generation },
            CancelReservation { holder, sequence, end: size, is_append: false },
            AbandonTemporaryFile,
            DiscardWrites { holder, generation },
            ReportWriteLoss,
            ClearSetIdBits,
        ]
    }

    pub(crate) fn list_changes(&mut self) -> Vec<Change> {
        let (parent, name, node) = (self.shard.root, create_name("new"), Node::File(self.file));
        let set_xattr = |name: &[u8]| {
            let change = XattrChange::Set(OTHER_ID.to_string().into());
            Change::ChangeXattr { node, name: name.into(), change }
        };
        let create_file = |file| Change::Create { parent, name: name.clone(), file, mode: 0o644 };
        let path = [(parent, create_name("file"))];
        let mut changes = vec![
            create_file(NewFile::Symlink { target: b"target".into() }),
            create_file(NewFile::Temporary {
                layout: create_layout(),
                holder: HOLDER,
                is_linkable: true,
            }),
            Change::Mkdir { parent, name: name.clone(), mode: 0, layout: LayoutRequest::Default },
            Change::create_link(LinkSource::Symlink(b"target".into()), parent, name.clone()),
            Change::create_link(LinkSource::File(self.file), parent, name.clone()),
            Change::create_unlink(parent, create_name("file")),
            Change::create_rename(
                (parent, create_name("file")),
                (parent, name),
                RenameMode::Replace,
            ),
            Change::SetAttributes { node, changes: create_chown() },
            Change::SetAttributes { node, changes: create_chown() }.require_inode_path(&path),
            Change::SetAttributes { node: Node::Directory(parent), changes: create_chown() },
            set_xattr(b"user.name"),
            set_xattr(PROJECT_XATTR),
        ];
        let inode = self.file.inode;
        let data_changes = self.list_data_changes().into_iter();
        changes.extend(data_changes.map(|change| Change::Data { inode, change }));
        changes
    }

    fn get_level(&self) -> i128 {
        self.shard.namespace.usage.get_level((QuotaId::User(0), QuotaResource::Bytes))
    }
}

fn create_chown() -> AttributeChanges {
    AttributeChanges { uid: Some(OTHER_ID), gid: Some(OTHER_ID), ..Default::default() }
}

fn list_levels(usage: &UsageTable) -> BTreeMap<QuotaKey, i128> {
    let kinds = [QuotaId::User, QuotaId::Group, QuotaId::Project];
    let ids = kinds.into_iter().flat_map(|kind| [kind(0), kind(OTHER_ID)]);
    let keys = ids.flat_map(|id| QuotaResource::ALL.map(|resource| (id, resource)));
    keys.map(|key| (key, usage.get_level(key))).collect()
}

#[test]
fn each_change_adds_only_what_its_plan_asks_the_quotas_for() {
    let states =
        [Sharing::None, Sharing::Exclusive(HOLDER), Sharing::Shared, Sharing::SharedAppend];
    for index in 0..Fixture::new(Sharing::None).list_changes().len() {
        let (mut is_applied, mut has_grown) = (false, false);
        for sharing in states {
            let mut fixture = Fixture::new(sharing);
            let change = fixture.list_changes().swap_remove(index);
            let (rule, shard) = (get_rule(&change), &mut fixture.shard);
            let old_levels = list_levels(&shard.namespace.usage);
            let growth = shard.plan_change(&change).growth;
            let amounts = BTreeMap::from_iter(growth.iter().flat_map(|it| it.iterate_amounts()));
            is_applied |= shard.run_change(change.clone()).is_ok();
            if let Some((inode, size)) = growth.and_then(|it| it.reservation) {
                shard.namespace.reserve_size(inode, size);
            }
            assert!(amounts.is_empty() || rule == Rule::Admitted, "{change:?} needs quota");
            has_grown |= !amounts.is_empty();
            for (key, level) in list_levels(&shard.namespace.usage) {
                let amount = i128::from(amounts.get(&key).copied().unwrap_or(0));
                assert!(
                    (level - old_levels[&key]).max(0) == amount || rule == Rule::Exempt,
                    "{change:?} with {sharing:?} asks for {amount} of {key:?}, and leaves {level}"
                );
            }
        }
        let change = Fixture::new(Sharing::None).list_changes().swap_remove(index);
        assert!(is_applied, "{change:?} is refused in each state");
        assert_eq!(has_grown, get_rule(&change) == Rule::Admitted, "{change:?}");
    }
}

#[test]
fn allowance_of_a_shared_write_lasts_until_that_is_fenced_or_truncated() {
    for is_truncated in [false, true] {
        let mut fixture = Fixture::new(Sharing::Shared);
        (0..3).for_each(|_| _ = fixture.shard.namespace.remove_expired_reservations());
        fixture.change_data(DataChange::RaiseBarrier);
        assert_eq!(fixture.get_level(), ALLOWED_BYTES.into());
        let change = match is_truncated {
            true => fixture.create_truncation(FILE_BYTES),
            false => {
                let epoch = fixture.get_data().fencing.epoch;
                DataChange::ConfirmEpoch { epoch, writes: WriteSummary::default() }
            }
        };
        fixture.change_data(change);
        assert_eq!(fixture.get_level(), FILE_BYTES.into());
    }
}
