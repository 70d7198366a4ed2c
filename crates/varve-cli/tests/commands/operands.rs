//! Relative paths, and paths below a mount, mean what they mean to the shell.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, wait_until};
use varve_proto::MetadataServerId;

use crate::support::{BackgroundCommand, PROGRAM, run_line, run_lines, sort_lines};
use crate::trees::run_with_client;

const OUTSIDE_MESSAGE: &str = "is not in a mount of this cluster";

/// Returns a mounted cluster with `/output/keep` and `/project/output/result`.
pub(crate) fn start_mounted_cluster() -> Option<(TestCluster, PathBuf)> {
    require_fuse().then(|| {
        let cluster = TestCluster::start(PROGRAM, 2, 1);
        let mount = cluster.get_scratch_path("mount");
        cluster.mount_cluster(&mount).unwrap();
        run_lines(
            &cluster,
            &["mkdir -p /output /project/output", "touch /output/keep /project/output/result"],
        );
        (cluster, mount)
    })
}

pub(crate) fn run_in_directory(
    cluster: &TestCluster,
    directory: &Path,
    line: &str,
) -> CommandOutput {
    CommandOutput::capture(cluster.create_command().args(line.split(' ')).current_dir(directory))
}

#[track_caller]
pub(crate) fn assert_tree(cluster: &TestCluster, expected_paths: &str) {
    assert_eq!(sort_lines(&run_line(cluster, "find /").expect_success()).join(" "), expected_paths);
}

#[test]
fn relative_paths_start_at_the_working_directory() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let project = mount.join("project");
    let run_command = |line| run_in_directory(&cluster, &project, line).expect_success();
    assert_eq!(sort_lines(&run_command("find .")), [".", "./output", "./output/result"]);
    assert_eq!(run_command("ls"), "output\n");
    assert_eq!(run_command("du --inodes"), "3\t.\n");
    assert_eq!(run_command("ls ../output"), "keep\n");
    fs::write(project.join("output/result"), "42").unwrap();
    run_command("cp varve:output/result varve:copy");
    run_command("mkdir -p new/deep");
    run_command("mv copy new");
    run_command("ln new/copy .");
    assert_eq!(run_command("cat copy"), "42");
    assert_eq!(run_command("find . --delete").lines().count(), 3);
    run_command("rmdir -p new/deep");
    run_command("rm -r output");
    run_in_directory(&cluster, &project, "rm -r .").expect_failure(1, &["never removed"]);
    run_in_directory(&cluster, &project, "rm -r missing/../../output")
        .expect_failure(1, &["ENOENT"]);
    assert_tree(&cluster, "/ /output /output/keep /project");
}

#[test]
fn paths_below_a_mount_follow_links_as_the_kernel_does() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let scratch = mount.parent().unwrap();
    let run_command =
        |line: &str| run_line(&cluster, &line.replace('~', scratch.to_str().unwrap()));
    symlink(mount.join("project"), scratch.join("shortcut")).unwrap();
    symlink(mount.join("project/output"), mount.join("inside")).unwrap();
    symlink("/output", mount.join("outside")).unwrap();
    run_command("chmod 700 ~/mount/inside").expect_success();
    assert_eq!(mount.join("project/output").metadata().unwrap().mode() & 0o777, 0o700);
    assert_eq!(run_command("ls ~/mount/../shortcut/output").expect_success(), "result\n");
    for line in
        ["rm -rf ~/mount/outside/keep", "rm -rf ~/mount/../output", "chmod 0 ~/mount/outside"]
    {
        run_command(line).expect_failure(1, &[OUTSIDE_MESSAGE]);
    }
    run_command("rm -rf ~/mount").expect_failure(1, &["never removed"]);
    run_command("rm -rf ~/shortcut/output ~/mount/inside ~/mount/outside").expect_success();
    run_command("rmdir -p ~/mount/project").expect_success();
    assert_tree(&cluster, "/ /output /output/keep");
    run_command("stat varve:~/mount").expect_failure(1, &["ENOENT"]);
}

#[test]
fn path_in_a_snapshot_is_refused() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    for line in ["rm -f .snapshots/daily/output/keep", "cat .snapshots/daily/output/keep"] {
        run_in_directory(&cluster, &mount, line).expect_failure(1, &[OUTSIDE_MESSAGE]);
    }
}

#[test]
fn paths_outside_the_cluster_are_refused() {
    let Some((cluster, _)) = start_mounted_cluster() else { return };
    let (_other_cluster, other_mount) = start_mounted_cluster().unwrap();
    for directory in [Path::new("/"), &other_mount] {
        for line in ["rm -rf output", "find . --delete"] {
            run_in_directory(&cluster, directory, line).expect_failure(1, &[OUTSIDE_MESSAGE]);
        }
    }
    run_line(&cluster, &format!("rm -rf {}/output", other_mount.display()))
        .expect_failure(1, &[OUTSIDE_MESSAGE]);
    assert_tree(&cluster, "/ /output /output/keep /project /project/output /project/output/result");
}

#[test]
fn moved_working_directory_is_not_confused_with_its_successor() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let script = r#""$0" mv /project /old && "$0" mkdir -p /project/output && "$0" rm -rf output"#;
    let mut command = Command::new("sh");
    command.args(["-c", script, PROGRAM]).env("VARVE_CONFIG", cluster.get_config_path());
    CommandOutput::capture(command.current_dir(mount.join("project"))).expect_success();
    assert_eq!(run_line(&cluster, "ls /old").expect_success(), "");
    assert_eq!(run_line(&cluster, "ls /project").expect_success(), "output\n");
}

