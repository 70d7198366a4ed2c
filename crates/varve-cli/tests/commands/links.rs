//! Symbolic links and special names of files and attributes, which must not redirect a command.

use std::fs;
use std::os::unix::fs::symlink;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use varve_client::PathChange;
use varve_cluster::testing::{TestCluster, require_root, wait_until};
use varve_proto::{Change, Name, Preconditions};

use crate::import::run_script;
use crate::mount_table::run_in_namespace;
use crate::operands::{assert_tree, run_in_directory, start_mounted_cluster};
use crate::support::{PROGRAM, run_line, run_lines};
use crate::trees::run_with_client;

#[test]
fn forced_symbolic_link_never_replaces_the_file_that_its_source_names() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    symlink("../output/keep", mount.join("project/keep")).unwrap();
    symlink(mount.join("output/keep"), mount.join("keep")).unwrap();
    for source in ["output/keep", "~/project/keep", "~/keep"] {
        let line = format!("ln -sf {} output/", source.replace('~', mount.to_str().unwrap()));
        run_in_directory(&cluster, &mount, &line).expect_failure(1, &["same file"]);
    }
    assert!(!mount.join("output/keep").is_symlink());
}

#[test]
fn broken_link_in_a_mount_is_replaced() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    for command in ["ln -f", "mv"] {
        for target in ["link/name", "output/keep/name"] {
            fs::write(mount.join("source"), "source").unwrap();
            symlink(target, mount.join("link")).unwrap();
            run_in_directory(&cluster, &mount, &format!("{command} source link")).expect_success();
            assert_eq!(fs::read_to_string(mount.join("link")).unwrap(), "source");
            fs::remove_file(mount.join("link")).unwrap();
        }
        fs::write(mount.join("source"), "source").unwrap();
        for destination in ["output/keep/", "output/keep/name"] {
            run_in_directory(&cluster, &mount, &format!("{command} source {destination}"))
                .expect_failure(1, &["ENOTDIR"]);
        }
    }
}

#[test]
fn link_that_was_made_on_a_mount_never_replaces_its_target() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    symlink(mount.join("output/keep"), mount.join("absolute")).unwrap();
    symlink(mount.join("output"), mount.join("directory")).unwrap();
    symlink("/not/mounted/here/output/keep", mount.join("remote")).unwrap();
    symlink("/not/mounted/here/directory/keep", mount.join("remote-chain")).unwrap();
    symlink("/bind/mount/of/subdirectory/keep", mount.join("bound")).unwrap();
    run_lines(&cluster, &["ln -s absolute /chain", "ln -s directory/keep /inner"]);
    for name in ["absolute", "remote", "remote-chain", "bound", "chain", "inner"] {
        for line in ["mv varve:/", "ln -f varve:/", "ln -sf ../"] {
            run_line(&cluster, &format!("{line}{name} varve:/output/keep"))
                .expect_failure(1, &["same file"]);
        }
    }
    assert!(!mount.join("output/keep").is_symlink());
    // This target only has the end of the link's contents as its path.
    run_lines(&cluster, &["touch /keep", "mv /absolute /keep", "touch /output/result"]);
    symlink("/not/mounted/here/project/output/result", mount.join("other")).unwrap();
    run_lines(&cluster, &["mv /other /output/result"]);
}

#[test]
fn saved_link_whose_source_has_been_replaced_links_the_new_file_once() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let request_path = cluster.get_scratch_path("request");
    let line = format!("ln varve:/latest varve:/link --request-file {}", request_path.display());
    run_lines(&cluster, &["touch /latest", &line, "rm /link"]);
    // The file now has a request that was saved but not sent, as if the command had been killed.
    let mut contents: serde_json::Value =
        serde_json::from_slice(&fs::read(&request_path).unwrap()).unwrap();
    run_with_client(&cluster, async |client| {
        let link = client.resolve_change(PathChange::Link { source: b"/latest", target: b"/link" });
        let request = client.prepare_request(link.await.unwrap()).await.unwrap();
        contents["steps"]["0.0"]["request"] = serde_json::to_value(request).unwrap();
    });
    fs::write(&request_path, contents.to_string()).unwrap();
    run_lines(&cluster, &["touch /new", "mv /new /latest", &line, "rm /link", &line]);
    assert_tree(&cluster, "/ /latest");
}

