//! `varve cp -a`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, require_root};
use varve_net::ServerAddress;

use crate::support::{PROGRAM, run_line};

const CREATE_TREE: &str = "
mkdir -p tree/run/empty tree/index && cd tree
for index in $(seq 300); do echo $index > run/$index; ln run/$index index/$index; done
head -c 3000000 /dev/urandom > large
echo middle | dd of=sparse bs=1M seek=40 status=none && truncate -s 90M sparse
ln -s run/1 link && mkfifo fifo && touch \"$(printf 'a\\nb\\377')\"
setfattr -n user.model -v ocean large
chown -h 1234:56 link large run && chmod 4751 large && chmod 555 index
touch -d 2001-02-03 run/7 run";

const DESCRIBE_TREE: &str = "
find . -printf '%p %y %m %U %G %T@ %l\\n' ! -type d -printf '%p %n %s\\n' | sort | cat -v
find . -type f -exec cksum {} + | sort | cat -v
find . -print0 | sort -z | xargs -0 getfattr -hd | cat -v";

pub(crate) fn run_script(directory: &Path, script: &str) -> String {
    let mut command = Command::new("sh");
    CommandOutput::capture(command.args(["-ec", script]).current_dir(directory)).expect_success()
}

#[test]
fn interrupted_import_resumes_and_equals_its_source() {
    if !(require_fuse() && require_root()) {
        return;
    }
    let cluster = TestCluster::start(PROGRAM, 3, 1);
    cluster.disable_inline_files();
    let [tree, mount] = ["tree", "mount"].map(|name| cluster.get_scratch_path(name));
    run_script(tree.parent().unwrap(), CREATE_TREE);
    let import_line = format!("cp -a {} varve:/copy", tree.display());

    cluster.kill_server(ServerAddress::from_data_index(0)).unwrap();
    run_line(&cluster, &format!("{import_line} --timeout 1")).expect_failure(75, &["cannot copy"]);
    cluster.start_all().unwrap();
    run_line(&cluster, &import_line).expect_success();
    cluster.mount_cluster(&mount).unwrap();
    let copy = mount.join("copy");
    assert_eq!(run_script(&copy, DESCRIBE_TREE), run_script(&tree, DESCRIBE_TREE));
    let objects = cluster.get_server_directory(ServerAddress::from_data_index(0)).join("objects");
    let used_mib: u32 = run_script(&objects, "du -sm | cut -f1").trim().parse().unwrap();
    assert!(used_mib < 20, "the holes were filled: {used_mib} MiB");

    let get_inode = || copy.join("large").metadata().unwrap().ino();
    let old_inode = get_inode();
    fs::write(tree.join("run/5"), "changed").unwrap();
    run_line(&cluster, &format!("{import_line} -T")).expect_success();
    assert_eq!(run_script(&copy, DESCRIBE_TREE), run_script(&tree, DESCRIBE_TREE));
    assert_eq!(get_inode(), old_inode);

    run_line(&cluster, &format!("cp -a {} varve:/copy/run", copy.display()))
        .expect_failure(1, &["into itself"]);
    run_line(&cluster, "cp -a varve:/copy varve:/other").expect_failure(2, &["local"]);
}

/// A mounted cluster, and a local tree whose copy is `/copy`.
struct Import {
    cluster: TestCluster,
    tree: PathBuf,
    copy: PathBuf,
}

impl Import {
    fn create_tree(script: &str) -> Option<Self> {
        (require_fuse() && require_root()).then(|| {
            let cluster = TestCluster::start(PROGRAM, 2, 1);
            let [tree, mount] = ["tree", "mount"].map(|name| cluster.get_scratch_path(name));
            fs::create_dir(&tree).unwrap();
            run_script(&tree, script);
            cluster.mount_cluster(&mount).unwrap();
            Self { cluster, tree, copy: mount.join("copy") }
        })
    }

    fn run_pass(&self, options: &str) -> CommandOutput {
        run_line(&self.cluster, &format!("cp {options} {} varve:/copy", self.tree.display()))
    }

    /// Runs a pass as the user 12.
    fn run_user_pass(&self) -> CommandOutput {
        run_line(&self.cluster, "chmod 777 /").expect_success();
        let program = self.cluster.get_scratch_path("varve");
        CommandOutput::capture(Command::new("install").arg(PROGRAM).arg(&program)).expect_success();
        let mut command = Command::new("setpriv");
        command.args(["--reuid=12", "--regid=12", "--clear-groups"]).arg(program);
        command.args(["cp", "-a"]).arg(&self.tree).arg("varve:/copy");
        CommandOutput::capture(command.env("VARVE_CONFIG", self.cluster.get_config_path()))
    }

    #[track_caller]
    fn assert_equal_trees(&self) {
        assert_eq!(run_script(&self.copy, DESCRIBE_TREE), run_script(&self.tree, DESCRIBE_TREE));
    }
}

