//! Callers that contend through system calls on several mounts, and whose history is recorded.
//!
//! Each call names one entry of an open directory, so it is one operation of the model. The
//! directories that move are made beforehand, because a system call reveals no directory handle.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use fastrand::Rng;
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags};
use rustix::io::{Errno as SystemErrno, Result as SystemResult};
use varve_check::history::{History, Outcome, Recorder};
use varve_check::workload::read_initial_state;
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::{
    Attributes, Change, ChangeOutput, Credentials, DirectoryEntry, DirectoryHandle, Errno,
    FileHandle, FileKind, InodeId, LayoutRequest, LinkSource, Listing, Name, NewFile, Node,
    Permissions, Query, QueryOutput, RenameMode, Timestamp,
};

use crate::names::generate_random_key;
use crate::threads::block_on_future;

/// One fixed directory for each of these stripe counts.
const STRIPE_COUNTS: [i16; 3] = [-1, 1, 1];
/// Names in each fixed directory, for files and for moving directories.
const FILE_NAMES: [&str; 3] = ["f0", "f1", "f2"];
const DIRECTORY_NAMES: [&str; 2] = ["d0", "d1"];
const FILE_MODE: u16 = 0o600;
/// Each unknown outcome widens the checker's search, so the callers only read after this many.
const MAX_UNKNOWN_COUNT: usize = 100;
/// Keeps a caller whose calls fail at once from filling the history.
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// The directories that one caller on each mount works in, and their record.
pub(super) struct MountGroup {
    recorder: Recorder,
    credentials: Credentials,
    /// The paths are relative to a mount. The attributes are those at creation.
    fixed_directories: Vec<(PathBuf, DirectoryHandle, Attributes)>,
    moving_directories: Vec<Node>,
    unknown_count: AtomicUsize,
}

fn create_name(name: impl AsRef<[u8]>) -> Name {
    Name::new(name).expect("the name is valid")
}

/// Returns `None` if the call got no answer. `ESTALE` means that the kernel gave up its retries.
fn convert_errno(errno: SystemErrno) -> Option<Errno> {
    let is_answer = !matches!(errno, SystemErrno::AGAIN | SystemErrno::STALE);
    is_answer.then(|| Errno(errno.raw_os_error() as u8))
}

impl MountGroup {
    /// Run it before any fault.
    pub(super) fn create_directories(connector: &Connector) -> anyhow::Result<Self> {
        block_on_future(async {
            let client = connector.create_client(ClientOptions::default());
            let mut group = Self {
                recorder: Recorder::new(read_initial_state(&client).await?, || 0),
                credentials: client.get_credentials().clone(),
                fixed_directories: Vec::new(),
                moving_directories: Vec::new(),
                unknown_count: AtomicUsize::new(0),
            };
            let base_name = format!("chaos-{:x}", generate_random_key());
            let base = group.create_directory(&client, client.get_root(), &base_name, -1).await?;
            for (index, stripe_count) in STRIPE_COUNTS.into_iter().enumerate() {
                let name = index.to_string();
                let fixed = group.create_directory(&client, base, &name, stripe_count).await?;
                let moving = group.create_directory(&client, fixed, "d0", stripe_count).await?;
                // No rename can replace a directory that has an entry.
                group.create_directory(&client, moving, "entry", 1).await?;
                let attributes = client.get_attributes_of(Node::Directory(fixed)).await?;
                group.fixed_directories.push((Path::new(&base_name).join(name), fixed, attributes));
                group.moving_directories.push(Node::Directory(moving));
            }
            client.close().await;
            Ok(group)
        })
    }

    async fn create_directory(
        &self,
        client: &Client,
        parent: DirectoryHandle,
        name: &str,
        stripe_count: i16,
    ) -> anyhow::Result<DirectoryHandle> {
        let (name, layout) = (create_name(name), LayoutRequest::StripeCount(stripe_count));
        let change = Change::Mkdir { parent, name, mode: 0o755, layout };
        let index = self.recorder.add_change(&self.credentials, &change);
        let submission = self.recorder.start_submission(index);
        let output = client.change(change).await?.output;
        self.recorder.finish_submission(submission, Outcome::Replied(Ok(output)));
        match output {
            ChangeOutput::Created { node: Node::Directory(directory), .. } => Ok(directory),
            output => bail!("mkdir returned {output:?}"),
        }
    }

