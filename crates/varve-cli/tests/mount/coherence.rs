//! A change through one mount is visible to the next call on another.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use rustix::fs::{CWD, Dir, RenameFlags};

use crate::fixture::{MountedCluster, get_errno, list_names};

#[test]
fn each_change_is_visible_to_the_next_call_on_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (first, second) = (&mounts.first, &mounts.second);
    fs::create_dir_all(first.join("scratch/run-0/output")).unwrap();
    fs::create_dir(first.join("index")).unwrap();
    for round in 0..200 {
        let (writer, reader) = if round % 2 == 0 { (first, second) } else { (second, first) };
        let [old_run, new_run] = [round, round + 1].map(|index| format!("scratch/run-{index}"));
        let [old_file, new_file] = [&old_run, &new_run].map(|run| format!("{run}/output/file"));
        // Each read also fills whatever cache the next change has to invalidate.
        assert_eq!(get_errno(fs::metadata(reader.join(&old_file))), libc::ENOENT);
        fs::write(writer.join(&old_file), round.to_string()).unwrap();
        assert_eq!(fs::read_to_string(reader.join(&old_file)).unwrap(), round.to_string());

        fs::hard_link(writer.join(&old_file), writer.join("index/link")).unwrap();
        assert_eq!(fs::metadata(reader.join(&old_file)).unwrap().nlink(), 2);
        assert_eq!(list_names(&reader.join("index")), ["link"]);

        fs::rename(writer.join(&old_run), writer.join(&new_run)).unwrap();
        assert_eq!(get_errno(fs::metadata(reader.join(&old_file))), libc::ENOENT);
        let open_file = File::open(reader.join(&new_file)).unwrap();

        fs::set_permissions(writer.join(&new_file), PermissionsExt::from_mode(0o604)).unwrap();
        assert_eq!(open_file.metadata().unwrap().mode() & 0o7777, 0o604);

        fs::remove_file(writer.join(&new_file)).unwrap();
        assert_eq!(fs::metadata(reader.join("index/link")).unwrap().nlink(), 1);
        fs::remove_file(writer.join("index/link")).unwrap();
        assert!(list_names(&reader.join("index")).is_empty());
    }
    mounts.check_consistency();
}

#[test]
fn a_file_that_another_mount_keeps_replacing_can_always_be_read() {
    let Some(mounts) = MountedCluster::start() else { return };
    let ((path, other_path), temporary_path) = (mounts.get_paths("file"), mounts.first.join("new"));
    fs::write(&path, "0").unwrap();
    let (acknowledged_version, is_finished) = (AtomicU32::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::SeqCst) {
                let minimum_version = acknowledged_version.load(Ordering::SeqCst);
                assert!(fs::metadata(&other_path).unwrap().len() > 0);
                let version: u32 = fs::read_to_string(&other_path).unwrap().parse().unwrap();
                assert!(version >= minimum_version);
            }
        });
        let result = (1..=500).try_for_each(|version: u32| {
            fs::write(&temporary_path, version.to_string())?;
            fs::rename(&temporary_path, &path)?;
            acknowledged_version.store(version, Ordering::SeqCst);
            std::io::Result::Ok(())
        });
        is_finished.store(true, Ordering::SeqCst);
        result.unwrap();
    });
}

#[test]
fn racing_creates_open_one_file_and_one_exclusive_create_wins() {
    let Some(mounts) = MountedCluster::start() else { return };
    let create_files = |mount: &std::path::Path| -> Vec<(u64, bool)> {
        let create_pair = |index| {
            let shared_file = File::create(mount.join(format!("shared-{index}"))).unwrap();
            let result = File::create_new(mount.join(format!("exclusive-{index}")));
            let is_winner = result.is_ok();
            assert!(is_winner || get_errno(result) == libc::EEXIST);
            (shared_file.metadata().unwrap().ino(), is_winner)
        };
        (0..200).map(create_pair).collect()
    };
    std::thread::scope(|scope| {
        let other_thread = scope.spawn(|| create_files(&mounts.second));
        for (own, other) in create_files(&mounts.first).iter().zip(other_thread.join().unwrap()) {
            assert_eq!(own.0, other.0);
            assert_ne!(own.1, other.1);
        }
    });
}

