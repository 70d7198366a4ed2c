//! A cold path takes one request, through the kernel, the socket and the commands.

use crate::fixture::MountedCluster;
use crate::local_access::{run_with_client, start_accessible_mounts};
use crate::unprivileged_mounts::run_as_root_and_user;

/// A step that is late is left out of a walk, so this takes the best of several cold paths.
const COUNTING_SCRIPT: &str = r#"
import itertools
PATH_NUMBERS = itertools.count()
def count_cold_queries(top: str, call, limit: int) -> int:
    counts = []
    while len(counts) < 100 and min(counts, default=limit + 1) > limit:
        path = f"{next(PATH_NUMBERS)}/a/b/c/d/e/f"
        os.makedirs(f"{SECOND}/top/{path}"), os.mknod(f"{SECOND}/top/{path}/file", 0o644)
        start_count = count_queries()
        call(f"{top}/{path}")
        counts.append(count_queries() - start_count)
    return max(limit, min(counts))
"#;

#[test]
fn cold_path_takes_one_query_and_sees_later_changes() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    let script = r#"
import subprocess
os.mkdir("top"), os.mkdir("target"), os.chown("top", 0, 77), os.chmod("top", 0o2755)
top_descriptor = os.open("top", os.O_PATH)
def link_as_target(path):
    os.link("source", f"{path}/new")
def stat_as_member(path):
    def stat_file():
        os.setgroups([77]), os.setgid(1234), os.setuid(1234), os.stat(f"{path}/file")
    assert Call(stat_file).wait_for_result() == "ok"
def run_command(path):
    # A user without credentials uses the mount's socket.
    with open(VARVE) as program:
        arguments = [f"/proc/self/fd/{program.fileno()}", "stat", "--format=%s", f"{path}/file"]
        subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL, user=1234, pass_fds=[program.fileno()])
os.mknod("source")
print(count_cold_queries(f"{FIRST}/top", lambda path: os.stat(f"{path}/file"), 1))
print(count_cold_queries(".", lambda path: os.stat(f"{path}/file", dir_fd=top_descriptor), 1))
print(count_cold_queries("top", lambda path: os.mkdir(f"{path}/new"), 1))
print(count_cold_queries("top", link_as_target, 1))
print(count_cold_queries("top", run_command, 1))
os.umask(0o027)
print(count_cold_queries("top", stat_as_member, 1))
path = f"top/{next(PATH_NUMBERS) - 1}/a/b/c"
os.rename(f"{SECOND}/{path}/d", f"{SECOND}/{path}/moved")
print(os.path.exists(f"{path}/d/e/f/file"), os.path.exists(f"{path}/moved/e/f/file"))
"#;
    let output = mounts.run_python(&format!("VARVE = {program:?}{COUNTING_SCRIPT}{script}"));
    assert_eq!(output, "1\n1\n1\n1\n1\n1\nFalse True\n");
}

#[test]
fn user_mount_reads_hints_without_stacks() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let scope = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    // One query reads the attributes of `top`, which each new path changes.
    let limit = if scope.is_ok_and(|scope| scope.trim() != "0") { 100 } else { 2 };
    mounts.run_script("mkdir -m 777 top");
    let script = format!(
        r#"{COUNTING_SCRIPT}
set_traceable(True)
print(count_cold_queries(f"{{MOUNT}}/top", lambda path: os.open(f"{{path}}/file", os.O_PATH), {limit}))
set_traceable(False)
print(count_cold_queries(f"{{MOUNT}}/top", lambda path: os.stat(f"{{path}}/file"), 100))
"#
    );
    // The user may be unable to import modules.
    let output = run_as_root_and_user(&mounts, "count_queries()\n", &script);
    assert_eq!(output, format!("{limit}\n100\n"));
}

#[test]
fn cold_path_takes_one_query_through_the_socket() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_client(&mounts.first, async |client| {
        let count_queries =
            || mounts.run_python("print(count_queries())").trim().parse::<u64>().unwrap();
        // This attaches the mount to all shards.
        client.get_cluster_status().await;
        for index in 0..100 {
            mounts.run_script(&format!(
                "mkdir -p $SECOND/{index}/a/b/c; mkfifo $SECOND/{index}/a/b/c/file"
            ));
            let start_count = count_queries();
            client.stat(format!("/{index}/a/b/c/file")).await.unwrap();
            if count_queries() == start_count + 1 {
                return;
            }
        }
        panic!("each walk took several queries");
    });
}

