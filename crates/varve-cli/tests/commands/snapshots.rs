//! `varve snapshot`.

use serde_json::Value;
use varve_cluster::testing::TestCluster;
use varve_proto::MetadataServerId;

use crate::support::*;

fn list_states(cluster: &TestCluster) -> Vec<String> {
    let output: Value =
        serde_json::from_str(&cluster.run_successfully(["snapshot", "list", "--json"])).unwrap();
    let describe =
        |it: &Value| format!("{} {}", it["name"].as_str().unwrap(), it["state"].as_str().unwrap());
    output["snapshots"].as_array().unwrap().iter().map(describe).collect()
}

#[test]
fn snapshots_are_created_listed_and_deleted_with_clear_errors() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(&cluster, &["mkdir /a", "snapshot create first", "snapshot create 2027-01-10T04:00"]);
    assert_eq!(list_states(&cluster), ["first complete", "2027-01-10T04:00 complete"]);
    assert!(cluster.run_successfully(["snapshot", "list"]).starts_with("first  "));
    for name in ["", ".", "..", "a/b", "a\nb", &"a".repeat(256)] {
        cluster.run_command(["snapshot", "create", name]).expect_failure(2, &["1 to 255 bytes"]);
    }
    run_line(&cluster, "snapshot create first").expect_failure(1, &["\"first\"", "exists"]);
    run_lines(&cluster, &["snapshot delete first"]);
    run_line(&cluster, "snapshot delete first").expect_failure(1, &["no such snapshot"]);

    cluster.kill_server(MetadataServerId(2)).unwrap();
    run_line(&cluster, "snapshot create late --timeout 3").expect_failure(75, &["pending"]);
    assert_eq!(list_states(&cluster), ["2027-01-10T04:00 complete", "late pending"]);
    cluster.start_server(MetadataServerId(2)).unwrap();
    // Snapshots complete in the order of their requests.
    run_lines(&cluster, &["snapshot create last"]);
    assert_eq!(list_states(&cluster)[1..], ["late complete", "last complete"]);
}
