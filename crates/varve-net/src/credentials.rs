//! Credential files and the TLS configurations built from them.
//!
//! A credential file is PEM: the holder's certificate, the cluster authority's certificate and the
//! holder's key. The authority's key is discarded at generation. The name in a certificate states
//! its [`Role`], and only the server certificate is valid for accepting connections.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};

const MAX_CREDENTIAL_FILE_BYTES: u64 = 64 << 10;

type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// What a certificate entitles its holder to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Metadata servers, data servers and administrators.
    Server,
    Client,
}

impl Role {
    fn get_host_name(self) -> &'static str {
        match self {
            Self::Server => "server.varve.invalid",
            Self::Client => "client.varve.invalid",
        }
    }
}

/// A credential file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("credential file {path:?}: {cause}")]
pub struct CredentialError {
    pub path: PathBuf,
    pub cause: AnyError,
}

/// Returns the name to pass to `rustls::ClientConnection::new`. All servers share it; the hello
/// exchange tells them apart.
pub fn get_tls_server_name() -> ServerName<'static> {
    ServerName::try_from(Role::Server.get_host_name()).expect("the constant is a DNS name")
}

/// Returns the role of the other end of a connection whose handshake is complete.
pub fn get_peer_role(connection: &CommonState) -> Role {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate.map_or(Role::Client, get_certificate_role)
}

fn get_certificate_role(certificate: &CertificateDer<'_>) -> Role {
    let verification = ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &get_tls_server_name()));
    if verification.is_ok() { Role::Server } else { Role::Client }
}

/// Writes the two credential files of a new cluster, with mode 0600. Fails if either exists.
pub fn generate_credentials(server_path: &Path, client_path: &Path) -> Result<(), CredentialError> {
    let create_error = |path: &Path, cause| CredentialError { path: path.into(), cause };
    if let Some(path) = [server_path, client_path].into_iter().find(|path| path.exists()) {
        return Err(create_error(path, "it already exists".into()));
    }
    let authority = create_authority().map_err(|cause| create_error(server_path, cause))?;
    for (path, role) in [(server_path, Role::Server), (client_path, Role::Client)] {
        write_credential_file(path, role, &authority).map_err(|cause| create_error(path, cause))?;
    }
    Ok(())
}

/// The libraries default to P-384, for keys and for the key exchange. That multiplies the cost of a
/// handshake, which decides how soon clients are back after a restart: see `journal/client-cost.md`.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn create_authority() -> Result<CertifiedIssuer<'static, KeyPair>, AnyError> {
    let mut parameters = CertificateParams::default();
    // A unique name makes another cluster's certificate fail as "unknown issuer".
    let name = format!("Varve authority {}", crate::ClusterId::generate_random());
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    Ok(CertifiedIssuer::self_signed(parameters, generate_key()?)?)
}

fn write_credential_file(
    path: &Path,
    role: Role,
    authority: &CertifiedIssuer<'_, KeyPair>,
) -> Result<(), AnyError> {
    let mut parameters = CertificateParams::new([role.get_host_name().to_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, role.get_host_name());
    parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    if role == Role::Server {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    let key = generate_key()?;
    let text = parameters.signed_by(&key, authority)?.pem() + &authority.pem();
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all((text + &key.serialize_pem()).as_bytes())?;
    Ok(file.sync_all()?)
}

/// A time within the validity of every certificate, which is 1975 to 4096. Credentials do not
/// expire, so a machine whose clock is unset can still connect.
#[derive(Debug)]
struct FixedTime;

impl rustls::time_provider::TimeProvider for FixedTime {
    fn current_time(&self) -> Option<rustls::pki_types::UnixTime> {
        let year_2000 = std::time::Duration::from_secs(946_684_800);
        Some(rustls::pki_types::UnixTime::since_unix_epoch(year_2000))
    }
}

/// The TLS configurations of one credential file. Cheap to clone.
#[derive(Debug, Clone)]
pub struct TlsCredentials {
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl TlsCredentials {
    /// Reads the credential file at `path`, which must be sufficient for `role`.
    pub fn load_file(path: &Path, role: Role) -> Result<Self, CredentialError> {
        Self::parse_file(path, role).map_err(|cause| CredentialError { path: path.into(), cause })
    }

    /// Returns the configuration for outgoing connections.
    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.client_config.clone()
    }

    /// Returns the configuration for incoming connections. Nobody completes a handshake with it
    /// unless the credentials have [`Role::Server`].
    pub fn get_server_config(&self) -> Arc<ServerConfig> {
        self.server_config.clone()
    }

    fn parse_file(path: &Path, role: Role) -> Result<Self, AnyError> {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_CREDENTIAL_FILE_BYTES).read_to_end(&mut bytes)?;
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let certificates = CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
        let [certificate, authority] = <[_; 2]>::try_from(certificates)
            .map_err(|found| format!("expected 2 PEM certificates, found {}", found.len()))?;
        let key = PrivateKeyDer::from_pem_slice(text)
            .map_err(|error| format!("expected a PEM private key: {error}"))?;
        if role == Role::Server && get_certificate_role(&certificate) != Role::Server {
            return Err("it holds client credentials; server credentials are required".into());
        }

        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(create_provider());

        let mut client_config =
            ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        // Most reconnections follow a server restart, which would invalidate tickets.
        client_config.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server_config = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate], key)?;
        server_config.send_tls13_tickets = 0;
        Ok(Self { client_config: client_config.into(), server_config: server_config.into() })
    }
}

pub(crate) fn create_provider() -> CryptoProvider {
    #[allow(deprecated, reason = "deprecated only for its lack of post-quantum key exchange")]
    let mut provider = ring::default_provider();
    // The cheapest suite on processors with AES instructions.
    provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.kx_groups = vec![ring::kx_group::X25519];
    provider
}

/// Describes a TLS failure in terms of the credentials that caused it.
pub fn describe_tls_error(error: &rustls::Error) -> String {
    use rustls::AlertDescription::{BadCertificate, CertificateRequired, DecryptError, UnknownCA};
    use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
    let cause = match error {
        InvalidCertificate(_) => "the other end's credentials are not valid in this cluster",
        NoCertificatesPresented => "the other end presented no credentials",
        AlertReceived(BadCertificate | CertificateRequired | DecryptError | UnknownCA) => {
            "the other end refused our credentials"
        }
        _ => "TLS failed",
    };
    format!("{cause} ({error})")
}
