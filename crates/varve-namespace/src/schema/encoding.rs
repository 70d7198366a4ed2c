//! The encoding of inodes and stripes, in the store and in log records.
//!
//! Each value has fixed fields, followed by a list of the optional fields that are present. A new
//! attribute is a variant appended to `InodeField` or `StripeField`: it needs a new active version
//! but no migration, and takes no space in a value that lacks it.
//!
//! The list starts with the tag 2, at an offset where format 1 has 0 or 1. Both formats therefore
//! decode as the same type, and a value is converted when it is next written.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;
use varve_proto::{
    Acl, DirectoryEntry, DirectoryHandle, EntryPosition, EntryPositions, FileKind, Permissions,
    TimeOffsets, Timestamp,
};

use super::data_encoding::{DataField, build_data_state, list_data_fields};
use super::migration::{Format1Extension, Format2DataState, OptionalStripeFields, unwrap_offsets};
use crate::{Inode, InodeExtension, ParentLink, ReservedFields, Stripe, Times, Xattrs};

/// The form of all formats, which is independent of that in messages.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Permissions")]
pub(super) struct StoredPermissions {
    mode: u16,
    uid: u32,
    gid: u32,
}

#[derive(Serialize, Deserialize)]
enum InodeField<'a> {
    Device(u32),
    SymlinkTarget(Cow<'a, Bytes>),
    Xattrs(Cow<'a, Xattrs>),
    #[serde(skip_serializing)]
    Format2Data(Box<Format2DataState>),
    Data(Vec<DataField<'a>>),
    Reserved(ReservedField<'a>),
    UseTime(Timestamp),
    PurgedLink(crate::PurgedLink),
    WriteLoss(crate::operation::write_loss::WriteLoss),
}

#[derive(Serialize, Deserialize)]
pub(super) enum ReservedField<'a> {
    ProjectId(u32),
    Acl(Cow<'a, Acl>),
    Immutable,
    DefaultAcl(Cow<'a, Acl>),
    Linkable,
}

impl ReservedFields {
    /// Returns `None` for the default.
    pub(crate) fn into_stored(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| self.into())
    }

    fn list_fields(&self) -> impl Iterator<Item = ReservedField<'_>> {
        let fields = [
            (self.project_id != 0).then_some(ReservedField::ProjectId(self.project_id)),
            self.acls.access.as_ref().map(Cow::Borrowed).map(ReservedField::Acl),
            self.is_immutable.then_some(ReservedField::Immutable),
            self.acls.default.as_ref().map(Cow::Borrowed).map(ReservedField::DefaultAcl),
            self.is_linkable.then_some(ReservedField::Linkable),
        ];
        fields.into_iter().flatten()
    }

    fn set_field(&mut self, field: ReservedField<'_>) {
        match field {
            ReservedField::ProjectId(id) => self.project_id = id,
            ReservedField::Linkable => self.is_linkable = true,
            ReservedField::Immutable => self.is_immutable = true,
            ReservedField::Acl(acl) => self.acls.access = Some(acl.into_owned()),
            ReservedField::DefaultAcl(acl) => self.acls.default = Some(acl.into_owned()),
        }
    }
}

impl Serialize for ReservedFields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.list_fields()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ReservedFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut fields = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|field| fields.set_field(field));
        Ok(fields)
    }
}

#[derive(Serialize, Deserialize)]
enum EncodedExtension<'a> {
    Absent,
    #[serde(skip_serializing)]
    Format1(Box<Format1Extension>),
    Fields(Vec<InodeField<'a>>),
    /// With `None` in place of `Absent`.
    Positions(Cow<'a, [EntryPosition]>, Option<Vec<InodeField<'a>>>),
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Inode")]
struct EncodedInode<'a> {
    kind: FileKind,
    #[serde(with = "StoredPermissions")]
    permissions: Permissions,
    link_count: u32,
    size: u64,
    times: Times,
    extension: EncodedExtension<'a>,
}

impl Serialize for Inode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { kind, permissions, link_count, size, times, .. } = *self;
        let extension =
            match (&self.positions[..], self.extension.as_deref().map(list_inode_fields)) {
                ([], None) => EncodedExtension::Absent,
                ([], Some(fields)) => EncodedExtension::Fields(fields),
                (positions, fields) => EncodedExtension::Positions(positions.into(), fields),
            };
        EncodedInode { kind, permissions, link_count, size, times, extension }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Inode {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedInode { kind, permissions, link_count, size, times, extension } =
            EncodedInode::deserialize(deserializer)?;
        let (positions, extension) = match extension {
            EncodedExtension::Absent => Default::default(),
            EncodedExtension::Format1(stored) => (Cow::default(), Some(Box::new((*stored).into()))),
            EncodedExtension::Fields(fields) => (Cow::default(), Some(build_extension(fields)?)),
            EncodedExtension::Positions(positions, fields) => {
                (positions, fields.map(build_extension).transpose()?)
            }
        };
        let positions = EntryPositions::from_slice(&positions);
        Ok(Self { kind, permissions, link_count, size, times, positions, extension })
    }
}