#[test]
fn saved_forced_removal_fails_if_a_move_has_left_its_directory() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let request_path = cluster.get_scratch_path("request");
    let line = format!("rm -rf varve:/parent/tree --request-file {}", request_path.display());
    run_lines(&cluster, &["mkdir -p /parent/tree", &line, "mkdir /parent/tree"]);
    // As if the command had been killed after its walk, and the parent was away during the request.
    let mut contents: serde_json::Value =
        serde_json::from_slice(&fs::read(&request_path).unwrap()).unwrap();
    run_lines(&cluster, &["mv /parent /moved"]);
    run_with_client(&cluster, async |client| {
        let (parent, name) = client.resolve_parent(b"/moved/tree").await.unwrap();
        let node = client.lookup_at(parent, name.clone()).await.unwrap();
        let path = vec![(client.get_root(), Name::new("parent").unwrap())];
        let removal = Change::create_removal(parent, name, Preconditions::new(Some(node), path));
        let request = client.prepare_request(removal).await.unwrap();
        client.submit_request(&request).await.unwrap_err();
        contents["steps"]["0.0"]["request"] = serde_json::to_value(request).unwrap();
    });
    fs::write(&request_path, contents.to_string()).unwrap();
    run_lines(&cluster, &["mv /moved /parent"]);
    run_line(&cluster, &line).expect_failure(1, &["ESTALE"]);
    run_lines(&cluster, &["rmdir /parent/tree", &line]);
}

#[test]
fn explicit_mode_of_a_new_directory_overrides_a_default_acl() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    run_script(&mount, "setfacl -d -m g::rx,o::- project");
    run_lines(&cluster, &["mkdir -m 775 /project/new"]);
    assert_eq!(run_line(&cluster, "stat -c %a /project/new").expect_success(), "775\n");
}

#[test]
fn parents_are_not_made_behind_a_dangling_link() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    symlink("missing/tree", mount.join("link")).unwrap();
    let request_option =
        format!("--request-file {}", cluster.get_scratch_path("request").display());
    for arguments in ["link/new", "link/new/../other", &format!("link/new {request_option}")] {
        run_in_directory(&cluster, &mount, &format!("mkdir -p {arguments}"))
            .expect_failure(1, &["ENOENT"]);
    }
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "link\noutput\nproject\n");
}

#[test]
fn absolute_link_that_dangles_from_the_clusters_root_is_replaced_only_on_request() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    symlink(mount.join("project"), mount.join("absolute")).unwrap();
    run_lines(&cluster, &["ln -s absolute/output /indirect", "ln -s purged /relative"]);
    for line in ["mv /output/keep", "ln -f /output/keep", "ln -sf run", "cp -a /dev/null"] {
        for destination in ["varve:/absolute", "varve:/indirect"] {
            run_line(&cluster, &format!("{line} {destination}"))
                .expect_failure(1, &["absolute symbolic link"]);
        }
    }
    run_lines(
        &cluster,
        &[
            "ln -sf run varve:/relative",
            "ln -sfn run varve:/indirect",
            "mv -T /output/keep varve:/absolute",
        ],
    );
}

#[test]
fn import_keeps_a_copy_that_its_source_has_become_a_link_to() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let directory = mount.parent().unwrap();
    run_script(
        directory,
        "mkdir -p tree/run; for name in file remote other run/file; do echo data > tree/$name; done",
    );
    let run_import = || run_in_directory(&cluster, directory, "cp -aT --delete tree varve:/copy");
    run_import().expect_success();
    run_script(
        directory,
        "cd tree; rm -r *; ln -s ../mount/copy/file ../mount/copy/run .
        ln -s /not-mounted-here/copy/remote .; ln -s file other",
    );
    run_import().expect_failure(1, &["tree/file", "tree/run", "tree/remote", "its own copy"]);
    assert_eq!(
        run_line(&cluster, "cat /copy/file /copy/remote /copy/run/file").expect_success(),
        "data\n".repeat(3)
    );
}

