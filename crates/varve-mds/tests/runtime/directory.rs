//! Formatting, and the directories that a server refuses.

use std::fs;

use varve_mds::{ServerHandle, ServerOptions, format_server, get_log_directory};
use varve_proto::{DISK_VERSION, Errno, MetadataServerId};

use crate::harness::{Cluster, create_file_change};

#[track_caller]
fn assert_error<T>(result: anyhow::Result<T>, expected_text: &str) {
    let message = format!("{:#}", result.err().expect("the call succeeded"));
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn empty_directory_is_refused_and_stays_empty() {
    let cluster = Cluster::create(1);
    assert_error(ServerHandle::start(cluster.get_options(0)), "not formatted");
    fs::create_dir(cluster.get_directory(0)).unwrap();
    assert_error(ServerHandle::start(cluster.get_options(0)), "not formatted");
    assert_eq!(fs::read_dir(cluster.get_directory(0)).unwrap().count(), 0);
}

#[test]
fn format_refuses_a_used_directory_and_an_unknown_index() {
    let cluster = Cluster::create(1);
    cluster.format_server(0);
    let format_index = |index| {
        format_server(&cluster.config, MetadataServerId(index), &cluster.get_directory(index), None)
    };
    assert_error(format_index(0), "is not empty");
    assert_error(format_index(1), "lists metadata servers 0 to 0, not 1");
    ServerHandle::start(cluster.get_options(0)).unwrap().stop().unwrap();
}

#[test]
fn directory_of_another_server_cluster_or_version_is_refused() {
    let (cluster, other_cluster) = (Cluster::create(2), Cluster::create(2));
    cluster.format_server(0);
    let start_server = |options| {
        ServerHandle::start(ServerOptions { directory: cluster.get_directory(0), ..options })
    };
    assert_error(start_server(cluster.get_options(1)), "belongs to metadata server 0, not 1");
    let expected = format!("belongs to cluster {}", cluster.config.cluster_id);
    assert_error(start_server(other_cluster.get_options(0)), &expected);

    let path = cluster.get_directory(0).join("identity.toml");
    fs::write(&path, format!("disk_version = {}\nnew_field = 1\n", DISK_VERSION + 1)).unwrap();
    assert_error(start_server(cluster.get_options(0)), "has disk version");
    fs::write(&path, "").unwrap();
    assert_error(start_server(cluster.get_options(0)), "is damaged");
}

#[test]
fn second_server_on_one_directory_is_refused() {
    let mut cluster = Cluster::create(1);
    cluster.format_server(0);
    cluster.start_server(0);
    assert_error(ServerHandle::start(cluster.get_options(0)), "in use by another server");
    cluster.take_server(0).stop().unwrap();
    cluster.start_server(0);
}

#[test]
fn missing_store_is_not_recreated() {
    let cluster = Cluster::create(1);
    cluster.format_server(0);
    fs::remove_dir_all(cluster.get_directory(0).join("store")).unwrap();
    assert_error(ServerHandle::start(cluster.get_options(0)), "store\": No such file");
    fs::create_dir(cluster.get_directory(0).join("store")).unwrap();
    assert_error(ServerHandle::start(cluster.get_options(0)), "cannot open the store");
}

#[test]
fn separate_log_volume_must_be_present_and_belong_to_the_server() {
    let cluster = Cluster::create(2);
    let volume = cluster.directory.path().join("volume");
    fs::create_dir_all(volume.join("lost+found")).unwrap();
    format_server(&cluster.config, MetadataServerId(0), &cluster.get_directory(0), Some(&volume))
        .unwrap();
    ServerHandle::start(cluster.get_options(0)).unwrap().stop().unwrap();

    fs::remove_dir_all(&volume).unwrap();
    fs::create_dir(&volume).unwrap();
    assert_error(ServerHandle::start(cluster.get_options(0)), "no header file");
    cluster.format_server(1);
    fs::rename(get_log_directory(&cluster.get_directory(1)), &volume).unwrap();
    assert_error(ServerHandle::start(cluster.get_options(0)), "update log of another server");
}

#[tokio::test]
async fn damaged_log_header_is_restored_and_no_file_is_lost() {
    let mut cluster = Cluster::create(1);
    cluster.format_server(0);
    cluster.start_server(0);
    let change = create_file_change(cluster.config.get_root(), "file");
    cluster.connect_client(0).await.run_change(change.clone()).await.unwrap();
    cluster.take_server(0).stop().unwrap();
    let path = get_log_directory(&cluster.get_directory(0)).join("header");
    let expected_header = fs::read(&path).unwrap();
    fs::write(&path, vec![0; expected_header.len()]).unwrap();

    cluster.start_server(0);
    assert_eq!(fs::read(&path).unwrap(), expected_header);
    assert_eq!(cluster.connect_client(0).await.run_change(change).await, Err(Errno::EEXIST));
}

#[test]
fn format_closes_existing_directories_to_other_users() {
    use std::os::unix::fs::PermissionsExt;
    let cluster = Cluster::create(2);
    let directories = [0, 1].map(|index| cluster.get_directory(index));
    for directory in &directories {
        fs::create_dir(directory).unwrap();
        fs::set_permissions(directory, fs::Permissions::from_mode(0o755)).unwrap();
    }
    format_server(&cluster.config, MetadataServerId(0), &directories[0], Some(&directories[1]))
        .unwrap();
    for directory in &directories {
        assert_eq!(fs::metadata(directory).unwrap().permissions().mode() & 0o777, 0o700);
    }
}
