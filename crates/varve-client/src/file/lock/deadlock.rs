//! Finds cycles of processes that wait for each other's range locks.
//!
//! A waiter publishes its wait on each shard where it holds a lock. A file's owner shard can therefore
//! tell what the owners that block a request are waiting for, and the waiter follows those edges.
//! It follows only waits with smaller IDs, so exactly one member of a cycle finds it. A waiter that
//! holds no lock is in no cycle, and sends nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    Errno, InodeId, LOCK_HINT_TERM, LockClass, LockQuery, LockRequest, LockWait, LockWaitId,
    MAX_LOCK_WAIT_COUNT, MonotonicTime, QueryOutput, ShardId,
};

use crate::Client;
use crate::file::protocol::owner_shard::OwnerShard;
use crate::file::{DataService, FileLocks};

/// Most waits end sooner. The delay doubles after each search.
const FIRST_SEARCH_DELAY: Duration = Duration::from_millis(20);
/// Each search renews the published wait, so this must be well below `LOCK_HINT_TERM`.
const MAX_SEARCH_DELAY: Duration = Duration::from_secs(1);

pub(super) struct DeadlockDetector<'a> {
    service: &'a DataService,
    /// Its timeout is `LOCK_HINT_TERM`.
    client: Client,
    wait: LockWait,
    /// For each shard that may have the wait, a file through which it is addressed.
    publications: BTreeMap<ShardId, InodeId>,
    search_delay: Duration,
    next_search_time: MonotonicTime,
}

impl<'a> DeadlockDetector<'a> {
    pub(super) fn new(file: FileLocks<'a>, request: LockRequest) -> Self {
        let service = &*file.shared.service;
        let id = LockWaitId {
            start_time: service.engine.get_driver().get_wall_time(),
            holder: service.holder,
            sequence: service.allocate_sequence(),
        };
        Self {
            service,
            client: file.client.with_timeout(LOCK_HINT_TERM),
            wait: LockWait { id, inode: file.shared.inode, request },
            publications: BTreeMap::new(),
            search_delay: FIRST_SEARCH_DELAY,
            next_search_time: service.engine.get_time() + FIRST_SEARCH_DELAY,
        }
    }

    /// Searches if that is due. An unreachable shard only hides the edges that it has.
    pub(super) async fn check_for_deadlock(&mut self) -> Result<(), Errno> {
        let now = self.service.engine.get_time();
        if self.wait.request.class != LockClass::Range || now < self.next_search_time {
            return Ok(());
        }
        self.search_delay = (2 * self.search_delay).min(MAX_SEARCH_DELAY);
        self.next_search_time = now + self.search_delay;
        for file in self.service.list_files() {
            if file.lock_owners.lock().has_granted_locks(self.wait.get_owner()) {
                self.publications.insert(file.inode.get_owner_shard(), file.inode);
            }
        }
        if self.publications.is_empty() {
            return Ok(());
        }
        self.publish_query(LockQuery::BeginWait(self.wait)).await;
        // The edges are read at different times. If a second search finds the same waits, all of
        // them were blocked between the two searches.
        let cycle = self.find_cycle().await;
        if cycle.is_some() && cycle == self.find_cycle().await {
            Err(Errno::EDEADLK)
        } else {
            Ok(())
        }
    }

    /// Withdraws the wait before its owner can change other locks.
    pub(super) async fn end_wait(self) {
        self.publish_query(LockQuery::EndWait(self.wait)).await;
    }

    fn get_owner_shard(&self, inode: InodeId) -> OwnerShard<'_> {
        OwnerShard { client: &self.client, engine: &self.service.engine, inode }
    }

    async fn publish_query(&self, query: LockQuery) {
        join_all(
            self.publications.values().map(|&inode| self.get_owner_shard(inode).query_locks(query)),
        )
        .await;
    }

    /// Returns the waits of a shortest cycle through this one.
    async fn find_cycle(&self) -> Option<Vec<LockWaitId>> {
        let max_id = self.wait.id;
        let mut predecessors = BTreeMap::new();
        let mut queue = VecDeque::from([self.wait]);
        while let Some(wait) = queue.pop_front() {
            let query = LockQuery::ListBlockingWaits { wait, max_id };
            let Ok(QueryOutput::LockWaits(blockers)) =
                self.get_owner_shard(wait.inode).query_locks(query).await
            else {
                continue;
            };
            for blocker in blockers {
                if blocker.id == max_id {
                    return Some(
                        std::iter::successors(Some(wait.id), |id| predecessors.get(id).copied())
                            .collect(),
                    );
                } else if predecessors.len() < MAX_LOCK_WAIT_COUNT
                    && !predecessors.contains_key(&blocker.id)
                {
                    predecessors.insert(blocker.id, wait.id);
                    queue.push_back(blocker);
                }
            }
        }
        None
    }
}
