//! The snapshots of large listings.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::try_join_all;
use rustix::fs::Dir;
use varve_client::Client;
use varve_proto::{Errno, LayoutRequest};

use crate::fixture::MountedCluster;
use crate::permissions::start_shared_mounts;

const ENTRY_COUNT: usize = 20_000;

/// Restarts the servers during three listings, after the removal of the names in `removed_range`.
async fn check_listings_across_restart(removed_range: Range<usize>) {
    let Some(mounts) = MountedCluster::start() else { return };
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    client.mkdir("/large", 0o755, LayoutRequest::StripeCount(2)).await.unwrap();
    let get_path = |index| format!("/large/{index}");
    try_join_all((0..ENTRY_COUNT).map(|index| client.create(get_path(index), 0o644)))
        .await
        .unwrap();
    let mut strict_reader = client.read_directory("/large").await.unwrap();
    strict_reader.read_entry().await.unwrap();
    let mut reader = client.read_directory("/large").await.unwrap().into_resumable();
    let mut library_entries = vec![reader.read_entry().await.unwrap().unwrap()];
    let mut mount_entries = std::fs::read_dir(mounts.first.join("large")).unwrap().peekable();
    mount_entries.peek();

    try_join_all(removed_range.clone().map(|index| client.unlink(get_path(index)))).await.unwrap();
    mounts.cluster.kill_servers(&mounts.cluster.list_servers().unwrap()).unwrap();
    mounts.cluster.start_all().unwrap();

    assert_eq!(strict_reader.collect_entries().await.err(), Some(Errno::ESTALE.into()));
    library_entries.extend(reader.collect_entries().await.unwrap());
    let library_indexes = parse_indexes(library_entries.iter().map(|it| it.name.to_string()));
    let is_missing = |it: &usize| !library_indexes.contains(it) && !removed_range.contains(it);
    assert_eq!((0..ENTRY_COUNT).find(is_missing), None);
    let mount_names = mount_entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    assert_eq!(parse_indexes(mount_names).len(), ENTRY_COUNT, "the mount has mixed two snapshots");
}

fn parse_indexes(names: impl Iterator<Item = String>) -> BTreeSet<usize> {
    let mut indexes = BTreeSet::new();
    for name in names {
        assert!(indexes.insert(name.parse().unwrap()), "{name} is repeated");
    }
    indexes
}

#[tokio::test]
async fn listing_continues_in_a_changed_directory() {
    check_listings_across_restart(0..100).await;
}

#[tokio::test]
async fn listing_continues_in_a_directory_that_became_small() {
    check_listings_across_restart(10..ENTRY_COUNT).await;
}

/// The names take 5 MB, which exceeds the part of a listing that the mount keeps in memory.
#[tokio::test]
async fn offsets_of_a_spooled_listing_are_valid_in_any_open() {
    let Some(mounts) = MountedCluster::start() else { return };
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    try_join_all((0..ENTRY_COUNT).map(|index| client.create(format!("/{index:0250}"), 0o644)))
        .await
        .unwrap();
    let open_directory = || Dir::new(std::fs::File::open(&mounts.first).unwrap()).unwrap();
    let mut directory = open_directory();
    let entries: Vec<_> = directory.by_ref().map(Result::unwrap).collect();
    let names = entries[2..].iter().map(|entry| entry.file_name().to_str().unwrap().into());
    assert_eq!(parse_indexes(names).len(), ENTRY_COUNT);
    for mut directory in [directory, open_directory()] {
        for index in (0..ENTRY_COUNT).step_by(512).rev().flat_map(|start| start..start + 3) {
            directory.seek(entries[index].offset()).unwrap();
            let entry = directory.next().unwrap().unwrap();
            assert_eq!(entry.file_name(), entries[index + 1].file_name());
        }
    }
}

/// Each listing has over 1 MiB in `/var/tmp`, of which one user may take a quarter.
#[tokio::test]
async fn open_listings_share_equal_snapshots_and_leave_space_in_the_spool_directory() {
    let Some(mounts) = start_shared_mounts() else { return };
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    client.mkdir("/large", 0o755, LayoutRequest::StripeCount(2)).await.unwrap();
    let create_file = |index| client.create(format!("/large/{index:0250}"), 0o644);
    try_join_all((0..ENTRY_COUNT).map(create_file)).await.unwrap();
    let script = r#"
import shutil, subprocess
assert LIBC.unshare(0x20000) == 0, "CLONE_NEWNS"
MOUNT = os.environ["LOCAL"]
os.chdir(f"{MOUNT}/..")
subprocess.run(["mount", "--make-rslave", "/"], check=True)
subprocess.run([VARVE, "mount", "--config", f"{os.environ['CLUSTER']}/cluster.toml", MOUNT], check=True)
try:
    # This may cover the absolute path of the mount.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32M", "none", "/var/tmp"], check=True)
    def open_listing():
        listing = os.scandir("local/large")
        next(listing)
        return listing
    listings = [open_listing()]
    single_bytes = shutil.disk_usage("/var/tmp").used
    listings += [open_listing() for _ in range(2)]
    print(single_bytes > 1 << 20, shutil.disk_usage("/var/tmp").used == single_bytes)
    for index in range(8):
        create_file(f"local/large/new-{index}")
        listings.append(open_listing())
    print(shutil.disk_usage("/var/tmp").used < 9 << 20, [len(list(it)) + 1 - ENTRY_COUNT for it in listings])
finally:
    assert LIBC.umount2(b"local", 2) == 0, "MNT_DETACH"
"#;
    let program = env!("CARGO_BIN_EXE_varve");
    let output =
        mounts.run_race(&format!("VARVE, ENTRY_COUNT = {program:?}, {ENTRY_COUNT}{script}"));
    assert_eq!(output, "True True\nTrue [0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8]\n");
}
