//! Keeps a shard's [`Quarantine`](varve_core::Quarantine) on a server without replicas, which
//! exits after a panic of its shard.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use varve_core::QUARANTINE_TERM;
use varve_proto::codec::{decode_next, encode_value};

/// Has the running request's digest for each panic.
const FILE_NAME: &str = "panics";

pub(crate) fn append_panic(directory: &Path, request_digest: Option<u64>) {
    let file = File::options().append(true).create(true).open(directory.join(FILE_NAME));
    if let Err(error) = file.and_then(|mut file| file.write_all(&encode_value(&request_digest))) {
        tracing::warn!(%error, "cannot record the panic");
    }
}

/// Returns the digests of [`append_panic`], or deletes them if the quarantine has ended.
pub(crate) fn read_panics(directory: &Path) -> Vec<Option<u64>> {
    let path = directory.join(FILE_NAME);
    let read_file = || {
        if fs::metadata(&path)?.modified()?.elapsed().is_ok_and(|age| age >= QUARANTINE_TERM) {
            fs::remove_file(&path)?;
        }
        fs::read(&path)
    };
    let bytes = read_file().unwrap_or_default();
    let mut remainder = bytes.as_slice();
    std::iter::from_fn(|| decode_next(&mut remainder).ok()).collect()
}
