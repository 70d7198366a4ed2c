//! A purge removes an emptied directory only if nothing else has changed it within the age.

use super::*;

const DIRECTORY: &str = "/scratch/run";

/// Returns the result of the removal, with which the selection of a dry run must agree.
fn remove_directory(cluster: &mut Cluster, path: &'static str) -> Result<(), Error> {
    let since = compute_cutoff(cluster);
    let is_unchanged = cluster.run_task(PURGER, async move |client| {
        let Node::Directory(directory) = client.lstat(path).await.unwrap().node else {
            panic!("{path} is a directory")
        };
        client.is_directory_unchanged(directory, since).await.unwrap()
    });
    let result = remove_file(cluster, path);
    assert_eq!(is_unchanged, result.is_ok(), "{path}");
    result
}

#[test]
fn removals_of_a_purge_do_not_spare_their_directory() {
    let (mut cluster, file) = start_with_old_file();
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
    cluster.write_checkpoint(ShardId(OWNER_SERVER.0));
    restart_owner(&mut cluster);
    assert_eq!(remove_directory(&mut cluster, DIRECTORY), Ok(()));
    assert_eq!(remove_directory(&mut cluster, "/scratch"), Ok(()));
    cluster.finish_scenario();
}

#[test]
fn temporary_file_on_any_stripe_spares_the_directory_for_the_age() {
    for (shard_index, is_before_purge) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::start_cluster(create_config(1, 1, 1));
        cluster.create_directory("/scratch", &[0]);
        let directory = cluster.create_directory(DIRECTORY, &[0, 1]);
        let file = write_file(&mut cluster, PATH);
        cluster.run_for(2 * AGE);
        let path = format!("{DIRECTORY}/{}", find_name(directory, shard_index, "step"));
        for is_job_step in [is_before_purge, !is_before_purge] {
            if is_job_step {
                cluster.create_file(&path);
                let path = path.clone();
                cluster.run_task(READER, async move |client| client.unlink(path).await).unwrap();
            } else {
                assert_eq!(purge_file(&mut cluster, file), Ok(()));
            }
        }
        assert_eq!(remove_directory(&mut cluster, DIRECTORY), Err(Errno::ESTALE.into()));
        cluster.run_for(AGE + SECOND);
        assert_eq!(remove_directory(&mut cluster, DIRECTORY), Ok(()));
        cluster.finish_scenario();
    }
}

#[test]
fn previous_format_removes_the_file_and_keeps_its_directory() {
    let (mut cluster, file) =
        start_with_config(ClusterConfig { active_version: 5, ..create_config(1, 1, 1) });
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
    assert_eq!(remove_file(&mut cluster, DIRECTORY), Err(Errno::EISDIR.into()));
}