fn list_inode_fields(extension: &InodeExtension) -> Vec<InodeField<'_>> {
    let InodeExtension {
        device,
        symlink_target,
        xattrs,
        data,
        reserved,
        use_time,
        purged_link,
        write_loss,
    } = extension;
    let mut fields = Vec::new();
    if *device != 0 {
        fields.push(InodeField::Device(*device));
    }
    if !symlink_target.is_empty() {
        fields.push(InodeField::SymlinkTarget(Cow::Borrowed(Bytes::new(symlink_target))));
    }
    if *xattrs != Xattrs::default() {
        fields.push(InodeField::Xattrs(Cow::Borrowed(xattrs)));
    }
    if let Some(data) = data {
        fields.push(InodeField::Data(list_data_fields(data)));
    }
    if let Some(reserved) = reserved {
        fields.extend(reserved.list_fields().map(InodeField::Reserved));
    }
    if *use_time != Timestamp(0) {
        fields.push(InodeField::UseTime(*use_time));
    }
    fields.extend(purged_link.map(InodeField::PurgedLink));
    fields.extend(write_loss.as_deref().copied().map(InodeField::WriteLoss));
    fields
}

fn build_extension<E: serde::de::Error>(
    fields: Vec<InodeField<'_>>,
) -> Result<Box<InodeExtension>, E> {
    let mut extension = Box::<InodeExtension>::default();
    for field in fields {
        match field {
            InodeField::Device(device) => extension.device = device,
            InodeField::SymlinkTarget(target) => {
                extension.symlink_target = target.into_owned().into_vec()
            }
            InodeField::Xattrs(xattrs) => extension.xattrs = xattrs.into_owned(),
            InodeField::Reserved(field) => {
                extension.reserved.get_or_insert_default().set_field(field)
            }
            InodeField::UseTime(time) => extension.use_time = time,
            InodeField::PurgedLink(link) => extension.purged_link = Some(link),
            InodeField::WriteLoss(loss) => extension.write_loss = Some(loss.into()),
            InodeField::Format2Data(data) => extension.data = Some((*data).into()),
            InodeField::Data(fields) => {
                let create_error = || serde::de::Error::custom("a stripe has no primary");
                extension.data = Some(build_data_state(fields).ok_or_else(create_error)?);
            }
        }
    }
    Ok(extension)
}

#[derive(Serialize, Deserialize)]
pub(super) enum StripeField<'a> {
    ExplicitModifyTime,
    ParentLink(ParentLink),
    Xattrs(Cow<'a, Xattrs>),
    TimeOffsets(TimeOffsets),
    Reserved(ReservedField<'a>),
    MoveTime(Timestamp),
    /// Since version 6.
    LastUse(crate::StripeUse),
}

#[derive(Serialize, Deserialize)]
struct EncodedStripe<'a> {
    handle: DirectoryHandle,
    #[serde(with = "StoredPermissions")]
    permissions: Permissions,
    default_stripe_count: i16,
    entry_count: u64,
    subdirectory_count: u32,
    version: u64,
    times: Times,
    optional_fields: OptionalStripeFields<'a>,
    inline_entries: Option<Cow<'a, [DirectoryEntry]>>,
}

impl Serialize for Stripe {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = Vec::new();
        if self.is_modify_time_explicit {
            fields.push(StripeField::ExplicitModifyTime);
        }
        fields.extend(self.position.map(StripeField::ParentLink));
        if self.xattrs != Xattrs::default() {
            fields.push(StripeField::Xattrs(Cow::Borrowed(&self.xattrs)));
        }
        if self.time_offsets != TimeOffsets::default() {
            fields.push(StripeField::TimeOffsets(self.time_offsets));
        }
        if let Some(reserved) = &self.reserved {
            fields.extend(reserved.list_fields().map(StripeField::Reserved));
        }
        if self.move_time != Timestamp(0) {
            fields.push(StripeField::MoveTime(self.move_time));
        }
        fields.extend(self.last_use.as_deref().copied().map(StripeField::LastUse));
        let encoded = EncodedStripe {
            handle: self.handle,
            permissions: self.permissions,
            default_stripe_count: self.default_stripe_count,
            entry_count: self.entry_count,
            subdirectory_count: self.subdirectory_count,
            version: self.version,
            times: self.times,
            optional_fields: OptionalStripeFields::Fields(fields),
            inline_entries: self.inline_entries.as_deref().map(Cow::Borrowed),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Stripe {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = EncodedStripe::deserialize(deserializer)?;
        let mut stripe = Self {
            handle: encoded.handle,
            permissions: encoded.permissions,
            default_stripe_count: encoded.default_stripe_count,
            entry_count: encoded.entry_count,
            subdirectory_count: encoded.subdirectory_count,
            version: encoded.version,
            times: encoded.times,
            time_offsets: TimeOffsets::default(),
            is_modify_time_explicit: false,
            position: None,
            move_time: Timestamp(0),
            last_use: None,
            xattrs: Xattrs::default(),
            reserved: None,
            inline_entries: encoded.inline_entries.map(Cow::into_owned),
        };
        for field in encoded.optional_fields.into_fields() {
            match field {
                StripeField::Reserved(field) => {
                    stripe.reserved.get_or_insert_default().set_field(field)
                }
                StripeField::ExplicitModifyTime => stripe.is_modify_time_explicit = true,
                StripeField::TimeOffsets(offsets) => stripe.time_offsets = unwrap_offsets(offsets),
                StripeField::ParentLink(position) => stripe.position = Some(position),
                StripeField::MoveTime(time) => stripe.move_time = time,
                StripeField::LastUse(last_use) => stripe.last_use = Some(last_use.into()),
                StripeField::Xattrs(xattrs) => stripe.xattrs = xattrs.into_owned(),
            }
        }
        Ok(stripe)
    }
}
