//! `varve purge` and `varve usage`. The simulator tests the ages and the faults.

use std::io::{BufRead, BufReader};

use serde_json::json;
use varve_client::OpenOptions;
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster};
use varve_proto::LayoutRequest;

use crate::support::{
    BackgroundCommand, PROGRAM, create_root_command, run_line, run_lines, sort_lines,
};
use crate::trees::run_with_client;

const PURGE_LINE: &str = "purge varve:/scratch --older-than 0s";

fn list_tree(cluster: &TestCluster) -> String {
    sort_lines(
        &run_line(cluster, "find varve:/scratch").expect_success().replace("varve:/scratch", ""),
    )
    .join(" ")
}

#[test]
fn purge_removes_what_its_dry_run_lists_and_the_directories_that_it_empties() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(
        &cluster,
        &[
            "mkdir -p /scratch/a/b/c /scratch/empty/inner /scratch/keep/d /scratch/mixed /archive",
            "touch /scratch/top /scratch/a/b/c/x /scratch/keep/d/x /scratch/mixed/x /scratch/mixed/y.nc",
            "ln /scratch/top /scratch/second",
            "ln /scratch/top /archive/third",
            "ln -s top /scratch/symlink",
        ],
    );
    let tree = list_tree(&cluster);
    assert_eq!(run_line(&cluster, "purge varve:/scratch --older-than 1h").expect_success(), "");
    let line = format!("{PURGE_LINE} --exclude *.nc --exclude /scratch/keep");
    let expected = ["a/", "a/b/", "a/b/c/", "a/b/c/x", "mixed/x", "second", "top"]
        .map(|path| format!("varve:/scratch/{path}"));
    let output = run_line(&cluster, &format!("{line} --dry-run")).expect_success();
    assert_eq!(sort_lines(&output), expected);
    assert_eq!(list_tree(&cluster), tree);
    assert_eq!(sort_lines(&run_line(&cluster, &line).expect_success()), expected);
    assert_eq!(
        list_tree(&cluster),
        " /empty /empty/inner /keep /keep/d /keep/d/x /mixed /mixed/y.nc /symlink"
    );
    run_lines(&cluster, &["stat /archive/third", "fsck"]);
}

#[test]
fn dry_run_lists_nothing_that_an_immutable_flag_protects() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    let run_as_root = |line: &str| CommandOutput::capture(&mut create_root_command(&cluster, line));
    run_lines(
        &cluster,
        &[
            "mkdir -p /scratch/a /scratch/sealed/inner",
            "touch /scratch/a/kept /scratch/a/old /scratch/sealed/kept /scratch/sealed/inner/old",
        ],
    );
    run_as_root("chattr +i /scratch/a/kept /scratch/sealed").expect_success();
    for line in [&format!("{PURGE_LINE} --dry-run"), PURGE_LINE] {
        let output = run_line(&cluster, line);
        output.expect_failure(1, &["sealed/kept': Operation not permitted"]);
        assert!(!output.stderr.contains("a/kept"), "{}", output.stderr);
        let expected = ["a/old", "sealed/inner/old"].map(|path| format!("varve:/scratch/{path}"));
        assert_eq!(sort_lines(&output.stdout), expected, "{line}");
    }
}

#[test]
fn purge_empties_large_and_many_directories() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(&cluster, &["mkdir /scratch", "mkdir --stripe-count 3 /scratch/wide"]);
    run_with_client(&cluster, async |client| {
        let tasks = (0..1500).map(async |index| {
            let directory = format!("/scratch/wide/directory-{index}");
            client.mkdir(&directory, 0o755, LayoutRequest::Default).await.unwrap();
            client.create(format!("{directory}/file"), 0o644).await.unwrap();
            client.create(format!("/scratch/wide/{index}"), 0o644).await.unwrap();
        });
        futures::future::join_all(tasks).await
    });
    assert_eq!(run_line(&cluster, PURGE_LINE).expect_success().lines().count(), 4501);
    assert_eq!(list_tree(&cluster), "");
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn purge_spares_what_is_open_or_is_used_between_its_walks() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(
        &cluster,
        &[
            "mkdir -p /scratch/moved /scratch/refilled /staging",
            "touch /scratch/open /scratch/read /scratch/unused /scratch/moved/x /scratch/refilled/x /staging/x",
        ],
    );
    let output = run_with_client(&cluster, async |client| {
        let file = client.open("/scratch/open", OpenOptions::READ).await.unwrap();
        // The client answers no collection while this thread blocks.
        let mut purge = BackgroundCommand::spawn_line(&cluster, PURGE_LINE);
        let mut lines = BufReader::new(purge.get_child().stderr.as_mut().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().contains("waiting for the nodes"));
        run_lines(
            &cluster,
            &[
                "cat varve:/scratch/read",
                "mv /scratch/moved /moved",
                "mv /moved /staging /scratch",
                "touch /scratch/refilled/new",
            ],
        );
        let output = tokio::task::spawn_blocking(|| purge.wait_for_output()).await.unwrap();
        file.close().await.unwrap();
        output.expect_success()
    });
    assert_eq!(sort_lines(&output), ["varve:/scratch/refilled/x", "varve:/scratch/unused"]);
    assert_eq!(
        list_tree(&cluster),
        " /moved /moved/x /open /read /refilled /refilled/new /staging /staging/x"
    );
}

