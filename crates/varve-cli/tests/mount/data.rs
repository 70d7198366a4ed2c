//! File contents through two mounts.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use rustix::mm::{MapFlags, ProtFlags};
use varve_cluster::testing::wait_until;

use crate::fixture::{MountedCluster, WriteMode, generate_bytes, test_both_write_modes};
use crate::small_disks::run_on_small_disks;

fn open_for_update(path: &std::path::Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn two_mounts_write_interleaved_unaligned_ranges_of_one_file() {
    const RECORD_BYTES: usize = 47_008;
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("shared");
    let expected_bytes = &generate_bytes(1, 400 * RECORD_BYTES);
    std::thread::scope(|scope| {
        for (rank, path) in [&path, &other_path, &path, &other_path].into_iter().enumerate() {
            scope.spawn(move || {
                let file = open_for_update(path);
                let records = expected_bytes.chunks(RECORD_BYTES).enumerate();
                for (index, record) in records.skip(rank).step_by(4) {
                    file.write_all_at(record, (index * RECORD_BYTES) as u64).unwrap();
                }
            });
        }
    });
    assert!(fs::read(&path).unwrap() == *expected_bytes);
    assert!(fs::read(&other_path).unwrap() == *expected_bytes);
}

#[test]
fn appends_from_two_mounts_lose_and_tear_no_record() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("log");
    let format_record = |writer: usize, index: usize| format!("{writer} {index:01000}\n");
    std::thread::scope(|scope| {
        for (writer, path) in [&path, &other_path].into_iter().enumerate() {
            scope.spawn(move || {
                let mut file = File::options().append(true).create(true).open(path).unwrap();
                for index in 0..200 {
                    file.write_all(format_record(writer, index).as_bytes()).unwrap();
                }
            });
        }
    });
    let contents = fs::read_to_string(&path).unwrap();
    let mut records: Vec<_> = contents.split_inclusive('\n').collect();
    records.sort_by_key(|record| &record[..1]);
    let expected_records = (0..400).map(|index| format_record(index / 200, index % 200));
    assert!(records.into_iter().eq(expected_records));
}

#[test]
fn truncation_and_holes_read_as_zeros() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("sparse");
    fs::write(&path, generate_bytes(2, 3 << 20)).unwrap();
    assert_eq!(fs::read(&other_path).unwrap().len(), 3 << 20);
    let file = open_for_update(&path);
    file.set_len(10).unwrap();
    file.write_all_at(b"end", 1 << 40).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().len(), (1 << 40) + 3, "before the close");
    drop(file);

    let (file, mut bytes) = (File::open(&other_path).unwrap(), vec![1; 4 << 20]);
    file.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!(bytes[..10], generate_bytes(2, 3 << 20)[..10]);
    assert!(bytes[10..].iter().all(|&byte| byte == 0));
    assert_eq!(file.read_at(&mut bytes, (1 << 40) - 1).unwrap(), 4);
    assert_eq!(&bytes[..4], b"\0end");
}

#[test]
fn an_open_file_outlives_its_removal_on_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("temporary");
    fs::write(&path, "before").unwrap();
    let file = open_for_update(&path);
    fs::remove_file(&other_path).unwrap();
    file.write_all_at(b" after", 6).unwrap();
    file.sync_all().unwrap();
    let metadata = file.metadata().unwrap();
    assert_eq!((metadata.nlink(), metadata.len()), (0, 12));
    assert_eq!(std::io::read_to_string(&file).unwrap(), "before after");
}

#[test]
fn a_reader_follows_a_file_that_another_mount_extends() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("model.log");
    let mut writer = File::create(&path).unwrap();
    let reader = File::open(&other_path).unwrap();
    for step in 0..20 {
        let line = format!("step {step}\n");
        writer.write_all(line.as_bytes()).unwrap();
        writer.sync_all().unwrap();
        assert_eq!(std::io::read_to_string(&reader).unwrap(), line);
    }
}

#[test]
fn a_cached_reader_sees_each_overwrite_through_a_write_only_handle() {
    let Some(mounts) = MountedCluster::start() else { return };
    let path = mounts.first.join("file");
    let (writer, reader) = (File::create(&path).unwrap(), File::open(&path).unwrap());
    for version in 0..50 {
        let mut bytes = [0; 10_000];
        writer.write_all_at(&[version; 10_000], 100).unwrap();
        reader.read_exact_at(&mut bytes, 100).unwrap();
        assert!(bytes == [version; 10_000]);
    }
}

#[test]
fn pages_that_are_written_after_the_close_reach_the_servers() {
    const LENGTH: usize = 100_000;
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let (path, other_path) = mounts.get_paths("mapped");
    let (file, expected_bytes) = (open_for_update(&path), generate_bytes(3, LENGTH));
    file.set_len(LENGTH as u64).unwrap();
    // SAFETY: the mapping is new, has LENGTH bytes, and is not used after munmap.
    unsafe {
        let (null, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        let address = rustix::mm::mmap(null, LENGTH, protection, MapFlags::SHARED, &file, 0);
        drop(file);
        address.unwrap().cast::<u8>().copy_from(expected_bytes.as_ptr(), LENGTH);
        rustix::mm::munmap(address.unwrap(), LENGTH).unwrap();
    }
    wait_until("the pages are visible", || fs::read(&other_path).unwrap() == expected_bytes);
}

#[test]
fn a_time_that_is_set_before_the_close_is_kept() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("extracted");
    let (mut file, time) = (File::create(&path).unwrap(), UNIX_EPOCH + Duration::new(1 << 30, 7));
    file.write_all(b"contents").unwrap();
    file.set_modified(time).unwrap();
    drop(file);
    assert_eq!(fs::metadata(&other_path).unwrap().modified().unwrap(), time);
}

