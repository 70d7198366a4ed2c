//! Locks between mounts.

use std::fs::{self, File, TryLockError};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use varve_cluster::testing::wait_until;

use crate::fixture::{MountedCluster, get_errno};

fn open_for_update(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// Calls `fcntl` with a lock `command`, and returns the structure that the kernel left.
fn control_lock(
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
    let (path, other_path) = mounts.get_paths("lock");
    fs::write(&path, "").unwrap();
    let (file, other_file) = (open_for_update(&path), open_for_update(&other_path));
    let _unrelated_file = open_for_update(&path);
    let lock_file = |file| control_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK, 0..1);
    control_lock(&file, libc::F_OFD_SETLK, libc::F_WRLCK, 0..1).unwrap();
    drop(file.try_clone().unwrap());
    assert_eq!(get_errno(lock_file(&other_file)), libc::EAGAIN);
    drop(file);
    wait_until("the lock is free", || lock_file(&other_file).is_ok());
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
