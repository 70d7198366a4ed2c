//! FUSE mounts that no path leads to.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use anyhow::Context;
use rustix::fs::{CWD, Dev, FileType, Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags};
use rustix::thread::UnshareFlags;

use crate::crashed_mount::{CrashedMount, Placement};

/// Returns the root of a new file system. An option without a value is a flag.
fn create_mount(
    file_system_type: &str,
    options: &[(&str, &str)],
    attributes: MountAttrFlags,
) -> anyhow::Result<OwnedFd> {
    let create_root = || {
        let context = rustix::mount::fsopen(file_system_type, FsOpenFlags::FSOPEN_CLOEXEC)?;
        for &(name, value) in options {
            match value {
                "" => rustix::mount::fsconfig_set_flag(&context, name)?,
                _ => rustix::mount::fsconfig_set_string(&context, name, value)?,
            }
        }
        rustix::mount::fsconfig_create(&context)?;
        rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)
    };
    create_root().with_context(|| format!("cannot mount {file_system_type} with {options:?}"))
}

fn list_mount_options<'a>(
    source: &'a Path,
    subtype: &'a str,
) -> anyhow::Result<[(&'static str, &'a str); 4]> {
    let source = source.to_str().context("the source is not UTF-8")?;
    Ok([("source", source), ("subtype", subtype), ("allow_other", ""), ("default_permissions", "")])
}

/// Gives this thread a root directory of its own, in which `path` is the block device `device`.
fn enter_device_root(device: Dev, path: &Path) -> anyhow::Result<()> {
    // SAFETY: the thread keeps the process's descriptor table.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
    rustix::process::fchdir(create_mount("tmpfs", &[], MountAttrFlags::empty())?)?;
    rustix::process::chroot(".").context("cannot change the thread's root directory")?;
    path.parent().map(std::fs::create_dir_all).transpose()?;
    rustix::fs::mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device)
        .context("cannot create a device node")
}

/// Opens the root of a mount, given its `O_PATH` descriptor in this thread's table.
pub(super) fn open_root(root: &OwnedFd, flags: OFlags) -> rustix::io::Result<OwnedFd> {
    let path = format!("/proc/thread-self/fd/{}", root.as_raw_fd());
    rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty())
}

/// Returns the root of another mount of the `fuseblk` file system that exists on `device`. Without
/// the option `fd`, the kernel cannot create a new one.
pub(crate) fn remount_device(device: Dev) -> anyhow::Result<OwnedFd> {
    let create_root = || {
        enter_device_root(device, Path::new("/device"))?;
        create_mount("fuseblk", &[("source", "/device")], MountAttrFlags::MOUNT_ATTR_NOATIME)
    };
    std::thread::scope(|scope| scope.spawn(create_root).join().expect("it does not panic"))
}

pub(crate) struct DetachedMount {
    /// The `/dev/fuse` of the file system.
    pub(super) connection: OwnedFd,
    pub(super) root: OwnedFd,
}

impl DetachedMount {
    /// `create_root` gets the options that every FUSE mount needs.
    fn create(
        root_type: FileType,
        create_root: impl FnOnce(&[(&str, &str)]) -> anyhow::Result<OwnedFd>,
    ) -> anyhow::Result<Self> {
        let connection =
            rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())
                .context("cannot open /dev/fuse")?;
        let root = create_root(&[
            ("fd", &connection.as_raw_fd().to_string()),
            ("rootmode", &format!("{:o}", root_type.as_raw_mode())),
            ("user_id", &rustix::process::getuid().to_string()),
            ("group_id", &rustix::process::getgid().to_string()),
        ])?;
        Ok(Self { connection, root })
    }

    /// Creates a file system whose root is a regular file.
    pub(super) fn create_file() -> anyhow::Result<Self> {
        Self::create(FileType::RegularFile, |options| {
            create_mount("fuse", options, MountAttrFlags::MOUNT_ATTR_NOATIME)
        })
    }

    /// Creates a `fuse` file system for all users.
    pub(crate) fn create_without_device(
        source: &Path,
        subtype: &str,
        attributes: MountAttrFlags,
    ) -> anyhow::Result<Self> {
        let mut mount_options = list_mount_options(source, subtype)?.to_vec();
        let is_read_only = attributes.contains(MountAttrFlags::MOUNT_ATTR_RDONLY);
        mount_options.extend(is_read_only.then_some(("ro", "")));
        Self::create(FileType::Directory, |options| {
            create_mount("fuse", &[options, &mount_options].concat(), attributes)
        })
    }

    pub(crate) fn read_device(&self) -> rustix::io::Result<(u32, u32)> {
        crate::mount_point::read_device(&self.root, Path::new(""))
    }

    /// Mounts the file system on `path`, and returns its `/dev/fuse`. With `replaces_mount`, it takes
    /// the position of a disconnected mount, so that no call reaches the directory below both.
    pub(crate) fn attach(self, path: &Path, replaces_mount: bool) -> anyhow::Result<OwnedFd> {
        let move_mount = |flags: MoveMountFlags| {
            let flags = flags | MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
            rustix::mount::move_mount(&self.root, "", CWD, path, flags)
        };
        if replaces_mount {
            let crashed_mount = CrashedMount::find_replaceable(path)?;
            crashed_mount.isolate_restricted_views(Placement::Beneath)?;
            if move_mount(MoveMountFlags::MOVE_MOUNT_BENEATH).is_ok() {
                rustix::mount::unmount(path, UnmountFlags::DETACH)?;
                return Ok(self.connection);
            }
            // Before Linux 6.5, the disconnected mount stays below this one.
            crashed_mount.isolate_restricted_views(Placement::OnTop)?;
        }
        move_mount(MoveMountFlags::empty())?;
        Ok(self.connection)
    }

    /// Creates a `fuseblk` file system on `device`, for all users.
    ///
    /// The kernel finds the device by the mount's source. `mount --all` and Varve's commands recognize
    /// a mount by the cluster file in that field, so `source` is made a name of the device.
    pub(super) fn create_on_device(
        device: Dev,
        source: &Path,
        attributes: MountAttrFlags,
    ) -> anyhow::Result<Self> {
        let block_bytes = rustix::param::page_size().to_string();
        let mut block_options = list_mount_options(source, "varve")?.to_vec();
        block_options.push(("blksize", &block_bytes));
        Self::create(FileType::Directory, |options| {
            let create_root = || {
                enter_device_root(device, source)?;
                create_mount("fuseblk", &[options, &block_options].concat(), attributes)
            };
            std::thread::scope(|scope| scope.spawn(create_root).join().expect("it does not panic"))
        })
    }
}