    /// Runs one caller on each mount while `run_faults` runs, then lists every directory through
    /// every mount.
    pub(super) fn record_history(
        &self,
        mount_points: &[PathBuf],
        seed: u64,
        timeout: Duration,
        run_faults: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<History> {
        let mut random = Rng::with_seed(seed);
        let create_caller =
            |path: &PathBuf| MountCaller::open_directories(self, path, random.fork());
        let callers = mount_points.iter().map(create_caller).collect::<Result<Vec<_>, _>>()?;
        let is_stopping = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            let start_caller = |caller: MountCaller<'_>| caller.run_calls(is_stopping, timeout);
            let threads: Vec<_> =
                callers.into_iter().map(|it| scope.spawn(move || start_caller(it))).collect();
            let result = run_faults();
            is_stopping.store(true, Relaxed);
            threads
                .into_iter()
                .map(|it| it.join().expect("a caller panicked"))
                .fold(result, Result::and)
        })?;
        Ok(self.recorder.get_history())
    }

    fn identify_node(&self, inode: u64) -> Node {
        let directory = self.moving_directories.iter().find(|node| node.get_inode().0 == inode);
        let file = FileHandle { inode: InodeId(inode), kind: FileKind::Regular };
        directory.copied().unwrap_or(Node::File(file))
    }
}

/// A name in the fixed directory `index`.
#[derive(Clone, Copy)]
struct Entry {
    index: usize,
    name: &'static str,
}

struct MountCaller<'a> {
    group: &'a MountGroup,
    directories: Vec<File>,
    random: Rng,
}

impl<'a> MountCaller<'a> {
    fn open_directories(group: &'a MountGroup, mount: &Path, random: Rng) -> anyhow::Result<Self> {
        // With O_PATH, closing the descriptor in a child process sends the mount no request.
        let open_directory = |(path, ..): &(PathBuf, _, _)| {
            let path = mount.join(path);
            let result = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            result.map(File::from).with_context(|| format!("cannot open {path:?}"))
        };
        let directories = group.fixed_directories.iter().map(open_directory);
        Ok(Self { group, directories: directories.collect::<Result<_, _>>()?, random })
    }

    fn run_calls(mut self, is_stopping: &AtomicBool, timeout: Duration) -> anyhow::Result<()> {
        while !is_stopping.load(Relaxed) {
            if !self.run_random_call() {
                std::thread::sleep(RETRY_DELAY);
            }
        }
        let deadline = Instant::now() + timeout;
        while !(0..self.directories.len()).all(|index| self.list_directory(index)) {
            ensure!(Instant::now() < deadline, "a mount still fails {timeout:?} after the faults");
            std::thread::sleep(RETRY_DELAY);
        }
        Ok(())
    }

    /// Returns whether the call got a final answer.
    fn run_random_call(&mut self) -> bool {
        let choice = self.random.u32(..100);
        let names = if choice.is_multiple_of(3) { &DIRECTORY_NAMES[..] } else { &FILE_NAMES[..] };
        let [entry, target] = [(); 2].map(|()| Entry {
            index: self.random.usize(..STRIPE_COUNTS.len()),
            name: names[self.random.usize(..names.len())],
        });
        let is_file = names == FILE_NAMES;
        match choice {
            0..10 => self.list_directory(entry.index),
            _ if self.group.unknown_count.load(Relaxed) >= MAX_UNKNOWN_COUNT => {
                self.stat_entry(entry)
            }
            10..25 if is_file => self.create_file(entry),
            25..40 if is_file => self.link_file(entry, target),
            40..55 if is_file => self.unlink_file(entry),
            40..75 => self.rename_entry(entry, target),
            _ => self.stat_entry(entry),
        }
    }

    fn locate_entry(&self, entry: Entry) -> (DirectoryHandle, Name) {
        (self.group.fixed_directories[entry.index].1, create_name(entry.name))
    }

    fn record_change(
        &self,
        change: Change,
        call: impl FnOnce() -> SystemResult<ChangeOutput>,
    ) -> bool {
        let MountGroup { recorder, credentials, unknown_count, .. } = self.group;
        let submission = recorder.start_submission(recorder.add_change(credentials, &change));
        let outcome = match call().map_err(convert_errno) {
            Ok(output) => Outcome::Replied(Ok(output)),
            Err(Some(Errno::EIO)) => Outcome::Unknown,
            Err(Some(errno)) => Outcome::Replied(Err(errno)),
            Err(None) => Outcome::NotApplied,
        };
        recorder.finish_submission(submission, outcome);
        unknown_count.fetch_add((outcome == Outcome::Unknown).into(), Relaxed);
        matches!(outcome, Outcome::Replied(_))
    }

    fn record_query(&self, query: Query, call: impl FnOnce() -> SystemResult<QueryOutput>) -> bool {
        let MountGroup { recorder, credentials, .. } = self.group;
        let start_time = recorder.start_query();
        let result = match call().map_err(convert_errno) {
            Ok(output) => Ok(output),
            Err(Some(errno)) => Err(errno),
            Err(None) => return false,
        };
        recorder.finish_query(start_time, credentials, query, result);
        true
    }