#[test]
fn only_one_of_two_identical_renames_succeeds() {
    const FILE_COUNT: usize = 400;
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(&format!("mkdir pending done; seq -f pending/%g {FILE_COUNT} | xargs touch"));
    let barrier = std::sync::Barrier::new(2);
    let claim_files = |mount: &std::path::Path| {
        let claim_file = |index: &usize| {
            let [source, target] = ["pending", "done"].map(|name| format!("{name}/{index}"));
            barrier.wait();
            // The second mount's lookups sweep over the time at which the first one commits.
            if mount == mounts.second {
                std::thread::sleep(std::time::Duration::from_micros(*index as u64 % 100 * 10));
            }
            let result = fs::rename(mount.join(source), mount.join(target));
            result.is_ok() || result.unwrap_err().kind() != std::io::ErrorKind::NotFound
        };
        (1..=FILE_COUNT).filter(claim_file).count()
    };
    std::thread::scope(|scope| {
        let threads = [&mounts.first, &mounts.second].map(|it| scope.spawn(|| claim_files(it)));
        assert_eq!(threads.map(|thread| thread.join().unwrap()).iter().sum::<usize>(), FILE_COUNT);
    });
    // Two links to one file are a different case: the rename succeeds and changes nothing.
    fs::hard_link(mounts.first.join("done/1"), mounts.first.join("link")).unwrap();
    fs::rename(mounts.second.join("done/1"), mounts.second.join("link")).unwrap();
    assert_eq!(fs::metadata(mounts.first.join("done/1")).unwrap().nlink(), 2);
}

/// The kernel looks such a target up twice, and the other rename can fall between the two.
#[test]
fn only_one_of_two_identical_renames_succeeds_onto_a_stale_cached_name() {
    const FILE_COUNT: usize = 400;
    let Some(mounts) = MountedCluster::start() else { return };
    let create_files = |suffix| format!("seq -f run/%g.{suffix} {FILE_COUNT} | xargs touch");
    mounts.run_script(&format!("mkdir run; {}; {}", create_files("old"), create_files("new")));
    for index in 1..=FILE_COUNT {
        let [source, target] = ["old", "new"].map(|suffix| format!("run/{index}.{suffix}"));
        fs::metadata(mounts.second.join(&target)).unwrap();
        fs::remove_file(mounts.first.join(&target)).unwrap();
        let rename_file = |mount: &std::path::Path| {
            fs::rename(mount.join(&source), mount.join(&target))
                .err()
                .and_then(|it| it.raw_os_error())
        };
        let results = std::thread::scope(|scope| {
            let first_thread = scope.spawn(|| rename_file(&mounts.first));
            std::thread::sleep(std::time::Duration::from_micros(index as u64 % 100 * 10));
            [rename_file(&mounts.second), first_thread.join().unwrap()]
        });
        assert!(results.contains(&None) && results.contains(&Some(libc::ENOENT)), "{results:?}");
    }
}

#[test]
fn lookup_of_an_earlier_call_is_not_taken_for_the_source_of_a_rename() {
    use rustix::fs::{Mode, OFlags, mkdirat, openat, renameat};
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir -p left/a right");
    let [left, right] = ["left", "right"].map(|name| File::open(mounts.first.join(name)).unwrap());
    // A failed mkdir ends with a lookup. The other mount then moves what that lookup found.
    let move_after_lookup = |name: &str, target: &str| {
        assert_eq!(mkdirat(&left, name, Mode::RWXU), Err(rustix::io::Errno::EXIST));
        fs::rename(mounts.second.join("left").join(name), mounts.second.join(target)).unwrap();
    };
    move_after_lookup("a", "left/b");
    renameat(&left, "b", &left, "c").unwrap();
    move_after_lookup("c", "right/c");
    renameat(&right, "c", &left, "c").unwrap();
    move_after_lookup("c", "left/d");
    openat(&left, "d", OFlags::PATH, Mode::empty()).unwrap();
}

