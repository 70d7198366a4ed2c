//! Which cluster and which directory an operand means, among several mounts.

use std::path::Path;
use std::process::Command;

use varve_cluster::testing::{CommandOutput, TestCluster, require_root};

use crate::operands::{assert_tree, start_mounted_cluster};
use crate::support::{PROGRAM, run_line, run_lines};

const INITIAL_TREE: &str = "/ /output /output/keep /project /project/output /project/output/result";

/// Runs `script` in `directory`, in a mount namespace of its own. `$0` is the program.
pub(crate) fn run_in_namespace(
    cluster: &TestCluster,
    directory: &Path,
    script: &str,
) -> CommandOutput {
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", script, PROGRAM]).current_dir(directory);
    CommandOutput::capture(command.env("VARVE_CONFIG", cluster.get_config_path()))
}

#[test]
fn only_operands_and_the_working_directory_select_the_cluster() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let (other_cluster, other_mount) = start_mounted_cluster().unwrap();
    let run_command = |line: &str| {
        let (mut command, line) =
            (Command::new(PROGRAM), line.replace('~', other_mount.to_str().unwrap()));
        CommandOutput::capture(
            command.args(line.split(' ')).env_remove("VARVE_CONFIG").current_dir(&mount),
        )
    };
    run_command("rm -r varve:/project --request-file ~/request").expect_success();
    run_command("ln -s ~/output varve:/link").expect_success();
    run_command("rm ~/request").expect_success();
    run_command("chmod 700 ~/output").expect_success();
    let mut command = Command::new(PROGRAM);
    command.args(["project", "show"]).arg(&mount).env_remove("VARVE_CONFIG").current_dir("/");
    assert_eq!(CommandOutput::capture(&mut command).expect_success(), "0\n");
    run_command("rm -r varve:/output ~/absent").expect_failure(2, &["--config"]);
    assert_tree(&cluster, "/ /link /output /output/keep");
    assert_tree(&other_cluster, INITIAL_TREE);
}

#[test]
fn covered_mounts_and_directories_are_not_used() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    for (script, expected_message) in [
        (
            "mkdir -p a/b; mount --bind mount a/b; mount -t tmpfs none a; mkdir -p a/b/output; cd a/b",
            "not in a mount",
        ),
        ("mkdir -p c/output; cd c; mount --bind ../mount \"$PWD\"", "cannot be reached"),
    ] {
        run_in_namespace(&cluster, mount.parent().unwrap(), &format!("{script}; $0 rm -r output"))
            .expect_failure(1, &[expected_message]);
    }
    assert_tree(&cluster, INITIAL_TREE);
}

#[test]
fn tree_commands_stop_at_mount_points() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    for options in ["--bind -o ro project/output", "-t tmpfs none"] {
        for line in [
            "rm -r project",
            "find project --delete",
            "chmod -R 700 project",
            "cp -aT --delete output varve:project",
        ] {
            run_in_namespace(
                &cluster,
                &mount,
                &format!("mount {options} project/output; $0 {line}"),
            )
            .expect_failure(1, &["project/output", "mount"]);
            assert_tree(&cluster, INITIAL_TREE);
        }
    }
}

#[test]
fn root_of_a_bind_mount_is_neither_moved_nor_removed() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let script = "mkdir bind mount/bound; mount --bind mount/bound bind; mkdir bind/empty
        $0 rmdir -p bind/empty; $0 rm -r bind || $0 rmdir bind || $0 mv bind mount/moved || ls mount";
    assert_eq!(
        run_in_namespace(&cluster, mount.parent().unwrap(), script).stdout,
        "bound\noutput\nproject\n"
    );
}

#[test]
fn bind_mount_of_a_file_is_read() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let script =
        "echo data > mount/input; touch bound; mount --bind mount/input bound; $0 cat bound";
    assert_eq!(
        run_in_namespace(&cluster, mount.parent().unwrap(), script).expect_success(),
        "data\n"
    );
}