#[test]
fn purge_keeps_an_emptied_directory_that_a_job_has_changed() {
    check_active_directory_remains(TestCluster::start(PROGRAM, 3, 1));
}

#[test]
fn purge_removes_only_idle_directories_before_the_upgrade_is_final() {
    let specification = ClusterSpecification {
        metadata_server_count: 3,
        data_server_count: 1,
        ..Default::default()
    };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.keep_previous_format();
    cluster.start_all().unwrap();
    check_active_directory_remains(cluster);
}

fn check_active_directory_remains(cluster: TestCluster) {
    run_lines(
        &cluster,
        &[
            "mkdir -p /scratch/idle /scratch/user/job",
            "touch /scratch/idle/x /scratch/user/job/x /open",
        ],
    );
    let output = run_with_client(&cluster, async |client| {
        let file = client.open("/open", OpenOptions::READ).await.unwrap();
        // The client answers no collection while this thread blocks.
        let mut purge = BackgroundCommand::spawn_line(&cluster, PURGE_LINE);
        let mut lines = BufReader::new(purge.get_child().stderr.as_mut().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().contains("waiting for the nodes"));
        run_lines(&cluster, &["touch /scratch/user/job/step", "rm /scratch/user/job/step"]);
        let output = tokio::task::spawn_blocking(|| purge.wait_for_output()).await.unwrap();
        file.close().await.unwrap();
        output.expect_success()
    });
    let expected = ["idle/", "idle/x", "user/job/x"].map(|path| format!("varve:/scratch/{path}"));
    assert_eq!(sort_lines(&output), expected);
    assert_eq!(list_tree(&cluster), " /user /user/job");
}

#[test]
fn bad_input_removes_nothing() {
    let cluster = TestCluster::start(PROGRAM, 1, 1);
    run_lines(&cluster, &["mkdir /scratch", "touch /scratch/file"]);
    for (line, exit_code, expected) in [
        ("purge varve:/scratch", 2, "--older-than"),
        ("purge varve:/scratch --older-than 30", 2, "unit"),
        ("purge varve:/missing --older-than 0s", 1, "No such file"),
        ("purge varve:/scratch/file --older-than 0s", 1, "Not a directory"),
        ("purge varve:/scratch --older-than 0s --exclude /scrach/file", 1, "can match nothing"),
        ("usage --by owner", 2, "possible values"),
    ] {
        run_line(&cluster, line).expect_failure(exit_code, &[expected]);
    }
    for options in ["0s --exclude scratch", "200years"] {
        let line = format!("purge varve:/scratch --older-than {options}");
        assert_eq!(run_line(&cluster, &line).expect_success(), "");
    }
    assert_eq!(list_tree(&cluster), " /file");
}

#[test]
fn usage_includes_the_latest_changes_and_counts_a_file_once() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    let run_as_root = |line: &str| CommandOutput::capture(&mut create_root_command(&cluster, line));
    let local_path = cluster.get_scratch_path("contents");
    std::fs::write(&local_path, [0; 3000]).unwrap();
    for line in [
        "mkdir /scratch",
        "touch /scratch/empty /other",
        "project set 7 varve:/scratch",
        &format!("cp {} varve:/scratch/data", local_path.display()),
        "ln /scratch/data /link",
    ] {
        run_as_root(line).expect_success();
    }
    let create_row = |project, file_count, bytes| {
        let unused = json!([
            { "age_seconds": 0.0, "file_count": file_count, "bytes": bytes },
            { "age_seconds": 3600.0, "file_count": 0, "bytes": 0 },
        ]);
        json!({ "project": project, "file_count": file_count, "bytes": bytes, "unused": unused })
    };
    assert_eq!(
        run_as_root("usage --by project --ages 1h,0s --json").expect_json(),
        json!({ "usage": [create_row(7, 2, 3000), create_row(0, 1, 0)] })
    );
    let table = run_as_root("usage --ages 30d").expect_success();
    assert_eq!(
        Vec::from_iter(table.split_whitespace()).join(" "),
        "USER FILES BYTES FILES>30d BYTES>30d root 3 2.93 KiB 0 0 B"
    );
}
