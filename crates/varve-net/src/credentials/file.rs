//! The format of a credential file.
//!
//! It is PEM: the holder's certificates, newest first; those of the authorities that it trusts; the
//! request key; and the keys of the holder's certificates. Only a server has several, during a rotation.
//! The first server credentials of a cluster also state its initial format.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

use pem::Pem;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{AuthorityId, CertificateIdentity};

use super::authority::{read_authority_id, read_identity};
use super::{AnyError, CredentialError};
use crate::file_io::replace_file;

const MAX_FILE_BYTES: u64 = 64 << 10;
const REQUEST_KEY_LABEL: &str = "VARVE REQUEST KEY";
const INITIAL_VERSION_LABEL: &str = "VARVE INITIAL FORMAT";

#[derive(Debug, PartialEq, Eq)]
pub(super) struct KeyedCertificate {
    pub(super) identity: CertificateIdentity,
    pub(super) certificate: CertificateDer<'static>,
    pub(super) key: PrivateKeyDer<'static>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct CredentialFile {
    /// Never empty.
    pub(super) certificates: Vec<KeyedCertificate>,
    pub(super) authorities: BTreeMap<AuthorityId, CertificateDer<'static>>,
    /// Signs saved requests. All clients of a cluster have the same, also after a rotation.
    pub request_key: Vec<u8>,
    /// The active version with which the cluster was created, or 0. The cluster file cannot hold it,
    /// because nodes of the previous release would refuse the key.
    pub initial_version: u32,
}

pub(super) fn read_text(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(super) fn remove_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

/// Replaces the file at `path`, which keeps its owner and mode. Only its owner can read a new one.
pub(super) fn save_blocks(path: &Path, blocks: &[Pem]) -> Result<(), CredentialError> {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let text = String::from_iter(blocks.iter().map(|block| pem::encode_config(block, config)));
    CredentialError::add_path(path, || Ok(replace_file(path, text.as_bytes(), 0o600)?))
}

impl CredentialFile {
    pub fn load_file(path: &Path) -> Result<Self, CredentialError> {
        CredentialError::add_path(path, || Self::parse_bytes(&read_text(path)?))
    }

    fn parse_bytes(bytes: &[u8]) -> Result<Self, AnyError> {
        let text = remove_byte_order_mark(bytes);
        let mut certificates =
            CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
        let keys = PrivateKeyDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
        let (found_count, min_count) = (certificates.len(), keys.len().max(1) + 1);
        if found_count < min_count {
            return Err(
                format!("expected {min_count} PEM certificates, found {found_count}").into()
            );
        } else if keys.is_empty() {
            return Err("expected a PEM private key".into());
        }
        let authorities = certificates.split_off(keys.len()).into_iter();
        let authorities = authorities.map(|it| Ok((read_authority_id(&it)?, it)));
        let certificates = certificates.into_iter().zip(keys).map(|(certificate, key)| {
            Ok(KeyedCertificate { identity: read_identity(&certificate)?, certificate, key })
        });
        let blocks = pem::parse_many(text)?;
        let find_block = |label| blocks.iter().find(|it| it.tag() == label).map(Pem::contents);
        // In format 4, the key is the whole file. HMAC replaces such a long key with this hash.
        let request_key = match find_block(REQUEST_KEY_LABEL) {
            Some(key) => key.to_vec(),
            None => ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().to_vec(),
        };
        Ok(Self {
            certificates: certificates.collect::<Result<_, AnyError>>()?,
            authorities: authorities.collect::<Result<_, AnyError>>()?,
            request_key,
            initial_version: find_block(INITIAL_VERSION_LABEL).map_or(Ok(0), decode_value)?,
        })
    }

    /// Replaces the file at `path`, which keeps its owner and mode.
    pub fn save_file(&self, path: &Path) -> Result<(), CredentialError> {
        let certificates = self.certificates.iter().map(|it| &it.certificate);
        let certificates = certificates.chain(self.authorities.values());
        let mut blocks = Vec::from_iter(certificates.map(|it| Pem::new("CERTIFICATE", &it[..])));
        blocks.push(Pem::new(REQUEST_KEY_LABEL, &self.request_key[..]));
        if let version @ 1.. = self.initial_version {
            blocks.push(Pem::new(INITIAL_VERSION_LABEL, encode_value(&version)));
        }
        blocks.extend(
            self.certificates.iter().map(|it| Pem::new("PRIVATE KEY", it.key.secret_der())),
        );
        save_blocks(path, &blocks)
    }

    /// Returns that of the newest certificate.
    pub fn get_identity(&self) -> &CertificateIdentity {
        &self.certificates[0].identity
    }

    pub fn list_authorities(&self) -> impl Iterator<Item = AuthorityId> {
        self.authorities.keys().copied()
    }

    pub(super) fn has_same_cluster(&self, other: &Self) -> bool {
        self.request_key == other.request_key
            || self.authorities.keys().any(|it| other.authorities.contains_key(it))
    }

    /// Adds the certificates of `previous`, for peers and clients that trust only their authorities.
    pub fn append_certificates(&mut self, previous: Self) {
        self.certificates.extend(previous.certificates);
    }

    /// Removes all authorities but that of the newest certificate, and their certificates.
    pub fn remove_previous_authorities(&mut self) {
        let authority = self.get_identity().authority;
        self.certificates.truncate(1);
        self.authorities.retain(|id, _| *id == authority);
    }
}
