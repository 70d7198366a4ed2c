//! Whether a write must wait for the file's subscribers.

use varve_proto::{FileGeneration, MinSize};

use super::{ExclusiveLease, State};

/// The time under one exclusive lease and between two calls of `DataService::end_exemption`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LeasePeriod {
    generation: FileGeneration,
    notice_count: u64,
}

#[derive(Default)]
pub(crate) struct PublicationState {
    pub(crate) notice_count: u64,
    /// In this period, no other client subscribes to the file.
    pub(crate) exempt_period: Option<LeasePeriod>,
}

impl State {
    pub(crate) fn get_lease_period(&self) -> Option<LeasePeriod> {
        let generation = self.get_lease().map(ExclusiveLease::get_generation)?;
        Some(LeasePeriod { generation, notice_count: self.publication.notice_count })
    }

    /// Returns a size that covers this client's writes, unless it may not know its latest truncation.
    pub(crate) fn find_min_size(&self) -> Option<MinSize> {
        let min_size =
            MinSize { epoch: self.get_data().fencing.epoch, size: self.get_visible_size() };
        (!self.cache.is_expired()).then_some(min_size)
    }

    pub(crate) fn needs_publication(&self) -> bool {
        self.publication.exempt_period.is_none_or(|period| Some(period) != self.get_lease_period())
    }
}
