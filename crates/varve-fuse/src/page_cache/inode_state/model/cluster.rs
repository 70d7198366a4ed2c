//! The file as the other nodes see and change it, and its history.

use varve_proto::{ContentState, FileGeneration, Permissions};

use super::super::{FileStatus, Purpose, Sequence};
use super::kernel::MAX_FILE_BYTES;
use super::scheduler::{choose_number, pause, take_step, wait_for, wait_until};
use super::{World, mount, with_world};

pub(super) const INITIAL_BYTES: [u8; 3] = [1; 3];
/// Another node's append returns its recalled lease after this, even if its publication has not ended.
const RECALL_DELAY_MILLISECONDS: u64 = 20;

pub(super) fn create_permissions(uid: u32) -> Permissions {
    Permissions { mode: 0o644, uid, gid: 0 }
}

#[derive(Debug, Clone, PartialEq)]
pub(super) struct FileVersion {
    pub(super) bytes: Vec<u8>,
    pub(super) uid: u32,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Change {
    /// Without an offset, it appends.
    Write {
        offset: Option<u64>,
        length: u64,
    },
    Truncate(u64),
    /// Extends the file to this size.
    Allocate(u64),
    SetOwner,
}

impl Change {
    pub(super) fn choose_randomly() -> Self {
        let length = 1 + choose_number(2);
        match choose_number(8) {
            0..3 => Self::Write { offset: None, length },
            3..5 => Self::Write { offset: Some(choose_number(5)), length },
            5..7 => Self::Truncate(choose_number(6)),
            _ => Self::SetOwner,
        }
    }

    fn apply_to(self, file: &mut FileVersion, value: u8) {
        match self {
            Self::Write { offset, length } => {
                let start = offset.map_or(file.bytes.len(), |it| it as usize);
                let end = start + length as usize;
                file.bytes.resize(end.max(file.bytes.len()), 0);
                file.bytes[start..end].fill(value);
            }
            Self::Truncate(size) => file.bytes.resize(size as usize, 0),
            Self::Allocate(end) => file.bytes.resize(file.bytes.len().max(end as usize), 0),
            Self::SetOwner => file.uid = value.into(),
        }
        assert!(file.bytes.len() <= MAX_FILE_BYTES as usize);
    }
}

pub(super) struct Cluster {
    /// With the stores that are only in the kernel's pages.
    pub(super) history: Vec<FileVersion>,
    /// Without them.
    pub(super) stored: FileVersion,
    /// The index in `history` of the latest change that has returned.
    pub(super) returned_index: usize,
    /// Those of the other nodes' changes that have not returned.
    pub(super) running_indexes: Vec<usize>,
    /// That of the latest change that was no write.
    refresh_index: usize,
    generation: u64,
    /// The tasks whose changes wait for this node.
    publishing_task_ids: Vec<u32>,
    has_foreign_lease: bool,
    foreign_recall_time: Option<u64>,
    pub(super) own_lease: Option<Sequence>,
}

impl Cluster {
    pub(super) fn new() -> Self {
        let file = FileVersion { bytes: INITIAL_BYTES.into(), uid: 0 };
        Self {
            history: vec![file.clone()],
            stored: file,
            returned_index: 0,
            running_indexes: Vec::new(),
            refresh_index: 0,
            generation: 0,
            publishing_task_ids: Vec::new(),
            has_foreign_lease: false,
            foreign_recall_time: None,
            own_lease: None,
        }
    }

    pub(super) fn get_status(&self) -> FileStatus {
        let contents = match self.publishing_task_ids.is_empty() {
            true => ContentState::Stable(FileGeneration(self.generation)),
            false => ContentState::Volatile,
        };
        FileStatus {
            size: self.stored.bytes.len() as u64,
            permissions: create_permissions(self.stored.uid),
            contents,
        }
    }

