//! Why the kernel sent a request, according to the caller's kernel stack.
//!
//! The GETATTR of a permission check and that of a `stat` are identical, but the first needs one
//! stripe of a directory and the second needs all. The stack is only a hint: `Hidden` selects the
//! slower answer, which is always right. See journal/mount-permissions.md.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::own_thread::run_on_own_thread;
use crate::system_call::{RenameKind, SystemCall};

/// Holds the innermost frames, of which about ten matter.
const STACK_BUFFER_BYTES: usize = 2048;
/// A stack is readable only while its thread is off the CPU, normally microseconds after the
/// request. This many reads follow each other without a timer.
const UNDELAYED_READ_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_READ_COUNT: usize = 100;
/// Bound on the wait for a caller to sleep, where a missing hint has a lasting cost.
const MAX_SLEEP_POLL_COUNT: usize = 5000;
const MAX_STACK_FILE_COUNT: usize = 128;

thread_local! {
    /// Open `/proc/TID/stack` files. Opening and closing one costs a third as much as reading it.
    static STACK_FILES: RefCell<FxHashMap<u32, File>> = RefCell::default();
}

/// The kernel function that waits for a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KernelCall {
    /// The search permission check of a path walk or `chdir`, during which the caller holds no inode lock.
    WalkPermissionCheck,
    /// Any other permission check.
    PermissionCheck,
    /// A `stat` of a path, not of a descriptor.
    PathStat,
    Rename,
    /// None of the above.
    Unknown,
    /// The stack is unreadable, so the call may be any.
    Hidden,
}

impl KernelCall {
    /// Returns whether the kernel uses only the mode, the owner and the group of the reply.
    pub(crate) fn is_permission_check(self) -> bool {
        matches!(self, Self::WalkPermissionCheck | Self::PermissionCheck)
    }
}

/// The lock that the kernel holds during a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum KernelLock {
    None,
    /// That of the request's inode, or of the parent of its name.
    Inode,
    /// The mount's lock for renames between directories.
    Rename,
}

/// A source of [`KernelCall`] hints.
pub trait CallClassifier: Send + Sync {
    /// Classifies the request that `thread_id` waits for. Returns `None` if the thread still runs.
    fn classify_call(&self, thread_id: u32) -> Option<KernelCall>;

    /// Returns the kind of the rename that `thread_id` waits in, if it is known to be in one.
    fn find_rename_kind(&self, thread_id: u32) -> BoxFuture<'_, Option<RenameKind>> {
        SystemCall::read_call(thread_id).map(|call| call?.find_rename_kind()).boxed()
    }
}

