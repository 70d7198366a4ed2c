//! Quotas through the commands, two mounts and the mount's socket.

use serde_json::Value;
use varve_cluster::testing::TestCluster;
use varve_proto::{Errno, MetadataServerId, QuotaId};

use crate::fixture::MountedCluster;
use crate::local_access::{run_with_client, start_accessible_mounts};
use crate::permissions::{NON_MEMBER, expect_denial};
use crate::watches::run_as_user;

const HELPERS: &str = r#"
import errno
def repeat_until_refused(call):
    """Returns the count of the calls that have succeeded."""
    for index in range(1 << 30):
        try:
            call(index)
        except OSError as error:
            assert error.errno == errno.EDQUOT, error
            return index
def write_until_refused(path, block_bytes):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    block = b"x" * block_bytes
    repeat_until_refused(lambda _: os.write(descriptor, block))
    size = os.lseek(descriptor, 0, os.SEEK_CUR)
    os.fsync(descriptor)
    os.close(descriptor)
    assert os.stat(path).st_size == size
    return size
"#;

fn show_quota(cluster: &TestCluster, option: &str, id: &str) -> [u64; 4] {
    let quota: Value = cluster.run_command(["quota", "show", option, id, "--json"]).expect_json();
    ["used_bytes", "used_inodes", "byte_limit", "inode_limit"].map(|it| quota[it].as_u64().unwrap())
}

fn start_with_project(limits: &[&str]) -> Option<MountedCluster> {
    let mounts = start_accessible_mounts()?;
    mounts.run_script("mkdir -m 777 project");
    mounts.cluster.run_successfully(["project", "set", "7", "/project"]);
    mounts.cluster.run_successfully([&["quota", "set", "--project", "7"], limits].concat());
    Some(mounts)
}

#[test]
fn one_buffered_writer_stops_exactly_at_a_limit_of_one_gibibyte() {
    let Some(mounts) = start_with_project(&["--bytes", "1G"]) else { return };
    let script = r#"
print(write_until_refused("project/file", 1 << 20), write_until_refused(f"{SECOND}/project/other", 1))
os.truncate(f"{SECOND}/project/file", (1 << 30) - 10_000)
print(write_until_refused("project/other", 100))
"#;
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), "1073741824 0\n10000\n");
    assert_eq!(show_quota(&mounts.cluster, "--project", "7"), [1 << 30, 3, 1 << 30, 0]);
    mounts.check_consistency();
}

#[test]
fn limits_hold_on_two_mounts_through_a_failover() {
    let Some(mounts) = start_with_project(&["--bytes", "4M", "--inodes", "200"]) else { return };
    let script = r#"
directories = [f"{FIRST}/project", f"{SECOND}/project"]
print(sum(write_until_refused(f"{directory}/data-{index}", 4096) for index, directory in enumerate(directories)))
print(repeat_until_refused(lambda index: os.mknod(f"{directories[index % 2]}/{index}")))
"#;
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), "4194304\n197\n");
    mounts.cluster.kill_server(MetadataServerId(0)).unwrap();
    assert_eq!(show_quota(&mounts.cluster, "--project", "7"), [4 << 20, 200, 4 << 20, 200]);
    let script = r#"
print(repeat_until_refused(lambda index: os.mkdir(f"project/directory-{index}")))
print(write_until_refused(f"{SECOND}/project/0", 4096))
os.unlink(f"{SECOND}/project/data-0")
print(write_until_refused("project/new", 4096))
"#;
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), "0\n0\n4194304\n");
    mounts.check_consistency();
}

#[test]
fn project_covers_a_tree_and_stays_with_renamed_and_linked_files() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("mkdir -p a/tree b; head -c 1000 /dev/zero > a/tree/old; ln -s ../b a/link");
    mounts.cluster.run_successfully(["project", "set", "1", "/a"]);
    mounts.cluster.run_successfully(["project", "set", "2", "/b"]);
    let script = r#"
