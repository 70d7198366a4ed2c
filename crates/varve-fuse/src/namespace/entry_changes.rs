//! Removals and renames. The kernel applies them to the inodes that its lookups have found, while
//! the servers apply them to names, which another node may have changed since.

use fuser::INodeNo;
use varve_client::Error;
use varve_proto::{
    AttributeChanges, Change, DirectoryHandle, Errno, Node, Preconditions, RenameMode,
};

use super::Namespace;
use crate::attributes::ReplyAttributes;
use crate::caller::Caller;
use crate::convert::convert_system_time;
use crate::inode_table::DentryKey;

/// The inode that the kernel has at an operand's name.
#[derive(Clone, Copy)]
struct Operand {
    number: INodeNo,
    node: Node,
}

impl Namespace {
    /// Like [`Self::link_file`], but also raises a change time that a faster clock has set. The owner shard
    /// leaves that, because concurrent links commit in any order.
    pub(crate) async fn create_link(
        &self,
        caller: Caller,
        number: INodeNo,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        let node = self.get_node(number);
        let old_attributes = self.with_record(caller, |record| record.find_attributes(node));
        let reply = self.link_file(caller, number, key).await?;
        if old_attributes.is_some_and(|it| it.change_time == convert_system_time(reply.ctime)) {
            // The link is made, so no error may be returned.
            let client = caller.create_primary_client(&self.client);
            _ = client.set_attributes_of(node, AttributeChanges::default()).await;
        }
        Ok(reply)
    }

    /// Returns the results of the caller's lookups of `keys`. The first one must have succeeded.
    fn find_operands<const N: usize>(
        &self,
        caller: Caller,
        keys: [&DentryKey; N],
    ) -> [Option<Operand>; N] {
        let operands = self.with_record(caller, |record| {
            keys.map(|key| {
                record.find_entry(key).map(|it| Operand { number: it.number, node: it.node })
            })
        });
        if operands[0].is_some() {
            return operands;
        }
        // Other threads' records have displaced that of the caller.
        let inodes = self.inodes.lock();
        keys.map(|key| {
            let number = inodes.dentries.find_number(key)?;
            let is_current = inodes.dentries.find_dentry(number)?.key == *key;
            is_current.then(|| Operand { number, node: inodes.get_node(number) })
        })
    }

    /// Returns whether the kernel would decrement the link count of a file that keeps other links. That
    /// count may be stale, and at 0 the kernel fails `link` with `ENOENT`.
    fn may_lose_link_count(&self, caller: Caller, key: &DentryKey) -> bool {
        self.with_record(caller, |record| {
            record.find_entry(key).is_some_and(|entry| {
                !entry.node.is_directory()
                    && entry.number.0 == entry.node.get_inode().0
                    && entry.attributes.is_some_and(|attributes| attributes.link_count > 1)
            })
        })
    }

    /// Returns the directory that a removal of `operand` must remove. After a success, the kernel
    /// marks its inode as dead, and then lists it as empty and refuses new entries in it.
    fn find_expected_directory(&self, operand: Option<Operand>) -> Option<DirectoryHandle> {
        match operand? {
            Operand { number, node: Node::Directory(directory) } => {
                self.inodes.lock().dentries.is_shared(number).then_some(directory)
            }
            _ => None,
        }
    }

    /// Returns the error that makes the kernel repeat the call. Its lookups of `keys` then get aliases
    /// that nobody else uses, so that what the kernel does to those inodes has no effect.
    pub(super) fn request_retry(&self, caller: Caller, keys: &[&DentryKey]) -> Error {
        let get_entry =
            |key: &&DentryKey| Some((self.get_directory(key.parent).ok()?, key.name.clone()));
        let entries = keys.iter().filter_map(get_entry).collect();
        self.with_record(caller, |record| record.walk.contended_entries = entries);
        Errno::ESTALE.into()
    }

