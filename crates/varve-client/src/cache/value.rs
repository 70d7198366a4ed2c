//! The value of one lease.

use std::collections::BTreeMap;

use varve_proto::{Acls, Grant, LeasedFile, Name, Node, Permissions, StripeHeader, Xattrs};

/// Variable-size parts count as one further cache entry for each this many bytes.
const BYTES_PER_ENTRY: usize = 256;

pub(super) enum Value {
    Entry { name: Name, node: Option<Node> },
    File(LeasedFile),
    Directory { permissions: Permissions, xattrs: Option<Xattrs>, acls: Option<Box<Acls>> },
    Stripe(Box<CachedStripe>),
}

pub(super) struct CachedStripe {
    pub(super) header: StripeHeader,
    /// Some or all of the entries of `header.version`.
    pub(super) entries: BTreeMap<Name, Node>,
}

impl CachedStripe {
    pub(super) fn has_all_entries(&self) -> bool {
        self.entries.len() as u64 == self.header.attributes.size
    }
}

impl Value {
    /// `previous` is an earlier value of the same key, whether or not it is still valid.
    #[inline]
    pub(super) fn from_grant(grant: Grant, previous: Option<&mut Self>) -> Self {
        match grant {
            Grant::Entry { name, node, .. } => Self::Entry { name, node },
            Grant::File(file) => Self::File(file),
            Grant::Directory { permissions, xattrs, acls, .. } => {
                Self::Directory { permissions, xattrs, acls }
            }
            Grant::Stripe { header, base_version, entries: changed_entries } => {
                let mut entries = match previous {
                    Some(Self::Stripe(base)) if base.header.version == base_version => {
                        std::mem::take(&mut base.entries)
                    }
                    _ => BTreeMap::new(),
                };
                for (name, node) in changed_entries {
                    match node {
                        Some(node) => entries.insert(name, node),
                        None => entries.remove(&name),
                    };
                }
                Self::Stripe(Box::new(CachedStripe { header, entries }))
            }
        }
    }

    /// Returns how many entries of the cache's capacity the value takes.
    #[inline]
    pub(super) fn get_weight(&self) -> usize {
        let count_bytes = |xattrs: &Option<Xattrs>, acls: &Option<Box<Acls>>| {
            xattrs.as_ref().map_or(0, Xattrs::get_byte_count)
                + acls.as_deref().map_or(0, Acls::get_byte_count)
        };
        1 + match self {
            Self::Entry { .. } | Self::File(LeasedFile { extension: None, .. }) => 0,
            Self::File(LeasedFile { extension: Some(extension), .. }) => {
                let data = extension.state.as_ref().and_then(|state| state.data.as_ref());
                let content_bytes = data.map_or(0, |data| data.contents.bytes.len());
                (extension.symlink_target.len()
                    + count_bytes(&extension.xattrs, &extension.acls)
                    + content_bytes)
                    / BYTES_PER_ENTRY
            }
            Self::Directory { xattrs, acls, .. } => count_bytes(xattrs, acls) / BYTES_PER_ENTRY,
            Self::Stripe(stripe) => stripe.entries.len(),
        }
    }
}
