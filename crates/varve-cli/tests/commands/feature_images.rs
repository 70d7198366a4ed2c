//! Images of killed clusters with snapshots, quotas and ACLs open whole, before and after `finalize`.

use std::path::Path;

use varve_client::{Client, OpenOptions};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster};
use varve_net::AdminRequest;
use varve_proto::{
    ACCESS_ACL_XATTR, Acl, AclEntry, AclTag, Credentials, DEFAULT_ACL_XATTR, Errno, LayoutRequest,
    QuotaId, SnapshotName, XattrChange,
};

use crate::formats::{
    LAST_RELEASED_DISK_VERSION, create_file_contents, get_fixture_path, pack_image, save_fixture,
    unpack_image,
};
use crate::support::{PROGRAM, create_root_command, send_admin_request};
use crate::trees::run_with_client;

const SERVER_COUNT: u8 = 4;
/// The changes of the first are in the stores, and those of the second only in the logs.
const TREES: [(&str, u32); 2] = [("stored", 41), ("logged", 42)];
const LARGE_BYTES: usize = 2_500_000;
const OVERWRITE_OFFSET: usize = 1_500_000;
const BYTE_LIMIT: u64 = 100 << 20;
/// The tree's directory, two files, and one more.
const INODE_LIMIT: u64 = 4;
const PERMITTED_UID: u32 = 1009;

fn run_as_root<T>(cluster: &TestCluster, work: impl AsyncFnOnce(&Client) -> T) -> T {
    let root = Credentials::new(0, 0, Vec::new());
    run_with_client(cluster, async |client| work(&client.with_credentials(root)).await)
}

fn create_acl() -> Vec<u8> {
    let tags = [AclTag::Owner, AclTag::User(PERMITTED_UID), AclTag::OwningGroup, AclTag::Mask];
    let mut entries = Vec::from(tags.map(|tag| AclEntry { tag, access: 0o7 }));
    entries.push(AclEntry { tag: AclTag::Other, access: 0 });
    Acl::new(&entries).unwrap().to_xattr()
}

fn get_snapshot_name(tree: &str) -> SnapshotName {
    tree.parse().unwrap()
}

async fn write_file(client: &Client, path: String, offset: usize, bytes: &[u8]) {
    let file = client.open(path, OpenOptions::WRITE).await.unwrap();
    file.write_at(offset as u64, bytes).await.unwrap();
    file.close().await.unwrap();
}

async fn read_file(client: &Client, path: String) -> Result<Vec<u8>, varve_client::Error> {
    let file = client.open(path, OpenOptions::READ).await?;
    Ok(file.read_at(0, 2 * LARGE_BYTES).await?.to_vec())
}

async fn create_tree(client: &Client, tree: &str, project_id: u32) {
    let get_path = |name| format!("/{tree}/{name}");
    client.mkdir_all(get_path(""), 0o755, LayoutRequest::Default).await.unwrap();
    let directory = client.stat(get_path("")).await.unwrap().node;
    client.set_project_of(directory, project_id).await.unwrap();
    let quota_id = QuotaId::Project(project_id);
    client.set_quota(quota_id, Some(BYTE_LIMIT), Some(INODE_LIMIT)).await.unwrap();
    for name in [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR] {
        client.change_xattr(get_path(""), name, XattrChange::Set(create_acl())).await.unwrap();
    }
    for name in ["overwritten", "removed", "inline"] {
        client.create(get_path(name), 0o666).await.unwrap();
    }
    for name in ["overwritten", "removed"] {
        write_file(client, get_path(name), 0, &create_file_contents(LARGE_BYTES)).await;
    }
    write_file(client, get_path("inline"), 0, b"old").await;
    client.create_snapshot(&get_snapshot_name(tree)).await.unwrap();

    write_file(client, get_path("overwritten"), OVERWRITE_OFFSET, b"new").await;
    write_file(client, get_path("inline"), 0, b"new").await;
    client.rename(get_path("inline"), get_path("renamed")).await.unwrap();
    client.unlink(get_path("removed")).await.unwrap();
}

