//! `varve find --delete` while jobs write and rename the files that it has matched.

use varve_client::{Client, OpenOptions};
use varve_cluster::testing::{TestCluster, wait_until};
use varve_net::Faults;
use varve_proto::{AttributeChanges, MetadataServerId, Node, TimeChange, Timestamp};

use crate::support::{BackgroundCommand, run_line, run_lines, set_faults, start_faulty_cluster};
use crate::trees::run_with_client;

const PATH: &str = "/scratch/output";
const ENTRY_SERVER: MetadataServerId = MetadataServerId(1);
const INODE_SERVER: u8 = 2;
const PURGE_LINE: &str = "find varve:/scratch --older-than 1d --ignore-ctime --delete";

/// Creates `PATH` with an old modification time.
fn create_old_file(cluster: &TestCluster) -> Node {
    run_lines(cluster, &["touch /staging/output", &format!("mv /staging/output {PATH}")]);
    run_with_client(cluster, async |client| {
        let node = client.lstat(PATH).await.unwrap().node;
        set_old_time(client, node).await;
        node
    })
}

async fn set_old_time(client: &Client, node: Node) {
    let modify_time = Some(TimeChange::At(Timestamp(0)));
    let changes = AttributeChanges { modify_time, ..Default::default() };
    client.set_attributes_of(node, changes).await.unwrap();
}

fn start_cluster() -> TestCluster {
    let cluster = start_faulty_cluster(3, 1);
    run_lines(&cluster, &["mkdir --servers 1 /scratch", "mkdir --servers 2 /staging"]);
    cluster
}

#[test]
fn file_that_is_rewritten_between_its_filter_and_its_removal_remains() {
    let cluster = start_cluster();
    let count_sessions = || cluster.fetch_statuses(ENTRY_SERVER.into()).unwrap()[0].session_count;
    for is_rewritten in [false, true] {
        let Node::File(handle) = create_old_file(&cluster) else { panic!("{PATH} is a file") };
        let faults = Faults { disconnected_peers: ENTRY_SERVER.into(), ..Faults::default() };
        set_faults(&cluster, INODE_SERVER, faults);
        let session_count = count_sessions();
        let purge = BackgroundCommand::spawn_line(&cluster, &format!("{PURGE_LINE} --timeout 300"));
        wait_until("the purge opens a session for its removal", || {
            count_sessions() > session_count
        });
        if is_rewritten {
            run_with_client(&cluster, async |client| {
                let file = client.open_file(handle, OpenOptions::WRITE).await.unwrap();
                file.write_at(0, b"results").await.unwrap();
                file.close().await.unwrap();
            });
        }
        set_faults(&cluster, INODE_SERVER, Faults::default());
        assert_eq!(purge.wait_for_output().expect_success().is_empty(), is_rewritten);
        assert_eq!(run_line(&cluster, "ls /scratch").expect_success().is_empty(), !is_rewritten);
    }
}

#[test]
fn file_whose_writer_may_have_buffered_writes_is_reported_and_remains() {
    let cluster = start_cluster();
    let node @ Node::File(handle) = create_old_file(&cluster) else { panic!("{PATH} is a file") };
    run_with_client(&cluster, async |client| {
        let file = client.open_file(handle, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"results").await.unwrap();
        set_old_time(client, node).await;
        let purge = BackgroundCommand::spawn_line(&cluster, PURGE_LINE);
        let output = tokio::task::spawn_blocking(|| purge.wait_for_output()).await.unwrap();
        output.expect_failure(1, &[PATH, "busy"]);
        file.close().await.unwrap();
    });
    assert_eq!(run_line(&cluster, PURGE_LINE).expect_success(), format!("varve:{PATH}\n"));
}

#[test]
fn rename_changes_the_change_time_that_another_client_has_cached() {
    let cluster = start_cluster();
    create_old_file(&cluster);
    run_lines(&cluster, &["mkdir /scratch/run"]);
    run_with_client(&cluster, async |reader| {
        let renamer = Client::from_cluster_file(cluster.get_config_path()).unwrap();
        for (source, target) in [(PATH, "/scratch/final"), ("/scratch/run", "/scratch/done")] {
            for (source, target) in [(source, target), (target, source)] {
                let old = reader.lstat(source).await.unwrap();
                assert_eq!(renamer.lstat(source).await.unwrap(), old);
                renamer.rename(source, target).await.unwrap();
                for client in [reader, &renamer] {
                    let new = client.get_attributes_of(old.node).await.unwrap();
                    assert!(new.change_time > old.change_time, "{source}: {old:?}, {new:?}");
                    assert_eq!(new.modify_time, old.modify_time);
                }
            }
        }
    });
}
