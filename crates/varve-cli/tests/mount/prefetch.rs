//! What a mount requests ahead of a tree walk.

use crate::fixture::MountedCluster;

#[test]
fn recursive_walk_requests_sibling_directories_and_sees_later_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
DIRECTORY_COUNT, FILE_COUNT = 5, 12
for directory in range(DIRECTORY_COUNT):
    os.makedirs(f"{SECOND}/tree/{directory}/child")
    for file in range(FILE_COUNT):
        os.mknod(f"{SECOND}/tree/{directory}/child/{file}", 0o600)
os.mknod(f"{SECOND}/tree/file")
os.listdir("tree"), os.stat("tree/file"), os.stat("tree/0")
expected_count = count_queries() + DIRECTORY_COUNT * FILE_COUNT
os.listdir("tree/0")
wait_until(lambda: count_queries() >= expected_count)
os.chmod(f"{SECOND}/tree/1/child/0", 0o640)
os.unlink(f"{SECOND}/tree/2/child/0")
print(oct(os.stat("tree/1/child/0").st_mode), len(os.listdir("tree/2/child")))
"#,
    );
    assert_eq!(output, "0o100640 11\n");
}

#[test]
fn repeated_walk_sees_each_change_of_its_directories() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
os.mkdir(f"{SECOND}/top")
os.setxattr(f"{SECOND}/top", "user.varve.default_stripe_count", b"-1")
os.makedirs(f"{SECOND}/top/striped/child")
os.mknod(f"{SECOND}/top/striped/child/file")
def repeat_walk():
    # This exceeds the count after which the mount leases all stripes.
    for _ in range(600):
        os.stat("top/striped/child/file")
def stat_as_user():
    os.setuid(1234)
    os.stat("top/striped/child/file")
for index in range(2):
    repeat_walk()
    os.mkdir(f"{[FIRST, SECOND][index]}/top/striped/{index}")
    print(os.stat("top/striped").st_nlink)
for mode in (0o700, 0o755):
    repeat_walk()
    os.chmod(f"{SECOND}/top/striped", mode)
    print(Call(stat_as_user).wait_for_result())
repeat_walk()
os.rename(f"{SECOND}/top/striped/1", f"{SECOND}/top/new")
os.rename(f"{SECOND}/top/striped/child", f"{SECOND}/top/old")
os.rename(f"{SECOND}/top/new", f"{SECOND}/top/striped/child")
print(os.path.exists("top/striped/child/file"), os.path.exists("top/old/file"))
"#,
    );
    assert_eq!(output, "4\n5\nEACCES\nok\nFalse True\n");
}
