//! Converts the `ShardState` of disk formats 1 and 2 when a store is loaded. The next checkpoint
//! writes the present format. `Format2State` never changes.

use serde::Deserialize;
use varve_namespace::{StoreKey, StoreReader};
use varve_proto::codec::{decode_next, decode_value};
use varve_proto::{LogPosition, MonotonicTime, SessionId};

use crate::incarnation::Incarnations;
use crate::session::{Sessions, Slots};
use crate::{ShardState, StartError};

#[derive(Deserialize)]
struct Format2State {
    _disk_version: u32,
    position: LogPosition,
    file_count: u64,
    directory_count: u64,
    last_session_id: u64,
    /// Format 1 has all sessions here. In format 2, each has its own key.
    sessions: Vec<(SessionId, Slots)>,
    incarnations: Incarnations,
    #[serde(with = "serde_bytes")]
    records: Vec<u8>,
}

pub(crate) fn convert_state(bytes: &[u8]) -> Result<ShardState, StartError> {
    let stored: Format2State = decode_value(bytes)?;
    let mut state = ShardState::create_empty();
    state.active_version = crate::checkpoint::FIRST_STATE_VERSION;
    state.position = stored.position;
    state.counts.file_count = stored.file_count;
    state.counts.directory_count = stored.directory_count;
    state.last_session_id = stored.last_session_id;
    state.incarnations = stored.incarnations;
    state.records = stored.records;
    Ok(state)
}

/// Does nothing unless the checkpoint in `store` has format 1.
pub(crate) fn add_format1_sessions(
    store: &dyn StoreReader,
    sessions: &mut Sessions,
) -> Result<(), StartError> {
    let bytes = store.get_value(&StoreKey::ShardState.encode())?.unwrap_or_default();
    if decode_next::<u32>(&mut bytes.as_slice())? == 1 {
        for (id, slots) in decode_value::<Format2State>(&bytes)?.sessions {
            sessions.insert_unwritten(id, slots, MonotonicTime::default());
        }
    }
    Ok(())
}
