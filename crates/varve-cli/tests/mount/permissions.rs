//! One mount serves all users.

use varve_client::Client;
use varve_cluster::testing::CommandOutput;
use varve_proto::{Change, ChangeOutput, ClientId, Credentials, DataChange, Errno, WriteSummary};

use varve_cluster::testing::require_root;

use crate::fixture::MountedCluster;

const MEMBER: &str = "setpriv --reuid 1001 --regid 1001 --groups 7,500";
pub(crate) const NON_MEMBER: &str = "setpriv --reuid 1002 --regid 1002 --clear-groups";

pub(crate) fn start_shared_mounts() -> Option<MountedCluster> {
    require_root().then(MountedCluster::start)?
}

pub(crate) fn start_unreplicated_shared_mounts() -> Option<MountedCluster> {
    require_root().then(|| MountedCluster::start_unreplicated(&[]))?
}

#[track_caller]
pub(crate) fn expect_denial(mounts: &MountedCluster, user: &str, script: &str, message: &str) {
    let script = format!("{user} bash -c '{script}'");
    let output = CommandOutput::capture(&mut mounts.create_script(&script));
    assert!(output.exit_code != Some(0) && output.stderr.contains(message), "{output:#?}");
}

#[test]
fn supplementary_groups_grant_access_and_cached_paths_deny_it() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("install -d -g 500 -m 2770 project; mkdir -m 777 project/open");
    let script = format!("{MEMBER} sh -c 'echo result > project/open/a; touch project/b'");
    mounts.run_script(&script);
    assert_eq!(mounts.run_script("stat -c %u:%g project/open/a project/b"), "1001:500\n1001:500\n");
    for script in ["cat project/open/a", "ls project", "cd project", "touch project/open/c"] {
        expect_denial(&mounts, NON_MEMBER, script, "Permission denied");
    }

    mounts.run_script(r#"chmod o+x "$SECOND/project""#);
    assert_eq!(mounts.run_script(&format!("{NON_MEMBER} cat project/open/a")), "result\n");
    mounts.run_script(r#"chmod o-x "$SECOND/project""#);
    expect_denial(&mounts, NON_MEMBER, "cat project/open/a", "Permission denied");
}

#[test]
fn file_modes_govern_open_truncate_execute_and_ownership() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("install -o 1001 -g 500 -m 750 /bin/true program; install /bin/true public");
    mounts
        .run_script(&format!("{MEMBER} ./program; chmod 711 public; {NON_MEMBER} sh -c ./public"));
    for script in
        ["./program", "cat public", "echo >> public", ": > public", "truncate -s 0 public"]
    {
        expect_denial(&mounts, NON_MEMBER, script, "Permission denied");
    }
    expect_denial(&mounts, NON_MEMBER, "chmod 777 program", "Operation not permitted");
    expect_denial(&mounts, MEMBER, "chgrp 501 program", "Operation not permitted");
    mounts.run_script(&format!("{MEMBER} chgrp 7 program; {NON_MEMBER} test ! -r public"));
}

#[test]
fn the_mode_of_a_fifo_governs_its_open_but_not_its_metadata() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("install -d -m 777 shared; mkfifo -m 644 shared/fifo");
    for script in [": <> shared/fifo", "dd of=shared/fifo oflag=nonblock count=0"] {
        expect_denial(&mounts, NON_MEMBER, script, "Permission denied");
    }
    let script = "dd if=fifo iflag=nonblock count=0; ls -l; mv fifo moved; rm -f moved";
    mounts.run_script(&format!("cd shared; {NON_MEMBER} sh -ec '{script}'"));
}

#[test]
fn a_write_by_another_user_clears_the_setuid_bit() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = format!(
        "install -m 6777 /dev/null file; {NON_MEMBER} sh -c 'echo > file'; stat -c %a file
        chmod 6777 file; {NON_MEMBER} sh -c 'echo >> file'; stat -c %a file"
    );
    assert_eq!(mounts.run_script(&script), "777\n777\n");
}

