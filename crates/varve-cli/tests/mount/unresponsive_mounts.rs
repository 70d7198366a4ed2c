//! A call on a file waits for the nodes that have its writes or its old state, and no other call does.

use varve_cluster::testing::{TestCluster, require_fuse};

use crate::fixture::{MountedCluster, get_default_specification};

const PROGRAM: &str = env!("CARGO_BIN_EXE_varve");

pub(crate) fn start_with_short_open_lease_term() -> Option<MountedCluster> {
    start_with_inline_limit(None)
}

/// The cluster's open lease term is 5 s.
pub(crate) fn start_with_inline_limit(inline_file_bytes: Option<u64>) -> Option<MountedCluster> {
    require_fuse().then(|| {
        let cluster = TestCluster::create(PROGRAM, get_default_specification());
        let mut config = cluster.load_config().unwrap();
        config.hold_term_seconds = 5.try_into().ok();
        config.inline_file_bytes = inline_file_bytes;
        config.save_file(&cluster.get_config_path()).unwrap();
        cluster.start_all().unwrap();
        MountedCluster::mount_cluster(cluster, &[])
    })
}

#[track_caller]
fn run_script(mounts: Option<MountedCluster>, script: &str) {
    let prelude = format!("PROGRAM = {PROGRAM:?}\n{}", include_str!("unresponsive_mounts.py"));
    mounts.inspect(|mounts| _ = mounts.run_contents_script(&(prelude + script)));
}

