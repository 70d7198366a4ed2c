//! The table of a server's open connections. Requests do not touch it: the kernel knows when each
//! connection last received data.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use slab::Slab;
use varve_proto::{AccessList, CertificateIdentity, ClientId, VersionRange, WIRE_VERSIONS};

use super::AccessControl;
use crate::{ClientDescription, HandshakeError, read_tcp_info};

/// A dead client holds its locks for a while, and only these entries still have its name.
const MAX_CLOSED_COUNT: usize = 1 << 14;
/// Bound on each text of a [`ProcessDescription`].
const MAX_TEXT_BYTES: usize = 255;

/// What a process states about itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessDescription {
    pub host_name: String,
    pub process_id: u32,
    pub release: String,
    pub wire_versions: VersionRange,
}

impl ProcessDescription {
    pub fn describe_self() -> Self {
        Self {
            host_name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            process_id: std::process::id(),
            release: env!("CARGO_PKG_VERSION").into(),
            wire_versions: WIRE_VERSIONS,
        }
    }
}

/// One connection of a client to one server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConnection {
    pub client: ClientDescription,
    pub certificate: CertificateIdentity,
    pub address: Option<IpAddr>,
    /// Since the server last received data on it.
    pub idle_time: Duration,
    pub is_open: bool,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) socket: RawFd,
    pub(super) certificate: CertificateIdentity,
    pub(super) client: Option<ClientDescription>,
    pub(super) address: Option<IpAddr>,
    /// The wire version of a connection between metadata servers, which carries log records.
    pub(super) peer_version: Option<u32>,
}

impl Entry {
    fn check_access(&self, list: &AccessList) -> Result<(), HandshakeError> {
        if self.client.as_ref().is_some_and(|it| list.evicted_clients.contains_key(&it.id)) {
            Err(HandshakeError::Evicted)
        } else if list.is_revoked(&self.certificate) {
            Err(HandshakeError::Revoked)
        } else if let Some(version) = self.peer_version.filter(|it| *it < list.finalized_version) {
            let server = VersionRange { min: list.finalized_version, ..WIRE_VERSIONS };
            Err(HandshakeError::WireVersion {
                server,
                connector: VersionRange::from_version(version),
            })
        } else {
            Ok(())
        }
    }

    fn describe_client(&self, is_open: bool) -> Option<ClientConnection> {
        Some(ClientConnection {
            client: self.client.clone()?,
            certificate: self.certificate.clone(),
            address: self.address,
            idle_time: Duration::from_millis(read_tcp_info(self.socket).tcpi_last_data_recv.into()),
            is_open,
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct ConnectionTable {
    open: Slab<Entry>,
    /// Oldest first, each with the time of its end.
    closed: VecDeque<(ClientConnection, Instant)>,
}

impl ConnectionTable {
    pub(super) fn close_excluded(&self, list: &AccessList) {
        for (_, entry) in self.open.iter().filter(|(_, entry)| entry.check_access(list).is_err()) {
            // SAFETY: a `Registration` removes its entry before the socket is closed.
            let socket = unsafe { BorrowedFd::borrow_raw(entry.socket) };
            // This fails only if the connection has ended.
            let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
        }
    }

    pub(super) fn list_open(&self, list: &AccessList) -> Vec<ClientConnection> {
        let entries = self.open.iter().filter(|(_, entry)| entry.check_access(list).is_ok());
        entries.filter_map(|(_, entry)| entry.describe_client(true)).collect()
    }

    pub(super) fn list_closed(
        &self,
        is_selected: impl Fn(ClientId) -> bool,
    ) -> Vec<ClientConnection> {
        let closed = self.closed.iter().filter(|(it, _)| is_selected(it.client.id));
        let describe = |(connection, end_time): &(ClientConnection, Instant)| ClientConnection {
            idle_time: connection.idle_time + end_time.elapsed(),
            ..connection.clone()
        };
        closed.map(describe).collect()
    }
}

/// Keeps a connection in its server's table. It must be dropped before the socket is closed.
#[derive(Debug)]
pub struct Registration {
    access: Arc<AccessControl>,
    key: usize,
}

impl Registration {
    pub(super) fn new(access: &Arc<AccessControl>, entry: Entry) -> Result<Self, HandshakeError> {
        let is_too_long =
            |it: &ProcessDescription| it.host_name.len().max(it.release.len()) > MAX_TEXT_BYTES;
        if entry.client.as_ref().is_some_and(|client| is_too_long(&client.process)) {
            return Err(HandshakeError::Malformed);
        }
        // With the lock, either this sees a new list or `close_excluded` sees the entry.
        let mut table = access.connections.lock();
        entry.check_access(&access.get_list())?;
        Ok(Self { access: access.clone(), key: table.open.insert(entry) })
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.access.connections.lock();
        if let Some(connection) = table.open.remove(self.key).describe_client(false) {
            if table.closed.len() == MAX_CLOSED_COUNT {
                table.closed.pop_front();
            }
            table.closed.push_back((connection, Instant::now()));
        }
    }
}
