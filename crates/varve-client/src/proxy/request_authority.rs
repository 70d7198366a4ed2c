//! HMACs that make saved requests unforgeable for the users of a mount's socket.
//!
//! A guessed request ID could read or discard another user's result. Clients with credentials sign
//! too, so that a request can be prepared on one route and submitted on the other.

use ring::hmac::{self, HMAC_SHA256};
use varve_net::{ClusterConfig, CredentialFile, Role};
use varve_proto::Credentials;
use varve_proto::codec::encode_value;

use crate::Request;

/// A signature's length in the `u32` elements of `Credentials::groups`. It is appended to them so
/// that `Request` keeps its stored format.
const SIGNATURE_WORD_COUNT: usize = 8;
/// Precedes a signature, except in the requests of version 0.2. No group has this ID.
const SIGNATURE_MARKER: u32 = u32::MAX;

/// Returns `credentials` without a signature. It needs no key, which may have been replaced.
pub(crate) fn remove_signature(credentials: &Credentials) -> Credentials {
    let mut credentials = credentials.clone();
    let marker_index = credentials.groups.len().checked_sub(SIGNATURE_WORD_COUNT + 1);
    if let Some(index) = marker_index.filter(|&index| credentials.groups[index] == SIGNATURE_MARKER)
    {
        credentials.groups.truncate(index);
    }
    credentials
}

/// Has the same key on all nodes, so a request can be submitted through any mount.
#[derive(Debug, Clone)]
pub struct RequestAuthority(hmac::Key);

impl RequestAuthority {
    /// Reads no file if `client` has the key.
    pub fn get_or_load_key(
        client: &crate::Client,
        config: &ClusterConfig,
    ) -> std::io::Result<Self> {
        client.shared.request_authority.get().cloned().map_or_else(|| Self::load_key(config), Ok)
    }

    /// Takes the key from the client credentials.
    pub fn load_key(config: &ClusterConfig) -> std::io::Result<Self> {
        let file = CredentialFile::load_file(&config.get_credentials_path(Role::Client));
        Ok(Self(hmac::Key::new(HMAC_SHA256, &file.map_err(std::io::Error::other)?.request_key)))
    }

    pub(crate) fn sign_request(&self, mut request: Request) -> Request {
        let tag = hmac::sign(&self.0, &encode_value(&request));
        let words = tag.as_ref().as_chunks().0.iter().copied().map(u32::from_le_bytes);
        request.credentials.groups.extend([SIGNATURE_MARKER].into_iter().chain(words));
        request
    }

    /// Returns `request` without its signature, or `None` unless that is valid.
    pub fn verify_request(&self, request: &Request) -> Option<Request> {
        let mut request = request.clone();
        let groups = &mut request.credentials.groups;
        let group_count = groups.len().checked_sub(SIGNATURE_WORD_COUNT)?;
        let tag: Vec<u8> = groups.drain(group_count..).flat_map(u32::to_le_bytes).collect();
        groups.pop_if(|group| *group == SIGNATURE_MARKER);
        hmac::verify(&self.0, &encode_value(&request), &tag).is_ok().then_some(request)
    }
}