#[test]
fn only_reads_and_stat_wait_for_a_paused_writer() {
    let script = r#"
write_file("file", b"first")
inode, process_id = os.stat("file").st_ino, find_mount_process(SECOND)
reader, path = os.open("file", os.O_RDONLY), os.open("file", os.O_PATH)
def write_and_pause():
    os.write(os.open(f"{SECOND}/file", os.O_WRONLY | os.O_APPEND), b"+later")
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(600)
writer = Call(write_and_pause)
wait_until(lambda: is_stopped(process_id))
with pause_processes([process_id]):
    open_file = lambda: os.open(f"/proc/self/fd/{path}", os.O_RDONLY)
    calls = [start_process(check_equal, *arguments) for arguments in [
        (lambda: os.fstat(path).st_size, 11),
        (lambda: os.pread(reader, 100, 0), b"first+later"),
        (lambda: os.lseek(reader, 0, os.SEEK_END), 11),
        (lambda: read_cached_pages(open_file(), 5), b"+later"),
    ] * 50]
    wait_until_status_names(process_id, inode)
    assert start_process(change_names, ".").wait_for_result() == "ok"
    assert all(map(is_running, calls))
assert {call.wait_for_result() for call in calls} == {"ok"}
os.kill(writer.process_id, signal.SIGKILL)
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn permission_checks_and_changes_of_attributes_do_not_wait_for_a_paused_writer() {
    let script = r#"
writer = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_CREAT)
os.write(writer, b"unsynced")
def use_attributes():
    os.chmod("file", 0o600)
    os.utime("file", (1, 1))
    assert os.access("file", os.R_OK)
    os.unlink("file")
    # An exit would close `writer`.
    os.mkdir("done")
with pause_processes([find_mount_process(SECOND)]):
    call = start_process(use_attributes)
    wait_until(lambda: os.path.exists("done"))
assert call.wait_for_result() == "ok"
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn asynchronous_read_on_an_unresponsive_mount_follows_another_mounts_write() {
    let script = r#"
write_file("file", b"old")
os.chdir(SECOND)
inode, process_id, is_open = os.stat("file").st_ino, find_mount_process(FIRST), mmap.mmap(-1, 1)
def read_after_write():
    reader = os.open(f"{FIRST}/file", os.O_RDONLY)
    direct_reader = os.open(f"{FIRST}/file", os.O_RDWR | os.O_DIRECT)
    assert read_cached_pages(reader, 0) == b"old"
    is_open[0] = 1
    wait_until(lambda: is_open[0] == 2)
    assert (read_asynchronously(direct_reader, 3), read_cached_pages(reader, 0)) == (b"ote", b"remote")
def write_remotely():
    os.pwrite(os.open("file", os.O_WRONLY), b"remote", 0)
    is_open[0] = 2
reader = start_process(read_after_write)
wait_until(lambda: is_open[0])
with pause_processes([process_id]):
    writer = start_process(write_remotely)
    wait_until_status_names(process_id, inode)
    assert start_process(change_names, ".").wait_for_result() == "ok"
    assert is_open[0] == 1
assert (writer.wait_for_result(), reader.wait_for_result()) == ("ok", "ok")
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn paused_mount_delays_writes_to_its_open_files_for_one_term() {
    let script = r#"
def time_write(name):
    start_time = time.monotonic()
    write_durably(f"{SECOND}/{name}", b"new", 0)
    return time.monotonic() - start_time
names = [f"open-{index}" for index in range(8)]
for name in ["closed", *names]:
    write_file(name, b"old")
readers = [os.open(name, os.O_RDONLY) for name in names]
time.sleep(1)
with pause_processes([find_mount_process(FIRST)]):
    pause_time = time.monotonic()
    assert time_write("closed") < 4
    time_write(names[0])
    assert time.monotonic() - pause_time > 4.5
    assert sum(map(time_write, names)) < 4
assert {os.pread(reader, 9, 0) for reader in readers} == {b"new"}
"#;
    run_script(start_with_short_open_lease_term(), script);
}

/// The reply to a write raises the kernel's size to the write's end.
#[test]
fn write_that_returns_after_a_later_truncation_shows_no_zeros() {
    let script = r#"
third = f"{os.environ['LOCAL']}/third"
os.mkdir(third)
subprocess.check_call([PROGRAM, "mount", "--config", f"{os.environ['CLUSTER']}/cluster.toml", third])
write_file("file", b"x" * 100)
reader, writer, is_open = os.open("file", os.O_RDONLY), os.open("file", os.O_WRONLY), mmap.mmap(-1, 1)
def keep_open():
    os.open(f"{SECOND}/file", os.O_RDONLY)
    is_open[0] = 1
    wait_until(lambda: is_open[0] == 2)
def write_and_read():
    os.pwrite(writer, b"y", 9000)
    check_equal(lambda: read_cached_pages(reader, 0), b"x" * 100)
def read_repeatedly():
    assert read_cached_pages(reader, 0) == b"x" * 100
subscriber = start_process(keep_open)
wait_until(lambda: is_open[0])
with contextlib.ExitStack() as readers, pause_processes([find_mount_process(SECOND)]):
    write = start_process(write_and_read)
    wait_until(lambda: os.stat(f"{third}/file").st_size == 9001)
    truncation = start_process(os.truncate, f"{third}/file", 100)
    wait_until(lambda: os.fstat(reader).st_size == 100)
    time.sleep(1)
    readers.enter_context(repeat_calls(read_repeatedly))
    time.sleep(1)
is_open[0] = 2
assert {call.wait_for_result() for call in (write, truncation, subscriber)} == {"ok"}
subprocess.check_call(["umount", "--lazy", third])
"#;
    if varve_cluster::testing::require_root() {
        run_script(MountedCluster::start(), script);
    }
}

/// Both kinds of append keep the file's exclusive lease until their call has returned.
const APPEND_FUNCTIONS: &str = r#"
def append_long_record(descriptor, value):
    assert os.write(descriptor, bytes([value]) * 2_500_000) == 2_500_000
    return 2_500_000
def append_asynchronously(descriptor, value):
    record = ctypes.create_string_buffer(bytes([value]) * 1000)
    check_equal(lambda: submit_ring_io(True, descriptor, ctypes.addressof(record), 1000, 0), 1000)
    return 1000
def read_tail(descriptor):
    read_cached_pages(descriptor, max(os.fstat(descriptor).st_size - 100, 0))
"#;

#[test]
fn append_that_keeps_its_lease_is_visible_when_it_returns() {
    let script = r#"
write_file("file", b"")
reader, direct_reader = os.open("file", os.O_RDONLY), os.open("file", os.O_RDWR | os.O_DIRECT)
writer, size = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_APPEND), 0
with repeat_calls(lambda: read_tail(reader), lambda: read_cached_pages(reader, 0, 1 << 16)):
    for index in iterate_for(8):
        value = 1 + index % 255
        size += (append_asynchronously if index % 20 else append_long_record)(writer, value)
        assert read_asynchronously(direct_reader, size - 1) == bytes([value]), index
        assert read_cached_pages(reader, size - 1) == bytes([value]), index
"#;
    run_script(MountedCluster::start(), &[APPEND_FUNCTIONS, script].concat());
}

/// The mount skips the wait for a request of a recalled append only if another request follows.
#[test]
fn long_append_that_is_cut_short_waits_for_a_paused_mount() {
    let script = r#"
import resource
REQUEST_BYTES, third = 1 << 20, f"{os.environ['LOCAL']}/third"
os.mkdir(third)
subprocess.check_call([PROGRAM, "mount", "--config", f"{os.environ['CLUSTER']}/cluster.toml", third])
def protect_second_half(address):
    assert LIBC.mprotect(ctypes.c_void_p(address + REQUEST_BYTES), REQUEST_BYTES, 0) == 0
def limit_file_size(_):
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 + REQUEST_BYTES, resource.RLIM_INFINITY))
def append_record(name, cut_call):
    buffer = mmap.mmap(-1, 2 * REQUEST_BYTES)
    cut_call(get_address(buffer))
    assert os.write(os.open(name, os.O_WRONLY | os.O_APPEND), buffer) == REQUEST_BYTES
