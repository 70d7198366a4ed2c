//! Random operations on few names, so that concurrent callers collide.

mod acls;
mod conditions;
mod temporary_files;

use std::collections::BTreeMap;

use fastrand::Rng;
use varve_proto::{
    AttributeChanges, Change, ChangeOutput, Credentials, DirectoryHandle, Errno, FileHandle,
    FileKind, InodeId, LayoutRequest, LinkSource, Name, NewFile, Node, Query, QueryOutput,
    RenameMode, ShardId, ShardSet, TimeChange, Timestamp, XattrChange,
};

const REMOVED_NODE_COUNT: usize = 4;
const XATTR_NAMES: [&str; 8] =
    ["user.a", "user.a", "user.a", "user.b", "user.b", "trusted.a", "security.a", "other.a"];
const MODES: [u16; 12] =
    [0o755, 0o770, 0o700, 0o555, 0o666, 0o733, 0o577, 0o1777, 0o2777, 0o2767, 0o6777, 0o3775];

/// The shape of a workload.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GeneratorOptions {
    /// Distinct names in each directory.
    pub name_count: usize,
    /// The count of directories above which mkdir gives way to removals.
    pub directory_count: usize,
    /// Distinct names in the large directory, which is about four fifths full. 0 disables it.
    pub large_name_count: usize,
    /// The callers, chosen uniformly.
    pub users: Vec<Credentials>,
    /// Unless 0, most calls are of this many kinds of change and of query, chosen from the seed.
    /// A few kinds race with each other far more often than in the full mix.
    pub favored_kind_count: usize,
    /// Whether some changes get conditions or replace a file, which Linux has no calls for.
    pub has_conditional_changes: bool,
    /// Whether some calls set or read project IDs and immutability.
    pub has_inode_fields: bool,
    /// Whether some calls set or read access control lists, and callers have a umask.
    pub has_acls: bool,
    /// Whether some calls create or link files from `O_TMPFILE`. No reclaim worker may run.
    pub has_temporary_files: bool,
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        let create_user = |uid, groups: &[u32]| Credentials::new(uid, uid, groups.into());
        let root = Credentials::default();
        let users = vec![root.clone(), root, create_user(1001, &[1002]), create_user(1002, &[])];
        Self {
            name_count: 4,
            directory_count: 6,
            large_name_count: 96,
            users,
            favored_kind_count: 0,
            has_conditional_changes: true,
            has_inode_fields: false,
            has_acls: false,
            has_temporary_files: false,
        }
    }
}

/// One generated operation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Call {
    Change(Change),
    Query(Query),
}

type Location = (DirectoryHandle, Name);

/// Chooses operations from a seed and from the results that it is shown. It uses only handles
/// from those results. Its view of the entries is a hint, and may be out of date.
#[derive(Debug)]
pub struct Generator {
    random: Rng,
    options: GeneratorOptions,
    shard_count: usize,
    base: DirectoryHandle,
    large_directory: Option<DirectoryHandle>,
    entries: BTreeMap<Location, Node>,
    removed_nodes: Vec<Node>,
    /// The latest files from `O_TMPFILE`, whether they have links or not.
    temporary_files: Vec<FileHandle>,
    /// Favored results of the draws that select the kind of a change and of a query.
    favored_draws: Vec<[u32; 2]>,
}

impl Generator {
    /// All operations stay in `base`, its descendants and the large directory.
    pub fn new(
        seed: u64,
        options: GeneratorOptions,
        shard_count: usize,
        base: DirectoryHandle,
        large_directory: Option<DirectoryHandle>,
    ) -> Self {
        let (mut random, entries, removed_nodes) =
            (Rng::with_seed(seed), BTreeMap::new(), Vec::new());
        let favored_draws = (0..options.favored_kind_count)
            .map(|_| [random.u32(..100), random.u32(..100)])
            .collect();
        Self {
            random,
            options,
            shard_count,
            base,
            large_directory,
            entries,
            removed_nodes,
            temporary_files: Vec::new(),
            favored_draws,
        }
    }

    /// Returns numbers below 100 that select the kind of a change and of a query.
    fn draw_kinds(&mut self) -> [u32; 2] {
        let favored = Self::choose_item(&mut self.random, &self.favored_draws);
        favored
            .filter(|_| self.is_chosen(70))
            .unwrap_or_else(|| [self.random.u32(..100), self.random.u32(..100)])
    }

