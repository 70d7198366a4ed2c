//! Reads every client's cache at the instant at which a change is acknowledged.
//!
//! A stale lease is usable for less than one term, and random reads rarely hit it. Each hit here
//! goes into the history as a query, so the linearizability checker judges it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use varve_check::history::{Outcome, Recorder};
use varve_check::workload::Namespace;
use varve_client::{Client, Request};
use varve_proto::{
    ACCESS_ACL_XATTR, Change, ChangeOutput, Credentials, DEFAULT_ACL_XATTR, DirectoryHandle, Errno,
    LinkSource, Name, Node, Query, QueryOutput, is_acl_xattr,
};
use varve_txn::coverage::record_mark;

use crate::cluster::Cluster;

type Entry = (DirectoryHandle, Name);

/// The queries of the previous change are repeated, because a delayed grant or renewal may have
/// made a stale lease usable since.
#[derive(Default)]
struct AuditState {
    /// What each entry named according to the acknowledged changes. It only selects the queries.
    nodes: BTreeMap<Entry, Node>,
    due_queries: Vec<Query>,
    previous_queries: Vec<Query>,
}

#[derive(Default)]
pub(crate) struct CacheAudit(RefCell<AuditState>);

impl CacheAudit {
    /// Selects the queries whose result `change` may have changed.
    fn observe_change(&self, change: &Change, outcome: Outcome) -> Outcome {
        let Outcome::Replied(Ok(output)) = outcome else { return outcome };
        let state = &mut *self.0.borrow_mut();
        let entries: Vec<Entry> =
            change.list_entries().map(|(parent, name)| (*parent, name.clone())).collect();
        let operand = match (change, output) {
            (_, ChangeOutput::Created { node, .. }) => Some(node),
            (Change::Link { source: LinkSource::File(file), .. }, _) => Some(Node::File(*file)),
            (
                Change::SetAttributes { node, .. }
                | Change::ChangeXattr { node, .. }
                | Change::UpdateInode { node, .. },
                _,
            ) => Some(*node),
            _ => entries.first().and_then(|entry| state.nodes.get(entry)).copied(),
        };
        let mut nodes = BTreeSet::from_iter(operand);
        for entry @ (parent, name) in &entries {
            nodes.extend(state.nodes.get(entry));
            nodes.insert(Node::Directory(*parent));
            state.due_queries.push(Query::Lookup {
                parent: *parent,
                name: name.clone(),
                requests_lease: true,
                stats_file: false,
            });
        }
        state.nodes.extend(entries.last().cloned().zip(operand));
        for node in nodes {
            state.due_queries.extend([Query::GetAttributes { node }, Query::ListXattrs { node }]);
            if change.get_xattr_change().is_some_and(|(name, _)| is_acl_xattr(name)) {
                let names = [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR];
                state
                    .due_queries
                    .extend(names.map(|name| Query::GetXattr { node, name: name.into() }));
            }
            if let Node::Directory(directory) = node {
                let queries = [Query::GetPermissions { node }, Query::OpenListing { directory }];
                state.due_queries.extend(queries);
            }
        }
        outcome
    }

    /// Call after each event. A paused client counts too: it could resume at this instant.
    pub(crate) fn read_caches(&self, cluster: &Cluster, recorder: &Recorder) {
        let state = &mut *self.0.borrow_mut();
        if state.due_queries.is_empty() {
            return;
        }
        state.previous_queries.retain(|query| !state.due_queries.contains(query));
        for query in state.due_queries.iter().chain(&state.previous_queries) {
            let mut results = Vec::new();
            for machine in &cluster.clients {
                machine.update_clock(&cluster.environment);
                results.extend(machine.get_client().query_cache(query));
            }
            results.dedup();
            for result in results {
                record_mark("cached_result_audited");
                let caller = Credentials::default();
                recorder.finish_query(recorder.start_query(), &caller, query.clone(), result);
            }
        }
        state.previous_queries = std::mem::take(&mut state.due_queries);
    }
}

/// A client whose changes a [`CacheAudit`] observes.
pub(crate) struct AuditedClient {
    pub(crate) client: Client,
    pub(crate) audit: Rc<CacheAudit>,
}

impl Namespace for AuditedClient {
    type Request = Request;

    async fn run_change(&self, caller: &Credentials, change: &Change) -> Outcome {
        self.audit.observe_change(change, self.client.run_change(caller, change).await)
    }

    async fn prepare_request(&self, caller: &Credentials, change: &Change) -> Option<Request> {
        Namespace::prepare_request(&self.client, caller, change).await
    }

    async fn submit_request(&self, request: &Request) -> Outcome {
        self.audit
            .observe_change(&request.change, Namespace::submit_request(&self.client, request).await)
    }

    async fn acknowledge_request(&self, request: &Request) {
        Namespace::acknowledge_request(&self.client, request).await;
    }

    async fn run_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<Result<QueryOutput, Errno>> {
        self.client.run_query(caller, query).await
    }
}
