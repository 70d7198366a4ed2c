//! Loop devices that the kernel frees at their last close or unmount, so that none can leak.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use anyhow::{Context, bail};
use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config,
};
use rustix::fs::{Dev, Mode, OFlags};
use rustix::io::Errno;
use rustix::ioctl::Setter;

/// Each failed attempt means that another process has taken the free device.
const MAX_ATTEMPT_COUNT: usize = 1000;

fn open_device(path: &str, access: OFlags) -> anyhow::Result<OwnedFd> {
    rustix::fs::open(path, access | OFlags::CLOEXEC, Mode::empty())
        .with_context(|| format!("cannot open {path}"))
}

/// Attaches `file` to a free loop device. Returns a descriptor with `access`, and the device number.
pub(super) fn attach_file(file: BorrowedFd, access: OFlags) -> anyhow::Result<(OwnedFd, Dev)> {
    let control = open_device("/dev/loop-control", OFlags::RDWR)?;
    // SAFETY: the structure has only integers.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    config.fd = file.as_raw_fd().cast_unsigned();
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32;
    for _ in 0..MAX_ATTEMPT_COUNT {
        // SAFETY: this request has no argument.
        let index = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) };
        if index < 0 {
            return Err(std::io::Error::last_os_error()).context("cannot get a free loop device");
        }
        let path = format!("/dev/loop{index}");
        let configure_device = || {
            let device = open_device(&path, OFlags::RDWR)?;
            // SAFETY: this request reads a `loop_config`.
            unsafe { rustix::ioctl::ioctl(&device, Setter::<LOOP_CONFIGURE, _>::new(config)) }
                .with_context(|| format!("cannot configure {path}"))?;
            anyhow::Ok((open_device(&path, access)?, rustix::fs::fstat(&device)?.st_rdev))
        };
        match configure_device() {
            // The other process still has the device, or is detaching it.
            Err(error) if matches!(error.downcast_ref(), Some(&Errno::BUSY | &Errno::NXIO)) => {}
            result => return result,
        }
    }
    bail!("no loop device stayed free in {MAX_ATTEMPT_COUNT} attempts")
}
