//! The socket and the cache grant what the servers would, and one user's calls block no other.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use varve_client::{Client, ClientOptions, Connector, Error, OpenOptions, PathChange, Symlinks};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, wait_until};
use varve_proto::{AttributeChanges, Credentials, Errno, MetadataServerId, TimeChange, Timestamp};

use crate::fixture::MountedCluster;
use crate::local_access::{run_with_client, start_accessible_mounts};
use crate::permissions::{NON_MEMBER, expect_denial};
use crate::watches::run_as_user;

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[test]
fn execute_only_file_is_not_readable_but_has_a_layout() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("echo secret > program; chmod 711 program");
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let options = OpenOptions { execute: true, ..OpenOptions::READ };
            assert_eq!(client.open("/program", options).await.err(), Some(Errno::EACCES.into()));
            let node = client.resolve_path("/program", Symlinks::Follow).await.unwrap();
            let data = client.get_file_state(node.get_inode(), 0).await.unwrap().data.unwrap();
            assert_eq!(data.contents, Default::default());
        });
    });
}

#[test]
fn user_without_credentials_reads_a_snapshot_with_the_permissions_of_its_time() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts
        .run_script("mkdir open; mkdir -m 700 closed; printf before | tee open/file > closed/file");
    mounts.cluster.run_successfully(["snapshot", "create", "a"]);
    mounts.run_script("rm open/file; chmod 700 open; chmod 755 closed");
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let name = "a".parse().unwrap();
            let snapshot = client.open_snapshot(&name).await.unwrap();
            let file = snapshot.open("/open/file", OpenOptions::READ).await.unwrap();
            assert_eq!(file.read_at(0, 100).await.unwrap(), &b"before"[..]);
            assert_eq!(snapshot.stat("/closed/file").await, Err(Errno::EACCES.into()));
            assert_eq!(snapshot.create("/new", 0o644).await, Err(Errno::EROFS.into()));
            // A handle from the live namespace bypasses no directory of the snapshot.
            let node = client.stat("/closed/file").await.unwrap().node;
            assert!(snapshot.get_attributes_of(node).await.is_err());
            assert_eq!(client.delete_snapshot(&name).await, Err(Errno::EPERM.into()));
        });
    });
}

#[test]
fn cache_applies_root_squash_that_only_the_servers_are_configured_with() {
    let specification = ClusterSpecification {
        metadata_server_count: 1,
        data_server_count: 1,
        root_squash: true,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    let mut config = cluster.load_config().unwrap();
    config.root_squash = false;
    create_runtime().block_on(async {
        let client = Connector::new(config).unwrap().create_client(ClientOptions::default());
        let owner = client.with_credentials(Credentials::new(1001, 1001, Vec::new()));
        owner.create_and_open("/private", 0o600).await.unwrap().close().await.unwrap();
        let root = client.with_credentials(Credentials::default());
        for _ in 0..10 {
            owner.open("/private", OpenOptions::READ).await.unwrap();
            assert_eq!(
                root.open("/private", OpenOptions::READ_WRITE).await.err(),
                Some(Errno::EACCES.into())
            );
        }
        client.close().await;
    });
}

#[test]
fn close_of_a_client_commits_the_writes_of_its_open_and_dropped_files() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_client(&mounts.first, async |client| {
        let observer = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
        observer.stat("/").await.unwrap();
        let (mut files, mut inodes) = (Vec::new(), Vec::new());
        for name in ["/open", "/dropped"] {
            let file = client.create_and_open(name, 0o644).await.unwrap();
            file.write_at(0, &[1; 100_000]).await.unwrap();
            inodes.push(file.get_handle().inode);
            files.push(file);
        }
        files.pop();
        client.close().await;
        for inode in inodes {
            assert_eq!(observer.get_file_state(inode, 0).await.unwrap().size, 100_000);
        }
        observer.close().await;
    });
}

