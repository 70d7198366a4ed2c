//! `varve cp -a` while its source changes, and after an interruption.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, require_root, wait_until};
use varve_net::ServerAddress;

use crate::import::run_script;
use crate::support::{BackgroundCommand, PROGRAM, run_line, run_lines};

/// A cluster whose root is mounted on `mount`, beside the local trees.
struct Setup {
    cluster: TestCluster,
    directory: PathBuf,
}

impl Setup {
    fn create_trees(script: &str) -> Option<Self> {
        (require_fuse() && require_root()).then(|| {
            let cluster = TestCluster::start(PROGRAM, 2, 1);
            let directory = cluster.get_scratch_path("local");
            cluster.mount_cluster(&directory.join("mount")).unwrap();
            run_script(&directory, script);
            Self { cluster, directory }
        })
    }

    fn start_command(&self, line: &str) -> BackgroundCommand {
        BackgroundCommand::spawn(
            self.cluster.create_command().args(line.split(' ')).current_dir(&self.directory),
        )
    }

    fn run_command(&self, line: &str) -> CommandOutput {
        self.start_command(line).wait_for_output()
    }

    /// Runs `script` while the command `line`, which has made `path`, waits for the data server.
    fn run_during_command(&self, line: &str, path: &str, script: &str) -> CommandOutput {
        let data_server = ServerAddress::from_data_index(0);
        self.cluster.signal_server(data_server, Signal::STOP).unwrap();
        let command = self.start_command(&format!("{line} --timeout 300"));
        wait_until("the import has made a file", || {
            !run_line(&self.cluster, &format!("find {path} --type f")).stdout.is_empty()
        });
        run_script(&self.directory, script);
        self.cluster.signal_server(data_server, Signal::CONT).unwrap();
        command.wait_for_output()
    }

    /// Runs `line`, which needs the data server, without it.
    fn interrupt_command(&self, line: &str) {
        self.cluster.kill_server(ServerAddress::from_data_index(0)).unwrap();
        self.run_command(&format!("{line} --timeout 3")).expect_failure(75, &[]);
        self.cluster.start_all().unwrap();
    }

    fn list_names(&self, path: &str) -> String {
        self.run_command(&format!("ls -A {path}")).expect_success().replace('\n', " ")
    }
}

#[test]
fn import_stays_in_its_source_when_a_directory_is_replaced() {
    let script = "mkdir -p tree/run private
        for index in $(seq 1000); do printf %17000s > tree/run/$index; echo > private/$index; done";
    let Some(setup) = Setup::create_trees(script) else { return };
    let output = setup.run_during_command(
        "cp -a tree varve:/copy",
        "/copy",
        "mv tree/run tree/old; ln -s ../private tree/run",
    );
    output.expect_failure(1, &["changed while it was read"]);
    assert_eq!(setup.run_command("find /copy --min-size 1 --max-size 1").expect_success(), "");
}

#[test]
fn import_replaces_no_file_in_a_directory_that_has_left_its_target() {
    let script = "mkdir -p tree/run/output mount/copy/run/output
        printf %99999s > tree/run/output/result; ln -s archived mount/copy/run/output/result";
    let Some(setup) = Setup::create_trees(script) else { return };
    let output = setup.run_during_command(
        "cp -aT tree varve:/copy",
        "/copy",
        "mv mount/copy/run mount/archive",
    );
    output.expect_failure(1, &["has been moved"]);
    assert_eq!(setup.list_names("/archive/output"), "result ");
    assert_eq!(run_script(&setup.directory, "readlink mount/archive/output/result"), "archived\n");
}

#[test]
fn import_does_not_link_a_name_to_the_copy_of_other_contents() {
    let script =
        "mkdir early middle late; touch early/a; ln early/a late/b; printf %99999s > middle/c";
    let Some(setup) = Setup::create_trees(script) else { return };
    let output = setup.run_during_command(
        "cp -a early middle late varve:/",
        "/middle",
        "echo newer > late/b",
    );
    output.expect_failure(1, &["late/b", "changed"]);
    assert_eq!(setup.run_command("cat /late/b").expect_success(), "newer\n");
}

#[test]
fn marker_never_turns_an_existing_directory_into_the_copy() {
    let script = "mkdir -p ocean mount/projects/kept; printf %99999s > ocean/file";
    let Some(setup) = Setup::create_trees(script) else { return };
    for line in ["cp -a ocean/. varve:/projects", "cp -aT ocean varve:/projects"] {
        setup.interrupt_command(line);
        setup.run_command("cp -a --delete ocean varve:/projects").expect_success();
        run_lines(&setup.cluster, &["rm -r varve:/projects/ocean", "stat /projects/kept"]);
    }
    run_script(
        &setup.directory,
        r#"setfattr -n user.varve.import_source -v "$PWD/ocean" mount/projects"#,
    );
    setup.run_command("cp -a --delete ocean varve:/projects").expect_success();
    run_lines(&setup.cluster, &["stat /projects/ocean/file /projects/kept"]);
}

#[test]
fn import_that_failed_on_its_top_directory_is_resumed() {
    let Some(setup) =
        Setup::create_trees("mkdir ocean; touch ocean/file; touch -d 2300-01-01 ocean")
    else {
        return;
    };
    setup.run_command("cp -a ocean varve:/copy").expect_failure(1, &["modification time"]);
    run_script(&setup.directory, "touch ocean/new");
    setup.run_command("cp -a --delete ocean varve:/copy").expect_failure(1, &["add -T"]);
    setup.run_command("cp -a ocean varve:/copy").expect_success();
    assert_eq!(setup.list_names("/copy"), "file new ");
    setup.run_command("cp -a ocean varve:/copy").expect_success();
    assert_eq!(setup.list_names("/copy"), "file new ocean ");
}

