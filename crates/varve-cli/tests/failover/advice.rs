//! What the commands tell an administrator while servers are down or shards have no leader.

use varve_proto::MetadataServerId;

use crate::support::*;

#[test]
fn stopped_majority_is_to_be_started_before_any_format() {
    let cluster = start_cluster(5);
    let stopped_servers = [2, 3, 4].map(|index| MetadataServerId(index).into());
    cluster.kill_servers(&stopped_servers).unwrap();
    wait_for_redundancy(&cluster, "the quorum is lost", |it| {
        it.describe_missing_quorum().is_some()
    });
    let expected_texts = [
        "servers 2,3,4 are down: start or reconnect those whose disks are intact",
        "Format only a server whose disk is lost",
    ];
    cluster.run_command(["recover"]).expect_failure(1, &expected_texts);

    let directory = cluster.get_directory().join("empty");
    cluster
        .run_command(["replace-disk", "--server", "2", "--dir", directory.to_str().unwrap()])
        .expect_failure(1, &["If the disk of metadata server 2 is intact, start the server"]);
}