#[test]
fn programs_run_from_the_mount_and_df_reports_space() {
    let Some(mounts) = MountedCluster::start() else { return };
    assert_eq!(mounts.run_script(r#"cp /bin/echo echo; "$SECOND/echo" hello"#), "hello\n");
    let usage = rustix::fs::statvfs(&mounts.second).unwrap();
    assert!(0 < usage.f_bavail && usage.f_bavail <= usage.f_blocks);
    assert_eq!(usage.f_files - usage.f_ffree, 2, "the root and one file");
    assert_eq!(usage.f_namemax, 255);
}

#[test]
fn a_cached_reader_sees_each_append_of_either_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("log");
    let open_log = |path| File::options().append(true).create(true).open(path).unwrap();
    let (mut writer, mut other_writer) = (open_log(&path), open_log(&other_path));
    let reader = File::open(&path).unwrap();
    for step in 0..20 {
        let other_line = if step % 2 == 0 { "" } else { "other\n" };
        other_writer.write_all(other_line.as_bytes()).unwrap();
        writer.write_all(b"own\n").unwrap();
        assert_eq!(std::io::read_to_string(&reader).unwrap(), format!("{other_line}own\n"));
    }
}

#[test]
fn an_open_reader_sees_each_unsynced_write_and_truncation_of_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("file");
    let writer = File::create(&path).unwrap();
    let mut reader = File::open(&other_path).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let mut expected = Vec::new();
    for step in 0..200 {
        let offset = random.usize(..20_000);
        if random.u8(..3) == 0 {
            writer.set_len(offset as u64).unwrap();
            expected.resize(offset, 0);
        } else {
            let data = generate_bytes(step, 100);
            writer.write_all_at(&data, offset as u64).unwrap();
            expected.resize(expected.len().max(offset + 100), 0);
            expected[offset..][..100].copy_from_slice(&data);
        }
        match random.u8(..4) {
            0 => assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), expected.len() as u64),
            1 => assert_eq!(fs::metadata(&other_path).unwrap().len(), expected.len() as u64),
            _ => {
                let mut bytes = vec![0; 30_000];
                let length = reader.read_at(&mut bytes, 0).unwrap();
                assert!(bytes[..length] == expected, "step {step}: read {length} bytes");
            }
        }
    }
}

#[test]
fn local_writes_and_stats_cause_no_false_end_of_file() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("file");
    let local_file = open_for_update(&path);
    let remote_file = open_for_update(&other_path);
    let is_done = AtomicBool::new(false);
    let mut wrong_indexes = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                local_file.write_all_at(b"header", 0).unwrap();
                fs::metadata(&path).unwrap();
            }
        });
        for index in 1..300_u64 {
            let mut bytes = [0; 8];
            let write_result = remote_file.write_all_at(&index.to_le_bytes(), 8 * index);
            let result =
                write_result.and_then(|()| local_file.read_exact_at(&mut bytes, 8 * index));
            if result.is_err() || bytes != index.to_le_bytes() {
                wrong_indexes.push(index);
            }
        }
        is_done.store(true, Relaxed);
    });
    assert_eq!(wrong_indexes, [0; 0]);
}

#[test]
fn a_mapping_keeps_another_mounts_stores_and_writes() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let script = r#"python3 - <<'END'
import mmap, os
open("file", "wb").write(b"." * 8)
local, remote = (os.open(f"{os.environ[name]}/file", os.O_RDWR) for name in ("FIRST", "SECOND"))
mapping = mmap.mmap(local, 0)
remote_mapping = mmap.mmap(remote, 0)
for offset in (0, 4):
    mapping[offset] = mapping[offset + 2] = ord("m")
    os.pwrite(remote, b"w", offset + 1)
    remote_mapping[offset + 3] = ord("r")
    mapping.flush()
print(os.pread(remote, 8, 0).decode())
END"#;
    assert_eq!(mounts.run_script(script), "mwmrmwmr\n");
}

#[test]
fn read_only_open_truncates_a_program_only_after_it_has_ended() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("cp /bin/sleep program");
    let path = mounts.first.join("program");
    let flags =
        rustix::fs::OFlags::RDONLY | rustix::fs::OFlags::TRUNC | rustix::fs::OFlags::CLOEXEC;
    let open_file = || rustix::fs::open(&path, flags, rustix::fs::Mode::empty()).map(drop);
    let mut process = std::process::Command::new(&path).arg("600").spawn().unwrap();
    let result = open_file();
    process.kill().unwrap();
    process.wait().unwrap();
    assert_eq!(result, Err(rustix::io::Errno::TXTBSY));
    assert_eq!(path.metadata().unwrap().len(), fs::metadata("/bin/sleep").unwrap().len());
    open_file().unwrap();
    assert_eq!(path.metadata().unwrap().len(), 0);
}

fn write_that_fills_the_disk_counts_exactly_the_bytes_that_it_has_changed(write_mode: WriteMode) {
    let output = run_on_small_disks(
        write_mode,
        &[],
        r#"
descriptor, filler = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("file", "filler"))
os.write(descriptor, b"a" * (1 << 20))
os.fsync(descriptor)
for length in 1 << 20, 1 << 16:
    while get_errno_name(os.write, filler, b"." * length) == "ok":
        pass
byte_count = os.pwrite(descriptor, b"b" * 900_000, (1 << 20) - 100)
print(byte_count == open(f"{SECOND}/file", "rb").read().count(b"b"))
"#,
    );
    let Some(output) = output else { return };
    assert_eq!(output, "True\n");
}
test_both_write_modes!(write_that_fills_the_disk_counts_exactly_the_bytes_that_it_has_changed);