impl dyn CallClassifier {
    pub(crate) async fn wait_for_call(&self, thread_id: u32) -> KernelCall {
        for read_count in 1..=MAX_READ_COUNT {
            if let Some(call) = self.classify_call(thread_id) {
                return call;
            } else if read_count >= UNDELAYED_READ_COUNT {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        KernelCall::Hidden
    }
}

/// Reads `/proc/TID/stack`. Symbol names are no stable interface, so every call is `Hidden` until
/// `verify_symbols` has succeeded.
#[derive(Default)]
pub(crate) struct StackClassifier {
    is_verified: AtomicBool,
    probe: Mutex<Option<Probe>>,
}

struct Probe {
    thread_id: u32,
    latest_call: KernelCall,
}

impl StackClassifier {
    /// Makes a permission check and a `stat` of `mount_point`, and enables the hints if their stacks
    /// are classified correctly. Returns whether they are.
    pub(crate) fn verify_symbols(&self, mount_point: &Path) -> bool {
        let access_call = self.run_probe(|| {
            _ = rustix::fs::access(mount_point, rustix::fs::Access::EXEC_OK);
        });
        let stat_call = self.run_probe(|| {
            _ = rustix::fs::stat(mount_point);
        });
        let is_verified = access_call.is_permission_check() && !stat_call.is_permission_check();
        self.is_verified.store(is_verified, Ordering::Relaxed);
        is_verified
    }

    fn run_probe(&self, system_call: impl FnOnce() + Send) -> KernelCall {
        let run_call = |thread_id| {
            *self.probe.lock() = Some(Probe { thread_id, latest_call: KernelCall::Unknown });
            system_call();
            self.probe.lock().take().expect("only this function takes the probe").latest_call
        };
        run_on_own_thread(run_call).unwrap_or(KernelCall::Unknown)
    }

    /// Returns the lock that `thread_id` holds during its LOOKUP or GETATTR, if its stack shows that.
    /// Without stacks, a rename counts as holding its lock during its path walks too.
    pub(crate) fn find_kernel_lock(&self, thread_id: u32) -> Option<KernelLock> {
        if self.is_verified.load(Ordering::Relaxed) {
            return read_stack(thread_id, classify_lock).ok()?;
        }
        self.find_rename_kind(thread_id).now_or_never()?.map(|_| KernelLock::Rename)
    }

    /// Call this for each GETATTR. A lease could answer the probe's without any classification.
    pub(crate) fn observe_request(&self, thread_id: u32) {
        if !self.is_verified.load(Ordering::Relaxed)
            && let Some(probe) = self.probe.lock().as_mut()
            && probe.thread_id == thread_id
        {
            let call = (0..MAX_READ_COUNT).find_map(|_| {
                std::thread::sleep(RETRY_DELAY);
                read_call(thread_id)
            });
            probe.latest_call = call.unwrap_or(KernelCall::Unknown);
        }
    }
}

impl CallClassifier for StackClassifier {
    fn classify_call(&self, thread_id: u32) -> Option<KernelCall> {
        if self.is_verified.load(Ordering::Relaxed) {
            read_call(thread_id)
        } else {
            Some(KernelCall::Hidden)
        }
    }
}

fn read_call(thread_id: u32) -> Option<KernelCall> {
    read_stack(thread_id, classify_stack).unwrap_or(Some(KernelCall::Hidden))
}

fn read_stack<T>(thread_id: u32, classify: impl FnOnce(&str) -> T) -> std::io::Result<T> {
    let mut buffer = [0; STACK_BUFFER_BYTES];
    let byte_count =
        STACK_FILES.with_borrow_mut(|files| read_stack_file(files, thread_id, &mut buffer))?;
    Ok(classify(&String::from_utf8_lossy(&buffer[..byte_count])))
}

/// A file belongs to one thread, not to its ID, so it fails after that thread's exit.
fn read_stack_file(
    files: &mut FxHashMap<u32, File>,
    thread_id: u32,
    buffer: &mut [u8],
) -> std::io::Result<usize> {
    if let Some(Ok(byte_count)) = files.get(&thread_id).map(|file| file.read_at(buffer, 0)) {
        return Ok(byte_count);
    } else if files.len() >= MAX_STACK_FILE_COUNT {
        files.clear();
    }
    let file = File::open(format!("/proc/{thread_id}/stack"))?;
    files.entry(thread_id).insert_entry(file).get().read_at(buffer, 0)
}

/// Each line of `stack` is `[<0>] function.suffix+0x1/0x2 [module]`, the innermost first.
fn list_functions(stack: &str) -> Vec<&str> {
    stack.lines().filter_map(|line| line.split([' ', '+', '.']).nth(1)).collect()
}

/// A rename within one directory has the same stack as one between two.
fn classify_lock(stack: &str) -> Option<KernelLock> {
    let functions = list_functions(stack);
    if functions.contains(&"fuse_dentry_revalidate") && functions.contains(&"lookup_fast") {
        return Some(KernelLock::None);
    }
    let has_substring = |text| functions.iter().any(|function| function.contains(text));
    let locks = [("renameat2", KernelLock::Rename), ("unlinkat", KernelLock::Inode)];
    let (_, lock) = locks.into_iter().find(|(call, _)| has_substring(*call))?;
    (!functions.contains(&"link_path_walk")).then_some(lock)
}

/// Returns whether the sleeping `thread_id` looks up the existing file of a `link`.
pub(crate) fn is_link_source_lookup(thread_id: u32) -> bool {
    let is_source_lookup = |stack: &str| {
        let functions = list_functions(stack);
        functions.iter().any(|it| it.ends_with("_linkat") || it.ends_with("_sys_link"))
            && functions.contains(&"filename_lookup")
    };
    read_stack(thread_id, is_source_lookup).unwrap_or(false)
}

/// Returns whether `thread_id` waits for a lock in a function that runs under another lock.
pub(crate) fn waits_for_nested_lock(thread_id: u32) -> bool {
    let is_nested_wait = |stack: &str| {
        let callers =
            ["lock_rename", "lock_two_", "vfs_rename", "vfs_rmdir", "vfs_unlink", "vfs_link"];
        !stack.contains("fuse_") && callers.into_iter().any(|name| stack.contains(name))
    };
    read_stack(thread_id, is_nested_wait).unwrap_or(false)
}

/// What the kernel does with the reply to a LOOKUP.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LookupOrigin {
    /// It compares the reply with a cached dentry, and creates none.
    pub(crate) is_revalidation: bool,
    /// The caller may keep the inode, and repeats its walk after `ESTALE`.
    pub(crate) is_walk: bool,
    /// The name is one that the caller creates, removes or renames, and it keeps no reference.
    pub(crate) is_operand: bool,
    /// The caller holds no lock, so a wait delays no other call.
    pub(crate) is_unlocked: bool,
}

impl LookupOrigin {
    pub(crate) fn may_be_revalidation(self) -> bool {
        self.is_revalidation || self == Self::default()
    }