#[test]
fn the_writer_and_not_the_opener_decides_whether_setuid_is_cleared() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = format!(
        "for writer in env '{NON_MEMBER}' 'setpriv --bounding-set -fsetid'; do
            install -m 6777 /dev/null file; $writer echo >> file; stat -c %a file
            chmod 6777 file; $writer perl -e 'truncate STDOUT, 9' >> file; stat -c %a file
        done"
    );
    assert_eq!(mounts.run_script(&script), "6777\n6777\n777\n777\n777\n777\n");
}

#[test]
fn fifo_cannot_be_reopened_with_more_access() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("mkfifo -m 644 fifo");
    let user = format!("exec 3<> fifo 4< fifo; {NON_MEMBER}");
    expect_denial(&mounts, &user, "echo bytes > /proc/self/fd/4", "Permission denied");
}

#[test]
fn execute_only_program_is_not_dumpable() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = format!(
        "install -m 711 /usr/bin/stat private; install -m 755 /usr/bin/stat public
        {NON_MEMBER} sh -c './private -c %u /proc/self/mem; ./public -c %u /proc/self/mem'"
    );
    assert_eq!(mounts.run_script(&script), "0\n1002\n");
}

#[test]
fn capabilities_decide_who_reads_a_private_file() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script(&format!(
        "{MEMBER} sh -c 'umask 77; mkdir home; echo secret | tee file > home/file'"
    ));
    expect_denial(
        &mounts,
        "setpriv --bounding-set -all --inh-caps -all",
        "cat file",
        "Permission denied",
    );
    let backup_user =
        format!("{NON_MEMBER} --inh-caps +dac_read_search --ambient-caps +dac_read_search");
    let output = mounts.run_script(&format!("{backup_user} sh -c 'ls home; cat home/file'"));
    assert_eq!(output, "file\nsecret\n");
    expect_denial(&mounts, &backup_user, "echo >> home/file", "Permission denied");
}

/// `fs.protected_symlinks` and its siblings decide by these values.
#[test]
fn kernel_caches_true_owners_and_modes_during_a_path_walk() {
    let Some(mounts) = start_shared_mounts() else { return };
    let output = mounts.run_script(
        r#"install -d -m 1777 -o 1234 -g 99 sticky; ln -s target sticky/link; chown -h 7:8 sticky/link
        stat --cached=always -c '%a %u %g' "$SECOND"/sticky{,/link}"#,
    );
    assert_eq!(output, "1777 1234 99\n777 7 8\n");
}

#[tokio::test]
async fn servers_refuse_a_link_to_a_protected_file_of_another_user() {
    let Some(mounts) = start_shared_mounts() else { return };
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    let user_client = client.with_credentials(Credentials::new(1002, 1002, Vec::new()));
    for mode in [0o600, 0o644, 0o622, 0o4666, 0o2676, 0o2666, 0o666] {
        client.create(format!("/{mode}"), mode).await.unwrap();
        let result = user_client.link(format!("/{mode}"), format!("/link-{mode}")).await;
        let expected_error = (![0o2666, 0o666].contains(&mode)).then(|| Errno::EPERM.into());
        assert_eq!(result.err(), expected_error, "mode {mode:o}");
    }
    client.symlink("target", "/symlink").await.unwrap();
    assert_eq!(user_client.link("/symlink", "/link").await, Err(Errno::EPERM.into()));
    user_client.create("/own", 0).await.unwrap();
    user_client.link("/own", "/link").await.unwrap();
}

