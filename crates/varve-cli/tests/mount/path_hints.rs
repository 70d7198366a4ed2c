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
    let script = r#"
os.mkdir("top"), os.mkdir("target"), os.chown("top", 0, 77), os.chmod("top", 0o2755)
top_descriptor = os.open("top", os.O_PATH)
def link_as_target(path):
    os.link("source", f"{path}/new")
def stat_as_member(path):
    def stat_file():
        os.setgroups([77]), os.setgid(1234), os.setuid(1234), os.stat(f"{path}/file")
    assert Call(stat_file).wait_for_result() == "ok"
os.mknod("source")
print(count_cold_queries(f"{FIRST}/top", lambda path: os.stat(f"{path}/file"), 1))
print(count_cold_queries(".", lambda path: os.stat(f"{path}/file", dir_fd=top_descriptor), 1))
print(count_cold_queries("top", lambda path: os.mkdir(f"{path}/new"), 1))
print(count_cold_queries("top", link_as_target, 1))
os.umask(0o027)
print(count_cold_queries("top", stat_as_member, 1))
path = f"top/{next(PATH_NUMBERS) - 1}/a/b/c"
os.rename(f"{SECOND}/{path}/d", f"{SECOND}/{path}/moved")
print(os.path.exists(f"{path}/d/e/f/file"), os.path.exists(f"{path}/moved/e/f/file"))
"#;
    let output = mounts.run_python(&format!("{COUNTING_SCRIPT}{script}"));
    assert_eq!(output, "1\n1\n1\n1\n1\nFalse True\n");
}

#[test]
fn user_mount_reads_hints_without_stacks() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let scope = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    let limit = if scope.is_ok_and(|scope| scope.trim() != "0") { 100 } else { 9 };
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
