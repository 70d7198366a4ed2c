//! Working directories and descriptors whose directory another mount moves or removes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, statat};
use varve_cluster::testing::wait_until;

use crate::fixture::MountedCluster;

#[test]
fn parent_of_a_moved_directory_is_its_new_parent() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        "mkdir -p 0/run-0/output 1 2; echo -n a > 0/x; echo -n bb > 1/x; echo -n ccc > 2/x",
    );
    let output_directory = File::open(mounts.first.join("0/run-0/output")).unwrap();
    let get_path = |round: i64| mounts.second.join(format!("{}/run-{}", round % 3, round / 2));
    for round in 1..30 {
        fs::rename(get_path(round - 1), get_path(round)).unwrap();
        let status = statat(&output_directory, "../../x", AtFlags::empty()).unwrap();
        assert_eq!(status.st_size, round % 3 + 1, "round {round}");
    }
}

#[test]
fn getcwd_follows_a_rename_on_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        r#"wait_for_path() { timeout 60 sh -c "until [ \$(/bin/pwd -P) = $FIRST/$1 ]; do sleep 0.01; done"; }
        mkdir -p old/output archive; cd old
        mv "$SECOND"/{old,new}; test ! -e file; [ "$(/bin/pwd -P)" = "$FIRST/new" ]
        cd output; mv "$SECOND"/{new,archive/run}; test ! -e "$FIRST/new"; wait_for_path archive/run/output"#,
    );
}

#[test]
fn processes_that_entered_before_and_after_a_move_have_the_same_parent() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir -p scratch/run archive; touch archive/marker");
    let directory = File::open(mounts.first.join("scratch/run")).unwrap();
    fs::rename(mounts.second.join("scratch/run"), mounts.second.join("archive/run")).unwrap();
    let mut script = mounts.create_script(
        r#"cd archive/run; test -e /dev/stdin/../marker; test -e ../marker
        [ "$(/bin/pwd -P)" = "$FIRST/archive/run" ]; [ "$(ls -A .. | xargs)" = "marker run" ]"#,
    );
    assert!(script.stdin(directory).status().unwrap().success());
}

#[test]
fn removed_directory_is_empty_and_has_no_link() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir removed; touch file");
    let directory = File::open(mounts.first.join("removed")).unwrap();
    let output = mounts.run_script(
        r#"cd removed; rmdir "$SECOND/removed"; ls; ls ..
        { touch new || ln ../file new || :; } 2>&1 | grep -c 'No such file'"#,
    );
    assert_eq!(output, "file\n2\n");
    assert_eq!(directory.metadata().unwrap().nlink(), 0);
}

#[test]
fn getcwd_follows_a_rename_without_any_other_call() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (path, other_path) = mounts.get_paths("old");
    fs::create_dir(&other_path).unwrap();
    let mut process =
        Command::new("/bin/cat").current_dir(path).stdin(Stdio::piped()).spawn().unwrap();
    fs::rename(other_path, mounts.second.join("new")).unwrap();
    wait_until("the working directory has its new path", || {
        fs::read_link(format!("/proc/{}/cwd", process.id())).unwrap() == mounts.first.join("new")
    });
    process.wait().unwrap();
}
