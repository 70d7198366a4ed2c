//! The attributes of one inode, which is local or in a snapshot, and their transfer to its copy.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{bail, ensure};
use tokio::task::spawn_blocking;
use varve_client::{Client, Error};
use varve_proto::{
    ACCESS_ACL_XATTR, AttributeChanges, Attributes, DEFAULT_ACL_XATTR, Errno, FileKind, InodeId,
    LayoutRequest, MODE_MASK, MODE_SETGID, MODE_SETUID, Name, NewFile, Node, Permissions,
    TimeChange, Timestamp, XattrChange,
};

use super::acl;
use super::field_table::FieldTable;
use super::fields::{FIELDS_XATTR, InodeFields};
use super::source_backup::{SourceBackup, is_backup_directory};
use crate::copy::local_file::{
    InodeIdentity, Xattrs, is_placement_xattr, open_entry, read_special_file, read_xattrs,
};

pub(super) struct Source {
    pub path: PathBuf,
    pub origin: Origin,
    pub is_directory: bool,
    /// Omits the link in the index of a backup.
    pub link_count: u64,
    pub size: u64,
    /// An estimate. It is 0 for a local file.
    pub hole_bytes: u64,
    pub access_time: Timestamp,
    pub modify_time: Timestamp,
    pub change_time: Timestamp,
    /// The mode is restricted as other file systems' access control lists require.
    pub permissions: Permissions,
    /// `None` for a regular file or a directory.
    pub special_file: Option<NewFile>,
    pub xattrs: Xattrs,
    /// `None` if the copy inherits them from its parent.
    pub fields: Option<InodeFields>,
    /// The value of `FIELDS_XATTR` that a backed-up inode has itself, as in the backup of a backup.
    pub nested_fields: Option<Vec<u8>>,
    /// The backup that contains it.
    backup: Option<Arc<SourceBackup>>,
    /// It is the directory of a backup that is copied whole, or is below one.
    is_in_copied_backup: bool,
    /// Its parent is copied too, and has a project.
    is_parent_in_project: bool,
    /// Describes what no copy can have.
    omissions: Vec<String>,
}

pub(super) enum Origin {
    Local(InodeIdentity),
    /// The client reads the snapshot.
    Snapshot(Client, Node),
}

/// Describes the attributes that a copy lacks.
#[must_use]
pub(super) struct Omissions {
    pub attributes: Vec<String>,
    /// Those that only root can keep.
    pub ownership: Vec<String>,
}

impl Omissions {
    /// Fails if there is one. Returns whether the ownership is kept: as with cp(1), only root fails for that.
    pub(super) fn check_completeness(mut self) -> anyhow::Result<bool> {
        if rustix::process::geteuid().is_root() {
            self.attributes.append(&mut self.ownership);
        }
        let text = self.attributes.join(", and ");
        ensure!(self.attributes.is_empty(), "the copy is complete except for {text}");
        Ok(self.ownership.is_empty())
    }
}

/// Equal for the names of one inode.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum SourceIdentity {
    Local(InodeIdentity),
    Snapshot(InodeId),
}

/// An inode, its size and its change time.
pub(super) type InodeVersion = (SourceIdentity, u64, Timestamp);

pub(super) fn get_local_version(metadata: &Metadata) -> InodeVersion {
    let change_time = convert_time(metadata.ctime(), metadata.ctime_nsec()).0;
    (SourceIdentity::Local(metadata.into()), metadata.len(), change_time)
}

/// Returns the nearest timestamp, and whether it is exact.
fn convert_time(seconds: i64, nanoseconds: i64) -> (Timestamp, bool) {
    let time = i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds);
    let nearest_time = time.clamp(i64::MIN.into(), i64::MAX.into());
    (Timestamp(nearest_time as i64), nearest_time == time)
}

impl Source {
    /// Reads the entry `name` of this directory, whose own path is `path`.
    pub(super) async fn read_entry(&self, name: &Name, path: &Path) -> anyhow::Result<Arc<Self>> {
        let mut entry = match self.origin {
            Origin::Local(identity) => {
                let (path, parent) = (path.to_owned(), Some((self.path.clone(), identity)));
                let (backup, is_in_copied_backup) = (self.backup.clone(), self.is_in_copied_backup);
                spawn_blocking(move || {
                    Self::add_backup(
                        Self::read_local_blocking(path, parent)?,
                        backup,
                        is_in_copied_backup,
                    )
                })
                .await??
            }
            Origin::Snapshot(ref client, Node::Directory(parent)) => {
                Self::read_in_snapshot(client, path, client.stat_at(parent, name.clone()).await?)
                    .await?
            }
            Origin::Snapshot(..) => bail!(Errno::ENOTDIR),
        };
        let source = Self::get_unshared(&mut entry);
        // A backup omits the defaults, which the parent's fields would otherwise replace.
        source.fields = source.fields.or(self.fields.map(|it| it.create_entry_defaults()));
        source.is_parent_in_project = self.fields.is_some_and(|it| it.project != 0);
        Ok(entry)
    }

