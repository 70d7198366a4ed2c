//! Tree commands while jobs rename entries, servers fail and the reader of stdout pauses.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use rustix::process::Signal;
use varve_client::{Error, PathChange};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, expect_failure, require_root, wait_until};
use varve_proto::limits::MAX_PATH_ENTRY_COUNT;
use varve_proto::{
    AttributeChanges, Change, Errno, LayoutRequest, MetadataServerId, Name, Node, Preconditions,
    TimeChange, Timestamp,
};

use crate::support::{BackgroundCommand, PROGRAM, run_line, run_lines, sort_lines};
use crate::trees::run_with_client;

/// Holds `/remote/file` and nothing else. While it is stopped, a batch with a link to that file waits.
const REMOTE_SERVER: MetadataServerId = MetadataServerId(2);

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(&cluster, &["mkdir --servers 2 /remote", "touch /remote/file"]);
    cluster
}

fn has_default_mode(cluster: &TestCluster, path: &str) -> bool {
    run_line(cluster, &format!("stat -c %a {path}")).stdout == "644\n"
}

#[test]
fn changing_commands_spare_a_directory_that_has_left_the_tree() {
    let cluster = start_cluster();
    // The command waits in the moved directory's parent, or in the moved directory itself.
    for blocked_directory in ["/scratch", "/scratch/run"] {
        for (line, exit_code) in [("rm -r", 0), ("find --delete", 0), ("chmod -R 700", 1)] {
            let first_file = format!("{blocked_directory}/first");
            run_lines(
                &cluster,
                &[
                    "mkdir --servers 0 /scratch /scratch/run /scratch/run/a /scratch/run/a/b /scratch/run/a/b/empty /archive",
                    &format!("touch {first_file} /scratch/run/a/b/result"),
                    &format!("chmod 644 {first_file} /scratch/run/a/b/result"),
                    &format!("ln /remote/file varve:{blocked_directory}"),
                ],
            );
            cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
            let command = BackgroundCommand::spawn_line(
                &cluster,
                &format!("{line} varve:/scratch --timeout 300"),
            );
            wait_until("the command changes its first file", || {
                !has_default_mode(&cluster, &first_file)
            });
            run_lines(&cluster, &["mv varve:/scratch/run varve:/archive --timeout 120"]);
            cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
            let output = command.wait_for_output();
            assert!(has_default_mode(&cluster, "/archive/run/a/b/result"), "{line}");
            assert_eq!(output.exit_code, Some(exit_code), "{line}: {output:?}");
            run_lines(
                &cluster,
                &["rmdir /archive/run/a/b/empty", "rm -rf varve:/scratch varve:/archive"],
            );
        }
    }
}

#[test]
fn conditional_removal_requires_its_inode_and_its_directory_in_place() {
    let cluster = start_cluster();
    run_lines(&cluster, &["mkdir --servers 1 /a /a/run /b", "touch /a/run/f /a/run/g"]);
    run_with_client(&cluster, async |client| {
        let path =
            try_join_all(["/a", "/a/run"].map(|path| client.resolve_parent(path))).await.unwrap();
        let (parent, name) = client.resolve_parent("/a/run/f").await.unwrap();
        let replaced_node = client.lookup_at(parent, name.clone()).await.unwrap();
        let remove_name = async |expected_node: Option<Node>, expected_path| {
            let name = name.clone();
            client
                .change(Change::create_removal(
                    parent,
                    name,
                    Preconditions::new(expected_node, expected_path),
                ))
                .await
                .map(drop)
        };
        client.rename("/a/run/g", "/a/run/f").await.unwrap();
        assert_eq!(remove_name(Some(replaced_node), Vec::new()).await, Err(Errno::ENOENT.into()));
        client.rename("/a/run", "/b/run").await.unwrap();
        assert_eq!(remove_name(None, path.clone()).await, Err(Errno::ENOENT.into()));
        client.rename("/b/run", "/a/run").await.unwrap();
        client.rename("/a", "/c").await.unwrap();
        assert_eq!(remove_name(None, path.clone()).await, Err(Errno::ENOENT.into()));
        client.rename("/c", "/a").await.unwrap();
        let node = client.lookup_at(parent, name.clone()).await.unwrap();
        assert_eq!(remove_name(Some(node), path.clone()).await, Ok(()));
        assert_eq!(client.lookup_at(parent, name.clone()).await, Err(Errno::ENOENT.into()));
    });
}

