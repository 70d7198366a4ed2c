//! A process's credentials, which follow their file while it runs.
//!
//! The name in a certificate states its [`Role`], and only a server's is valid for accepting connections.

mod authority;
mod file;
mod tls;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, CommonState};
use tokio::sync::watch;
use varve_proto::CertificateIdentity;

pub use self::authority::{Authority, check_node_name, generate_credentials};
pub use self::file::CredentialFile;
pub use self::tls::describe_tls_error;
pub(crate) use self::tls::{create_provider, create_server_config};
use crate::file_io::ReadLimiter;

/// The name in the certificate that all servers share.
pub const SERVER_NAME: &str = "server";
/// The name in the certificate that all nodes without one of their own share.
pub const SHARED_CLIENT_NAME: &str = "client";
const FILE_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// What a certificate entitles its holder to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Metadata servers, data servers and administrators.
    Server,
    Client,
}

impl Role {
    pub fn from_certificate(certificate: &CertificateIdentity) -> Self {
        if certificate.name == SERVER_NAME { Self::Server } else { Self::Client }
    }
}

/// A credential file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("credential file {path:?}: {cause}")]
pub struct CredentialError {
    pub path: PathBuf,
    pub cause: AnyError,
}

impl CredentialError {
    fn add_path<T>(path: &Path, call: impl FnOnce() -> Result<T, AnyError>) -> Result<T, Self> {
        call().map_err(|cause| Self { path: path.into(), cause })
    }
}

/// Returns the name to pass to `rustls::ClientConnection::new`. All servers share it; the hello
/// exchange tells them apart.
pub fn get_tls_server_name() -> ServerName<'static> {
    ServerName::try_from(authority::to_dns_name(SERVER_NAME)).expect("the constant is a DNS name")
}

/// Returns the certificate of the other end of a connection whose handshake is complete.
pub(crate) fn get_peer_certificate(connection: &CommonState) -> Option<CertificateIdentity> {
    authority::read_identity(connection.peer_certificates()?.first()?).ok()
}

/// Returns the role of the other end of a connection whose handshake is complete.
pub fn get_peer_role(connection: &CommonState) -> Role {
    get_peer_certificate(connection).as_ref().map_or(Role::Client, Role::from_certificate)
}

#[derive(Debug)]
struct LoadedFile {
    file: Arc<CredentialFile>,
    client_config: Arc<ClientConfig>,
}

impl LoadedFile {
    fn load_file(path: &Path, role: Role) -> Result<Self, CredentialError> {
        let file = CredentialFile::load_file(path)?;
        CredentialError::add_path(path, || {
            if role == Role::Server && Role::from_certificate(file.get_identity()) != Role::Server {
                return Err("it holds client credentials; server credentials are required".into());
            }
            Ok(Self { client_config: tls::create_client_config(&file)?.into(), file: file.into() })
        })
    }
}

#[derive(Debug)]
struct Shared {
    path: PathBuf,
    role: Role,
    current: watch::Sender<LoadedFile>,
    read_limiter: ReadLimiter,
    has_failed_reload: AtomicBool,
    was_accepted: AtomicBool,
}

impl Shared {
    /// Keeps the present credentials if the file is invalid, as it is while it is being copied.
    fn reload_file(&self) {
        let current = self.current.borrow().file.clone();
        let result = match CredentialFile::load_file(&self.path) {
            Ok(file) if file == *current => Ok(()),
            _ => LoadedFile::load_file(&self.path, self.role).and_then(|loaded| {
                let has_same_cluster = loaded.file.has_same_cluster(&current);
                CredentialError::add_path(&self.path, || {
                    Ok(has_same_cluster.then_some(()).ok_or("it belongs to another cluster")?)
                })?;
                tracing::info!(path = ?self.path, "loaded new credentials");
                self.current.send_replace(loaded);
                Ok(())
            }),
        };
        if !self.has_failed_reload.swap(result.is_err(), Relaxed)
            && let Err(error) = result
        {
            tracing::warn!(%error, "keeping the previous credentials");
        }
    }
}

/// The contents of one credential file. Clones share them.
#[derive(Debug, Clone)]
pub struct TlsCredentials(Arc<Shared>);

impl TlsCredentials {
    /// Reads the credential file at `path`, which must be sufficient for `role`.
    pub fn load_file(path: &Path, role: Role) -> Result<Self, CredentialError> {
        Ok(Self(Arc::new(Shared {
            current: watch::Sender::new(LoadedFile::load_file(path, role)?),
            path: path.into(),
            role,
            read_limiter: ReadLimiter::new(),
            has_failed_reload: AtomicBool::new(false),
            was_accepted: AtomicBool::new(false),
        })))
    }

    /// Returns the configuration for outgoing connections.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.0.current.borrow().client_config.clone()
    }

    pub fn get_role(&self) -> Role {
        self.0.role
    }

    pub fn get_file(&self) -> Arc<CredentialFile> {
        self.0.current.borrow().file.clone()
    }

    /// Adopts a changed file, unless it was read within the last second.
    pub(crate) async fn reload_file(&self) {
        let shared = self.0.clone();
        self.0.read_limiter.run_if_due(move || shared.reload_file()).await;
    }

    /// Polls the file, and calls `handle_change` after each change. It never returns.
    pub async fn watch_file(self, mut handle_change: impl FnMut()) {
        let mut changes = self.0.current.subscribe();
        loop {
            match tokio::time::timeout(FILE_POLL_INTERVAL, changes.changed()).await {
                Ok(_) => handle_change(),
                Err(_) => self.reload_file().await,
            }
        }
    }

    pub(crate) fn record_acceptance(&self) {
        self.0.was_accepted.store(true, Relaxed);
    }

    /// Returns whether any server has accepted these credentials, or an earlier version of them.
    pub(crate) fn was_accepted(&self) -> bool {
        self.0.was_accepted.load(Relaxed)
    }
}