    pub(super) async fn read_operand(path: &Path) -> anyhow::Result<Arc<Self>> {
        let path = path.to_owned();
        let read_source = move || {
            let mut source = Self::read_local_blocking(path.clone(), None)?;
            let backup = SourceBackup::find_backup(&path, path.symlink_metadata()?.dev())?;
            if let Some(backup) = &backup
                && !backup.field_table.list_foreign_tables()?.is_empty()
            {
                let omission = "the projects, immutable flags and layouts, which a copy of a backup without `trusted.` attributes has lost";
                Self::get_unshared(&mut source).omissions.push(omission.into());
            }
            Self::add_backup(source, backup.map(Arc::new), false)
        };
        spawn_blocking(read_source).await?
    }

    pub(super) fn get_unshared(source: &mut Arc<Self>) -> &mut Self {
        Arc::get_mut(source).expect("it is not shared yet")
    }

    /// It blocks.
    fn add_backup(
        mut source: Arc<Self>,
        backup: Option<Arc<SourceBackup>>,
        is_parent_in_copied_backup: bool,
    ) -> anyhow::Result<Arc<Self>> {
        let inode = Self::get_unshared(&mut source);
        let Some(backup) = backup else {
            if is_parent_in_copied_backup || inode.is_backup_directory() {
                inode.keep_fields_as_attribute()?;
            }
            return Ok(source);
        };
        inode.read_field_record(&backup.field_table)?;
        for _ in 1..backup.nesting_depth {
            let value = inode.nested_fields.take().unwrap_or_default();
            (inode.fields, inode.nested_fields) = InodeFields::parse_value(&value)?;
        }
        inode.xattrs.extend(inode.nested_fields.take().map(|value| (FIELDS_XATTR.into(), value)));
        inode.link_count -= u64::from(backup.has_index_links && inode.link_count > 1);
        inode.backup = Some(backup);
        Ok(source)
    }

    /// One with nested fields is itself the copy in another backup. It blocks.
    fn is_backup_directory(&self) -> bool {
        self.is_directory
            && self.permissions.uid == 0
            && self.nested_fields.is_none()
            && self.path.metadata().is_ok_and(|it| is_backup_directory(&self.path, it.dev()))
    }

    /// The copy of a whole backup is a backup, whose fields only a restore from it applies.
    fn keep_fields_as_attribute(&mut self) -> serde_json::Result<()> {
        self.is_in_copied_backup = true;
        let value =
            InodeFields::encode_value(self.fields.take(), self.nested_fields.take().as_deref())?;
        self.xattrs.extend(value.map(|value| (FIELDS_XATTR.into(), value)));
        Ok(())
    }

    /// Gives a local inode the fields that `table` has for it. It blocks.
    pub(super) fn read_field_record(&mut self, table: &FieldTable) -> anyhow::Result<()> {
        if let (Origin::Local(identity), None) = (&self.origin, self.fields)
            && let Some(value) = table.read_record(identity.get_inode())?
        {
            (self.fields, self.nested_fields) = InodeFields::parse_value(&value)?;
        }
        Ok(())
    }

    /// Returns `None` if the source cannot have that flag, or may not have recorded it.
    pub(super) fn get_immutable_flag(&self) -> Option<bool> {
        let flag = self.fields.map(|fields| fields.is_immutable);
        match &self.backup {
            Some(backup) if backup.has_all_fields => flag.or(Some(false)),
            Some(_) => flag.filter(|is_immutable| *is_immutable),
            None => flag,
        }
    }

    /// `parent` is `None` for an operand.
    pub(super) fn read_local_blocking(
        path: PathBuf,
        parent: Option<(PathBuf, InodeIdentity)>,
    ) -> anyhow::Result<Arc<Self>> {
        let parent = parent.as_ref().map(|(path, identity)| (path.as_path(), *identity));
        let file = open_entry(&path, parent)?;
        let (metadata, (xattrs, omissions)) = (file.metadata()?, read_xattrs(&file)?);
        let is_special = !metadata.is_file() && !metadata.is_dir();
        let special_file = is_special.then(|| read_special_file(&file, &metadata)).transpose()?;
        Ok(Arc::new(Self::new(path, metadata, special_file, xattrs, omissions)))
    }

