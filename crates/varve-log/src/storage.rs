//! The file operations that the log needs, and their implementation on a real directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{Advice, IFlags, fadvise, ioctl_getflags, ioctl_setflags};
use rustix::io::Errno;

/// The unit in which a read fails.
const PAGE_BYTES: usize = 4096;

/// One directory of files. Clones refer to the same directory.
pub trait Storage: Clone {
    type File;

    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file. Its name is durable after [`Storage::sync_directory`].
    fn create_file(&self, name: &str) -> io::Result<Self::File>;
    fn open_file(&self, name: &str, is_writable: bool) -> io::Result<Self::File>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;

    fn get_size(&self, file: &Self::File) -> io::Result<u64>;
    /// Fills `buffer`, or fails.
    fn read_at(&self, file: &Self::File, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, file: &Self::File, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file's contents and size durable.
    fn sync_file(&self, file: &Self::File) -> io::Result<()>;
    /// Makes later reads come from the disk. After a failed fsync, Linux keeps the unwritten
    /// pages in its cache and marks them clean, so they would look durable to the next process.
    fn drop_cache(&self, file: &Self::File) -> io::Result<()>;
}

/// A directory of the local file system.
#[derive(Debug, Clone)]
pub struct DirectoryStorage {
    directory: PathBuf,
    ignores_read_errors: bool,
}

impl DirectoryStorage {
    /// `directory` must exist.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), ignores_read_errors: false }
    }

    /// Makes a read return zeros where it fails with `EIO`. Only a reader may use the result.
    pub fn with_zeros_for_unreadable_blocks(self) -> Self {
        Self { ignores_read_errors: true, ..self }
    }
}

impl Storage for DirectoryStorage {
    type File = File;

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create_file(&self, name: &str) -> io::Result<File> {
        let file = File::create_new(self.directory.join(name))?;
        // With copy-on-write, overwriting a segment would fail on a full Btrfs volume. Other file
        // systems refuse the flag.
        let _ =
            ioctl_getflags(&file).and_then(|flags| ioctl_setflags(&file, flags | IFlags::NOCOW));
        Ok(file)
    }

    fn open_file(&self, name: &str, is_writable: bool) -> io::Result<File> {
        File::options().read(true).write(is_writable).open(self.directory.join(name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.directory.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    fn get_size(&self, file: &File) -> io::Result<u64> {
        Ok(file.metadata()?.len())
    }

    fn read_at(&self, file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_unreadable = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
        let mut result = file.read_exact_at(buffer, offset);
        if result.as_ref().is_err_and(is_unreadable) {
            // Read-ahead caches large folios, all pages of which fail with one bad block.
            fadvise(file, 0, None, Advice::Random)?;
            self.drop_cache(file)?;
            result = file.read_exact_at(buffer, offset);
        }
        match result {
            Err(error) if self.ignores_read_errors && is_unreadable(&error) => {
                if buffer.len() <= PAGE_BYTES {
                    buffer.fill(0);
                    return Ok(());
                }
                let mut pages = (offset..).step_by(PAGE_BYTES).zip(buffer.chunks_mut(PAGE_BYTES));
                pages.try_for_each(|(offset, page)| self.read_at(file, offset, page))
            }
            result => result,
        }
    }

    fn write_at(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    fn drop_cache(&self, file: &File) -> io::Result<()> {
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    }
}
