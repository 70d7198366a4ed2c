//! The tables of checkpoints that a source keeps on its disk for running and interrupted copies.

use std::collections::BTreeSet;

use varve_proto::{MetadataServerId, MonotonicTime};
use varve_replica::LogPoint;

use crate::context::Context;
use crate::{Job, RetainedTable, StoreId};

/// Keeps the tables of `store` from `point` on for a receiver that may resume its copy.
struct Reservation {
    /// `None` after a restart, which leaves only the tables.
    receiver: Option<MetadataServerId>,
    store: StoreId,
    point: LogPoint,
    start_time: MonotonicTime,
}

impl Reservation {
    fn is_needed(&self, context: &Context) -> bool {
        let lacks_copy = context.find_entry(self.store.shard).is_some_and(|entry| {
            let mut targets = entry.targets.iter().filter(|&&target| !entry.has_member(target));
            targets.any(|&target| self.receiver.is_none_or(|receiver| receiver == target))
        });
        lacks_copy
            && !context.is_disk_full()
            && context.now - self.start_time < context.config.settings.replication.rebuild_delay
    }
}

#[derive(Default)]
pub(super) struct TableRetention {
    tables: BTreeSet<RetainedTable>,
    reservations: Vec<Reservation>,
}

impl TableRetention {
    pub(super) fn add_table(&mut self, table: RetainedTable) {
        self.tables.insert(table);
    }

    pub(super) fn delete_table(&mut self, table: RetainedTable, context: &mut Context) {
        context.jobs.extend(self.tables.take(&table).map(Job::DeleteTable));
    }

    pub(super) fn find_next_table(&self, store: StoreId, base: LogPoint) -> Option<RetainedTable> {
        self.tables.iter().copied().find(|table| table.store == store && table.base == base)
    }

    /// Returns whether the tables lead from the first of `points` through all others to `end`.
    pub(super) fn connects_points(
        &self,
        store: StoreId,
        points: &[LogPoint],
        end: LogPoint,
    ) -> bool {
        let boundaries = Vec::from_iter(std::iter::successors(points.first().copied(), |&base| {
            self.find_next_table(store, base).map(|table| table.end)
        }));
        boundaries.last() == Some(&end) && points.iter().all(|point| boundaries.contains(point))
    }

    pub(super) fn add_reservation(
        &mut self,
        receiver: Option<MetadataServerId>,
        store: StoreId,
        point: LogPoint,
        now: MonotonicTime,
    ) {
        if !self.reservations.iter().any(|it| (it.receiver, it.store) == (receiver, store)) {
            self.reservations.push(Reservation { receiver, store, point, start_time: now });
        }
    }

    pub(super) fn cancel_reservation(&mut self, receiver: MetadataServerId, store: StoreId) {
        self.reservations.retain(|it| (it.receiver, it.store) != (Some(receiver), store));
    }

    pub(super) fn iterate_reserved_stores(&self) -> impl Iterator<Item = StoreId> {
        self.reservations.iter().map(|reservation| reservation.store)
    }

    /// Ends the reservations that are due, and deletes the tables that neither the others nor
    /// `running_copies` need. Those are pairs of a store and the point that its receiver has.
    pub(super) fn delete_unused_tables(
        &mut self,
        running_copies: impl Iterator<Item = (StoreId, LogPoint)> + Clone,
        context: &mut Context,
    ) {
        self.reservations.retain(|reservation| reservation.is_needed(context));
        let starts = running_copies.chain(self.reservations.iter().map(|it| (it.store, it.point)));
        // The receiver may not have written the table that ends at its point.
        let is_unused = |table: &RetainedTable| {
            !starts.clone().any(|(store, point)| store == table.store && point <= table.end)
        };
        context.jobs.extend(self.tables.extract_if(.., is_unused).map(Job::DeleteTable));
    }
}