#[test]
fn buffered_write_clears_no_bit_that_another_mount_sets_afterwards() {
    let Some(mounts) = start_shared_mounts() else { return };
    let output = mounts.run_race(
        r#"
other = os.open(SECOND, os.O_PATH)
os.chmod(".", 0o777)
become_user()
descriptor = os.open("tool", os.O_WRONLY | os.O_CREAT, 0o644)
os.write(descriptor, b"contents")
os.chmod("tool", 0o2775, dir_fd=other)
os.close(descriptor)
print(oct(os.stat("tool", dir_fd=other).st_mode & 0o7777))
"#,
    );
    assert_eq!(output, "0o2775\n");
}

#[test]
fn unprivileged_write_clears_setuid_before_it_returns() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_race(
        r#"
other = os.open(SECOND, os.O_PATH)
os.chmod(".", 0o777)
inherited = os.open("inherited", os.O_WRONLY | os.O_CREAT, 0o4755)
os.write(inherited, b"by root")
become_user()
created = os.open("created", os.O_WRONLY | os.O_CREAT, 0o4755)
descriptors = {"inherited": inherited, "created": created}
for name, directory in (("local", None), ("remote", other)):
    descriptors[name] = os.open(name, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptors[name], b"before")
    os.chmod(name, 0o4755, dir_fd=directory)
for name, descriptor in descriptors.items():
    assert os.stat(name, dir_fd=other).st_mode & 0o4000, name
    os.write(descriptor, b"after")
    assert not os.stat(name, dir_fd=other).st_mode & 0o4000, name
"#,
    );
}

#[test]
fn mode_from_another_mount_applies_while_this_mount_writes() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_race(
        r#"
create_file("file")
descriptor = os.open("file", os.O_WRONLY)
def write_forever():
    while True:
        os.pwrite(descriptor, b"x", 0)
writer = Call(write_forever)
try:
    for index in iterate_rounds(100):
        os.chmod(f"{SECOND}/file", 0o755 if index % 2 else 0o644)
        # On an overloaded machine, one refresh may time out.
        assert any(os.access("file", os.X_OK) == bool(index % 2) for _ in range(3)), index
finally:
    os.kill(writer.process_id, signal.SIGKILL)
    writer.wait_for_result()
"#,
    );
}

#[test]
fn new_owner_can_change_an_open_file_without_a_lookup() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_race(
        r#"
create_file("file")
descriptor = os.open("file", os.O_RDONLY)
os.chown(f"{SECOND}/file", 1002, 1002)
become_user()
wait_until(lambda: capture_errno(os.utime, descriptor, (1, 1)) == "ok")
"#,
    );
}

#[test]
fn moved_directory_is_renamed_to_its_own_name_in_a_sticky_directory() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("mkdir -m 1777 sticky; mkdir sticky/old outside");
    for path in ["sticky/old", "outside"] {
        // The descriptor keeps the kernel's dentry at the old position.
        mounts.run_script(&format!(
            r#"exec 3< {path}; mv -T "$SECOND/{path}" "$SECOND/sticky/new"
            {NON_MEMBER} perl -e 'rename("sticky/new", "sticky/new") or die $!'"#
        ));
        expect_denial(&mounts, NON_MEMBER, "mv sticky/new sticky/other", "not permitted");
        mounts.run_script("rmdir sticky/new");
    }
}

#[test]
fn calls_that_change_no_byte_clear_set_id_bits_and_an_open_directory_stays_readable() {
    let Some(mounts) = crate::local_access::start_accessible_mounts() else { return };
    let script = r#"
os.chmod(".", 0o777), become_user()
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 1 << 20)
PUNCH_HOLE_AND_KEEP_SIZE = 3
punch_hole = lambda: LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(4096))
for call in (punch_hole, lambda: os.chown("file", -1, -1)):
    os.chmod("file", 0o6755), call()
    print(f"{os.stat('file').st_mode:o}", end=" ")
os.mkdir("directory")
directory = os.open("directory", os.O_RDONLY)
os.chmod("directory", 0o300)
print(capture_errno(os.listdir, directory))
"#;
    assert_eq!(mounts.run_race(script), "100755 100755 ok\n");
}