#[test]
fn file_that_another_mount_shows_is_neither_truncated_nor_replaced() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    for (script, expected_message) in [
        (
            "mkdir lower merged; mount -t overlay none -o lowerdir=mount:lower merged; $0 cp merged/output/keep varve:/output/",
            "same file",
        ),
        (
            "touch mount/keep; mount --bind -o ro mount/output/keep mount/output/keep; $0 mv mount/keep mount/output",
            "EBUSY",
        ),
    ] {
        run_in_namespace(&cluster, mount.parent().unwrap(), script)
            .expect_failure(1, &[expected_message]);
    }
}

#[test]
fn mount_whose_cluster_file_is_now_another_clusters_changes_neither() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let (other_cluster, _) = start_mounted_cluster().unwrap();
    let replacement =
        format!("mount --bind {:?} {:?}", other_cluster.get_directory(), cluster.get_directory());
    for (script, exit_code, expected_message) in [
        ("$0 rm -r output", 1, "not in a mount of this cluster"),
        ("unset VARVE_CONFIG; $0 rm -r output", 2, "now another cluster's"),
        ("unset VARVE_CONFIG; $0 rm -r varve:/output", 2, "now another cluster's"),
    ] {
        run_in_namespace(&cluster, &mount, &format!("{replacement}; {script}"))
            .expect_failure(exit_code, &[expected_message]);
    }
    assert_tree(&cluster, INITIAL_TREE);
    assert_tree(&other_cluster, INITIAL_TREE);
}

#[test]
fn import_never_deletes_a_source_that_the_mount_table_hides() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let hidden_file = format!(
        "mkdir copy; cp {0:?}/cluster.toml {0:?}/client.pem copy; export VARVE_CONFIG=$PWD/copy/cluster.toml
        mount -t tmpfs none {0:?}; cd mount/project/output",
        cluster.get_directory()
    );
    let overlay = "mkdir -p lower/project/output merged; mount -t overlay none -o lowerdir=lower:mount merged";
    for (script, expected_message) in [
        (&*hidden_file, "is inside the target"),
        ("top=$PWD; cd mount/project/output; umount --lazy $top/mount", "cannot tell whether"),
        (
            "top=$PWD; cd mount/project/output; mount -t tmpfs none $top/mount",
            "cannot tell whether",
        ),
        (&format!("{overlay}; cd merged/project/output"), "cannot tell whether"),
    ] {
        let script = format!("{script}; $0 cp -aT --delete . varve:/project");
        run_in_namespace(&cluster, mount.parent().unwrap(), &script)
            .expect_failure(1, &[expected_message]);
    }
    assert_tree(&cluster, INITIAL_TREE);
}

#[test]
fn mounts_below_a_moved_directory_protect_their_files() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    for (options, expected_message) in
        [("--bind -o ro output", "EROFS"), ("-t tmpfs none", "not in a mount")]
    {
        for (line, expected_message) in [
            ("rm output/result", expected_message),
            ("rm $top/moved/output/result", expected_message),
            ("rm -r $top/moved", "mount"),
        ] {
            let script = format!(
                "top=$PWD; cd project; mount {options} output
                $0 mv varve:/project varve:/moved; $0 {line}"
            );
            run_in_namespace(&cluster, &mount, &script).expect_failure(1, &[expected_message]);
            run_lines(&cluster, &["mv varve:/moved varve:/project"]);
            assert_tree(&cluster, INITIAL_TREE);
        }
    }
}

