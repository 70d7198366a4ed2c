//! `varve backup`, with trees that are changed through a mount.

use crate::fixture::MountedCluster;
use crate::permissions::start_shared_mounts;

const HELPERS: &str = r#"
import atexit, glob, hashlib, json, random, shutil, stat, subprocess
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
def mount_target(*arguments: str) -> None:
    """Puts the backup on a file system of its own."""
    os.mkdir(BACKUP)
    subprocess.run(["mount", *arguments, BACKUP], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", BACKUP])
def read_versions(path: str) -> list[bytes]:
    """Returns the contents that `removed` has for `path`, oldest first."""
    return [open(it, "rb").read() for it in sorted(glob.glob(f"{BACKUP}/removed/*/{path}"))]
def read_fields(top: str) -> list[list]:
    rows = []
    for path in list_tree(top):
        row = [os.getxattr(path, f"system.varve.{name}", follow_symlinks=False) for name in ("project", "immutable")]
        layout = {} if os.path.islink(path) else json.loads(run_varve("layout", "--json", path))
        row += [layout.get(key) for key in ("default_stripe_count", "data_replica_count")]
        rows.append(row + [layout.get(key) for key in ("stripe_count", "data_stripe_count") if os.path.isdir(path)])
    return rows
def set_immutable(value: int, *paths: str) -> None:
    for path in paths:
        os.setxattr(path, "system.varve.immutable", b"%d" % value)
def convert_to_previous_release() -> None:
    with open(f"{BACKUP}/varve-backup.json") as file:
        state = {key: value for key, value in json.load(file).items() if key not in ("base_id", "birth_time")}
    write_file(f"{BACKUP}/varve-backup.json", json.dumps(state).encode())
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

#[test]
fn full_target_keeps_renamed_files_and_takes_the_files_that_fit() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=4m", "tmpfs")
write_file("source/old", b"result")
run_backup()
os.mkdir("source/z"), os.rename("source/old", "source/z/new")
for index in range(70):
    write_file(f"source/{index}", b"x" * (5 << 20 if index < 3 else 1000))
for _ in range(2):
    assert "the target is full" in run_varve("backup", "source", BACKUP, status=1)
    assert open(f"{BACKUP}/current/z/new").read() == "result"
    assert set(os.listdir("source")) - set(os.listdir(f"{BACKUP}/current")) == {"0", "1", "2"}
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_frees_a_full_target_of_old_versions_and_of_removed_files() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=8m", "tmpfs")
os.makedirs("source/a/b")
for status in [0, 0, 1]:
    write_file("source/a/b/checkpoint", os.urandom(3 << 20))
    run_varve("backup", "source", BACKUP, status=status)
run_backup("--keep-days", "0")

# The walk meets the new files before the removed one.
run_varve("snapshot", "delete", *os.listdir(".snapshots")), os.unlink("source/a/b/checkpoint")
for index in range(6):
    write_file(f"source/{index}", os.urandom(1 << 20))
run_varve("backup", "source", BACKUP, status=1)
run_backup("--keep-days", "0")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_names_what_its_target_cannot_store_and_keeps_one_copy_of_it() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
write_file(image := os.environ["LOCAL"] + "/image", b""), os.truncate(image, 32 << 20)
subprocess.run(["mkfs.ext4", "-q", "-I", "256", image], check=True)
mount_target("-o", "loop", image), os.rmdir(f"{BACKUP}/lost+found")
os.mkdir("source/directory"), os.setxattr("source/directory", "security.label", b"1")
run_backup()
os.removexattr("source/directory", "security.label")
run_backup()

write_file("source/ancient", b"1850"), os.utime("source/ancient", (0, -3786825600))
write_file("source/tagged", b"tag"), os.setxattr("source/tagged", "user.large", bytes(8192))
for index, options in enumerate([[], [], ["--keep-days", "0"]]):
    write_file("source/other", b"%d" % index)
    output = run_varve("backup", "source", BACKUP, *options, status=1)
    assert "modification time" in output and "user.large of 8192 bytes" in output, output
    assert open(f"{BACKUP}/current/other").read() == str(index) and open(f"{BACKUP}/current/tagged").read() == "tag"
    assert read_versions("*") == [[], [b"0"], []][index]
os.utime("source/ancient"), os.removexattr("source/tagged", "user.large")
run_backup()
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn copied_backup_directory_takes_snapshots_of_its_own() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
write_file("source/thesis", b"first")
run_backup()
subprocess.run(["cp", "-a", BACKUP, f"{BACKUP}-2"], check=True)
run_backup()
for index, path in enumerate([f"{BACKUP}-2", BACKUP] * 2):
    write_file(f"source/{index}", b"new")
    output = run_varve("backup", "source", path)
    assert describe_tree("source") == describe_tree(f"{path}/current")
    assert ("all files are compared" in output) == (index == 0), output
assert len(os.listdir(".snapshots")) == 2

# A snapshot that only has the name of the base is no base.
write_file("source/thesis", b"second")
for name in os.listdir(".snapshots"):
    run_varve("snapshot", "delete", name), run_varve("snapshot", "create", name)
run_varve("backup", "source", BACKUP)
assert describe_tree("source") == describe_tree(f"{BACKUP}/current")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_corrects_a_directory_of_the_previous_release_and_copies_only_what_differs() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
for name in ["equal", "stale", "unnamed", "missing"]:
    write_file(f"source/{name}", name.encode() * 100_000)
os.symlink("equal", "source/link")
run_backup()
convert_to_previous_release()
status = os.stat(path := f"{BACKUP}/current/stale")
write_file(path, b"STALE" * 100_000), os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
os.unlink(f"{BACKUP}/current/missing"), os.unlink(f"{BACKUP}/current/unnamed"), write_file("source/unnamed", b"")
assert run_backup().startswith("2 files")
assert b"unnamed" * 100_000 in read_versions("*")
assert run_backup() == "0 files and 0 B copied\n"
"#;
    run_backup_script(&mounts, script);
}

