//! Listening sockets.

use std::io;
use std::net::ToSocketAddrs;

use tokio::net::{TcpListener, TcpSocket};

/// Thousands of clients reconnect at once after a restart. The default of 128 would overflow.
const LISTEN_BACKLOG: u32 = 8192;

/// Must be called inside a tokio runtime.
pub fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(resolved)?;
    socket.listen(LISTEN_BACKLOG)
}
