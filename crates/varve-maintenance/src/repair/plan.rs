//! Decides which copies of a file to add and remove.
//!
//! If too few servers are up, a draining or removed server that still runs takes the missing copy,
//! until another server returns. Without one, a file gets fewer copies and is repaired later. If too
//! few have space, writes give `ENOSPC`. If one copy runs out of space during a write, usually because
//! another program has taken its grant, it becomes the primary, and the write is reverted on the others
//! before it gives `ENOSPC`. A buffered write that has returned waits for space instead. No copy that
//! is in sync is removed for a lack of space. If writers have died and left two full copies each with a
//! block that the other lacks, reads of that 1 MiB unit give `ENOSPC` until one has space.

use std::time::Duration;

use fastrand::Rng;
use varve_client::internal::{Candidate, rank_servers};
use varve_proto::{CopyChange, CopyId, DataCopy, DataServerId, DataServerStatus, DataState};

use super::servers::{Condition, ServerView};

/// A stripe waits for the server of its removed copy for as long as a full copy would take at this
/// rate. A small file thus regains its copy at once, and a reboot moves no large one.
const ASSUMED_BYTES_PER_SECOND: f64 = (8 << 20) as f64;

/// What the data servers have answered about the copies of one file.
#[derive(Default)]
pub(super) struct Findings {
    /// Their disks have their versions, in the current epoch.
    pub(super) confirmed_copies: Vec<CopyId>,
    /// They have lost data, or have refused a unit.
    pub(super) failed_copies: Vec<CopyId>,
    /// Removed copies whose objects still hold bytes.
    pub(super) reusable_copies: Vec<CopyId>,
    /// They have refused a unit, or the writer cannot reach them. They get no new copy.
    pub(super) excluded_servers: Vec<DataServerId>,
}

pub(super) struct Planner<'a> {
    pub(super) data: &'a DataState,
    pub(super) file_size: u64,
    pub(super) servers: &'a ServerView,
    pub(super) findings: &'a Findings,
    /// The copies to remove first from a stripe that has too many.
    pub(super) moved_copies: &'a [CopyId],
}