    fn create_file(&self, entry: Entry) -> bool {
        let (parent, name) = self.locate_entry(entry);
        let change = Change::Create { parent, name, file: NewFile::Regular, mode: FILE_MODE };
        self.record_change(change, || {
            let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mode = Mode::from_raw_mode(FILE_MODE.into());
            let file = rustix::fs::openat(&self.directories[entry.index], entry.name, flags, mode)?;
            // Without the inode number, the outcome has to be recorded as unknown.
            let status = File::from(file).metadata().map_err(|_| SystemErrno::IO)?;
            let mode = status.mode() as u16 & varve_proto::MODE_MASK;
            Ok(ChangeOutput::Created {
                node: self.group.identify_node(status.ino()),
                permissions: Permissions { mode, uid: status.uid(), gid: status.gid() },
                time: Timestamp(status.mtime() * 1_000_000_000 + status.mtime_nsec()),
            })
        })
    }

    /// Links through a descriptor, because the model has to know which inode was linked.
    fn link_file(&self, source: Entry, target: Entry) -> bool {
        let mut source_file = None;
        let is_answered = self.record_lookup(source, || {
            let (directory, flags) =
                (&self.directories[source.index], OFlags::PATH | OFlags::CLOEXEC);
            let descriptor = rustix::fs::openat(directory, source.name, flags, Mode::empty())?;
            let inode = rustix::fs::fstat(&descriptor)?.st_ino;
            source_file = Some((descriptor, self.group.identify_node(inode)));
            Ok(inode)
        });
        let Some((descriptor, Node::File(file))) = source_file else { return is_answered };
        let (parent, name) = self.locate_entry(target);
        self.record_change(Change::create_link(LinkSource::File(file), parent, name), || {
            let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
            let directory = &self.directories[target.index];
            rustix::fs::linkat(CWD, path, directory, target.name, AtFlags::SYMLINK_FOLLOW)?;
            Ok(ChangeOutput::Done)
        })
    }

    fn unlink_file(&self, entry: Entry) -> bool {
        let (parent, name) = self.locate_entry(entry);
        self.record_change(Change::create_unlink(parent, name), || {
            rustix::fs::unlinkat(&self.directories[entry.index], entry.name, AtFlags::empty())?;
            Ok(ChangeOutput::Done)
        })
    }

    fn rename_entry(&self, source: Entry, target: Entry) -> bool {
        let change = Change::create_rename(
            self.locate_entry(source),
            self.locate_entry(target),
            RenameMode::Replace,
        );
        self.record_change(change, || {
            let [from, to] = [source, target].map(|entry| &self.directories[entry.index]);
            rustix::fs::renameat(from, source.name, to, target.name)?;
            Ok(ChangeOutput::Done)
        })
    }

    fn record_lookup(&self, entry: Entry, find_inode: impl FnOnce() -> SystemResult<u64>) -> bool {
        let (parent, name) = self.locate_entry(entry);
        let query = Query::Lookup { parent, name, requests_lease: false, stats_file: false };
        self.record_query(query, || {
            Ok(QueryOutput::Entry { node: self.group.identify_node(find_inode()?), lease: None })
        })
    }

    fn stat_entry(&self, entry: Entry) -> bool {
        self.record_lookup(entry, || {
            let directory = &self.directories[entry.index];
            Ok(rustix::fs::statat(directory, entry.name, AtFlags::empty())?.st_ino)
        })
    }

    fn list_directory(&self, index: usize) -> bool {
        let (_, directory, attributes) = self.group.fixed_directories[index];
        self.record_query(Query::OpenListing { directory }, || {
            let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
            let descriptor =
                rustix::fs::openat(&self.directories[index], ".", flags, Mode::empty())?;
            let mut entries = Vec::new();
            for entry in Dir::new(descriptor)? {
                let entry = entry?;
                // `.` and `..` are no valid names.
                if let Ok(name) = Name::new(entry.file_name().to_bytes()) {
                    entries
                        .push(DirectoryEntry { name, node: self.group.identify_node(entry.ino()) });
                }
            }
            // readdir returns no attributes, so the counts are derived from the entries.
            let link_count = 2 + entries.iter().filter(|it| it.node.is_directory()).count() as u32;
            let attributes = Attributes { link_count, size: entries.len() as u64, ..attributes };
            Ok(QueryOutput::Listing(Box::new(Listing {
                attributes,
                entries,
                listings: Vec::new(),
            })))
        })
    }
}