    /// Classifies the LOOKUP of `thread_id`. Every field is false if the stack is unreadable.
    pub(crate) async fn read_origin(thread_id: u32) -> Self {
        let classify = |stack: &str| {
            let has_any = |names: &[&str]| names.iter().any(|name| stack.contains(name));
            let is_walk = has_any(&["link_path_walk", "path_lookupat", "path_openat"]);
            classify_stack(stack).map(|_| Self {
                is_revalidation: has_any(&["fuse_dentry_revalidate"]),
                is_walk,
                is_unlocked: classify_lock(stack) == Some(KernelLock::None),
                is_operand: !is_walk
                    && has_any(&["renameat2", "rmdir", "unlinkat", "filename_create"]),
            })
        };
        wait_for_stack(thread_id, classify).await.unwrap_or_default()
    }
}

/// Reads the stack of `thread_id` until `classify` accepts it. Returns `None` if it is unreadable.
async fn wait_for_stack<T>(thread_id: u32, classify: impl Fn(&str) -> Option<T>) -> Option<T> {
    for _ in 0..MAX_SLEEP_POLL_COUNT {
        if let Some(output) = read_stack(thread_id, &classify).ok()? {
            return Some(output);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    None
}

/// Returns whether `thread_id` has sent its request from the kernel's `function`, if its stack shows that.
pub(crate) async fn is_in_function(thread_id: u32, function: &str) -> Option<bool> {
    wait_for_stack(thread_id, |stack| classify_stack(stack).map(|_| stack.contains(function))).await
}

/// Waits until `thread_id` is in none of the kernel's `functions`, for at most `MAX_READ_COUNT`
/// polls. That includes a thread that has exited, one that stays on a CPU, and a hidden one that sleeps.
pub(crate) async fn wait_for_return(thread_id: u32, functions: &[&str]) {
    let find_function = |stack: &str| {
        classify_stack(stack).map(|_| functions.iter().any(|name| stack.contains(name)))
    };
    let mut was_running = false;
    for poll_index in 0..MAX_READ_COUNT {
        match read_stack(thread_id, find_function) {
            // At the first poll, the reply may not have woken the thread yet.
            Err(_) if poll_index == 0 || is_runnable(thread_id) => {}
            Ok(Some(true)) => was_running = false,
            Ok(None) if !was_running => was_running = true,
            _ => return,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn is_runnable(thread_id: u32) -> bool {
    let status = procfs::process::Process::new(thread_id.cast_signed()).and_then(|it| it.status());
    status.is_ok_and(|status| status.state.starts_with('R'))
}

/// How far a thread is with the reply to a SETATTR, LINK or CREATE.
pub(crate) enum ReplyProgress {
    Pending,
    /// It has applied the size, and waits for a page.
    DroppingPages,
    /// It sleeps in such a request. A reply would have woken it, so that may be its next one.
    Sleeping,
    /// Its stack is hidden. It is runnable, and has used this much CPU time.
    Runnable(Duration),
    /// That includes a thread that has exited, and a hidden one that sleeps.
    Finished,
}

/// Returns `None` if `thread_id` is on a CPU.
pub(crate) fn read_reply_progress(thread_id: u32) -> Option<ReplyProgress> {
    let classify = |stack: &str| {
        let functions = ["fuse_do_setattr", "fuse_link", "fuse_create_open"];
        if !functions.iter().any(|name| stack.contains(name)) {
            classify_stack(stack).map(|_| ReplyProgress::Finished)
        } else if stack.contains("folio_wait") || stack.contains("_page") {
            Some(ReplyProgress::DroppingPages)
        } else if stack.contains("request_wait_answer") && !is_runnable(thread_id) {
            Some(ReplyProgress::Sleeping)
        } else {
            Some(ReplyProgress::Pending)
        }
    };
    let read_cpu_time = || {
        let text = std::fs::read_to_string(format!("/proc/{thread_id}/schedstat")).ok()?;
        text.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    read_stack(thread_id, classify).unwrap_or_else(|_| match is_runnable(thread_id) {
        true => read_cpu_time().filter(|time| !time.is_zero()).map(ReplyProgress::Runnable),
        false => Some(ReplyProgress::Finished),
    })
}

/// The kernel truncates the stack of a thread that runs, which gives `None`.
fn classify_stack(stack: &str) -> Option<KernelCall> {
    let functions = list_functions(stack);
    let has_function = |name| functions.contains(&name);
    let has_substring = |text| functions.iter().any(|function| function.contains(text));
    // An unwinder that guesses also lists stale frames.
    if has_function("fuse_permission") && !has_function("fuse_getattr") {
        let is_walk = has_function("link_path_walk") || has_substring("chdir");
        Some(if is_walk { KernelCall::WalkPermissionCheck } else { KernelCall::PermissionCheck })
    } else if has_function("vfs_statx") {
        Some(KernelCall::PathStat)
    } else if has_substring("renameat2") {
        Some(KernelCall::Rename)
    } else {
        let entry_points = ["sys_", "syscall", "ret_from_fork"];
        entry_points.into_iter().any(has_substring).then_some(KernelCall::Unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::KernelCall::*;
    use super::*;

    #[test]
    fn only_an_unambiguous_stack_is_a_permission_check() {
        let cases = [
            (
                "fuse_do_getattr fuse_permission link_path_walk.part.0 vfs_statx",
                Some(WalkPermissionCheck),
            ),
            ("fuse_do_getattr fuse_permission may_delete do_renameat2", Some(PermissionCheck)),
            ("fuse_do_getattr fuse_permission fuse_getattr vfs_statx", Some(PathStat)),
            ("fuse_getattr vfs_statx_fd __x64_sys_statx", Some(Unknown)),
            ("fuse_lookup filename_renameat2", Some(Rename)),
            ("request_wait_answer", None),
            ("", None),
        ];
        for (functions, expected_call) in cases {
            let lines =
                functions.split_whitespace().map(|name| format!("[<0>] {name}+0x1/0x2 [fuse]\n"));
            assert_eq!(classify_stack(&lines.collect::<String>()), expected_call, "{functions}");
        }
    }
}
