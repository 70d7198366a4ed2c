//! One shard's namespace on a store in memory.

use std::collections::BTreeMap;
use std::io;

use varve_namespace::{
    CacheLimits, LoadedValue, Namespace, Placement, Plan, PlanContext, PlanError, ReadError,
    RemoteStateHints, ScanVisitor, StoreKey, StoreReader, Stripe, ValidationContext, WriteBatch,
    plan_change,
};
use varve_proto::{
    Change, ChangeOutput, Credentials, DirectoryHandle, Errno, FileHandle, InodeId, LayoutRequest,
    Name, NewFile, Node, ShardId, ShardSet, Timestamp, TransactionId,
};

pub(crate) const SHARD: ShardId = ShardId(0);

#[derive(Clone, Default)]
pub(crate) struct MemoryStore(pub(crate) BTreeMap<Vec<u8>, Vec<u8>>);

impl MemoryStore {
    fn apply_writes(&mut self, writes: &WriteBatch) {
        for (key, value) in writes.iter() {
            match value {
                Some(value) => self.0.insert(key.to_vec(), value.to_vec()),
                None => self.0.remove(key),
            };
        }
    }

    pub(crate) fn load_value(&self, key: &StoreKey) -> LoadedValue {
        LoadedValue::decode(key, self.0.get(&key.encode()).map(Vec::as_slice)).unwrap()
    }
}

impl StoreReader for MemoryStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let _ = self
            .0
            .range(start.to_vec()..end.to_vec())
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

struct LocalPlacement;

impl Placement for LocalPlacement {
    fn get_all_shards(&self) -> ShardSet {
        ShardSet::from_count(3)
    }

    fn get_reachable_shards(&self) -> ShardSet {
        self.get_all_shards()
    }

    fn get_closed_shards(&self) -> ShardSet {
        ShardSet::EMPTY
    }

    fn choose_shards(&mut self, _: i16) -> Result<ShardSet, PlanError> {
        Ok(SHARD.into())
    }
}

pub(crate) fn create_name(text: impl ToString) -> Name {
    Name::new(text.to_string()).unwrap()
}

pub(crate) struct Shard {
    pub(crate) namespace: Namespace,
    pub(crate) store: MemoryStore,
    pub(crate) root: DirectoryHandle,
    pub(crate) caller: Credentials,
    pub(crate) hints: RemoteStateHints,
    pub(crate) store_read_count: usize,
    next_sequence: u64,
}

impl Shard {
    pub(crate) fn new() -> Self {
        let root = Stripe::create_root(1, Timestamp(0));
        let mut writes = WriteBatch::default();
        writes.push_write(&StoreKey::Stripe(InodeId::ROOT), Some(&root));
        let mut store = MemoryStore::default();
        store.apply_writes(&writes);
        Self {
            namespace: Namespace::new(SHARD, Default::default()),
            store,
            root: root.handle,
            caller: Credentials::default(),
            hints: RemoteStateHints::default(),
            store_read_count: 0,
            next_sequence: 1,
        }
    }

    fn load_key(&mut self, key: &StoreKey) {
        self.store_read_count += 1;
        self.namespace
            .insert_loaded(self.store.load_value(key), self.namespace.get_generation_number());
    }

    /// Repeats `read` until the keys that it needs are loaded.
    pub(crate) fn read_value<T>(
        &mut self,
        read: impl Fn(&mut Namespace) -> Result<T, ReadError>,
    ) -> Result<T, Errno> {
        loop {
            match read(&mut self.namespace) {
                Ok(value) => return Ok(value),
                Err(ReadError::Errno(errno)) => return Err(errno),
                Err(ReadError::Miss(key)) => self.load_key(&key),
            }
        }
    }

    pub(crate) fn find_entry(&mut self, parent: DirectoryHandle, name: &Name) -> Option<Node> {
        self.read_value(|namespace| namespace.find_entry(&Credentials::default(), &parent, name))
            .unwrap()
            .0
    }

    pub(crate) fn get_next_id(&self) -> TransactionId {
        TransactionId { coordinator: SHARD, sequence: self.next_sequence }
    }

    fn get_time(&self) -> Timestamp {
        Timestamp(self.next_sequence as i64 * 1_000_000)
    }

    pub(crate) fn plan_change(&mut self, change: &Change) -> Plan {
        loop {
            let context = PlanContext {
                id: self.get_next_id(),
                time: self.get_time(),
                active_version: varve_proto::DISK_VERSION,
                validation: ValidationContext {
                    caller: &self.caller,
                    is_full: false,
                    is_repair: false,
                },
                hints: &self.hints,
                placement: &mut LocalPlacement,
            };
            match plan_change(&mut self.namespace, context, change) {
                Plan { result: Err(PlanError::Miss(key)), .. } => self.load_key(&key),
                plan => return plan,
            }
        }
    }

    /// Plans `change`, and applies this shard's steps if it succeeds.
    pub(crate) fn run_change(&mut self, change: Change) -> Result<ChangeOutput, PlanError> {
        let plan = self.plan_change(&change);
        let output = plan.result?;
        for step in plan.steps.iter().filter(|step| step.shards.contains(SHARD)) {
            assert_eq!(self.namespace.check_applicable(&step.action), Ok(()));
            self.namespace.apply_action(&step.action, self.get_next_id(), self.get_time());
        }
        self.next_sequence += 1;
        Ok(output)
    }

    pub(crate) fn create_file(
        &mut self,
        parent: DirectoryHandle,
        name: impl ToString,
    ) -> FileHandle {
        match self.run_change(Change::Create {
            parent,
            name: create_name(name),
            file: NewFile::Regular,
            mode: 0o644,
        }) {
            Ok(ChangeOutput::Created { node: Node::File(file), .. }) => file,
            result => panic!("create returned {result:?}"),
        }
    }

    pub(crate) fn create_directory(
        &mut self,
        parent: DirectoryHandle,
        name: &str,
        shard_index: u8,
    ) -> DirectoryHandle {
        let layout = LayoutRequest::Servers(ShardId(shard_index).into());
        match self.run_change(Change::Mkdir {
            parent,
            name: create_name(name),
            mode: 0o755,
            layout,
        }) {
            Ok(ChangeOutput::Created { node: Node::Directory(directory), .. }) => directory,
            result => panic!("mkdir returned {result:?}"),
        }
    }

    /// With `cache_bytes` 0, the cache keeps only what it must.
    pub(crate) fn start_checkpoint(&mut self, cache_bytes: usize) -> WriteBatch {
        let limits = CacheLimits { frozen_bytes: cache_bytes, frozen_generation_count: 3 };
        let mut writes = WriteBatch::default();
        self.namespace.freeze_generation(limits).0.encode_writes(&mut writes);
        assert!(writes.iter().is_sorted_by(|left, right| left.0 < right.0));
        writes
    }

    pub(crate) fn finish_checkpoint(&mut self, writes: &WriteBatch) {
        self.store.apply_writes(writes);
        self.namespace.mark_generation_written();
    }

    /// Returns the count of written keys.
    pub(crate) fn write_checkpoint(&mut self) -> usize {
        let writes = self.start_checkpoint(0);
        self.finish_checkpoint(&writes);
        writes.iter().count()
    }
}
