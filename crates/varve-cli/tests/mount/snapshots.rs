//! Snapshots through `/.snapshots`, `varve mount --snapshot` and `varve restore`.

use crate::fixture::{MountedCluster, WriteMode};
use crate::local_access::start_accessible_mounts;
use crate::permissions::{NON_MEMBER, expect_denial};
use crate::small_disks::start_on_small_disks;

/// Creates `tree`, and its copy `$LOCAL/tree`.
const CREATE_TREE: &str = r#"
mkdir -p tree/sub/empty
for name in overwritten appended truncated replaced removed unchanged; do
    head -c 3000000 /dev/urandom > tree/$name
    echo $name > tree/sub/$name
done
truncate -s 9M tree/sparse; echo end >> tree/sparse; truncate -s 20M tree/sparse
ln tree/removed tree/sub/link; ln -s ../unchanged tree/sub/symlink; mkfifo tree/fifo
python3 -c 'import os; os.setxattr("tree/sub", "user.run", b"7")'
chmod 640 tree/appended; touch -d 2020-01-02 tree/unchanged
cp -a tree "$LOCAL"
"#;

const CHANGE_TREE: &str = r#"
for directory in "$SECOND/tree" "$SECOND/tree/sub"; do
    cd "$directory"
    dd if=/dev/urandom of=overwritten bs=1M count=2 seek=3 oflag=seek_bytes conv=notrunc
    head -c 100000 /dev/urandom >> appended
    truncate -s 5 truncated; truncate -s 2M truncated
    head -c 200000 /dev/urandom > replaced
    rm removed; chmod 600 unchanged
done
cd ..; rm sub/link sparse; mv sub moved
"#;

/// Asserts that the tree at `path` equals `$LOCAL/tree`, with its attributes and hard links.
#[track_caller]
fn expect_original_tree(mounts: &MountedCluster, path: &str) {
    mounts.run_script(&format!(
        r#"
describe() {{ find "$1" -printf '%P %y %m %U %T@ %l' \( -type d -o -printf ' %s %n' \) -printf '\n' | sort; }}
diff <(describe "$LOCAL/tree") <(describe "{path}")
diff -r -x fifo "$LOCAL/tree" "{path}"
[[ "{path}/removed" -ef "{path}/sub/link" ]]
python3 -c 'import os, sys; assert os.getxattr(sys.argv[1], "user.run") == b"7"' "{path}/sub"
"#
    ));
}

fn freeze_and_change_tree(mounts: &MountedCluster) {
    mounts.run_script(CREATE_TREE);
    mounts.cluster.run_successfully(["snapshot", "create", "old"]);
    mounts.run_script(CHANGE_TREE);
}

#[test]
fn snapshot_directory_and_snapshot_mount_show_the_old_tree_and_refuse_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    freeze_and_change_tree(&mounts);
    mounts.cluster.run_successfully(["snapshot", "create", "new"]);
    assert_eq!(mounts.run_script("ls -A . .snapshots"), ".:\ntree\n\n.snapshots:\nnew\nold\n");
    mounts.run_script("diff -r -x fifo tree .snapshots/new/tree");
    let mount_point = mounts.cluster.get_scratch_path("old");
    std::fs::create_dir(&mount_point).unwrap();
    let mount_point = mount_point.to_str().unwrap();
    mounts
        .cluster
        .run_command(["mount", mount_point, "--snapshot", "missing"])
        .expect_failure(1, &["missing"]);
    mounts.cluster.run_successfully(["mount", mount_point, "--snapshot", "old"]);

    for root in [&format!("{}/.snapshots/old", mounts.first.display()), mount_point] {
        expect_original_tree(&mounts, &format!("{root}/tree"));
        mounts.run_python(&format!(
            r#"
import errno, fcntl
os.chdir("{root}/tree")
fcntl.flock(file := open("unchanged"), fcntl.LOCK_SH), fcntl.flock(file, fcntl.LOCK_UN)
changes = [(os.open, "unchanged", os.O_WRONLY), (os.open, "unchanged", os.O_RDONLY | os.O_TRUNC),
    (os.open, "new", os.O_CREAT), (os.mkdir, "new"), (os.unlink, "unchanged"), (os.rmdir, "sub/empty"),
    (os.rename, "unchanged", "new"), (os.link, "unchanged", "new"), (os.symlink, "a", "new"),
    (os.chmod, "unchanged", 0), (os.truncate, "unchanged", 0), (os.utime, "unchanged"),
    (os.setxattr, "sub", "user.a", b""), (os.removexattr, "sub", "user.run"), (os.mkdir, "../new"),
    (os.rename, "unchanged", f"{{FIRST}}/new"), (os.link, "unchanged", f"{{FIRST}}/new"),
    (os.rename, f"{{FIRST}}/tree/unchanged", "new"), (os.rmdir, f"{{FIRST}}/.snapshots/old"),
    (os.mkdir, f"{{FIRST}}/.snapshots/a"), (os.rmdir, f"{{FIRST}}/.snapshots"),
    (os.rename, f"{{FIRST}}/.snapshots", f"{{FIRST}}/new"), (fcntl.flock, file, fcntl.LOCK_EX)]
for call, *arguments in changes:
    try:
        call(*arguments)
        raise AssertionError((call, arguments))
    except OSError as error:
        assert error.errno in (errno.EROFS, errno.EXDEV), (call, arguments, error)
for path in ["unchanged", "sub/symlink", "sub", ".", "..", f"{{FIRST}}/.snapshots"]:
    assert os.access(path, os.R_OK) and not os.access(path, os.W_OK), path
assert os.access(os.path.relpath(f"{{FIRST}}/tree/unchanged"), os.W_OK) and os.access("fifo", os.W_OK)
"#
        ));
    }
    mounts.run_script("cp -a .snapshots/old/tree copy");
    expect_original_tree(&mounts, "$SECOND/copy");
    mounts.check_consistency();

    // The name now means another instant.
    mounts.cluster.run_successfully(["snapshot", "delete", "old"]);
    mounts.run_script("[[ ! -e .snapshots/old ]]");
    mounts.cluster.run_successfully(["snapshot", "create", "old"]);
    mounts.run_script("diff -r -x fifo tree .snapshots/old/tree");
}

