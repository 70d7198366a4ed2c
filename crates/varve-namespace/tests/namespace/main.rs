//! Tests of planning, validation, updates and the cache, without a commit protocol.

mod cache;
mod copies;
mod guards;
mod planning;
mod preconditions;
mod quota_admission;
mod shard;