impl Planner<'_> {
    pub(super) fn plan_changes(&self, random: &mut Rng) -> Vec<CopyChange> {
        let mut changes = Vec::new();
        let stripe_indexes = 0..self.data.layout.stripes.len();
        let joining_stripes = Vec::from_iter(
            stripe_indexes.filter(|&index| self.plan_stripe(index, random, &mut changes)),
        );
        // A joining copy must not wait for a comparison with a copy that is down.
        for (stripe_index, copy) in self.data.layout.list_copies() {
            let is_compared = joining_stripes.contains(&stripe_index)
                || (self.data.may_differ && !joining_stripes.is_empty());
            let removal = CopyChange::Remove(copy.get_id());
            if is_compared
                && self.servers.get_status(copy.server).is_none()
                && self.count_confirmed_copies(stripe_index) > 0
                && !changes.contains(&removal)
            {
                changes.push(removal);
            }
        }
        changes
    }

    /// Returns one copy of each stripe that has too many, with the stripe's index. Valid only if
    /// [`Self::plan_changes`] returns nothing.
    pub(super) fn list_extra_copies(&self) -> Vec<(usize, CopyId)> {
        let copy_count = usize::from(self.data.layout.get_copy_count());
        let find_extra_copy = |stripe_index: usize| {
            let copies = &self.data.layout.stripes[stripe_index].copies;
            let has_extra_copy = copies.len() > copy_count
                && copies.iter().all(|copy| !copy.is_joining)
                && self.count_confirmed_copies(stripe_index) >= copy_count;
            let candidates = copies.iter().filter(|_| has_extra_copy);
            Some((stripe_index, candidates.min_by_key(|it| self.rate_copy(it, copies))?.get_id()))
        };
        (0..self.data.layout.stripes.len()).filter_map(find_extra_copy).collect()
    }

    fn is_confirmed(&self, copy: &DataCopy) -> bool {
        !copy.is_joining && self.findings.confirmed_copies.contains(&copy.get_id())
    }

    pub(super) fn count_confirmed_copies(&self, stripe_index: usize) -> usize {
        let copies = self.data.layout.stripes[stripe_index].copies.iter();
        copies.filter(|copy| self.is_confirmed(copy)).count()
    }

    /// Returns whether the stripe has a joining copy after its `changes`.
    fn plan_stripe(
        &self,
        stripe_index: usize,
        random: &mut Rng,
        changes: &mut Vec<CopyChange>,
    ) -> bool {
        let copy_count = usize::from(self.data.layout.get_copy_count());
        let confirmed_count = self.count_confirmed_copies(stripe_index);
        let get_condition = |copy: &DataCopy| self.servers.get_condition(copy.server);
        let is_useless = |copy: &DataCopy| {
            let has_failed = self.findings.failed_copies.contains(&copy.get_id());
            match copy.is_joining {
                true => has_failed || confirmed_count == 0 || get_condition(copy) != Condition::Up,
                false => has_failed && confirmed_count > 0,
            }
        };
        let copies = self.data.layout.stripes[stripe_index].copies.iter().copied();
        let (useless_copies, copies): (Vec<_>, Vec<_>) = copies.partition(is_useless);
        changes.extend(useless_copies.iter().map(|copy| CopyChange::Remove(copy.get_id())));
        if confirmed_count == 0 {
            return false;
        }

        let is_staying =
            |it: &&DataCopy| matches!(get_condition(it), Condition::Up | Condition::Down);
        let mut staying_servers =
            Vec::from_iter(copies.iter().filter(is_staying).map(|it| it.server));
        let mut is_joining = copies.iter().any(|copy| copy.is_joining);
        // A copy in another failure domain makes one of the present ones extra.
        let can_move = copies.len() == copy_count
            && self.servers.lacks_domain(staying_servers.iter().copied(), copy_count as u8);
        // The next plan knows whether the objects of the removed copies are reusable.
        while useless_copies.is_empty()
            && (staying_servers.len() < copy_count || (can_move && !is_joining))
            && let Some((server, status)) =
                self.choose_target(stripe_index, &staying_servers, random)
            && (staying_servers.len() < copy_count
                || !staying_servers.iter().any(|other| self.shares_domain(&status, *other)))
        {
            let incarnation = status.incarnation;
            changes.push(CopyChange::Add { stripe_index: stripe_index as u8, server, incarnation });
            staying_servers.push(server);
            is_joining = true;
        }
        is_joining
    }

    fn shares_domain(&self, status: &DataServerStatus, server: DataServerId) -> bool {
        self.servers.get_status(server).is_some_and(|other| other.shares_failure_domain(status))
    }

    /// The copy with the lowest result is the first to be removed.
    fn rate_copy(&self, copy: &DataCopy, copies: &[DataCopy]) -> Option<impl Ord + use<>> {
        let status = self.servers.get_status(copy.server).filter(|_| self.is_confirmed(copy))?;
        Some((
            self.servers.get_condition(copy.server) == Condition::Up,
            !self.moved_copies.contains(&copy.get_id()),
            !copies.iter().any(|other| other != copy && self.shares_domain(status, other.server)),
            !status.is_nearly_full(),
            // The primaries of a file are on distinct servers.
            *copy == copies[0],
        ))
    }

    fn choose_target(
        &self,
        stripe_index: usize,
        staying_servers: &[DataServerId],
        random: &mut Rng,
    ) -> Option<Candidate> {
        let removed_copies = self.data.removed_copies.iter();
        let removed_ids = Vec::from_iter(
            removed_copies
                .filter(|it| usize::from(it.stripe_index) == stripe_index)
                .map(|it| it.id),
        );
        let is_eligible = |(server, _): &Candidate| {
            !staying_servers.contains(server) && !self.findings.excluded_servers.contains(server)
        };
        let mut candidates = Vec::from_iter(self.servers.list_targets().filter(is_eligible));
        let has_new_domain = |(_, status): &Candidate| {
            !staying_servers.iter().any(|server| self.shares_domain(status, *server))
        };
        if candidates.iter().any(has_new_domain) {
            candidates.retain(has_new_domain);
        }
        let has_object = |(server, _): &&Candidate| {
            let mut ids = removed_ids.iter();
            ids.any(|id| id.server == *server && self.findings.reusable_copies.contains(id))
        };
        if let Some(candidate) = candidates.iter().find(has_object) {
            return Some(*candidate);
        }
        let object_size = self.data.layout.get_object_size(stripe_index, self.file_size);
        let copy_time = Duration::from_secs_f64(object_size as f64 / ASSUMED_BYTES_PER_SECOND);
        let is_awaited = |id: &CopyId| {
            self.servers.get_condition(id.server) == Condition::Down
                && self.servers.get_downtime(id.server) < copy_time
        };
        if removed_ids.iter().any(is_awaited) {
            return None;
        }
        rank_servers(candidates, 1, random).first().copied()
    }
}
