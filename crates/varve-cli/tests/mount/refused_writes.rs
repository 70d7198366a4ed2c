//! A write that is refused leaves nothing, also after its disks have space again.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::runtime::Runtime;
use varve_client::{Client, OpenOptions};
use varve_net::ServerAddress;

use crate::fixture::{DATA_SERVER_COUNT, MountedCluster, WriteMode, test_both_write_modes};
use crate::small_disks::start_on_small_disks;

const RECORD_BYTES: usize = 96 << 10;
const INLINE_BYTES: usize = 100;
/// The client requests its space grants in the background, during these writes.
const WARM_UP_COUNT: usize = 6;
const WARM_UP_INTERVAL: Duration = Duration::from_millis(100);
/// A buffered write that has lost its space waits for the end of the shortage.
const MAX_SHORTAGE_DURATION: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Route {
    Mount,
    SynchronousDescriptor,
    Library,
    Socket,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FileState {
    Inline,
    Exclusive,
    Shared,
}

enum Descriptor<'a> {
    Kernel(File),
    Library(varve_client::File, &'a Runtime),
}

/// One file, and the contents that the results of its writes imply.
struct Writer<'a> {
    name: String,
    descriptor: Descriptor<'a>,
    is_append: bool,
    expected_bytes: Vec<u8>,
}

impl Writer<'_> {
    /// Appends `data`, or writes it over the file's last bytes and beyond. Returns false after
    /// `ENOSPC`.
    fn try_write(&mut self, data: &[u8]) -> bool {
        let size = self.expected_bytes.len();
        let offset = if self.is_append { size } else { size.saturating_sub(data.len() / 2) };
        let result = match &mut self.descriptor {
            Descriptor::Kernel(file) if self.is_append => file.write(data),
            Descriptor::Kernel(file) => file.write_at(data, offset as u64),
            Descriptor::Library(file, runtime) => match self.is_append {
                true => runtime.block_on(file.append(data)).map(|_| data.len()),
                false => runtime.block_on(file.write_prefix_at(offset as u64, data)),
            }
            .map_err(|error| std::io::Error::from_raw_os_error(error.to_data_errno().0.into())),
        };
        match &result {
            Ok(count) => {
                self.expected_bytes.resize(size.max(offset + count), 0);
                self.expected_bytes[offset..][..*count].copy_from_slice(&data[..*count]);
            }
            Err(error) => assert_eq!(error.raw_os_error(), Some(libc::ENOSPC), "{}", self.name),
        }
        result.is_ok()
    }

    fn check_contents(&self, mounts: &MountedCluster) {
        match &self.descriptor {
            Descriptor::Kernel(file) => file.sync_all().unwrap(),
            Descriptor::Library(file, runtime) => runtime.block_on(file.sync()).unwrap(),
        }
        let count_runs = |bytes: &[u8]| -> Vec<_> {
            bytes.chunk_by(|a, b| a == b).map(|run| (run[0] as char, run.len())).collect()
        };
        let actual_bytes = fs::read(mounts.second.join(&self.name)).unwrap();
        assert_eq!(count_runs(&actual_bytes), count_runs(&self.expected_bytes), "{}", self.name);
    }
}

