//! HMACs that make handles unforgeable, without memory in the mount.
//!
//! Inode numbers can be guessed, and a handle bypasses the search permission of its ancestors.

use ring::hmac::{self, HMAC_SHA256};
use ring::rand::SystemRandom;
use varve_client::proxy::{Proof, ProxyCall};
use varve_proto::codec::encode_value;
use varve_proto::{DirectoryHandle, Node};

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

#[cfg(test)]
mod tests {
    use varve_proto::{InodeId, Query};

    use super::*;

    #[test]
    fn expected_path_needs_proofs() {
        let root = DirectoryHandle::create_root(2);
        let authority = HandleAuthority::new(root);
        let [parent, ancestor] =
            [1, 2].map(|it| DirectoryHandle { inode: InodeId(it << 20), ..root });
        let proofs = [parent, ancestor].map(|it| authority.create_proof(&Node::Directory(it)));
        let name = varve_proto::Name::new("name").unwrap();
        let expected_path = vec![(ancestor, name.clone())];
        let call = ProxyCall::Change(varve_proto::Change::create_removal(
            parent,
            name,
            varve_proto::Preconditions::new(None, expected_path),
        ));
        assert!(authority.is_authorized(&call, &proofs));
        assert!(!authority.is_authorized(&call, &proofs[..1]));
    }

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
