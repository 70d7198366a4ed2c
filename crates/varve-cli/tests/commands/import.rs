//! `varve cp -a`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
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
getfattr -d . large";

fn run_script(directory: &Path, script: &str) -> String {
    let mut command = Command::new("sh");
    CommandOutput::capture(command.args(["-ec", script]).current_dir(directory)).expect_success()
}

#[test]
fn interrupted_import_resumes_and_equals_its_source() {
    if !(require_fuse() && require_root()) {
        return;
    }
    let cluster = TestCluster::start(PROGRAM, 3, 1);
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