#[test]
fn import_keeps_attributes_whose_names_only_start_like_those_of_layouts() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    let directory = mount.parent().unwrap();
    run_script(
        directory,
        "touch file; for name in trusted.link trusted.link_target user.varve.depth; do setfattr -n $name -v 1 file; done",
    );
    run_in_directory(&cluster, directory, "cp -a file varve:/").expect_success();
    assert_eq!(
        run_script(&mount, "getfattr -m - file"),
        "# file: file\ntrusted.link_target\nuser.varve.depth\n\n"
    );
}

#[test]
fn names_that_start_with_the_cluster_prefix_select_no_other_path() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let directory = mount.join("output");
    fs::create_dir(directory.join("varve:")).unwrap();
    fs::write(directory.join("varve:keep"), "").unwrap();
    for line in ["find varve: --delete", "find varve:/ --delete", "rm varve:keep"] {
        run_in_directory(&cluster, &directory, line).expect_failure(1, &["write './varve:"]);
    }
    run_in_directory(&cluster, &directory, "rm -r ./varve: ./varve:keep").expect_success();
    assert_tree(&cluster, "/ /output /output/keep /project /project/output /project/output/result");
}

#[test]
fn another_users_link_in_a_shared_directory_is_not_followed_if_the_kernel_would_refuse() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    run_script(
        &mount,
        "ln -s output/keep own; ln -s output/keep foreign; chown -h 1234 foreign; echo 1 > ../setting",
    );
    // Only this namespace sees the setting.
    let run_command = |line: &str| {
        let script = format!("mount --bind ../setting /proc/sys/fs/protected_symlinks; $0 {line}");
        run_in_namespace(&cluster, &mount, &script)
    };
    for line in ["chown 1234 foreign", "chmod 666 varve:/foreign", "cp /dev/null varve:/foreign"] {
        run_command(line).expect_failure(1, &["EACCES"]);
    }
    run_command("chmod 600 own varve:/own").expect_success();
    run_command("rm foreign").expect_success();
}

#[test]
fn another_users_link_that_appears_during_a_command_is_not_followed() {
    let Some((cluster, mount)) = start_mounted_cluster().filter(|_| require_root()) else { return };
    run_script(
        &mount,
        "echo secret > private; chmod 600 private; touch -d @0 private; echo 1 > ../setting
         ln -s private log; touch other; chown -h 1234 log other",
    );
    let script = r#"mount --bind ../setting /proc/sys/fs/protected_symlinks
        for round in $(seq 25); do for path in varve:/log log; do
            for command in "chmod 666" "chown 1234" touch "cp /dev/null"; do
                $0 $command $path && echo applied || echo refused
            done
        done; done"#;
    std::thread::scope(|scope| {
        let commands = scope.spawn(|| {
            let mut output = String::new();
            wait_until("commands have met both the link and the file", || {
                output += &run_in_namespace(&cluster, &mount, script).expect_success();
                output.contains("applied") && output.contains("refused")
            })
        });
        let (link, file) = (mount.join("log"), mount.join("other"));
        while !commands.is_finished() {
            renameat_with(CWD, &link, CWD, &file, RenameFlags::EXCHANGE).unwrap();
        }
        commands.join().unwrap()
    });
    assert_eq!(run_script(&mount, "stat -c '%a %u %s %Y' private"), "600 0 7 0\n");
}

#[test]
fn archiver_does_not_see_the_data_layout_of_a_directory() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    run_lines(&cluster, &["layout varve:/output --set-data-replicas 1 --set-data-stripe-count 1"]);
    let script =
        "getfattr -m - output; getfattr --only-values -n user.varve.data_replica_count output";
    assert_eq!(run_script(&mount, script), "1");
}

#[test]
fn imported_link_replaces_the_targets_name_and_not_the_file_behind_it() {
    let Some((cluster, mount)) = start_mounted_cluster() else { return };
    let (source, directory) = (cluster.get_scratch_path("latest"), mount.join("output"));
    symlink("keep", &source).unwrap();
    for options in ["-a", "-a", "-aT"] {
        run_in_directory(
            &cluster,
            &directory,
            &format!("cp {options} {} varve:latest", source.display()),
        )
        .expect_success();
    }
    assert!(directory.join("latest").is_symlink() && directory.join("keep").is_file());
}
