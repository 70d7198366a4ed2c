//! `varve recover`: silent members and rejected copies.

use varve_cluster::Signal;
use varve_cluster::testing::wait_until;

use crate::support::*;

#[test]
fn silent_member_needs_a_confirmation_and_its_rejected_copy_stays_usable() {
    let cluster = start_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/kept"]);
    wait_until_healthy(&cluster);
    let [lost, silent, outdated] = get_first_targets(&cluster);
    cluster.kill_server(outdated).unwrap();
    cluster.run_successfully(["touch", "/directory/rejected"]);
    cluster.signal_server(silent, Signal::STOP).unwrap();
    cluster.kill_server(lost).unwrap();
    cluster.start_server(outdated).unwrap();

    let option = format!("--confirm-stopped {silent}\n");
    cluster.run_command(["recover", "--accept-data-loss"]).expect_failure(1, &[&option]);
    cluster.run_successfully(
        ["recover", "--accept-data-loss"].into_iter().chain(option.split_whitespace()),
    );
    cluster.signal_server(silent, Signal::CONT).unwrap();
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "kept\n");

    let epoch = fetch_redundancy(&cluster).map.groups[0].recovery_epoch;
    let directory = cluster.get_server_directory(silent);
    let saved = directory.join(format!("rejected/shard-0-epoch-{epoch}"));
    wait_until("the rejected copy is saved", || saved.exists());
    let records = cluster.run_successfully(["log".as_ref(), "dump".as_ref(), saved.as_os_str()]);
    assert!(records.contains("rejected"), "{records}");
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all have rejoined", varve_cluster::Redundancy::is_settled);

    // A server can start on the saved directory, and then offers it for a recovery.
    let mut servers = get_first_targets(&cluster).to_vec();
    servers.extend((!servers.contains(&silent)).then_some(silent));
    let servers = Vec::from_iter(servers.into_iter().map(Into::into));
    cluster.kill_servers(&servers).unwrap();
    let moved = cluster.get_directory().join("saved");
    std::fs::rename(saved, &moved).unwrap();
    servers.iter().for_each(|&server| cluster.erase_disk(server).unwrap());
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(moved, directory).unwrap();
    cluster.start_servers(&servers).unwrap();
    let report = cluster.run_command(["recover"]).stdout;
    assert!(
        report.contains(&format!("server {silent}: not in sync, epoch {}", epoch.0 - 1)),
        "{report}"
    );
}
