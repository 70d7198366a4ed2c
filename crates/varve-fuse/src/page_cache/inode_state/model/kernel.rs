//! One inode of Linux's FUSE client: its attributes, its lock, and its pages with their locks.

use std::collections::BTreeMap;
use std::ops::Range;

use super::cluster::INITIAL_BYTES;
use super::scheduler::{choose_number, pause, take_step, wait_until};
use super::{World, mount, with_world};

pub(super) const PAGE_BYTES: u64 = 2;
pub(super) const MAX_FILE_BYTES: u64 = 200;

/// Those of a reply.
#[derive(Debug, Clone, Copy)]
pub(super) struct Attributes {
    pub(super) size: u64,
    pub(super) uid: u32,
    pub(super) marker: u32,
}

#[derive(Default)]
pub(super) struct Page {
    pub(super) bytes: [u8; PAGE_BYTES as usize],
    pub(super) is_current: bool,
    pub(super) is_dirty: bool,
    pub(super) is_locked: bool,
}

#[derive(Clone, Copy)]
enum Wait {
    Page(usize),
    Inode,
    Exit,
}

pub(super) struct Kernel {
    pub(super) size: u64,
    pub(super) uid: u32,
    pub(super) marker: u32,
    /// A reply is discarded if this has changed since its request.
    pub(super) version: u64,
    /// It also discards replies.
    pub(super) is_truncating: bool,
    /// Set until the reply to a truncation has been applied.
    pub(super) blocks_write_back: bool,
    pub(super) lock_holder_id: Option<u32>,
    /// The indexes in `pages` of those in the file, by page number. A reader may still have another.
    mapping: BTreeMap<u64, usize>,
    pub(super) pages: Vec<Page>,
    waits: BTreeMap<u32, Wait>,
    /// By thread ID, the pages that reads have found without having read the size since.
    pub(super) found_pages: BTreeMap<u32, usize>,
    /// Later kernels invalidate a write's pages again before they raise the size.
    pub(super) invalidates_after_write: bool,
}

impl Kernel {
    pub(super) fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            size: INITIAL_BYTES.len() as u64,
            uid: 0,
            marker: 0,
            version: 0,
            is_truncating: false,
            blocks_write_back: false,
            lock_holder_id: None,
            mapping: BTreeMap::new(),
            pages: Vec::new(),
            waits: BTreeMap::new(),
            found_pages: BTreeMap::new(),
            invalidates_after_write: random.bool(),
        }
    }

    pub(super) fn is_asleep(&self, thread_id: u32) -> bool {
        self.waits.get(&thread_id).is_some_and(|wait| match *wait {
            Wait::Page(index) => self.pages[index].is_locked,
            Wait::Inode => self.lock_holder_id.is_some(),
            Wait::Exit => true,
        })
    }

    pub(super) fn find_page(&self, number: u64) -> Option<usize> {
        self.mapping.get(&number).copied()
    }

    fn list_pages(&self, range: &Range<u64>) -> Vec<(u64, usize)> {
        let numbers = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        self.mapping.range(numbers).map(|(number, index)| (*number, *index)).collect()
    }

    pub(super) fn has_pages(&self, range: &Range<u64>) -> bool {
        !self.list_pages(range).is_empty()
    }

    fn add_page(&mut self, number: u64) -> usize {
        self.pages.push(Page { is_locked: true, ..Page::default() });
        self.mapping.insert(number, self.pages.len() - 1);
        self.pages.len() - 1
    }

    /// Returns whether the size has changed.
    pub(super) fn set_attributes(&mut self, attributes: Attributes) -> bool {
        (self.uid, self.marker, self.version) =
            (attributes.uid, attributes.marker, self.version + 1);
        std::mem::replace(&mut self.size, attributes.size) != attributes.size
    }

    pub(super) fn raise_size(&mut self, size: u64) {
        (self.size, self.version) = (self.size.max(size), self.version + 1);
    }
}

impl World {
    /// The kernel zeroes the page beyond its size, and the client does not extend the file.
    pub(super) fn write_page_back(&mut self, number: u64, index: usize) {
        let page = &mut self.kernel.pages[index];
        if !std::mem::take(&mut page.is_dirty) {
            return;
        }
        assert!(self.cluster.own_lease.is_some(), "page {number} is dirty without the lease");
        for (offset, byte) in (number * PAGE_BYTES..).zip(&mut page.bytes) {
            match self.cluster.stored.bytes.get_mut(offset as usize) {
                _ if offset >= self.kernel.size => *byte = 0,
                Some(stored_byte) => *stored_byte = *byte,
                None => {}
            }
        }
    }
}

/// Returns once `wait` does not block. The caller continues in the same step.
async fn sleep_on(wait: Wait) {
    let thread_id = take_step(|world| world.scheduler.get_task_id()).await;
    with_world(|world| world.kernel.waits.insert(thread_id, wait));
    wait_until(|world| !world.kernel.is_asleep(thread_id)).await;
    with_world(|world| world.kernel.waits.remove(&thread_id));
}

pub(super) fn exit_thread() {
    with_world(|world| world.kernel.waits.insert(world.scheduler.get_task_id(), Wait::Exit));
}

pub(super) async fn lock_inode() {
    sleep_on(Wait::Inode).await;
    with_world(|world| world.kernel.lock_holder_id = Some(world.scheduler.get_task_id()));
}

