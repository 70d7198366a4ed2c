//! Snapshots of a cluster that has lost keys or a disk.

use varve_cluster::testing::TestCluster;
use varve_namespace::StoreKey;
use varve_proto::Errno;

use crate::fixture::*;
use crate::lost_disk::{remove_disk, replace_disk};

fn create_snapshot(cluster: &TestCluster, name: &str) {
    cluster.run_successfully(["snapshot", "create", name]);
}

#[tokio::test]
async fn lost_inode_is_reported_in_exactly_the_snapshots_that_have_it() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    create_snapshot(cluster, "before");
    cluster.run_successfully(["chmod", "600", "/two/file"]);
    create_snapshot(cluster, "after");
    let report = run_fsck(cluster, &[]);
    assert_eq!((&report["clean"], &report["snapshot_count"]), (&true.into(), &2.into()));

    fixture.change_stores(|stores| {
        stores.delete_key(2, &StoreKey::Inode(fixture.get_inode("/two/file")))
    });
    let report = run_fsck(cluster, &["--repair"]);
    assert_eq!(list_faults(&report), ["damaged_snapshot /two/file"]);
    assert!(report["faults"][0]["message"].as_str().unwrap().contains("\"after\""), "{report:#}");
    let snapshot = create_client(cluster).open_snapshot(&"after".parse().unwrap()).await.unwrap();
    assert_eq!(snapshot.stat("/two/file").await, Err(Errno::EIO.into()));
    cluster.run_successfully(["snapshot", "delete", "after"]);
    assert_eq!(run_fsck(cluster, &[])["clean"], true);
}

#[tokio::test]
async fn replaced_disk_refuses_its_part_of_earlier_snapshots_and_joins_later_ones() {
    for (index, lost_path) in [(0, "/one/a/b"), (2, "/two")] {
        let Fixture { cluster, .. } = Fixture::start().await;
        create_snapshot(&cluster, "earlier");
        // The survivors have then logged the catalog.
        run_fsck(&cluster, &[]);
        remove_disk(&cluster, index);
        replace_disk(&cluster, index, &[]);
        assert_eq!(list_faults(&run_fsck(&cluster, &["--repair"])), ["damaged_snapshot -"]);
        create_snapshot(&cluster, "later");

        let client = create_client(&cluster);
        let snapshot = client.open_snapshot(&"earlier".parse().unwrap()).await.unwrap();
        assert_eq!(snapshot.read_directory(lost_path).await.unwrap_err(), Errno::EIO);
        let snapshot = client.open_snapshot(&"later".parse().unwrap()).await.unwrap();
        assert_eq!(read_tree(&snapshot).await, read_tree(&client).await);
        client.close().await;
        cluster.run_successfully(["snapshot", "delete", "earlier"]);
        assert_eq!(run_fsck(&cluster, &[])["clean"], true);
    }
}
