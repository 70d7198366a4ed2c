//! The kernel's state of a TCP connection.

use std::os::fd::RawFd;

/// Returns `TCP_INFO` of `socket`, or zeros after an error.
pub fn read_tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the call writes at most `size` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size);
        info
    }
}
