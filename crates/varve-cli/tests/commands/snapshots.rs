//! `varve snapshot`.

use serde_json::Value;
use varve_cluster::testing::{TestCluster, expect_failure, wait_until};
use varve_net::Faults;
use varve_proto::{Errno, MAX_SNAPSHOT_COUNT, MetadataServerId};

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

#[test]
fn rotation_deletes_only_the_oldest_of_its_series_and_nothing_in_an_outage() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    let old_names = [
        "hourly-20200102T000000Z",
        "hourly-manual",
        "hourly-2-20200101T000000Z",
        "daily-20200101T000000Z",
        "hourly-20200101T000000Z",
    ];
    for name in old_names {
        cluster.run_successfully(["snapshot", "create", name]);
    }
    run_line(&cluster, "snapshot rotate hourly --keep 0").expect_failure(2, &["--keep"]);
    run_lines(&cluster, &["snapshot rotate hourly --keep 2"]);
    let states = list_states(&cluster);
    assert_eq!(states[..4], old_names.map(|name| format!("{name} complete"))[1..]);
    assert!(matches!(&states[4..], [new] if new.starts_with("hourly-2")), "{states:?}");

    cluster.kill_server(MetadataServerId(2)).unwrap();
    for exit_code in [75, 1] {
        run_line(&cluster, "snapshot rotate daily --keep 1 --timeout 2")
            .expect_failure(exit_code, &["pending"]);
        let new_states = list_states(&cluster);
        assert_eq!((&new_states[..5], new_states.len()), (&states[..], 6));
    }
}

#[test]
fn rotation_at_the_limit_of_snapshots_replaces_one_and_adds_none() {
    let cluster = TestCluster::start(PROGRAM, 1, 1);
    let old_names =
        ["hourly-20200101T000000Z", "hourly-20200102T000000Z", "daily-20200101T000000Z"];
    let other_names = (old_names.len()..MAX_SNAPSHOT_COUNT).map(|index| index.to_string());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = varve_client::Client::from_cluster_file(cluster.get_config_path()).unwrap();
        for name in old_names.map(String::from).into_iter().chain(other_names) {
            client.create_snapshot(&name.parse().unwrap()).await.unwrap();
        }
    });
    run_line(&cluster, "snapshot rotate daily --keep 2").expect_failure(1, &["the limit"]);
    run_lines(&cluster, &["snapshot rotate hourly --keep 2"]);
    let states = list_states(&cluster);
    assert_eq!(states[..2], old_names.map(|name| format!("{name} complete"))[1..]);
    assert!(states[MAX_SNAPSHOT_COUNT - 1].starts_with("hourly-2"), "{:?}", states.last());

    // An interrupted rotation has left its snapshot beyond the limit.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = varve_client::Client::from_cluster_file(cluster.get_config_path()).unwrap();
        client.list_snapshots().await.unwrap();
        let [first, second] = ["daily-20200102T000000Z", "other"].map(|it| it.parse().unwrap());
        client.create_replacement_snapshot(&first).await.unwrap();
        let error = client.create_replacement_snapshot(&second).await.unwrap_err();
        assert_eq!(error, Errno::EMLINK);
    });
    run_lines(&cluster, &["snapshot rotate daily --keep 1"]);
    let mut states = list_states(&cluster);
    assert_eq!(states.len(), MAX_SNAPSHOT_COUNT);
    states.retain(|state| state.starts_with("daily-"));
    assert!(matches!(&states[..], [new] if !new.starts_with("daily-2020")), "{states:?}");
}

fn set_free_bytes(cluster: &TestCluster, free_bytes: Option<u64>) {
    cluster.set_faults(MetadataServerId(0), Faults { free_bytes, ..Faults::default() }).unwrap();
}

/// Starts a full server with three snapshots in the series `hourly`.
fn start_full_server() -> TestCluster {
    let cluster = start_faulty_cluster(1, 1);
    for day in 1..=3 {
        run_lines(&cluster, &[&format!("snapshot create hourly-2020010{day}T000000Z")]);
    }
    set_free_bytes(&cluster, Some(1 << 20));
    let mut indexes = 0..;
    wait_until("the server is full", || {
        run_line(&cluster, &format!("touch /{}", indexes.next().unwrap())).stderr.contains("ENOSPC")
    });
    cluster
}

#[test]
fn rotation_on_a_full_server_deletes_those_beyond_the_count_and_waits_for_the_space() {
    let cluster = start_full_server();
    std::thread::scope(|scope| {
        scope.spawn(|| run_lines(&cluster, &["snapshot rotate hourly --keep 2"]));
        wait_until("one snapshot is deleted", || list_states(&cluster).len() == 2);
        set_free_bytes(&cluster, None);
    });
    let states = list_states(&cluster);
    assert!(states.len() == 2 && states[0] == "hourly-20200103T000000Z complete", "{states:?}");
}