/// An entry that the run does not know stands for one whose name the target takes for equal.
#[test]
fn new_name_never_replaces_another_entry_of_the_target() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
run_backup()
write_file(f"{BACKUP}/current/makefile", b"Makefile"), write_file("source/makefile", b"makefile")
assert "case-insensitive" in run_varve("backup", "source", BACKUP, status=1)
assert open(f"{BACKUP}/current/makefile").read() == "Makefile"
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn removed_trees_keep_their_directories_and_attributes() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.makedirs("source/home/run/empty"), write_file("source/home/run/result", b"1"), write_file("source/home/run/moved", b"2")
subprocess.run("chown -R 7:8 source/home && setfacl -m u:9:rx source/home", shell=True, check=True)
run_backup()
os.rename("source/home/run/moved", "source/moved")
omit_times = lambda rows: {row[:1] + row[2:5] + row[6:] for row in rows}
expected_rows = omit_times(describe_tree("source/home"))
shutil.rmtree("source/home/run")
assert run_backup().startswith("0 files")
[path] = glob.glob(f"{BACKUP}/removed/*/home")
assert omit_times(describe_tree(path)) == expected_rows
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_restore_and_repeated_import_read_no_holes() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=16m", "tmpfs")
OFFSETS, SIZE = [0, 7 << 40], 15 << 40
with open("source/sparse", "wb") as file:
    [os.pwrite(file.fileno(), b"data", offset) for offset in OFFSETS], file.truncate(SIZE)
run_varve("backup", "source", BACKUP)
run_varve("restore", "--snapshot", *os.listdir(".snapshots"), "source", "restored")
for _ in range(2):
    run_varve("cp", "-aT", f"{BACKUP}/current", "varve:/imported")
for directory in [f"{BACKUP}/current", "restored", "imported"]:
    with open(f"{directory}/sparse", "rb") as file:
        assert [os.pread(file.fileno(), 4, offset) for offset in OFFSETS] == [b"data"] * 2
        assert os.fstat(file.fileno()).st_size == SIZE
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn restore_keeps_copy_counts_and_layouts() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.makedirs("source/run"), os.mkdir("source/plain"), write_file("source/run/earlier", b"1")
run_varve("layout", "source/run", "--set-data-replicas", "1", "--set-data-stripe-count", "1", "--set-default-stripe-count", "-1")
write_file("source/run/later", b"2"), os.mkdir("parent")
run_varve("layout", "parent", "--set-data-stripe-count", "2", "--set-default-stripe-count", "-1")
run_varve("snapshot", "create", "first")
run_varve("restore", "--snapshot", "first", "source", "parent/restored")
def read_layouts(top: str) -> list[list]:
    layouts = [json.loads(run_varve("layout", "--json", path)) for path in list_tree(top)]
    # A file gets the stripe count that its directory has now.
    keys = ["kind", "default_stripe_count", "data_replica_count", "data_stripe_count"]
    return [[it.get(key) for key in keys[:3 + ("default_stripe_count" in it)]] for it in layouts]
