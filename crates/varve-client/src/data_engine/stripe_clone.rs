//! Clones the in-sync copies of one stripe, each on its own server.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use varve_proto::{
    CloneMethod, CopyVersions, DataOutput, DataRequest, DataState, InodeId, ObjectRange,
    STRIPE_UNIT_BYTES,
};

use super::{CopyError, StripeAccess};

/// The inode that gets the bytes `start..size` of a file. `start` is that of a unit.
#[derive(Clone, Copy)]
pub(crate) struct CloneTarget<'a> {
    pub inode: InodeId,
    /// It has the file's in-sync copies.
    pub data: &'a DataState,
    pub start: u64,
    pub size: u64,
    pub method: CloneMethod,
}

impl StripeAccess<'_> {
    /// Returns the versions of the clone's copies.
    pub(crate) async fn clone_copies(
        &self,
        target: CloneTarget<'_>,
    ) -> Result<CopyVersions, CopyError> {
        let copies = &self.0;
        let [start, end] = [target.start, target.size]
            .map(|offset| copies.data.layout.get_object_size(copies.stripe_index, offset));
        if copies.data.may_differ {
            self.equalize_range(start, end).await?;
        }
        let clone_copy = async |index: usize| {
            let copy = &copies.list_copies()[index];
            let (mut offset, mut version) = (start, None);
            while offset < end {
                let request = DataRequest::Clone {
                    source: copies.locate_copy(index),
                    target: target.data.locate_copy(target.inode, copies.stripe_index, copy).into(),
                    offsets: offset..end,
                    method: target.method,
                };
                match copies.execute_request(index, &request, &[]).await?.0 {
                    DataOutput::Cloned { status, end_offset } if end_offset > offset => {
                        (offset, version) = (end_offset, status.version)
                    }
                    output => return Err(copies.reject_output(index, &output)),
                }
            }
            Ok(version.map(|version| (copy.get_id(), version)))
        };
        let results = join_all(copies.list_readable_indexes().into_iter().map(&clone_copy)).await;
        let mut versions = CopyVersions::default();
        for (copy, version) in results.iter().flatten().flatten() {
            versions.raise_version(*copy, *version);
        }
        CopyError::merge_results(results.into_iter().map(|it| it.map(drop)).collect())?;
        Ok(versions)
    }

    /// Makes the in-sync copies equal at the object offsets `start..end`. A reader of the snapshot could
    /// otherwise see a unit that only some clones have.
    async fn equalize_range(&self, start: u64, end: u64) -> Result<(), CopyError> {
        let (mut first_index, end_index) =
            (start / STRIPE_UNIT_BYTES, end.div_ceil(STRIPE_UNIT_BYTES));
        while first_index < end_index {
            let indexes = self.0.list_readable_indexes().into_iter();
            let pages = try_join_all(indexes.map(|it| self.list_units(it, first_index))).await?;
            first_index = pages.iter().map(|page| page.1).fold(end_index, u64::min);
            let stamps = Vec::from_iter(pages.iter().map(|(units, _)| {
                let units = units.iter().filter(|unit| unit.index < first_index);
                BTreeSet::from_iter(units.map(|unit| (unit.index, unit.stamp)))
            }));
            let differences = stamps.iter().flat_map(|it| it.symmetric_difference(&stamps[0]));
            let unit_indexes = BTreeSet::from_iter(differences.map(|(index, _)| *index));
            let create_range = |index| ObjectRange { offset: index * STRIPE_UNIT_BYTES, length: 1 };
            self.equalize_units(&Vec::from_iter(unit_indexes.into_iter().map(create_range)))
                .await?;
        }
        Ok(())
    }
}