#[test]
fn second_pass_follows_every_kind_of_change() {
    let create_files = "
        mkdir -p old/deep becomes_file closed && touch old/deep/file becomes_file/entry
        for name in mode owner bytes becomes_directory split joined_1 joined_2 tagged; do echo same > $name; done
        ln split split_2 && ln -s a link && mkfifo special && truncate -s 3M hole
        echo x | dd of=hole conv=notrunc bs=1M seek=1 status=none
        setfattr -n user.removed -v 1 tagged closed && setfattr -n user.changed -v 1 tagged
        find . -exec touch -hd 2001-02-03 {} +";
    let change_files = "
        chmod 600 mode && chown 77:88 owner && echo SAME > bytes && chmod 700 closed
        rm -r becomes_directory split_2 joined_2 link special hole becomes_file && mv old new
        mkdir becomes_directory && touch becomes_file special && truncate -s 3M hole
        cp split split_2 && ln joined_1 joined_2 && ln -s b link
        setfattr -x user.removed tagged closed && setfattr -n user.changed -v 2 tagged
        find . -exec touch -hd 2001-02-03 {} +";
    let Some(import) = Import::create_tree(create_files) else { return };
    import.run_pass("-a").expect_success();
    run_script(&import.tree, change_files);
    import.run_pass("-aT").expect_failure(1, &["becomes_file", "--delete"]);
    assert!(import.copy.join("old/deep/file").exists());
    import.run_pass("-aT --delete").expect_success();
    import.assert_equal_trees();

    run_script(&import.tree, "echo longer > bytes && chmod 640 mode");
    import.run_pass("-aT --quick").expect_success();
    import.assert_equal_trees();
    let line = format!("cp -aT --delete {}/new varve:/copy", import.copy.display());
    run_line(&import.cluster, &line).expect_failure(1, &["inside the target"]);
}

#[test]
fn second_pass_restores_files_that_a_data_server_has_lost() {
    let Some(import) = Import::create_tree("head -c 3M /dev/urandom > a; echo b > b") else {
        return;
    };
    import.cluster.disable_inline_files();
    import.run_pass("-a").expect_success();
    import.cluster.erase_disk(ServerAddress::from_data_index(0)).unwrap();
    import.cluster.start_all().unwrap();
    import.run_pass("-aT").expect_success();
    import.assert_equal_trees();
}

#[test]
fn access_control_lists_are_kept() {
    let script = "
        mkdir inherited && touch shared denied && chmod 640 shared && chmod 644 denied
        setfacl -m u:5:rw shared && setfacl -m g:5:- denied && setfacl -dm u:5:rwx inherited
        chmod 755 inherited && setfattr -n user.kept -v 1 shared
        chown 12:34 * && touch -d @1000 *";
    let Some(import) = Import::create_tree(script) else { return };
    for _ in 0..2 {
        import.run_pass("-aT").expect_success();
        import.assert_equal_trees();
        assert_eq!(run_script(&import.copy, "getfacl *"), run_script(&import.tree, "getfacl *"));
    }
}

#[test]
fn acl_of_a_group_that_is_not_kept_is_reported_and_widens_no_access() {
    let script = "touch file && chown -R 12:12 . && chgrp 99 file && chmod 644 file
        setfacl -m u:5:rw,g:5:- file && chmod 755 ..";
    let Some(import) = Import::create_tree(script) else { return };
    import.run_user_pass().expect_failure(1, &["file", "access control list"]);
    assert_eq!(run_script(&import.copy, "ls -l file | cut -c -11"), "-rw------- \n");
}

#[test]
fn user_who_cannot_keep_the_group_gives_no_other_group_access() {
    let script =
        "touch own foreign && chown -R 12:12 . && chgrp 99 foreign && chmod 2750 * && chmod 755 ..";
    let Some(import) = Import::create_tree(script) else { return };
    import.run_user_pass().expect_failure(0, &["1 copies have another owner or group"]);
    assert_eq!(run_script(&import.copy, "stat -c '%n %a %g' *"), "foreign 700 12\nown 2750 12\n");
}

/// The owner's quota stops each pass at the change of the owner.
#[test]
fn pass_that_stops_midway_opens_no_copy_to_its_group() {
    let script = "echo data > file && chmod 600 file && setfacl -m u:5:rw file && chown 12:34 file";
    let Some(import) = Import::create_tree(script) else { return };
    import.run_pass("-aT").expect_success();
    run_line(&import.cluster, "quota set --user 13 --bytes 1").expect_success();
    for change in ["setfacl -b file && chown 13 file", "setfacl -m u:6:rw file"] {
        run_script(&import.tree, change);
        import.run_pass("-aT").expect_failure(1, &["file", "EDQUOT"]);
        assert_eq!(run_script(&import.copy, "stat -c '%u %a' file"), "12 600\n");
    }
}

#[test]
fn copy_that_cannot_get_its_owner_gets_no_name() {
    let Some(import) = Import::create_tree("echo old > replaced && chown 12 replaced") else {
        return;
    };
    import.run_pass("-aT").expect_success();
    run_line(&import.cluster, "quota set --user 12 --bytes 100").expect_success();
    let script = "mkdir new && for name in replaced added new/added; do printf %200s > $name; done";
    run_script(&import.tree, &format!("{script}; chown 12 replaced added new/added"));
    import.run_pass("-aT").expect_failure(1, &["replaced", "EDQUOT"]);
    let files = run_script(&import.copy, "find . -type f -printf '%p %U %m %s\\n'");
    assert_eq!(files, "./replaced 12 644 4\n");
}

#[test]
fn deep_tree_is_copied() {
    let path = "d/".repeat(1500);
    let Some(import) = Import::create_tree(&format!("mkdir -p {path}; echo end > {path}file"))
    else {
        return;
    };
    import.run_pass("-a").expect_success();
    assert_eq!(
        run_line(&import.cluster, &format!("cat /copy/{path}file")).expect_success(),
        "end\n"
    );
    // Rust's removal of the temporary directory needs a descriptor for each level.
    run_script(&import.tree, "rm -r d");
}