#[test]
fn rotation_on_a_server_that_stays_full_keeps_the_count_and_replaces_the_oldest() {
    let cluster = start_full_server();
    let output = run_line(&cluster, "snapshot rotate hourly --keep 3");
    let states = list_states(&cluster);
    assert_eq!(states.len(), 3, "{states:?}");
    expect_failure("rotation-on-full-server", || {
        anyhow::ensure!(states[0] == "hourly-20200102T000000Z complete", "{}", output.stderr);
        Ok(())
    });
}

#[test]
fn diff_lists_a_moved_tree_once_and_every_name_of_a_modified_file() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    let source = cluster.get_scratch_path("source");
    let write_file = |path: &str, contents: &str| {
        std::fs::write(&source, contents).unwrap();
        cluster.run_successfully(["cp", source.to_str().unwrap(), &format!("varve:{path}")]);
    };
    run_lines(
        &cluster,
        &["mkdir -p /scratch/run/a /scratch/old/b /archive", "touch /scratch/run/a/same"],
    );
    write_file("/scratch/run/a/output", "first");
    run_lines(&cluster, &["ln /scratch/run/a/output /link", "snapshot create old"]);
    write_file("/link", "other");
    run_lines(
        &cluster,
        &[
            "mv /scratch/run /archive/run",
            "rm -r /scratch/old",
            "mkdir -p /new/c",
            "chmod 700 /archive",
        ],
    );
    cluster.run_successfully(["touch", "/new/c/a\tb"]);
    run_lines(&cluster, &["snapshot create new"]);
    let expected = [
        "M\t/archive",
        "R\t/scratch/run\t/archive/run",
        "M\t/archive/run/a/output",
        "M\t/link",
        "+\t/new",
        "+\t/new/c",
        "+\t/new/c/a\\tb",
        "-\t/scratch/old",
        "-\t/scratch/old/b",
    ];
    assert_eq!(
        Vec::from_iter(run_line(&cluster, "snapshot diff old new").expect_success().lines()),
        expected
    );
    let output = run_line(&cluster, "snapshot diff old new --inodes");
    assert_eq!(Vec::from_iter(output.expect_success().lines()), expected);
    assert_eq!(run_line(&cluster, "snapshot diff new new").expect_success(), "");
    run_line(&cluster, "snapshot diff new old").expect_failure(1, &["earlier one first"]);
    run_line(&cluster, "snapshot diff old absent")
        .expect_failure(1, &["\"absent\"", "no such snapshot"]);
}

#[test]
fn diff_scans_only_for_the_names_of_a_file_with_many_links() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    let paths = String::from_iter((0..200).map(|index| format!(" /large/{index}")));
    run_lines(&cluster, &["mkdir /large /small", &format!("touch /small/many{paths}")]);
    for index in 0..16 {
        run_lines(&cluster, &[&format!("ln /small/many /small/{index}")]);
    }
    run_lines(
        &cluster,
        &[
            "mv /large/1 /large/2",
            "ln /large/2 /small/link",
            "ln /large/3 /top",
            "rm /large/3",
            "snapshot create old",
            "chmod 600 /large/0 /large/2 /top /small/many",
            "snapshot create new",
        ],
    );
    let list_paths = |line| {
        let changes = run_line(&cluster, line).expect_json()["changes"].take();
        Vec::from_iter(changes.as_array().unwrap().iter().map(|it| it["new_path"].clone()))
    };
    let expected_paths =
        [None, Some("/large/0"), Some("/large/2"), Some("/small/link"), Some("/top")];
    assert_eq!(
        list_paths("snapshot diff old new --json --inodes"),
        expected_paths.map(Value::from)
    );
    let paths = list_paths("snapshot diff old new --json");
    assert!(paths.len() == 4 + 17 && paths.iter().all(Value::is_string), "{paths:?}");
}

#[test]
fn no_change_creates_the_name_under_which_mounts_show_snapshots() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(&cluster, &["mkdir -p /a/.snapshots", "touch /file"]);
    for line in [
        "mkdir -p /.snapshots/b",
        "touch /.snapshots",
        "ln /file /.snapshots",
        "mv /a/.snapshots /",
    ] {
        run_line(&cluster, line).expect_failure(1, &["EROFS"]);
    }
    run_line(&cluster, "stat /.snapshots").expect_failure(1, &["ENOENT"]);
}

#[test]
fn restore_beside_a_closed_server_stripes_a_directory_over_the_others() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(&cluster, &["mkdir --servers 0,1,2 /a", "snapshot create first", "close-server 2"]);
    let mut indexes = 0..;
    wait_until("new directories avoid the closed server", || {
        let path = format!("/probe-{}", indexes.next().unwrap());
        run_lines(&cluster, &[&format!("mkdir {path}")]);
        run_line(&cluster, &format!("layout {path}")).stdout.contains("servers: 0,1\n")
    });
    run_lines(&cluster, &["restore --snapshot first /a /restored"]);
    assert!(run_line(&cluster, "layout /restored").stdout.contains("kind: striped"));
}
