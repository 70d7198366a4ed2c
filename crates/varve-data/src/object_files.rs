//! The directory of object files, each named `SHARD/INODE`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use varve_log::server_directory::sync_directory;
use varve_objects::get_shard;
use varve_proto::{InodeId, OBJECT_SHARD_COUNT};

pub(crate) struct ObjectFiles {
    directory: PathBuf,
    shards: Vec<File>,
}

fn get_shard_path(directory: &Path, shard: u16) -> PathBuf {
    directory.join(format!("{shard:02}"))
}

impl ObjectFiles {
    pub(crate) fn format_directory(directory: &Path) -> io::Result<()> {
        let paths: Vec<_> =
            (0..OBJECT_SHARD_COUNT).map(|shard| get_shard_path(directory, shard)).collect();
        paths.iter().try_for_each(fs::create_dir)?;
        paths.iter().try_for_each(|path| sync_directory(path))?;
        sync_directory(directory)
    }

    pub(crate) fn open_directory(directory: PathBuf) -> anyhow::Result<Self> {
        let open_shard = |shard| {
            let path = get_shard_path(&directory, shard);
            File::open(&path).with_context(|| format!("cannot open {path:?}"))
        };
        let shards = (0..OBJECT_SHARD_COUNT).map(open_shard).collect::<Result<_, _>>()?;
        Ok(Self { directory, shards })
    }

    pub(crate) fn get_shard_directory(&self, inode: InodeId) -> &File {
        &self.shards[usize::from(get_shard(inode))]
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
        rustix::fs::openat(self.get_shard_directory(inode), inode.to_string(), flags, mode)
            .map(File::from)
    }

    pub(crate) fn remove_object(&self, inode: InodeId) -> io::Result<()> {
        match rustix::fs::unlinkat(
            self.get_shard_directory(inode),
            inode.to_string(),
            AtFlags::empty(),
        ) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(crate) fn list_objects(&self, shard: u16) -> io::Result<Vec<InodeId>> {
        let mut inodes = Vec::new();
        for entry in fs::read_dir(get_shard_path(&self.directory, shard))? {
            let inode = entry?.file_name().to_str().and_then(|name| name.parse().ok()).map(InodeId);
            inodes.extend(inode.filter(|&inode| get_shard(inode) == shard));
        }
        Ok(inodes)
    }
}