#[test]
fn find_prints_what_it_has_removed_before_a_server_failure_ends_it() {
    let cluster = start_cluster();
    let paths = Vec::from_iter((0..50).map(|index| format!("varve:/purge/{index:02}")));
    run_lines(
        &cluster,
        &[
            "mkdir --servers 0 /purge",
            &format!("touch {}", paths.join(" ")),
            "ln /remote/file /purge",
        ],
    );
    cluster.kill_server(REMOTE_SERVER).unwrap();
    let output = run_line(&cluster, "find varve:/purge --delete --timeout 8");
    assert_eq!(output.exit_code, Some(75), "{output:?}");
    assert_eq!(sort_lines(&output.stdout), paths);
}

/// Creates `/tree/D/old-F`, and returns an operand for `/tree` whose length fills the output queue.
fn create_files(cluster: &TestCluster, directory_count: usize, file_count: usize) -> String {
    run_with_client(cluster, async |client| {
        let create_directory = async |index| {
            let directory =
                client.mkdir_all(format!("/tree/{index}"), 0o755, LayoutRequest::Default).await?;
            let create_file = |index| {
                let name = Name::new(format!("old-{index}").as_bytes()).unwrap();
                client.create_at(directory, name, varve_proto::NewFile::Regular, 0o644)
            };
            for indexes in Vec::from_iter(0..file_count).chunks(500) {
                try_join_all(indexes.iter().map(create_file)).await?;
            }
            Ok::<_, Error>(())
        };
        for indexes in Vec::from_iter(0..directory_count).chunks(50) {
            try_join_all(indexes.iter().map(create_directory)).await.unwrap();
        }
    });
    format!("varve:/tree{}", "/.".repeat(1500))
}

#[test]
fn find_lists_a_large_directory_at_one_instant_although_servers_restart() {
    const FILE_COUNT: usize = 60_000;
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let operand = create_files(&cluster, 1, FILE_COUNT);
    let mut find =
        BackgroundCommand::spawn_line(&cluster, &format!("find {operand} --type f --timeout 300"));
    let mut lines = BufReader::new(find.get_child().stdout.take().unwrap()).lines();
    let first_line = lines.next().unwrap();
    run_with_client(&cluster, async |client| {
        let rename_file =
            |index| client.rename(format!("/tree/0/old-{index}"), format!("/tree/0/new-{index}"));
        try_join_all((0..400).map(rename_file)).await.unwrap();
    });
    cluster.kill_server(MetadataServerId(0)).unwrap();
    cluster.start_all().unwrap();
    let parse_index =
        |line: std::io::Result<String>| line.unwrap().rsplit('-').next().unwrap().parse().unwrap();
    let mut indexes: Vec<usize> = [first_line].into_iter().chain(lines).map(parse_index).collect();
    find.wait_for_output().expect_success();
    indexes.sort_unstable();
    assert!(indexes.into_iter().eq(0..FILE_COUNT));
}

#[test]
fn find_waits_for_its_reader_for_longer_than_its_timeout() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let operand = create_files(&cluster, 600, 30);
    let find = BackgroundCommand::spawn_line(
        &cluster,
        &format!("find {operand} --max-size 0 --timeout 10"),
    );
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(find.wait_for_output().expect_success().lines().count(), 600 * 30);
}

#[test]
fn name_that_a_job_keeps_replacing_is_always_shown_with_a_link() {
    let cluster = start_cluster();
    run_lines(&cluster, &["mkdir /run", "ln -s a /run/latest"]);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            for _ in 0..25 {
                for line in ["ls -l /run", "find /run --max-size 1", "stat /run/latest"] {
                    let output = run_line(&cluster, line).expect_success();
                    assert!(
                        output.contains("latest") && !output.contains("rwx  0"),
                        "{line}: {output}"
                    );
                }
            }
        });
        run_with_client(&cluster, async |client| {
            while !reader.is_finished() {
                let replace_link = async |index| {
                    client.symlink("a", format!("/run/.{index}")).await?;
                    client.rename(format!("/run/.{index}"), "/run/latest").await
                };
                try_join_all((0..4).map(replace_link)).await.unwrap();
            }
        });
    });
}

