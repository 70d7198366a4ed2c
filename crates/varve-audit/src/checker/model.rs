//! The sequential specification: POSIX names, for the owner of all inodes.
//!
//! The state is the entries alone. Inodes, link counts and sizes are derived from them, so a
//! dangling entry, an orphan or a wrong count matches no state (P2).

use std::collections::{BTreeMap, HashSet};

use libc::{EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, ENOTEMPTY};

use crate::record::{Call, INITIAL_MODE, Location, Reply, Target, UNKNOWN_INODE};

/// Numbers from here on stand for an unknown inode that has had several links.
const FIRST_PLACEHOLDER_INODE: u64 = u64::MAX - u16::MAX as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    target: Target,
    mode: u16,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct State(BTreeMap<Location, Entry>);

pub(super) struct Model<'a> {
    root_inodes: &'a [u64],
    /// Inodes that a creation returned, so that no other creation can have made them.
    claimed_inodes: HashSet<u64>,
}

impl State {
    fn list_links(&self, inode: u64) -> impl Iterator<Item = (&Location, &Entry)> {
        self.0.iter().filter(move |(_, entry)| entry.target.inode == inode)
    }

    fn list_children(&self, directory: u64) -> impl Iterator<Item = (&Location, &Entry)> {
        self.0.iter().filter(move |(location, _)| location.directory == directory)
    }

    fn is_in_subtree(&self, directory: u64, ancestor: u64) -> bool {
        let get_parent = |inode: &u64| self.list_links(*inode).next().map(|link| link.0.directory);
        std::iter::successors(Some(directory), get_parent).any(|inode| inode == ancestor)
    }

    fn has_children(&self, entry: &Entry) -> bool {
        self.list_children(entry.target.inode).next().is_some()
    }

    fn get_attributes(&self, Entry { target, mode }: Entry) -> Reply {
        let children = || self.list_children(target.inode);
        let link_count = if target.is_directory {
            2 + children().filter(|(_, child)| child.target.is_directory).count()
        } else {
            self.list_links(target.inode).count()
        };
        let (link_count, size) = (link_count as u64, children().count() as u64);
        Reply::Attributes { target, mode, link_count, size }
    }
}

impl<'a> Model<'a> {
    pub(super) fn new(root_inodes: &'a [u64], claimed_inodes: HashSet<u64>) -> Self {
        Self { root_inodes, claimed_inodes }
    }

    fn find_inode(&self, state: &State, inode: u64) -> Option<Entry> {
        if self.root_inodes.contains(&inode) {
            return Some(Entry {
                target: Target { inode, is_directory: true },
                mode: INITIAL_MODE,
            });
        }
        state.list_links(inode).next().map(|(_, entry)| *entry)
    }

    /// Returns the next state if `call` can give `reply` in `state`. Without a reply, it must succeed.
    pub(super) fn apply_call(
        &self,
        state: &State,
        call: Call,
        reply: Option<&Reply>,
    ) -> Option<State> {
        let errnos = self.list_errnos(state, call);
        match (call, reply) {
            (_, Some(Reply::Errno(errno))) => errnos.contains(errno).then(|| state.clone()),
            (Call::LinkEntry { source, .. }, Some(found @ Reply::Found(_))) => {
                self.apply_read(state.clone(), Call::Lookup(source), found)
            }
            // A file without links can exist until it is reclaimed.
            (Call::GetAttributes(_), Some(Reply::Attributes { link_count: 0, .. }))
            | (Call::Chmod { .. }, Some(Reply::Done))
                if !errnos.is_empty() =>
            {
                Some(state.clone())
            }
            (Call::List(directory), Some(Reply::EmptyOrRemoved)) => {
                state.list_children(directory).next().is_none().then(|| state.clone())
            }
            // A removed directory keeps a former parent.
            (Call::FindParent(inode), Some(Reply::Found(parent))) => {
                let mut links = state.list_links(inode);
                links.all(|(location, _)| location.directory == parent.inode).then(|| state.clone())
            }
            _ if !errnos.is_empty() => None,
            (Call::Lookup(_) | Call::Stat(_) | Call::GetAttributes(_) | Call::List(_), _) => {
                self.apply_read(state.clone(), call, reply?)
            }
            _ => self.apply_change(state.clone(), call, reply),
        }
    }