    pub fn generate_call(&mut self) -> (Credentials, Call) {
        let mut caller = self.choose_user();
        if self.options.has_acls {
            caller.umask = self.choose_umask();
            if self.is_chosen(30) {
                return (caller, self.generate_acl_call());
            }
        }
        if self.options.has_temporary_files && self.is_chosen(30) {
            return (caller, self.generate_temporary_file_call());
        }
        let call = match (self.random.u32(..100), self.large_directory) {
            (0..15, Some(directory)) => self.generate_large_directory_call(directory),
            (..65, _) => {
                let change = self.generate_change();
                let is_conditional = self.options.has_conditional_changes && self.is_chosen(30);
                Call::Change(if is_conditional { self.add_conditions(change) } else { change })
            }
            _ => Call::Query(self.generate_query()),
        };
        (caller, call)
    }

    fn choose_item<T: Clone>(random: &mut Rng, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[random.usize(..items.len())].clone())
    }

    fn is_chosen(&mut self, percent: u32) -> bool {
        self.random.u32(..100) < percent
    }

    fn choose_user(&mut self) -> Credentials {
        Self::choose_item(&mut self.random, &self.options.users).unwrap_or_default()
    }

    fn choose_mode(&mut self) -> u16 {
        if self.is_chosen(65) { 0o777 } else { MODES[self.random.usize(..MODES.len())] }
    }

    /// Returns a node that `filter` accepts, and sometimes one that was removed.
    fn choose_matching<T: Clone>(&mut self, filter: fn(&Node) -> Option<T>) -> Option<T> {
        let nodes: Vec<T> = if self.is_chosen(8) {
            self.removed_nodes.iter().filter_map(filter).collect()
        } else {
            self.entries.values().chain([&Node::Directory(self.base)]).filter_map(filter).collect()
        };
        Self::choose_item(&mut self.random, &nodes)
    }

    fn choose_node(&mut self) -> Node {
        self.choose_matching(|node| Some(*node)).unwrap_or(Node::Directory(self.base))
    }

    fn choose_directory(&mut self) -> DirectoryHandle {
        self.choose_matching(to_directory).unwrap_or(self.base)
    }

    fn choose_location(&mut self) -> Location {
        (self.choose_directory(), create_name("n", self.random.usize(..self.options.name_count)))
    }

    /// Usually returns an existing entry whose node `filter` accepts.
    fn choose_entry(&mut self, filter: fn(&Node) -> bool) -> Location {
        let entries: Vec<_> = self.entries.iter().filter(|entry| filter(entry.1)).collect();
        let entry = Self::choose_item(&mut self.random, &entries).map(|entry| entry.0.clone());
        entry.filter(|_| self.is_chosen(85)).unwrap_or_else(|| self.choose_location())
    }

    fn choose_layout(&mut self) -> LayoutRequest {
        let shard_count = self.shard_count;
        let choose_shard = |random: &mut Rng| ShardId(random.usize(..shard_count) as u8);
        match self.random.u32(..6) {
            0 => LayoutRequest::Default,
            1 => LayoutRequest::StripeCount(1),
            2 => LayoutRequest::StripeCount(-1),
            3 => LayoutRequest::StripeCount(self.random.usize(1..=shard_count.min(4)) as i16),
            4 => LayoutRequest::Servers(choose_shard(&mut self.random).into()),
            _ => LayoutRequest::Servers(
                (0..3).map(|_| choose_shard(&mut self.random)).collect::<ShardSet>(),
            ),
        }
    }

    fn choose_new_file(&mut self) -> NewFile {
        match self.random.u32(..16) {
            0 | 1 => NewFile::Symlink { target: format!("t{}", self.random.u8(..)).into() },
            2 => NewFile::Fifo,
            3 => NewFile::Socket,
            4 => NewFile::CharacterDevice { device: self.random.u32(1..256) },
            5 => NewFile::BlockDevice { device: self.random.u32(1..256) },
            _ => NewFile::Regular,
        }
    }

    fn choose_xattr_name(&mut self) -> Vec<u8> {
        if self.options.has_inode_fields && self.is_chosen(80) {
            return [varve_proto::PROJECT_XATTR, varve_proto::IMMUTABLE_XATTR]
                [self.random.usize(..2)]
            .into();
        }
        XATTR_NAMES[self.random.usize(..XATTR_NAMES.len())].into()
    }

    fn choose_time_change(&mut self) -> Option<TimeChange> {
        let time = TimeChange::At(Timestamp(self.random.i64(0..1 << 60)));
        [None, Some(TimeChange::Now), Some(TimeChange::Now), Some(time)][self.random.usize(..4)]
    }

    fn choose_attribute_changes(&mut self) -> AttributeChanges {
        let mut changes = AttributeChanges::default();
        match self.random.u32(..10) {
            0..4 => changes.mode = Some(self.choose_mode()),
            4 => changes.uid = Some(self.choose_user().uid),
            5 => changes.gid = Some(self.choose_user().gid),
            6 => {
                changes.uid = Some(self.choose_user().uid);
                changes.gid = Some(self.choose_user().gid);
            }
            // Each stays valid or invalid if shards are added during the run.
            7 => {
                changes.default_stripe_count = Some(
                    [-1, 0, 1, self.shard_count.min(2) as i16, i16::MAX][self.random.usize(..5)],
                )
            }
            _ => {
                changes.access_time = self.choose_time_change();
                changes.modify_time = self.choose_time_change();
            }
        }
        changes
    }

    fn generate_rename(&mut self, filter: fn(&Node) -> bool) -> Change {
        let (source_parent, source_name) = self.choose_entry(filter);
        if self.is_chosen(15) {
            let (target_parent, target_name) = self.choose_entry(|_| true);
            return Change::create_rename(
                (source_parent, source_name),
                (target_parent, target_name),
                RenameMode::Exchange,
            );
        }
        let (target_parent, target_name) =
            if self.is_chosen(25) { self.choose_entry(filter) } else { self.choose_location() };
        let no_replace = self.is_chosen(20);
        Change::create_rename(
            (source_parent, source_name),
            (target_parent, target_name),
            RenameMode::from_no_replace(no_replace),
        )
    }

    fn generate_change(&mut self) -> Change {
        let is_file = |node: &Node| !node.is_directory();
        let directory_count = self.entries.values().filter(|node| node.is_directory()).count();
        let (parent, name) = self.choose_location();
        let is_sparse =
            !self.favored_draws.is_empty() && directory_count < self.options.directory_count / 2;
        let kind = if is_sparse && self.is_chosen(30) { 0 } else { self.draw_kinds()[0] };
        match (kind, self.choose_matching(to_file)) {
            (0..14, _) if directory_count < self.options.directory_count => Change::Mkdir {
                parent,
                name,
                mode: self.choose_mode(),
                layout: self.choose_layout(),
            },
            (0..22, _) => {
                let (parent, name) = self.choose_entry(Node::is_directory);
                Change::create_rmdir(parent, name)
            }
            (22..27, Some(file)) => Change::create_link(LinkSource::File(file), parent, name),
            (27..33, Some(_)) => {
                let (source_parent, source_name) = self.choose_entry(is_file);
                Change::create_link(LinkSource::Entry(source_parent, source_name), parent, name)
            }
            (22..40, _) => {
                let (file, mode) = (self.choose_new_file(), self.choose_mode());
                Change::Create { parent, name, file, mode }
            }
            (40..52, _) => {
                let (parent, name) = self.choose_entry(is_file);
                Change::create_unlink(parent, name)
            }
            (52..65, _) => self.generate_rename(is_file),
            (65..82, _) => self.generate_rename(Node::is_directory),
            (82..94, _) => Change::SetAttributes {
                node: self.choose_node(),
                changes: self.choose_attribute_changes(),
            },
            _ => {
                let value = match self.options.has_inode_fields {
                    true => vec![self.random.u8(b'0'..=b'2')],
                    false => vec![self.random.alphanumeric() as u8; self.random.usize(..4)],
                };
                let change = match self.random.u32(..5) {
                    0 => XattrChange::Create(value),
                    1 => XattrChange::Replace(value),
                    2 => XattrChange::Remove,
                    _ => XattrChange::Set(value),
                };
                Change::ChangeXattr {
                    node: self.choose_node(),
                    name: self.choose_xattr_name(),
                    change,
                }
            }
        }
    }

    fn generate_query(&mut self) -> Query {
        let (parent, name) = self.choose_entry(|_| true);
        let to_symlink = |node: &Node| to_file(node).filter(|file| file.kind == FileKind::Symlink);
        match (self.draw_kinds()[1], self.choose_matching(to_symlink)) {
            (0..3, Some(file)) => Query::ReadLink { file },
            (0..15, _) => Query::Lookup { parent, name, requests_lease: true, stats_file: false },
            (15..35, _) => {
                let (parent, name) = self.choose_entry(Node::is_directory);
                Query::Lookup { parent, name, requests_lease: true, stats_file: false }
            }
            (35..55, _) => Query::Stat { parent, name },
            (55..67, _) => Query::GetAttributes { node: self.choose_node() },
            (67..71, _) => Query::GetPermissions { node: self.choose_node() },
            (71..76, _) => {
                Query::GetXattr { node: self.choose_node(), name: self.choose_xattr_name() }
            }
            (76..80, _) => Query::ListXattrs { node: self.choose_node() },
            _ => Query::OpenListing { directory: self.choose_directory() },
        }
    }

    fn generate_large_directory_call(&mut self, parent: DirectoryHandle) -> Call {
        let [name, target_name] =
            [(); 2].map(|()| create_name("w", self.random.usize(..self.options.large_name_count)));
        Call::Change(match self.random.u32(..20) {
            0..5 => return Call::Query(Query::OpenListing { directory: parent }),
            5 => return Call::Query(Query::GetAttributes { node: Node::Directory(parent) }),
            6 => Change::create_unlink(parent, name),
            7..10 => {
                let mode = RenameMode::from_no_replace(self.is_chosen(50));
                Change::create_rename((parent, name), (parent, target_name), mode)
            }
            _ => Change::Create { parent, name, file: NewFile::Regular, mode: 0o644 },
        })
    }

    fn set_entry(&mut self, parent: &DirectoryHandle, name: &Name, node: Option<Node>) {
        if self.large_directory == Some(*parent) || !name.as_bytes().starts_with(b"n") {
            return;
        }
        let old_node = match node {
            Some(node) => self.entries.insert((*parent, name.clone()), node),
            None => self.entries.remove(&(*parent, name.clone())),
        };
        if let Some(old_node) = old_node.filter(|old_node| Some(*old_node) != node) {
            self.removed_nodes.insert(0, old_node);
            self.removed_nodes.truncate(REMOVED_NODE_COUNT);
        }
    }

    fn forget_inode(&mut self, inode: InodeId) {
        self.entries.retain(|(parent, _), node| parent.inode != inode && node.get_inode() != inode);
    }

    pub fn observe_change(&mut self, change: &Change, result: &Result<ChangeOutput, Errno>) {
        match (change, result) {
            (
                Change::Create { file: NewFile::Temporary { .. }, .. },
                Ok(ChangeOutput::Created { node: Node::File(file), .. }),
            ) => self.add_temporary_file(*file),
            (
                Change::Create { parent, name, .. }
                | Change::Mkdir { parent, name, .. }
                | Change::Link { parent, name, .. },
                Ok(ChangeOutput::Created { node, .. }),
            ) => self.set_entry(parent, name, Some(*node)),
            (Change::Link { source: LinkSource::File(file), parent, name, .. }, Ok(_)) => {
                self.set_entry(parent, name, Some(Node::File(*file)));
            }
            (
                Change::Link {
                    source: LinkSource::Entry(source_parent, source_name),
                    parent,
                    name,
                    ..
                },
                Ok(ChangeOutput::Done),
            ) => {
                let node = self.entries.get(&(*source_parent, source_name.clone())).copied();
                self.set_entry(parent, name, node);
            }
            (Change::RemoveFiles { parent, names, .. }, Ok(_)) => {
                names.iter().for_each(|name| self.set_entry(parent, name, None))
            }
            (Change::Remove { parent, name, .. }, Ok(_))
            | (Change::Remove { parent, name, preconditions: None, .. }, Err(Errno::ENOENT)) => {
                self.set_entry(parent, name, None)
            }
            (
                Change::Rename {
                    source_parent, source_name, target_parent, target_name, mode, ..
                },
                Ok(_),
            ) => {
                let source_node = self.entries.get(&(*source_parent, source_name.clone())).copied();
                let target_node = self.entries.get(&(*target_parent, target_name.clone())).copied();
                let exchanged_node = target_node.filter(|_| *mode == RenameMode::Exchange);
                self.set_entry(source_parent, source_name, exchanged_node);
                self.set_entry(target_parent, target_name, source_node);
            }
            _ => {}
        }
    }

    pub fn observe_query(&mut self, query: &Query, result: &Result<QueryOutput, Errno>) {
        match (query, result) {
            (Query::Lookup { parent, name, .. } | Query::Stat { parent, name }, _) => {
                match result {
                    Ok(QueryOutput::Entry { node, .. }) => {
                        self.set_entry(parent, name, Some(*node))
                    }
                    Ok(QueryOutput::Attributes(it)) => self.set_entry(parent, name, Some(it.node)),
                    Err(Errno::ENOENT) => self.set_entry(parent, name, None),
                    _ => {}
                }
            }
            (Query::OpenListing { directory }, Ok(QueryOutput::Listing(listing))) => {
                self.entries.retain(|(parent, _), _| parent != directory);
                for entry in &listing.entries {
                    self.set_entry(directory, &entry.name, Some(entry.node));
                }
            }
            (Query::OpenListing { directory }, Err(Errno::ENOENT)) => {
                self.forget_inode(directory.inode);
            }
            (Query::GetAttributes { node }, Err(Errno::ENOENT)) => {
                self.forget_inode(node.get_inode());
            }
            _ => {}
        }
    }
}

pub(super) fn create_name(prefix: &str, index: usize) -> Name {
    Name::new(format!("{prefix}{index}")).expect("the name is short and has no separator")
}

fn to_directory(node: &Node) -> Option<DirectoryHandle> {
    match node {
        Node::Directory(directory) => Some(*directory),
        Node::File(_) => None,
    }
}

fn to_file(node: &Node) -> Option<FileHandle> {
    match node {
        Node::File(file) => Some(*file),
        Node::Directory(_) => None,
    }
}