#[test]
fn interrupted_find_prints_every_name_that_it_has_removed() {
    const FILE_COUNT: usize = 20_000;
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    create_files(&cluster, 1, FILE_COUNT);
    let mut find =
        BackgroundCommand::spawn_line(&cluster, "find varve:/tree --delete --timeout 300");
    let mut lines = BufReader::new(find.get_child().stdout.take().unwrap()).lines();
    let first_count = lines.by_ref().take(100).count();
    rustix::process::kill_process(rustix::process::Pid::from_child(find.get_child()), Signal::INT)
        .unwrap();
    let printed_count = first_count + lines.count();
    find.wait_for_output();
    let remaining_count = run_line(&cluster, "ls /tree/0").expect_success().lines().count();
    assert_eq!(printed_count + remaining_count, FILE_COUNT);
}

/// The stopped server owns the files, so their removals wait from before the move until after it.
#[test]
fn no_removal_follows_the_move_of_a_higher_ancestor() {
    const FILE_COUNT: usize = 20_000;
    let cluster = start_cluster();
    run_lines(
        &cluster,
        &["mkdir --servers 0 /tree", "mkdir --servers 1 /tree/0", "touch /tree/0/first"],
    );
    run_with_client(&cluster, async |client| {
        let create_remote_file = async |index| {
            client.create(format!("/remote/{index}"), 0o644).await?;
            client.rename(format!("/remote/{index}"), format!("/tree/0/old-{index}")).await
        };
        for indexes in Vec::from_iter(0..FILE_COUNT).chunks(500) {
            try_join_all(indexes.iter().map(create_remote_file)).await.unwrap();
        }
    });
    cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
    let remover = BackgroundCommand::spawn_line(&cluster, "rm -rf varve:/tree --timeout 300");
    wait_until("the command removes its first file", || {
        run_line(&cluster, "stat /tree/0/first").exit_code == Some(1)
    });
    run_lines(&cluster, &["mv varve:/tree varve:/archive --timeout 120"]);
    cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
    remover.wait_for_output().expect_failure(1, &["was moved"]);
    assert_eq!(run_line(&cluster, "ls /archive/0").expect_success().lines().count(), FILE_COUNT);
}

#[test]
fn removal_in_progress_spares_a_file_whose_higher_ancestor_moves() {
    let cluster = start_cluster();
    for line in [
        "rm -r varve:/scratch",
        "rm -rf varve:/scratch/run/output",
        "find --delete varve:/scratch/run/.",
        "find --delete varve:/latest/",
    ] {
        run_lines(
            &cluster,
            &[
                "mkdir --servers 0 /scratch /scratch/run /scratch/run/output",
                "touch varve:/scratch/run/output/first",
                "ln /remote/file varve:/scratch/run/output",
                "ln -s scratch/run varve:/latest",
            ],
        );
        cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
        let command = BackgroundCommand::spawn_line(&cluster, &format!("{line} --timeout 300"));
        wait_until("the command removes its first file", || {
            run_line(&cluster, "stat /scratch/run/output/first").exit_code == Some(1)
        });
        run_lines(&cluster, &["mv varve:/scratch/run varve:/archive --timeout 120"]);
        cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
        match line {
            "rm -r varve:/scratch" => drop(command.wait_for_output().expect_success()),
            _ => command.wait_for_output().expect_failure(1, &["was moved"]),
        }
        assert_eq!(run_line(&cluster, "ls /archive/output").expect_success(), "file\n", "{line}");
        run_lines(&cluster, &["rm -rf varve:/scratch varve:/archive varve:/latest"]);
    }
}