#[test]
fn tree_commands_stop_at_mounts_that_were_moved_below_their_operand() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let directory = mount.parent().unwrap();
    for (options, mount_point) in [
        ("--bind -o ro mount/project/output", "project/output"),
        ("-t tmpfs none", "project/output"),
        ("--bind -o ro mount/project", "project"),
        ("--bind /dev/null", "project/output/result"),
    ] {
        for line in [
            "rm -r mount/trash",
            "find mount/trash --delete",
            "chmod -R 700 mount/trash",
            "chown -R 5:5 mount/trash",
            "project set 7 mount/trash",
            "cp -aT --delete empty varve:mount/trash",
            "cp -aT source/trash varve:mount/trash",
            "cp -a source/trash/old varve:mount/trash",
        ] {
            let read_status = || run_line(&cluster, "stat --json /project/output/result").stdout;
            let expected_status = read_status();
            // The kernel knows neither the new name of the moved directory nor its new parent.
            let script = format!(
                "mkdir -p empty source/trash/old/moved/output; echo new > source/trash/old/moved/output/result
                mount {options} mount/{mount_point}; $0 mkdir -p varve:/trash/old
                $0 mv varve:/project varve:/trash/old/moved; $0 {line}"
            );
            run_in_namespace(&cluster, directory, &script).expect_failure(1, &["moved", "mount"]);
            run_lines(&cluster, &["mv /trash/old/moved /project", "rm -r /trash"]);
            assert_eq!(read_status(), expected_status, "{line} beside {options}");
        }
    }
}

#[test]
fn deep_tree_is_changed_beside_a_nested_mount() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let path = format!("/{}", "n".repeat(250)).repeat(7);
    let script = format!(
        "mount -t tmpfs none output; $0 mkdir -p varve:/first{path} varve:/second{path} varve:/project{path}
        $0 mv varve:/second varve:/first{path}; $0 mv varve:/first varve:/project{path}
        $0 chmod -R 700 project/; cd project; $0 chown -R 5 .; cd ..; $0 rm -r project"
    );
    run_in_namespace(&cluster, &mount, &script).expect_success();
    assert_tree(&cluster, "/ /output /output/keep");
}

#[test]
fn import_never_deletes_the_source_of_an_inner_mount() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    for script in [
        "mount -t overlay none -o lowerdir=mount/project/output:lower stage/inner",
        "$0 mv varve:/project/output varve:/old; mount --bind mount/old stage/inner
        $0 mv varve:/old varve:/project/output",
    ] {
        let script = format!(
            "mkdir -p lower stage/inner; {script}; $0 cp -aT --delete stage varve:/project"
        );
        run_in_namespace(&cluster, mount.parent().unwrap(), &script)
            .expect_failure(1, &["overlaps the target"]);
        assert_tree(&cluster, INITIAL_TREE);
    }
}

#[test]
fn command_without_credentials_ignores_an_unrelated_paused_mount() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    // The paused mount follows the operand's in the mount table, and then precedes it.
    let script = format!(
        "mkdir paused later; $0 mount --foreground paused > paused.log 2>&1 & pid=$!
        trap 'kill -CONT $pid; kill $pid; wait' EXIT
        until grep -q mounted paused.log; do kill -0 $pid; sleep 0.05; done
        mount --bind /dev/null {:?}/client.pem
        kill -STOP $pid; until grep -q '^State:.T' /proc/$pid/status; do sleep 0.05; done
        timeout -s KILL 60 $0 rm $PWD/mount/output/keep
        mount --bind mount later; umount --lazy mount
        timeout -s KILL 60 $0 rmdir $PWD/later/output",
        cluster.get_directory()
    );
    run_in_namespace(&cluster, mount.parent().unwrap(), &script).expect_success();
    assert_tree(&cluster, "/ /project /project/output /project/output/result");
}

/// The assertion holds for every order of the moves and the removal.
#[test]
fn forced_removal_succeeds_only_if_its_directory_is_removed() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let script = "top=$PWD; cd mount/project/output
        until [ -e $top/stop ]; do
            $0 mv varve:/project varve:/moved; $0 mv varve:/moved varve:/project
        done &
        trap 'touch $top/stop; wait' EXIT
        for index in $(seq 150); do
            $0 mkdir tree-$index || continue
            if $0 rm -rf tree-$index && [ -e tree-$index ]; then echo tree-$index; fi
        done";
    assert_eq!(run_in_namespace(&cluster, mount.parent().unwrap(), script).expect_success(), "");
}
