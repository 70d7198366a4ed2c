//! The state that one program of a mount leaves to the next, which may be of another version.
//!
//! It is MessagePack with field names, so a version that needs a further field refuses it. Raise
//! `FORMAT_VERSION` when a saved field keeps its name and changes its meaning.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use fuser::FileAttr;
use rustix::fs::MemfdFlags;
use rustix::io::FdFlags;
use serde::{Deserialize, Serialize};

use super::Restarter;
use super::connection::Negotiation;
use super::lock_waits::LockWait;
use super::standby::SavedStandby;
use crate::directory::SavedDirectories;
use crate::file::SavedFiles;
use crate::file_system::FileSystem;
use crate::namespace::SavedNamespace;
use crate::snapshots::SavedNode;

const FORMAT_VERSION: u32 = 1;
/// Has the descriptor of the state.
pub(super) const STATE_VARIABLE: &str = "VARVE_MOUNT_STATE";

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedMount {
    /// The descriptor of `/dev/fuse`.
    pub(crate) device: RawFd,
    pub(crate) mount_path: Vec<u8>,
    pub(crate) device_number: (u32, u32),
    pub(super) cloned_mount: Option<RawFd>,
    #[serde(default)]
    pub(crate) standby: Option<SavedStandby>,
    pub(crate) negotiation: Negotiation,
    pub(crate) has_catalog: bool,
    pub(super) has_verified_symbols: bool,
    pub(crate) receives_sync: bool,
    pub(super) lock_waits: Vec<LockWait>,
    pub(super) namespace: SavedNamespace,
    pub(super) directories: SavedDirectories,
    pub(super) snapshots: Vec<SavedNode>,
    pub(crate) files: SavedFiles,
}

pub(super) fn create_memory_file() -> std::io::Result<File> {
    Ok(rustix::fs::memfd_create("varve-restart", MemfdFlags::CLOEXEC)?.into())
}

/// Takes a `descriptor` that the previous program has left open for this one.
pub(crate) fn adopt_descriptor(descriptor: RawFd) -> std::io::Result<OwnedFd> {
    // SAFETY: nothing else in this program owns the descriptor.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
    rustix::io::fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

impl SavedMount {
    /// Returns a file whose offset is 0.
    pub(super) fn write_to_memory(&self) -> anyhow::Result<File> {
        let mut writer = BufWriter::new(create_memory_file()?);
        writer.write_all(&FORMAT_VERSION.to_le_bytes())?;
        // Otherwise some types have a compact encoding that only postcard reads.
        self.serialize(
            &mut rmp_serde::Serializer::new(&mut writer).with_struct_map().with_human_readable(),
        )?;
        let mut file = writer.into_inner()?;
        file.rewind()?;
        Ok(file)
    }

    pub(crate) fn read_state(mut reader: impl Read) -> anyhow::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let (version, bytes) = bytes.split_first_chunk().context("the mount's state is empty")?;
        let version = u32::from_le_bytes(*version);
        ensure!(
            version == FORMAT_VERSION,
            "the mount's state has version {version}, not {FORMAT_VERSION}"
        );
        Self::deserialize(&mut rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable())
            .context("the mount's state is of another version")
    }

    /// Returns `None` unless a restart has started this program.
    pub(crate) fn read_inherited_state() -> anyhow::Result<Option<Self>> {
        let Ok(descriptor) = std::env::var(STATE_VARIABLE) else { return Ok(None) };
        let saved = Self::read_state(File::from(adopt_descriptor(descriptor.parse()?)?))?;
        if let Some(descriptor) = saved.cloned_mount {
            // The watchdog would inherit it, and keep the file system alive after its unmount.
            _ = adopt_descriptor(descriptor)?.into_raw_fd();
        }
        Ok(Some(saved))
    }

    /// Precedes the first request to the mount and to a server.
    pub(crate) fn restore_mount(self, restarter: &'static Restarter) -> anyhow::Result<()> {
        let FileSystem { client, namespace, directories, files, .. } = restarter.file_system;
        // Notices wait until the state is complete.
        let _pause = super::gate::close_gate();
        if let Some(descriptor) = self.cloned_mount {
            files
                .page_cache
                .context
                .inode_directory
                .set_cloned_mount(adopt_descriptor(descriptor)?);
        }
        crate::call_stack::set_verified(self.has_verified_symbols);
        restarter.trees.restore_nodes(self.snapshots)?;
        namespace.restore_namespace(self.namespace);
        files.restore_files(self.files)?;
        directories.restore_directories(self.directories, client, namespace)?;
        namespace.check_restored_directories();
        self.lock_waits.into_iter().for_each(|wait| wait.resume_wait(files, &restarter.device));
        Ok(())
    }
}

/// serde refuses a `SystemTime` before 1970.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SavedTime(Result<Duration, Duration>);

impl From<SystemTime> for SavedTime {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(UNIX_EPOCH).map_err(|error| error.duration()))
    }
}

impl From<SavedTime> for SystemTime {
    fn from(time: SavedTime) -> Self {
        time.0.map_or_else(|before| UNIX_EPOCH - before, |after| UNIX_EPOCH + after)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedAttributes {
    attributes: FileAttr,
    times: [SavedTime; 4],
}

fn list_times(attributes: &mut FileAttr) -> [&mut SystemTime; 4] {
    [&mut attributes.atime, &mut attributes.mtime, &mut attributes.ctime, &mut attributes.crtime]
}

impl From<FileAttr> for SavedAttributes {
    fn from(mut attributes: FileAttr) -> Self {
        let times = list_times(&mut attributes).map(|it| std::mem::replace(it, UNIX_EPOCH).into());
        Self { attributes, times }
    }
}

impl From<SavedAttributes> for FileAttr {
    fn from(SavedAttributes { mut attributes, times }: SavedAttributes) -> Self {
        list_times(&mut attributes).into_iter().zip(times).for_each(|(it, time)| *it = time.into());
        attributes
    }
}