def keep_open(names):
    for name in names:
        os.open(f"{SECOND}/{name}", os.O_RDONLY)
    is_open[0] = 1
    os.close(end_writer)
    os.read(end_reader, 1)
end_reader, end_writer = os.pipe()
cases, is_open = {"address": protect_second_half, "limit": limit_file_size}, mmap.mmap(-1, 1)
for name in cases:
    write_file(name, b"x")
subscriber = start_process(keep_open, cases)
wait_until(lambda: is_open[0])
with pause_processes([find_mount_process(SECOND)]):
    appends = [start_process(append_record, *case) for case in cases.items()]
    for name in cases:
        wait_until(lambda: os.stat(f"{third}/{name}").st_size == 1 + REQUEST_BYTES)
        # This recalls the lease.
        assert os.pread(os.open(f"{third}/{name}", os.O_RDWR), 1, 0) == b"x"
    time.sleep(1)
    assert list(map(is_running, appends)) == [True, True]
os.close(end_writer)
assert {call.wait_for_result() for call in (*appends, subscriber)} == {"ok"}
subprocess.check_call(["umount", "--lazy", third])
"#;
    if varve_cluster::testing::require_root() {
        run_script(MountedCluster::start(), script);
    }
}

/// A deadlock would last for the open lease term.
#[test]
fn nodes_that_append_truncate_and_read_all_finish() {
    let script = r#"
def limit_duration(function, *arguments):
    def run_function():
        start_time = time.monotonic()
        function(*arguments)
        assert time.monotonic() - start_time < 30, function
    return run_function
write_file("file", b"")
functions = []
for root in (FIRST, SECOND):
    writer, reader = os.open(f"{root}/file", os.O_WRONLY | os.O_APPEND), os.open(f"{root}/file", os.O_RDONLY)
    functions += [
        limit_duration(append_long_record, writer, 1),
        limit_duration(append_asynchronously, writer, 2),
        limit_duration(os.ftruncate, writer, 5000),
        limit_duration(os.fchmod, reader, 0o600 if root == FIRST else 0o644),
        limit_duration(read_tail, reader),
        limit_duration(read_cached_pages, reader, 0, 1 << 20),
    ]
with repeat_calls(*functions):
    time.sleep(10)
"#;
    run_script(MountedCluster::start(), &[APPEND_FUNCTIONS, script].concat());
}

#[test]
fn paused_writer_keeps_its_writes_if_the_file_was_only_opened() {
    let script = r#"
process_id, step = find_mount_process(SECOND), mmap.mmap(-1, 1)
def write_and_pause():
    writer = open_buffering_file(f"{SECOND}/file")
    os.pwrite(writer, b"new bytes", 0)
    os.kill(process_id, signal.SIGSTOP)
    wait_until(lambda: step[0] == 1)
    assert os.lseek(writer, 0, os.SEEK_END) == 9
    os.fsync(writer)
writer = start_process(write_and_pause)
wait_until(lambda: is_stopped(process_id))
with pause_processes([process_id]):
    opener, reader = os.open("file", os.O_RDWR), os.open("file", os.O_RDONLY)
    mapping = mmap.mmap(reader, 3, prot=mmap.PROT_READ)
    assert mapping[:] in (b"old", b"new")
    step[0] = 1
assert writer.wait_for_result() == "ok"
wait_until(lambda: mapping[:] == b"new")
os.fsync(opener)
assert os.pread(reader, 100, 0) == b"new bytes"
"#;
    run_script(start_with_short_open_lease_term(), script);
}
