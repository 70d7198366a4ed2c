//! `varve backup`, with trees that are changed through a mount.

use crate::fixture::MountedCluster;
use crate::permissions::start_shared_mounts;

const HELPERS: &str = r#"
import hashlib, random, shutil, stat, subprocess
BACKUP = os.environ["LOCAL"] + "/backup"
def run_varve(*arguments, status=0):
    result = subprocess.run([PROGRAM, *arguments], capture_output=True, text=True)
    assert result.returncode == status, result
    return result.stdout + result.stderr
def list_tree(top):
    return [top] + sorted(f"{parent}/{name}" for parent, *names in os.walk(top) for name in sum(names, []))
def describe_tree(top):
    first_names, rows = {}, set()
    for path in list_tree(top):
        name, status = path[len(top):], os.lstat(path)
        contents = os.readlink(path) if stat.S_ISLNK(status.st_mode) else status.st_rdev
        if stat.S_ISREG(status.st_mode):
            contents = hashlib.sha1(open(path, "rb").read()).hexdigest()
        xattrs = tuple((key, os.getxattr(path, key)) for key in sorted(os.listxattr(path, follow_symlinks=False)))
        rows.add((name, first_names.setdefault(status.st_ino, name), status.st_mode, status.st_uid,
            status.st_gid, status.st_mtime_ns, contents, xattrs))
    return rows
def run_backup(*options):
    """Checks the copy, and returns the output."""
    output = run_varve("backup", "source", BACKUP, *options)
    assert not (difference := describe_tree("source") ^ describe_tree(f"{BACKUP}/current")), sorted(difference, key=str)
    assert len(os.listdir(".snapshots")) == 1 and not os.listdir(f"{BACKUP}/staging")
    return output
def write_file(path, contents):
    with open(path, "wb") as file:
        file.write(contents)
os.mkdir("source")
"#;

#[track_caller]
fn run_backup_script(mounts: &MountedCluster, script: &str) -> String {
    mounts.run_python(&format!("PROGRAM = {:?}{HELPERS}{script}", env!("CARGO_BIN_EXE_varve")))
}

#[test]
fn backup_copies_only_changed_files_and_keeps_their_old_versions() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.makedirs("source/a/b")
for index in range(20):
    write_file(f"source/a/b/{index}", b"%d" % index * 100_000)
os.truncate("source/a/b/0", 5 << 20)
os.mknod("source/null", stat.S_IFCHR | 0o666, os.makedev(1, 3))
os.chown("source/a/b/5", 7, 8); os.chmod("source/a/b/5", 0o6755)
assert run_backup().startswith("21 files"); assert run_backup().startswith("0 files")
os.rename("source/a", "source/c"); os.rename("source/c/b/1", "source/1"); os.link("source/c/b/2", "source/2")
assert run_backup().startswith("0 files") and not os.listdir(f"{BACKUP}/removed")

status = os.stat("source/2")
write_file("source/2", b"x" * 100_000); os.utime("source/2", ns=(status.st_atime_ns, status.st_mtime_ns))
os.unlink("source/1")
assert run_backup().startswith("1 files")
[time] = os.listdir(f"{BACKUP}/removed")
assert all(open(f"{BACKUP}/removed/{time}/{name}").read() == name[-1] * 100_000 for name in ["1", "2", "c/b/2"])
run_backup("--keep-days", "0")
assert not os.listdir(f"{BACKUP}/removed")
assert sum(len(names) for _, _, names in os.walk(f"{BACKUP}/index")) == 20

write_file("source/2", b"y"); os.unlink("source/c/b/3")
run_varve("snapshot", "delete", *os.listdir(".snapshots"))
assert "is missing or damaged" in run_backup()
run_varve("cp", "-a", f"{BACKUP}/current", "varve:/restored")
assert describe_tree("restored") == describe_tree("source")

assert "is the backup of" in run_varve("backup", "restored", BACKUP, status=1)
assert "neither empty" in run_varve("backup", "source", os.environ["LOCAL"], status=1)
assert "in the cluster" in run_varve("backup", "source", f"{SECOND}/new", status=1)
assert "ENOTDIR" in run_varve("backup", "source/2", f"{BACKUP}-2", status=1)
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_equals_its_source_after_random_changes_and_killed_runs() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
import time
random.seed(1)
os.mkdir("outside")
# The links lead to a directory that no run may touch.
os.mkdir(sentinel := os.environ["LOCAL"] + "/sentinel")
for name in "abcd":
    write_file(f"{sentinel}/{name}", b"")
sentinel_rows = describe_tree(sentinel)
def change_randomly():
    paths = list_tree("source") + list_tree("outside")
    directories = [path for path in paths if not os.path.islink(path) and os.path.isdir(path)]
    new = f"{random.choice(directories)}/{random.choice('abcd')}"
    old = random.choice([path for path in paths if "/" in path] or [new])
    is_link = os.path.islink(old)
    try:
        match random.randrange(16):
            case 0 | 1 | 2: os.mkdir(new)
            case 3 | 4: open(new, "xb").write(random.randbytes(random.choice([0, 10, 200_000])))
            case 5 | 6 | 7 | 8: os.rename(old, new)
            case 9: os.link(old, new, follow_symlinks=False)
            case 10: os.symlink(sentinel, new)
            case 11: os.unlink(old)
            case 12 if not is_link: open(old, "r+b").write(random.randbytes(5))
            case 13 if not is_link: os.chmod(old, random.choice([0o700, 0o2755]))
            case 14 if not is_link: os.removexattr(old, "user.a") if os.listxattr(old) else os.setxattr(old, "user.a", b"1")
            case 15 if random.random() < 0.3: shutil.rmtree(old)
    except OSError:
        pass
duration = 0
for round in range(30):
    for _ in range(30):
        change_randomly()
    if round % 3 == 2:
        process = subprocess.Popen([PROGRAM, "backup", "source", BACKUP], stdout=subprocess.DEVNULL)
        time.sleep(random.random() * duration); process.kill(); process.wait()
    else:
        start = time.time(); run_varve("backup", "source", BACKUP); duration = time.time() - start
        assert describe_tree("source") == describe_tree(f"{BACKUP}/current"), round
run_backup()
assert describe_tree(sentinel) == sentinel_rows
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_has_the_time_of_a_directory_whose_entries_end_as_they_were() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.mkdir("source/directory"), os.utime("source/directory", (1000, 1000))
run_backup()
write_file("source/directory/file", b""), os.unlink("source/directory/file")
run_backup()
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_follows_changes_whose_paths_exceed_path_max() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def enter_bottom(top, step=lambda name: None):
    os.chdir(top)
    for name in ["d" * 250] * 40:
        step(name), os.chdir(name)
def check_backup():
    os.chdir(FIRST), run_varve("backup", "source", BACKUP)
    rows = []
    for top in [f"{FIRST}/source", f"{BACKUP}/current"]:
        enter_bottom(top), rows.append(describe_tree("."))
    assert rows[0] == rows[1], rows
    enter_bottom(f"{FIRST}/source")
run_backup()
enter_bottom("source", os.mkdir)
os.makedirs("a/b"), write_file("a/file", b"first"), write_file("removed", b""), os.symlink("a", "link")
os.setxattr("a", "user.a", b"1")
check_backup()
os.rename("a", "c"), os.rmdir("c/b"), os.unlink("removed"), write_file("c/file", b"second")
check_backup()
# The run then compares all names.
run_varve("snapshot", "delete", *os.listdir(f"{FIRST}/.snapshots")), os.unlink("link")
check_backup()
"#;
    run_backup_script(&mounts, script);
}
