//! Hard links by path: requests, participants and errors.

use varve_client::Error;
use varve_proto::{Change, Credentials, Errno, LinkSource, MetadataServerId};
use varve_sim::{Cluster, Fault};

use crate::support::*;

/// `/single/moved` has its entry on server 2 and its inode on server 3.
fn create_tree() -> Cluster {
    let mut cluster = start_cluster(5);
    let single = cluster.create_directory("/single", &[2]);
    let target = cluster.create_directory("/target", &[3]);
    cluster.create_directory("/other", &[4]);
    cluster.create_directory("/striped", &[1, 2]);
    cluster.create_directory("/single/directory", &[2]);
    for path in ["/file", "/single/file", "/striped/file", "/target/file", "/target/moved"] {
        cluster.create_file(path);
    }
    cluster.run_change(build_rename((target, "moved"), (single, "moved"))).unwrap();
    cluster
}

/// Returns the counts of requests and of participants, with only the directories cached.
fn run_link(
    cluster: &mut Cluster,
    source: &'static str,
    target: &'static str,
) -> Result<(u64, u8), Error> {
    cluster.run_task(1, async move |client| {
        client.resolve_parent(source).await?;
        client.resolve_parent(target).await?;
        let initial_count = client.get_counters().sent_request_count;
        let changed = client.link(source, target).await?;
        Ok((client.get_counters().sent_request_count - initial_count, changed.participant_count))
    })
}

#[test]
fn link_takes_one_request_only_where_that_adds_no_participant() {
    for (source, target, expected_counts) in [
        ("/single/file", "/target/link", (1, 2)),
        ("/single/file", "/single/link", (1, 1)),
        ("/single/file", "/link", (1, 3)),
        ("/single/moved", "/target/link", (2, 1)),
        ("/single/moved", "/other/link", (2, 2)),
        ("/striped/file", "/target/link", (2, 2)),
        ("/file", "/target/link", (2, 2)),
    ] {
        let mut cluster = create_tree();
        assert_eq!(
            run_link(&mut cluster, source, target),
            Ok(expected_counts),
            "{source} {target}"
        );
        let tree = cluster.read_tree();
        assert_eq!((tree[source].1, tree[target].1), (2, 2), "{source} {target}");
        cluster.finish_scenario();
    }
}

#[test]
fn link_gives_the_errors_of_linux() {
    let mut cluster = create_tree();
    cluster.create_directory("/private", &[2]);
    cluster.run_task(0, async |client| client.chmod("/private", 0o700).await).unwrap();
    cluster.create_file("/single/writable");
    cluster.run_task(0, async |client| client.chmod("/single/writable", 0o666).await).unwrap();
    for (source, target, expected) in [
        ("/single/missing", "/target/file", Errno::ENOENT),
        ("/single/missing", "/file/link", Errno::ENOENT),
        ("/single/missing", "/target/.", Errno::ENOENT),
        ("/private/missing", "/missing/link", Errno::EACCES),
        ("/private/missing", "/target/file", Errno::EACCES),
        ("/single/file/", "/target/file", Errno::ENOTDIR),
        ("/single/file", "/file/link", Errno::ENOTDIR),
        ("/single/file", "/target/link/", Errno::ENOENT),
        ("/single/file", "/target/file", Errno::EEXIST),
        ("/single/file", "/single/file", Errno::EEXIST),
        ("/single/file", "/target/link", Errno::EPERM),
        ("/single/writable", "/target/link", Errno::EACCES),
        ("/single/moved", "/target/file", Errno::EEXIST),
        ("/single/directory", "/target/file", Errno::EEXIST),
        ("/single/directory", "/link", Errno::EPERM),
    ] {
        let result = cluster.run_task(0, async move |client| {
            client.with_credentials(Credentials::new(5, 5, Vec::new())).link(source, target).await
        });
        assert_eq!(result, Err(expected.into()), "{source} {target}");
    }
}

#[test]
fn link_from_the_root_needs_only_one_replica() {
    let mut cluster = create_tree();
    cluster.run_task(0, async |client| client.rename("/single/file", "/moved").await).unwrap();
    cluster.wait_until_settled();
    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));
    cluster.run_task(0, async |client| client.link("/moved", "/target/link").await).unwrap();
}

/// Serial commits would need two log flushes for each link.
#[test]
fn concurrent_changes_of_one_link_count_commit_in_batches() {
    const LINK_COUNT: u32 = 3000;
    let mut cluster = create_tree();
    let directory = cluster.create_directory("/links", &[0, 1, 2, 3]);
    let file = cluster.create_file("/other/file");
    let link_time = cluster.time_change(Change::create_link(
        LinkSource::File(file),
        directory,
        create_name("first"),
    ));
    for (is_removal, expected_link_count) in [(false, LINK_COUNT + 2), (true, 2)] {
        let start_time = cluster.get_time();
        let create_change = |index: u32| {
            let name = create_name(&index.to_string());
            if is_removal {
                Change::create_unlink(directory, name)
            } else {
                Change::create_link(LinkSource::File(file), directory, name)
            }
        };
        let tasks: Vec<_> =
            (0..LINK_COUNT).map(|index| cluster.spawn_change(create_change(index))).collect();
        for task in &tasks {
            cluster.finish_task(task).unwrap();
        }
        let duration = cluster.get_time() - start_time;
        assert!(duration < link_time * LINK_COUNT / 10, "{duration:?}, and {link_time:?} for one");
        let attributes = cluster.run_task(0, async |client| client.stat("/other/file").await);
        assert_eq!(attributes.unwrap().link_count, expected_link_count);
    }
    cluster.finish_scenario();
}

#[test]
fn undecided_link_locks_its_source_entry() {
    let mut cluster = start_cluster(3);
    let source = cluster.create_directory("/source", &[1]);
    let target = cluster.create_directory("/target", &[2]);
    cluster.create_file("/source/file");
    cluster.set_blocked(get_machine(1), get_machine(2), true);
    let link = cluster.spawn_change(build_entry_link((source, "file"), (target, "link")));
    cluster.run_for(MILLISECOND * 5);
    let rename = cluster.spawn_change(build_rename((source, "file"), (source, "renamed")));
    cluster.run_for(MILLISECOND * 50);
    assert!(!rename.is_finished(), "the rename has overtaken the link");
    cluster.set_blocked(get_machine(1), get_machine(2), false);
    assert_eq!([link, rename].map(|task| cluster.finish_task(&task)), [Ok(()), Ok(())]);
    assert_eq!(cluster.read_tree()["/source/renamed"].1, 2);
}
