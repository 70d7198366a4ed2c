//! The cluster file, `cluster.toml`.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use varve_proto::limits::{MAX_METADATA_SERVER_COUNT, MAX_SHARD_COUNT};
use varve_proto::{
    DEFAULT_INLINE_FILE_BYTES, DirectoryHandle, MAX_DATA_COPY_COUNT, MAX_INLINE_FILE_BYTES,
    MAX_REPLICA_COUNT, MIN_REPLICATED_SERVER_COUNT, MetadataServerId, ShardId,
};

use crate::file_io::replace_file;
use crate::{CredentialError, Role, ServerAddress, ServerKind, TlsCredentials};

/// The name that setup gives to the cluster file.
pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
/// Bytes in a cluster file.
pub const MAX_CLUSTER_FILE_BYTES: u64 = 1 << 20;
/// Data servers in one cluster.
pub const MAX_DATA_SERVER_COUNT: usize = 4096;
/// Clients renew up to a third of a second early.
const MIN_LEASE_TERM_MILLISECONDS: u64 = 500;
const MAX_LEASE_TERM_MILLISECONDS: u64 = 5000;
/// Longer than a reboot.
const DEFAULT_DATA_REBUILD_DELAY_SECONDS: u32 = 600;
/// Bytes in the name of a failure domain.
const MAX_FAILURE_DOMAIN_BYTES: usize = 64;

/// A random number that distinguishes clusters. Its text form is 16 hexadecimal digits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClusterId(pub u64);

impl ClusterId {
    pub fn generate_random() -> Self {
        let mut bytes = [0; 8];
        let random = crate::credentials::create_provider().secure_random;
        random.fill(&mut bytes).expect("the kernel provides random bytes");
        Self(u64::from_le_bytes(bytes))
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match u64::from_str_radix(&text, 16) {
            Ok(value) if text.len() == 16 && !text.starts_with('+') => Ok(Self(value)),
            _ => Err(format!("cluster_id {text:?} is not 16 hexadecimal digits")),
        }
    }
}

/// One server. Its index is its position in the list of its kind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerEntry {
    /// `HOST:PORT`, with an IPv6 address in brackets.
    pub address: String,
    /// Where the server exports Prometheus metrics, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_address: Option<String>,
    /// Servers with the same name may fail together, as those of one rack do. A server without a
    /// name is a domain of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure_domain: Option<String>,
    /// The server holds nothing, and is not expected to run. Its index is never reused.
    #[serde(default, rename = "removed", skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

impl ServerEntry {
    /// Returns the host of `address`, or `localhost` for any loopback address.
    fn get_host(&self) -> &str {
        match self.address.parse::<std::net::SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => "localhost",
            _ => self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host),
        }
    }

    pub fn new(address: impl Into<String>) -> Self {
        Self {
            address: address.into(),
            metrics_address: None,
            failure_domain: None,
            is_removed: false,
        }
    }
}

/// The contents of a cluster file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub cluster_id: ClusterId,
    /// The count of metadata servers at creation. It fixes the root's handle, so it never changes.
    pub initial_server_count: usize,
    /// The count of shards at creation, which never changes. The default is one per server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_shard_count: Option<usize>,
    /// The count of shards that `varve set-shards` has added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added_shard_count: Option<u8>,
    /// Copies of each shard. Once the servers have replicated, they keep the count themselves.
    #[serde(default = "get_single_replica_count", skip_serializing_if = "is_single_replica")]
    pub replica_count: usize,
    /// Copies of the contents of a new file, unless its directory sets a count.
    #[serde(default = "get_single_replica_count", skip_serializing_if = "is_single_replica")]
    pub data_replica_count: usize,
    /// Files up to this size keep their contents in their inode. 0 puts all on data servers. Only
    /// clients use it, and they may have different values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inline_file_bytes: Option<u64>,
    /// Whether servers treat a client's root user as `nobody`.
    #[serde(default)]
    pub root_squash: bool,
    /// With `false`, a mount saves one request for each path component that the caller does not own, and
    /// refuses inodes that have an access control list. Only mounts use it. See `journal/acls.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acls: Option<bool>,
    /// How long an open file's data and locks outlive an unresponsive client. The default is 60. A client
    /// uses the lowest term of its own file and of its servers, so the term may change while clients run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_term_seconds: Option<std::num::NonZeroU16>,
    /// The term of leases, from which the metadata servers derive their failure timeouts. The default
    /// is 1,000. Metadata servers with different values refuse each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease_term_milliseconds: Option<u64>,
    /// How long a data server may be down before its copies are rebuilt on others. The default is 600.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_rebuild_delay_seconds: Option<std::num::NonZeroU32>,
    /// Relative to `base_directory`. Only servers and administrators need this file.
    pub server_credentials: PathBuf,
    /// Relative to `base_directory`.
    pub client_credentials: PathBuf,
    pub metadata_servers: Vec<ServerEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub data_servers: Vec<ServerEntry>,
    /// The directory that contains the cluster file.
    #[serde(skip)]
    pub base_directory: PathBuf,
    /// The absolute path of the cluster file, if it was loaded from one.
    #[serde(skip)]
    pub file_path: Option<PathBuf>,
}

