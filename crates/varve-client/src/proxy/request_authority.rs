//! HMACs that make saved requests unforgeable for the users of a mount's socket.
//!
//! A guessed request ID could read or discard another user's result. Clients with credentials sign
//! too, so that a request can be prepared on one route and submitted on the other.

use ring::hmac::{self, HMAC_SHA256};
use varve_net::{ClusterConfig, Role};
use varve_proto::codec::encode_value;

use crate::Request;

/// A signature's length in the `u32` elements of `Credentials::groups`. It is appended to them so
/// that `Request` keeps its stored format.
const SIGNATURE_WORD_COUNT: usize = 8;

/// Has the same key on all nodes, so a request can be submitted through any mount.
#[derive(Debug, Clone)]
pub struct RequestAuthority(hmac::Key);

impl RequestAuthority {
    /// Takes the client credentials as the key.
    pub fn load_key(config: &ClusterConfig) -> std::io::Result<Self> {
        let secret = std::fs::read(config.get_credentials_path(Role::Client))?;
        Ok(Self(hmac::Key::new(HMAC_SHA256, &secret)))
    }

    pub(crate) fn sign_request(&self, mut request: Request) -> Request {
        let tag = hmac::sign(&self.0, &encode_value(&request));
        let words = tag.as_ref().as_chunks().0.iter().copied().map(u32::from_le_bytes);
        request.credentials.groups.extend(words);
        request
    }

    /// Returns `request` without its signature, or `None` unless that is valid.
    pub fn verify_request(&self, request: &Request) -> Option<Request> {
        let mut request = request.clone();
        let groups = &mut request.credentials.groups;
        let group_count = groups.len().checked_sub(SIGNATURE_WORD_COUNT)?;
        let tag: Vec<u8> = groups.drain(group_count..).flat_map(u32::to_le_bytes).collect();
        hmac::verify(&self.0, &encode_value(&request), &tag).is_ok().then_some(request)
    }
}