    fn new(
        path: PathBuf,
        metadata: Metadata,
        special_file: Option<NewFile>,
        mut xattrs: Xattrs,
        mut omissions: Vec<String>,
    ) -> Self {
        let mut mode = metadata.mode() as u16 & MODE_MASK;
        for (name, value) in xattrs.extract_if(.., |(name, _)| acl::is_foreign_acl(name)) {
            if let Some(denied_bits) = acl::find_denied_bits(&name, &value) {
                mode &= !denied_bits;
                omissions.push(format!("the access control list {}", name.escape_ascii()));
            }
        }
        let (mut fields, mut nested_fields) = (None, None);
        for (name, value) in xattrs.extract_if(.., |(name, _)| name == FIELDS_XATTR) {
            match InodeFields::parse_value(&value) {
                Ok(parts) => (fields, nested_fields) = parts,
                Err(error) => {
                    omissions.push(format!("the attribute {}: {error}", name.escape_ascii()))
                }
            }
        }
        let (modify_time, is_exact) = convert_time(metadata.mtime(), metadata.mtime_nsec());
        if !is_exact {
            omissions.push("the modification time, which is outside the years 1678 to 2261".into());
        }
        Self {
            path,
            origin: Origin::Local((&metadata).into()),
            is_directory: metadata.is_dir(),
            link_count: metadata.nlink(),
            size: metadata.len(),
            hole_bytes: 0,
            access_time: convert_time(metadata.atime(), metadata.atime_nsec()).0,
            modify_time,
            change_time: get_local_version(&metadata).2,
            permissions: Permissions { mode, uid: metadata.uid(), gid: metadata.gid() },
            special_file,
            xattrs,
            fields,
            nested_fields,
            backup: None,
            is_in_copied_backup: false,
            is_parent_in_project: false,
            omissions,
        }
    }

    /// Reads the rest of the inode with `attributes` from `client`, which reads a snapshot.
    pub(super) async fn read_in_snapshot(
        client: &Client,
        path: &Path,
        attributes: Attributes,
    ) -> anyhow::Result<Arc<Self>> {
        let Attributes { node, device, .. } = attributes;
        let special_file = match node {
            Node::Directory(_) => None,
            Node::File(file) => match file.kind {
                FileKind::Regular => None,
                FileKind::Symlink => {
                    Some(NewFile::Symlink { target: client.readlink_of(file).await? })
                }
                FileKind::Fifo => Some(NewFile::Fifo),
                FileKind::Socket => Some(NewFile::Socket),
                FileKind::CharacterDevice => Some(NewFile::CharacterDevice { device }),
                FileKind::BlockDevice => Some(NewFile::BlockDevice { device }),
            },
        };
        let (names, fields) = futures::try_join!(
            client.list_xattrs_of(node),
            InodeFields::read_node(client, &attributes)
        )?;
        let mut xattrs = Xattrs::new();
        for name in names.into_iter().filter(|it| !is_placement_xattr(it)) {
            let value = client.get_xattr_of(node, &name).await?;
            xattrs.push((name, value));
        }
        Ok(Arc::new(Self {
            path: path.into(),
            origin: Origin::Snapshot(client.clone(), node),
            is_directory: node.is_directory(),
            link_count: attributes.link_count.into(),
            size: attributes.size,
            hole_bytes: attributes.hole_bytes,
            access_time: attributes.access_time,
            modify_time: attributes.modify_time,
            change_time: attributes.change_time,
            permissions: attributes.permissions,
            special_file,
            xattrs,
            fields: Some(fields),
            nested_fields: None,
            backup: None,
            is_in_copied_backup: false,
            is_parent_in_project: false,
            omissions: Vec::new(),
        }))
    }

    pub(super) fn get_version(&self) -> InodeVersion {
        let identity = match self.origin {
            Origin::Local(identity) => SourceIdentity::Local(identity),
            Origin::Snapshot(_, node) => SourceIdentity::Snapshot(node.get_inode()),
        };
        (identity, self.size, self.change_time)
    }

    pub(super) fn find_access_acl(&self) -> Option<&Vec<u8>> {
        self.xattrs.iter().find(|(name, _)| name == ACCESS_ACL_XATTR).map(|(_, value)| value)
    }

    /// Returns the permissions that grant no more than the source does, if the copy has no POSIX list.
    pub(super) fn get_permissions_without_acl(&self) -> Permissions {
        let denied_bits =
            self.find_access_acl().map_or(0, |value| acl::compute_posix_denied_bits(value));
        Permissions { mode: self.permissions.mode & !denied_bits, ..self.permissions }
    }

