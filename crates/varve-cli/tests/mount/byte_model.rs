//! Random concurrent calls on one file from three mounts, checked against the byte-level model.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use varve_check::coherence::{FileCall, FileOperation, check_file_history};
use varve_cluster::testing::require_fuse;
use varve_proto::{LockClass, LockMode, LockRequest, MAX_FILE_BYTES, STRIPE_UNIT_BYTES};

use self::CallKind::*;
use crate::fixture::{MountedCluster, WRITABLE_MAPPINGS, require_writable_mappings, start_cluster};
use crate::locks::control_lock;
use crate::other_kernels::{KernelFilter, UNKNOWN_SYMBOLS, UNTRACEABLE_CALLERS, mount_with_filter};
use crate::raw_io::{AioContext, SharedMapping};

const FILE_COUNT: u64 = 12;
/// Nodes take turns at a mapped file, so its history takes longer.
const MAPPED_FILE_COUNT: u64 = 3;
const THREADS_PER_MOUNT: usize = 2;
const CALLS_PER_THREAD: usize = 150;
/// After this many calls of each thread, all only read. Reads that overlap many writes allow almost
/// any result, and how many do depends on the machine.
const CALLS_PER_ROUND: usize = 15;
const QUIET_CALL_COUNT: usize = 4;
const TAIL_READ_BYTES: usize = 60_000;
const MAX_CALL_BYTES: usize = 6000;
/// Calls start within this many bytes, so that they share pages.
const WINDOW_BYTES: u64 = 16_000;

#[derive(Clone, Copy, PartialEq)]
enum CallKind {
    Read,
    Overwrite,
    Append,
    Truncate,
    Stat,
    SeekEnd,
    Fsync,
    Reopen,
    Lock,
    Chmod,
    /// With this kind, the file starts with a size that covers the window, and keeps at least that.
    Store,
    Load,
    Msync,
    Sendfile,
    AsynchronousRead,
    AsynchronousWrite,
    /// An asynchronous write beyond the largest size, which the kernel undoes with a truncation.
    FailedWrite,
    /// These two read across the end of the file, for which the kernel uses its own size.
    AsynchronousTailRead,
    TailSendfile,
    /// Lets other threads use the file alone, so that they cache and buffer.
    Sleep,
}

/// One thread's descriptors and history.
struct Caller<'a> {
    node: usize,
    path: PathBuf,
    clock: &'a AtomicU64,
    random: fastrand::Rng,
    window_start: u64,
    /// Owns this thread's locks, and is never reopened.
    lock_file: File,
    lock_owner: u64,
    reader: File,
    writer: File,
    appender: File,
    minimum_size: u64,
    /// Of `minimum_size` bytes, unless that is 0.
    mapping: Option<SharedMapping>,
    aio_context: AioContext,
    calls: Vec<FileCall>,
}

impl<'a> Caller<'a> {
    fn new(node: usize, path: PathBuf, clock: &'a AtomicU64, seed: u64, window_start: u64) -> Self {
        let minimum_size = path.metadata().unwrap().len();
        let open_file = || File::options().read(true).write(true).open(&path).unwrap();
        Self {
            node,
            clock,
            random: fastrand::Rng::with_seed(seed),
            window_start,
            lock_file: open_file(),
            lock_owner: seed,
            reader: File::open(&path).unwrap(),
            writer: open_file(),
            appender: File::options().append(true).open(&path).unwrap(),
            minimum_size,
            mapping: (minimum_size > 0)
                .then(|| SharedMapping::new(&open_file(), minimum_size as usize)),
            aio_context: AioContext::new(),
            calls: Vec::new(),
            path,
        }
    }

    /// With `allows_refusals`, a call that gives `EBUSY` must have no effect.
    fn record_call(&mut self, kind: CallKind, allows_refusals: bool) {
        let start_time = self.clock.fetch_add(1, Ordering::SeqCst);
        let operation = match self.execute_call(kind) {
            Err(error) if allows_refusals && error.raw_os_error() == Some(libc::EBUSY) => None,
            result => result.unwrap(),
        };
        let Some(operation) = operation else { return };
        let end_time = self.clock.fetch_add(1, Ordering::SeqCst);
        self.calls.push(FileCall {
            node: self.node,
            handle: self.lock_owner,
            start_time,
            end_time,
            operation,
            is_successful: true,
        });
    }