test_both_write_modes!(refused_write_of_any_kind_leaves_nothing);
fn refused_write_of_any_kind_leaves_nothing(write_mode: WriteMode) {
    let Some((mounts, disks)) = start_on_small_disks(write_mode, &[]) else { return };
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let library_client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    let socket_client = Client::from_mount(&mounts.first).unwrap();
    let create_writer = |route, file_state, is_append| {
        let name = format!("{route:?}-{file_state:?}-{is_append}");
        fs::write(mounts.first.join(&name), "").unwrap();
        let open_file = |client: &Client| {
            let file = runtime.block_on(client.open(format!("/{name}"), OpenOptions::READ_WRITE));
            Descriptor::Library(file.unwrap(), &runtime)
        };
        let descriptor = match route {
            Route::Library => open_file(&library_client),
            Route::Socket => open_file(&socket_client),
            _ => {
                let flags = if route == Route::Mount { 0 } else { libc::O_SYNC };
                let mut options = File::options();
                options.write(true).append(is_append).custom_flags(flags);
                Descriptor::Kernel(options.open(mounts.first.join(&name)).unwrap())
            }
        };
        let other_file = (file_state == FileState::Shared)
            .then(|| File::options().write(true).open(mounts.second.join(&name)).unwrap());
        (Writer { name, descriptor, is_append, expected_bytes: Vec::new() }, other_file)
    };
    let mut cases = Vec::new();
    for route in [Route::Mount, Route::SynchronousDescriptor, Route::Library, Route::Socket] {
        for file_state in [FileState::Inline, FileState::Exclusive, FileState::Shared] {
            for is_append in [false, true] {
                cases.push((route, file_state, create_writer(route, file_state, is_append)));
            }
        }
    }
    std::thread::scope(|scope| {
        for (_, file_state, (writer, other_file)) in &mut cases {
            let length = if *file_state == FileState::Inline { INLINE_BYTES } else { RECORD_BYTES };
            scope.spawn(move || {
                for _ in 0..WARM_UP_COUNT {
                    assert!(writer.try_write(&vec![b'A'; length]));
                    other_file.iter().for_each(|file| file.write_all_at(b"A", 0).unwrap());
                    std::thread::sleep(WARM_UP_INTERVAL);
                }
                assert!(writer.try_write(b"A"));
            });
        }
    });

    let signal_data_servers = |signal| {
        for server in (0..DATA_SERVER_COUNT as u16).map(ServerAddress::from_data_index) {
            mounts.cluster.signal_server(server, signal).unwrap();
        }
    };
    // The pause keeps the servers from withdrawing their grants before the writes.
    signal_data_servers(Signal::STOP);
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(cases.iter_mut().map(|(_, _, (writer, _))| {
                scope.spawn(|| writer.try_write(&[b'B'; RECORD_BYTES]))
            }));
        std::thread::sleep(WARM_UP_INTERVAL);
        let fillers = disks.fill_disks();
        signal_data_servers(Signal::CONT);
        let deadline = Instant::now() + MAX_SHORTAGE_DURATION;
        while !threads.iter().all(|thread| thread.is_finished()) && Instant::now() < deadline {
            std::thread::sleep(WARM_UP_INTERVAL);
        }
        drop(fillers);
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });

    let mut refused_routes = Vec::new();
    for ((route, _, (writer, _)), is_written) in cases.iter_mut().zip(results) {
        writer.check_contents(&mounts);
        refused_routes.extend((!is_written).then_some(*route));
        varve_cluster::testing::wait_until("the disks have space", || writer.try_write(b"CC"));
        writer.check_contents(&mounts);
    }
    assert!(refused_routes.contains(&Route::SynchronousDescriptor), "{refused_routes:?}");
}

test_both_write_modes!(appends_of_two_mounts_that_fill_the_disks_leave_no_hole);
fn appends_of_two_mounts_that_fill_the_disks_leave_no_hole(write_mode: WriteMode) {
    let Some((mounts, _disks)) = start_on_small_disks(write_mode, &[]) else { return };
    mounts.run_contents_script(
        r#"
from concurrent.futures import ThreadPoolExecutor
def append_records(root, record):
    descriptor, byte_count, refusal_count = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND), 0, 0
    while refusal_count < 20:
        try:
            byte_count += os.write(descriptor, record)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            refusal_count += 1
    os.close(descriptor)
    return byte_count
write_file("log", b"")
byte_counts = list(ThreadPoolExecutor().map(append_records, (FIRST, SECOND), (b"a" * 700_000, b"b" * 30_000)))
data = read_file("log")
assert [data.count(b"a"), data.count(b"b"), data.count(0)] == [*byte_counts, 0], (byte_counts, len(data), data.count(0))
"#,
    );
}

#[test]
fn write_is_invisible_until_it_cannot_be_refused() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&[]) else { return };
    mounts.run_contents_script(
        r#"
from concurrent.futures import ThreadPoolExecutor
writer, reader, remote_path = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), os.open("file", os.O_RDWR), f"{SECOND}/file"
os.write(writer, b"old")
old_status = os.fstat(reader)
with ThreadPoolExecutor() as pool, pause_servers("data-0", "data-1"):
    write = pool.submit(os.write, writer, b"new")
    wait_for_kernel_function("fuse_direct_io")
    for _ in iterate_for(0.5):
        assert os.pread(reader, 100, 3) == b""
        for status in os.fstat(reader), os.stat(remote_path):
            assert (status.st_size, status.st_mtime_ns) == (3, old_status.st_mtime_ns), status
assert write.result() == 3 and os.pread(reader, 100, 0) == read_file(remote_path) == b"oldnew"
assert os.fstat(reader).st_mtime_ns == os.stat(remote_path).st_mtime_ns > old_status.st_mtime_ns
"#,
    );
}
