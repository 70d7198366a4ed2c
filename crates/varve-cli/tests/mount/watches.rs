//! `inotify` and `fanotify`, which only the kernel can check.

use std::ffi::CString;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use libc::{AT_FDCWD, EACCES, O_DIRECTORY, O_PATH, c_long};
use varve_cluster::Signal;
use varve_cluster::testing::require_root;
use varve_proto::MetadataServerId;

use crate::fixture::{MountedCluster, get_kernel_version};
use crate::permissions::{NON_MEMBER, expect_denial, start_shared_mounts};

/// The user of `NON_MEMBER`.
const USER_ID: u32 = 1002;
const SUPPLEMENTARY_GROUP_ID: u32 = 500;

/// Runs `test` on a thread of `USER_ID`. The raw system calls change only the calling thread.
pub(crate) fn run_as_user(test: impl FnOnce() + Send) {
    let run_test = || {
        // SAFETY: the only pointer is to one group ID, and the count is 1.
        unsafe {
            assert_eq!(libc::syscall(libc::SYS_setgroups, 1, &SUPPLEMENTARY_GROUP_ID), 0);
            assert_eq!(libc::syscall(libc::SYS_setresgid, USER_ID, USER_ID, USER_ID), 0);
            assert_eq!(libc::syscall(libc::SYS_setresuid, USER_ID, USER_ID, 0), 0);
        }
        test();
    };
    std::thread::scope(|scope| scope.spawn(run_test).join().unwrap());
}

fn convert_path(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).unwrap()
}

fn check_result(result: c_long) -> Result<i32, i32> {
    match result {
        -1 => Err(std::io::Error::last_os_error().raw_os_error().unwrap()),
        value => Ok(value as i32),
    }
}

fn take_descriptor(result: c_long) -> Result<OwnedFd, i32> {
    // SAFETY: `result` is from a call that returns a new descriptor.
    check_result(result).map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) })
}

fn add_watch(path: &Path) -> Result<(), i32> {
    let path = convert_path(path);
    // SAFETY: `path` outlives the call.
    unsafe {
        let group = take_descriptor(libc::inotify_init1(libc::IN_CLOEXEC).into()).unwrap();
        let watch = libc::inotify_add_watch(group.as_raw_fd(), path.as_ptr(), libc::IN_ALL_EVENTS);
        check_result(watch.into()).map(drop)
    }
}

fn add_mark(directory: &Path, name: &str) -> Result<(), i32> {
    let (directory, name) = (File::open(directory).unwrap(), CString::new(name).unwrap());
    let (flags, mask) = (libc::FAN_CLOEXEC | libc::FAN_REPORT_DFID_NAME, libc::FAN_CREATE);
    // SAFETY: `name` outlives the call.
    unsafe {
        let group = take_descriptor(libc::fanotify_init(flags, 0).into())?;
        let (group, directory) = (group.as_raw_fd(), directory.as_raw_fd());
        let result = libc::fanotify_mark(group, libc::FAN_MARK_ADD, mask, directory, name.as_ptr());
        check_result(result.into()).map(drop)
    }
}

/// Returns the result of each call that gives a descriptor without opening `path`.
fn open_handles(path: &Path) -> [Result<(), i32>; 4] {
    let (path, flags) = (convert_path(path), O_PATH | libc::O_CLOEXEC);
    let open_how = [flags as u64, 0, 0];
    let path = path.as_ptr();
    // SAFETY: `path` and `open_how` outlive the calls.
    unsafe {
        [
            take_descriptor(libc::openat(AT_FDCWD, path, flags).into()),
            take_descriptor(libc::openat(AT_FDCWD, path, flags | O_DIRECTORY).into()),
            take_descriptor(libc::syscall(libc::SYS_openat2, AT_FDCWD, path, &open_how, 24usize)),
            take_descriptor(libc::syscall(libc::SYS_open_tree, AT_FDCWD, path, libc::O_CLOEXEC)),
        ]
        .map(|result| result.map(drop))
    }
}

