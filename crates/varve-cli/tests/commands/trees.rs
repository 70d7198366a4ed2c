//! `varve find`, `du`, `rm -r` and `chmod -R`.

use std::fs;
use std::process::{Command, Stdio};

use futures::future::try_join_all;
use varve_client::Client;
use varve_cluster::testing::{CommandOutput, TestCluster};
use varve_proto::{AttributeChanges, Credentials, LayoutRequest, TimeChange, Timestamp};

use crate::support::{PROGRAM, block_on, run_line, run_lines, sort_lines};

pub(crate) fn run_with_client<T>(cluster: &TestCluster, work: impl AsyncFnOnce(&Client) -> T) -> T {
    block_on(async {
        let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
        let result = work(&client).await;
        client.close().await;
        result
    })
}

/// Creates a striped directory of several pages, many small directories and a deep chain. Returns
/// the lines of `find /tree --tsv`.
fn create_large_tree(cluster: &TestCluster) -> Vec<String> {
    let mut levels = vec![vec!["/tree/wide".to_owned(), "/tree/deep".to_owned()]];
    levels.push((0..700).map(|index| format!("/tree/wide/directory-{index}")).collect());
    levels.extend((1..100).map(|depth| vec![format!("/tree/deep{}", "/d".repeat(depth))]));
    let mut files: Vec<_> = (0..6000).map(|index| format!("/tree/wide/file-{index}")).collect();
    files.extend(levels.iter().flatten().map(|directory| format!("{directory}/leaf")));
    run_with_client(cluster, async |client| {
        client.mkdir("/tree", 0o755, LayoutRequest::Default).await.unwrap();
        for (level, stripe_count) in levels.iter().zip([-1, 1].into_iter().cycle()) {
            let layout = LayoutRequest::StripeCount(stripe_count);
            try_join_all(level.iter().map(|path| client.mkdir(path, 0o755, layout))).await.unwrap();
        }
        for paths in files.chunks(500) {
            try_join_all(paths.iter().map(|path| client.create(path, 0o644))).await.unwrap();
        }
    });
    let mut lines: Vec<_> = levels.iter().flatten().map(|path| format!("{path}\td\t-")).collect();
    lines.extend(files.iter().map(|path| format!("{path}\tf\t1")));
    lines.sort_unstable();
    lines
}

/// Runs `line` with stderr on a terminal, and returns what the terminal received.
fn run_on_terminal(cluster: &TestCluster, line: &str) -> String {
    let mut command = Command::new("script");
    command.args(["--quiet", "--return", "--command", &format!("'{PROGRAM}' {line} >/dev/null")]);
    command.arg("/dev/null").env("VARVE_CONFIG", cluster.get_config_path()).env("TERM", "xterm");
    CommandOutput::capture(&mut command).expect_success()
}

