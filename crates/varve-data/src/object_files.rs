//! The directory of object files, each named `BUCKET/OBJECT_ID`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use varve_log::server_directory::sync_directory;
use varve_objects::get_bucket_index;
use varve_proto::{InodeId, OBJECT_BUCKET_COUNT, ObjectId};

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
        rustix::fs::openat(self.get_bucket_directory(id), id.to_string(), flags, mode)
            .map(File::from)
    }

    pub(crate) fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        match rustix::fs::unlinkat(self.get_bucket_directory(id), id.to_string(), AtFlags::empty())
        {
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

fn parse_file_name(name: &str) -> Option<ObjectId> {
    let (inode, index) = name.split_once('.').unwrap_or((name, "0"));
    Some(ObjectId { inode: InodeId(inode.parse().ok()?), index: index.parse().ok()? })
}