    pub(super) fn is_symlink(&self) -> bool {
        matches!(self.special_file, Some(NewFile::Symlink { .. }))
    }

    /// The cluster of `client` may be smaller than that of a backup.
    fn get_default_stripe_count(&self, client: &Client) -> Option<i16> {
        let count = self.fields.filter(|_| self.is_directory)?.default_stripe_count?;
        Some(count.min(client.get_shard_count() as i16))
    }

    pub(super) fn get_layout(&self) -> LayoutRequest {
        let stripe_count = self.fields.and_then(|fields| fields.stripe_count);
        stripe_count.map_or(LayoutRequest::Default, LayoutRequest::StripeCount)
    }

    /// Gives `node` the project of the source. A tree without one stays in that of its destination, so
    /// that it does not escape that quota.
    pub(super) async fn copy_project(&self, client: &Client, node: Node) -> Result<(), Error> {
        match self.fields.filter(|it| it.project != 0 || self.is_parent_in_project) {
            Some(fields) => fields.apply_project(client, node).await,
            None => Ok(()),
        }
    }

    /// Gives `node` the data policy and the project of the source, if that has any, instead of its parent's.
    pub(super) async fn copy_fields(
        &self,
        client: &Client,
        node: Node,
    ) -> Result<Omissions, Error> {
        let mut omissions = Omissions { attributes: Vec::new(), ownership: Vec::new() };
        let Some(fields) = self.fields else { return Ok(omissions) };
        let results =
            futures::join!(fields.apply_data_policy(client, node), self.copy_project(client, node));
        match results.0 {
            Err(Error::Errno(errno)) => {
                omissions.attributes.push(format!("the data layout: {errno}"))
            }
            result => result?,
        }
        match results.1 {
            Err(Error::Errno(errno)) => {
                omissions.ownership.push(format!("the project {}: {errno}", fields.project))
            }
            result => result?,
        }
        Ok(omissions)
    }

    /// Gives `node` every attribute that it can have. No step grants an access that neither its old
    /// attributes nor the new ones do. `old_attributes` is `None` if this command has made `node`.
    pub(super) async fn copy_attributes(
        &self,
        client: &Client,
        node: Node,
        old_attributes: Option<Attributes>,
        may_inherit_acl: bool,
    ) -> Result<Omissions, Error> {
        let Omissions { attributes: mut omissions, ownership: mut ownership_omissions } =
            self.copy_fields(client, node).await?;
        omissions.extend_from_slice(&self.omissions);
        let mut xattr_changes =
            self.plan_xattr_changes(client, old_attributes.map(|_| node)).await?;
        if old_attributes.is_none() && may_inherit_acl && !self.is_symlink() {
            let names = [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR].map(<[u8]>::to_vec);
            let names = names.into_iter().take(1 + usize::from(self.is_directory));
            xattr_changes.splice(..0, names.map(|name| (name, XattrChange::Remove)));
        }
        let is_current = xattr_changes.is_empty()
            && old_attributes.is_some_and(|old| {
                (old.permissions, old.modify_time) == (self.permissions, self.modify_time)
                    && self
                        .get_default_stripe_count(client)
                        .is_none_or(|it| it == old.default_stripe_count)
            });
        if !is_current {
            if let Some(old) = old_attributes.filter(|_| !xattr_changes.is_empty()) {
                let mode = self.compute_interim_mode(client, old.permissions, &xattr_changes);
                if mode != old.permissions.mode {
                    let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
                    client.set_attributes_of(node, changes).await?;
                }
                // The new mode would become the mask of the old list.
                let is_acl_change = |(name, _): &(Vec<u8>, _)| name == ACCESS_ACL_XATTR;
                if old.has_acl && xattr_changes.iter().any(is_acl_change) {
                    client.change_xattr_of(node, ACCESS_ACL_XATTR, XattrChange::Remove).await?;
                    xattr_changes.retain(|it| !is_acl_change(it) || it.1 != XattrChange::Remove);
                }
            }
            let mut change_xattr = async |(name, change): (Vec<u8>, _)| match client
                .change_xattr_of(node, &name, change)
                .await
            {
                Err(Error::Errno(errno)) => {
                    omissions.push(format!("the attribute {}: {errno}", name.escape_ascii()));
                    Ok(())
                }
                result => result.map(drop),
            };
            // The list opens the copy to others, so it follows the owner and the group.
            let is_new_acl = |(name, change): &mut (Vec<u8>, _)| {
                name == ACCESS_ACL_XATTR && *change != XattrChange::Remove
            };
            let new_acl = xattr_changes.extract_if(.., is_new_acl).next();
            for change in xattr_changes {
                change_xattr(change).await?;
            }
            let permissions = if new_acl.is_some() {
                self.get_permissions_without_acl()
            } else {
                self.permissions
            };
            let keeps_group = self
                .set_permissions_and_times(client, node, permissions, &mut ownership_omissions)
                .await?;
            match new_acl {
                Some(change) if keeps_group => change_xattr(change).await?,
                Some(_) => omissions.push("the access control list, which needs the group".into()),
                None => {}
            }
        }
        Ok(Omissions { attributes: omissions, ownership: ownership_omissions })
    }

