//! The ioctls of `chattr` and `lsattr`: the immutable flag and the project ID.

use fuser::{FileHandle as HandleNumber, FopenFlags};
use varve_client::{Client, Error};
use varve_proto::{Errno, Node};

use crate::caller::Caller;
use crate::reply::Opened;
use crate::system_call::SystemCall;

/// No table has it, so a read with it fails.
const UNUSED_HANDLE: HandleNumber = HandleNumber(u64::MAX);

const FS_IOC_GETFLAGS: u32 = libc::FS_IOC_GETFLAGS as u32;
const FS_IOC_SETFLAGS: u32 = libc::FS_IOC_SETFLAGS as u32;
const FS_IOC_FSGETXATTR: u32 = libc::_IOR::<[u8; FSXATTR_BYTES]>(b'X' as u32, 31) as u32;
const FS_IOC_FSSETXATTR: u32 = libc::_IOW::<[u8; FSXATTR_BYTES]>(b'X' as u32, 32) as u32;

/// The size of `struct fsxattr`. Its words are the flags, the extent size, the extent count, the
/// project ID and the extent size for copies on write.
const FSXATTR_BYTES: usize = 28;

/// The values of two flags in one of the kernel's two encodings.
#[derive(Clone, Copy)]
struct FlagBits {
    immutable: u32,
    /// Every directory passes on its project ID, so changes of this flag are ignored.
    inherits_project: u32,
}

const INODE_FLAGS: FlagBits = FlagBits { immutable: 0x10, inherits_project: 0x2000_0000 };
const FSXATTR_FLAGS: FlagBits = FlagBits { immutable: 0x8, inherits_project: 0x200 };

pub(crate) fn is_flag_command(command: u32) -> bool {
    [FS_IOC_GETFLAGS, FS_IOC_SETFLAGS, FS_IOC_FSGETXATTR, FS_IOC_FSSETXATTR].contains(&command)
}

/// Replaces an `EACCES` in the `result` of an open that the kernel makes only to send such a command. Those
/// need no read permission, and use no handle.
pub(crate) async fn permit_flag_open(
    caller: Caller,
    result: Result<Opened, Error>,
) -> Result<Opened, Error> {
    if result.as_ref().is_err_and(|error| *error == Errno::EACCES)
        && SystemCall::read_call(caller.thread_id).await.is_some_and(|it| it.uses_inode_flags())
    {
        let flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE;
        return Ok(Opened { handle: UNUSED_HANDLE, flags });
    }
    result
}

/// Returns the output of `command`, for which [`is_flag_command`] holds.
pub(crate) async fn run_flag_command(
    client: &Client,
    caller: Caller,
    node: Node,
    command: u32,
    input: Vec<u8>,
) -> Result<Vec<u8>, Error> {
    let (is_immutable, project_id) =
        futures::try_join!(client.is_immutable(node), client.get_project_of(node))?;
    let encode_flags = |bits: FlagBits| {
        let inherits_project = node.is_directory() && project_id != 0;
        (bits.immutable * u32::from(is_immutable))
            | (bits.inherits_project * u32::from(inherits_project))
    };
    let words = Vec::from_iter(input.as_chunks().0.iter().map(|word| u32::from_ne_bytes(*word)));
    let (bits, flags, new_project_id) = match (command, words.as_slice()) {
        (FS_IOC_GETFLAGS, _) => return Ok(encode_flags(INODE_FLAGS).to_ne_bytes().into()),
        (FS_IOC_FSGETXATTR, _) => {
            return Ok([encode_flags(FSXATTR_FLAGS), 0, 0, project_id, 0, 0, 0]
                .map(u32::to_ne_bytes)
                .concat());
        }
        (FS_IOC_SETFLAGS, &[flags, ..]) => (INODE_FLAGS, flags, project_id),
        (FS_IOC_FSSETXATTR, &[flags, 0, _, project_id, 0, ..]) => {
            (FSXATTR_FLAGS, flags, project_id)
        }
        _ => return Err(Errno::EOPNOTSUPP.into()),
    };
    if flags & !(bits.immutable | bits.inherits_project) != 0 {
        return Err(Errno::EOPNOTSUPP.into());
    }
    let client = caller.create_client(client)?;
    // The project ID can change only while the inode is mutable.
    let will_be_immutable = flags & bits.immutable != 0;
    if is_immutable && !will_be_immutable {
        client.set_immutable(node, false).await?;
    }
    if new_project_id != project_id {
        client.set_project_of(node, new_project_id).await?;
    }
    if will_be_immutable && !is_immutable {
        client.set_immutable(node, true).await?;
    }
    Ok(Vec::new())
}
