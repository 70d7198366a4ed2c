//! The directory of object files, each named `BUCKET/OBJECT_ID`.
//!
//! A name whose inode is corrupt can be neither opened nor removed. Its object counts as missing, and
//! uses the name with [`REPLACEMENT_SUFFIX`].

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
        // A repair of the file system removes a corrupt name, and keeps its replacement.
        for name in list_file_names(id) {
            match self.open_file(id, &name, OFlags::empty()) {
                Err(Errno::NOENT | Errno::UCLEAN | Errno::BADMSG) => {}
                result => return Ok(Some(result?)),
            }
        }
        Ok(None)
    }

    pub(crate) fn open_or_create_object(&self, id: ObjectId) -> io::Result<File> {
        if let Some(file) = self.open_object(id)? {
            return Ok(file);
        }
        let [name, replacement_name] = list_file_names(id);
        match self.open_file(id, &name, OFlags::CREATE) {
            Err(Errno::UCLEAN | Errno::BADMSG) => {
                Ok(self.open_file(id, &replacement_name, OFlags::CREATE)?)
            }
            result => Ok(result?),
        }
    }

    fn open_file(&self, id: ObjectId, name: &str, flags: OFlags) -> Result<File, Errno> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(0o600);
        rustix::fs::openat(self.get_bucket_directory(id), name, flags, mode).map(File::from)
    }

    pub(crate) fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        for name in list_file_names(id) {
            match rustix::fs::unlinkat(self.get_bucket_directory(id), name, AtFlags::empty()) {
                Err(Errno::NOENT | Errno::UCLEAN | Errno::BADMSG) => {}
                result => result?,
            }
        }
        Ok(())
    }

    pub(crate) fn link_object(&self, source: ObjectId, target: ObjectId) -> io::Result<()> {
        let [source_bucket, target_bucket] =
            [source, target].map(|id| self.get_bucket_directory(id));
        for name in list_file_names(source) {
            let flags = AtFlags::empty();
            match rustix::fs::linkat(source_bucket, name, target_bucket, target.to_string(), flags)
            {
                Err(Errno::NOENT | Errno::UCLEAN | Errno::BADMSG) => {}
                Err(Errno::EXIST) => return Ok(()),
                result => return Ok(result?),
            }
        }
        Err(io::ErrorKind::NotFound.into())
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

fn list_file_names(id: ObjectId) -> [String; 2] {
    [id.to_string(), format!("{id}{REPLACEMENT_SUFFIX}")]
}

fn parse_file_name(name: &str) -> Option<ObjectId> {
    let name = name.trim_end_matches(REPLACEMENT_SUFFIX);
    let (inode, index) = name.split_once('.').unwrap_or((name, "0"));
    Some(ObjectId { inode: InodeId(inode.parse().ok()?), index: index.parse().ok()? })
}
