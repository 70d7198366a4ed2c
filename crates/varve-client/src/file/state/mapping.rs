//! Whether this client is the `DataState::mapping_holder`.

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Absent,
    /// A `ClaimMapping` has an unknown outcome.
    Unknown,
    Held,
    Releasing,
}

#[derive(Default)]
pub(crate) struct MappingClaim(Phase);

impl MappingClaim {
    pub(crate) fn is_held(&self) -> bool {
        self.0 == Phase::Held
    }

    pub(crate) fn is_releasing(&self) -> bool {
        self.0 == Phase::Releasing
    }

    /// Returns false, and changes nothing, if the claim is held or is being released.
    pub(crate) fn start_claim(&mut self) -> bool {
        if self.0 == Phase::Absent {
            self.0 = Phase::Unknown;
        }
        self.0 == Phase::Unknown
    }

    pub(crate) fn finish_claim(&mut self, is_granted: bool) {
        self.0 = if is_granted { Phase::Held } else { Phase::Absent };
    }

    pub(super) fn start_release(&mut self) {
        if self.0 != Phase::Absent {
            self.0 = Phase::Releasing;
        }
    }

    /// Records that the home no longer has the claim.
    pub(crate) fn remove_claim(&mut self) {
        self.0 = Phase::Absent;
    }
}
