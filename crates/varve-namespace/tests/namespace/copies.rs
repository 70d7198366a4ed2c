//! The inode as the record of a file's copies.

use varve_namespace::{Inode, PlanError, StoreKey, scan_queue};
use varve_proto::codec::decode_value;
use varve_proto::{
    COPY_COUNT_XATTR, Change, ChangeOutput, ClientId, CopyChange, CopyVersions, DataChange,
    DataEpoch, DataServerId, DataState, DirectoryHandle, DiskVersion, Errno, FileGeneration,
    InodeId, LayoutProposal, NewFile, Node, ProposedServer, QueueReason, STRIPE_COUNT_XATTR,
    Sharing, WriteSummary, XattrChange,
};

use crate::shard::{Shard, create_name};

const HOLDER: ClientId = ClientId(7);

/// A file with the exclusive lease of its creator, who has proposed 8 servers and two copies.
struct Fixture {
    shard: Shard,
    inode: InodeId,
}

impl Fixture {
    fn new() -> Self {
        let shard = Shard::new();
        Self::create_file(shard.root, shard)
    }

    fn create_file(parent: DirectoryHandle, mut shard: Shard) -> Self {
        let propose_server = |index: u8| ProposedServer {
            server: DataServerId(100 + u16::from(index)),
            incarnation: u32::MAX - u32::from(index),
            domain_index: index % 2,
            is_draining: false,
        };
        let layout = LayoutProposal {
            servers: (0..8).map(propose_server).collect(),
            default_copy_count: 2,
            settings_version: 0,
        };
        let file = NewFile::LeasedRegular { layout, holder: HOLDER };
        let name = create_name("file");
        shard.run_change(Change::Create { parent, name: name.clone(), file, mode: 0o644 }).unwrap();
        Self { inode: shard.find_entry(parent, &name).unwrap().get_inode(), shard }
    }

    fn change_data(&mut self, change: DataChange) -> Result<ChangeOutput, PlanError> {
        self.shard.run_change(Change::Data { inode: self.inode, change })
    }

    fn get_epoch(&mut self, index: u64) -> DataEpoch {
        DataEpoch(self.read_state().0.fencing.first_epoch.0 + index * DataEpoch::STEP)
    }

    fn change_copies(&mut self, epoch: u64, change: CopyChange) -> Result<ChangeOutput, PlanError> {
        let epoch = self.get_epoch(epoch);
        self.change_data(DataChange::ChangeCopies { epoch, changes: vec![change] })
    }

    fn release_lease(&mut self, epoch: u64, writes: Option<WriteSummary>) -> ChangeOutput {
        let change = DataChange::CommitExclusive {
            blocks: Default::default(),
            subscription_sequence: None,
            holder: HOLDER,
            generation: FileGeneration(0),
            epoch: self.get_epoch(epoch),
            writes,
            contents: None,
            releases_lease: true,
        };
        self.change_data(change).unwrap()
    }

    fn read_stored_bytes(&mut self, inode: InodeId) -> &[u8] {
        self.shard.write_checkpoint();
        &self.shard.store.0[&StoreKey::Inode(inode).encode()]
    }

    /// Returns the stored data state and queue entry.
    fn read_state(&mut self) -> (DataState, Option<QueueReason>) {
        let inode: Inode = decode_value(self.read_stored_bytes(self.inode)).unwrap();
        let entries = scan_queue(&self.shard.store, None, 1).unwrap();
        (inode.get_data().unwrap().clone(), entries.first().map(|(_, reason)| *reason))
    }
}

#[test]
fn empty_file_with_two_copies_exceeds_format_2_only_by_its_first_epoch() {
    // A list of one field, with 8 stripes of 5 bytes and 18 other values of 1 byte.
    const FORMAT_2_DATA_BYTES: usize = 2 + 40 + 18;
    const FIRST_EPOCH_BYTES: usize = 10;
    let mut fixture = Fixture::new();
    fixture.release_lease(0, None);
    let unopened_file = fixture.shard.create_file(fixture.shard.root, "unopened");
    let data_bytes = fixture.read_stored_bytes(fixture.inode).len()
        - fixture.read_stored_bytes(unopened_file.inode).len();
    assert!(
        data_bytes <= FORMAT_2_DATA_BYTES + FIRST_EPOCH_BYTES,
        "the data state has {data_bytes} bytes"
    );
    assert_eq!(fixture.read_state().0.layout.list_copies().count(), 16);
}

#[test]
fn changes_of_copies_compare_and_raise_the_epoch_and_keep_the_lease() {
    let mut fixture = Fixture::new();
    let [primary, secondary] =
        fixture.read_state().0.layout.stripes[0].copies[..].try_into().unwrap();
    fixture.change_copies(0, CopyChange::Remove(primary.get_id())).unwrap();
    let addition = CopyChange::Add { stripe_index: 0, server: primary.server, incarnation: 5 };
    assert_eq!(fixture.change_copies(0, addition), Err(Errno::ESTALE.into()));
    fixture.change_copies(1, addition).unwrap();
    assert_eq!(
        fixture.change_copies(2, CopyChange::Remove(secondary.get_id())),
        Err(Errno::EINVAL.into())
    );
    assert_eq!(fixture.release_lease(1, Some(WriteSummary::default())), ChangeOutput::StaleEpoch);
    let (data, reason) = fixture.read_state();
    assert_eq!(
        (data.lease.sharing, data.lease.generation),
        (Sharing::Exclusive(HOLDER), FileGeneration(0))
    );
    assert_eq!(Vec::from_iter(data.layout.stripes[0].list_in_sync_copies()), [&secondary]);
    assert_eq!((data.removed_copies.len(), reason), (0, Some(QueueReason::MissingCopy)));

    let mut versions = CopyVersions::default();
    versions.raise_version(primary.get_id(), DiskVersion { position: 9, incarnation: 5 });
    let finish_repair = |index| DataChange::FinishRepair {
        epoch: DataEpoch(data.fencing.first_epoch.0 + index * DataEpoch::STEP),
        versions: versions.clone(),
    };
    assert_eq!(fixture.change_data(finish_repair(1)), Err(Errno::ESTALE.into()));
    fixture.change_data(finish_repair(2)).unwrap();
    let (data, reason) = fixture.read_state();
    assert_eq!((data.copy_versions, reason), (versions, None));

    fixture
        .change_data(DataChange::AbortLease { holder: HOLDER, generation: FileGeneration(0) })
        .unwrap();
    assert_eq!(fixture.read_state().1, Some(QueueReason::Comparison));
}

#[test]
fn new_files_follow_the_policy_that_their_directory_inherited() {
    let mut shard = Shard::new();
    let node = Node::Directory(shard.root);
    let mut set_count = |name: &[u8], value: &str| {
        shard.run_change(Change::ChangeXattr {
            node,
            name: name.into(),
            change: XattrChange::Set(value.into()),
        })
    };
    for value in ["0", "4", "-1", "two", ""] {
        assert_eq!(set_count(COPY_COUNT_XATTR, value), Err(Errno::EINVAL.into()));
    }
    set_count(COPY_COUNT_XATTR, "3").unwrap();
    set_count(STRIPE_COUNT_XATTR, "2").unwrap();
    let directory = shard.create_directory(shard.root, "results", 0);
    let (data, reason) = Fixture::create_file(directory, shard).read_state();
    let servers = Vec::from_iter(data.layout.list_copies().map(|(index, it)| (index, it.server.0)));
    assert_eq!(servers, [(0, 100), (0, 101), (0, 102), (1, 101), (1, 102), (1, 103)]);
    assert_eq!(reason, None);
}
