//! Working directories and descriptors whose directory another mount moves or removes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, statat};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, require_fuse, require_root, wait_until};
use varve_proto::MetadataServerId;

use crate::fixture::{METADATA_SERVER_COUNT, MountedCluster};
use crate::permissions::start_shared_mounts;

#[test]
fn parent_of_a_moved_directory_is_its_new_parent() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        "mkdir -p 0/run-0/output 1 2; echo -n a > 0/x; echo -n bb > 1/x; echo -n ccc > 2/x",
    );
    let output_directory = File::open(mounts.first.join("0/run-0/output")).unwrap();
    let get_path = |round: i64| mounts.second.join(format!("{}/run-{}", round % 3, round / 2));
    for round in 1..30 {
        fs::rename(get_path(round - 1), get_path(round)).unwrap();
        let status = statat(&output_directory, "../../x", AtFlags::empty()).unwrap();
        assert_eq!(status.st_size, round % 3 + 1, "round {round}");
    }
}

#[test]
fn getcwd_follows_a_rename_on_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        r#"wait_for_path() { timeout 60 sh -c "until [ \$(/bin/pwd -P) = $FIRST/$1 ]; do sleep 0.01; done"; }
        mkdir -p old/output archive; cd old
        mv "$SECOND"/{old,new}; test ! -e file; [ "$(/bin/pwd -P)" = "$FIRST/new" ]
        cd output; mv "$SECOND"/{new,archive/run}; test ! -e "$FIRST/new"; wait_for_path archive/run/output"#,
    );
}

#[test]
fn processes_that_entered_before_and_after_a_move_have_the_same_parent() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir -p scratch/run archive; touch archive/marker");
    let directory = File::open(mounts.first.join("scratch/run")).unwrap();
    fs::rename(mounts.second.join("scratch/run"), mounts.second.join("archive/run")).unwrap();
    let mut script = mounts.create_script(
        r#"cd archive/run; test -e /dev/stdin/../marker; test -e ../marker
        [ "$(/bin/pwd -P)" = "$FIRST/archive/run" ]; [ "$(ls -A .. | xargs)" = "marker run" ]"#,
    );
    assert!(script.stdin(directory).status().unwrap().success());
}

#[test]
fn removed_directory_is_empty_and_has_no_link() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir removed; touch file");
    let directory = File::open(mounts.first.join("removed")).unwrap();
    let output = mounts.run_script(
        r#"cd removed; rmdir "$SECOND/removed"; ls; ls ..
        { touch new || ln ../file new || :; } 2>&1 | grep -c 'No such file'"#,
    );
    assert_eq!(output, "file\n2\n");
    assert_eq!(directory.metadata().unwrap().nlink(), 0);
}

#[test]
fn getcwd_follows_a_rename_without_any_other_call() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("old");
    fs::create_dir(&other_path).unwrap();
    let mut process =
        Command::new("/bin/cat").current_dir(path).stdin(Stdio::piped()).spawn().unwrap();
    fs::rename(other_path, mounts.second.join("new")).unwrap();
    wait_until("the working directory has its new path", || {
        fs::read_link(format!("/proc/{}/cwd", process.id())).unwrap() == mounts.first.join("new")
    });
    process.wait().unwrap();
}

#[test]
fn parent_is_right_while_other_renames_hold_the_kernels_lock() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
for name in ("x", "y", "scratch", "archive"):
    os.mkdir(name)
def create_renamer(index):
    paths = [f"{FIRST}/x/{index}", f"{FIRST}/y/{index}"]
    create_file(paths[0])
    return lambda: (os.rename(*paths), paths.reverse())
with repeat_in_background(*map(create_renamer, range(8))):
    for index in iterate_rounds(5):
        os.mkdir(f"{SECOND}/scratch/{index}")
        os.chdir(f"{FIRST}/scratch/{index}")
        os.rename(f"{SECOND}/scratch/{index}", f"{SECOND}/archive/{index}")
        create_file(f"../result-{index}")
        assert os.path.exists(f"{SECOND}/archive/result-{index}")
"#,
    );
}

