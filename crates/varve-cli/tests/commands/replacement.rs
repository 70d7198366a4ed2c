//! Commands that replace a name or a file's contents, or that could follow a link to another file.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse};
use varve_net::ServerAddress;
use varve_proto::LayoutRequest;

use crate::operands::start_mounted_cluster;
use crate::support::{PROGRAM, create_root_command, run_line, run_lines};
use crate::trees::run_with_client;

#[test]
fn forced_link_replaces_its_destination_atomically() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(
        &cluster,
        &["mkdir --servers 1 /a", "mkdir --servers 2 /b", "touch /a/f /b/g /latest"],
    );
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            run_with_client(&cluster, async |client| {
                while !is_done.load(Ordering::Relaxed) {
                    client.lstat("/latest").await.unwrap();
                    tokio::task::yield_now().await;
                }
            });
        });
        let lines = [
            "ln -f /a/f /latest",
            "ln -f /b/g /latest",
            "ln -sf a/f /latest",
            "ln -sf b/g /latest",
        ];
        let outputs =
            Vec::from_iter(lines.repeat(8).into_iter().map(|line| run_line(&cluster, line)));
        is_done.store(true, Ordering::Relaxed);
        outputs.into_iter().for_each(|output| drop(output.expect_success()));
    });
    assert_eq!(
        run_line(&cluster, "stat -c %h:%F /a/f /b/g /latest").expect_success(),
        "1:regular file\n1:regular file\n1:symbolic link\n"
    );
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn forced_link_keeps_its_destination_unless_it_makes_a_usable_link() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(
        &cluster,
        &["mkdir --servers 2 /remote", "touch /remote/f /kept", "ln -s kept /alias"],
    );
    run_line(&cluster, "ln -sf varve:/kept varve:/").expect_failure(1, &["no meaning"]);
    run_line(&cluster, "ln -sf alias /kept").expect_failure(1, &["same file"]);
    run_lines(&cluster, &["ln /remote/f /source"]);
    cluster.kill_server(varve_proto::MetadataServerId(2)).unwrap();
    run_line(&cluster, "ln -f /source /kept --timeout 2").expect_failure(75, &[]);
    assert_eq!(run_line(&cluster, "stat -c %F /kept").expect_success(), "regular file\n");
}

#[test]
fn repeated_rmdir_gives_its_saved_result_when_its_path_means_something_else() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let [directory, request] = ["directory", "request"].map(|name| cluster.get_scratch_path(name));
    let mkdir_line = format!("mkdir -p varve:{}", directory.display());
    let rmdir_line = format!("rmdir {} --request-file {}", directory.display(), request.display());
    run_lines(&cluster, &[&mkdir_line, &rmdir_line, &mkdir_line]);
    fs::create_dir(&directory).unwrap();
    run_lines(&cluster, &[&rmdir_line]);
}

#[test]
fn recursive_chown_changes_an_operand_link_and_not_its_target() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    run_lines(&cluster, &["mkdir /private", "touch /private/f", "ln -s private /link"]);
    CommandOutput::capture(&mut create_root_command(&cluster, "chown -R 4321 /link"))
        .expect_success();
    assert_eq!(run_line(&cluster, "find / --user 4321").expect_success(), "/link\n");
}

#[test]
fn copy_onto_itself_is_refused_while_a_job_appends() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let path = mount.join("output/keep");
    let mut file = fs::File::options().append(true).open(&path).unwrap();
    let line = format!("cp {} varve:/output/", path.display());
    std::thread::scope(|scope| {
        let copier = scope.spawn(|| {
            (0..10).for_each(|_| run_line(&cluster, &line).expect_failure(1, &["same file"]))
        });
        while !copier.is_finished() {
            file.write_all(b"step\n").unwrap();
        }
    });
    for options in ["", "-a "] {
        run_line(&cluster, &format!("cp {options}{PROGRAM} varve:/missing/"))
            .expect_failure(1, &["directory"]);
    }
    assert!(!mount.join("missing").exists());
}