expected, actual = read_layouts("source"), read_layouts("parent/restored")
assert actual == expected, (actual, expected)
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn restore_stays_within_project_quotas() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.makedirs("source/run/output"), write_file("source/file", os.urandom(3 << 20))
run_varve("snapshot", "create", "earlier")
run_varve("project", "set", "42", "source")
run_varve("quota", "set", "--project", "42", "--bytes", "4M")
run_varve("snapshot", "create", "later")
run_varve("restore", "--snapshot", "earlier", "source/run", "source/restored")
assert [os.getxattr(path, "system.varve.project") for path in list_tree("source/restored")] == [b"42"] * 2
assert "EDQUOT" in run_varve("restore", "--snapshot", "later", "source/file", "copy", status=1)
assert not os.path.exists("copy")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_succeeds_with_a_copied_fields_attribute_and_without_attributes() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "ramfs", "none")
write_file("source/file", b"1")
run_varve("project", "set", "7", "source")
run_backup()
os.setxattr("source/file", "trusted.varve.fields", b'{"project":8}')
write_file("source/file", b"2")
run_varve("backup", "source", BACKUP)
assert open(f"{BACKUP}/current/file", "rb").read() == b"2"
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn restores_keep_projects_immutable_flags_and_layouts() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def check_restores(name: str) -> None:
    run_varve("snapshot", "create", name)
    run_varve("restore", "--snapshot", name, "source", f"{name}-restored")
    run_varve("backup", "source", BACKUP)
    run_varve("cp", "-a", f"{BACKUP}/current", f"varve:{name}-imported")
    run_varve("cp", "-aT", f"{BACKUP}/current", f"varve:{name}-imported")
    for top in (f"{name}-restored", f"{name}-imported"):
        assert read_fields(top) == read_fields("source"), (top, read_fields(top), read_fields("source"))
        assert describe_tree(top) == describe_tree("source"), top
os.mkdir("source/plain"), write_file("source/plain/file", b"1"), write_file("source/earlier", b"2")
run_varve("layout", "source", "--set-data-replicas", "1", "--set-data-stripe-count", "1", "--set-default-stripe-count", "-1")
os.mkdir("source/striped"), write_file("source/striped/later", b"3"), os.symlink("later", "source/striped/link")
os.link("source/striped/later", "source/plain/second")
run_varve("project", "set", "7", "source"), run_varve("project", "set", "0", "source/plain")
for path in ("source/striped/later", "source/striped"):
    os.setxattr(path, "system.varve.immutable", b"1")
check_restores("first")
run_varve("layout", "source/earlier", "--set-data-replicas", "1")
run_varve("project", "set", "8", "source/plain/file")
for path in ("source/striped/later", "source/striped"):
    os.setxattr(path, "system.varve.immutable", b"0")
check_restores("second")
assert not os.listdir(f"{BACKUP}/removed")
# The backup of a larger cluster.
os.setxattr(f"{BACKUP}/current/plain", "trusted.varve.fields", b'{"stripe_count":60,"default_stripe_count":60}')
run_varve("cp", "-a", f"{BACKUP}/current", "varve:smaller")
assert describe_tree("smaller") == describe_tree("source")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn restore_keeps_immutable_flags_that_the_backup_has_not_recorded() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
import json
paths, state_path = ("source/run/result", "source/run"), f"{BACKUP}/varve-backup.json"
os.mkdir("source/run"), write_file("source/run/result", b"1")
for path in paths:
    os.setxattr(path, "system.varve.immutable", b"1")
expected_fields = read_fields("source")
run_varve("backup", "source", BACKUP)
# A process without CAP_SYS_ADMIN sees none of these attributes.
for path in (BACKUP, f"{BACKUP}/current", f"{BACKUP}/current/run", f"{BACKUP}/current/run/result"):
    if "trusted.varve.fields" in os.listxattr(path):
        os.removexattr(path, "trusted.varve.fields")