#[test]
fn update_in_progress_spares_a_file_whose_ancestor_moves() {
    if !require_root() {
        return;
    }
    let cluster = start_cluster();
    let describe_file = |path: &str| {
        ["stat -c %a,%u", "project show"]
            .map(|line| run_line(&cluster, &format!("{line} {path}")).expect_success())
    };
    let source = cluster.get_scratch_path("source");
    std::fs::create_dir_all(source.join("run/output")).unwrap();
    crate::import::run_script(&source, "cd run/output; touch first file; chmod 700 *");
    let import = format!("cp -aT {}", source.display());
    for (line, expected_error) in [
        ("chmod -R 700", "ESTALE"),
        ("chown -R 1234", "ESTALE"),
        ("project set 7", "ESTALE"),
        (&import, "moved"),
    ] {
        run_lines(
            &cluster,
            &[
                "mkdir --servers 0 /scratch /scratch/run /scratch/run/output",
                "touch varve:/scratch/run/output/first",
                "ln /remote/file varve:/scratch/run/output",
            ],
        );
        let [first_state, expected] =
            ["/scratch/run/output/first", "/remote/file"].map(describe_file);
        cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
        let command = BackgroundCommand::spawn_line(
            &cluster,
            &format!("{line} varve:/scratch --timeout 300"),
        );
        wait_until("the command changes its first file", || {
            describe_file("/scratch/run/output/first") != first_state
        });
        run_lines(&cluster, &["mv varve:/scratch/run varve:/archive --timeout 120"]);
        cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
        command.wait_for_output().expect_failure(1, &["/run/output/file", expected_error]);
        assert_eq!(describe_file("/remote/file"), expected, "{line}");
        run_lines(&cluster, &["rm -rf varve:/scratch varve:/archive"]);
    }
}

#[test]
fn update_in_the_previous_format_reports_a_move_that_overlaps_it() {
    let specification = ClusterSpecification {
        metadata_server_count: 3,
        data_server_count: 0,
        replica_count: 1,
        ..Default::default()
    };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.keep_previous_format();
    cluster.start_all().unwrap();
    run_lines(
        &cluster,
        &[
            "mkdir --servers 2 /remote",
            "mkdir --servers 0 /scratch /scratch/run",
            "touch /remote/file /scratch/run/first",
            "chmod 644 /scratch/run/first",
            "ln /remote/file /scratch/run",
        ],
    );
    cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
    let command =
        BackgroundCommand::spawn_line(&cluster, "chmod -R 700 varve:/scratch --timeout 300");
    wait_until("the command changes its first file", || {
        !has_default_mode(&cluster, "/scratch/run/first")
    });
    run_lines(&cluster, &["mv varve:/scratch/run varve:/archive --timeout 120"]);
    cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
    command.wait_for_output().expect_failure(1, &["/scratch/run", "ESTALE"]);
}

#[test]
fn find_skips_a_directory_that_moves_within_its_tree() {
    let cluster = start_cluster();
    run_lines(
        &cluster,
        &[
            "mkdir --servers 0 /tree /tree/late",
            "mv /tree/late /remote",
            "mv /remote /tree",
            "mkdir --servers 0 /tree/remote/late/moved",
        ],
    );
    let mut output = String::new();
    run_with_client(&cluster, async |client| {
        let rename = PathChange::Rename {
            source: b"/tree/remote/late/moved",
            target: b"/tree/moved",
            no_replace: true,
        };
        let rename = client.resolve_change(rename).await.unwrap();
        cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
        let mut command = BackgroundCommand::spawn_line(&cluster, "find /tree --timeout 300");
        let mut lines =
            BufReader::new(command.get_child().stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line == "/tree/remote"));
        client.change(rename).await.unwrap();
        cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
        output = lines.chain([command.wait_for_output().stderr]).collect();
    });
    expect_failure("moved-subtree", || {
        anyhow::ensure!(output.contains("moved"), "the directory is neither printed nor reported");
        Ok(())
    });
}

/// Creates `/d/d/...` with `depth` components.
fn create_nested_directories(cluster: &TestCluster, depth: usize) {
    run_with_client(cluster, async |client| {
        let mut parent = client.get_root();
        for _ in 0..depth {
            let name = Name::new("d").unwrap();
            parent =
                client.mkdir_at(parent, name, 0o755, LayoutRequest::Default).await.unwrap().handle;
        }
    });
}

#[test]
fn tree_beyond_the_longest_expected_path_is_removed() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    create_nested_directories(&cluster, MAX_PATH_ENTRY_COUNT + 2);
    run_lines(&cluster, &["rm -r /d"]);
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "");
}

#[test]
fn tree_beyond_the_longest_expected_path_is_updated() {
    let cluster = start_cluster();
    create_nested_directories(&cluster, MAX_PATH_ENTRY_COUNT + 2);
    run_lines(&cluster, &["chmod -R 700 varve:/d"]);
}

