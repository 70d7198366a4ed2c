//! Locks between mounts.

use std::fs::{self, File, TryLockError};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::fixture::{MountedCluster, get_errno};

fn open_for_update(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// Hides the descriptors of `test` from the child processes of other tests, which would hold
/// them open until their `exec`.
pub(crate) fn run_with_private_descriptors(test: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: this thread uses no descriptor above 2 that was opened before this call.
            let result =
                unsafe { libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_UNSHARE as i32) };
            assert_eq!(result, 0);
            test();
        });
    });
}

/// Calls `fcntl` with a lock `command`, and returns the structure that the kernel left.
pub(crate) fn control_lock(
    file: &File,
    command: i32,
    lock_type: i32,
    range: std::ops::Range<i64>,
) -> std::io::Result<(i32, i64, i64)> {
    let mut lock = libc::flock {
        l_type: lock_type as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: range.start,
        l_len: range.end - range.start,
        l_pid: 0,
    };
    // SAFETY: each lock command takes a pointer to one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok((lock.l_type.into(), lock.l_start, lock.l_len)),
        _ => Err(std::io::Error::last_os_error()),
    }
}

#[test]
fn flock_excludes_another_mount_until_the_close() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("lock");
    let file = File::create(&path).unwrap();
    let other_file = File::open(&other_path).unwrap();
    file.try_lock_shared().unwrap();
    other_file.try_lock_shared().unwrap();
    other_file.unlock().unwrap();
    assert!(matches!(other_file.try_lock(), Err(TryLockError::WouldBlock)));
    drop(file);
    other_file.lock().unwrap();
}

#[test]
fn range_locks_conflict_by_range_and_end_with_any_close() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("lock");
    fs::write(&path, "").unwrap();
    let (file, other_file) = (open_for_update(&path), open_for_update(&other_path));
    control_lock(&file, libc::F_SETLK, libc::F_WRLCK, 10..20).unwrap();
    control_lock(&other_file, libc::F_SETLK, libc::F_WRLCK, 20..30).unwrap();
    let lock_overlap = || control_lock(&other_file, libc::F_SETLK, libc::F_RDLCK, 19..20);
    assert_eq!(get_errno(lock_overlap()), libc::EAGAIN);
    let conflict = control_lock(&other_file, libc::F_GETLK, libc::F_RDLCK, 0..100).unwrap();
    assert_eq!(conflict, (libc::F_WRLCK, 10, 10));
    drop(File::open(&path).unwrap());
    lock_overlap().unwrap();
}

#[test]
fn an_open_file_description_lock_ends_with_its_last_descriptor() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_private_descriptors(|| {
        let (path, other_path) = mounts.get_paths("lock");
        fs::write(&path, "").unwrap();
        let (file, other_file) = (open_for_update(&path), open_for_update(&other_path));
        let _unrelated_file = open_for_update(&path);
        let lock_file = |file| control_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK, 0..1);
        control_lock(&file, libc::F_OFD_SETLK, libc::F_WRLCK, 0..1).unwrap();
        drop(file.try_clone().unwrap());
        assert_eq!(get_errno(lock_file(&other_file)), libc::EAGAIN);
        drop(file);
        lock_file(&other_file).unwrap();
    });
}

#[test]
fn no_lock_outlives_its_close() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_private_descriptors(|| {
        let (path, other_path) = mounts.get_paths("lock");
        let observers = [&path, &other_path].map(|path| File::create(path).unwrap());
        for index in 0..300 {
            let observer = &observers[index % 2];
            let file = File::open(&path).unwrap();
            file.try_lock().unwrap();
            control_lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK, 0..1).unwrap();
            drop(file);
            match index % 3 {
                0 => observer.try_lock().unwrap(),
                1 => {
                    control_lock(observer, libc::F_OFD_SETLK, libc::F_WRLCK, 0..1).unwrap();
                }
                _ => {
                    let conflict = control_lock(observer, libc::F_OFD_GETLK, libc::F_WRLCK, 0..1);
                    assert_eq!(conflict.unwrap().0, libc::F_UNLCK);
                }
            }
            observer.unlock().unwrap();
            control_lock(observer, libc::F_OFD_SETLK, libc::F_UNLCK, 0..1).unwrap();
        }
    });
}

