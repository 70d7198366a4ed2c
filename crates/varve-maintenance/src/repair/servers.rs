//! What a repair worker knows of the data servers.

use std::collections::BTreeSet;
use std::time::Duration;

use varve_client::data_engine::DataEngine;
use varve_client::internal::{Candidate, fetch_settings, get_statuses};
use varve_proto::{
    DataServerId, DataServerStatus, DataSettings, MonotonicTime, compute_server_digest,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Up,
    Draining,
    /// It may be rebooting, or its disk is stalled.
    Down,
    /// It is down, and is draining or has been down for the rebuild delay.
    Failed,
}

#[derive(Clone)]
pub(crate) struct ServerView {
    pub(super) settings: DataSettings,
    pub(super) rebuild_delay: Duration,
    /// For each server, its status, or when it was first seen to be down.
    states: Vec<Result<DataServerStatus, MonotonicTime>>,
    time: MonotonicTime,
}

impl ServerView {
    pub(super) fn new(settings: DataSettings, rebuild_delay: Duration) -> Self {
        let (states, time) = Default::default();
        Self { settings, rebuild_delay, states, time }
    }

    /// Returns a view from the latest heartbeats alone, in which draining servers count as down.
    pub(crate) fn from_active_servers(engine: &DataEngine) -> Self {
        let get_state = |index| {
            let status = engine.get_status(DataServerId(index)).ok();
            status.filter(|it| !it.is_stalled && !it.is_draining).ok_or(MonotonicTime::default())
        };
        let states = (0..engine.get_driver().get_server_count()).map(get_state).collect();
        Self { states, ..Self::new(DataSettings::default(), Duration::MAX) }
    }

    /// Returns the successor of this view. Also gives the latest settings to servers that lack them.
    pub(super) async fn refresh_view(&self, engine: &DataEngine) -> Self {
        let statuses = get_statuses(engine).await;
        let time = engine.get_time();
        let create_state = |(index, status): (usize, Result<DataServerStatus, _>)| {
            let status = status.ok().filter(|status| !status.is_stalled);
            status.ok_or_else(|| self.states.get(index).and_then(|it| it.err()).unwrap_or(time))
        };
        let states = statuses.into_iter().enumerate().map(create_state).collect();
        let settings = fetch_settings(engine, &self.settings).await;
        let view = Self { settings, states, time, ..*self };
        // The digest must not announce settings that this worker could not read.
        let is_behind =
            view.list_statuses().any(|it| it.1.settings_version > view.settings.get_version());
        if is_behind { self.clone() } else { view }
    }

    /// Returns the servers that are up or draining.
    pub(super) fn list_statuses(&self) -> impl Iterator<Item = Candidate> {
        let states = (0..).map(DataServerId).zip(&self.states);
        states.filter_map(|(server, state)| Some((server, state.ok()?)))
    }

    pub(super) fn get_status(&self, server: DataServerId) -> Option<&DataServerStatus> {
        self.states.get(server.to_index())?.as_ref().ok()
    }

    pub(super) fn get_downtime(&self, server: DataServerId) -> Duration {
        let start = self.states.get(server.to_index()).and_then(|state| state.err());
        self.time - start.unwrap_or(self.time)
    }

    pub(super) fn get_condition(&self, server: DataServerId) -> Condition {
        let is_draining = self.settings.is_draining(server);
        match self.get_status(server) {
            Some(_) if is_draining => Condition::Draining,
            Some(_) => Condition::Up,
            None if is_draining || self.get_downtime(server) >= self.rebuild_delay => {
                Condition::Failed
            }
            None => Condition::Down,
        }
    }

    /// Counts the failure domains of `servers`. One that is down counts as a domain of its own.
    pub(super) fn count_domains(&self, servers: impl Iterator<Item = DataServerId>) -> usize {
        let get_domain =
            |it| self.get_status(it).and_then(|status| status.failure_domain).ok_or(it);
        BTreeSet::from_iter(servers.map(get_domain)).len()
    }

    pub(super) fn list_up_servers(&self) -> impl Iterator<Item = Candidate> {
        self.list_statuses().filter(|(server, _)| self.get_condition(*server) == Condition::Up)
    }

    /// Returns the servers that may take a new copy.
    pub(super) fn list_targets(&self) -> impl Iterator<Item = Candidate> {
        self.list_up_servers().filter(|(_, status)| !status.is_full())
    }

    /// Returns whether a server has over twice the free space that it had in the view `earlier`.
    pub(super) fn has_gained_space_since(&self, earlier: &Self) -> bool {
        self.list_targets().any(|(server, status)| {
            let earlier_status = earlier.get_status(server);
            earlier_status.is_some_and(|it| it.is_full() || status.free_bytes / 2 > it.free_bytes)
        })
    }

    /// Returns whether a stripe of `copy_count` copies on `servers` has two in one failure domain,
    /// although another domain is up. That one may be full.
    pub(crate) fn lacks_domain(
        &self,
        servers: impl Iterator<Item = DataServerId> + Clone,
        copy_count: u8,
    ) -> bool {
        let count = self.count_domains(servers.clone());
        let up_servers = self.list_up_servers().map(|(server, _)| server);
        count < servers.clone().count().min(copy_count.into())
            && count < self.count_domains(servers.chain(up_servers))
    }

    pub(super) fn list_servers(&self) -> impl Iterator<Item = DataServerId> {
        (0..self.states.len() as u16).map(DataServerId)
    }

    pub(super) fn list_down_servers(&self) -> Vec<DataServerId> {
        self.list_servers().filter(|server| self.get_status(*server).is_none()).collect()
    }

    pub(super) fn list_conditions(&self) -> impl Iterator<Item = Condition> {
        self.list_servers().map(|server| self.get_condition(server))
    }

    pub(super) fn is_removed(&self, server: DataServerId) -> bool {
        self.settings.is_removed(server)
    }

    /// Returns whether every server that is expected to run does.
    pub(super) fn are_all_connected(&self) -> bool {
        self.list_servers().all(|it| self.get_status(it).is_some() || self.is_removed(it))
    }

    pub(super) fn compute_digest(&self) -> u32 {
        compute_server_digest(self.states.iter().flatten())
    }

    /// Returns whether files may need other work than in the view `earlier`.
    pub(super) fn has_changed_since(&self, earlier: &Self) -> bool {
        self.compute_digest() != earlier.compute_digest()
            || self.list_conditions().ne(earlier.list_conditions())
    }
}