#[test]
fn deep_tree_below_a_deep_operand_is_removed() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    create_nested_directories(&cluster, MAX_PATH_ENTRY_COUNT + 20);
    let parent_path = "/d".repeat(MAX_PATH_ENTRY_COUNT - 2);
    run_lines(&cluster, &[&format!("rm -r varve:{parent_path}/d")]);
    assert_eq!(run_line(&cluster, &format!("ls {parent_path}")).expect_success(), "");
}

#[test]
fn removals_that_a_temporary_move_refuses_are_reported() {
    const FILE_COUNT: u64 = 4000;
    // A link to the stopped server's file keeps a command running until the directory is back.
    let cluster = start_cluster();
    let source = tempfile::tempdir().unwrap();
    let import_line = format!("cp -aT --delete {} varve:/tree/0", source.path().display());
    let mut wrong_results = Vec::new();
    for line in [
        "find --delete varve:/tree/0",
        "find --delete varve:/tree",
        "rm -rf varve:/tree",
        &import_line,
    ] {
        let blocked_name = if line.ends_with("/0") { "0" } else { "other" };
        run_lines(
            &cluster,
            &[
                "mkdir --servers 0 /tree /tree/0 /tree/other",
                &format!("ln /remote/file varve:/tree/{blocked_name}"),
            ],
        );
        create_files(&cluster, 1, FILE_COUNT as usize);
        cluster.signal_server(REMOTE_SERVER, Signal::STOP).unwrap();
        let command = BackgroundCommand::spawn_line(&cluster, &format!("{line} --timeout 300"));
        run_with_client(&cluster, async |client| {
            let deadline = Instant::now() + Duration::from_secs(120);
            while client.stat("/tree/0").await.is_ok_and(|it| it.size >= FILE_COUNT) {
                assert!(Instant::now() < deadline, "{line} removes no file");
            }
            match client.rename("/tree/0", "/archive").await {
                // `rm` was faster.
                Err(Error::Errno(Errno::ENOENT)) => {}
                result => drop(result.and(client.rename("/archive", "/tree/0").await).unwrap()),
            }
        });
        cluster.signal_server(REMOTE_SERVER, Signal::CONT).unwrap();
        let exit_code = command.wait_for_output().exit_code;
        let file_count = run_line(&cluster, "ls /tree/0").stdout.lines().count();
        if exit_code != Some(1) && (exit_code, file_count) != (Some(0), 0) {
            wrong_results.push((line, exit_code, file_count));
        }
        run_lines(&cluster, &["rm -rf varve:/tree --timeout 300"]);
    }
    assert_eq!(wrong_results, []);
}

#[test]
fn find_applies_its_filters_only_to_the_files_that_it_removes_next() {
    const FILE_COUNT: usize = 6000;
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    create_files(&cluster, 1, FILE_COUNT);
    // Returns the count of files that still exist.
    let set_modify_times = |time| {
        run_with_client(&cluster, async |client| {
            let changes = AttributeChanges { modify_time: Some(time), ..Default::default() };
            let set_time = |index| client.set_attributes(format!("/tree/0/old-{index}"), changes);
            let results = join_all((0..FILE_COUNT).map(set_time)).await;
            let is_present =
                |result: &Result<_, _>| !matches!(result, Err(Error::Errno(Errno::ENOENT)));
            results.into_iter().filter(is_present).map(Result::unwrap).collect::<Vec<_>>().len()
        })
    };
    assert_eq!(set_modify_times(TimeChange::At(Timestamp(0))), FILE_COUNT);
    let mut find = BackgroundCommand::spawn_line(
        &cluster,
        "find varve:/tree --older-than 1d --ignore-ctime --delete --timeout 300",
    );
    let mut lines = BufReader::new(find.get_child().stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    find.send_signal(Signal::STOP);
    let modified_count = set_modify_times(TimeChange::Now);
    find.send_signal(Signal::CONT);
    let remaining_count = FILE_COUNT - 1 - lines.count();
    find.wait_for_output().expect_success();
    assert!(modified_count - remaining_count <= 1024, "{remaining_count} of {modified_count}");
}