run_varve("cp", "-aT", f"{BACKUP}/current", "varve:source")
assert read_fields("source") == expected_fields
# The state of version 0.3.0.
state = json.load(open(state_path))
write_file(state_path, json.dumps({key: state[key] for key in state if key not in ("base_id", "uses_attributes")}).encode())
run_varve("cp", "-aT", f"{BACKUP}/current", "varve:source")
assert read_fields("source") == expected_fields
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn imported_backup_directory_restores_the_fields() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
write_file("source/result", b"1")
run_varve("project", "set", "7", "source")
os.setxattr("source/result", "system.varve.immutable", b"1")
run_varve("backup", "source", BACKUP)
run_varve("cp", "-aT", BACKUP, "varve:copy")
run_varve("cp", "-aT", "copy/current", "varve:restored")
assert read_fields("restored") == read_fields("source"), read_fields("restored")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn full_target_keeps_the_earlier_copy_of_a_file_that_a_rename_has_replaced() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=2m", "tmpfs")
write_file("source/checkpoint", b"earlier")
run_backup()
write_file("source/new", b"x" * (3 << 20)), os.rename("source/new", "source/checkpoint")
run_varve("backup", "source", BACKUP, "--keep-days", "0", status=1)
assert open(f"{BACKUP}/current/checkpoint").read() == "earlier"
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn renamed_file_whose_new_name_lacks_space_does_not_expire() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=2m,nr_inodes=60", "tmpfs")
write_file("source/result", b"earlier")
run_backup()
os.makedirs(path := "source" + "/d" * 80), os.rename("source/result", f"{path}/result")
for _ in range(2):
    run_varve("backup", "source", BACKUP, "--keep-days", "0", status=1)
    assert read_versions("result") == [b"earlier"]
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn directory_with_the_name_of_a_conflict_is_backed_up_like_others() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.makedirs("source/.varve-1/run/secret"), os.mkdir("source/run")
write_file("source/run/file", b"1"), write_file("source/.varve-1/run/secret/file", b"2")
run_backup()
os.rename("source/run/file", "source/first"), os.rename("source/run", "source/run2")
os.rename("source/.varve-1/run/secret/file", "source/second")
run_backup()
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn target_without_attributes_keeps_projects_immutable_flags_and_layouts() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "ramfs", "none")
def check_restore(path: str, name: str, expected_fields: list[list]) -> None:
    run_varve("cp", "-a", path, f"varve:{name}")
    assert read_fields(name) == expected_fields, (name, read_fields(name), expected_fields)
os.makedirs("source/run/plain"), write_file("source/run/plain/file", b"1"), write_file("source/run/input", b"2")
run_varve("layout", "source/run", "--set-data-replicas", "1", "--set-default-stripe-count", "-1")
os.mkdir("source/run/striped"), os.symlink("input", "source/run/link")
run_varve("project", "set", "7", "source/run"), run_varve("project", "set", "0", "source/run/plain")
set_immutable(1, "source/run/input")
run_backup()
check_restore(f"{BACKUP}/current", "first", read_fields("source"))

os.rename("source/run", "source/moved"), set_immutable(0, "source/moved/input")
run_varve("project", "set", "8", "source/moved/plain/file")
assert run_backup().startswith("0 files")
check_restore(f"{BACKUP}/current/moved", "second", read_fields("source/moved"))

# A copy has other inodes, until a run has described them.
subprocess.run(["cp", "-a", BACKUP, copy := f"{BACKUP}-2"], check=True)
assert "has lost" in run_varve("cp", "-a", f"{copy}/current", "varve:incomplete", status=1)
run_varve("backup", "source", copy)
check_restore(f"{copy}/current", "third", read_fields("source"))

expected_fields = read_fields("source/moved")
shutil.rmtree("source/moved"), run_varve("backup", "source", BACKUP)
check_restore(*glob.glob(f"{BACKUP}/removed/*/moved"), "fourth", expected_fields)
run_varve("backup", "source", BACKUP, "--keep-days", "0")
assert not glob.glob(f"{BACKUP}/fields/*/*/*")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn repeated_import_of_a_backup_follows_its_immutable_flags() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def check_import() -> None:
    run_varve("backup", "source", BACKUP)
    run_varve("cp", "-aT", f"{BACKUP}/current", "varve:restored")
    assert read_fields("restored") == read_fields("source") and describe_tree("restored") == describe_tree("source")
os.mkdir("source/directory")
files = [f"source/{name}" for name in ("equal", "changed", "linked", "directory/file")]
[write_file(path, b"1") for path in files], os.link("source/linked", "source/second")
paths = [*files, "source/directory", "source"]
set_immutable(1, *paths), check_import()
set_immutable(0, "restored/changed"), os.link("restored/changed", "outside"), set_immutable(1, "outside")
for value in (1, 0):
    set_immutable(0, *paths), write_file(f"source/directory/new-{value}", b"")
    [write_file(path, b"%d" % (value + 2)) for path in files[1:]]
    set_immutable(value, *paths), check_import()