#[test]
fn parent_is_right_after_a_move_that_other_moves_overtake() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
for index in iterate_rounds(30):
    for path in ("old/job", "0/batch/marker", "1", "2", "3"):
        os.makedirs(f"{SECOND}/round-{index}/{path}")
    root = f"{SECOND}/round-{index}"
    job = os.open(f"round-{index}/old/job", os.O_PATH)
    os.rename(f"{root}/old/job", f"{root}/0/batch/job")
    move_batch = lambda: [os.rename(f"{root}/{stage}/batch", f"{root}/{stage + 1}/batch") for stage in range(3)]
    run_concurrently(move_batch, lambda: os.stat("../marker", dir_fd=job))
    os.stat("../../../3/batch", dir_fd=job)
"#,
    );
}

#[test]
fn renames_use_the_true_ancestors_of_a_descriptor() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_race(
        r#"
os.makedirs("x/y/z"), os.makedirs("a/b/c/d")
inner = os.open("x/y/z", os.O_RDONLY)
os.rename(f"{SECOND}/x/y", f"{SECOND}/y")
os.rename("x", "x", dst_dir_fd=inner)
inner = os.open("a/b/c", os.O_PATH)
os.rename(f"{SECOND}/a/b", f"{SECOND}/b")
os.rename("d", "a", src_dir_fd=inner)
removed = os.open("a", os.O_PATH)
os.rename("a", "y/z/x/a"), os.rmdir(f"{SECOND}/y/z/x/a")
assert capture_errno(os.rename, "y", "y", dst_dir_fd=removed) == "ENOENT"
print(os.listdir("y/z"), os.listdir("b/c"), capture_errno(os.rename, "b", "b", dst_dir_fd=inner))
"#,
    );
    assert_eq!(output, "['x'] [] EINVAL\n");
}

/// A covered mount cannot move its dentries, so the kernel keeps `x` as the parent of `y`.
#[test]
fn rename_onto_a_cached_name_uses_the_true_ancestors() {
    let Some(mounts) = start_shared_mounts() else { return };
    let output = mounts.run_race(
        r#"
import atexit, subprocess
cases = [("absent", "removed"), ("directory", "directory"), ("file", "file")]
descriptors = {}
for top, _ in cases:
    os.makedirs(f"{top}/x/y/directory"), os.mknod(f"{top}/x/y/file"), os.mknod(f"{top}/x/y/removed")
    descriptors[top] = os.open(top, os.O_PATH), os.open(f"{top}/x/y", os.O_PATH)
subprocess.run(["mount", "-t", "tmpfs", "none", FIRST], check=True)
atexit.register(subprocess.run, ["umount", FIRST], check=True)
for top, target in cases:
    os.rename(f"{SECOND}/{top}/x/y", f"{SECOND}/{top}/y"), os.unlink(f"{SECOND}/{top}/y/removed")
    source_parent, target_parent = descriptors[top]
    print(capture_errno(os.rename, "x", target, src_dir_fd=source_parent, dst_dir_fd=target_parent))
"#,
    );
    assert_eq!(output, "ok\nok\nENOTDIR\n");
}

#[test]
fn moved_directory_keeps_its_lock_and_its_working_directories() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
os.mkdir("archive")
for index in range(5):
    os.mkdir(f"{FIRST}/{index}")
    holder = os.open(f"{FIRST}/{index}", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    os.rename(f"{SECOND}/{index}", f"{SECOND}/archive/{index}")
    os.chdir(f"{FIRST}/archive/{index}")
    assert capture_errno(fcntl.flock, os.open(".", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    os.fchdir(holder)
    wait_for_working_directory(f"{FIRST}/archive/{index}")
"#,
    );
}

#[test]
fn getcwd_recovers_from_a_local_rename_beside_lookups_of_the_old_name() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
for index in iterate_rounds(60):
    old_path, new_path = f"{FIRST}/run-{index}", f"{FIRST}/archive-{index}"
    os.mkdir(old_path), os.chdir(old_path)
    with repeat_in_background(*[lambda: os.path.exists(old_path)] * 3):
        os.rename(old_path, new_path)
    wait_for_working_directory(new_path)
"#,
    );
}

