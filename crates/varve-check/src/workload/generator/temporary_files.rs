//! Calls on files from `O_TMPFILE`. The other calls rename and unlink them once they have a name.

use varve_proto::{Change, ClientId, FileHandle, LayoutProposal, LinkSource, NewFile, Node, Query};

use super::{Call, Generator};

const TEMPORARY_FILE_COUNT: usize = 2;

impl Generator {
    pub(super) fn add_temporary_file(&mut self, file: FileHandle) {
        self.temporary_files.insert(0, file);
        self.temporary_files.truncate(TEMPORARY_FILE_COUNT);
    }

    pub(super) fn generate_temporary_file_call(&mut self) -> Call {
        let (parent, name) = self.choose_location();
        let file = Self::choose_item(&mut self.random, &self.temporary_files);
        Call::Change(match (self.random.u32(..10), file) {
            (0..4, Some(file)) => Change::create_link(LinkSource::File(file), parent, name),
            (4..6, Some(file)) => {
                let entry = self.entries.iter().find(|(_, node)| **node == Node::File(file));
                let (parent, name) = entry.map_or((parent, name), |(location, _)| location.clone());
                Change::create_unlink(parent, name)
            }
            (6..8, Some(file)) => {
                return Call::Query(Query::GetAttributes { node: Node::File(file) });
            }
            _ => {
                let file = NewFile::Temporary {
                    layout: LayoutProposal::default(),
                    holder: ClientId(1),
                    is_linkable: self.is_chosen(80),
                };
                Change::Create { parent, name, file, mode: self.choose_mode() }
            }
        })
    }
}
