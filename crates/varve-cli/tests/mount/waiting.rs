//! Mounts without `--timeout`, and what one caller's wait or failure does to the others.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use varve_cluster::testing::{TestCluster, require_fuse, require_root, wait_until};
use varve_cluster::{ClusterSpecification, Signal};
use varve_proto::MetadataServerId;

use crate::fixture::{
    DATA_SERVER_COUNT, METADATA_SERVER_COUNT, MountedCluster, WriteMode, get_errno,
    get_unreplicated_specification, test_both_write_modes,
};
use crate::permissions::NON_MEMBER;

/// Has `faulty` on shard 3, `striped` on shards 2 and 3, and `source` and `target` on two others.
fn start_waiting_mounts(write_mode: WriteMode) -> Option<MountedCluster> {
    let (specification, options) =
        (get_unreplicated_specification(), write_mode.extend_options(&[]));
    let mounts = MountedCluster::start_with_object_files(specification, &options)?;
    for (shards, path) in
        [("3", "/faulty"), ("2,3", "/striped"), ("1", "/source"), ("2", "/target")]
    {
        mounts.cluster.run_successfully(["mkdir", "--servers", shards, &format!("varve:{path}")]);
    }
    mounts.run_script(r#"cd "$SECOND"; echo input | tee faulty/file source/{file,other}"#);
    Some(mounts)
}

fn outage_of_all_servers_fails_no_call_and_only_a_fatal_signal_ends_one(write_mode: WriteMode) {
    let Some(mounts) = start_waiting_mounts(write_mode) else { return };
    let output = mounts.run_python(
        r#"
def write_after_pause(name):
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"before ")
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 1, 1)
    os.kill(os.getpid(), signal.SIGSTOP)
    os.write(descriptor, b"after")
    os.fsync(descriptor)
writer, killed_writer = (Call(write_after_pause, name) for name in ("source/output", "source/killed"))
for call in (writer, killed_writer):
    os.waitpid(call.process_id, os.WUNTRACED)
os.stat("source/file"), os.stat("target/."), os.stat("striped/.")
with pause_servers("data-0", "data-1", *(f"mds-{index}" for index in range(4))):
    calls = [writer, Call(os.rename, "source/file", "target/file"), Call(os.mkdir, "striped/new"),
             Call(os.statvfs, "."), Call(lambda: open("faulty/file").read())]
    for call in (writer, killed_writer):
        os.kill(call.process_id, signal.SIGCONT)
    # This exceeds the timeout of the calls that hold a kernel lock.
    time.sleep(15)
    os.kill(killed_writer.process_id, signal.SIGTERM)
    print(killed_writer.wait_for_result())
print(*(call.wait_for_result() for call in calls), open(f"{SECOND}/source/output").read())
"#,
    );
    assert_eq!(output, "SIGTERM\nok ok ok ok ok before after\n");
}
test_both_write_modes!(outage_of_all_servers_fails_no_call_and_only_a_fatal_signal_ends_one);

fn outage_of_one_shard_fails_only_the_calls_that_block_other_shards(write_mode: WriteMode) {
    let Some(mounts) = start_waiting_mounts(write_mode) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "varve:/waiting"]);
    let output = mounts.run_python(
        r#"
def rename_on_each_stripe():
    for index in range(99):
        os.rename("source/other", f"striped/{index}")
        os.rename(f"striped/{index}", "source/other")
def list_without_stat():
    descriptor = os.open("striped", os.O_RDONLY)
    if ctypes.CDLL(None, use_errno=True).getdents64(descriptor, ctypes.create_string_buffer(99), 99) < 0:
        raise OSError(ctypes.get_errno(), "getdents64")
os.stat("faulty/file"), os.stat("waiting/.")
with pause_servers("mds-3"):
    waiting_calls = [Call(os.mkdir, "waiting/new"), Call(os.chmod, "faulty/file", 0o600), Call(os.stat, "striped")]
    failing_calls = [Call(rename_on_each_stripe), Call(list_without_stat)]
    print(*(call.wait_for_result() in ("EAGAIN", "EIO") for call in failing_calls))
    os.rename("source/file", "target/file")
    time.sleep(1)
print(*(call.wait_for_result() for call in waiting_calls))
"#,
    );
    assert_eq!(output, "True True\nok ok ok\n");
}
test_both_write_modes!(outage_of_one_shard_fails_only_the_calls_that_block_other_shards);

#[test]
fn short_outages_do_not_add_up_to_a_timeout() {
    let Some(mounts) = start_waiting_mounts(WriteMode::Buffered) else { return };
    let mut paths = ["source/other", "faulty/other"].map(|path| mounts.first.join(path));
    let is_finished = AtomicBool::new(false);
    let rename_count = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        let renamer = scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                fs::rename(&paths[0], &paths[1]).unwrap();
                rename_count.fetch_add(1, Relaxed);
                paths.reverse();
            }
        });
        // This exceeds the timeout of the calls that hold a kernel lock.
        let end_time = Instant::now() + Duration::from_secs(13);
        let mut result = Ok(());
        while Instant::now() < end_time && result.is_ok() {
            result = mounts.cluster.kill_server(MetadataServerId(3));
            std::thread::sleep(Duration::from_millis(300));
            result = result.and(mounts.cluster.start_all().map(drop));
            let old_count = rename_count.load(Relaxed);
            while rename_count.load(Relaxed) < old_count + 2
                && !renamer.is_finished()
                && result.is_ok()
            {
                std::thread::sleep(Duration::from_secs(1));
            }
        }
        is_finished.store(true, Relaxed);
        result.unwrap();
    });
}

