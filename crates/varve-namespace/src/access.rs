//! Permission checks on inodes and stripes.

use varve_proto::{AccessControl, Acls, Credentials, Errno, Node};

use crate::{Inode, Namespace, ReadError, Stripe};

impl Inode {
    #[inline]
    pub fn get_acls(&self) -> &Acls {
        let fields = self.extension.as_ref().and_then(|it| it.reserved.as_ref());
        fields.map_or(Acls::EMPTY, |fields| &fields.acls)
    }

    #[inline]
    pub fn check_access(&self, caller: &Credentials, access: u16) -> Result<(), Errno> {
        self.permissions.check_access(self.get_acls().access.as_ref(), caller, access)
    }
}

impl Stripe {
    #[inline]
    pub fn get_acls(&self) -> &Acls {
        self.reserved.as_ref().map_or(Acls::EMPTY, |fields| &fields.acls)
    }

    #[inline]
    pub fn check_access(&self, caller: &Credentials, access: u16) -> Result<(), Errno> {
        self.permissions.check_access(self.get_acls().access.as_ref(), caller, access)
    }

    pub fn get_access_control(&self) -> AccessControl {
        AccessControl { permissions: self.permissions, acl: self.get_acls().access.clone() }
    }
}

impl Namespace {
    pub fn get_acls(&mut self, node: &Node) -> Result<&Acls, ReadError> {
        match node {
            Node::File(file) => Ok(self.get_inode(*file)?.get_acls()),
            Node::Directory(directory) => Ok(self.get_stripe(directory)?.get_acls()),
        }
    }

    pub fn get_access_control(&mut self, node: &Node) -> Result<AccessControl, ReadError> {
        let acl = self.get_acls(node)?.access.clone();
        Ok(AccessControl { permissions: self.get_permissions(node)?, acl })
    }
}