#[test]
fn chown_without_ids_and_inode_flags_follow_a_local_file_system() {
    let Some(mounts) = crate::local_access::start_accessible_mounts() else { return };
    let script = r#"
import fcntl
FS_IOC_GETFLAGS = 0x80086601
def run_calls(root):
    os.chdir(root)
    for name, mode in (("set-id", 0o6755), ("plain", 0o600)):
        os.mknod(name), os.chown(name, 1001, 1001), os.chmod(name, mode)
    os.mkdir("private", 0o700)
    descriptors = [os.open(name, os.O_RDONLY) for name in ("plain", "private")]
    results = []
    for user_id in (1002, 0):
        os.setegid(user_id), os.seteuid(user_id)
        results += [capture_errno(fcntl.ioctl, it, FS_IOC_GETFLAGS, bytes(8)) for it in descriptors]
        results.append(capture_errno(open, "plain"))
        for name in ("set-id", "plain"):
            result, status = capture_errno(os.chown, name, -1, -1), os.stat(name)
            results.append(f"{result}:{status.st_uid}:{status.st_mode & 0o7777:o}")
        os.seteuid(0), os.setegid(0)
    print(*results)
run_calls(FIRST)
"#;
    let expected = "ok ok EACCES EPERM:1001:6755 ok:1001:600 ok ok ok ok:1001:755 ok:1001:600\n";
    assert_eq!(mounts.run_race(script), expected);
}

#[test]
fn fallocate_by_a_user_clears_set_id_bits_whoever_has_opened_the_file() {
    let Some(mounts) = crate::local_access::start_accessible_mounts() else { return };
    let script = r#"
os.chmod(".", 0o777)
root_descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(root_descriptor, 1 << 20), os.chown("file", 1002, 1002)
def print_modes(descriptor):
    # A punch of a hole, an allocation of it, and an allocation of data.
    for flags in (3, 0, 0):
        os.chmod("file", 0o6755)
        assert LIBC.fallocate(descriptor, flags, ctypes.c_long(0), ctypes.c_long(4096)) == 0
        print(f"{os.stat('file').st_mode & 0o7777:o}", end=" ")
    os.ftruncate(descriptor, 0), os.ftruncate(descriptor, 1 << 20)
print_modes(root_descriptor), become_user()
print_modes(root_descriptor), print_modes(os.open("file", os.O_RDWR))
"#;
    assert_eq!(mounts.run_race(script), ["6755 ".repeat(3), "755 ".repeat(6)].concat());
}

#[tokio::test]
async fn each_change_raises_a_change_time_that_a_faster_clock_has_set() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("touch file");
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    let state = client.get_file_state(inode, 0).await.unwrap();
    let (holder, data) = (ClientId(1), state.data.unwrap());
    let send = |change| client.change(Change::Data { inode, change });
    let generation = data.lease.generation;
    let changed = send(DataChange::AcquirePageLease { holder, generation }).await.unwrap();
    let ChangeOutput::Leased { generation } = changed.output else { panic!("{changed:?}") };
    let time = state.change_time.add_nanoseconds(3_600_000_000_000);
    let commit = DataChange::CommitExclusive {
        holder,
        generation,
        epoch: data.fencing.epoch,
        writes: Some(WriteSummary { time, ..Default::default() }),
        blocks: Default::default(),
        contents: None,
        releases_lease: true,
        subscription_sequence: None,
    };
    send(commit).await.unwrap();
    let script = r#"
import time
assert os.stat("file").st_ctime > time.time() + 1000
calls = [(os.chmod, 0o600), (os.setxattr, "user.key", b"value"), (os.link, "link"), (os.truncate, 1), (os.utime,)]
for call, *arguments in calls:
    old_time = os.stat("file").st_ctime_ns
    call("file", *arguments)
    assert os.stat("file").st_ctime_ns > old_time, call
"#;
    mounts.run_race(script);
}
