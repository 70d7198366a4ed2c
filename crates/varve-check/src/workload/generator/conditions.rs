//! The conditional forms of generated changes. Their conditions come from the generator's view of
//! the entries, so most hold unless a concurrent change ends them.

use varve_proto::{
    AttributeFilter, Change, DirectoryHandle, LinkSource, Name, NewFile, Node, PathEntry,
    Preconditions, RenameMode,
};

use super::Generator;

const MAX_PATH_LENGTH: usize = 4;

impl Generator {
    fn choose_expected_path(&mut self, node: Node) -> Vec<PathEntry> {
        let length = self.random.usize(1..=MAX_PATH_LENGTH);
        let find_entry = |child| {
            let entry = self.entries.iter().find(|(_, node)| **node == child);
            entry.map(|(location, _)| location.clone())
        };
        let ancestors =
            std::iter::successors(find_entry(node), |entry| find_entry(Node::Directory(entry.0)));
        let mut path: Vec<_> = ancestors.take(length).collect();
        path.reverse();
        path
    }

    /// Returns a filter that matches some of the generated files.
    fn choose_filter(&mut self) -> Option<AttributeFilter> {
        let filter = AttributeFilter::default();
        match self.random.u32(..12) {
            // The model does not know for how long a file's writer makes a filter give `EBUSY`.
            _ if self.options.has_temporary_files => None,
            0 | 1 => Some(AttributeFilter { uid: Some(0), ..filter }),
            2 => Some(AttributeFilter { gid: Some(0), ..filter }),
            3 => Some(AttributeFilter { max_size: Some(0), ..filter }),
            _ => None,
        }
    }

    /// Returns a removal of `name` with up to two other files of its stripe, if there are any.
    fn create_removal_batch(&mut self, parent: DirectoryHandle, name: &Name) -> Option<Change> {
        let shard = parent.get_entry_shard(name);
        let others = self.entries.iter().filter(|((directory, other), node)| {
            *directory == parent
                && other != name
                && parent.get_entry_shard(other) == shard
                && !node.is_directory()
        });
        let mut names = Vec::from_iter(others.map(|((_, other), _)| other.clone()).take(2));
        if names.is_empty() || self.is_chosen(50) {
            return None;
        }
        names.push(name.clone());
        Some(Change::RemoveFiles {
            parent,
            names,
            path: self.choose_expected_path(Node::Directory(parent)),
            unused_since: None,
        })
    }

    /// Returns `change` itself if it has no conditional form.
    pub(super) fn add_conditions(&mut self, mut change: Change) -> Change {
        // The model does not know which changes of the reserved attributes store nothing.
        if let Change::SetAttributes { node, .. } | Change::ChangeXattr { node, .. } = change
            && change.get_xattr_change().is_none_or(|(name, _)| name.starts_with(b"user."))
        {
            return change.require_inode_path(&self.choose_expected_path(node));
        }
        if let Change::Create { parent, name, file: NewFile::Symlink { target }, .. } = change {
            change = Change::create_link(LinkSource::Symlink(target), parent, name);
        }
        if let Change::Remove { parent, name, is_directory: false, .. } = &change
            && let Some(batch) = self.create_removal_batch(*parent, name)
        {
            return batch;
        }
        let find_node =
            |(parent, name): (&_, &Name)| self.entries.get(&(*parent, name.clone())).copied();
        let Some(entry @ (&parent, _)) = change.list_entries().next() else { return change };
        let (node, target) = (find_node(entry), change.list_entries().nth(1).and_then(find_node));
        let (node, preconditions) = match &mut change {
            Change::Remove { is_directory, preconditions, .. } => {
                *is_directory = node.is_some_and(|node| node.is_directory());
                (node.filter(|_| *is_directory || self.is_chosen(50)), preconditions)
            }
            Change::Link { replaces_file, preconditions, .. } => {
                *replaces_file = true;
                (None, preconditions)
            }
            Change::Rename { mode, preconditions, .. } => {
                match target {
                    _ if *mode == RenameMode::Exchange => {}
                    Some(Node::Directory(target)) => {
                        *mode = RenameMode::ReplaceDirectory(target.inode);
                        return change;
                    }
                    Some(Node::File(_)) => {}
                    None => *mode = RenameMode::NoReplace,
                }
                (node, preconditions)
            }
            _ => return change,
        };
        let filter = self.choose_filter().filter(|_| node.is_none_or(|node| !node.is_directory()));
        let path = self.choose_expected_path(Node::Directory(parent));
        *preconditions = Some(Preconditions { node, path, filter }.into());
        change
    }
}