    /// Returns the mode that the old copy needs during `xattr_changes`, which precede its new permissions.
    fn compute_interim_mode(
        &self,
        client: &Client,
        old: Permissions,
        xattr_changes: &[(Vec<u8>, XattrChange)],
    ) -> u16 {
        // Without its list, the mask would become the permission of the owning group.
        let changes_acl = xattr_changes.iter().any(|(name, _)| name == ACCESS_ACL_XATTR);
        let is_reassigned = changes_acl || old.gid != self.permissions.gid;
        let allowed_bits = if is_reassigned { 0 } else { self.permissions.mode };
        // Even the owner needs write permission to change `user.` attributes.
        let owner_bits = if client.get_effective_credentials().is_root() { 0 } else { 0o200 };
        old.mode & (allowed_bits | !0o077) | owner_bits
    }

    async fn plan_xattr_changes(
        &self,
        client: &Client,
        old_node: Option<Node>,
    ) -> Result<Vec<(Vec<u8>, XattrChange)>, Error> {
        let (mut changes, mut missing_xattrs) = (Vec::new(), self.xattrs.clone());
        if let Some(node) = old_node {
            for name in client.list_xattrs_of(node).await? {
                match missing_xattrs.iter().position(|(source_name, _)| *source_name == name) {
                    Some(index) => {
                        let old_value = client.get_xattr_of(node, &name).await;
                        if old_value.is_ok_and(|value| value == missing_xattrs[index].1) {
                            missing_xattrs.swap_remove(index);
                        }
                    }
                    None if is_placement_xattr(&name) => {}
                    None => changes.push((name, XattrChange::Remove)),
                }
            }
        }
        changes.extend(
            missing_xattrs.into_iter().map(|(name, value)| (name, XattrChange::Set(value))),
        );
        Ok(changes)
    }

    /// Returns whether the group is kept.
    async fn set_permissions_and_times(
        &self,
        client: &Client,
        node: Node,
        mut permissions: Permissions,
        omissions: &mut Vec<String>,
    ) -> Result<bool, Error> {
        let set_attributes = async |Permissions { mode, uid, gid }| {
            let changes = AttributeChanges {
                mode: (!self.is_symlink()).then_some(mode),
                uid: Some(uid),
                gid: Some(gid),
                access_time: Some(TimeChange::At(self.access_time)),
                modify_time: Some(TimeChange::At(self.modify_time)),
                default_stripe_count: self.get_default_stripe_count(client),
            };
            client.set_attributes_of(node, changes).await.map(drop)
        };
        let caller = client.get_effective_credentials();
        let is_member = caller.is_root() || caller.is_in_group(permissions.gid);
        if !is_member && permissions.mode & MODE_SETGID != 0 {
            omissions.push("the set-group-ID bit".into());
        }
        match set_attributes(permissions).await {
            Err(Error::Errno(Errno::EPERM)) => {}
            result => return result.map(|()| true),
        }
        let current = client.get_permissions_of(node).await?;
        if current.uid != permissions.uid {
            omissions.push(format!("the owner {}", permissions.uid));
            permissions.uid = current.uid;
            permissions.mode &= !MODE_SETUID;
            if !node.is_directory() {
                permissions.mode &= !MODE_SETGID;
            }
            match set_attributes(permissions).await {
                Err(Error::Errno(Errno::EPERM)) => {}
                result => return result.map(|()| true),
            }
        }
        // With another group, any user may move between the group and the others.
        omissions.push(format!("the group {}", permissions.gid));
        let common_bits = permissions.mode & permissions.mode >> 3 & 0o7;
        let mode = permissions.mode & !(MODE_SETGID | 0o077) | common_bits << 3 | common_bits;
        set_attributes(Permissions { mode, ..current }).await.map(|()| false)
    }
}
