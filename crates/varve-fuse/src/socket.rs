//! Connects a user's process to the mount's socket server.
//!
//! The process listens, and names its socket in an extended attribute request. So the connection has
//! the credentials of that request, and the kernel has checked the mount that it came through.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::net::UnixStream;
use varve_client::Error;
use varve_client::proxy::ConnectionRequest;
use varve_proto::{DirectoryHandle, Errno};
use varve_proxy::{ConnectionGrant, ProxyServer};

use crate::caller::Caller;

/// Serves `request`, which `caller` has made on `directory`.
pub(crate) async fn connect_caller(
    server: &Arc<ProxyServer>,
    caller: Caller,
    request: ConnectionRequest,
    directory: DirectoryHandle,
    is_writable: bool,
) -> Result<(), Error> {
    let credentials = caller.read_credentials()?;
    if request.is_directory_grant() {
        return Ok(server.grant_directory(
            (credentials.uid, request.token),
            directory,
            is_writable,
        )?);
    }
    let stream = connect_socket(caller, &request.get_socket_name())
        .map_err(|error| Errno(error.raw_os_error().unwrap_or(libc::EIO) as u8))?;
    let grant = ConnectionGrant { credentials, directory: directory.inode, is_writable };
    server.start_connection(stream, request, grant).await
}

fn connect_socket(caller: Caller, name: &str) -> io::Result<UnixStream> {
    let socket = create_socket(caller)?;
    rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    let stream = UnixStream::from_std(socket.into())?;
    // An archiver sets the attributes that its input names, which must not give away its identity.
    let peer = stream.peer_cred()?;
    if peer.uid() != caller.uid || !caller.is_in_process(peer.pid().unwrap_or(0)) {
        return Err(Errno::EPERM.into());
    }
    Ok(stream)
}

/// An abstract name is valid in one network namespace, and a socket keeps that of its creation.
fn create_socket(caller: Caller) -> io::Result<OwnedFd> {
    let create_here = || {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?)
    };
    if caller.shares_namespace("net") != Some(false) {
        return create_here();
    }
    let namespace = File::open(format!("/proc/{}/ns/net", caller.thread_id))?;
    let thread = std::thread::Builder::new().spawn(move || {
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        create_here()
    })?;
    thread.join().expect("the thread does not panic")
}
