//! System calls whose requests another node's change, or a failover, separates.

use crate::fixture::MountedCluster;
use crate::permissions::start_unreplicated_shared_mounts;

#[test]
fn directory_that_escapes_its_replacement_stays_usable() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
for index in iterate_rounds(60):
    for name in ("current", "next", "archive"):
        os.makedirs(f"{index}/{name}")
    create_file(f"{index}/current/result")
    job = os.open(f"{index}/current", os.O_RDONLY)
    results = run_concurrently(
        lambda: capture_errno(os.rename, f"{SECOND}/{index}/current", f"{SECOND}/{index}/archive/run"),
        lambda: capture_errno(os.rename, f"{index}/next", f"{index}/current"))
    assert results in (["ok", "ok"], ["ok", "ENOTEMPTY"]), results
    os.mkdir("new", dir_fd=job)
    assert sorted(os.listdir(job)) == sorted(os.listdir(f"{index}/archive/run")) == ["new", "result"]
    os.close(job)
"#,
    );
}

#[test]
fn directory_that_escapes_its_removal_stays_usable() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
for index in iterate_rounds(200):
    os.makedirs(f"{index}/full/result"), os.mkdir(f"{index}/empty")
    job = os.open(f"{index}/full", os.O_RDONLY)
    results = run_concurrently(
        lambda: capture_errno(exchange_names, f"{SECOND}/{index}/full", f"{SECOND}/{index}/empty"),
        lambda: time.sleep(index % 8 / 5000) or capture_errno(os.rmdir, f"{index}/full"))
    assert results in (["ok", "ok"], ["ok", "ENOTEMPTY"]), results
    assert os.listdir(job) == os.listdir(f"{index}/empty") == ["result"]
    os.close(job)
"#,
    );
}

#[test]
fn exchange_of_a_directory_and_a_link_never_fails() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
os.mkdir("release"), os.symlink("target", "link")
with repeat_in_background(lambda: exchange_names(f"{SECOND}/release", f"{SECOND}/link")):
    for _ in iterate_rounds(300):
        exchange_names("release", "link")
"#,
    );
}

#[test]
fn link_succeeds_while_other_links_of_the_file_are_removed() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
create_file("file")
def link_and_remove(index):
    os.mkdir(f"index-{index}")
    for _ in iterate_rounds(300):
        os.link("file", f"index-{index}/link")
        os.unlink(f"index-{index}/link")
with repeat_in_background(lambda: os.stat("file")):
    run_concurrently(*(lambda index=index: link_and_remove(index) for index in range(4)))
"#,
    );
}

#[test]
fn link_succeeds_while_another_mount_appends() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
log = os.open(f"{SECOND}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
reader = os.open("log", os.O_RDONLY)
with repeat_in_background(lambda: os.write(log, b"line")):
    for _ in iterate_rounds(100):
        os.link("log", "link")
        os.unlink("link")
"#,
    );
}

#[test]
fn stat_beside_a_removal_gives_true_attributes_or_enoent() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
def read_until_removal(path):
    with contextlib.suppress(FileNotFoundError):
        while True:
            status = os.stat(path)
            assert (status.st_nlink, status.st_mtime) == (2, 1000), status
for index in iterate_rounds(100):
    # The root's default makes it striped, so its lookup has no exact attributes.
    os.mkdir(f"{SECOND}/{index}")
    os.utime(f"{SECOND}/{index}", (1000, 1000))
    run_concurrently(lambda: os.rmdir(f"{SECOND}/{index}"), *[lambda: read_until_removal(f"{index}")] * 3)
"#,
    );
}

#[test]
fn users_wait_for_the_permissions_of_an_unreachable_directory() {
    let Some(mounts) = start_unreplicated_shared_mounts() else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "2", "varve:/project"]);
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "varve:/project/run"]);
    let output = mounts.run_race(
        r#"
os.chmod(f"{SECOND}/project", 0o755), os.chmod(f"{SECOND}/project/run", 0o755)
create_file(f"{SECOND}/project/run/input"), os.chmod(f"{SECOND}/project/run/input", 0o644)
os.stat("project")
def read_input():
    become_user()
    open("project/run/input").close()
calls = []
with pause_servers("mds-3"):
    for _ in range(16):
        calls.append(Call(read_input))
        time.sleep(0.1)
    # These lookups overtake all waiting permission checks, and make none of their own.
    calls += [Call(os.open, "project/run", os.O_PATH) for _ in range(3)]
    time.sleep(2)
print({call.wait_for_result() for call in calls})
"#,
    );
    assert_eq!(output, "{'ok'}\n");
}

#[test]
fn link_succeeds_while_this_mount_removes_the_links_of_another() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
create_file("file")
def link_and_remove(index):
    os.mkdir(f"index-{index}")
    root = SECOND if index < 3 else FIRST
    for _ in iterate_rounds(300):
        os.link(f"{root}/file", f"{root}/index-{index}/link")
        os.unlink(f"index-{index}/link")
run_concurrently(*(lambda index=index: link_and_remove(index) for index in range(5)))
"#,
    );
}

#[test]
fn rename_of_a_name_onto_itself_succeeds_while_its_type_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
os.mkdir("first"), create_file("second")
exchange = lambda: exchange_names(f"{SECOND}/first", f"{SECOND}/second")
with repeat_in_background(exchange, exchange, *[lambda: capture_errno(os.lstat, "first")] * 3):
    for _ in iterate_rounds(500):
        os.rename("first", "first")
"#,
    );
}

#[test]
fn stat_of_a_name_that_is_being_replaced_has_a_link() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_race(
        r#"
create_replacer = lambda path: lambda: (create_file(path, b"contents"), os.rename(path, f"{SECOND}/latest"))
with repeat_in_background(*(create_replacer(f"{SECOND}/{index}") for index in range(4))):
    print({os.stat("latest").st_nlink for _ in iterate_rounds(3000, seconds=3)})
"#,
    );
    assert_eq!(output, "{1}\n");
}

#[test]
fn attributes_of_a_name_that_is_replaced_continually_can_be_set() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
create_replacer = lambda create, path: lambda: (create(path), os.rename(path, f"{SECOND}/file"))
changes = [(os.truncate, 1), (os.chmod, 0o600), (os.utime, (1, 1))]
# The inode of a file that was never opened ends with its last link, and that of another file later.
for create in (os.mknod, create_file):
    with repeat_in_background(*(create_replacer(create, f"{SECOND}/{index}") for index in range(4))):
        print({capture_errno(change, "file", value) for _ in iterate_rounds(300, seconds=3) for change, value in changes})
"#;
    assert_eq!(mounts.run_race(script), "{'ok'}\n{'ok'}\n");
}

#[test]
fn attributes_of_a_directory_that_is_replaced_continually_can_be_set() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
os.mkdir("run"), os.mkdir("staging-0"), os.mkdir("staging-1")
create_replacer = lambda path: lambda: (os.mkdir(path), os.rename(path, "run/current"))
changes = [(os.chmod, 0o700), (os.utime, (1, 1))]
with repeat_in_background(*(create_replacer(f"staging-{index}/new") for index in range(2))):
    print({capture_errno(change, "run/current", value) for _ in iterate_rounds(300, seconds=3) for change, value in changes})
"#;
    assert_eq!(mounts.run_race(script), "{'ok'}\n");
}
