//! The effect of an exclusive commit on the contents that an inode holds.

use varve_proto::{DataState, Errno, InlineContents, MAX_INLINE_FILE_BYTES};
use varve_txn::coverage::record_mark;

/// Applies the `contents` of a commit that extends a file of `size` to at least `written_end`.
/// Returns false if they are refused because the shard `is_full`.
pub(super) fn commit_contents(
    data: &mut DataState,
    contents: Option<&InlineContents>,
    size: u64,
    written_end: u64,
    is_full: bool,
) -> Result<bool, Errno> {
    let Some(contents) = contents else {
        if !std::mem::take(&mut data.contents.bytes).is_empty() {
            record_mark("inline_file_moved");
        }
        return Ok(true);
    };
    if contents.revision <= data.contents.revision {
        record_mark("inline_commit_repeated");
        return Ok(true);
    }
    let max_length = MAX_INLINE_FILE_BYTES.min(size.max(written_end));
    if data.uses_objects(size) || !(1..=max_length).contains(&(contents.bytes.len() as u64)) {
        return Err(Errno::EINVAL);
    } else if is_full && contents.bytes.len() > data.contents.bytes.len() {
        record_mark("inline_commit_refused");
        // A delayed copy of this commit could otherwise release the lease during the move.
        data.fencing.epoch = data.fencing.epoch.get_next();
        return Ok(false);
    }
    record_mark("inline_file_committed");
    data.contents = contents.clone();
    Ok(true)
}