/// This process is a different lock owner on each mount.
#[test]
fn one_of_two_conversions_that_wait_for_each_other_gets_edeadlk() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("lock");
    fs::write(&path, "").unwrap();
    let files = [&path, &other_path].map(|path| open_for_update(path));
    for file in &files {
        control_lock(file, libc::F_SETLK, libc::F_RDLCK, 0..1).unwrap();
    }
    let threads = files.map(|file| {
        std::thread::spawn(move || control_lock(&file, libc::F_SETLKW, libc::F_WRLCK, 0..1))
    });
    let mut errnos = threads.map(|thread| thread.join().unwrap().err()?.raw_os_error());
    errnos.sort();
    assert_eq!(errnos, [None, Some(libc::EDEADLK)]);
}

#[test]
fn a_counter_under_a_lock_loses_no_increment() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("counter");
    fs::write(&path, 0u64.to_le_bytes()).unwrap();
    std::thread::scope(|scope| {
        for path in [&path, &other_path, &path, &other_path] {
            scope.spawn(move || {
                let (file, mut bytes) = (open_for_update(path), [0; 8]);
                for _ in 0..50 {
                    file.lock().unwrap();
                    file.read_exact_at(&mut bytes, 0).unwrap();
                    file.write_all_at(&(u64::from_le_bytes(bytes) + 1).to_le_bytes(), 0).unwrap();
                    file.unlock().unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read(&other_path).unwrap(), 200u64.to_le_bytes());
}

#[test]
fn a_signal_ends_the_wait_for_a_lock() {
    let Some(mounts) = MountedCluster::start() else { return };
    let file = File::create(mounts.second.join("lock")).unwrap();
    file.lock().unwrap();
    let script = "flock --timeout 0.5 --conflict-exit-code 42 lock true || echo $?";
    assert_eq!(mounts.run_script(script), "42\n");
    file.unlock().unwrap();
    mounts.run_script("flock --nonblock lock true");
}

#[test]
fn shared_flocks_of_one_mount_exclude_writers_until_the_last_one_ends() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_private_descriptors(|| {
        let (path, other_path) = mounts.get_paths("lock");
        let other_file = File::create(other_path).unwrap();
        for last_index in 0..3 {
            let mut files: Vec<_> = (0..3).map(|_| File::open(&path).unwrap()).collect();
            for file in &files {
                file.try_lock_shared().unwrap();
            }
            let last_file = files.remove(last_index);
            assert!(matches!(files[1].try_lock(), Err(TryLockError::WouldBlock)));
            drop(files);
            assert!(matches!(other_file.try_lock(), Err(TryLockError::WouldBlock)));
            last_file.try_lock().unwrap();
            assert!(matches!(other_file.try_lock_shared(), Err(TryLockError::WouldBlock)));
            drop(last_file);
            other_file.try_lock().unwrap();
            other_file.unlock().unwrap();
        }
    });
}

#[test]
fn open_file_descriptions_that_wait_for_each_other_get_no_edeadlk() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_race(
        r#"
import struct
descriptors = [os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT) for mount in (FIRST, SECOND)]
def set_lock(index, lock_type, start):
    return capture_errno(fcntl.fcntl, descriptors[index], fcntl.F_OFD_SETLKW, struct.pack("hhqqi", lock_type, 0, start, 1, 0))
def release_locks():
    time.sleep(2)
    return {set_lock(index, fcntl.F_UNLCK, index) for index in range(2)}
set_lock(0, fcntl.F_WRLCK, 0), set_lock(1, fcntl.F_WRLCK, 1)
print(*run_concurrently(lambda: set_lock(0, fcntl.F_WRLCK, 1), lambda: set_lock(1, fcntl.F_WRLCK, 0), release_locks))
"#,
    );
    assert_eq!(output, "ok ok {'ok'}\n");
}

#[test]
fn close_beside_a_waiting_read_ahead_ends_the_lock() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
create_file(f"{SECOND}/file", bytes(1 << 20))
reader, other = os.open("file", os.O_RDONLY), os.open(f"{SECOND}/file", os.O_RDONLY)
fcntl.flock(reader, fcntl.LOCK_SH)
with concurrent.futures.ThreadPoolExecutor() as executor:
    with pause_servers("data-0", "data-1"):
        os.posix_fadvise(reader, 0, 4096, os.POSIX_FADV_WILLNEED)
        time.sleep(1)
        close = executor.submit(os.close, reader)
        is_closed = not concurrent.futures.wait([close], timeout=1).not_done
        assert not is_closed or capture_errno(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok"
    close.result()
fcntl.flock(other, fcntl.LOCK_EX)
"#,
    );
}