assert os.getxattr("outside", "system.varve.immutable") == b"1"

# Only a backup knows the flag.
write_file(plain := os.environ["LOCAL"] + "/plain", b"other")
assert "EPERM" in run_varve("cp", "-a", plain, "varve:outside", status=1)
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn removed_files_expire_while_a_new_directory_lacks_space() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=2m,nr_inodes=200", "tmpfs")
os.mkdir("source/old"), write_file("source/result", b"earlier")
for index in range(100):
    os.mkdir(f"source/old/{index}")
run_backup()
os.makedirs(path := "source" + "/d" * 120), os.rename("source/result", f"{path}/result")
run_varve("backup", "source", BACKUP, "--keep-days", "0", status=1)
assert read_versions("result") == [b"earlier"]
shutil.rmtree("source/old")
assert run_backup("--keep-days", "0").startswith("0 files")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn full_target_takes_a_sparse_file_that_is_longer_than_a_refused_one() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
mount_target("-t", "tmpfs", "-o", "size=4m", "tmpfs")
write_file("source/dense", os.urandom(5 << 20)), os.mkdir("source/later")
write_file("source/later/sparse", b"1"), os.truncate("source/later/sparse", 1 << 30)
run_varve("backup", "source", BACKUP, status=1)
assert os.path.getsize(f"{BACKUP}/current/later/sparse") == 1 << 30
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn restores_keep_the_entries_and_links_of_a_directory_of_several_pages() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
for index in range(600):
    os.mkdir(f"source/{index}") if index % 10 == 0 else write_file(f"source/{index}", b"")
os.link("source/1", "source/0/link")
run_backup()
run_varve("restore", "--snapshot", *os.listdir(".snapshots"), "source", "restored")
run_varve("cp", "-a", f"{BACKUP}/current", "varve:imported")
assert describe_tree("restored") == describe_tree("imported") == describe_tree("source")
inodes = {entry.name: entry.inode() for entry in os.scandir("imported") if entry.name != "2"}
os.rename("imported/2", "imported/extra")
run_varve("cp", "-aT", "--delete", f"{BACKUP}/current", "varve:imported")
assert describe_tree("imported") == describe_tree("source")
assert all(os.stat(f"imported/{name}").st_ino == inode for name, inode in inodes.items())

# Without the links of the index, two links are two names.
shutil.copytree(f"{BACKUP}/index", f"{BACKUP}/copy"), shutil.rmtree(f"{BACKUP}/index"), os.rename(f"{BACKUP}/copy", f"{BACKUP}/index")
run_varve("cp", "-a", f"{BACKUP}/current", "varve:unindexed")
assert describe_tree("unindexed") == describe_tree("source")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn backup_of_a_backup_keeps_the_fields_of_both() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.mkdir("original"), write_file("original/file", b"1")
run_varve("project", "set", "7", "original"), set_immutable(1, "original/file")
run_varve("backup", "original", inner := f"{BACKUP}-inner")
subprocess.run(["cp", "-a", inner, "source/inner"], check=True)
run_varve("project", "set", "8", "source/inner/current/file")
run_varve("backup", "source", BACKUP)
run_varve("cp", "-a", f"{BACKUP}/current", "varve:outer")
assert read_fields("outer") == read_fields("source") and describe_tree("outer") == describe_tree("source")
run_varve("cp", "-a", f"{BACKUP}/current/inner/current", "varve:inner")
assert read_fields("inner") == read_fields("original") and describe_tree("inner") == describe_tree("original")
"#;
    run_backup_script(&mounts, script);
}

#[test]
fn failed_restore_leaves_no_immutable_copy() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
write_file("source/empty", b""), write_file("source/large", os.urandom(3 << 20))
run_varve("project", "set", "42", "source"), set_immutable(1, "source/empty", "source")
run_varve("quota", "set", "--project", "42", "--bytes", "4M")
run_varve("snapshot", "create", "first")
assert "2 copies lack" in run_varve("restore", "--snapshot", "first", "source", "restored", status=1)
run_varve("rm", "-r", "restored")
"#;
    run_backup_script(&mounts, script);
}
