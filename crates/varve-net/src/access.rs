//! A server's copy of the [`AccessList`], and its effect on that server's connections.
//!
//! Administrators send additions to all servers. A metadata server that misses one gets it from its
//! peers, and a data server from its [`ListFollower`].

mod connections;
mod follower;
mod protocol;

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::ServerConfig;
use tokio::sync::watch;
use varve_proto::codec::{decode_next, decode_value, encode_value};
use varve_proto::{
    AccessList, MIN_ACTIVE_VERSION, UnknownVersion, check_active_version, compute_payload_checksum,
};

pub use self::connections::{ClientConnection, ProcessDescription, Registration};
use self::connections::{ConnectionTable, Entry};
pub use self::follower::{ListFollower, MAX_UNDETECTED_PAUSE};
pub use self::protocol::{AccessConnection, AccessEnforcer, ServerReport};
use crate::file_io::replace_file;
use crate::{
    ClientDescription, Connection, CredentialFile, HandshakeError, Purpose, TlsCredentials,
    create_server_config, get_peer_certificate,
};

const FILE_NAME: &str = "access-list";
const STORE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Clone)]
struct DigestedList {
    list: Arc<AccessList>,
    digest: u64,
}

impl DigestedList {
    fn new(list: AccessList) -> Self {
        Self { digest: list.compute_digest(), list: list.into() }
    }
}

/// The configuration for incoming connections, with what it was built from.
#[derive(Debug)]
struct CachedConfig {
    file: Arc<CredentialFile>,
    authority_count: usize,
    config: Arc<ServerConfig>,
}

#[derive(Debug)]
pub struct AccessControl {
    credentials: TlsCredentials,
    current: watch::Sender<DigestedList>,
    path: PathBuf,
    /// That of the list in the file. It is locked during a write.
    stored_digest: Arc<tokio::sync::Mutex<u64>>,
    server_config: Mutex<Option<CachedConfig>>,
    connections: Mutex<ConnectionTable>,
    /// Until when the list of a data server is current.
    follower_expiry: std::sync::OnceLock<watch::Receiver<tokio::time::Instant>>,
}

/// The file has the encoded list and a checksum, which tells damage from a later version.
fn read_list(path: &Path) -> Result<AccessList, crate::AnyError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(AccessList::default()),
        result => result?,
    };
    let (encoded_list, checksum): (&[u8], u32) = decode_value(&bytes)?;
    if compute_payload_checksum(&[encoded_list]) != checksum {
        return Err("its checksum does not match".into());
    }
    check_active_version(decode_next::<u32>(&mut &*encoded_list)?.max(MIN_ACTIVE_VERSION))?;
    Ok(decode_value(encoded_list)?)
}

fn write_list(path: &Path, list: &AccessList) -> io::Result<()> {
    let encoded_list = encode_value(list);
    let checksum = compute_payload_checksum(&[&encoded_list]);
    replace_file(path, &encode_value(&(encoded_list, checksum)), 0o644)
}

impl AccessControl {
    /// Reads the list that is stored in the server's `directory`, and adds the initial version of `credentials`.
    pub fn load_list(
        credentials: TlsCredentials,
        directory: &Path,
    ) -> Result<Arc<Self>, UnknownVersion> {
        let path = directory.join(FILE_NAME);
        let current = DigestedList::new(read_list(&path).or_else(|error| {
            error.downcast_ref::<UnknownVersion>().map_or(Ok(()), |error| Err(*error))?;
            tracing::warn!(?path, %error, "the access list will be copied from other servers");
            Ok(AccessList::default())
        })?);
        let finalized_version = credentials.get_file().initial_version;
        let initial_list = AccessList { finalized_version, ..AccessList::default() };
        check_active_version(initial_list.get_active_version())?;
        let access = Arc::new(Self {
            credentials,
            stored_digest: Arc::new(current.digest.into()),
            current: watch::Sender::new(current),
            path,
            follower_expiry: Default::default(),
            server_config: Mutex::default(),
            connections: Mutex::default(),
        });
        access.merge_list(&initial_list);
        Ok(access)
    }

    pub fn get_list(&self) -> Arc<AccessList> {
        self.current.borrow().list.clone()
    }

    /// Adds `other`, and closes the connections that it excludes.
    pub fn merge_list(&self, other: &AccessList) {
        let has_changed = self.current.send_if_modified(|current| {
            let mut list = AccessList::clone(&current.list);
            let additions = list.merge_list(other);
            if additions.is_empty() {
                return false;
            }
            tracing::info!(
                active_version = list.get_active_version(),
                evicted_client_count = additions.evicted_clients.len(),
                revoked_name_count = additions.revoked_names.len(),
                added_authority_count = additions.authorities.len(),
                retired_authority_count = additions.retired_authorities.len(),
                "extended the access list"
            );
            *current = DigestedList::new(list);
            true
        });
        if has_changed {
            let list = self.get_list();
            self.connections.lock().close_excluded(&list);
        }
    }

    /// Returns once the file has the current list.
    async fn store_list(&self) -> io::Result<()> {
        let mut stored_digest = self.stored_digest.clone().lock_owned().await;
        let (DigestedList { list, digest }, path) =
            (self.current.borrow().clone(), self.path.clone());
        if *stored_digest == digest {
            return Ok(());
        }
        let write_file = move || {
            write_list(&path, &list)?;
            *stored_digest = digest;
            Ok(())
        };
        tokio::task::spawn_blocking(write_file).await?
    }

    /// Runs for the life of the server. Stores each change of the list, and follows the credential file.
    pub async fn maintain_files(self: Arc<Self>) {
        let mut changes = self.current.subscribe();
        let store_changes = async {
            loop {
                if let Err(error) = self.store_list().await {
                    tracing::warn!(path = ?self.path, %error, "cannot store the access list");
                    tokio::time::sleep(STORE_RETRY_INTERVAL).await;
                } else if changes.changed().await.is_err() {
                    return;
                }
            }
        };
        tokio::join!(store_changes, self.credentials.clone().watch_file(|| ()));
    }

    /// Retired authorities stay trusted, so that the hello exchange can name the cause of its refusal.
    pub fn get_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        let (file, list) = (self.credentials.get_file(), self.get_list());
        let (mut cached, authority_count) = (self.server_config.lock(), list.authorities.len());
        if let Some(cached) = &*cached
            && Arc::ptr_eq(&cached.file, &file)
            && cached.authority_count == authority_count
        {
            return Ok(cached.config.clone());
        }
        let authorities = list.authorities.values().map(|certificate| &certificate[..]);
        let config = Arc::new(create_server_config(&file, authorities).map_err(io::Error::other)?);
        *cached = Some(CachedConfig { file, authority_count, config: config.clone() });
        Ok(config)
    }

    /// Fails if the list excludes the other end of `connection`. Otherwise it is closed once the list does.
    pub fn admit_connection(
        self: &Arc<Self>,
        connection: &mut Connection,
        (wire_version, purpose): (u32, Purpose),
        client: Option<ClientDescription>,
    ) -> Result<(), HandshakeError> {
        let (socket, tls) = connection.stream.get_ref();
        let certificate = get_peer_certificate(tls).ok_or(HandshakeError::Revoked)?;
        let peer_version = matches!(purpose, Purpose::Peer(..)).then_some(wire_version);
        let address = socket.peer_addr().ok().map(|address| address.ip());
        let registration = Registration::new(
            self,
            Entry { socket: socket.as_raw_fd(), certificate, client, address, peer_version },
        )?;
        connection.registration = Some(registration);
        Ok(())
    }
}
