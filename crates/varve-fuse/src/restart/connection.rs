//! Serves a connection whose INIT an earlier program has answered.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::sync::OnceLock;

use fuser::{InitFlags, KernelConfig, Version};
use rustix::io::DupFlags;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use varve_client::Client;
use varve_proto::Errno;

use crate::adapter::choose_capabilities;
use crate::page_cache::MappingMode;

const FUSE_INIT: u32 = 26;
/// It affects only the reply, which is discarded.
const READ_AHEAD_BYTES: u32 = 128 << 10;

static NEGOTIATION: OnceLock<Negotiation> = OnceLock::new();

/// The kernel's INIT, and the capabilities that the mount has chosen.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Negotiation {
    abi: Version,
    offered_flags: u64,
    chosen_flags: u64,
}

pub(crate) fn record_negotiation(config: &KernelConfig, chosen_flags: InitFlags) {
    let (abi, offered_flags) = (config.kernel_abi(), config.capabilities().bits());
    NEGOTIATION.get_or_init(|| Negotiation {
        abi,
        offered_flags,
        chosen_flags: chosen_flags.bits(),
    });
}

pub(super) fn get_negotiation() -> Negotiation {
    *NEGOTIATION.get().expect("INIT precedes all requests")
}

impl Negotiation {
    /// Fails if this program would have negotiated something else.
    pub(crate) fn check_capabilities(
        self,
        client: &Client,
        mapping_mode: MappingMode,
    ) -> anyhow::Result<()> {
        let offered_flags = InitFlags::from_bits_retain(self.offered_flags);
        let flags = choose_capabilities(client, mapping_mode, self.abi, offered_flags)?;
        let differing_flags = flags ^ InitFlags::from_bits_retain(self.chosen_flags);
        anyhow::ensure!(
            differing_flags.is_empty(),
            "only a new mount can change {differing_flags:?}"
        );
        Ok(())
    }

    /// Returns `fuse_in_header` and `fuse_init_in`.
    fn encode_request(self) -> Vec<u8> {
        let mut words = [0u32; 26];
        (words[0], words[1]) = (size_of_val(&words) as u32, FUSE_INIT);
        // fuser hides this flag, without which it ignores the upper 32.
        let flags = self.offered_flags | InitFlags::FUSE_INIT_EXT.bits();
        let Version(major, minor) = self.abi;
        words[10..15].copy_from_slice(&[
            major,
            minor,
            READ_AHEAD_BYTES,
            flags as u32,
            (flags >> 32) as u32,
        ]);
        words.iter().flat_map(|word| word.to_ne_bytes()).collect()
    }

    /// fuser starts each session with an INIT. It gets that from a socket, which `device` then replaces.
    pub(crate) fn resume_session<F: fuser::Filesystem>(
        self,
        adapter: F,
        device: OwnedFd,
        config: fuser::Config,
    ) -> io::Result<fuser::Session<F>> {
        let (kernel_end, session_end) = rustix::net::socketpair(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        rustix::io::write(&kernel_end, &self.encode_request())?;
        let session = fuser::Session::from_fd(adapter, session_end, config.acl, config)?;
        // SAFETY: the descriptor is never closed here, and no thread uses the session yet.
        let descriptor = unsafe { OwnedFd::from_raw_fd(session.as_fd().as_raw_fd()) };
        rustix::io::dup3(device, &mut std::mem::ManuallyDrop::new(descriptor), DupFlags::CLOEXEC)?;
        Ok(session)
    }
}

/// Writes a `fuse_out_header`. That fails only if the connection has ended.
pub(super) fn send_empty_reply(device: &OwnedFd, request_id: u64, errno: Option<Errno>) {
    let error = -errno.map_or(0, |errno| i32::from(errno.0));
    let header = [&16u32.to_ne_bytes()[..], &error.to_ne_bytes(), &request_id.to_ne_bytes()];
    _ = rustix::io::write(device, &header.concat());
}