    /// Returns all errors that apply. A call may report any of them.
    fn list_errnos(&self, state: &State, call: Call) -> Vec<i32> {
        let is_missing = |inode| self.find_inode(state, inode).is_none();
        let is_occupied = |location| state.0.contains_key(&location);
        let conditions = match call {
            Call::Create(location) | Call::Mkdir(location) => {
                vec![(is_missing(location.directory), ENOENT), (is_occupied(location), EEXIST)]
            }
            Call::Link { inode, location } => vec![
                (is_missing(inode) || is_missing(location.directory), ENOENT),
                (is_occupied(location), EEXIST),
            ],
            Call::LinkEntry { source, target } => vec![
                (!is_occupied(source) || is_missing(target.directory), ENOENT),
                (is_occupied(source) && is_occupied(target), EEXIST),
            ],
            Call::Unlink(location) => match state.0.get(&location) {
                None => vec![(true, ENOENT)],
                Some(entry) => vec![(entry.target.is_directory, EISDIR)],
            },
            Call::Rmdir(location) => match state.0.get(&location) {
                None => vec![(true, ENOENT)],
                Some(entry) => vec![
                    (!entry.target.is_directory, ENOTDIR),
                    (state.has_children(entry), ENOTEMPTY),
                ],
            },
            Call::Rename { source, target, no_replace } => {
                let mut conditions = vec![
                    (!is_occupied(source) || is_missing(target.directory), ENOENT),
                    (no_replace && is_occupied(target), EEXIST),
                ];
                if let Some(Entry { target: moved, .. }) = state.0.get(&source) {
                    conditions.push((state.is_in_subtree(target.directory, moved.inode), EINVAL));
                    if let Some(replaced) = state.0.get(&target).filter(|_| source != target) {
                        conditions.extend([
                            (moved.is_directory && !replaced.target.is_directory, ENOTDIR),
                            (!moved.is_directory && replaced.target.is_directory, EISDIR),
                            (state.has_children(replaced), ENOTEMPTY),
                        ]);
                    }
                }
                conditions
            }
            Call::Lookup(location) | Call::Stat(location) => vec![(!is_occupied(location), ENOENT)],
            Call::Chmod { inode, .. } | Call::GetAttributes(inode) | Call::List(inode) => {
                vec![(is_missing(inode), ENOENT)]
            }
            Call::FindParent(_) => Vec::new(),
        };
        conditions.into_iter().filter_map(|(holds, errno)| holds.then_some(errno)).collect()
    }

    fn apply_change(&self, mut state: State, call: Call, reply: Option<&Reply>) -> Option<State> {
        let inode = match reply {
            Some(Reply::Created(inode)) => *inode,
            Some(Reply::Done) | None => UNKNOWN_INODE,
            Some(_) => return None,
        };
        match call {
            Call::Create(location) | Call::Mkdir(location) => {
                let target = Target { inode, is_directory: matches!(call, Call::Mkdir(_)) };
                state.0.insert(location, Entry { target, mode: INITIAL_MODE });
            }
            Call::Link { inode, location } => {
                state.0.insert(location, self.find_inode(&state, inode)?);
            }
            Call::LinkEntry { source, target } => {
                let mut entry = Some(state.0[&source]).filter(|it| !it.target.is_directory)?;
                if entry.target.inode == UNKNOWN_INODE {
                    entry.target.inode = (FIRST_PLACEHOLDER_INODE..=u64::MAX)
                        .find(|inode| state.list_links(*inode).next().is_none())?;
                }
                state.0.extend([(source, entry), (target, entry)]);
            }
            Call::Unlink(location) | Call::Rmdir(location) => drop(state.0.remove(&location)),
            Call::Rename { source, target, .. } => {
                let moved = state.0[&source];
                // POSIX: a rename between two links of one inode changes nothing.
                if moved.target.inode == UNKNOWN_INODE || state.0.get(&target) != Some(&moved) {
                    state.0.remove(&source);
                    state.0.insert(target, moved);
                }
            }
            Call::Chmod { inode, mode } => {
                let links = state.0.values_mut().filter(|entry| entry.target.inode == inode);
                links.for_each(|entry| entry.mode = mode);
            }
            _ => return None,
        }
        Some(state)
    }

    fn apply_read(&self, mut state: State, call: Call, reply: &Reply) -> Option<State> {
        let is_correct = match (call, reply) {
            (Call::Lookup(location), Reply::Found(target)) => {
                self.match_target(&mut state, location, *target)
            }
            (Call::Stat(location), Reply::Attributes { target, .. }) => {
                self.match_target(&mut state, location, *target)
                    && state.get_attributes(state.0[&location]) == *reply
            }
            (Call::GetAttributes(inode), _) => {
                state.get_attributes(self.find_inode(&state, inode)?) == *reply
            }
            (Call::List(directory), Reply::Entries(entries)) => {
                let mut names: Vec<char> = entries.iter().map(|(name, _)| *name).collect();
                names.sort_unstable();
                state.list_children(directory).map(|(location, _)| location.name).eq(names)
                    && entries.iter().all(|&(name, target)| {
                        self.match_target(&mut state, Location { directory, name }, target)
                    })
            }
            _ => false,
        };
        is_correct.then_some(state)
    }

    /// The first read of an entry with an unknown inode determines that inode.
    fn match_target(&self, state: &mut State, location: Location, observed: Target) -> bool {
        let is_unused = !self.claimed_inodes.contains(&observed.inode)
            && self.find_inode(state, observed.inode).is_none();
        let Some(entry) = state.0.get_mut(&location) else { return false };
        let inode = entry.target.inode;
        if inode == UNKNOWN_INODE && is_unused {
            entry.target.inode = observed.inode;
        } else if inode >= FIRST_PLACEHOLDER_INODE && is_unused {
            let links = state.0.values_mut().filter(|entry| entry.target.inode == inode);
            links.for_each(|entry| entry.target.inode = observed.inode);
        }
        state.0[&location].target == observed
    }
}