#[test]
fn copy_fails_if_its_local_target_cannot_be_stored() {
    if !require_fuse() {
        return;
    }
    let [cluster, target_cluster] = [(); 2].map(|()| TestCluster::start(PROGRAM, 1, 1));
    let [input, mount] = ["input", "mount"].map(|name| target_cluster.get_scratch_path(name));
    fs::write(&input, [7; 200_000]).unwrap();
    fs::create_dir(&mount).unwrap();
    run_lines(&cluster, &[&format!("cp {} varve:/input", input.display())]);
    run_lines(&target_cluster, &[&format!("mount --timeout 6 {}", mount.display())]);
    // It gives the mount a space grant, so that later writes are only buffered.
    fs::copy(&input, mount.join("earlier")).unwrap();
    let data_server = ServerAddress::from_data_index(0);
    target_cluster.signal_server(data_server, rustix::process::Signal::STOP).unwrap();
    let output = run_line(&cluster, &format!("cp varve:/input {}/copy", mount.display()));
    target_cluster.signal_server(data_server, rustix::process::Signal::CONT).unwrap();
    output.expect_failure(1, &["copy", "Input/output error"]);
}

#[test]
fn write_after_touch_of_a_write_shared_file_sets_the_modification_time() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let other_mount = cluster.get_scratch_path("other");
    cluster.mount_cluster(&other_mount).unwrap();
    for index in 0..6 {
        let name = format!("shared-{index}");
        fs::write(mount.join(&name), [0; 100_000]).unwrap();
        let files = [&mount, &other_mount]
            .map(|it| fs::File::options().write(true).open(it.join(&name)).unwrap());
        files.iter().cycle().take(10).for_each(|file| file.write_all_at(b"x", 0).unwrap());
        let request_option =
            format!(" --request-file {}", cluster.get_scratch_path(&name).display());
        run_lines(&cluster, &[&format!("touch varve:/{name}{}", request_option.repeat(index % 2))]);
        std::thread::sleep(Duration::from_millis(300));
        let earliest_time = SystemTime::now() - Duration::from_millis(100);
        files[0].write_all_at(b"y", 0).unwrap();
        drop(files);
        let metadata = other_mount.join(&name).metadata().unwrap();
        assert!(metadata.modified().unwrap() > earliest_time, "{name}: {}", metadata.mtime());
    }
}

#[test]
fn missing_ancestors_are_created_with_requests_in_proportion_to_the_depth() {
    const DEPTH: usize = 100;
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    run_lines(&cluster, &["mkdir /a", "ln -s a /link", "ln -s missing /dangling"]);
    crate::support::block_on(async {
        let connector =
            varve_client::Connector::from_cluster_file(cluster.get_config_path()).unwrap();
        let client = connector
            .create_client(varve_client::ClientOptions { cache_capacity: 0, ..Default::default() });
        let path = format!("/link/b/..{}", "/d".repeat(DEPTH));
        let directory = client.mkdir_all(&path, 0o755, LayoutRequest::Default).await.unwrap();
        assert!(client.get_counters().sent_request_count < 20 * DEPTH as u64);
        assert_eq!(client.resolve_directory(&path).await, Ok(directory));
        let result = client.mkdir_all("/dangling/a/b", 0o755, LayoutRequest::Default).await;
        assert_eq!(result, Err(varve_proto::Errno::EEXIST.into()));
        client.close().await;
    });
}

#[test]
fn parents_of_a_directory_are_made_at_most_once_with_a_request_file() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let request = cluster.get_scratch_path("request");
    let line = format!("mkdir -p varve:/a/b/c --request-file {}", request.display());
    run_lines(&cluster, &[&line, "stat /a/b/c", "mv varve:/a varve:/archive"]);
    // The file of a run that ended before its last step.
    let mut contents: serde_json::Value =
        serde_json::from_slice(&fs::read(&request).unwrap()).unwrap();
    contents["steps"].as_object_mut().unwrap().remove("0.0").unwrap();
    fs::write(&request, contents.to_string()).unwrap();
    run_line(&cluster, &line).expect_failure(1, &["ENOENT"]);
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "archive\n");
}

#[test]
fn copy_beyond_a_quota_reports_only_that() {
    let cluster = TestCluster::start(PROGRAM, 1, 1);
    let source = cluster.get_scratch_path("source");
    fs::write(&source, vec![1; 40 << 20]).unwrap();
    let run_as_root = |line: &str| CommandOutput::capture(&mut create_root_command(&cluster, line));
    run_as_root("quota set --user 0 --bytes 10M").expect_success();
    let output = run_as_root(&format!("cp {} varve:/copy", source.display()));
    assert_eq!(output.stderr, "varve: varve:/copy: Disk quota exceeded (EDQUOT)\n");
}