    fn execute_call(&mut self, kind: CallKind) -> std::io::Result<Option<FileOperation>> {
        let mut offset = self.window_start + self.random.u64(..WINDOW_BYTES);
        let mut data = vec![0; self.random.usize(16..MAX_CALL_BYTES)];
        self.random.fill(&mut data);
        Ok(Some(match kind {
            Read => {
                let length = data.len() as u64;
                offset = offset.saturating_sub(length / 2);
                let byte_count = self.reader.read_at(&mut data, offset)?;
                data.truncate(byte_count);
                FileOperation::Read { offset, length, data }
            }
            AsynchronousTailRead | TailSendfile => {
                data.resize(TAIL_READ_BYTES, 0);
                let byte_count = match kind {
                    TailSendfile => self.send_bytes(&mut data, offset)?,
                    _ => self.aio_context.transfer_bytes(&self.reader, false, &mut data, offset)?,
                };
                data.truncate(byte_count);
                FileOperation::Read { offset, length: TAIL_READ_BYTES as u64, data }
            }
            Overwrite => {
                self.writer.write_all_at(&data, offset)?;
                FileOperation::Write { offset, data }
            }
            Append => {
                self.appender.write_all(&data)?;
                // Reads follow the end of the file.
                if self.mapping.is_none() {
                    self.window_start =
                        self.appender.stream_position()?.saturating_sub(WINDOW_BYTES / 2);
                }
                FileOperation::Append { offset: None, data }
            }
            Truncate => {
                let size = if self.mapping.is_some() {
                    self.minimum_size + offset - self.window_start
                } else {
                    offset
                };
                self.writer.set_len(size)?;
                FileOperation::Truncate { size }
            }
            Store | Load | Msync | Sendfile | AsynchronousRead | AsynchronousWrite => {
                // Half of these calls end in the page that has the end of the file.
                if self.random.bool() {
                    offset = self.minimum_size - data.len() as u64;
                }
                self.access_mapped_range(kind, offset, data)?
            }
            FailedWrite => {
                let result =
                    self.aio_context.transfer_bytes(&self.writer, true, &mut data, MAX_FILE_BYTES);
                let error = result.unwrap_err();
                return if error.raw_os_error() == Some(libc::EFBIG) {
                    Ok(None)
                } else {
                    Err(error)
                };
            }
            Chmod => {
                self.reader.set_permissions(PermissionsExt::from_mode(0o644))?;
                return Ok(None);
            }
            Stat if self.random.bool() => {
                FileOperation::GetSize { size: self.path.metadata()?.len() }
            }
            Stat => FileOperation::GetSize { size: self.reader.metadata()?.len() },
            SeekEnd => FileOperation::GetSize { size: self.reader.seek(SeekFrom::End(0))? },
            Fsync => {
                self.writer.sync_all()?;
                FileOperation::Sync
            }
            Lock => self.set_lock()?,
            Reopen => {
                self.reader =
                    File::options().read(true).write(self.random.bool()).open(&self.path)?;
                self.writer =
                    File::options().read(self.random.bool()).write(true).open(&self.path)?;
                return Ok(None);
            }
            Sleep => {
                std::thread::sleep(Duration::from_millis(self.random.u64(..40)));
                return Ok(None);
            }
        }))
    }

    /// Reads with `sendfile`.
    fn send_bytes(&self, buffer: &mut [u8], mut offset: u64) -> std::io::Result<usize> {
        let copy = tempfile::tempfile()?;
        let byte_count =
            rustix::fs::sendfile(&copy, &self.reader, Some(&mut offset), buffer.len())?;
        copy.read_exact_at(&mut buffer[..byte_count], 0).map(|()| byte_count)
    }

