//! The names that follow that of a LOOKUP in its caller's path. FUSE omits them, so they come from the
//! arguments of the caller's system call. They only select leases, so a wrong or missing one costs only time.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use tokio::sync::Semaphore;
use varve_proto::{LastRead, Name, PathHint};

use crate::call_stack::is_verified;
use crate::caller_memory::can_trace_callers;
use crate::own_thread::OwnThreadPool;
use crate::system_call::SystemCall;

/// A read of a caller's memory can wait for a page fault or a lock, and so for this mount.
const READ_TIMEOUT: Duration = Duration::from_millis(20);
/// Bounds the threads that such reads block.
static READ_PERMITS: Semaphore = Semaphore::const_new(16);

pub(crate) struct HintReader {
    /// `None` if this process may read no caller's memory.
    threads: Option<OwnThreadPool>,
}

impl HintReader {
    pub(crate) fn new() -> Self {
        Self { threads: can_trace_callers(false).then(|| OwnThreadPool::new(libc::STDERR_FILENO)) }
    }

    /// Returns the hint for the LOOKUP of `name` by `thread_id`, in the directory `parent_name`.
    pub(crate) async fn read_hint(
        &self,
        thread_id: u32,
        parent_name: Option<Name>,
        name: &Name,
    ) -> Option<PathHint> {
        let (threads, permit) = (self.threads.as_ref()?, READ_PERMITS.try_acquire().ok()?);
        let (sender, receiver) = mpsc::channel();
        let read_paths = move || {
            let _permit = permit;
            let call = SystemCall::poll_call(thread_id).ok_or(io::ErrorKind::NotFound)?;
            _ = sender.send(call.read_paths());
            Ok(())
        };
        threads.run_call(read_paths, |_| tokio::time::sleep(READ_TIMEOUT)).await.ok()?;
        find_hint(&receiver.try_recv().ok()?, parent_name.as_ref(), name)
    }
}

/// Prefers the first occurrence of `name` in `paths` that follows `parent_name`.
fn find_hint(paths: &[Vec<u8>], parent_name: Option<&Name>, name: &Name) -> Option<PathHint> {
    let paths = Vec::from_iter(paths.iter().map(|path| {
        Vec::from_iter(path.split(|&byte| byte == b'/').filter(|it| !matches!(it, [] | [b'.'])))
    }));
    let splits = paths.iter().flat_map(|path| (0..path.len()).map(|index| path.split_at(index)));
    let (_, rest) =
        splits.filter(|(_, rest)| rest[0] == name.as_bytes()).min_by_key(|(ancestors, _)| {
            ancestors.last().copied() != parent_name.map(Name::as_bytes)
        })?;
    let names = Vec::from_iter(rest[1..].iter().map_while(|bytes| Name::new(bytes).ok()));
    let last_read = if is_verified() { LastRead::Permissions } else { LastRead::AllAttributes };
    (!names.is_empty()).then_some(PathHint { names, last_read })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hint_has_the_names_after_the_best_match() {
        let cases: [(&[&str], &str, &str); 8] = [
            (&["/mnt/a/b//c/./d/"], "a", "c/d"),
            (&["b/c"], "a", "c"),
            (&["/a/b/c/../d"], "a", "c"),
            (&["/a/b"], "a", ""),
            (&["/a/link/c"], "a", ""),
            (&["/b/x/a/b/c"], "a", "c"),
            (&["/x/b/source", "/a/b/target"], "a", "target"),
            (&["/x/b/source", "/a/b/target"], "x", "source"),
        ];
        for (paths, parent_name, expected_names) in cases {
            let paths = Vec::from_iter(paths.iter().map(|path| path.as_bytes().to_vec()));
            let hint =
                find_hint(&paths, Name::new(parent_name).ok().as_ref(), &Name::new("b").unwrap());
            let names = Vec::from_iter(hint.iter().flat_map(|it| &it.names).map(Name::to_string));
            assert_eq!(names.join("/"), expected_names, "{paths:?}");
        }
    }
}
