//! A certificate authority, and what its certificates state.
//!
//! A certificate has its holder's name in a DNS name, and its issue time as its serial number.

use std::path::{Path, PathBuf};

use pem::Pem;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName, PrivateKeyDer, PrivatePkcs8KeyDer};
use varve_proto::{AccessList, AuthorityId, CertificateIdentity, DISK_VERSION, Timestamp};

use super::file::{KeyedCertificate, read_text, remove_byte_order_mark, save_blocks};
use super::{AnyError, CredentialError, CredentialFile, SERVER_NAME, SHARED_CLIENT_NAME};

const FILE_NAME: &str = "authority.pem";
const SHARED_NAME_SUFFIX: &str = ".varve.invalid";
const NODE_NAME_SUFFIX: &str = ".node.varve.invalid";
const MAX_NODE_NAME_BYTES: usize = 128;
const REQUEST_KEY_BYTES: usize = 32;

pub(super) fn to_dns_name(name: &str) -> String {
    let is_shared = [SERVER_NAME, SHARED_CLIENT_NAME].contains(&name);
    format!("{name}{}", if is_shared { SHARED_NAME_SUFFIX } else { NODE_NAME_SUFFIX })
}

/// Returns `name` if a client's certificate can have it.
pub fn check_node_name(name: &str) -> Result<String, String> {
    if name == SERVER_NAME {
        Err("the servers share their credentials: replace them with `varve credentials rotate`"
            .into())
    } else if name.len() > MAX_NODE_NAME_BYTES || DnsName::try_from(to_dns_name(name)).is_err() {
        Err(format!("expected a host name of at most {MAX_NODE_NAME_BYTES} bytes"))
    } else {
        Ok(name.into())
    }
}

pub(super) fn read_identity(
    certificate: &CertificateDer<'_>,
) -> Result<CertificateIdentity, AnyError> {
    let certificate = webpki::EndEntityCert::try_from(certificate)?;
    let dns_name = certificate.valid_dns_names().next().unwrap_or_default();
    let name =
        [NODE_NAME_SUFFIX, SHARED_NAME_SUFFIX].iter().find_map(|it| dns_name.strip_suffix(it));
    let name = name.filter(|name| to_dns_name(name) == dns_name);
    // Those of format 4 are hashes of 20 bytes.
    let serial = Some(certificate.serial()).filter(|serial| serial.len() <= size_of::<i64>());
    let issue_time =
        serial.into_iter().flatten().fold(0, |time, &byte| time << 8 | i64::from(byte));
    Ok(CertificateIdentity {
        authority: AuthorityId::from_name(certificate.issuer()),
        name: name.ok_or("the first certificate is not that of a Varve server or node")?.into(),
        issue_time: Timestamp(issue_time),
    })
}

pub(super) fn read_authority_id(certificate: &CertificateDer<'_>) -> Result<AuthorityId, AnyError> {
    Ok(AuthorityId::from_name(&webpki::anchor_from_trusted_cert(certificate)?.subject))
}

/// Writes the two credential files of a new cluster, and its authority beside `server_path`, with
/// mode 0600. Fails if any of them exists.
pub fn generate_credentials(server_path: &Path, client_path: &Path) -> Result<(), CredentialError> {
    let authority_path = Authority::get_path(server_path);
    if let Some(path) = [server_path, client_path, &authority_path].iter().find(|it| it.exists()) {
        return Err(CredentialError { path: path.into(), cause: "it already exists".into() });
    }
    let authority = CredentialError::add_path(&authority_path, Authority::generate)?;
    let mut request_key = vec![0; REQUEST_KEY_BYTES];
    let random = super::create_provider().secure_random;
    random.fill(&mut request_key).expect("the kernel provides random bytes");
    let files = [(server_path, SERVER_NAME, DISK_VERSION), (client_path, SHARED_CLIENT_NAME, 0)];
    for (path, name, initial_version) in files {
        let issue_file = || authority.issue_file(name, Timestamp(1), None, &request_key);
        let file = CredentialError::add_path(path, issue_file)?;
        CredentialFile { initial_version, ..file }.save_file(path)?;
    }
    authority.save_file(&authority_path)
}

/// The libraries default to P-384, for keys and for the key exchange. That multiplies the cost of a
/// handshake, which decides how soon clients are back after a restart: see `journal/client-cost.md`.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Its file holds only its key, from which its name and its certificate follow.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    pub id: AuthorityId,
}

impl Authority {
    /// Returns the path of the authority's file, given that of the server credentials.
    pub fn get_path(server_path: &Path) -> PathBuf {
        server_path.with_file_name(FILE_NAME)
    }

    pub fn generate() -> Result<Self, AnyError> {
        Self::from_key(generate_key()?)
    }

    fn from_key(key: KeyPair) -> Result<Self, AnyError> {
        let mut parameters = CertificateParams::default();
        // A unique name makes another cluster's certificate fail as "unknown issuer".
        let digest = ring::digest::digest(&ring::digest::SHA256, key.public_key_raw());
        let prefix = digest.as_ref().first_chunk().expect("a digest has 32 bytes");
        let name = format!("Varve authority {:032x}", u128::from_be_bytes(*prefix));
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let issuer = CertifiedIssuer::self_signed(parameters, key)?;
        Ok(Self { id: read_authority_id(issuer.der())?, issuer })
    }

    pub fn load_file(path: &Path) -> Result<Self, CredentialError> {
        CredentialError::add_path(path, || {
            let key = PrivateKeyDer::from_pem_slice(remove_byte_order_mark(&read_text(path)?));
            let key = key.map_err(|error| format!("expected a PEM private key: {error}"))?;
            Self::from_key(KeyPair::try_from(&key)?)
        })
    }

    pub fn save_file(&self, path: &Path) -> Result<(), CredentialError> {
        save_blocks(path, &[Pem::new("PRIVATE KEY", self.issuer.key().serialize_der())])
    }

    /// Returns the addition that makes servers trust this authority.
    pub fn create_addition(&self) -> AccessList {
        let certificate = self.issuer.der().to_vec().into();
        AccessList { authorities: [(self.id, certificate)].into(), ..AccessList::default() }
    }

    /// Returns new credentials for `name`. They trust this authority, and those of `trusted_file`.
    pub fn issue_file(
        &self,
        name: &str,
        issue_time: Timestamp,
        trusted_file: Option<&CredentialFile>,
        request_key: &[u8],
    ) -> Result<CredentialFile, AnyError> {
        let mut parameters = CertificateParams::new([to_dns_name(name)])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.serial_number = Some(u64::try_from(issue_time.0)?.into());
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if name == SERVER_NAME {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?.der().clone();
        let (identity, key) = (read_identity(&certificate)?, PrivatePkcs8KeyDer::from(key).into());
        let mut authorities = trusted_file.map(|file| file.authorities.clone()).unwrap_or_default();
        authorities.entry(self.id).or_insert_with(|| self.issuer.der().clone());
        Ok(CredentialFile {
            certificates: vec![KeyedCertificate { identity, certificate, key }],
            authorities,
            request_key: request_key.into(),
            initial_version: 0,
        })
    }
}