os.mkdir(f"{SECOND}/a/tree/new")
os.mknod(f"{SECOND}/a/tree/new/file")
os.rename("a/tree", "b/tree")
os.link("b/tree/old", "b/link")
os.mknod("b/own")
print(*(os.getxattr(f"b/{name}", "system.varve.project") for name in ["tree/new/file", "link", "own"]))
print(os.listxattr("b/own"))
"#;
    assert_eq!(mounts.run_python(script), "b'1' b'1' b'2'\n[]\n");
    assert_eq!(show_quota(&mounts.cluster, "--project", "1"), [1004, 6, 0, 0]);
    mounts.cluster.run_successfully(["project", "set", "2", "/b"]);
    assert_eq!(show_quota(&mounts.cluster, "--project", "2"), [1000, 6, 0, 0]);
    assert_eq!(mounts.cluster.run_successfully(["project", "show", "/b/tree/new"]), "2\n");
    mounts.check_consistency();
}

#[test]
fn user_sees_and_meets_an_own_limit_through_the_socket_but_sets_none() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let cluster = &mounts.cluster;
    cluster.run_successfully(["quota", "set", "--user", "1002", "--bytes", "1K", "--inodes", "1"]);
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let file = client.create_and_open("/file", 0o644).await.unwrap();
            file.write_at(0, &[1; 1024]).await.unwrap();
            assert_eq!(file.write_at(1024, b"x").await, Err(Errno::EDQUOT.into()));
            file.close().await.unwrap();
            assert_eq!(client.create("/other", 0o644).await.unwrap_err(), Errno::EDQUOT);
            assert_eq!(client.get_quota(QuotaId::User(1002)).await.unwrap().usage.bytes, 1024);
        })
    });
    let program = cluster.get_scratch_path("varve");
    std::fs::copy(env!("CARGO_BIN_EXE_varve"), &program).unwrap();
    let table = mounts.run_script(&format!("{NON_MEMBER} {program:?} quota show"));
    let user_rows = Vec::from_iter(table.lines().filter(|line| line.starts_with("user")));
    assert!(matches!(user_rows[..], [row] if row.contains("1.00 KiB")), "{table}");
    for arguments in
        ["quota set --user 1002 --bytes 0", "quota show --user 0", "project set 1 file"]
    {
        let script = format!("{} {arguments}", program.display());
        expect_denial(&mounts, NON_MEMBER, &script, "EPERM");
    }
    assert_eq!(show_quota(cluster, "--user", "1002"), [1024, 1, 1024, 1]);

    let script = r#"
import tomllib, urllib.request
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
servers = tomllib.load(open(f"{os.environ['CLUSTER']}/cluster.toml", "rb"))["metadata_servers"]
lines = b"".join(opener.open(f"http://{server['metrics_address']}/metrics").read() for server in servers).decode().splitlines()
def list_values(name):
    return [float(line.split()[1]) for line in lines if line.startswith(f"varve_mds_quota_{name}{{") and 'kind="user",id="1002"' in line]
print(sum(list_values("used_bytes")), sum(list_values("used_inodes")), max(list_values("byte_limit")), max(list_values("inode_limit")))
"#;
    assert_eq!(mounts.run_python(script), "1024.0 1.0 1024.0 1.0\n");
}

#[test]
fn invalid_arguments_change_no_limit() {
    let Some(mounts) = start_with_project(&["--bytes", "1M"]) else { return };
    for (arguments, exit_code, message) in [
        ("quota set --project 7", 2, "--bytes"),
        ("quota set --bytes 1G", 2, "--project"),
        ("quota set --project 7 --user 0 --bytes 1G", 2, "cannot be used with"),
        ("quota set --project 7 --bytes 1.5G", 2, "expected an integer"),
        ("quota set --project 7 --inodes 1K", 2, "invalid"),
        ("quota set --user absent-user --inodes 1", 2, "there is no user"),
        ("quota set --project 0 --inodes 1", 1, "no project"),
        ("project set 4294967296 /project", 2, "invalid"),
        ("project set 8 /absent", 1, "ENOENT"),
    ] {
        mounts.cluster.run_command(arguments.split(' ')).expect_failure(exit_code, &[message]);
    }
    assert_eq!(show_quota(&mounts.cluster, "--project", "7"), [0, 1, 1 << 20, 0]);
}