/// An exit flushes all descriptors before it releases any. The second flush waits for the data servers.
#[test]
fn lock_is_free_once_its_holder_has_exited() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&[]) else { return };
    let script = r#"
def write_and_stop():
    fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)
    os.write(os.open("output", os.O_WRONLY | os.O_CREAT), b"x" * 50000)
    os.kill(os.getpid(), signal.SIGSTOP)
descriptor = os.open(f"{SECOND}/lock", os.O_RDONLY | os.O_CREAT)
results = []
for signal_number in [signal.SIGCONT, signal.SIGKILL] * 3:
    holder = Call(write_and_stop)
    os.waitpid(holder.process_id, os.WUNTRACED)
    with pause_servers("data-0", "data-1"):
        os.kill(holder.process_id, signal_number)
        time.sleep(0.6)
    os.waitpid(holder.process_id, 0)
    results.append(capture_errno(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB))
    fcntl.flock(descriptor, fcntl.LOCK_UN)
print(*results)
"#;
    assert_eq!(mounts.run_race(script), "ok ok ok ok ok ok\n");
}

#[test]
fn lock_request_waits_for_the_writes_of_a_killed_holder() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&[]) else { return };
    let script = r#"
def write_and_stop():
    descriptor = os.open("lock", os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"x" * 50000)
    os.kill(os.getpid(), signal.SIGSTOP)
descriptor = os.open(f"{SECOND}/lock", os.O_RDONLY | os.O_CREAT)
holder = Call(write_and_stop)
os.waitpid(holder.process_id, os.WUNTRACED)
with pause_servers("data-0", "data-1"):
    os.kill(holder.process_id, signal.SIGKILL)
    holder.wait_for_result()
    request = Call(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    # This exceeds `LOCK_HINT_TERM`.
    time.sleep(4)
print(request.wait_for_result())
"#;
    assert_eq!(mounts.run_race(script), "ok\n");
}

#[test]
fn lock_is_free_after_a_close_on_a_mount_that_was_cut_off() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
create_file("file")
with start_observer(VARVE) as (root, _, proxy_id), concurrent.futures.ThreadPoolExecutor() as executor:
    descriptor, other = os.open(f"{root}/file", os.O_RDONLY), os.open("file", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with pause_process(proxy_id):
        result = executor.submit(lambda: os.close(descriptor) or capture_errno(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB))
        # This exceeds twice `LOCK_HINT_TERM`.
        concurrent.futures.wait([result], timeout=7)
    print(result.result())
"#;
    let program = format!("VARVE = {:?}\n", env!("CARGO_BIN_EXE_varve"));
    assert_eq!(
        mounts.run_race(&[include_str!("paused_mounts.py"), &program, script].concat()),
        "ok\n"
    );
}
