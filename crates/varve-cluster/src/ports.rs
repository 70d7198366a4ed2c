//! Selection of free ports on the loopback address.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::Context;

/// Ranges start at multiples of this count, and are reserved in blocks of it.
pub(crate) const BLOCK_PORT_COUNT: u16 = 100;

/// Consecutive free ports. While the value lives, no process obtains them from [`Self::reserve`].
#[derive(Debug)]
pub struct PortRange {
    pub base_port: u16,
    /// Abstract sockets serve as locks that need no file and end with the process.
    _block_locks: Vec<UnixDatagram>,
}

impl PortRange {
    /// Reserves the lowest `port_count` free ports of `candidates`.
    pub fn reserve(candidates: Range<u16>, port_count: usize) -> anyhow::Result<Self> {
        let end_port = usize::from(candidates.end);
        (candidates.clone().step_by(BLOCK_PORT_COUNT.into()))
            .take_while(|&base_port| usize::from(base_port) + port_count <= end_port)
            .find_map(|base_port| Self::reserve_at(base_port, port_count))
            .with_context(|| format!("no {port_count} consecutive free ports in {candidates:?}"))
    }

    /// Returns the `port_count` ports after `port`, if they are free and in its block. They need no
    /// lock, because that block belongs to the cluster that has `port`.
    pub(crate) fn extend_block(port: u16, port_count: usize) -> Option<Self> {
        let is_in_block =
            usize::from(port % BLOCK_PORT_COUNT) + port_count < BLOCK_PORT_COUNT.into();
        let last_port = port.checked_add(port_count as u16)?;
        (is_in_block && (port + 1..=last_port).all(|port| check_port(port).is_ok()))
            .then(|| Self { base_port: port + 1, _block_locks: Vec::new() })
    }

    fn reserve_at(base_port: u16, port_count: usize) -> Option<Self> {
        let block_locks = (base_port..base_port + port_count as u16)
            .step_by(BLOCK_PORT_COUNT.into())
            .map(|port| {
                let address = SocketAddr::from_abstract_name(format!("varve-ports-{port}"))?;
                UnixDatagram::bind_addr(&address)
            })
            .collect::<Result<_, _>>()
            .ok()?;
        let is_free = (base_port..).take(port_count).all(|port| check_port(port).is_ok());
        is_free.then_some(Self { base_port, _block_locks: block_locks })
    }
}

/// Fails if a server could not listen on `port`.
pub(crate) fn check_port(port: u16) -> std::io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    // A child that another thread forks now shares the socket until its exec. The shutdown
    // frees the port regardless.
    // SAFETY: the descriptor is open for the duration of the call.
    unsafe { libc::shutdown(std::os::fd::AsRawFd::as_raw_fd(&listener), libc::SHUT_RDWR) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_avoid_each_other_and_listeners() {
        let candidates = crate::testing::TEST_PORTS;
        let first = PortRange::reserve(candidates.clone(), 150).unwrap();
        let second = PortRange::reserve(first.base_port..candidates.end, 10).unwrap();
        assert!(second.base_port >= first.base_port + 150);

        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, second.base_port + 3)).unwrap();
        let occupied_base_port = second.base_port;
        drop(second);
        let third = PortRange::reserve(occupied_base_port..candidates.end, 10).unwrap();
        assert!(third.base_port > occupied_base_port);
    }
}