fn get_single_replica_count() -> usize {
    1
}

fn is_single_replica(replica_count: &usize) -> bool {
    *replica_count == 1
}

/// A cluster file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("cluster file {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("cluster file {path:?} is invalid: {cause}")]
    Invalid { path: PathBuf, cause: String },
    #[error(transparent)]
    Credentials(#[from] CredentialError),
}

impl ClusterConfig {
    /// Returns the configuration of a new cluster, with a random ID. Writes nothing.
    pub fn new(metadata_servers: Vec<ServerEntry>, data_servers: Vec<ServerEntry>) -> Self {
        Self {
            cluster_id: ClusterId::generate_random(),
            initial_server_count: metadata_servers.len(),
            initial_shard_count: None,
            added_shard_count: None,
            replica_count: 1,
            data_replica_count: 1,
            inline_file_bytes: None,
            root_squash: false,
            acls: None,
            hold_term_seconds: None,
            lease_term_milliseconds: None,
            data_rebuild_delay_seconds: None,
            server_credentials: "server.pem".into(),
            client_credentials: "client.pem".into(),
            metadata_servers,
            data_servers,
            base_directory: PathBuf::new(),
            file_path: None,
        }
    }

    /// Writes new credentials, and then the cluster file at `path`. Replaces no file.
    pub fn create_files(mut self, path: &Path) -> Result<Self, ClusterFileError> {
        let create_io_error = |cause| ClusterFileError::Io { path: path.into(), cause };
        self.validate().map_err(|cause| ClusterFileError::Invalid { path: path.into(), cause })?;
        if path.exists() {
            return Err(create_io_error(io::ErrorKind::AlreadyExists.into()));
        }
        self.file_path = Some(std::path::absolute(path).map_err(create_io_error)?);
        self.base_directory = get_parent_directory(path).map_err(create_io_error)?;
        std::fs::create_dir_all(&self.base_directory).map_err(create_io_error)?;
        crate::generate_credentials(
            &self.get_credentials_path(Role::Server),
            &self.get_credentials_path(Role::Client),
        )?;
        self.save_file(path)?;
        Ok(self)
    }

    /// Reads and validates the cluster file at `path`.
    pub fn load_file(path: &Path) -> Result<Self, ClusterFileError> {
        let create_io_error = |cause| ClusterFileError::Io { path: path.into(), cause };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_CLUSTER_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(create_io_error)?;
        let mut config = Self::parse_bytes(&bytes)
            .map_err(|cause| ClusterFileError::Invalid { path: path.into(), cause })?;
        config.file_path = Some(std::path::absolute(path).map_err(create_io_error)?);
        config.base_directory = get_parent_directory(path).map_err(create_io_error)?;
        Ok(config)
    }

