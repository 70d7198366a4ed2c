//! Saved requests, stored replies, leases and locks of disk version 4.
//!
//! The image has one request of each kind under each of `DIRECTORIES`, as JSON and as `postcard`.

use std::fs;

use varve_client::{Client, OpenOptions, Request};
use varve_cluster::testing::TestCluster;
use varve_proto::codec::{append_encoded, decode_next};
use varve_proto::{
    Credentials, LockClass, LockMode, LockRequest, Node, Query, QueryOutput, Sharing,
};

use crate::formats::{get_fixture_path, unpack_image};
use crate::support::{run_line, run_lines, sort_lines, sum_status_field};
use crate::trees::run_with_client;

/// Their replies are in a checkpoint, in the log, and withheld by undecided transactions.
const DIRECTORIES: [&str; 3] = ["stored", "logged", "undecided"];
const EXPECTED_LINES: &str = "a d -,a/chmod d -,a/create p -,a/exchange d -,a/link f 2,\
    a/link-entry f 2,a/mkdir d -,a/replace f 2,b d -,b/directory d -,b/exchange f 1,b/link f 2,\
    b/link-entry f 2,b/rename f 1,b/rename-entry f 1,b/replace f 2,b/symlink l -";

fn read_requests(cluster: &TestCluster) -> Vec<Request> {
    let read_file = |name| fs::read(cluster.get_directory().join(name)).unwrap();
    let (json, binary) = (read_file("requests.json"), read_file("requests.postcard"));
    let requests: Vec<Request> = serde_json::from_slice(&json).unwrap();
    let (mut input, mut output) = (&binary[..], Vec::new());
    for request in &requests {
        assert_eq!(decode_next(&mut input).as_ref(), Ok(request));
        append_encoded(request, &mut output);
    }
    // A request's signature covers these bytes.
    assert!(output == binary && serde_json::to_vec(&requests).unwrap() == json);
    requests
}

#[test]
fn each_saved_request_applies_once() {
    let cluster = unpack_image(&get_fixture_path(4, "-requests"), 3);
    cluster.start_all().unwrap();
    assert!(sum_status_field(&cluster, "/counters/in_doubt_at_start_count") >= 20);
    run_with_client(&cluster, async |client| {
        for request in read_requests(&cluster) {
            let result = client.submit_request(&request).await.map(|changed| changed.output);
            assert!(result.is_ok(), "{request:?}: {result:?}");
            assert_eq!(client.submit_request(&request).await.map(|changed| changed.output), result);
        }
    });
    for directory in DIRECTORIES {
        let create_line = |line: &str| format!("/{directory}/{}", line.replace(' ', "\t"));
        let output = run_line(&cluster, &format!("find /{directory} --tsv --max-depth 2"));
        let expected_lines: Vec<_> = EXPECTED_LINES.split(',').map(create_line).collect();
        assert_eq!(sort_lines(&output.expect_success()), expected_lines);
    }
    run_lines(&cluster, &["fsck"]);
}

async fn check_leased_file(client: &Client, path: &str) {
    let Node::File(handle) =
        client.resolve_path(path, varve_client::Symlinks::NoFollow).await.unwrap()
    else {
        panic!("{path} is a directory")
    };
    let output = client.query(Query::GetFileState { inode: handle.inode, access: 0 }).await;
    let Ok(QueryOutput::FileState(state)) = output else { panic!("{path}: {output:?}") };
    assert_eq!(state.size, 100_000);
    let file = client.open_file(handle, OpenOptions::READ).await.unwrap();
    let mode = Some(LockMode::Shared);
    let request =
        LockRequest { class: LockClass::Range, owner: 1, pid: 1, start: 0, end: 99, mode };
    let lock = file.find_lock_conflict(request).await.unwrap().unwrap();
    assert_eq!((lock.pid, lock.start, lock.end), (42, 10, 20));
    assert_eq!(state.data.unwrap().lease.sharing, Sharing::Exclusive(lock.holder));
}

#[test]
fn exclusive_leases_and_locks_remain() {
    let cluster = unpack_image(&get_fixture_path(4, "-requests"), 3);
    cluster.start_all().unwrap();
    run_with_client(&cluster, async |client| {
        for path in ["/stored-leased", "/logged-leased"] {
            check_leased_file(&client.with_credentials(Credentials::default()), path).await;
        }
    });
}