    fn access_mapped_range(
        &self,
        kind: CallKind,
        offset: u64,
        mut data: Vec<u8>,
    ) -> std::io::Result<FileOperation> {
        let (mapping, length) = (self.mapping.as_ref().unwrap(), data.len());
        match kind {
            Store => mapping.store_bytes(offset as usize, &data),
            Load => mapping.load_bytes(offset as usize, &mut data),
            Msync => return mapping.sync_pages().map(|()| FileOperation::Sync),
            Sendfile => assert_eq!(self.send_bytes(&mut data, offset)?, length),
            _ => {
                let is_write = kind == AsynchronousWrite;
                let file = if is_write { &self.writer } else { &self.reader };
                assert_eq!(
                    self.aio_context.transfer_bytes(file, is_write, &mut data, offset)?,
                    length
                );
            }
        }
        Ok(match kind {
            Store | AsynchronousWrite => FileOperation::Write { offset, data },
            _ => FileOperation::Read { offset, length: length as u64, data },
        })
    }

    fn set_lock(&mut self) -> std::io::Result<FileOperation> {
        let modes = [
            (None, libc::F_UNLCK),
            (Some(LockMode::Shared), libc::F_RDLCK),
            (Some(LockMode::Exclusive), libc::F_WRLCK),
        ];
        let (mode, lock_type) = self.random.choice(modes).unwrap();
        let start = self.random.u64(..16);
        let end = start + self.random.u64(..4);
        let request = LockRequest {
            class: LockClass::Range,
            owner: self.lock_owner,
            pid: 0,
            start,
            end,
            mode,
        };
        match control_lock(
            &self.lock_file,
            libc::F_OFD_SETLK,
            lock_type,
            start as i64..end as i64 + 1,
        ) {
            Err(error) if error.raw_os_error() == Some(libc::EAGAIN) => {
                Ok(FileOperation::LockConflict(request))
            }
            result => result.map(|_| FileOperation::SetLock(request)),
        }
    }
}

/// The kernel does not report the offset of an append, but its random bytes identify it.
fn locate_appends(calls: &mut [FileCall], contents: &[u8], mut position: usize) {
    let mut appends: Vec<_> = calls
        .iter_mut()
        .filter_map(|call| match &mut call.operation {
            FileOperation::Append { offset, data } => Some((offset, data)),
            _ => None,
        })
        .collect();
    while !appends.is_empty() {
        let index = appends.iter().position(|(_, data)| contents[position..].starts_with(data));
        let index = index.unwrap_or_else(|| panic!("no whole append is at offset {position}"));
        let (offset, data) = appends.swap_remove(index);
        *offset = Some(position as u64);
        position += data.len();
    }
}

fn describe_call(call: &FileCall) -> String {
    let operation = match &call.operation {
        FileOperation::Read { offset, length, data } => {
            format!("read {offset}+{length}: {} bytes", data.len())
        }
        FileOperation::Write { offset, data } => format!("write {offset}+{}", data.len()),
        FileOperation::Append { offset, data } => format!("append {offset:?}+{}", data.len()),
        operation => format!("{operation:?}"),
    };
    format!("{}..{} node {}: {operation}", call.start_time, call.end_time, call.node)
}

/// With `refreshes_sizes`, each caller makes a `stat` before the reads that end a round.
fn record_history(
    paths: &[PathBuf],
    seed: u64,
    kinds: &[CallKind],
    refreshes_sizes: bool,
    allows_refusals: bool,
) -> Vec<FileCall> {
    let clock = &AtomicU64::new(2);
    let mut random = fastrand::Rng::with_seed(seed);
    let window_start = [0, STRIPE_UNIT_BYTES - WINDOW_BYTES / 2][seed as usize % 2];
    let size = if kinds.contains(&Store) {
        window_start + WINDOW_BYTES + MAX_CALL_BYTES as u64
    } else {
        0
    };
    File::create(&paths[0]).unwrap().set_len(size).unwrap();
    // A close would release locks without a record, so all callers outlive all calls.
    let nodes = (0..paths.len()).cycle().take(paths.len() * THREADS_PER_MOUNT);
    let mut callers: Vec<_> = nodes
        .map(|node| Caller::new(node, paths[node].clone(), clock, random.u64(..), window_start))
        .collect();
    let mut run_calls = |kinds: &[CallKind], call_count| {
        std::thread::scope(|scope| {
            for caller in &mut callers {
                scope.spawn(move || {
                    for _ in 0..call_count {
                        let kind = *caller.random.choice(kinds).unwrap();
                        caller.record_call(kind, allows_refusals);
                    }
                });
            }
        })
    };
    for _ in 0..CALLS_PER_THREAD / CALLS_PER_ROUND {
        run_calls(kinds, CALLS_PER_ROUND);
        if refreshes_sizes {
            run_calls(&[Stat], 1);
        }
        run_calls(&[Read, Stat, AsynchronousTailRead, TailSendfile], QUIET_CALL_COUNT);
    }
    let mut calls: Vec<_> = callers.into_iter().flat_map(|caller| caller.calls).collect();
    let contents = std::fs::read(&paths[0]).unwrap();
    locate_appends(&mut calls, &contents, size as usize);
    let data = contents.get(window_start as usize..).unwrap_or_default().to_vec();
    let final_read =
        FileOperation::Read { offset: window_start, length: data.len() as u64 + 1, data };
    for (start_time, operation) in
        [(0, FileOperation::Truncate { size }), (clock.load(Ordering::SeqCst), final_read)]
    {
        let end_time = start_time + 1;
        calls.push(FileCall {
            node: 0,
            handle: 0,
            start_time,
            end_time,
            operation,
            is_successful: true,
        });
    }
    calls.sort_by_key(|call| call.start_time);
    calls
}