#[test]
fn a_large_tree_is_listed_counted_changed_and_removed_completely() {
    let cluster = TestCluster::start(PROGRAM, 4, 0);
    let expected_lines = create_large_tree(&cluster);
    assert_eq!(
        sort_lines(&run_line(&cluster, "find /tree --tsv").expect_success()),
        expected_lines
    );
    let expected_count = format!("{}\t/tree\n", expected_lines.len() + 1);
    assert_eq!(run_line(&cluster, "du --inodes /tree").expect_success(), expected_count);

    let mut find = cluster.create_command();
    let mut find =
        find.args(["find", "/"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop(find.stdout.take());
    let output = CommandOutput::from(find.wait_with_output().unwrap());
    assert_eq!((output.exit_code, output.stderr.as_str()), (Some(141), ""));

    run_lines(&cluster, &["chmod -R 751 /tree/wide", "mkdir /outside", "touch /outside/kept"]);
    assert_eq!(
        run_line(&cluster, "stat -c %a /tree/wide/directory-7/leaf").expect_success(),
        "751\n"
    );
    run_lines(&cluster, &["ln -s /outside /tree/wide/link", "ln /outside/kept /tree/deep/link"]);
    run_line(&cluster, "rm -r /tree/wide/link/").expect_failure(1, &["Not a directory"]);
    run_line(&cluster, "rm -rf /").expect_failure(1, &["never removed"]);
    assert!(run_on_terminal(&cluster, "du /tree").contains(" entries"));
    assert!(run_on_terminal(&cluster, "rm -r /tree").contains(" entries"));
    let remaining_lines = run_line(&cluster, "find / --tsv").expect_success();
    assert_eq!(sort_lines(&remaining_lines), ["/outside\td\t-", "/outside/kept\tf\t1"]);
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn find_filters_and_du_counts_linked_files_once() {
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    run_lines(&cluster, &["mkdir --servers 1 /t", "mkdir --servers 2 /t/sub", "ln -s old /t/link"]);
    for (path, size) in [("/t/large.nc", 5000), ("/t/sub/small.nc", 10), ("/t/old", 0)] {
        let local_path = cluster.get_scratch_path("contents");
        fs::write(&local_path, vec![7; size]).unwrap();
        run_lines(&cluster, &[&format!("cp {} varve:{path}", local_path.display())]);
    }
    run_lines(&cluster, &["ln /t/large.nc /t/sub/alias"]);
    run_with_client(&cluster, async |client| {
        let modify_time = Some(TimeChange::At(Timestamp(1_000_000_000)));
        let changes = AttributeChanges { modify_time, ..Default::default() };
        client.set_attributes("/t/old", changes).await.unwrap();
        let changes = AttributeChanges { uid: Some(1234), gid: Some(567), ..Default::default() };
        let root_client = client.with_credentials(Credentials::default());
        root_client.set_attributes("/t/sub/small.nc", changes).await.unwrap();
    });
    for (options, expected_paths) in [
        ("--type d", "/t /t/sub"),
        ("--type l,d --max-depth 0", "/t"),
        ("--type f --max-depth 1", "/t/large.nc /t/old"),
        ("--name *.nc", "/t/large.nc /t/sub/small.nc"),
        ("--server 2", "/t/sub /t/sub/small.nc"),
        ("--user 1234", "/t/sub/small.nc"),
        ("--group 567", "/t/sub/small.nc"),
        ("--older-than 30d", ""),
        ("--older-than 1ms --name old", "/t/old"),
        ("--older-than 30d --ignore-ctime", "/t/old"),
        ("--newer-than 1h --type f --max-size 10", "/t/sub/small.nc"),
        ("--min-size 4KiB", "/t/large.nc /t/sub/alias"),
        ("--tsv --name l*", "/t/large.nc\tf\t2 /t/link\tl\t-"),
    ] {
        let output = run_line(&cluster, &format!("find /t {options}")).expect_success();
        assert_eq!(sort_lines(&output).join(" "), expected_paths, "{options}");
    }
    assert_eq!(run_line(&cluster, "du /t /t/sub").expect_success(), "5013\t/t\n5010\t/t/sub\n");
    let usage = &run_line(&cluster, "du /t --json").expect_json()["paths"][0];
    assert_eq!((&usage["file_count"], &usage["directory_count"]), (&4.into(), &2.into()));

    // The old modification time was just set, as by `cp -p`.
    assert_eq!(run_line(&cluster, "find /t --older-than 30d --delete").expect_success(), "");
    assert_eq!(
        run_line(&cluster, "find /t --older-than 30d --ignore-ctime --delete").expect_success(),
        "/t/old\n"
    );
    assert_eq!(run_line(&cluster, "ls /t").expect_success(), "large.nc\nlink\nsub\n");
}

#[test]
fn long_listing_of_many_batches_is_complete_sorted_and_aligned() {
    let cluster = TestCluster::start(PROGRAM, 4, 0);
    create_large_tree(&cluster);
    let names = run_line(&cluster, "ls /tree/wide").expect_success();
    let listing = run_line(&cluster, "ls -l /tree/wide").expect_success();
    assert_eq!(listing.lines().count(), 6701);
    let name_column = listing.find("directory-0").unwrap();
    for (row, name) in listing.lines().zip(names.lines()) {
        assert_eq!(&row[name_column..], name);
        assert_eq!(row.starts_with('d'), name.starts_with("directory"), "{row}");
    }
}

#[test]
fn name_pattern_matches_the_characters_of_the_locale() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    run_line(&cluster, "touch varve:/é varve:/à varve:/ab").expect_success();
    for (pattern, expected_paths) in [("[é]", "/é"), ("?", "/à /é")] {
        let mut command = cluster.create_command();
        command.args(["find", "/", "--type", "f", "--name", pattern]).env("LC_ALL", "C.UTF-8");
        let output = CommandOutput::from(command.output().unwrap()).expect_success();
        assert_eq!(sort_lines(&output).join(" "), expected_paths, "{pattern}");
    }
}