#[test]
fn getcwd_follows_an_ancestor_below_a_bind_mount() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_race(
        r#"
import subprocess
assert LIBC.unshare(0x20000) == 0, "CLONE_NEWNS"
root = os.environ["LOCAL"]
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
subprocess.run(["mount", "--bind", FIRST, root], check=True)
os.makedirs(f"{SECOND}/run/output")
os.chdir(f"{root}/run/output")
os.rename(f"{SECOND}/run", f"{SECOND}/archive")
wait_for_working_directory(f"{root}/archive/output")
"#,
    );
}

#[test]
fn getcwd_follows_an_ancestor_after_a_restart_of_the_servers() {
    let Some(mounts) = MountedCluster::start() else { return };
    fs::create_dir_all(mounts.second.join("run/output")).unwrap();
    let mut command = Command::new("/bin/cat");
    let mut process =
        command.current_dir(mounts.first.join("run/output")).stdin(Stdio::piped()).spawn().unwrap();
    for index in 0..METADATA_SERVER_COUNT as u8 {
        mounts.cluster.kill_server(MetadataServerId(index)).unwrap();
    }
    mounts.cluster.start_all().unwrap();
    fs::rename(mounts.second.join("run"), mounts.second.join("archive")).unwrap();
    wait_until("the working directory has its new path", || {
        fs::read_link(format!("/proc/{}/cwd", process.id())).unwrap()
            == mounts.first.join("archive/output")
    });
    process.wait().unwrap();
}

#[test]
fn parent_follows_a_move_in_a_directory_that_squashed_root_cannot_search() {
    if !require_fuse() || !require_root() {
        return;
    }
    let specification = ClusterSpecification {
        metadata_server_count: METADATA_SERVER_COUNT,
        data_server_count: 1,
        root_squash: true,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    cluster.run_successfully(["mkdir", "--admin", "varve:/project"]);
    cluster.run_successfully(["chown", "--admin", "0:1002", "varve:/project"]);
    cluster.run_successfully(["chmod", "--admin", "770", "varve:/project"]);
    let output = MountedCluster::mount_cluster(cluster, &[]).run_race(
        r#"
other = os.open(SECOND, os.O_PATH)
become_user()
os.mkdir("project/archive", 0o700)
os.makedirs("project/scratch/run"), os.mkdir("project/archive/marker")
os.chdir("project/scratch/run")
os.rename("project/scratch/run", "project/archive/moved", src_dir_fd=other, dst_dir_fd=other)
print(*sorted(os.listdir("..")), os.getcwd().removeprefix(FIRST))
"#,
    );
    assert_eq!(output, "marker moved /project/archive/moved\n");
}

#[test]
fn parent_follows_a_move_below_a_bind_mount() {
    let Some(mounts) = start_shared_mounts() else { return };
    let output = mounts.run_race(
        r#"
import subprocess
os.makedirs("archive/marker"), os.makedirs("scratch/run")
job = os.open("scratch/run", os.O_RDONLY)
subprocess.run(["mount", "--bind", "archive", "archive"], check=True)
try:
    os.rename(f"{SECOND}/scratch/run", f"{SECOND}/archive/run")
    print(capture_errno(os.stat, "../marker", dir_fd=job), capture_errno(os.stat, "archive/run/../marker"))
finally:
    subprocess.run(["umount", "--lazy", "archive"], check=True)
"#,
    );
    assert_eq!(output, "ok ok\n");
}

#[test]
fn parent_of_a_directory_that_a_walk_has_found_needs_no_ancestor() {
    let Some(mounts) = MountedCluster::start_unreplicated(&[]) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "varve:/top"]);
    for path in ["middle", "middle/old", "middle/old/run", "middle/new"] {
        mounts.cluster.run_successfully(["mkdir", "--servers", "2", &format!("varve:/top/{path}")]);
    }
    let output = mounts.run_race(
        r#"
os.stat("top/middle/old/run"), create_file("top/middle/new/marker")
middle, other = (os.open(f"{root}/top/middle", os.O_RDONLY) for root in (FIRST, SECOND))
os.rename("old/run", "new/run", src_dir_fd=other, dst_dir_fd=other)
with pause_servers("mds-3"):
    # The leases of that server end.
    time.sleep(1.5)
    print(Call(lambda: os.stat("new/run/../marker", dir_fd=middle)).wait_for_result())
"#,
    );
    assert_eq!(output, "ok\n");
}