#[test]
fn private_directory_gives_handles_but_no_watch() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script(
        "mkdir -m 700 empty private; mkdir private/child; ln -s private link
        install -d -m 750 -g 500 group; install -d -m 705 -g 500 excluded
        install -d -m 0 -o 1002 owned; mkdir public",
    );
    run_as_user(|| {
        for name in ["empty", "private", "private/", "link", "excluded", "owned"] {
            assert_eq!(add_watch(&mounts.first.join(name)), Err(EACCES), "{name}");
            assert_eq!(open_handles(&mounts.first.join(name)), [Ok(()); 4], "{name}");
        }
        for name in ["group", "public"] {
            assert_eq!(add_watch(&mounts.first.join(name)), Ok(()), "{name}");
            assert_eq!(open_handles(&mounts.first.join(name)), [Ok(()); 4], "{name}");
        }
    });
}

#[test]
fn fanotify_needs_read_permission() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("mkdir public; mkdir -m 700 private; mkdir -m 711 searchable");
    run_as_user(|| {
        if let Err(errno) = add_mark(&mounts.first, "public") {
            // After its permission check, an older kernel refuses a file system without an ID.
            assert!(errno == libc::ENODEV && get_kernel_version() < [6, 8], "errno {errno}");
        }
        assert_eq!(add_mark(&mounts.first, "private"), Err(EACCES));
        assert_eq!(add_mark(&mounts.first, "searchable"), Err(EACCES));
    });
}

#[test]
fn chmod_on_another_mount_governs_the_next_watch() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("mkdir -p directory/child");
    for (mode, expected) in [(755, Ok(())), (700, Err(EACCES)), (744, Ok(())), (711, Err(EACCES))] {
        mounts.run_script(&format!(r#"chmod {mode} "$SECOND/directory""#));
        // Once before and once after the mount caches the mode with the child's entry.
        for _ in 0..2 {
            run_as_user(|| assert_eq!(add_watch(&mounts.first.join("directory")), expected));
            mounts.run_script("stat directory/child");
        }
    }
}

#[test]
fn unreadable_file_and_search_only_directory_refuse_a_watch_by_any_path() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script(
        "mkdir -m 711 home; mkdir home/home; ln -s home link
        install -m 600 /dev/null home/secret; install -m 644 /dev/null home/public",
    );
    run_as_user(|| {
        for name in
            ["home", "home/", "./home/.", "home/secret", "link/secret", "link", "home/home/.."]
        {
            assert_eq!(add_watch(&mounts.first.join(name)), Err(EACCES), "{name}");
        }
        for name in ["home/home", "link/home", "home/public", "home/.."] {
            assert_eq!(add_watch(&mounts.first.join(name)), Ok(()), "{name}");
        }
        for name in ["home", "home/secret"] {
            let handle = File::options()
                .read(true)
                .custom_flags(O_PATH)
                .open(mounts.first.join(name))
                .unwrap();
            let path = format!("/proc/thread-self/fd/{}", handle.as_raw_fd());
            assert_eq!(add_watch(path.as_ref()), Err(EACCES), "{name}");
        }
    });
}

#[test]
fn refusal_keeps_working_directories_and_nested_mounts() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script("mkdir -m 700 entered 'has mount'; mkdir 'has mount/nested'");
    let mut command = Command::new("cat");
    command.current_dir(mounts.first.join("entered")).stdin(Stdio::piped());
    let mut process = command.spawn().unwrap();
    mounts.run_script("mount -t tmpfs none 'has mount/nested'");
    let mut results = Vec::new();
    run_as_user(|| {
        results.extend(["entered", "has mount"].map(|name| add_watch(&mounts.first.join(name))));
    });
    let working_directory = std::fs::read_link(format!("/proc/{}/cwd", process.id())).unwrap();
    process.wait().unwrap();
    mounts.run_script("umount 'has mount/nested'");
    assert_eq!(working_directory, mounts.first.join("entered"));
    assert_eq!(results, [Err(EACCES); 2]);
}