fn check_random_calls(kinds: &[CallKind]) {
    check_histories(kinds, false).unwrap();
}

/// Returns the first violation of the model. Any other failure panics.
fn check_histories(kinds: &[CallKind], refreshes_sizes: bool) -> anyhow::Result<()> {
    if kinds.contains(&Store) && !require_writable_mappings() {
        return Ok(());
    }
    let options: &[&str] = if kinds.contains(&Store) { &[WRITABLE_MAPPINGS] } else { &[] };
    let Some(mounts) = MountedCluster::start_with_options(options) else { return Ok(()) };
    let third = mounts.cluster.get_scratch_path("third");
    std::fs::create_dir(&third).unwrap();
    mounts.cluster.run_successfully([&["mount", third.to_str().unwrap()], options].concat());
    check_mounts(&mounts, &third, kinds, refreshes_sizes, false)
}

/// Runs `kinds` on mounts that see the kernel through `filter`.
fn check_filtered_calls(filter: KernelFilter, kinds: &[CallKind]) {
    if kinds.contains(&Store) && !require_writable_mappings() {
        return;
    }
    let options: &[&str] = if kinds.contains(&Store) { &[WRITABLE_MAPPINGS] } else { &[] };
    let Some(cluster) = require_fuse().then(start_cluster) else { return };
    let [first, second, third] =
        ["first", "second", "third"].map(|name| mount_with_filter(&cluster, name, filter, options));
    let mounts = MountedCluster { cluster, first, second };
    check_mounts(&mounts, &third, kinds, false, filter == UNTRACEABLE_CALLERS).unwrap();
}

fn check_mounts(
    mounts: &MountedCluster,
    third: &Path,
    kinds: &[CallKind],
    refreshes_sizes: bool,
    allows_refusals: bool,
) -> anyhow::Result<()> {
    let file_count = if kinds.contains(&Store) { MAPPED_FILE_COUNT } else { FILE_COUNT };
    let file_count =
        std::env::var("VARVE_TEST_FILE_COUNT").map_or(file_count, |it| it.parse().unwrap());
    for seed in 0..file_count {
        let paths = [&mounts.first, &mounts.second, third].map(|root| root.join(seed.to_string()));
        let calls = record_history(&paths, seed, kinds, refreshes_sizes, allows_refusals);
        let report = check_file_history(&calls).map_err(|violation| {
            let context = calls.iter().enumerate().skip(violation.call_index.saturating_sub(30));
            for (index, call) in context.take(40) {
                eprintln!("call {index}: {}", describe_call(call));
            }
            anyhow::anyhow!("seed {seed}: {violation}")
        })?;
        assert!(report.exact_observation_count > report.observation_count / 10, "{report:?}");
    }
    mounts.check_consistency();
    Ok(())
}

#[test]
fn overwrites_and_locks_match_the_model() {
    check_random_calls(&[Read, Read, Read, Overwrite, Overwrite, Lock, Stat, Fsync, Reopen, Sleep]);
}

