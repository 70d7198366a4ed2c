//! Backups of a namespace that a recovery has left inconsistent.

use std::fs;

use varve_cluster::testing::require_root;
use varve_cluster::{ClusterSpecification, Redundancy};

use crate::support::*;

#[test]
fn backup_has_changes_below_a_wrong_parent_and_under_an_uncounted_link() {
    if !require_root() {
        return;
    }
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 6,
        data_server_count: 2,
        replica_count: 3,
        ..Default::default()
    });
    let [local_path, backup_path] = ["file", "backup"].map(|name| cluster.get_scratch_path(name));
    let write_file = |path: &str, text: &str| {
        fs::write(&local_path, text).unwrap();
        cluster.run_successfully(["cp", local_path.to_str().unwrap(), &format!("varve:{path}")]);
    };
    let run_backup =
        || cluster.run_successfully(["backup", "varve:/home", backup_path.to_str().unwrap()]);
    cluster.run_successfully(["mkdir", "--servers", "3", "/home", "/home/index", "/scratch"]);
    cluster.run_successfully(["mkdir", "--servers", "0", "/home/run", "/scratch/output"]);
    write_file("/home/run/result", "first");
    run_backup();
    wait_until_healthy(&cluster);
    let [first, second, outdated] = get_first_targets(&cluster);
    cluster.kill_server(outdated).unwrap();
    cluster.run_successfully(["touch", "/home/run/marker"]);
    cluster.run_successfully(["ln", "/home/run/result", "/home/index/result"]);
    cluster.run_successfully(["mv", "/scratch/output", "/home/output"]);
    cluster.kill_servers(&[first.into(), second.into()]).unwrap();
    cluster.start_server(outdated).unwrap();
    cluster.run_successfully(["recover", "--accept-data-loss"]);
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all have rejoined", Redundancy::is_settled);
    let faults = cluster.run_command(["fsck"]).stdout;
    assert!(faults.contains("wrong_parent") && faults.contains("wrong_link_count"), "{faults}");

    run_backup();
    write_file("/home/run/result", "second");
    write_file("/home/output/new", "new");
    run_backup();
    let copies = ["run/result", "index/result", "output/new"]
        .map(|path| fs::read_to_string(backup_path.join("current").join(path)).unwrap_or_default());
    assert_eq!(copies, ["second", "second", "new"]);

    // Only a comparison of all names finds an entry that no snapshot has.
    let extra_path = backup_path.join("current/output/extra");
    let compares_all_names = || {
        fs::write(&extra_path, "").unwrap();
        run_backup();
        !extra_path.exists()
    };
    assert!(compares_all_names());
    // The backup's snapshot keeps its faults.
    assert!(cluster.run_command(["fsck", "--repair"]).stdout.contains("damaged_snapshot"));
    assert_eq!([compares_all_names(), compares_all_names()], [true, false]);
}
