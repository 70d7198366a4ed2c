//! An ext4 volume on a device that flips a written bit, fails reads, or hangs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyOpen, ReplyWrite, Request, WriteFlags,
};
use varve_cluster::testing::{CommandOutput, require_fuse, require_root};

/// It exceeds a metadata server's reserve.
const DISK_BYTES: u64 = 2 << 30;

#[derive(Default)]
pub(crate) struct DiskFaults {
    /// The next write that has one of these, and no log batch, changes it and empties this list.
    pub(crate) damaged_texts: Vec<Vec<u8>>,
    /// A read fails if its result has this text.
    pub(crate) unreadable_text: Option<Vec<u8>>,
}

pub(crate) fn find_text(bytes: &[u8], text: &[u8]) -> Option<usize> {
    let mut windows = bytes.windows(text.len());
    windows.position(|window| window[0] == text[0] && window == text)
}

/// A file system whose root is a regular file.
struct Device {
    image: File,
    faults: Arc<Mutex<DiskFaults>>,
}

impl Filesystem for Device {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: DISK_BYTES,
            blocks: DISK_BYTES / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        let result = self.image.read_exact_at(&mut bytes, offset);
        let text = self.faults.lock().unwrap().unreadable_text.clone();
        if result.is_err() || text.is_some_and(|text| find_text(&bytes, &text).is_some()) {
            return reply.error(Errno::EIO);
        }
        reply.data(&bytes);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let mut bytes = bytes.to_vec();
        let texts = &mut self.faults.lock().unwrap().damaged_texts;
        if let Some(index) = texts.iter().find_map(|text| find_text(&bytes, text))
            && find_text(&bytes, b"VRVF").is_none()
        {
            bytes[index] ^= 1;
            texts.clear();
        }
        match self.image.write_all_at(&bytes, offset) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(_) => reply.error(Errno::EIO),
        }
    }
}

pub(crate) struct FrozenVolume<'a>(&'a Path);

impl Drop for FrozenVolume<'_> {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(self.0).status();
    }
}

/// Drop it after the processes that use it have ended.
pub(crate) struct FaultyDisk {
    faults: Arc<Mutex<DiskFaults>>,
    mount_point: PathBuf,
    device_path: PathBuf,
    _session: BackgroundSession,
    _directory: tempfile::TempDir,
}

impl FaultyDisk {
    /// Returns `None`, and reports a skip, without the privileges for it.
    pub(crate) fn create_volume() -> Option<Self> {
        if !require_root() || !require_fuse() {
            return None;
        }
        let directory = tempfile::tempdir().unwrap();
        let [image_path, device_path, mount_point] =
            ["image", "device", "mount"].map(|name| directory.path().join(name));
        let image = File::create_new(&image_path).unwrap();
        image.set_len(DISK_BYTES).unwrap();
        let options = ["-q", "-b", "4096", "-E", "lazy_journal_init=1"];
        CommandOutput::capture(Command::new("mkfs.ext4").args(options).arg(image_path))
            .expect_success();
        File::create_new(&device_path).unwrap();
        fs::create_dir(&mount_point).unwrap();
        let faults = Arc::<Mutex<_>>::default();
        let device = Device { image, faults: faults.clone() };
        let _session = fuser::spawn_mount(device, &device_path, &Default::default()).unwrap();
        let disk = Self { faults, mount_point, device_path, _session, _directory: directory };
        let mut command = Command::new("mount");
        command.args(["-t", "ext4", "-o", "loop,noinit_itable"]);
        CommandOutput::capture(command.args([&disk.device_path, &disk.mount_point]))
            .expect_success();
        Some(disk)
    }

    /// Moves `directory` to the volume, and leaves a symbolic link.
    pub(crate) fn move_directory(&self, directory: &Path) {
        let target = self.mount_point.join(directory.file_name().unwrap());
        CommandOutput::capture(Command::new("mv").args([directory, &target])).expect_success();
        std::os::unix::fs::symlink(target, directory).unwrap();
    }

    /// Blocks all changes to the volume until the result is dropped.
    pub(crate) fn freeze_volume(&self) -> FrozenVolume<'_> {
        CommandOutput::capture(Command::new("fsfreeze").arg("--freeze").arg(&self.mount_point))
            .expect_success();
        FrozenVolume(&self.mount_point)
    }

    pub(crate) fn lock_faults(&self) -> MutexGuard<'_, DiskFaults> {
        self.faults.lock().unwrap()
    }
}

impl Drop for FaultyDisk {
    fn drop(&mut self) {
        for path in [&self.mount_point, &self.device_path] {
            let _ = Command::new("umount").arg("--lazy").arg(path).status();
        }
    }
}