#[test]
fn snapshot_has_the_buffered_writes_of_an_open_file_whose_writer_continues() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = format!(
        r#"
import subprocess
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
versions = [os.urandom(3 << 20) for _ in range(4)]
for index, version in enumerate(versions):
    os.pwrite(descriptor, version, 0)
    subprocess.run(["{}", "snapshot", "create", str(index)], check=True)
os.ftruncate(descriptor, 0)
os.close(descriptor)
for index, version in enumerate(versions):
    assert open(f"{{SECOND}}/.snapshots/{{index}}/file", "rb").read() == version, index
"#,
        env!("CARGO_BIN_EXE_varve")
    );
    mounts.run_python(&script);
    mounts.check_consistency();
}

#[test]
fn restore_copies_a_tree_with_its_hard_links_and_replaces_nothing() {
    let Some(mounts) = MountedCluster::start() else { return };
    freeze_and_change_tree(&mounts);
    let restore = |snapshot, source, destination| {
        mounts.cluster.run_command(["restore", "--snapshot", snapshot, source, destination])
    };
    restore("old", "/tree", "/tree").expect_failure(1, &["'/tree'", "EEXIST"]);
    restore("old", "/tree/moved", "/a").expect_failure(1, &["in snapshot \"old\"", "ENOENT"]);
    restore("missing", "/tree", "/a").expect_failure(1, &["no such snapshot"]);
    restore("old", "/tree", "/restored").expect_success();
    expect_original_tree(&mounts, "$SECOND/restored");
    restore("old", "/", "/root").expect_success();
    expect_original_tree(&mounts, "$SECOND/root/tree");
    // The operands are paths in the mount, of which the source no longer exists.
    let program = env!("CARGO_BIN_EXE_varve");
    mounts.run_script(&format!(
        r#"cd tree; {program} restore --snapshot old sub/link removed; cmp removed "$LOCAL/tree/removed""#
    ));
    mounts.check_consistency();
}

#[test]
fn restore_takes_a_relative_path_in_a_working_directory_that_was_created_again() {
    let Some(mounts) = MountedCluster::start() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    let output = mounts.run_script(&format!(
        "mkdir -p run/output; echo result > run/output/file; {program} snapshot create old
        rm -r run; mkdir -p run/output; cd run/output
        {program} restore --snapshot old file file; cat file"
    ));
    assert_eq!(output, "result\n");
}

