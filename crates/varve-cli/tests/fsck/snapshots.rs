//! Snapshots of a cluster that has lost keys or a disk.

use varve_cluster::testing::{TestCluster, require_root};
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
        // Each client prefers one replica of the root.
        for _ in 0..16 {
            cluster.run_successfully(["restore", "--snapshot", "earlier", "/one/file", "/copy"]);
            cluster.run_successfully(["rm", "/copy"]);
        }
        let snapshot = client.open_snapshot(&"later".parse().unwrap()).await.unwrap();
        assert_eq!(read_tree(&snapshot).await, read_tree(&client).await);
        client.close().await;
        cluster.run_successfully(["snapshot", "delete", "earlier"]);
        assert_eq!(run_fsck(&cluster, &[])["clean"], true);
    }
}

#[tokio::test]
async fn diff_and_backup_have_a_tree_whose_name_the_earlier_snapshot_lacks() {
    if !require_root() {
        return;
    }
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    fixture.change_stores(|stores| stores.set_entry(1, "/one", "a", None));
    let backup_path = cluster.get_scratch_path("backup");
    let backup_arguments = ["backup", "varve:/one", backup_path.to_str().unwrap()];
    cluster.run_successfully(backup_arguments);
    create_snapshot(cluster, "before");
    run_fsck(cluster, &["--repair"]);
    let recovered_path = format!("/lost+found/#{}", fixture.get_inode("/one/a"));
    cluster.run_successfully(["mv", &recovered_path, "/one/a"]);
    create_snapshot(cluster, "after");
    let output = cluster.run_command(["snapshot", "diff", "before", "after"]).expect_success();
    assert_eq!(output.matches("+\t/one/a").count(), 4, "{output}");
    cluster.run_successfully(backup_arguments);
    assert!(backup_path.join("current/a/b/c/file").exists());
}

#[tokio::test]
async fn lost_clone_is_reported_in_exactly_the_snapshots_that_need_it() {
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), 3, 1);
    let fixture = Fixture { cluster, tree: Default::default() };
    let (cluster, client) = (&fixture.cluster, create_client(&fixture.cluster));
    let file = client.create_and_open("/file", 0o644).await.unwrap();
    for (byte, name) in [(1, "first"), (2, "second"), (3, "third")] {
        file.write_at(0, &vec![byte; 300_000]).await.unwrap();
        client.create_snapshot(&name.parse().unwrap()).await.unwrap();
    }
    let state = client.get_file_state(file.get_handle().inode, 0).await.unwrap();
    let clone = state.data.unwrap().snapshots.frozen.unwrap().clones[1].inode;
    file.close().await.unwrap();
    client.close().await;
    assert_eq!(run_fsck(cluster, &[])["clean"], true);

    fixture.change_stores(|stores| {
        for key in [StoreKey::Inode(clone), StoreKey::Queue(clone)] {
            stores.delete_key(clone.get_owner_shard().to_index(), &key);
        }
    });
    let report = run_fsck(cluster, &[]);
    let faults = report["faults"].as_array().unwrap().iter();
    let faults = Vec::from_iter(faults.filter(|fault| fault["kind"] == "damaged_snapshot"));
    let is_expected =
        |message: &str| message.contains("\"second\"") && message.contains("contents");
    assert!(
        matches!(faults[..], [it] if is_expected(it["message"].as_str().unwrap())),
        "{report:#}"
    );
}