pub(super) async fn unlock_inode() {
    take_step(|world| world.kernel.lock_holder_id = None).await;
}

pub(super) async fn invalidate_pages(range: Range<u64>) {
    for (number, index) in take_step(|world| world.kernel.list_pages(&range)).await {
        loop {
            sleep_on(Wait::Page(index)).await;
            if !with_world(|world| {
                world.kernel.pages[index].is_dirty && world.kernel.blocks_write_back
            }) {
                break;
            }
            wait_until(|world| !world.kernel.blocks_write_back).await;
        }
        with_world(|world| {
            if world.kernel.find_page(number) == Some(index) {
                world.write_page_back(number, index);
                world.kernel.mapping.remove(&number);
            }
        });
    }
}

/// Zeroes the bytes from `size` on in place, and drops the later pages without a write-back.
pub(super) async fn truncate_pages(size: u64) {
    for (number, index) in take_step(|world| world.kernel.list_pages(&(size..MAX_FILE_BYTES))).await
    {
        sleep_on(Wait::Page(index)).await;
        with_world(|world| {
            world.record_event(format_args!("page {number} is cut at {size}"));
            if world.kernel.find_page(number) != Some(index) {
            } else if number * PAGE_BYTES < size {
                world.kernel.pages[index].bytes[(size % PAGE_BYTES) as usize..].fill(0);
            } else {
                world.kernel.mapping.remove(&number);
            }
        });
    }
}

/// Sends a GETATTR that `handler` answers, and applies the reply unless it has been overtaken.
pub(super) async fn request_attributes(
    handler: impl Future<Output = Option<Attributes>>,
) -> Option<Attributes> {
    let version = take_step(|world| world.kernel.version).await;
    pause().await;
    let attributes = handler.await?;
    let apply_reply = |world: &mut World| {
        let is_applied = world.kernel.version == version && !world.kernel.is_truncating;
        world.record_event(format_args!("{attributes:?} is applied: {is_applied}"));
        is_applied.then(|| world.kernel.set_attributes(attributes))
    };
    if let Some(is_resized) = take_step(apply_reply).await {
        if is_resized {
            truncate_pages(attributes.size).await;
        }
        // A new time has the same effect.
        if !with_world(|world| world.options.is_mapped) && (is_resized || choose_number(4) == 0) {
            invalidate_pages(0..MAX_FILE_BYTES).await;
        }
    }
    Some(attributes)
}

/// The notification raises the size, and then adds the last page without contents.
pub(super) async fn store_last_byte(size: u64) {
    if take_step(|world| world.kernel.size < size).await {
        take_step(|world| world.kernel.raise_size(size)).await;
    }
    let number = (size - 1) / PAGE_BYTES;
    take_step(|world| {
        if world.kernel.find_page(number).is_none() {
            let index = world.kernel.add_page(number);
            world.kernel.pages[index].is_locked = false;
        }
    })
    .await
}

/// Sends a READ for the locked pages `indexes` from `first_number` on. Returns false if it fails.
async fn fill_pages(first_number: u64, indexes: Vec<usize>) -> bool {
    let version = take_step(|world| world.kernel.version).await;
    pause().await;
    let range = first_number * PAGE_BYTES..(first_number + indexes.len() as u64) * PAGE_BYTES;
    let result = mount::read_pages(range.clone()).await;
    take_step(|world| {
        let kernel = &mut world.kernel;
        let mut bytes = result.iter().flatten().copied();
        for index in indexes {
            let page = &mut kernel.pages[index];
            (page.is_locked, page.is_current) = (false, result.is_some());
            page.bytes.fill_with(|| bytes.next().unwrap_or(0));
        }
        let end = result.as_ref().map_or(range.end, |bytes| range.start + bytes.len() as u64);
        if end < range.end
            && end < kernel.size
            && kernel.version == version
            && !kernel.is_truncating
        {
            (kernel.size, kernel.version) = (end, version + 1);
        }
        world.record_event(format_args!("the READ of {range:?} gives {result:?}"));
        result.is_some()
    })
    .await
}

/// Returns the page `number` once it has contents, or `None` if its READ fails. The caller continues in the
/// same step as the lookup.
pub(super) async fn get_page(number: u64) -> Option<usize> {
    loop {
        let Some(index) = take_step(|world| world.kernel.find_page(number)).await else {
            with_world(|world| {
                let kernel = &mut world.kernel;
                let has_next = (number + 1) * PAGE_BYTES < kernel.size
                    && kernel.find_page(number + 1).is_none();
                let indexes =
                    (number..=number + u64::from(has_next)).map(|it| kernel.add_page(it)).collect();
                world.scheduler.spawn_task(async move { _ = fill_pages(number, indexes).await });
            });
            continue;
        };
        if with_world(|world| world.kernel.pages[index].is_current) {
            return Some(index);
        }
        sleep_on(Wait::Page(index)).await;
        let needs_read = with_world(|world| {
            let is_empty = world.kernel.find_page(number) == Some(index)
                && !world.kernel.pages[index].is_current;
            world.kernel.pages[index].is_locked = is_empty;
            is_empty
        });
        if needs_read && !fill_pages(number, vec![index]).await {
            return None;
        }
    }
}
