//! `varve bench` on mounts of Varve.

use crate::fixture::MountedCluster;

#[test]
fn mount_counts_only_its_own_successful_cross_server_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    for (shard, path) in [("0", "varve:/source"), ("1", "varve:/target")] {
        mounts.cluster.run_successfully(["mkdir", "--servers", shard, path]);
    }
    let get_path = |name| mounts.first.join(name);
    std::fs::write(get_path("source/file"), "").unwrap();
    std::fs::hard_link(get_path("source/file"), get_path("target/link")).unwrap();
    std::fs::hard_link(get_path("source/file"), get_path("target/link")).unwrap_err();
    std::fs::rename(get_path("source/file"), get_path("target/file")).unwrap();
    let counts = [&mounts.first, &mounts.second].map(|mount| {
        let mut value = [0; 20];
        let length =
            rustix::fs::getxattr(mount, "user.varve.cross_server_count", &mut value).unwrap();
        value[..length].to_vec()
    });
    assert_eq!(counts, [b"2", b"0"]);
}
