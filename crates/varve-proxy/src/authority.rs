//! HMACs that make handles and saved requests unforgeable, without memory in the mount.
//!
//! Inode numbers can be guessed, and a handle bypasses the search permission of its ancestors. A
//! guessed request ID could read or discard another user's result.

use ring::hmac::{self, HMAC_SHA256};
use ring::rand::SystemRandom;
use varve_client::Request;
use varve_client::proxy::{Proof, ProxyCall};
use varve_proto::codec::encode_value;
use varve_proto::{DirectoryHandle, Errno, Node};

/// A signature's length in the `u32` elements of `Credentials::groups`. It is appended to them so
/// that `Request` keeps its stored format.
const SIGNATURE_WORD_COUNT: usize = 8;

/// Has a key per connection. A wrong proof ends the connection, so each key allows one guess.
pub(crate) struct HandleAuthority {
    key: hmac::Key,
    /// The one handle that needs no proof.
    root: Node,
}

impl HandleAuthority {
    pub(crate) fn new(root: DirectoryHandle) -> Self {
        let key = hmac::Key::generate(HMAC_SHA256, &SystemRandom::new()).expect("getrandom works");
        Self { key, root: Node::Directory(root) }
    }

    /// Returns whether users may make `call`, and this connection has received its handles.
    pub(crate) fn is_authorized(&self, call: &ProxyCall, proofs: &[Proof]) -> bool {
        let is_proven = |(node, proof): (&Node, &Proof)| {
            *node == self.root || self.create_proof(node) == *proof
        };
        call.list_nodes().is_some_and(|nodes| {
            nodes.len() == proofs.len() && nodes.iter().zip(proofs).all(is_proven)
        })
    }

    pub(crate) fn create_proof(&self, node: &Node) -> Proof {
        let tag = hmac::sign(&self.key, &encode_value(node));
        *tag.as_ref().first_chunk().expect("a tag has 32 bytes")
    }
}

/// Has the same key on all nodes, so a request can be submitted through any mount.
pub(crate) struct RequestAuthority(hmac::Key);

impl RequestAuthority {
    pub(crate) fn new(cluster_secret: &[u8]) -> Self {
        Self(hmac::Key::new(HMAC_SHA256, cluster_secret))
    }

    pub(crate) fn sign_request(&self, mut request: Request) -> Request {
        let tag = hmac::sign(&self.0, &encode_value(&request));
        let words = tag.as_ref().as_chunks().0.iter().copied().map(u32::from_le_bytes);
        request.credentials.groups.extend(words);
        request
    }

    /// Returns `request` without its signature. Fails with `EPERM` unless the user `uid` prepared it.
    pub(crate) fn verify_request(&self, mut request: Request, uid: u32) -> Result<Request, Errno> {
        let groups = &mut request.credentials.groups;
        let group_count = groups.len().checked_sub(SIGNATURE_WORD_COUNT).ok_or(Errno::EPERM)?;
        let tag: Vec<u8> = groups.drain(group_count..).flat_map(u32::to_le_bytes).collect();
        hmac::verify(&self.0, &encode_value(&request), &tag).map_err(|_| Errno::EPERM)?;
        if request.credentials.uid == uid { Ok(request) } else { Err(Errno::EPERM) }
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{InodeId, Query};

    use super::*;

    #[test]
    fn proof_is_valid_for_one_handle_on_one_connection() {
        let root = DirectoryHandle::create_root(2);
        let [authority, other_authority] = [root; 2].map(HandleAuthority::new);
        let directory = DirectoryHandle { inode: InodeId(1 << 20), ..root };
        let proof = authority.create_proof(&Node::Directory(directory));
        let create_call = |directory| ProxyCall::Query(Query::OpenListing { directory });
        assert!(authority.is_authorized(&create_call(directory), &[proof]));
        assert!(authority.is_authorized(&create_call(root), &[Proof::default()]));
        assert!(!authority.is_authorized(&create_call(directory), &[]));
        assert!(!other_authority.is_authorized(&create_call(directory), &[proof]));
        for altered in
            [DirectoryHandle { initial_rank: 0, ..directory }, DirectoryHandle::create_root(1)]
        {
            assert!(!authority.is_authorized(&create_call(altered), &[proof]));
        }
        let query = Query::LocateDirectory { inode: directory.inode };
        assert!(!authority.is_authorized(&ProxyCall::Query(query), &[]));
    }
}
