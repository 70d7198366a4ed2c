//! The directory of object files, each named `BUCKET/OBJECT_ID`.
//!
//! A name whose inode is corrupt can be neither opened nor removed. Its object counts as missing, and
//! uses the name with one more [`REPLACEMENT_SUFFIX`].

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use varve_log::server_directory::sync_directory;
use varve_objects::get_bucket_index;
use varve_proto::{InodeId, OBJECT_BUCKET_COUNT, ObjectId};

const REPLACEMENT_SUFFIX: char = '~';
/// A corrupt bucket directory gives the same error for every name.
const MAX_REPLACEMENT_COUNT: usize = 3;

pub(crate) struct ObjectFiles {
    directory: PathBuf,
    buckets: Vec<File>,
}

fn get_bucket_path(directory: &Path, bucket_index: u16) -> PathBuf {
    directory.join(format!("{bucket_index:02}"))
}

impl ObjectFiles {
    pub(crate) fn format_directory(directory: &Path) -> io::Result<()> {
        let paths: Vec<_> = (0..OBJECT_BUCKET_COUNT)
            .map(|bucket_index| get_bucket_path(directory, bucket_index))
            .collect();
        paths.iter().try_for_each(fs::create_dir)?;
        paths.iter().try_for_each(|path| sync_directory(path))?;
        sync_directory(directory)
    }

    pub(crate) fn open_directory(directory: PathBuf) -> anyhow::Result<Self> {
        let open_bucket = |bucket_index| {
            let path = get_bucket_path(&directory, bucket_index);
            File::open(&path).with_context(|| format!("cannot open {path:?}"))
        };
        let buckets = (0..OBJECT_BUCKET_COUNT).map(open_bucket).collect::<Result<_, _>>()?;
        Ok(Self { directory, buckets })
    }

    pub(crate) fn get_bucket_directory(&self, id: ObjectId) -> &File {
        &self.buckets[usize::from(get_bucket_index(id.inode))]
    }

    pub(crate) fn open_object(&self, id: ObjectId) -> io::Result<Option<File>> {
        match self.open_with_flags(id, OFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(crate) fn open_or_create_object(&self, id: ObjectId) -> io::Result<File> {
        Ok(self.open_with_flags(id, OFlags::CREATE)?)
    }

    fn open_with_flags(&self, id: ObjectId, flags: OFlags) -> Result<File, Errno> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(0o600);
        access_file(id, |name| rustix::fs::openat(self.get_bucket_directory(id), name, flags, mode))
            .map(File::from)
    }

    pub(crate) fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        let directory = self.get_bucket_directory(id);
        match access_file(id, |name| rustix::fs::unlinkat(directory, name, AtFlags::empty())) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(crate) fn list_objects(&self, bucket_index: u16) -> io::Result<Vec<ObjectId>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(get_bucket_path(&self.directory, bucket_index))? {
            let id = entry?.file_name().to_str().and_then(parse_file_name);
            ids.extend(id.filter(|id| get_bucket_index(id.inode) == bucket_index));
        }
        Ok(ids)
    }
}

/// Calls `operation` with the first name of `id` that is not corrupt.
fn access_file<T>(id: ObjectId, operation: impl Fn(&str) -> Result<T, Errno>) -> Result<T, Errno> {
    let mut name = id.to_string();
    for _ in 0..MAX_REPLACEMENT_COUNT {
        match operation(&name) {
            Err(Errno::UCLEAN | Errno::BADMSG) => name.push(REPLACEMENT_SUFFIX),
            result => return result,
        }
    }
    operation(&name)
}

fn parse_file_name(name: &str) -> Option<ObjectId> {
    let name = name.trim_end_matches(REPLACEMENT_SUFFIX);
    let (inode, index) = name.split_once('.').unwrap_or((name, "0"));
    Some(ObjectId { inode: InodeId(inode.parse().ok()?), index: index.parse().ok()? })
}