#[test]
fn directory_that_another_mount_moved_can_be_renamed_at_once() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir -p scratch/run archive; touch scratch/run/file");
    let old_descriptor = File::open(mounts.first.join("scratch/run")).unwrap();
    let inode = old_descriptor.metadata().unwrap().ino();
    fs::rename(mounts.second.join("scratch/run"), mounts.second.join("archive/run")).unwrap();
    // The first lookup of the new name comes under the kernel's rename lock.
    fs::rename(mounts.first.join("archive/run"), mounts.first.join("scratch/back")).unwrap();
    assert_eq!(fs::metadata(mounts.first.join("scratch/back")).unwrap().ino(), inode);
    rustix::fs::statat(&old_descriptor, "file", rustix::fs::AtFlags::empty()).unwrap();
    // A working directory follows a rename through its own mount.
    mounts.run_script(
        r#"cd scratch/back; mv "$FIRST/scratch/back" "$FIRST/archive/last"; ls "$FIRST/archive/last"
        [ "$(/bin/pwd -P)" = "$FIRST/archive/last" ]"#,
    );
}

/// Returns the remaining names, each with the offset that follows it.
fn read_entries(directory: &mut Dir) -> Vec<(String, i64)> {
    let entries = directory.map(Result::unwrap);
    entries.map(|entry| (entry.file_name().to_str().unwrap().into(), entry.offset())).collect()
}

#[test]
fn directory_offsets_survive_changes_and_rewinding_takes_a_new_snapshot() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("large");
    mounts.run_script("mkdir large; seq -f large/entry-%g 6000 | xargs -P 8 -n 750 touch");
    let open_directory = || Dir::new(File::open(&other_path).unwrap()).unwrap();
    let mut directory = open_directory();
    let entries = read_entries(&mut directory);
    assert_eq!(entries.len(), 6002);
    assert!(entries.is_sorted_by(|left, right| left.1 < right.1));
    for index in [4000, 0, 1, 2, 6000, 6001, 3999] {
        directory.seek(entries[index].1).unwrap();
        assert_eq!(read_entries(&mut directory), entries[index + 1..]);
    }

    for (name, _) in &entries[2990..3010] {
        fs::remove_file(path.join(name)).unwrap();
    }
    let mut new_directory = open_directory();
    new_directory.seek(entries[3000].1).unwrap();
    assert_eq!(read_entries(&mut new_directory), entries[3010..]);
    directory.rewind();
    assert_eq!(read_entries(&mut directory).len(), 5982);
}

