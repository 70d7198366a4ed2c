//! The namespace on one shard: the key schema, the cache in front of the store, and the
//! translation of each operation into preconditions and updates. It performs no I/O.

mod access;
mod action;
mod apply;
mod cache;
mod effect;
mod entry_positions;
mod file_locks;
mod file_usage;
mod file_writers;
mod frozen_contents;
mod history;
mod hold;
mod key;
mod last_use;
mod lease;
mod listing;
mod lost_locks;
mod name_filter;
mod namespace;
mod operation;
mod overlay;
mod placeholders;
mod planner;
mod precondition;
mod prefetch;
mod purge_marks;
mod rank;
mod reclaim;
mod repair;
mod schema;
mod serving_clock;
mod store;
mod time_fold;
mod truncation_deferral;
mod usage;
mod usage_scan;
mod validate;

pub use action::{
    Action, DirectoryChanges, NewDirectory, Step, get_entry_lock, get_inode_lock,
    get_name_hash_lock, get_position_lock,
};
pub use apply::ApplyError;
pub use cache::{CacheLimits, Generation, LoadedValue};
pub use effect::Effect;
pub use file_locks::FileLockChange;
pub use history::{
    HistoryKey, HistoryRow, Retention, SnapshotReader, scan_fallibly, scan_history_index,
};
pub use hold::OpenFileLeases;
pub use key::StoreKey;
pub use last_use::{PurgedLink, StripeUse, UnusedSelection};
pub use listing::StripeSnapshot;
pub use name_filter::{FilterScan, NameFilter};
pub use namespace::{InodeCounts, Namespace, ReadError};
pub use overlay::{Overlay, Writes};
pub use placeholders::PlaceholderReader;
pub use planner::{Placement, Plan, PlanContext, PlanError, RemoteStateHints, plan_change};
pub use prefetch::{PrefetchKey, PrefetchKeys};
pub use purge_marks::PurgeMarks;
pub use rank::{RankProgress, RankRepair, RankRequest, RankResponse};
pub use reclaim::ReclaimPlan;
pub use repair::{Repair, StripeCounts};
pub use schema::{
    Inode, InodeExtension, MAX_INLINE_ENTRY_COUNT, ParentLink, ReservedFields, Stripe, Times,
    Versioned, decode_stored_value,
};
pub use serving_clock::ServingState;
pub use store::{
    ScanVisitor, StoreReader, ValueVisitor, WriteBatch, create_decode_error, insert_range,
    scan_files, scan_queue,
};
pub use usage::{Growth, ReservationRecord, UsageRecord, UsageSums, UsageTable};
pub use usage_scan::scan_usage;
pub use validate::{PreconditionFailure, ValidationContext};
pub use varve_proto::Xattrs;