    /// Returns the change's index in `history`, which is also the value of its bytes.
    pub(super) fn record_change(&mut self, change: Change) -> usize {
        let (index, mut file) = (self.history.len(), self.history[self.history.len() - 1].clone());
        change.apply_to(&mut file, index as u8 + 1);
        self.history.push(file);
        if !matches!(change, Change::Write { .. } | Change::Allocate(_)) {
            self.refresh_index = index;
        }
        index
    }

    /// A notice has the size of the version `index` if all earlier changes other than writes have returned,
    /// and none has followed.
    pub(super) fn find_min_size(&self, index: usize) -> Option<u64> {
        let has_only_writes = self.refresh_index < index
            && self.running_indexes.iter().all(|it| *it > self.refresh_index);
        has_only_writes.then_some(self.history[index].bytes.len() as u64)
    }

    pub(super) fn record_return(&mut self, index: usize) {
        self.running_indexes.retain(|it| *it != index);
        self.returned_index = self.returned_index.max(index);
    }
}

impl World {
    pub(super) fn apply_change(&mut self, change: Change) -> usize {
        let index = self.cluster.record_change(change);
        change.apply_to(&mut self.cluster.stored, index as u8 + 1);
        let file = self.cluster.history[index].clone();
        self.record_event(format_args!("{change:?} gives {file:?}"));
        index
    }

    /// Returns false if another node has the exclusive lease, and recalls that.
    pub(super) fn try_access_file(&mut self) -> bool {
        if self.cluster.has_foreign_lease && self.cluster.foreign_recall_time.is_none() {
            self.cluster.foreign_recall_time = Some(self.scheduler.get_milliseconds());
            self.scheduler.has_progress = true;
        }
        !self.cluster.has_foreign_lease
    }
}

/// Another node's refresh may wait until this node has confirmed the changes that are running now.
pub(super) async fn publish_change() {
    let task_ids = take_step(|world| world.cluster.publishing_task_ids.clone()).await;
    if choose_number(2) == 0 {
        wait_until(|world| {
            !task_ids.iter().any(|id| world.cluster.publishing_task_ids.contains(id))
        })
        .await;
    }
}

pub(super) async fn make_foreign_change(change: Change) {
    pause().await;
    let keeps_lease = matches!(change, Change::Write { offset: None, .. }) && choose_number(2) == 0;
    let (index, task_id) = wait_for(|world| {
        if let Some(id) = world.cluster.own_lease {
            if !world.mount.state.is_lease_recalled() {
                world.update_mount(|state| state.record_recall(id));
            }
            return None;
        } else if !world.try_access_file() {
            return None;
        }
        assert_eq!(
            world.cluster.history.last(),
            Some(&world.cluster.stored),
            "a store is not written back"
        );
        let task_id = world.scheduler.get_task_id();
        world.cluster.publishing_task_ids.push(task_id);
        (world.cluster.has_foreign_lease, world.cluster.foreign_recall_time) = (keeps_lease, None);
        world.cluster.generation += 1;
        world.cluster.running_indexes.push(world.cluster.history.len());
        Some((world.apply_change(change), task_id))
    })
    .await;
    if keeps_lease {
        with_world(|world| {
            world.scheduler.spawn_task(async move {
                wait_until(|world| {
                    let end_time =
                        world.cluster.foreign_recall_time.map(|it| it + RECALL_DELAY_MILLISECONDS);
                    !world.cluster.publishing_task_ids.contains(&task_id)
                        || end_time.is_some_and(|time| world.scheduler.has_reached(time))
                })
                .await;
                with_world(|world| world.cluster.has_foreign_lease = false);
            })
        });
    }
    if !mount::try_apply_extension(index).await {
        while mount::refresh_state(Purpose::Notice).await.is_err() {}
    }
    with_world(|world| {
        world.update_mount(|state| state.finish_notice());
        world.record_event(format_args!("change {index} returns"));
        world.cluster.publishing_task_ids.retain(|id| *id != task_id);
        world.cluster.record_return(index);
    });
}
