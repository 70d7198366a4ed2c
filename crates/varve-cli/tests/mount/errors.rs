//! The errno of each system call while servers are dead.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use libc::{EAGAIN, EIO, ENOLCK};
use rustix::fs::{FlockOperation, XattrFlags};
use varve_net::ServerAddress;

use crate::fixture::{
    DATA_SERVER_COUNT, MountedCluster, WriteMode, get_errno, get_kernel_version,
    test_both_write_modes,
};

fn no_call_reports_an_outage_as_permanent_or_as_missing_data(write_mode: WriteMode) {
    let Some(mounts) =
        MountedCluster::start_with_options(&write_mode.extend_options(&["--timeout", "3"]))
    else {
        return;
    };
    mounts.run_script(r#"head -c 1000000 /dev/urandom | tee "$SECOND/output" > "$SECOND/input""#);
    let path = mounts.first.join("input");
    let new_path = mounts.first.join("new");
    let mut input = File::open(&path).unwrap();
    let output = File::options().write(true).open(mounts.first.join("output")).unwrap();
    mounts.cluster.kill_servers(&mounts.cluster.list_servers().unwrap()).unwrap();
    // This call outlasts the leases.
    assert!([EAGAIN, EIO].contains(&get_errno(fs::create_dir(&new_path))));
    let convert_result = |result: rustix::io::Result<()>| result.map_err(std::io::Error::from);
    let cases = [
        ("read", input.read_to_end(&mut Vec::new()).map(drop), EIO),
        ("lseek", input.seek(SeekFrom::End(0)).map(drop), EIO),
        ("ftruncate", output.set_len(1), EIO),
        ("flock", convert_result(rustix::fs::flock(&input, FlockOperation::LockShared)), ENOLCK),
        (
            "fcntl",
            convert_result(rustix::fs::fcntl_lock(
                &output,
                FlockOperation::NonBlockingLockExclusive,
            )),
            ENOLCK,
        ),
        ("fstat", input.metadata().map(drop), EAGAIN),
        ("fchmod", input.set_permissions(PermissionsExt::from_mode(0o600)), EAGAIN),
        (
            "fsetxattr",
            convert_result(rustix::fs::fsetxattr(&input, "user.a", b"", XattrFlags::empty())),
            EAGAIN,
        ),
        (
            "flistxattr",
            convert_result(rustix::fs::flistxattr(&input, &mut [0u8; 9]).map(drop)),
            EAGAIN,
        ),
        ("fstatfs", convert_result(rustix::fs::fstatfs(&input).map(drop)), EAGAIN),
        ("stat", fs::metadata(&path).map(drop), EAGAIN),
        ("open", File::open(&path).map(drop), EAGAIN),
        ("opendir", fs::read_dir(&mounts.first).map(drop), EAGAIN),
        ("link", fs::hard_link(&path, &new_path), EAGAIN),
        ("symlink", symlink("target", &new_path), EAGAIN),
        ("rename", fs::rename(&path, &new_path), EAGAIN),
        ("unlink", fs::remove_file(&path), EAGAIN),
    ];
    for (call, result, expected_errno) in cases {
        assert_eq!(
            result.map_err(|error| error.raw_os_error()),
            Err(Some(expected_errno)),
            "{call}"
        );
    }
}
test_both_write_modes!(no_call_reports_an_outage_as_permanent_or_as_missing_data);

#[test]
fn statfs_does_not_report_dead_data_servers_as_a_full_disk() {
    let Some(mounts) = MountedCluster::start_with_timeout("3") else { return };
    for index in 0..DATA_SERVER_COUNT as u16 {
        mounts.cluster.kill_server(ServerAddress::from_data_index(index)).unwrap();
    }
    assert_eq!(rustix::fs::statfs(&mounts.first).map(drop), Err(rustix::io::Errno::AGAIN));
}

#[test]
fn failed_lookup_during_an_outage_keeps_the_working_directory() {
    let Some(mounts) = MountedCluster::start_unreplicated(&["--timeout", "3"]) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "/faulty"]);
    mounts.cluster.run_successfully(["mkdir", "--servers", "2", "/faulty/run"]);
    let path = mounts.first.join("faulty/run");
    let directory = File::open(&path).unwrap();
    mounts.cluster.kill_server(varve_proto::MetadataServerId(3)).unwrap();
    varve_cluster::testing::wait_until("the lease has run out", || fs::metadata(&path).is_err());
    rustix::fs::mkdirat(&directory, "output", rustix::fs::Mode::RWXU).unwrap();
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&directory);
    assert_eq!(fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap(), path);
}

#[test]
fn file_handles_for_nfs_are_refused() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
open("file", "w").close()
libc, handle = ctypes.CDLL(None, use_errno=True), (ctypes.c_uint * 34)(128)
if libc.name_to_handle_at(-100, b"file", handle, ctypes.byref(ctypes.c_int()), 0) == 0:
    print("open", libc.open_by_handle_at(os.open(SECOND, os.O_RDONLY), handle, 0), end=" ")
print(ctypes.get_errno())
"#,
    );
    // An older kernel returns a handle, which it resolves only while it has the inode cached.
    let expected = match get_kernel_version() < [6, 9] {
        true => format!("open -1 {}\n", libc::ESTALE),
        false => format!("{}\n", libc::EOPNOTSUPP),
    };
    assert_eq!(output, expected);
}

/// After any other error, `ls -l` reads the label of each file.
#[test]
fn selinux_labels_are_unsupported_unlike_other_security_attributes() {
    let Some(mounts) = MountedCluster::start() else { return };
    if Path::new("/sys/fs/selinux/enforce").exists() {
        return;
    }
    let output = mounts.run_race(
        r#"
os.mknod("file")
for name in ("security.selinux", "security.other"):
    print(capture_errno(os.getxattr, "file", name), capture_errno(os.setxattr, "file", name, b"value"))
print(*os.listxattr("file"))
"#,
    );
    assert_eq!(output, "ENOTSUP ENOTSUP\nENODATA ok\nsecurity.other\n");
}