#[test]
fn removed_working_directory_is_not_taken_for_the_root() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let run_in_removed_directory = |directory: PathBuf, subcommand| {
        fs::create_dir(&directory).unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", r#"rmdir "$PWD" && exec "$0" "$1""#, PROGRAM, subcommand]);
        command.env("VARVE_CONFIG", cluster.get_config_path());
        CommandOutput::capture(command.current_dir(directory))
    };
    for subcommand in ["ls", "du"] {
        let output = run_in_removed_directory(mount.join("removed"), subcommand);
        output.expect_failure(1, &["the working directory has no path"]);
        assert_eq!(output.stdout, "");
    }
    let output = run_in_removed_directory(cluster.get_scratch_path("local"), "ls");
    assert_eq!(sort_lines(&output.expect_success()), ["output", "project"]);
}

/// Returns whether the process `pid` has a TCP connection to `port`.
fn has_connection(pid: u32, port: &str) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let targets: Vec<_> = descriptors.flat_map(|entry| fs::read_link(entry.path())).collect();
    let suffix = format!(":{:04X}", port.parse::<u16>().unwrap());
    fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        fields[2].ends_with(&suffix) && targets.contains(&format!("socket:[{}]", fields[9]).into())
    })
}

#[test]
fn working_directory_that_is_exchanged_during_a_command_stays_its_directory() {
    if !require_fuse() {
        return;
    }
    let (cluster, server) = (TestCluster::start(PROGRAM, 3, 1), MetadataServerId(2));
    let mount = cluster.get_scratch_path("mount");
    cluster.mount_cluster(&mount).unwrap();
    let address = cluster.load_config().unwrap().metadata_servers.remove(2).address;
    let lines = "rm ~/file,rm -r ~,mv ~/file moved,ln ~/file ~/link,mkdir -p ~/a/b,touch ~/new,\
                 chmod 0 ~/file,chmod -R 0 ~,find --delete ~,cp /dev/null varve:~/new,\
                 cp -aT --delete /dev/null varve:~/file";
    for (index, line) in lines.replace('~', "remote/inner").split(',').enumerate() {
        for directory in [format!("/current{index}"), format!("/next{index}")] {
            run_lines(
                &cluster,
                &[
                    &format!("mkdir --servers 0 {directory}"),
                    &format!("mkdir --servers 2 {directory}/remote {directory}/remote/inner"),
                    &format!("touch {directory}/remote/inner/file"),
                ],
            );
        }
        let describe_tree = |path: &str| {
            let line = format!("ls -l {path} {path}/remote/inner");
            run_line(&cluster, &line).expect_success().replace(path, "")
        };
        let expected = describe_tree(&format!("/next{index}"));
        let mut command = cluster.create_command();
        command.args(line.split(' ')).args(["--timeout", "300"]);
        cluster.signal_server(server, Signal::STOP).unwrap();
        let mut command =
            BackgroundCommand::spawn(command.current_dir(mount.join(format!("current{index}"))));
        wait_until("the command looks up a name below its working directory", || {
            has_connection(command.get_child().id(), address.rsplit(':').next().unwrap())
        });
        run_with_client(&cluster, async |client| {
            client.exchange(format!("/current{index}"), format!("/next{index}")).await.unwrap();
        });
        cluster.signal_server(server, Signal::CONT).unwrap();
        let output = command.wait_for_output();
        assert_eq!(describe_tree(&format!("/current{index}")), expected, "{line}: {output:?}");
    }
}

#[test]
fn changing_commands_refuse_a_bare_path_that_also_exists_locally() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let directory = cluster.get_scratch_path("both");
    fs::create_dir(&directory).unwrap();
    let run_command =
        |line: &str| run_line(&cluster, &line.replace('~', directory.to_str().unwrap()));
    for line in ["mkdir -p ~", "mkdir -p ~", "touch ~/result /other", "layout ~", "find ~"] {
        run_command(line).expect_success();
    }
    let lines = "rm -rf ~,rmdir ~,mv ~ /moved,mv /other ~,ln /other ~,chmod 0 ~,chmod -R 0 ~,\
                 touch ~,find ~ --delete,layout ~ --set-default-stripe-count 1";
    for line in lines.split(',') {
        run_command(line).expect_failure(1, &["both on this machine and in the cluster"]);
    }
    assert_eq!(run_command("ls ~").expect_success(), "result\n");
    run_command("rm -r varve:~").expect_success();
    run_command("stat ~").expect_failure(1, &["ENOENT"]);
    assert!(directory.exists());
}

#[test]
fn commands_change_nothing_below_a_read_only_mount() {
    let Some((cluster, _)) = start_mounted_cluster() else { return };
    let mount = cluster.get_scratch_path("read-only");
    fs::create_dir(&mount).unwrap();
    run_line(&cluster, &format!("mount --read-only {}", mount.display())).expect_success();
    let lines = "rm keep,rm -r ../project,mv keep /moved,mv /project .,mkdir new,touch keep,\
                 chmod -R 0 .,ln keep link,find . --delete,cp /dev/null varve:keep,cp -a /dev/null varve:new";
    for line in lines.split(',') {
        run_in_directory(&cluster, &mount.join("output"), line).expect_failure(1, &["EROFS"]);
    }
    for line in ["cat output/keep", "mkdir -p output", "cp varve:output/keep varve:/copy"] {
        run_in_directory(&cluster, &mount, line).expect_success();
    }
    assert_tree(
        &cluster,
        "/ /copy /output /output/keep /project /project/output /project/output/result",
    );
}
