//! What a shard waits for after a cut, before its part of the snapshot is final.

use varve_proto::SnapshotEpoch;
use varve_txn::coverage::record_mark;

use crate::context::Context;

/// Returns whether nothing more belongs to the snapshot of `epoch`, which has just ended. It is
/// called every few milliseconds until then. Changes continue meanwhile.
pub(super) fn is_ready_to_seal(context: &mut Context, epoch: SnapshotEpoch) -> bool {
    let mut transactions = context.database.engine.iterate_prepared();
    let has_prepared = transactions.any(|prepared| prepared.record.get_epoch() <= epoch);
    if has_prepared {
        record_mark("seal_waited_for_transaction");
    }
    !has_prepared && !context.database.namespace.file_writers.has_unsealed_file(epoch.get_next())
}