#[test]
fn attributes_of_a_write_shared_file_are_set_through_the_socket() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (first, second) = mounts.get_paths("shared");
    fs::write(&first, [0; 100_000]).unwrap();
    let files = [&first, &second].map(|path| fs::File::options().write(true).open(path).unwrap());
    files.iter().cycle().take(20).for_each(|file| file.write_all_at(b"x", 0).unwrap());
    run_with_client(&mounts.first, async |client| {
        let modify_time = Some(TimeChange::At(Timestamp(1_000_000_000)));
        client
            .set_attributes("/shared", AttributeChanges { modify_time, ..Default::default() })
            .await
            .unwrap();
    });
    assert_eq!(second.metadata().unwrap().mtime(), 1);
}

#[test]
fn process_that_reads_no_replies_blocks_no_file() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("head -c 1M /dev/zero > input; touch status");
    let runtime = create_runtime();
    let client = runtime.block_on(async { Client::from_mount(&mounts.first).unwrap() });
    for _ in 0..4 {
        let input = runtime.block_on(client.open("/input", OpenOptions::READ)).unwrap();
        runtime.spawn(async move { while input.read_at(0, 1 << 20).await.is_ok() {} });
    }
    let status = runtime.block_on(client.open("/status", OpenOptions::WRITE)).unwrap();
    runtime.spawn(async move {
        while status.truncate(0).await.is_ok() && status.write_at(0, b"running").await.is_ok() {}
    });
    for _ in 0..20 {
        // The runtime's tasks run only within `block_on`, so afterwards the client is as if stopped.
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(100)).await });
        let path = mounts.first.join("status");
        let writer = std::thread::spawn(move || {
            fs::File::options().append(true).open(path)?.write_all(b"x")
        });
        wait_until("another process appends to the file", || writer.is_finished());
        writer.join().unwrap().unwrap();
    }
}

#[test]
fn saved_request_gives_its_result_on_the_other_route() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("touch a b");
    run_with_client(&mounts.first, async |proxied| {
        let direct = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
        for (path, first, second) in [(b"/a", &proxied, &direct), (b"/b", &direct, &proxied)] {
            let change = first.resolve_change(PathChange::Unlink { path }).await.unwrap();
            let request = first.prepare_request(change).await.unwrap();
            let changed = first.submit_request(&request).await.unwrap();
            assert_eq!(second.submit_request(&request).await.unwrap().output, changed.output);
        }
        direct.close().await;
    });
}

#[test]
fn saved_request_that_waits_for_its_users_share_has_an_unknown_outcome() {
    let Some(mounts) = MountedCluster::start_unreplicated(&[]) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "varve:/dead"]);
    mounts.run_script("touch dead/file");
    run_with_client(&mounts.first, async |client| {
        let change =
            client.resolve_change(PathChange::Unlink { path: b"/dead/file" }).await.unwrap();
        let request = client.prepare_request(change.clone()).await.unwrap();
        client.submit_request(&request).await.unwrap();
        mounts.cluster.kill_server(MetadataServerId(3)).unwrap();
        let (waiting_client, hurried_client) =
            (client.with_timeout(None), client.with_timeout(Duration::from_secs(1)));
        let calls =
            (0..varve_client::proxy::MAX_CALL_COUNT).map(|_| waiting_client.change(change.clone()));
        let submission = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            hurried_client.submit_request(&request).await
        };
        tokio::select! {
            _ = futures::future::join_all(calls) => panic!("calls to the dead server ended"),
            result = submission => assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}"),
        }
    });
}

#[test]
fn commands_with_credentials_need_search_permission_as_those_on_the_socket_do() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(&format!(
        r#"install {} "$LOCAL"; chmod 644 {:?}/client.pem; mkdir -m 744 closed; mkdir -m 777 closed/run
        touch closed/run/result closed/file; install -d -o 1002 own; install -d -o 1002 -m 0 own/empty"#,
        env!("CARGO_BIN_EXE_varve"),
        mounts.cluster.get_directory()
    ));
    for line in ["find closed --delete", "find closed", "du closed", "ls -l closed"] {
        expect_denial(&mounts, NON_MEMBER, &format!("$LOCAL/varve {line}"), "Permission denied");
    }
    mounts.run_script(&format!("test -e closed/run/result; {NON_MEMBER} $LOCAL/varve rm -r own"));
}
