//! A real ext4 file system on a loop device, for power loss, a full disk and write errors.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{FallocateFlags, fallocate};
use varve_cluster::testing::{CommandOutput, TestCluster, report_skip};

use crate::support::get_data_server;

fn run_successfully(command: &mut Command) {
    CommandOutput::capture(command).expect_success();
}

/// Returns whether this process can mount loop devices. If not, prints why the test is skipped.
pub(crate) fn has_loop_devices() -> bool {
    let directory = tempfile::tempdir().unwrap();
    let script = "truncate -s 8M image && mkfs.ext4 -q image && mkdir mount && \
                  mount -o loop image mount && umount mount";
    let output =
        CommandOutput::capture(Command::new("sh").args(["-c", script]).current_dir(&directory));
    if output.exit_code != Some(0) {
        report_skip(&format!("cannot mount ext4 on a loop device: {}", output.stderr));
    }
    output.exit_code == Some(0)
}

/// Unmounts when dropped, lazily, because servers may still be running.
pub(crate) struct Mount(PathBuf);

impl Mount {
    pub(crate) fn create_tmpfs(directory: &Path, byte_count: usize) -> Self {
        fs::create_dir(directory).unwrap();
        let options = format!("size={byte_count}");
        run_successfully(
            Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(directory),
        );
        Self(directory.into())
    }

    /// Formats the stopped data server `index` on a new tmpfs of `byte_count` bytes.
    pub(crate) fn format_on_tmpfs(cluster: &TestCluster, index: u16, byte_count: usize) -> Self {
        let directory = cluster.get_server_directory(get_data_server(index));
        fs::remove_dir_all(&directory).unwrap();
        let volume = Self::create_tmpfs(&directory, byte_count);
        cluster.format_server(get_data_server(index)).unwrap();
        volume
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

pub(crate) struct LoopDisk {
    image: PathBuf,
    mount: Mount,
}

pub(crate) struct Freeze<'a>(&'a LoopDisk);

impl Drop for Freeze<'_> {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(&self.0.mount.0).status();
    }
}

impl LoopDisk {
    /// Moves the contents of `directory` to a new file system in `image`, and mounts it there.
    pub(crate) fn replace_directory(directory: &Path, image: PathBuf, byte_count: usize) -> Self {
        fs::File::create_new(&image).unwrap().set_len(byte_count as u64).unwrap();
        let options = ["-q", "-b", "4096", "-m", "0", "-E", "lazy_journal_init=1", "-d"];
        run_successfully(Command::new("mkfs.ext4").args(options).arg(directory).arg(&image));
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir(directory).unwrap();
        let disk = Self { image, mount: Mount(directory.into()) };
        disk.mount_image();
        disk
    }

    fn mount_image(&self) {
        let mut command = Command::new("mount");
        run_successfully(
            command.args(["-o", "loop,noinit_itable"]).arg(&self.image).arg(&self.mount.0),
        );
    }

    /// Blocks all changes to the file system until the result is dropped.
    pub(crate) fn freeze_disk(&self) -> Freeze<'_> {
        run_successfully(Command::new("fsfreeze").arg("--freeze").arg(&self.mount.0));
        Freeze(self)
    }

    /// Discards everything that has not reached the device. No process may be using the disk.
    pub(crate) fn cut_power(&self) {
        self.detach_image();
        self.mount_image();
    }

    /// Allocates the whole image, except for the blocks that will hold `range` of the file at `path`.
    /// That range must be a hole.
    pub(crate) fn allocate_image_except(&self, path: &Path, range: Range<usize>) {
        let open_file = |path| fs::File::options().write(true).open(path).unwrap();
        let (offset, length) = (range.start as u64, range.len() as u64);
        fallocate(open_file(path), FallocateFlags::KEEP_SIZE, offset, length).unwrap();
        let image = open_file(&self.image);
        fallocate(&image, FallocateFlags::empty(), 0, image.metadata().unwrap().len()).unwrap();
        let extents =
            CommandOutput::capture(Command::new("filefrag").args(["-e", "-b1"]).arg(path));
        let mut hole_bytes = 0;
        for line in extents.expect_success().lines().filter(|line| line.contains("unwritten")) {
            let numbers = line.split([':', '.']).filter_map(|it| it.trim().parse().ok());
            let [_, _, _, device_offset, _, length, ..] = Vec::<u64>::from_iter(numbers)[..] else {
                panic!("filefrag printed {line:?}")
            };
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&image, flags, device_offset, length).unwrap();
            hole_bytes += length;
        }
        assert_eq!(hole_bytes, length);
    }

    /// Zeroes each occurrence of `text` on the device, and leaves it in the page cache.
    pub(crate) fn erase_on_device(&self, text: &[u8]) {
        let _freeze = self.freeze_disk();
        let image = fs::File::options().write(true).open(&self.image).unwrap();
        for (offset, window) in (0..).zip(fs::read(&self.image).unwrap().windows(text.len())) {
            if window[0] == text[0] && window == text {
                image.write_all_at(&vec![0; text.len()], offset).unwrap();
            }
        }
    }

    /// Zeroes an inode of the file system. No process may be using the disk.
    pub(crate) fn erase_inode(&self, inode_number: u64) {
        // This empties the journal, whose replay would restore the inode.
        drop(self.freeze_disk());
        self.detach_image();
        let request = format!("clri <{inode_number}>");
        run_successfully(Command::new("debugfs").args(["-w", "-R", &request]).arg(&self.image));
        self.mount_image();
    }

    /// Runs `e2fsck`, which must find and correct errors. No process may be using the disk.
    pub(crate) fn repair_file_system(&self) {
        drop(self.freeze_disk());
        self.detach_image();
        CommandOutput::capture(Command::new("e2fsck").arg("-fy").arg(&self.image))
            .expect_failure(1, &[]);
        self.mount_image();
    }

    fn detach_image(&self) {
        let path = &self.mount.0;
        varve_cluster::faults::cut_disk_power(path).unwrap();
        varve_cluster::faults::unmount_disk(path).unwrap();
        // Each mount namespace that was created meanwhile has a copy of the mount, whose shut-down
        // superblock the next mount would share. Removing the mount point detaches those copies.
        fs::remove_dir(path).unwrap();
        fs::create_dir(path).unwrap();
    }
}
