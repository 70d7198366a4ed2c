//! Reads RocksDB's manifest, for the IDs of tables and for the damage that RocksDB itself ignores.
//!
//! RocksDB takes zeros in place of a record for preallocated space, and continues with the next
//! block. A store would then have its latest checkpoint, and silently lack an earlier one. The loss
//! of the last records needs no check here: the update log then names a later checkpoint.

use std::path::Path;
use std::{fs, io};

use rocksdb::LiveFile;
use rustix::io::Errno;

/// No fragment of a record crosses the end of a block.
const BLOCK_BYTES: usize = 32 << 10;
/// A checksum of 4 bytes, the payload's size in 2 bytes, and a type, which is never 0.
const HEADER_BYTES: usize = 7;
/// Tags of the optional fields that end the record of a new table.
const END_TAG: u32 = 1;
const UNIQUE_ID_TAG: u32 = 12;

/// The manifest cannot be read, or lacks records.
#[derive(Debug, thiserror::Error)]
#[error("the manifest is damaged: {0}")]
pub(super) struct DamagedManifest(String);

/// Fails with [`DamagedManifest`], or with an I/O error that shows no damage.
pub(super) fn verify_manifest(directory: &Path) -> anyhow::Result<()> {
    let (name, manifest) = read_current_manifest(directory)?;
    match find_hole(&manifest) {
        Some(offset) => Err(DamagedManifest(format!("{name} has zeros at offset {offset}")).into()),
        None => Ok(()),
    }
}

/// Returns the first word of the unique ID of `table`, which is the lower word of its session ID.
/// The binding does not provide it.
pub(super) fn find_session_number(directory: &Path, table: &LiveFile) -> Option<u64> {
    let records = concatenate_payloads(&read_current_manifest(directory).ok()?.1);
    let number: u64 = Path::new(&table.name).file_stem()?.to_str()?.parse().ok()?;
    // RocksDB encodes integers and byte strings as postcard does.
    let prefix = postcard::to_stdvec(&(number, table.size)).ok()?;
    let mut candidates =
        (0..records.len()).filter_map(|offset| records[offset..].strip_prefix(&prefix[..]));
    candidates.find_map(|bytes| {
        // The first and last key, each with a trailer of 8 bytes, and two sequence numbers.
        let ((first_key, ..), mut fields) =
            postcard::take_from_bytes::<(&[u8], &[u8], u64, u64)>(bytes).ok()?;
        if first_key.split_last_chunk::<8>()?.0 != table.start_key.as_ref()? {
            return None;
        }
        loop {
            match postcard::take_from_bytes::<(u32, &[u8])>(fields).ok()? {
                ((END_TAG, _), _) => return None,
                ((UNIQUE_ID_TAG, id), _) => return Some(u64::from_le_bytes(*id.first_chunk()?)),
                (_, next_fields) => fields = next_fields,
            }
        }
    })
}

/// Returns the records of `manifest` without the headers of their fragments.
fn concatenate_payloads(manifest: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    for mut block in manifest.chunks(BLOCK_BYTES) {
        while let Some((&[.., low, high, _], bytes)) = block.split_first_chunk::<HEADER_BYTES>()
            && let Some((payload, fragments)) =
                bytes.split_at_checked(u16::from_le_bytes([low, high]).into())
        {
            records.extend(payload);
            block = fragments;
        }
    }
    records
}

/// Returns its file name and contents.
fn read_current_manifest(directory: &Path) -> anyhow::Result<(String, Vec<u8>)> {
    let name = read_file(&directory.join("CURRENT"))?;
    let name = String::from_utf8_lossy(&name);
    let name = name.trim_end();
    if name.strip_prefix("MANIFEST-").is_none_or(|number| number.parse::<u64>().is_err()) {
        return Err(DamagedManifest("CURRENT names no manifest".into()).into());
    }
    Ok((name.into(), read_file(&directory.join(name))?))
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).map_err(|error| {
        let text = format!("cannot read {path:?}: {error}");
        match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::IO | Errno::BADMSG | Errno::UCLEAN) => {
                DamagedManifest(text).into()
            }
            _ => io::Error::new(error.kind(), text).into(),
        }
    })
}

/// Returns the offset of a zeroed header that precedes a block with records.
fn find_hole(manifest: &[u8]) -> Option<usize> {
    let mut hole_offset = None;
    for (index, block) in manifest.chunks(BLOCK_BYTES).enumerate() {
        let mut offset = 0;
        while let Some(&[.., low, high, kind]) = block.get(offset..offset + HEADER_BYTES) {
            if kind == 0 {
                hole_offset.get_or_insert(index * BLOCK_BYTES + offset);
                break;
            }
            if hole_offset.is_some() {
                return hole_offset;
            }
            offset += HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use varve_core::StoreReader;

    use super::*;
    use crate::store::tests::{create_store, open_store};

    fn get_manifest_path(directory: &Path) -> PathBuf {
        directory.join(fs::read_to_string(directory.join("CURRENT")).unwrap().trim_end())
    }

    #[test]
    fn store_with_a_zeroed_checkpoint_record_does_not_open() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        store.set_option("disable_auto_compactions", true).unwrap();
        let path = get_manifest_path(directory.path());
        let mut record_offsets = Vec::new();
        for key in [b"a", b"b", b"c"] {
            record_offsets.push(path.metadata().unwrap().len() as usize);
            store.write_atomically([(&key[..], Some(&b"1"[..]))].into_iter()).unwrap();
        }
        drop(store);
        let intact = fs::read(&path).unwrap();
        // The record of `b` is zeroed, and that of `c` starts the next block.
        let mut damaged = intact[..record_offsets[1]].to_vec();
        damaged.resize(BLOCK_BYTES, 0);
        damaged.extend(&intact[record_offsets[2]..]);
        fs::write(&path, damaged).unwrap();
        let result = open_store(directory.path(), 1 << 20).map(|it| it.get_value(b"b").unwrap());
        assert!(result.unwrap_err().is::<DamagedManifest>());

        // The refusal has deleted no table, and zeros at the end are no damage.
        fs::write(&path, [intact, vec![0; 2 * BLOCK_BYTES]].concat()).unwrap();
        assert!(open_store(directory.path(), 1 << 20).unwrap().get_value(b"b").unwrap().is_some());
    }
}