    /// Parses and validates the contents of a cluster file.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self, String> {
        if bytes.len() as u64 > MAX_CLUSTER_FILE_BYTES {
            return Err(format!("it is larger than {MAX_CLUSTER_FILE_BYTES} bytes"));
        }
        let text = str::from_utf8(bytes).map_err(|error| format!("it is not UTF-8: {error}"))?;
        let config: Self = toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| error.to_string().trim_end().to_owned())?;
        config.validate()?;
        Ok(config)
    }

    /// Replaces the cluster file at `path`, atomically and durably.
    pub fn save_file(&self, path: &Path) -> Result<(), ClusterFileError> {
        let create_invalid_error = |cause| ClusterFileError::Invalid { path: path.into(), cause };
        self.validate().map_err(create_invalid_error)?;
        let text =
            toml::to_string(self).map_err(|error| create_invalid_error(error.to_string()))?;
        replace_file(path, text.as_bytes(), 0o644)
            .map_err(|cause| ClusterFileError::Io { path: path.into(), cause })
    }

    pub fn get_open_lease_term(&self) -> std::time::Duration {
        let to_duration =
            |seconds: std::num::NonZeroU16| std::time::Duration::from_secs(seconds.get().into());
        self.hold_term_seconds.map_or(varve_proto::limits::DEFAULT_OPEN_LEASE_TERM, to_duration)
    }

    pub fn get_inline_file_bytes(&self) -> u64 {
        self.inline_file_bytes.unwrap_or(DEFAULT_INLINE_FILE_BYTES)
    }

    pub fn get_lease_term(&self) -> std::time::Duration {
        self.lease_term_milliseconds
            .map_or(varve_proto::limits::LEASE_TERM, std::time::Duration::from_millis)
    }

    /// Returns the metadata servers whose address has another host than that of `server`.
    pub fn list_remote_servers(&self, server: MetadataServerId) -> varve_proto::MetadataServerSet {
        let own_host = self.metadata_servers[server.to_index()].get_host();
        let entries = self.metadata_servers.iter().enumerate();
        entries
            .filter(|(_, entry)| !entry.is_removed && entry.get_host() != own_host)
            .map(|(index, _)| MetadataServerId(index as u8))
            .collect()
    }

    pub fn get_data_rebuild_delay(&self) -> std::time::Duration {
        let seconds =
            self.data_rebuild_delay_seconds.map_or(DEFAULT_DATA_REBUILD_DELAY_SECONDS, u32::from);
        std::time::Duration::from_secs(seconds.into())
    }

    pub fn get_root(&self) -> DirectoryHandle {
        DirectoryHandle::create_root(self.initial_server_count)
    }

    fn get_initial_shard_count(&self) -> usize {
        self.initial_shard_count.unwrap_or(self.initial_server_count)
    }

    /// Returns the count of the shards that no added server has brought.
    fn get_base_shard_count(&self) -> usize {
        self.get_initial_shard_count() + usize::from(self.added_shard_count.unwrap_or(0))
    }

    /// Records that the running cluster has `shard_count` shards.
    pub fn raise_shard_count(&mut self, shard_count: usize) {
        let missing_count = shard_count.min(MAX_SHARD_COUNT).saturating_sub(self.get_shard_count());
        if missing_count > 0 {
            *self.added_shard_count.get_or_insert(0) += missing_count as u8;
        }
    }

    /// Each added metadata server brings one shard, while there are free IDs.
    pub fn get_shard_count(&self) -> usize {
        let added_count = self.metadata_servers.len() - self.initial_server_count;
        (self.get_base_shard_count() + added_count).min(MAX_SHARD_COUNT)
    }

    /// Returns the server on which `shard` is formatted, also for one that is added later. For a
    /// shard that is added to a replicated cluster this is a hint, because the cluster map decides.
    pub fn get_first_leader(&self, shard: ShardId) -> MetadataServerId {
        let index = match shard.to_index().checked_sub(self.get_base_shard_count()) {
            Some(added_index) => self.initial_server_count + added_index,
            None => shard.to_index() % self.initial_server_count,
        };
        MetadataServerId(index as u8)
    }

    /// Returns [`Self::get_first_leader`] for each shard.
    pub fn list_first_leaders(&self) -> Vec<MetadataServerId> {
        let shards = (0..).map(ShardId).take(self.get_shard_count());
        shards.map(|shard| self.get_first_leader(shard)).collect()
    }

    pub fn get_servers(&self, kind: ServerKind) -> &[ServerEntry] {
        match kind {
            ServerKind::Metadata => &self.metadata_servers,
            ServerKind::Data => &self.data_servers,
        }
    }

    pub fn get_server(&self, server: ServerAddress) -> Option<&ServerEntry> {
        self.get_servers(server.kind).get(usize::from(server.index))
    }

    pub fn get_credentials_path(&self, role: Role) -> PathBuf {
        self.base_directory.join(match role {
            Role::Server => &self.server_credentials,
            Role::Client => &self.client_credentials,
        })
    }

    /// Reads the credentials of `role`, and no others.
    pub fn load_credentials(&self, role: Role) -> Result<TlsCredentials, CredentialError> {
        TlsCredentials::load_file(&self.get_credentials_path(role), role)
    }

    fn validate_replication(&self) -> Result<(), String> {
        let Self { replica_count, initial_server_count, .. } = *self;
        let server_count = self.metadata_servers.len();
        if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
            return Err(format!(
                "replica_count is {replica_count}; expected 1 to {MAX_REPLICA_COUNT}"
            ));
        }
        let required_count = replica_count.max(MIN_REPLICATED_SERVER_COUNT);
        if replica_count > 1 && server_count < required_count {
            return Err(format!(
                "replica_count {replica_count} needs {required_count} metadata servers, but \
                 metadata_servers has {server_count} entries"
            ));
        }
        if replica_count == 1 && self.added_shard_count.is_some() {
            return Err("added_shard_count needs a replica_count of at least 2".into());
        }
        // Recovery assumes that shards fail separately, unless failover ends the failure.
        let shard_count = self.get_initial_shard_count();
        let limit =
            if replica_count > 1 { MAX_METADATA_SERVER_COUNT } else { initial_server_count };
        if !(initial_server_count..=limit).contains(&shard_count) {
            return Err(format!(
                "initial_shard_count is {shard_count}; expected {initial_server_count} to {limit} \
                 with replica_count {replica_count}"
            ));
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let server_count = self.metadata_servers.len();
        if !(1..=MAX_METADATA_SERVER_COUNT).contains(&server_count) {
            return Err(format!(
                "metadata_servers has {server_count} entries; expected 1 to {MAX_METADATA_SERVER_COUNT}"
            ));
        }
        if self.data_servers.len() > MAX_DATA_SERVER_COUNT {
            return Err(format!("data_servers has more than {MAX_DATA_SERVER_COUNT} entries"));
        }
        if !(1..=server_count).contains(&self.initial_server_count) {
            return Err(format!(
                "initial_server_count is {}, but metadata_servers has {server_count} entries",
                self.initial_server_count
            ));
        }
        self.validate_replication()?;
        let max_milliseconds =
            MAX_LEASE_TERM_MILLISECONDS.min(self.get_open_lease_term().as_secs() * 1000);
        if let Some(term) = self.lease_term_milliseconds
            && !(MIN_LEASE_TERM_MILLISECONDS..=max_milliseconds).contains(&term)
        {
            return Err(format!(
                "lease_term_milliseconds is {term}; expected {MIN_LEASE_TERM_MILLISECONDS} to {max_milliseconds}"
            ));
        }
        if let Some(bytes) = self.inline_file_bytes.filter(|it| *it > MAX_INLINE_FILE_BYTES) {
            return Err(format!(
                "inline_file_bytes is {bytes}; expected 0 to {MAX_INLINE_FILE_BYTES}"
            ));
        }
        let max_copy_count = self.data_servers.len().clamp(1, MAX_DATA_COPY_COUNT.into());
        if !(1..=max_copy_count).contains(&self.data_replica_count) {
            return Err(format!(
                "data_replica_count is {}; expected 1 to {max_copy_count} with {} data servers",
                self.data_replica_count,
                self.data_servers.len()
            ));
        }
        if self.server_credentials == self.client_credentials {
            return Err("server_credentials and client_credentials name the same file".into());
        }
        let mut addresses = BTreeSet::new();
        for server in self.metadata_servers.iter().chain(&self.data_servers) {
            validate_address(&server.address)?;
            if !addresses.insert(&server.address) {
                return Err(format!("two servers have the address {:?}", server.address));
            }
            server.metrics_address.as_deref().map_or(Ok(()), validate_address)?;
            server.failure_domain.as_deref().map_or(Ok(()), validate_failure_domain)?;
        }
        Ok(())
    }
}

pub fn validate_failure_domain(name: &str) -> Result<(), String> {
    if is_plain_name(name, MAX_FAILURE_DOMAIN_BYTES) {
        return Ok(());
    }
    Err(format!(
        "failure domain {name:?} is not 1 to {MAX_FAILURE_DOMAIN_BYTES} ASCII letters, digits, \
         '.', '-' or '_'"
    ))
}

fn is_plain_name(name: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}

fn validate_address(address: &str) -> Result<(), String> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<std::num::NonZeroU16>().is_ok()
            && (is_plain_name(host, 253) || address.parse::<std::net::SocketAddr>().is_ok())
    });
    if is_valid {
        Ok(())
    } else {
        Err(format!("address {address:?} is not HOST:PORT with a port from 1 to 65535"))
    }
}

/// The result is absolute, so it stays valid when a daemon changes its working directory.
pub(crate) fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    Ok(directory)
}