#[test]
fn programs_treat_a_private_directory_as_on_a_local_file_system() {
    let Some(mounts) = start_shared_mounts() else { return };
    let setup = "install -d -o 1002 tree tree/own; cd tree; mkdir -m 700 private empty
        mkdir -m 711 searchable; touch private/secret searchable/public; chmod 644 */public";
    let commands = "stat -c %a,%u private; ls -l | cut -c 1-10 | tail -n +2; ls private; cd private
        find . | sort; du --inodes . | sort; tar -cvf /dev/null .
        realpath -e --relative-to=. private; rsync -a private searchable own 2>&1 | grep -c denied
        test -r private; echo $?; df private > /dev/null; echo $?; mkdir -p private; mkdir private
        cat private searchable/public; touch private; chmod 777 private; cp -r private copy
        mv private moved; mv moved private; rm -rf private; rmdir empty; ls";
    let [mounted_output, local_output] = ["$FIRST", "$LOCAL"].map(|root| {
        let script = format!("{setup}; {NON_MEMBER} bash -c '{commands}' 2>&1 | sort");
        mounts.run_script(&format!(r#"cd "{root}"; chmod 755 .; {script}"#))
    });
    assert!(mounted_output.contains("700,0\n"), "{mounted_output}");
    assert_eq!(mounted_output, local_output);
}

/// `mv` takes a target that it cannot open with `O_PATH` for the new name.
#[test]
fn move_into_a_private_directory_does_not_replace_it() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script(r#"install -d -o 1002 {.,"$LOCAL"}/tree{,/own}; mkdir -m 700 tree/empty"#);
    for script in
        ["mv tree/own tree/empty", "mv -b tree/own tree/empty", "mv $LOCAL/tree/own tree/empty"]
    {
        expect_denial(&mounts, NON_MEMBER, script, "Permission denied");
    }
    assert_eq!(mounts.run_script("stat -c %u tree/own tree/empty"), "1002\n0\n");
    mounts.run_script(&format!("{NON_MEMBER} mv -T tree/own tree/empty"));
}

#[test]
fn calls_of_a_user_need_no_owner_shard_of_a_path_component() {
    let Some(mounts) =
        require_root().then(|| MountedCluster::start_unreplicated(&["--timeout", "3"])).flatten()
    else {
        return;
    };
    mounts.cluster.run_successfully(["mkdir", "--servers", "1", "/healthy"]);
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "/healthy/faulty"]);
    mounts.cluster.run_successfully(["mkdir", "--servers", "3,1", "/healthy/striped"]);
    let names: Vec<_> = (0..32).map(|index| format!("healthy/striped/{index}")).collect();
    for name in &names {
        mounts.cluster.run_successfully(["mkdir", "--servers", "1", &format!("/{name}")]);
    }
    mounts.run_script(r#"cd "$SECOND"; chmod 777 healthy; chmod 700 healthy/faulty"#);
    mounts.cluster.signal_server(MetadataServerId(3), Signal::KILL).unwrap();
    // The second mount finds the names on the healthy stripe, so the first has cached none.
    let name = names.iter().find(|name| mounts.second.join(name).exists()).unwrap();
    run_as_user(|| {
        assert_eq!(open_handles(&mounts.first.join(name)), [Ok(()); 4]);
        let path = mounts.first.join("healthy/faulty");
        assert_eq!(std::fs::create_dir(&path).unwrap_err().raw_os_error(), Some(libc::EEXIST));
        assert_eq!(add_watch(&path), Err(libc::EAGAIN));
    });
}

#[test]
fn covered_directory_is_checked_only_where_it_is_visible() {
    let Some(mounts) = start_shared_mounts() else { return };
    mounts.run_script(r#"mkdir -m 700 covered; mkdir "$LOCAL/bind"; mount --bind . "$LOCAL/bind""#);
    let detached_root = File::open(mounts.cluster.get_scratch_path("local/bind")).unwrap();
    mounts
        .run_script(r#"umount -l "$LOCAL/bind"; mount -t tmpfs none covered; mkdir covered/child"#);
    let uncovered_path = format!("/proc/thread-self/fd/{}/covered", detached_root.as_raw_fd());
    let child_path = mounts.first.join("covered/child");
    let mut results = Vec::new();
    run_as_user(|| {
        results.extend([add_watch(uncovered_path.as_ref()), add_watch(&child_path)]);
    });
    mounts.run_script("umount covered");
    assert_eq!(results, [Err(EACCES), Ok(())]);
}
