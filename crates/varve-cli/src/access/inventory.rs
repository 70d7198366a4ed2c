//! The clients of a cluster, merged from the reports of its servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use varve_net::{
    AccessConnection, ClientConnection, Role, SHARED_CLIENT_NAME, ServerAddress, ServerReport,
};
use varve_proto::{CertificateIdentity, ClientHoldings, ClientId, Holdings};

use super::administrator::Administrator;

pub(super) struct ListedClient {
    pub(super) id: ClientId,
    /// The one with the latest contact. `None` if no server has seen the client since its own start.
    pub(super) connection: Option<ClientConnection>,
    /// Those of all its connections, which differ while it changes its credentials.
    pub(super) certificates: Vec<CertificateIdentity>,
    open_certificates: Vec<CertificateIdentity>,
    pub(super) is_connected: bool,
    pub(super) holdings: ClientHoldings,
}

impl ListedClient {
    fn new(id: ClientId) -> Self {
        let holdings = ClientHoldings::default();
        Self {
            id,
            connection: None,
            certificates: Vec::new(),
            open_certificates: Vec::new(),
            is_connected: false,
            holdings,
        }
    }

    fn add_connection(&mut self, connection: ClientConnection) {
        if !self.certificates.contains(&connection.certificate) {
            self.certificates.push(connection.certificate.clone());
        }
        if connection.is_open {
            self.open_certificates.push(connection.certificate.clone());
        }
        self.is_connected |= connection.is_open;
        if self.connection.as_ref().is_none_or(|known| connection.idle_time < known.idle_time) {
            self.connection = Some(connection);
        }
    }

    /// Returns the name of its own credentials, or else its host name.
    pub(super) fn get_node_name(&self) -> Option<&str> {
        let ClientConnection { client, certificate, .. } = self.connection.as_ref()?;
        let is_shared = certificate.name == SHARED_CLIENT_NAME || self.has_server_credentials();
        Some(if is_shared { &client.process.host_name } else { &certificate.name })
    }

    /// Returns `NODE:PID`, or else the ID.
    pub(super) fn get_name(&self) -> String {
        match self.get_node_name().zip(self.connection.as_ref()) {
            Some((node, connection)) => format!("{node}:{}", connection.client.process.process_id),
            None => self.id.0.to_string(),
        }
    }

    /// Judges by the open connections, or without any, by the latest one.
    pub(super) fn uses_only_credentials(&self, name: &str) -> bool {
        match self.is_connected {
            true => self.open_certificates.iter().all(|it| it.name == name),
            false => self.connection.as_ref().is_some_and(|it| it.certificate.name == name),
        }
    }

    pub(super) fn has_server_credentials(&self) -> bool {
        self.certificates.iter().any(|it| Role::from_certificate(it) == Role::Server)
    }

    pub(super) fn matches_name(&self, name: &str) -> bool {
        self.get_node_name() == Some(name)
            || self.get_name() == name
            || self.id.0.to_string() == name
    }
}

pub(super) struct Inventory {
    /// Those that are connected or hold anything, servers' own included.
    pub(super) clients: BTreeMap<ClientId, ListedClient>,
    /// Their connections and holdings have been moved to `clients`.
    pub(super) reports: Vec<(ServerAddress, ServerReport)>,
    pub(super) failures: BTreeMap<ServerAddress, String>,
}

impl Inventory {
    pub(super) async fn fetch(
        administrator: &Administrator,
        reply_timeout: Duration,
    ) -> anyhow::Result<Self> {
        let mut answers =
            administrator.ask_servers(reply_timeout, AccessConnection::fetch_report).await?;
        let mut inventory =
            Self { clients: BTreeMap::new(), reports: Vec::new(), failures: answers.failures };
        let mut holdings = Holdings::default();
        for (_, report) in &mut answers.replies {
            holdings.add_holdings(std::mem::take(&mut report.holdings));
            inventory.add_connections(std::mem::take(&mut report.connections));
        }
        inventory.reports = answers.replies;
        for (id, holdings) in holdings.0 {
            inventory.get_or_insert_client(id).holdings = holdings;
        }
        let disconnected = inventory.clients.values().filter(|client| !client.is_connected);
        let ids = BTreeSet::from_iter(disconnected.map(|client| client.id));
        if !ids.is_empty() {
            let find_connections =
                async |it: &mut AccessConnection| it.find_closed_connections(ids.clone()).await;
            for (_, connections) in
                administrator.ask_servers(reply_timeout, find_connections).await?.replies
            {
                inventory.add_connections(connections);
            }
        }
        Ok(inventory)
    }

    fn get_or_insert_client(&mut self, id: ClientId) -> &mut ListedClient {
        self.clients.entry(id).or_insert_with(|| ListedClient::new(id))
    }

    fn add_connections(&mut self, connections: Vec<ClientConnection>) {
        for connection in connections {
            self.get_or_insert_client(connection.client.id).add_connection(connection);
        }
    }

    /// Omits servers' workers and administrators' commands. An evicted worker would end its shard's repairs.
    pub(super) fn iterate_node_clients(&self) -> impl Iterator<Item = &ListedClient> {
        self.clients.values().filter(|client| !client.has_server_credentials())
    }
}

#[cfg(test)]
mod tests {
    use varve_net::{ClientDescription, ProcessDescription};
    use varve_proto::{AuthorityId, Timestamp};

    use super::*;

    fn create_connection(name: &str, idle_seconds: u64, is_open: bool) -> ClientConnection {
        let (authority, issue_time) = (AuthorityId(1), Timestamp(0));
        ClientConnection {
            client: ClientDescription {
                id: ClientId(1),
                process: ProcessDescription::describe_self(),
            },
            certificate: CertificateIdentity { authority, name: name.into(), issue_time },
            address: None,
            idle_time: Duration::from_secs(idle_seconds),
            is_open,
        }
    }

    #[test]
    fn replaced_credentials_do_not_count_as_used() {
        for is_connected in [false, true] {
            let mut client = ListedClient::new(ClientId(1));
            client.add_connection(create_connection("client", 9, false));
            client.add_connection(create_connection("node", 2, is_connected));
            assert!(client.uses_only_credentials("node"));
            assert!(!client.uses_only_credentials("client"));
        }
    }
}
