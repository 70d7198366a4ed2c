//! A mount that is paused for longer than the open lease term loses its locks, and cannot write any more.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use varve_client::OpenOptions;
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, require_fuse, wait_until};

use crate::fixture::get_errno;
use crate::local_access::run_with_client;
use crate::locks::run_with_private_descriptors;
use crate::raw_io::SharedMapping;

const FILE_COUNT: usize = 8;
const WRITE_BYTES: usize = 4 << 20;
const OPEN_LEASE_TERM_SECONDS: u16 = 5;

/// The process of a foreground mount.
struct MountProcess(Child);

impl MountProcess {
    fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    fn send_signal(&self, signal: i32) {
        // SAFETY: `kill` takes no pointer, and the child keeps its ID until it is reaped.
        assert_eq!(unsafe { libc::kill(self.0.id() as i32, signal) }, 0);
    }

    /// Returns once all threads have stopped.
    fn pause_process(&self) {
        self.send_signal(libc::SIGSTOP);
        // SAFETY: `waitpid` accepts a null status.
        let id =
            unsafe { libc::waitpid(self.0.id() as i32, std::ptr::null_mut(), libc::WUNTRACED) };
        assert_eq!(id, self.0.id() as i32);
    }

    /// Returns the inode numbers of the process's Unix sockets.
    fn list_unix_sockets(&self) -> BTreeSet<String> {
        let entries = fs::read_dir(format!("/proc/{}/fd", self.0.id())).unwrap();
        let targets = Vec::from_iter(entries.filter_map(|it| fs::read_link(it.ok()?.path()).ok()));
        let table = fs::read_to_string("/proc/net/unix").unwrap();
        let numbers = table.lines().filter_map(|line| line.split_whitespace().nth(6));
        let is_open = |number: &&str| targets.contains(&format!("socket:[{number}]").into());
        numbers.filter(is_open).map(String::from).collect()
    }
}

impl Drop for MountProcess {
    fn drop(&mut self) {
        self.send_signal(libc::SIGCONT);
        self.send_signal(libc::SIGTERM);
        self.0.wait().unwrap();
    }
}

fn write_durably(file: &File, byte: u8) -> std::io::Result<()> {
    file.write_all_at(&vec![byte; WRITE_BYTES], 0)?;
    file.sync_all()
}

