//! Reads every client's cache at the instant at which a change to a directory is acknowledged.
//!
//! A stale entry is usable for less than one lease term, and random lookups rarely hit it. Each hit
//! here goes into the history as a lookup, so the linearizability checker judges it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use varve_check::history::{Outcome, Recorder};
use varve_check::workload::Namespace;
use varve_client::{Client, Request};
use varve_proto::{Change, Credentials, DirectoryHandle, Errno, Name, Node, Query, QueryOutput};

use crate::cluster::Cluster;

type Entry = (DirectoryHandle, Name);

#[derive(Default)]
pub(crate) struct CacheAudit {
    /// The entries that some client may have cached.
    found_entries: RefCell<BTreeSet<Entry>>,
    /// Those of them that a change has affected since the last read of the caches.
    changed_entries: RefCell<Vec<Entry>>,
}

impl CacheAudit {
    /// Call before `change` is sent, because its grant may be cached before its caller resumes.
    fn add_new_entry(&self, change: &Change) {
        if let Change::Mkdir { parent, name, .. } = change {
            self.found_entries.borrow_mut().insert((*parent, name.clone()));
        }
    }

    fn observe_change(&self, change: &Change, outcome: Outcome) -> Outcome {
        let is_affected = |(directory, entry_name): &&Entry| match change {
            Change::Rename { target_parent, target_name, .. }
                if (target_parent, target_name) == (directory, entry_name) =>
            {
                true
            }
            // The reply may have carried a grant that a revocation had overtaken.
            Change::Mkdir { parent, name, .. } => (parent, name) == (directory, entry_name),
            Change::SetAttributes { node, .. } => *node == Node::Directory(*directory),
            _ => change.get_released_entry() == Some((directory, entry_name)),
        };
        if let Outcome::Replied(Ok(_)) = outcome {
            let found_entries = self.found_entries.borrow();
            self.changed_entries
                .borrow_mut()
                .extend(found_entries.iter().filter(is_affected).cloned());
        }
        outcome
    }

    /// Call after each event. A paused client counts too: it could resume at this instant.
    pub(crate) fn read_caches(&self, cluster: &Cluster, recorder: &Recorder) {
        for (parent, name) in self.changed_entries.take() {
            for machine in &cluster.clients {
                machine.update_clock(&cluster.environment);
                let Some((directory, permissions)) =
                    machine.get_client().find_cached_directory(parent, &name)
                else {
                    continue;
                };
                let lookup = Query::Lookup {
                    parent,
                    name: name.clone(),
                    requests_lease: true,
                    stats_file: false,
                };
                let entry = QueryOutput::Entry { node: Node::Directory(directory), lease: None };
                let get_permissions = Query::GetPermissions { node: Node::Directory(parent) };
                for (query, output) in
                    [(lookup, entry), (get_permissions, QueryOutput::Permissions(permissions))]
                {
                    recorder.finish_query(
                        recorder.start_query(),
                        &Credentials::default(),
                        query,
                        Ok(output),
                    );
                }
            }
        }
    }
}

/// A client whose calls a [`CacheAudit`] observes.
pub(crate) struct AuditedClient {
    pub(crate) client: Client,
    pub(crate) audit: Rc<CacheAudit>,
}

impl Namespace for AuditedClient {
    type Request = Request;

    async fn run_change(&self, caller: &Credentials, change: &Change) -> Outcome {
        self.audit.add_new_entry(change);
        self.audit.observe_change(change, self.client.run_change(caller, change).await)
    }

    async fn prepare_request(&self, caller: &Credentials, change: &Change) -> Option<Request> {
        Namespace::prepare_request(&self.client, caller, change).await
    }

    async fn submit_request(&self, request: &Request) -> Outcome {
        self.audit.add_new_entry(&request.change);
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
        if let Query::Lookup { parent, name, .. } = query {
            self.audit.found_entries.borrow_mut().insert((*parent, name.clone()));
        }
        self.client.run_query(caller, query).await
    }
}