#[test]
fn special_files_and_extended_attributes_are_shared() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("file");
    let output = mounts.run_script(
        r#"touch file; mkfifo fifo; ln -s 'a target' link
        cd "$SECOND"; stat -c '%F %s' fifo link; readlink link"#,
    );
    assert_eq!(output, "fifo 0\nsymbolic link 8\na target\n");

    use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
    use rustix::io::Errno;
    let mut buffer = [0; 64];
    setxattr(&path, "user.model", b"cesm", XattrFlags::CREATE).unwrap();
    assert_eq!(setxattr(&other_path, "user.model", b"", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(getxattr(&other_path, "user.model", &mut buffer[..3]), Err(Errno::RANGE));
    assert_eq!(getxattr(&other_path, "user.model", &mut buffer), Ok(4));
    assert_eq!(&buffer[..4], b"cesm");
    assert_eq!(listxattr(&other_path, &mut buffer), Ok(11));
    assert_eq!(&buffer[..11], b"user.model\0");
    removexattr(&path, "user.model").unwrap();
    assert_eq!(getxattr(&other_path, "user.model", &mut buffer), Err(Errno::NODATA));
}

#[test]
fn the_stripe_count_attribute_sets_the_layout_of_new_subdirectories() {
    const NAME: &str = "user.varve.default_stripe_count";
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("project");
    fs::create_dir(&path).unwrap();
    let set_count = |value: &str| {
        rustix::fs::setxattr(&path, NAME, value.as_bytes(), rustix::fs::XattrFlags::empty())
    };
    for invalid_value in ["", "0", "-2", "three", "100000"] {
        assert_eq!(set_count(invalid_value), Err(rustix::io::Errno::INVAL), "{invalid_value}");
    }
    set_count("3\n").unwrap();
    let mut buffer = [0; 1];
    rustix::fs::getxattr(&other_path, NAME, &mut buffer).unwrap();
    assert_eq!(&buffer, b"3");
    fs::create_dir(other_path.join("run")).unwrap();
    let layout = mounts.cluster.run_command(["layout", "/project/run", "--json"]).expect_json();
    assert_eq!(layout["servers"].as_array().unwrap().len(), 3);
}

#[test]
fn exchange_swaps_a_directory_and_a_file_on_both_mounts() {
    let Some(mounts) = MountedCluster::start() else { return };
    let [directory, file] = ["a/directory", "file"].map(|name| mounts.first.join(name));
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("inner"), "inner").unwrap();
    fs::write(&file, "outer").unwrap();
    assert!(mounts.second.join("a/directory").is_dir() && mounts.second.join("file").is_file());
    let open_directory = File::open(&directory).unwrap();
    rustix::fs::renameat_with(CWD, &directory, CWD, &file, RenameFlags::EXCHANGE).unwrap();
    for mount in [&mounts.first, &mounts.second] {
        assert_eq!(fs::read_to_string(mount.join("a/directory")).unwrap(), "outer");
        assert_eq!(fs::read_to_string(mount.join("file/inner")).unwrap(), "inner");
    }
    let inner = rustix::fs::statat(&open_directory, "inner", rustix::fs::AtFlags::empty());
    assert_eq!(inner.unwrap().st_size, 5);

    let link = mounts.first.join("link");
    fs::hard_link(&directory, &link).unwrap();
    rustix::fs::renameat_with(CWD, &directory, CWD, &link, RenameFlags::EXCHANGE).unwrap();
    let [first, second] = [&directory, &link].map(|path| rustix::fs::stat(path).unwrap());
    assert_eq!((first.st_ino, first.st_nlink), (second.st_ino, 2));
}

#[test]
fn unsupported_calls_fail_with_their_errno() {
    use rustix::fs::{FallocateFlags, XattrFlags};
    use rustix::io::Errno;
    let Some(mounts) = MountedCluster::start() else { return };
    let [path, other_path] = ["a", "b"].map(|name| mounts.first.join(name));
    let [file, _] = [&path, &other_path].map(|path| File::create(path).unwrap());
    let rename_file = |flags| rustix::fs::renameat_with(CWD, &path, CWD, &other_path, flags);
    assert_eq!(rename_file(RenameFlags::WHITEOUT), Err(Errno::INVAL));
    assert_eq!(rename_file(RenameFlags::NOREPLACE), Err(Errno::EXIST));
    assert_eq!(
        rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 9),
        Err(Errno::OPNOTSUPP)
    );
    assert_eq!(rustix::fs::ioctl_blksszget(&file).unwrap_err(), Errno::NOTTY);
    let result = rustix::fs::setxattr(&path, "system.nfs4_acl", b"", XattrFlags::empty());
    assert_eq!(result, Err(Errno::OPNOTSUPP));
    assert_eq!(get_errno(File::create(mounts.first.join("n".repeat(256)))), libc::ENAMETOOLONG);
}

/// The `utime` makes the grant of the lease skip the generation that the writer knows.
#[test]
fn write_to_an_inline_file_returns_after_a_readers_utime() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
writer = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(writer, b"first")
reader = os.open(f"{SECOND}/file", os.O_RDONLY)
os.pread(reader, 100, 0)
os.utime(f"{SECOND}/file", (1, 1))
with repeat_calls(lambda: (os.pread(reader, 100, 0), time.sleep(0.1))):
    assert Call(os.write, writer, b" second").wait_for_result() == "ok"
print(os.pread(reader, 100, 0))
"#,
    );
    assert_eq!(output, "b'first second'\n");
}