#[test]
fn rename_behind_a_call_that_waits_for_a_shard_stops_no_other_rename() {
    let Some(mounts) = start_waiting_mounts(WriteMode::Buffered) else { return };
    let output = mounts.run_python(
        r#"
os.stat("faulty/.")
with pause_servers("mds-3"):
    lock_holder = Call(os.chmod, "faulty", 0o700)
    time.sleep(3)
    rename = Call(os.rename, "faulty", "target/faulty")
    time.sleep(3)
    print(Call(os.rename, "source/file", "target/file").wait_for_result())
lock_holder.wait_for_result(), rename.wait_for_result()
"#,
    );
    assert_eq!(output, "ok\n");
}

fn file_whose_write_waits_for_a_data_server_can_be_renamed_and_removed(write_mode: WriteMode) {
    let Some(mounts) = start_waiting_mounts(write_mode) else { return };
    let output = mounts.run_python(
        r#"
os.link("source/file", "source/link")
with pause_servers("data-0", "data-1"):
    writer = Call(lambda: os.write(os.open("source/file", os.O_WRONLY | os.O_SYNC), b"output"))
    wait_for_kernel_function("fuse_direct_io", writer.process_id)
    print(Call(os.rename, "source/file", "target/file").wait_for_result())
    print(Call(os.unlink, "source/link").wait_for_result())
print(writer.wait_for_result(), open("target/file").read(), os.stat("target/file").st_nlink)
"#,
    );
    assert_eq!(output, "ok\nok\nok output 1\n");
}
test_both_write_modes!(file_whose_write_waits_for_a_data_server_can_be_renamed_and_removed);

#[test]
fn failed_lookup_detaches_no_mount_and_no_working_directory() {
    if !require_fuse() || !require_root() {
        return;
    }
    let specification = ClusterSpecification {
        metadata_server_count: METADATA_SERVER_COUNT,
        data_server_count: DATA_SERVER_COUNT,
        root_squash: true,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    for (shard, path) in [("3", "varve:/home"), ("2", "varve:/home/job")] {
        cluster.run_successfully(["mkdir", "--admin", "--servers", shard, path]);
        cluster.run_successfully(["chown", "--admin", "1002:1002", path]);
    }
    let output = MountedCluster::mount_cluster(cluster, &["--timeout", "3"]).run_python(&format!(
        r#"
import subprocess
user = "{NON_MEMBER}".split()
script = """chmod 700 home; cd home/job; mkdir scratch; mount -t tmpfs none scratch; echo data > scratch/file
    echo; read line; /bin/pwd -P > /dev/null; cat scratch/file"""
job = subprocess.Popen([*user, "unshare", "--map-root-user", "--mount", "sh", "-ec", script],
                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
job.stdout.readline()
print(Call(os.stat, "home/job").wait_for_result())
os.seteuid(1002)
os.stat("home/.")
with pause_servers("mds-3"):
    wait_until(lambda: not os.path.exists("home/job"))
print(job.communicate("\n")[0], end="")
"#
    ));
    assert_eq!(output, "EACCES\ndata\n");
}

/// The mount walks the new path of a moved working directory, and is killed during that request.
#[test]
fn killed_mount_exits_during_its_own_path_walk() {
    let Some(mounts) = MountedCluster::start() else { return };
    let path = mounts.cluster.get_scratch_path("killed");
    fs::create_dir(&path).unwrap();
    let mut command = mounts.cluster.create_command();
    let mut mount = command.args(["mount", "--foreground"]).arg(&path).spawn().unwrap();
    let process_id = rustix::process::Pid::from_child(&mount);
    let get_directory = |index: usize| format!("{}{index}", "level/".repeat(40));
    fs::create_dir_all(mounts.first.join(get_directory(0))).unwrap();
    wait_until("the mount is ready", || path.join("level").exists());
    let mut job =
        Command::new("sleep").arg("600").current_dir(path.join(get_directory(0))).spawn().unwrap();
    let has_own_request = || {
        let threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
        let mut stacks = threads.filter_map(|it| fs::read_to_string(it.path().join("stack")).ok());
        stacks.any(|stack| stack.contains("path_openat") && stack.contains("fuse_"))
    };
    let mut index = 0;
    wait_until("the mount walks a path", || {
        index += 1;
        let [source, target] = [index - 1, index].map(|it| mounts.first.join(get_directory(it)));
        fs::rename(source, target).unwrap();
        (0..200).any(|_| has_own_request())
    });
    rustix::process::kill_process(process_id, Signal::KILL).unwrap();
    job.kill().unwrap();
    job.wait().unwrap();
    wait_until("the mount's process has exited", || mount.try_wait().unwrap().is_some());
    assert_eq!(get_errno(fs::metadata(&path)), libc::ENOTCONN);
}

fn link_does_not_wait_behind_a_write_to_a_paused_server(write_mode: WriteMode) {
    let Some(mounts) = MountedCluster::start_without_inline_files(&write_mode.extend_options(&[]))
    else {
        return;
    };
    let script = r#"
create_file("file", b"input")
descriptor = os.open("file", os.O_WRONLY | os.O_SYNC)
with pause_servers("data-0", "data-1"):
    writer = Call(os.write, descriptor, b"output")
    wait_for_kernel_function("fuse_file_write_iter", writer.process_id)
    time.sleep(1)
    # The exit of a child would flush `descriptor`.
    linker = threading.Thread(target=os.link, args=("file", "link"))
    linker.start()
    wait_until(lambda: not linker.is_alive())
print(writer.wait_for_result(), open("link").read(), os.stat("file").st_nlink, os.path.samefile("file", "link"))
"#;
    assert_eq!(mounts.run_race(script), "ok output 2 True\n");
}
test_both_write_modes!(link_does_not_wait_behind_a_write_to_a_paused_server);
