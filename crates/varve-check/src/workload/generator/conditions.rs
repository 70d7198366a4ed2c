//! The conditional forms of generated changes. Their conditions come from the generator's view of
//! the entries, so most hold unless a concurrent change ends them.

use varve_proto::{Change, DirectoryHandle, NewFile, NewLink, Node, PathEntry, RenameConditions};

use super::Generator;

const MAX_PATH_LENGTH: usize = 4;

impl Generator {
    fn choose_expected_path(&mut self, directory: DirectoryHandle) -> Vec<PathEntry> {
        let length = self.random.usize(1..=MAX_PATH_LENGTH);
        let find_entry = |directory| {
            let entry = self.entries.iter().find(|(_, node)| **node == Node::Directory(directory));
            entry.map(|(location, _)| location.clone())
        };
        let ancestors = std::iter::successors(find_entry(directory), |entry| find_entry(entry.0));
        let mut path: Vec<_> = ancestors.take(length).collect();
        path.reverse();
        path
    }

    /// Returns `change` itself if it has no conditional form.
    pub(super) fn add_conditions(&mut self, change: Change) -> Change {
        match change.clone() {
            Change::Unlink { parent, name } | Change::Rmdir { parent, name } => {
                let node = self.entries.get(&(parent, name.clone())).copied();
                let expected_node = node.filter(|node| node.is_directory() || self.is_chosen(50));
                let expected_path = self.choose_expected_path(parent);
                Change::RemoveEntry { parent, name, expected_node, expected_path }
            }
            Change::Link { file, parent, name } => {
                let expected_path = self.choose_expected_path(parent);
                Change::ReplaceWithLink { parent, name, expected_path, link: NewLink::Hard(file) }
            }
            Change::Create { parent, name, file: NewFile::Symlink { target }, .. } => {
                let expected_path = self.choose_expected_path(parent);
                Change::ReplaceWithLink {
                    parent,
                    name,
                    expected_path,
                    link: NewLink::Symbolic(target),
                }
            }
            Change::Rename { source_parent, source_name, target_parent, target_name, .. } => {
                let source = self.entries.get(&(source_parent, source_name.clone())).copied();
                match (source, self.entries.get(&(target_parent, target_name.clone()))) {
                    (_, Some(Node::Directory(target))) => Change::ReplaceDirectory {
                        source_parent,
                        source_name,
                        target_parent,
                        target_name,
                        expected_target: target.inode,
                    },
                    (Some(expected_node), None) => {
                        let expected_path = self.choose_expected_path(source_parent);
                        let conditions = RenameConditions { expected_node, expected_path }.into();
                        Change::RenameEntry {
                            source_parent,
                            source_name,
                            target_parent,
                            target_name,
                            conditions,
                        }
                    }
                    _ => change,
                }
            }
            _ => change,
        }
    }
}
