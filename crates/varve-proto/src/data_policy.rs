//! How the servers that a client proposes for a file become its stripes.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    DataCopy, DataServerId, DataStripe, Errno, MAX_DATA_COPY_COUNT, MAX_DATA_STRIPE_COUNT,
    XattrChange, Xattrs,
};

/// The extended attributes of a directory that hold its [`DataPolicy`], as decimal numbers.
pub const COPY_COUNT_XATTR: &[u8] = b"user.varve.data_replica_count";
pub const STRIPE_COUNT_XATTR: &[u8] = b"user.varve.data_stripe_count";

/// The settings of a file's contents, which a directory passes on. A count of 0 is unset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataPolicy {
    /// The default is the cluster's.
    pub copy_count: u8,
    /// The default is [`MAX_DATA_STRIPE_COUNT`]. A file has at most one stripe per usable server.
    pub stripe_count: u8,
}

impl DataPolicy {
    /// An invalid value, which disk format 2 could store, counts as unset.
    #[inline]
    pub fn from_xattrs(xattrs: &Xattrs) -> Self {
        let read_count = |name| Self::parse_count(name, xattrs.find_value(name)?).ok();
        Self {
            copy_count: read_count(COPY_COUNT_XATTR).unwrap_or(0),
            stripe_count: read_count(STRIPE_COUNT_XATTR).unwrap_or(0),
        }
    }

    pub fn get_copy_count(self, default_count: u8) -> u8 {
        if self.copy_count == 0 { default_count } else { self.copy_count }
    }

    pub fn to_xattrs(self) -> Xattrs {
        let mut xattrs = Xattrs::default();
        let counts = [(COPY_COUNT_XATTR, self.copy_count), (STRIPE_COUNT_XATTR, self.stripe_count)];
        for (name, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            let change = XattrChange::Set(count.to_string().into());
            xattrs.apply_change(name, &change).expect("two numbers are within the size limits");
        }
        xattrs
    }

    /// Parses the `value` of [`COPY_COUNT_XATTR`] or [`STRIPE_COUNT_XATTR`].
    pub fn parse_count(name: &[u8], value: &[u8]) -> Result<u8, Errno> {
        let max_count = if name == COPY_COUNT_XATTR {
            MAX_DATA_COPY_COUNT
        } else {
            MAX_DATA_STRIPE_COUNT as u8
        };
        let count = str::from_utf8(value).ok().and_then(|text| text.trim().parse().ok());
        count.filter(|count| (1..=max_count).contains(count)).ok_or(Errno::EINVAL)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProposedServer {
    pub server: DataServerId,
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u32,
    /// Equal for the servers of one proposal that share a failure domain.
    pub domain_index: u8,
    /// It gets only a copy that a stripe would otherwise lack.
    pub is_draining: bool,
}

/// The data servers that a client has chosen for a file. Only the owner shard knows the file's
/// [`DataPolicy`], so it assigns the stripes, and a create needs no query of the directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayoutProposal {
    pub servers: Vec<ProposedServer>,
    /// The cluster's `data_replica_count`.
    pub default_copy_count: u8,
    /// The latest version of the `DataSettings` that the client knew.
    pub settings_version: u64,
}

impl LayoutProposal {
    pub fn is_empty(&self) -> bool {
        self.servers.is_empty()
    }

    /// Returns whether the counts are within their limits, and the servers distinct.
    pub fn is_valid(&self) -> bool {
        let is_repeated = |(index, proposed): (usize, &ProposedServer)| {
            self.servers[..index].iter().any(|earlier| earlier.server == proposed.server)
        };
        self.servers.len() <= MAX_DATA_STRIPE_COUNT
            && (self.is_empty() || (1..=MAX_DATA_COPY_COUNT).contains(&self.default_copy_count))
            && !self.servers.iter().enumerate().any(is_repeated)
    }

    pub(crate) fn get_stripe_count(&self, policy: DataPolicy) -> usize {
        match policy.stripe_count {
            0 => self.servers.len(),
            count => self.servers.len().min(count.into()),
        }
    }

    /// Returns stripe `stripe_index` with its primary on `servers[primary_index]`. Each further
    /// copy is on the next server of another failure domain, or else on the next unused server.
    pub(crate) fn create_stripe(
        &self,
        primary_index: usize,
        stripe_index: usize,
        copy_count: u8,
    ) -> DataStripe {
        let mut servers = SmallVec::<[_; MAX_DATA_STRIPE_COUNT]>::from_slice(&self.servers);
        servers.rotate_left(primary_index);
        let copy_count = servers.len().min(copy_count.into());
        while servers.len() > copy_count
            && let Some(index) = servers.iter().rposition(|server| server.is_draining)
        {
            servers.remove(index);
        }
        for chosen_count in 1..copy_count {
            let (chosen, unused) = servers.split_at_mut(chosen_count);
            let has_new_domain = |candidate: &ProposedServer| {
                chosen.iter().all(|server| server.domain_index != candidate.domain_index)
            };
            let index = unused.iter().position(has_new_domain).unwrap_or(0);
            unused[..=index].rotate_right(1);
        }
        let create_copy = |proposed: &ProposedServer| {
            DataCopy::new(stripe_index, proposed.server, proposed.incarnation)
        };
        DataStripe { copies: servers[..copy_count].iter().map(create_copy).collect() }
    }
}