    /// After `ENOENT`, the kernel unhashes the dentries of all `operands`.
    fn record_failure(&self, caller: Caller, operands: &[Option<Operand>], error: Error) -> Error {
        if error == Errno::ENOENT {
            operands.iter().flatten().for_each(|it| self.record_detachment(caller, it.number));
        }
        error
    }

    pub(crate) async fn unlink_file(&self, caller: Caller, key: DentryKey) -> Result<(), Error> {
        if self.may_lose_link_count(caller, &key) {
            return Err(self.request_retry(caller, &[&key]));
        }
        let client = caller.create_client(&self.client)?;
        client.unlink_at(self.get_directory(key.parent)?, key.name).await?;
        Ok(())
    }

    pub(crate) async fn remove_directory(
        &self,
        caller: Caller,
        key: DentryKey,
    ) -> Result<(), Error> {
        let client = caller.create_client(&self.client)?;
        let (parent, name) = (self.get_directory(key.parent)?, key.name.clone());
        let [operand] = self.find_operands(caller, [&key]);
        let expected_node = self.find_expected_directory(operand).map(Node::Directory);
        let change = match expected_node {
            Some(_) => {
                Change::create_removal(parent, name, Preconditions::new(expected_node, Vec::new()))
            }
            None => Change::create_rmdir(parent, name),
        };
        match client.change(change).await {
            Err(error) if error == Errno::ENOENT && expected_node.is_some() => {
                return Err(self.request_retry(caller, &[&key]));
            }
            result => result.map_err(|error| self.record_failure(caller, &[operand], error))?,
        };
        if let Some(operand) = operand {
            self.inodes.lock().dentries.record_removal(operand.number);
        }
        Ok(())
    }

    pub async fn rename_entry(
        &self,
        caller: Caller,
        source: DentryKey,
        target: DentryKey,
        no_replace: bool,
    ) -> Result<(), Error> {
        let client = caller.create_client(&self.client)?;
        let (source_parent, source_name) =
            (self.get_directory(source.parent)?, source.name.clone());
        let (target_parent, target_name) =
            (self.get_directory(target.parent)?, target.name.clone());
        let operands @ [moved, replaced] = self.find_operands(caller, [&source, &target]);
        if self.may_lose_link_count(caller, &target) {
            return Err(self.request_retry(caller, &[&target]));
        }
        let expected_target = self.find_expected_directory(replaced).filter(|_| !no_replace);
        let mode = expected_target.map_or(RenameMode::from_no_replace(no_replace), |directory| {
            RenameMode::ReplaceDirectory(directory.inode)
        });
        let change =
            Change::create_rename((source_parent, source_name), (target_parent, target_name), mode);
        match client.change(change).await {
            Err(error) if error == Errno::ESTALE => {
                return Err(self.request_retry(caller, &[&source, &target]));
            }
            result => result.map_err(|error| self.record_failure(caller, &operands, error))?,
        };
        let dentries = &mut self.inodes.lock().dentries;
        if let Some(replaced) = replaced {
            dentries.record_removal(replaced.number);
        }
        if let Some(moved) = moved {
            dentries.record_rename(moved.number, target, caller.thread_id);
        }
        Ok(())
    }

    pub(crate) async fn exchange_entries(
        &self,
        caller: Caller,
        source: DentryKey,
        target: DentryKey,
    ) -> Result<(), Error> {
        let client = caller.create_client(&self.client)?;
        let source_entry = (self.get_directory(source.parent)?, source.name.clone());
        let target_entry = (self.get_directory(target.parent)?, target.name.clone());
        let operands = self.find_operands(caller, [&source, &target]);
        let result = client.exchange_at(source_entry, target_entry).await;
        result.map_err(|error| self.record_failure(caller, &operands, error))?;
        let dentries = &mut self.inodes.lock().dentries;
        for (operand, key) in operands.into_iter().zip([target, source]) {
            if let Some(operand) = operand {
                dentries.record_rename(operand.number, key, caller.thread_id);
            }
        }
        Ok(())
    }
}