async fn check_tree(client: &Client, tree: &str, project_id: u32) {
    let get_path = |name| format!("/{tree}/{name}");
    let [user, stranger] = [PERMITTED_UID, PERMITTED_UID + 1]
        .map(|uid| client.with_credentials(Credentials::new(uid, uid, Vec::new())));
    let snapshot = user.open_snapshot(&get_snapshot_name(tree)).await.unwrap();
    let mut contents = create_file_contents(LARGE_BYTES);
    for name in ["overwritten", "removed"] {
        assert!(read_file(&snapshot, get_path(name)).await.unwrap() == contents, "{tree}/{name}");
    }
    assert_eq!(read_file(&snapshot, get_path("inline")).await.unwrap(), b"old");
    assert_eq!(snapshot.stat(get_path("renamed")).await.unwrap_err(), Errno::ENOENT);

    contents[OVERWRITE_OFFSET..][..3].copy_from_slice(b"new");
    assert!(read_file(&user, get_path("overwritten")).await.unwrap() == contents, "{tree}");
    assert_eq!(read_file(&user, get_path("renamed")).await.unwrap(), b"new");
    assert_eq!(user.stat(get_path("removed")).await.unwrap_err(), Errno::ENOENT);
    assert_eq!(read_file(&stranger, get_path("renamed")).await.unwrap_err(), Errno::EACCES);
    assert_eq!(client.get_xattr(get_path(""), DEFAULT_ACL_XATTR).await.unwrap(), create_acl());

    let quota = client.get_quota(QuotaId::Project(project_id)).await.unwrap();
    assert_eq!((quota.byte_limit.value, quota.inode_limit.value), (BYTE_LIMIT, INODE_LIMIT));
    assert_eq!((quota.usage.bytes, quota.usage.inode_count), (LARGE_BYTES as i128 + 3, 3));
    let file = user.open(get_path("renamed"), OpenOptions::WRITE).await.unwrap();
    assert_eq!(file.truncate(2 * BYTE_LIMIT).await.unwrap_err(), Errno::EDQUOT);
    file.close().await.unwrap();
}

fn check_image(image_path: &Path) {
    let cluster = unpack_image(image_path, SERVER_COUNT.into());
    for line in ["fsck --compare-contents", "upgrade finalize", "fsck --compare-contents"] {
        cluster.start_all().unwrap();
        run_as_root(&cluster, async |client| {
            for (tree, project_id) in TREES {
                check_tree(client, tree, project_id).await;
            }
        });
        CommandOutput::capture(&mut create_root_command(&cluster, line)).expect_success();
        cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    }
}

#[test]
fn an_image_of_this_version_opens_with_snapshots_quotas_and_acls() {
    let specification = ClusterSpecification {
        metadata_server_count: SERVER_COUNT.into(),
        data_server_count: 2,
        replica_count: 3,
        data_replica_count: 2,
        ..Default::default()
    };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.start_all().unwrap();
    let [(stored_tree, stored_project), (logged_tree, logged_project)] = TREES;
    run_as_root(&cluster, async |client| create_tree(client, stored_tree, stored_project).await);
    for server in 0..SERVER_COUNT {
        send_admin_request(&cluster, server, AdminRequest::WriteCheckpoint);
    }
    run_as_root(&cluster, async |client| create_tree(client, logged_tree, logged_project).await);
    let image_path = cluster.get_scratch_path("image.tar.gz");
    pack_image(&cluster, &image_path);
    check_image(&image_path);
    save_fixture(&image_path, "-features");
}

#[test]
fn snapshots_quotas_and_acls_of_every_released_version_open() {
    for disk_version in 5..=LAST_RELEASED_DISK_VERSION {
        check_image(&get_fixture_path(disk_version, "-features"));
    }
}
