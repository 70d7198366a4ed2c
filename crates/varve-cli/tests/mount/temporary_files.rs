//! `O_TMPFILE`.

use varve_cluster::testing::report_skip;

use crate::fixture::{MountedCluster, get_kernel_version};
use crate::local_access::start_accessible_mounts;

const HELPERS: &str = r#"
def open_temporary(path, flags=0, mode=0o666):
    return os.open(path, os.O_TMPFILE | os.O_RDWR | flags, mode)
def link_descriptor(descriptor, path):
    os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=0, follow_symlinks=True)
def get_result(function, *arguments):
    return Call(function, *arguments).wait_for_result()
"#;

fn start_mounts() -> Option<MountedCluster> {
    if get_kernel_version() < [6, 1] {
        report_skip("O_TMPFILE on FUSE needs Linux 6.1");
        return None;
    }
    start_accessible_mounts()
}

#[test]
fn file_has_no_name_until_it_is_linked() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
os.umask(0o027); os.mkdir("work"); os.mkdir("archive")
for size in [0, 100, 3 << 20]:
    contents, name, old_status = os.urandom(size), f"archive/{size}", os.stat("work")
    descriptor = open_temporary("work")
    os.write(descriptor, contents)
    status = os.fstat(descriptor)
    assert (status.st_nlink, status.st_mode, status.st_size) == (0, 0o100640, size), status
    assert open(f"/proc/self/fd/{descriptor}", "rb").read() == contents
    assert os.listdir("work") == [] and os.stat("work").st_mtime_ns == old_status.st_mtime_ns
    assert get_result(link_descriptor, descriptor, "work") == "EEXIST"
    link_descriptor(descriptor, name); link_descriptor(descriptor, f"{name}.second")
    assert os.fstat(descriptor).st_nlink == 2 and open(f"{SECOND}/{name}", "rb").read() == contents
    os.unlink(f"{SECOND}/{name}")
    if size == 100:
        os.unlink(f"{SECOND}/{name}.second")
        assert get_result(link_descriptor, descriptor, name) == "ENOENT"
    os.close(descriptor)
descriptor = open_temporary(".", os.O_EXCL)
assert get_result(link_descriptor, descriptor, "excluded") == "ENOENT"
assert os.pwrite(descriptor, b"x", 5) == 1 and os.pread(descriptor, 9, 0) == b"\0\0\0\0\0x"
print(sorted(os.listdir("archive")))
"#;
    assert_eq!(mounts.run_python(&[HELPERS, script].concat()), "['0.second', '3145728.second']\n");
    mounts.check_consistency();
}

#[test]
fn file_follows_the_permissions_and_the_quota_of_its_directory() {
    let Some(mounts) = start_mounts() else { return };
    mounts.run_script("install -d -m 2755 -g 500 project; setfacl -m u:1002:rwx,d:u:5:r project");
    mounts.cluster.run_successfully(["project", "set", "7", "/project"]);
    mounts.cluster.run_successfully(["quota", "set", "--project", "7", "--inodes", "3"]);
    mounts.cluster.run_successfully(["snapshot", "create", "first"]);
    let script = r#"
os.mkdir("closed", 0o755); os.setgroups([]); os.seteuid(1002)
assert get_result(open_temporary, "closed") == "EACCES"
assert get_result(open_temporary, ".snapshots/first") == "EROFS"
descriptors = [open_temporary("project") for _ in range(2)]
assert get_result(open_temporary, "project") == "EDQUOT"
link_descriptor(descriptors[0], "project/file")
assert os.stat("project/file").st_gid == 500 and os.getxattr("project/file", "system.posix_acl_access")
"#;
    mounts.run_python(&[HELPERS, script].concat());
    mounts.check_consistency();
}