#[test]
fn appends_match_the_model() {
    check_random_calls(&[Read, Read, Read, Append, Stat, SeekEnd, Reopen, Sleep]);
}

#[test]
fn truncations_match_the_model() {
    check_random_calls(&[
        Read, Read, Read, Overwrite, Overwrite, Truncate, Stat, SeekEnd, Reopen, Sleep,
    ]);
}

#[test]
fn mappings_and_appends_match_the_model() {
    check_random_calls(&[
        Store, Store, Load, Load, Msync, Sendfile, Read, Overwrite, Append, Append, Stat, SeekEnd,
        Chmod, Reopen, Sleep,
    ]);
}

const MAPPED_TRUNCATION_KINDS: &[CallKind] = &[
    Store,
    Store,
    Load,
    Load,
    Sendfile,
    AsynchronousRead,
    AsynchronousWrite,
    FailedWrite,
    Truncate,
    Stat,
    SeekEnd,
    Chmod,
    Reopen,
    Sleep,
];

#[test]
fn mappings_truncations_and_asynchronous_calls_match_the_model() {
    check_histories(MAPPED_TRUNCATION_KINDS, true).unwrap();
}

#[test]
fn tail_reads_follow_truncations_of_a_mapped_file_without_a_stat() {
    check_histories(MAPPED_TRUNCATION_KINDS, false).unwrap();
}

const APPEND_ROLLBACK_KINDS: &[CallKind] =
    &[Read, Read, Append, Append, FailedWrite, Stat, SeekEnd, Chmod, Reopen, Sleep];
const TRUNCATION_ROLLBACK_KINDS: &[CallKind] =
    &[Read, Read, Overwrite, Overwrite, Truncate, FailedWrite, Stat, SeekEnd, Chmod, Reopen, Sleep];

#[test]
fn appends_of_untraceable_callers_match_the_model() {
    check_filtered_calls(UNTRACEABLE_CALLERS, APPEND_ROLLBACK_KINDS);
}

#[test]
fn truncations_of_untraceable_callers_match_the_model() {
    check_filtered_calls(UNTRACEABLE_CALLERS, TRUNCATION_ROLLBACK_KINDS);
}

#[test]
fn truncations_match_the_model_with_unknown_symbols() {
    check_filtered_calls(UNKNOWN_SYMBOLS, TRUNCATION_ROLLBACK_KINDS);
}

#[test]
fn mappings_and_truncations_match_the_model_with_unknown_symbols() {
    check_filtered_calls(UNKNOWN_SYMBOLS, MAPPED_TRUNCATION_KINDS);
}

/// Random reads seldom meet the end of the file while another call raises the kernel's size.
#[test]
fn concurrent_readers_at_the_end_of_a_growing_file_get_no_padding() {
    const RECORD: [u8; 100] = [b'x'; 100];
    const RECORD_COUNT: usize = 1500;
    const FILE_BYTES: u64 = (RECORD.len() * RECORD_COUNT) as u64;
    let Some(mounts) = MountedCluster::start() else { return };
    let append_records = |path: &Path| {
        let mut file = File::options().append(true).open(path).unwrap();
        for _ in 0..RECORD_COUNT {
            file.write_all(&RECORD).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    let follow_file = |path: &Path| {
        let file = File::open(path).unwrap();
        let mut buffer = [0; 16_384];
        let mut offset = 0;
        while offset < FILE_BYTES {
            let byte_count = file.read_at(&mut buffer, offset).unwrap();
            assert!(!buffer[..byte_count].contains(&0), "zeros after offset {offset} of {path:?}");
            offset += byte_count as u64;
        }
    };
    let cases =
        [mounts.get_paths("remote"), (mounts.first.join("local"), mounts.first.join("local"))];
    std::thread::scope(|scope| {
        for (write_path, read_path) in &cases {
            File::create(write_path).unwrap();
            scope.spawn(|| append_records(write_path));
            scope.spawn(|| while read_path.metadata().unwrap().len() < FILE_BYTES {});
            for _ in 0..2 {
                scope.spawn(|| follow_file(read_path));
            }
        }
    });
}