/// Returns the process of the first mount, and the roots of both.
fn start_mounts(options: &[&str]) -> (TestCluster, MountProcess, [PathBuf; 2]) {
    let specification = ClusterSpecification {
        metadata_server_count: 2,
        data_server_count: 2,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = OPEN_LEASE_TERM_SECONDS.try_into().ok();
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    let [paused_root, running_root] =
        ["paused", "running"].map(|name| cluster.get_scratch_path(name));
    for root in [&paused_root, &running_root] {
        fs::create_dir(root).unwrap();
    }
    let arguments = [&["mount", "--timeout", "120"], options].concat();
    cluster.run_successfully(arguments.iter().copied().chain(running_root.to_str()));
    let paused_mount = MountProcess::start(
        cluster.create_command().args(arguments).arg("--foreground").arg(&paused_root),
    );
    (cluster, paused_mount, [paused_root, running_root])
}

#[test]
fn process_that_has_lost_its_lock_changes_nothing_until_it_releases_it() {
    const HOLDER: &str = r#"
import errno, fcntl, os, subprocess
lock = open("lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True), input()
for change in [lambda: os.rename("late", "state"), lambda: os.unlink("state"), lambda: open("state", "w"),
               lambda: os.truncate("state", 0), lambda: os.mkdir("directory")]:
    try:
        change()
    except OSError as error:
        assert error.errno == errno.EIO, error
assert subprocess.run(["rm", "state"]).returncode != 0
print(flush=True), input()
fcntl.flock(lock, fcntl.LOCK_UN)
os.rename("late", "state")
"#;
    if !require_fuse() {
        return;
    }
    let (_cluster, paused_mount, [paused_root, running_root]) = start_mounts(&[]);
    for name in ["lock", "late", "state"] {
        fs::write(running_root.join(name), name).unwrap();
    }
    wait_until("the mount is ready", || paused_root.join("state").exists());
    let mut command = Command::new("python3");
    command.args(["-c", HOLDER]).current_dir(&paused_root);
    let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut output) = (holder.stdin.take().unwrap(), holder.stdout.take().unwrap());
    output.read_exact(&mut [0]).unwrap();
    paused_mount.pause_process();
    input.write_all(b"\n").unwrap();
    let next_lock = File::open(running_root.join("lock")).unwrap();
    next_lock.lock().unwrap();
    paused_mount.send_signal(libc::SIGCONT);
    output.read_exact(&mut [0]).unwrap();
    assert_eq!(fs::read(running_root.join("state")).unwrap(), b"state");
    assert!(!running_root.join("directory").exists());
    fs::write(paused_root.join("other"), "by another process").unwrap();
    input.write_all(b"\n").unwrap();
    assert!(holder.wait().unwrap().success());
    assert_eq!(fs::read(running_root.join("state")).unwrap(), b"late");
}

#[test]
fn paused_mount_does_not_overwrite_the_next_lock_holder() {
    if !require_fuse() {
        return;
    }
    let (cluster, paused_mount, [paused_root, running_root]) = start_mounts(&[]);
    let names: Vec<_> = (0..FILE_COUNT).map(|index| index.to_string()).collect();
    for name in &names {
        File::create(running_root.join(name)).unwrap();
    }
    wait_until("the mount is ready", || paused_root.join(&names[0]).exists());

    let writer_count = AtomicUsize::new(0);
    let was_paused = AtomicBool::new(false);
    let write_until_paused = |name: &str| {
        let file = File::options().write(true).open(paused_root.join(name)).unwrap();
        file.lock().unwrap();
        write_durably(&file, b'A').unwrap();
        writer_count.fetch_add(1, SeqCst);
        while write_durably(&file, b'A').is_ok() && !was_paused.load(SeqCst) {}
        assert_eq!(get_errno(write_durably(&file, b'A')), libc::ESTALE);
    };
    run_with_private_descriptors(|| {
        std::thread::scope(|scope| {
            for name in &names {
                scope.spawn(|| write_until_paused(name));
            }
            wait_until("all files are being written", || writer_count.load(SeqCst) == FILE_COUNT);
            // These files become write-shared. The others keep their exclusive lease.
            for name in names.iter().step_by(2) {
                File::open(running_root.join(name)).unwrap().read_exact_at(&mut [0], 0).unwrap();
            }
            paused_mount.send_signal(libc::SIGSTOP);
            let takeover = scope.spawn(|| {
                for name in &names {
                    let file = File::options().write(true).open(running_root.join(name)).unwrap();
                    file.lock().unwrap();
                    // The first sync reports an exclusive lease that the paused mount has lost.
                    if let Err(error) = file.sync_all() {
                        assert_eq!(error.raw_os_error(), Some(libc::EIO));
                    }
                    write_durably(&file, b'B').unwrap();
                }
            });
            let result = takeover.join();
            was_paused.store(true, SeqCst);
            paused_mount.send_signal(libc::SIGCONT);
            result.unwrap();
        });
    });
    for path in names.iter().flat_map(|name| [paused_root.join(name), running_root.join(name)]) {
        assert!(fs::read(&path).unwrap() == vec![b'B'; WRITE_BYTES], "{path:?} was overwritten");
    }
    cluster.run_successfully(["fsck"]);
}

#[test]
fn reading_the_output_of_a_paused_mount_loses_none_of_it() {
    if !require_fuse() {
        return;
    }
    let (_cluster, paused_mount, roots) = start_mounts(&[]);
    let [paused_path, running_path] = roots.map(|root| root.join("output"));
    fs::write(&running_path, b"1").unwrap();
    wait_until("the mount is ready", || paused_path.exists());
    run_with_private_descriptors(|| {
        let file = File::options().read(true).write(true).open(&paused_path).unwrap();
        file.write_all_at(b"2", 1).unwrap();
        paused_mount.send_signal(libc::SIGSTOP);
        for _ in 0..OPEN_LEASE_TERM_SECONDS + 2 {
            let contents = fs::read(&running_path).unwrap();
            assert!(contents == b"1" || contents == b"12", "{contents:?}");
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        paused_mount.send_signal(libc::SIGCONT);
        file.write_all_at(b"3", 2).unwrap();
        assert_eq!(fs::read(&running_path).unwrap(), b"123");
        file.sync_all().unwrap();
    });
}

#[test]
fn paused_mount_does_not_write_pages_back_over_the_next_writer() {
    if !require_fuse() || !crate::fixture::require_writable_mappings() {
        return;
    }
    let (_cluster, paused_mount, roots) = start_mounts(&[crate::fixture::WRITABLE_MAPPINGS]);
    let [paused_path, running_path] = roots.map(|root| root.join("file"));
    fs::write(&running_path, b"..").unwrap();
    wait_until("the mount is ready", || paused_path.exists());
    run_with_private_descriptors(|| {
        let file = File::options().read(true).write(true).open(&paused_path).unwrap();
        let mapping = SharedMapping::new(&file, 2);
        mapping.store_bytes(0, b"m");
        paused_mount.send_signal(libc::SIGSTOP);
        let result = fs::write(&running_path, b"ww");
        paused_mount.send_signal(libc::SIGCONT);
        result.unwrap();
        // The kernel may have written the page back before the pause.
        let errno = mapping.sync_pages().err().and_then(|error| error.raw_os_error());
        assert!(matches!(errno, None | Some(libc::ESTALE | libc::EIO)), "{errno:?}");
    });
    assert_eq!(fs::read(&running_path).unwrap(), b"ww");
}

#[test]
fn stores_before_an_unlock_outlast_their_mounts_unresponsive_period() {
    if !require_fuse() || !crate::fixture::require_writable_mappings() {
        return;
    }
    let (_cluster, paused_mount, roots) = start_mounts(&[crate::fixture::WRITABLE_MAPPINGS]);
    let [paused_path, running_path] = roots.map(|root| root.join("file"));
    fs::write(&running_path, b"..").unwrap();
    wait_until("the mount is ready", || paused_path.exists());
    run_with_private_descriptors(|| {
        let file = File::options().read(true).write(true).open(&paused_path).unwrap();
        let mapping = SharedMapping::new(&file, 2);
        for (data, release_lock) in
            [(b"m.", File::unlock as fn(_) -> _), (b"d.", File::lock_shared)]
        {
            file.lock().unwrap();
            mapping.store_bytes(0, &data[..1]);
            release_lock(&file).unwrap();
            paused_mount.send_signal(libc::SIGSTOP);
            let contents = fs::read(&running_path);
            paused_mount.send_signal(libc::SIGCONT);
            assert_eq!(contents.unwrap(), data);
        }
    });
}

#[test]
fn close_reports_lost_stores_after_a_read_has_taken_the_kernels_error() {
    if !require_fuse() || !crate::fixture::require_writable_mappings() {
        return;
    }
    let (_cluster, paused_mount, roots) = start_mounts(&[crate::fixture::WRITABLE_MAPPINGS]);
    let [paused_path, running_path] = roots.map(|root| root.join("file"));
    fs::write(&running_path, b"..").unwrap();
    wait_until("the mount is ready", || paused_path.exists());
    run_with_private_descriptors(|| {
        let open_file = |path| File::options().read(true).write(true).open(path);
        let file = open_file(&paused_path).unwrap();
        let mapping = SharedMapping::new(&file, 2);
        mapping.store_bytes(0, b"m");
        paused_mount.send_signal(libc::SIGSTOP);
        let result = open_file(&running_path).and_then(|file| file.write_all_at(b"w", 1));
        paused_mount.send_signal(libc::SIGCONT);
        result.unwrap();
        wait_until("a read succeeds", || fs::read(&paused_path).is_ok());
        // SAFETY: the descriptor has no other owner.
        let is_confirmed = unsafe { libc::close(file.into_raw_fd()) } == 0;
        // The kernel may have written the page back before the pause.
        assert!(!is_confirmed || fs::read(&running_path).unwrap() == b"mw");
    });
}

/// The paused mount misses the notices of these changes, so only the reads' own requests can find them.
#[test]
fn cached_reads_follow_the_changes_during_their_mounts_pause() {
    if !require_fuse() {
        return;
    }
    let (_cluster, paused_mount, [paused_root, running_root]) = start_mounts(&[]);
    let new_contents = ["new", "n", "new and longer"];
    new_contents.iter().for_each(|name| fs::write(running_root.join(name), "old").unwrap());
    wait_until("the mount is ready", || paused_root.join("n").exists());
    let read_contents = |file: &File| {
        let mut buffer = [0; 32];
        let byte_count =
            file.read_at(&mut buffer[..3], 0).unwrap() + file.read_at(&mut buffer[3..], 3).unwrap();
        String::from_utf8_lossy(&buffer[..byte_count]).into_owned()
    };
    run_with_private_descriptors(|| {
        let readers = new_contents.map(|name| File::open(paused_root.join(name)).unwrap());
        assert_eq!(readers.each_ref().map(read_contents), ["old"; 3]);
        paused_mount.send_signal(libc::SIGSTOP);
        new_contents.iter().for_each(|name| fs::write(running_root.join(name), name).unwrap());
        paused_mount.send_signal(libc::SIGCONT);
        assert_eq!(readers.each_ref().map(read_contents), new_contents);
    });
}

#[test]
fn paused_mount_does_not_apply_the_write_of_a_library_process_that_has_ended() {
    if !require_fuse() {
        return;
    }
    let (_cluster, paused_mount, [paused_root, running_root]) = start_mounts(&[]);
    fs::write(running_root.join("file"), b".").unwrap();
    wait_until("the mount is ready", || paused_root.join("file").exists());
    let earlier_sockets = paused_mount.list_unix_sockets();
    run_with_client(&paused_root, async |client| {
        let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
        for _ in 0..2 {
            file.write_at(0, b"1").await.unwrap();
            file.sync().await.unwrap();
        }
        paused_mount.pause_process();
        // The end of the runtime closes the socket without another request, like a process's death.
        let file = Box::leak(Box::new(file));
        let mut write = Box::pin(file.write_at(0, b"2"));
        for _ in 0..100 {
            assert!(futures::poll!(&mut write).is_pending());
            tokio::task::yield_now().await;
        }
        std::mem::forget(write);
    });
    assert!(!paused_mount.list_unix_sockets().is_subset(&earlier_sockets));
    paused_mount.send_signal(libc::SIGCONT);
    wait_until("the mount has closed the socket", || {
        paused_mount.list_unix_sockets().is_subset(&earlier_sockets)
    });
    assert_eq!(fs::read(running_root.join("file")).unwrap(), b"1");
}
