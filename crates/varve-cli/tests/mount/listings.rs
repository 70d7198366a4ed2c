//! Listings whose snapshots the servers lose.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::try_join_all;
use rustix::fs::Dir;
use varve_client::Client;
use varve_proto::{Errno, LayoutRequest};

use crate::fixture::MountedCluster;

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
