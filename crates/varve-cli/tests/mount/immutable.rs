//! `chattr` and `lsattr`.

use varve_proto::MetadataServerId;

use crate::local_access::start_accessible_mounts;
use crate::permissions::{NON_MEMBER, expect_denial};

const HELPERS: &str = r#"
import errno, subprocess
def run(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout
def list_errors(*calls):
    names = []
    for call in calls:
        try:
            call()
            names.append("ok")
        except OSError as error:
            names.append(errno.errorcode[error.errno])
    return " ".join(names)
"#;

#[test]
fn immutable_tree_refuses_every_change_on_another_mount_and_after_a_failover() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "mkdir -p archive/empty; echo kept > archive/file; ln archive/file link; touch other
         cat $SECOND/link $SECOND/archive/file; chattr -R +i archive",
    );
    let script = r#"
os.chdir(SECOND)
print(list_errors(
    lambda: os.open("link", os.O_WRONLY), lambda: os.open("link", os.O_RDONLY | os.O_TRUNC),
    lambda: os.truncate("link", 0), lambda: os.chmod("link", 0o600), lambda: os.chown("link", 1, 1),
    lambda: os.utime("link"), lambda: os.setxattr("link", "user.a", b"b"), lambda: os.unlink("link"),
    lambda: os.link("link", "new"), lambda: os.rename("link", "new"), lambda: os.rename("other", "link"),
    lambda: os.mknod("archive/new"), lambda: os.mkdir("archive/new"), lambda: os.rename("other", "archive/new"),
    lambda: os.rmdir("archive/empty"), lambda: os.rename("archive", "new"), lambda: os.chmod("archive", 0o700),
), open("archive/file").read(), end="")
assert "i" in run("lsattr", "link").split()[0]
"#;
    let expected = format!("{}kept\n", "EPERM ".repeat(17));
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), expected);
    mounts.cluster.kill_server(MetadataServerId(1)).unwrap();
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), expected);
    mounts.cluster.run_command(["rm", "-r", "/archive"]).expect_failure(1, &["EPERM"]);
    mounts.run_script("chattr -R -i $SECOND/archive; echo more >> link; rm -r archive link");
    mounts.check_consistency();
}

#[test]
fn writes_before_the_flag_are_stored_and_later_ones_are_refused() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
for index, directories in enumerate([[FIRST], [SECOND], [FIRST, SECOND] * 2]):
    descriptors = [os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for directory in directories]
    for descriptor in descriptors * 2:
        os.write(descriptor, b"x" * 20_000)
    run("chattr", "+i", str(index))
    print(list_errors(lambda: os.write(descriptors[0], b"y"), lambda: os.ftruncate(descriptors[-1], 1), lambda: os.close(descriptors[0])), end=" ")
    print(open(f"{SECOND}/{index}").read() == "x" * 40_000 * len(descriptors))
"#;
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), "EPERM EPERM ok True\n".repeat(3));
}

#[test]
fn only_root_sets_the_flag_or_the_project_and_other_flags_are_refused() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts
        .run_script("install -d -o 1002 directory; chattr +P -p 7 directory; touch directory/file");
    for arguments in ["+i", "-p 8"] {
        expect_denial(
            &mounts,
            NON_MEMBER,
            &format!("chattr {arguments} directory"),
            "not permitted",
        );
    }
    expect_denial(&mounts, "", "chattr +a directory/file", "not supported");
    let script = format!("{NON_MEMBER} lsattr -dp directory directory/file | tr -d ' -'");
    assert_eq!(mounts.run_script(&script), "7Pdirectory\n7directory/file\n");
}

#[test]
fn flag_needs_cap_linux_immutable_on_each_route() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("touch file other; setpriv --bounding-set -sys_admin chattr +i file");
    for command in [
        "chattr -i file",
        "setfattr -x system.varve.immutable file",
        "setfattr -n system.varve.immutable -v 1 other",
    ] {
        let command = format!("setpriv --bounding-set -linux_immutable {command}");
        expect_denial(&mounts, "", &command, "not permitted");
    }
    expect_denial(&mounts, "", "rm file", "not permitted");
    mounts.run_script("setpriv --bounding-set -sys_admin chattr -i file; rm file other");
}

#[test]
fn immutable_file_keeps_its_copies_and_its_project() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("head -c 100000 /dev/urandom > file; chattr -p 7 file; chattr +i file");
    let cluster = &mounts.cluster;
    cluster
        .run_command(["layout", "varve:/file", "--set-data-replicas", "1"])
        .expect_failure(1, &["EPERM"]);
    cluster.run_command(["project", "set", "8", "varve:/file"]).expect_failure(1, &["EPERM"]);
    expect_denial(&mounts, "", "chattr -p 8 file", "not permitted");
    assert_eq!(mounts.run_script("chattr -i -p 9 file; lsattr -p file | tr -d ' -'"), "9file\n");
}