#[test]
fn resumed_import_replaces_its_temporary_files() {
    let script = "for index in $(seq 300); do mkdir -p tree/$index; touch tree/$index/file; done";
    let Some(setup) = Setup::create_trees(script) else { return };
    setup.run_command("cp -aT tree varve:/copy").expect_success();
    run_script(&setup.directory, "for file in tree/*/file; do printf %17000s > $file; done");
    setup.interrupt_command("cp -aT tree varve:/copy");
    setup.run_command("cp -aT tree varve:/copy").expect_success();
    run_script(&setup.directory, "diff -r tree mount/copy");
}

#[test]
fn import_refuses_a_source_that_contains_a_mount_of_its_target() {
    let Some(setup) = Setup::create_trees("true") else { return };
    let name = "c".repeat(250);
    setup.run_command(&format!("cp -a . varve:/{name}")).expect_failure(1, &["into itself"]);
    assert_eq!(setup.list_names("/"), "");
}

#[test]
fn quick_import_compares_a_source_that_changed_after_its_copy() {
    let Some(setup) = Setup::create_trees("echo old > file; touch -d @1000 file") else { return };
    setup.run_command("cp -a file varve:/").expect_success();
    // The kernel's clock for file times advances in ticks.
    run_script(&setup.directory, "sleep 0.2; echo new > file; touch -d @1000 file");
    setup.run_command("cp -a --quick file varve:/").expect_success();
    assert_eq!(setup.run_command("cat /file").expect_success(), "new\n");
}

#[test]
fn import_keeps_within_a_low_open_file_limit() {
    let script = "mkdir tree; for index in $(seq 400); do printf a > tree/$index
        printf b | dd of=tree/$index bs=1M seek=1 conv=notrunc status=none; done";
    let Some(setup) = Setup::create_trees(script) else { return };
    let mut command = Command::new("prlimit");
    command
        .args(["--nofile=128", PROGRAM, "cp", "-a", "tree", "varve:/copy"])
        .current_dir(&setup.directory);
    CommandOutput::capture(command.env("VARVE_CONFIG", setup.cluster.get_config_path()))
        .expect_success();
    assert_eq!(fs::read_dir(setup.directory.join("mount/copy")).unwrap().count(), 400);
}

#[test]
fn mount_lists_only_imported_attributes_that_it_returns() {
    let script = "touch file; setfattr -n user.kept -v 1 file
        setfattr -n security.capability -v 0x0000000200200000000000000000000000000000 file";
    let Some(setup) = Setup::create_trees(script) else { return };
    setup.run_command("cp -a file varve:/").expect_success();
    assert_eq!(
        run_script(&setup.directory, "getfattr -m - mount/file"),
        "# file: mount/file\nuser.kept\n\n"
    );
}

#[test]
fn user_removes_their_own_copy_of_a_read_only_directory() {
    let script = format!(
        "install {PROGRAM} varve; mkdir -p tree/a/b; touch tree/a/b/file; chmod 555 tree/a tree/a/b
        chown -R 12:12 tree; chmod 755 .. ../cluster; chmod 644 ../cluster/client.pem"
    );
    let Some(setup) = Setup::create_trees(&script) else { return };
    let import = format!(
        "setpriv --reuid=12 --regid=12 --clear-groups ./varve cp -aT --delete tree varve:/copy --config {:?}",
        setup.cluster.get_config_path()
    );
    run_script(&setup.directory, &format!("{import}; rm -r tree/a; {import}"));
    assert_eq!(setup.list_names("/copy"), "");
}

#[test]
fn root_does_not_nest_a_copy_in_a_users_unfinished_one() {
    let script = format!(
        "install {PROGRAM} varve; mkdir tree; install -m 600 /dev/null tree/private
        chmod 755 .. ../cluster; chmod 644 ../cluster/client.pem"
    );
    let Some(setup) = Setup::create_trees(&script) else { return };
    let config_path = setup.cluster.get_config_path();
    run_script(
        &setup.directory,
        &format!(
            "! setpriv --reuid=12 --regid=12 --clear-groups ./varve cp -a tree varve:/copy --config {config_path:?}"
        ),
    );
    setup.run_command("cp -a tree varve:/copy").expect_failure(1, &["add -T"]);
    setup.run_command("cp -aT tree varve:/copy").expect_success();
    assert_eq!(setup.list_names("/copy"), "private ");
    assert_eq!(run_script(&setup.directory, "getfattr -m - mount/copy"), "");
}

#[test]
fn import_never_installs_another_runs_temporary_file() {
    let Some(setup) = Setup::create_trees("mkdir tree; echo old > tree/file") else { return };
    setup.run_command("cp -aT tree varve:/copy").expect_success();
    run_script(&setup.directory, "printf %99999s > tree/file");
    let script = "touch mount/partial; mv mount/partial mount/copy/.varve-import-*";
    let output =
        setup.run_during_command("cp -aT tree varve:/copy", "/copy --name .varve-*", script);
    assert_eq!(setup.run_command("cat /copy/file").expect_success(), "old\n");
    output.expect_failure(1, &["tree/file"]);
}
