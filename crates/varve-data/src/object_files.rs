//! The directory of object files, each named `BUCKET/INODE`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use varve_log::server_directory::sync_directory;
use varve_objects::get_bucket_index;
use varve_proto::{InodeId, OBJECT_BUCKET_COUNT};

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

    pub(crate) fn get_bucket_directory(&self, inode: InodeId) -> &File {
        &self.buckets[usize::from(get_bucket_index(inode))]
    }

    pub(crate) fn open_object(&self, inode: InodeId) -> io::Result<Option<File>> {
        match self.open_with_flags(inode, OFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(crate) fn open_or_create_object(&self, inode: InodeId) -> io::Result<File> {
        Ok(self.open_with_flags(inode, OFlags::CREATE)?)
    }

    fn open_with_flags(&self, inode: InodeId, flags: OFlags) -> Result<File, Errno> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(0o600);
        rustix::fs::openat(self.get_bucket_directory(inode), inode.to_string(), flags, mode)
            .map(File::from)
    }

    pub(crate) fn remove_object(&self, inode: InodeId) -> io::Result<()> {
        match rustix::fs::unlinkat(
            self.get_bucket_directory(inode),
            inode.to_string(),
            AtFlags::empty(),
        ) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(crate) fn list_objects(&self, bucket_index: u16) -> io::Result<Vec<InodeId>> {
        let mut inodes = Vec::new();
        for entry in fs::read_dir(get_bucket_path(&self.directory, bucket_index))? {
            let inode = entry?.file_name().to_str().and_then(|name| name.parse().ok()).map(InodeId);
            inodes.extend(inode.filter(|&inode| get_bucket_index(inode) == bucket_index));
        }
        Ok(inodes)
    }
}
