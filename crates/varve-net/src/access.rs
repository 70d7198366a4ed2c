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
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{AccessList, MIN_ACTIVE_VERSION, check_active_version};

use self::connections::ConnectionTable;
pub use self::connections::{ClientConnection, ProcessDescription, Registration};
pub use self::follower::{ListFollower, MAX_UNDETECTED_PAUSE};
pub use self::protocol::{AccessConnection, AccessEnforcer, ServerReport};
use crate::file_io::replace_file;
use crate::{
    ClientDescription, Connection, CredentialFile, HandshakeError, TlsCredentials,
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
}

/// The file has the format version, the list and its digest.
fn read_list(path: &Path) -> Result<AccessList, crate::AnyError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(AccessList::default()),
        result => result?,
    };
    let (version, list, digest): (u32, AccessList, u64) = decode_value(&bytes)?;
    check_active_version(version)?;
    if list.compute_digest() != digest {
        return Err("its checksum does not match".into());
    }
    Ok(list)
}

impl AccessControl {
    /// Reads the list that is stored in the server's `directory`.
    pub fn load_list(credentials: TlsCredentials, directory: &Path) -> Arc<Self> {
        let path = directory.join(FILE_NAME);
        let current = DigestedList::new(read_list(&path).unwrap_or_else(|error| {
            tracing::warn!(?path, %error, "the access list will be copied from other servers");
            AccessList::default()
        }));
        Arc::new(Self {
            credentials,
            stored_digest: Arc::new(current.digest.into()),
            current: watch::Sender::new(current),
            path,
            server_config: Mutex::default(),
            connections: Mutex::default(),
        })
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
            replace_file(&path, &encode_value(&(MIN_ACTIVE_VERSION, &*list, digest)), 0o644)?;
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
    pub(crate) fn get_server_config(&self) -> io::Result<Arc<ServerConfig>> {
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
        client: Option<ClientDescription>,
    ) -> Result<(), HandshakeError> {
        let (socket, tls) = connection.stream.get_ref();
        let certificate = get_peer_certificate(tls).ok_or(HandshakeError::Revoked)?;
        let address = socket.peer_addr().ok().map(|address| address.ip());
        let registration =
            Registration::new(self, socket.as_raw_fd(), certificate, client, address)?;
        connection.registration = Some(registration);
        Ok(())
    }
}