/// A refused write and write-sharing both leave copies that may differ.
#[test]
fn truncation_to_0_succeeds_on_full_disks_while_copies_may_differ() {
    let script = r#"
import errno, subprocess
contents = os.urandom(20 << 20)
for name in ("shared", "refused"):
    with open(name, "wb") as file:
        file.write(contents), file.flush(), os.fsync(file.fileno())
subprocess.run([PROGRAM, "snapshot", "create", "old"], check=True)
def fill_disks(name: str) -> None:
    try:
        with open(name, "ab", buffering=0) as file:
            while True:
                file.write(contents[:1 << 20]), os.fsync(file.fileno())
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
descriptors = [os.open(f"{root}/shared", os.O_WRONLY) for root in (FIRST, SECOND)]
for descriptor in descriptors * 5:
    os.pwrite(descriptor, b"x", len(contents))
fill_disks("filler"), fill_disks("refused")
for descriptor in descriptors:
    os.close(descriptor)
for name in ("refused", "shared"):
    os.truncate(name, 0)
    assert open(name, "rb").read() == b"" and open(f".snapshots/old/{name}", "rb").read() == contents
"#;
    let Some((mounts, _disks)) = start_on_small_disks(WriteMode::Durable, &[]) else { return };
    mounts.run_python(&format!("PROGRAM = {:?}{script}", env!("CARGO_BIN_EXE_varve")));
}

#[test]
fn user_reads_and_restores_with_the_permissions_of_the_snapshot() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "install -d -o 1002 -g 1002 home home/run; mkdir -m 700 private; echo secret > private/file
        head -c 2000000 /dev/urandom > home/run/own; chown 1002:1002 home/run/own; cp home/run/own $LOCAL
        echo secret > home/secret; chmod 600 home/secret; ln home/run/own home/run/link",
    );
    mounts.cluster.run_successfully(["snapshot", "create", "old"]);
    mounts.run_script("chmod 755 private home/secret; rm -r home/run; grep -r secret .snapshots");
    let program = mounts.cluster.get_scratch_path("varve");
    std::fs::copy(env!("CARGO_BIN_EXE_varve"), &program).unwrap();
    let restore = format!("{} restore --snapshot old", program.display());
    for path in ["private/file", "home/secret"] {
        expect_denial(
            &mounts,
            NON_MEMBER,
            &format!("cat .snapshots/old/{path}"),
            "Permission denied",
        );
        expect_denial(&mounts, NON_MEMBER, &format!("{restore} {path} home/copy"), "EACCES");
    }
    expect_denial(&mounts, NON_MEMBER, &format!("{restore} home/run private/run"), "EACCES");
    let output = mounts.run_script(&format!(
        "{NON_MEMBER} cmp .snapshots/old/home/run/own - < $LOCAL/own
        {NON_MEMBER} {restore} home/run home/run; cmp home/run/own $LOCAL/own
        stat -c '%u %h' home/run/link; ls -A home"
    ));
    assert_eq!(output, "1002 2\nrun\nsecret\n");
}

/// Takes snapshots while a process adds records to a file, and counts each in the header afterwards.
fn check_header_counts(record_flags: &str, has_second_writer: bool) {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = format!(
        r#"
import struct, subprocess, threading, time
header_file = os.open("file", os.O_WRONLY | os.O_CREAT)
record_file, other_file = os.open("file", {record_flags}), os.open(f"{{SECOND}}/file", os.O_WRONLY)
os.pwrite(header_file, bytes(100_000), 0)
is_stopped = threading.Event()
def write_records():
    count = 0
    while not is_stopped.is_set():
        os.pwrite(record_file, b"x", 100_000 + count)
        count += 1
        os.pwrite(header_file, struct.pack("q", count), 0)
        if "{has_second_writer}" == "true" and count % 20 == 0:
            os.pwrite(other_file, b"y", 8)
        time.sleep(0.0005)
thread = threading.Thread(target=write_records, daemon=True)
thread.start()
for index in range(12):
    time.sleep(0.3)
    subprocess.run(["{}", "snapshot", "create", str(index)], check=True)
assert thread.is_alive()
is_stopped.set(); thread.join()
for index in range(12):
    contents = open(f"{{SECOND}}/.snapshots/{{index}}/file", "rb").read()
    counts = struct.unpack_from("q", contents)[0], contents[100_000:].count(b"x")
    assert counts[1] - counts[0] in (0, 1), (index, counts)
"#,
        env!("CARGO_BIN_EXE_varve")
    );
    mounts.run_python(&script);
    mounts.check_consistency();
}

#[test]
fn snapshot_has_a_prefix_of_the_writes_of_one_writer() {
    check_header_counts("os.O_WRONLY", false);
}

#[test]
fn snapshot_has_a_prefix_of_the_writes_to_a_write_shared_file() {
    check_header_counts("os.O_WRONLY", true);
}

#[test]
fn snapshot_has_a_prefix_of_the_writes_to_a_file_with_shared_appends() {
    check_header_counts("os.O_WRONLY | os.O_APPEND", true);
}