/// The kernel's checks of a new name follow its lookup, so a lookup that a mount skipped would change
/// `EEXIST` to their errno. Each case has a new directory, in which the mount has no lease.
const ERRNO_SCRIPT: &str = r#"
import itertools, struct
def restrict_creation():
    CREATE_RULESET, RESTRICT_SELF, SET_NO_NEW_PRIVILEGES, MAKE_RIGHTS = 444, 446, 38, 0x1fc0
    if os.getuid() != 0:
        LIBC.prctl(SET_NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    # Without Landlock, both calls fail.
    LIBC.syscall(RESTRICT_SELF, LIBC.syscall(CREATE_RULESET, struct.pack("Q", MAKE_RIGHTS), ctypes.c_ulong(8), 0), 0)
def bind_read_only():
    CLONE_NEWNS, BIND, RECURSIVE_PRIVATE, READ_ONLY_REMOUNT = 0x20000, 0x1000, 0x44000, 0x21
    assert LIBC.unshare(CLONE_NEWNS) == 0
    for path, flags in ((b"/", RECURSIVE_PRIVATE), (b"a/b", BIND), (b"a/b", BIND | READ_ONLY_REMOUNT)):
        assert LIBC.mount(path, path, None, ctypes.c_ulong(flags), None) == 0
def rename_without_replacing(source, target):
    if LIBC.renameat2(-100, source.encode(), -100, target.encode(), 1) != 0:
        raise OSError(ctypes.get_errno(), target)
CALLS = {
    "mkdir": os.mkdir, "mknod": os.mkfifo, "symlink": lambda path: os.symlink("x", path),
    "link": lambda path: os.link("source", path), "foreign link": lambda path: os.link("/dev/null", path),
    "directory link": lambda path: os.link("empty", path), "rename": lambda path: os.rename("empty", path),
    "exclusive rename": lambda path: rename_without_replacing("source", path),
}
CONDITIONS = {"none": lambda: None, "mode": lambda: os.getuid() or become_user(), "Landlock": restrict_creation}
if os.getuid() == 0:
    CONDITIONS["read-only"] = bind_read_only
def run_case(roots, number, call, condition, name, is_parent_cached):
    directory = f"{roots[0]}/{number}"
    os.makedirs(f"{directory}/a/b"), os.mkdir(f"{directory}/empty")
    create_file(f"{directory}/source"), create_file(f"{directory}/a/b/old")
    os.chmod(f"{directory}/a/b", 0o555 if condition == "mode" else 0o755)
    if is_parent_cached:
        os.close(os.open(f"{roots[1]}/{number}/a/b", os.O_PATH))
    run_call = lambda: (os.chdir(f"{roots[1]}/{number}"), CONDITIONS[condition](), CALLS[call](f"a/b/{name}"))
    return Call(run_call).wait_for_result()
errnos = set()
for number, case in enumerate(itertools.product(CALLS, CONDITIONS, ["old", "old/", "new"], [False, True])):
    expected, actual = [run_case(roots, number, *case) for roots in ([LOCAL_ROOT] * 2, [SECOND, ROOT])]
    errnos.add(expected)
    if actual != expected:
        print(*case, expected, actual)
print({"ok", "EEXIST", "EACCES", "EXDEV", "EPERM"} <= errnos)
"#;

#[test]
fn uncached_target_gives_the_errno_of_the_local_file_system() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let roots = "ROOT, LOCAL_ROOT = FIRST, os.environ['LOCAL']";
    assert_eq!(mounts.run_race(&format!("{roots}{ERRNO_SCRIPT}")), "True\n");
}

#[test]
fn uncached_target_gives_the_errno_of_the_local_file_system_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("chmod 777 .");
    let script = format!("ROOT, LOCAL_ROOT = MOUNT, LOCAL{ERRNO_SCRIPT}");
    assert_eq!(run_as_root_and_user(&mounts, "", &script), "True\n");
}
