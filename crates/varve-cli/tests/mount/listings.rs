//! Listings whose snapshots the servers lose.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::try_join_all;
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
    let library_names: Vec<_> =
        library_entries.iter().map(|entry| entry.name.to_string()).collect();
    let mount_names = mount_entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for names in [library_names, mount_names.collect()] {
        let indexes: BTreeSet<usize> = names.iter().map(|name| name.parse().unwrap()).collect();
        assert_eq!(indexes.len(), names.len(), "a name is repeated");
        let is_missing = |index: &usize| !indexes.contains(index) && !removed_range.contains(index);
        assert_eq!((0..ENTRY_COUNT).find(is_missing), None);
    }
}

#[tokio::test]
async fn listing_continues_in_a_changed_directory() {
    check_listings_across_restart(0..100).await;
}

#[tokio::test]
async fn listing_continues_in_a_directory_that_became_small() {
    check_listings_across_restart(10..ENTRY_COUNT).await;
}
