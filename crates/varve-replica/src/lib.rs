//! Log replication and failover, without I/O. The crate does not interpret the bytes in a log.
//!
//! A *group* is one replicated log. Its entry in the [`ClusterMap`] names a leader and an in-sync
//! set, and a position is *durable* once every member of that set has synced it. The map is a Paxos
//! register, and its entries change only by compare-and-set.
//!
//! Each server process runs one [`Replicator`]. Its driver passes in the time, messages and disk
//! completions, and carries out the [`Effect`]s.
//!
//! # Rules
//!
//! Each group is the log of one shard. The times are those of the default lease term.
//!
//! | Step | Rule |
//! |---|---|
//! | Append | The leader sends each log batch to its followers while it writes its own copy. A follower accepts only the newest leader that it knows, appends only where its log matches, and acknowledges after its fsync |
//! | Lease | A leader sends nothing unless every member has acknowledged a message that it sent less than 1 s ago. Clients' leases end no later than that. With too few members, half of the voters must also confirm that the shard has not been recovered |
//! | Remove a follower | After 0.5 s without a response, or 0.8 s of lag that is four times another follower's. The leader waits for it until the map has changed |
//! | Remove the last follower | Never for lag. After 1.2 s without a response or with a hung disk, when it has stopped or lost its copy, or after 5 s without any progress |
//! | Give up a copy | The entry records the version of the request. Surplus targets, members and stores stay until the targets in the set have verified their stores since that version |
//! | Evacuate a server | One that stays much slower than its peers hands over its shards, and leaves each set once a substitute is in it. `evacuation.rs` has the rules |
//! | Depose a leader | After 0.5 s in which it is unresponsive or stuck, or does not hear the follower. A leader that still reaches a majority removes that follower instead |
//! | Yield | Each heartbeat lists the servers that its sender hears. Of two that have lost each other, the one with more broken links, or else the higher index, gives up all its shards. The other one does instead if that spares a shard a new copy. If all members of a shard yield, one that has a link to an absent target leads until that has rejoined; without such a member, the shard gets a substitute |
//! | Add a follower | It fetches the missing log or a full copy. The leader starts to wait for it, and proposes it once it has acknowledged the whole log and a later message. The wait ends only when the entry's version changes |
//! | Take over | A member that has not restarted has every durable batch, and may take over alone |
//! | Take over after a restart | The member's disk may be old. Its log must reach as far as that of a second restarted member whose disk has recorded a membership, or be the longest of all members. A sole member is checked against what its peers and former followers remember |
//! | Record a watermark | In a set of two that should have more members, a position is durable only once a server outside the set has stored it too. That adds a round trip and an fsync to each commit. A restarted member whose log reaches the watermarks of all those servers may take over alone. Until the set's first commit, reaching the log of the removed member suffices too, unless the disk has not been a member since its upgrade to format 5 |
//! | Serve | Once the new leader's first record is durable, and 1.1 s after it last acknowledged, led or started |
//! | Hand over | Only while the map can change. The leader stops extending clients' leases, serves until they have ended, and then tells a member to take over. That member waits only the remaining 0.1 s |
//!
//! Clients learn of leaders from any server, and ask others when a leader stops responding. A former
//! leader names its successor when it closes their channels. Clients connect to a returning server
//! during the 2 s after it is in sync, before it receives a shard.

mod admin;
mod archive;
mod connectivity;
mod disk_monitor;
mod effect;
mod environment;
mod evacuation;
mod follower;
mod health;
mod leader;
mod log;
mod map;
mod message;
mod migration;
mod placement;
mod recovery;
mod register;
mod replica;
mod replicator;
mod server_list;
mod settings;
mod storage;
mod surplus;
mod takeover;
mod usage;
mod watermark;

pub use admin::*;
pub use archive::SegmentId;
pub use effect::{Effect, Write};
pub use health::{DelayKind, Outlier, ServerLoad, Slowness};
pub use log::{Batch, LogPoint};
pub use map::{ClusterMap, GroupEntry, GroupId, Member, ServerState};
pub use message::{Message, SyncReport};
pub use migration::check_stored_version;
pub use recovery::RecoverySource;
pub use replicator::{Replicator, decode_stored_map};
pub use settings::*;
pub use storage::{StorageReport, StorageReports, StoreCondition};
pub use usage::{GroupUsage, USAGE_SAMPLE_INTERVAL};
