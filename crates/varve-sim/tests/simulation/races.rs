//! Pairs of conflicting operations, started at every distance in events from each other.

use varve_client::{Client, DirectoryReader, Error};
use varve_proto::{Change, Errno, LinkSource, ShardId};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::support::*;

type Results = [Result<(), Error>; 2];

/// Runs both changes of `setup` concurrently, in both orders, and passes their results and the
/// final tree to `check`. Returns how often each of them was the only one to succeed.
fn check_race(
    setup: impl Fn(&mut Cluster) -> [Change; 2],
    check: impl Fn(&Results, &Tree),
) -> [usize; 2] {
    let mut win_counts = [0; 2];
    for first in [0, 1] {
        for event_count in 0.. {
            let mut cluster = Cluster::start_cluster(ClusterConfig::new(4, event_count as u64));
            let changes = setup(&mut cluster);
            let first_task = cluster.spawn_change(changes[first].clone());
            let is_sequential = cluster.run_events(event_count, || first_task.is_finished());
            let second_change = changes[1 - first].clone();
            let second_task = cluster
                .spawn_task(1, async move |client| client.change(second_change).await.map(drop));
            let mut results = [cluster.finish_task(&first_task), cluster.finish_task(&second_task)];
            results.rotate_left(first);
            check(&results, &cluster.read_tree());
            cluster.finish_scenario();
            if results[0].is_ok() != results[1].is_ok() {
                win_counts[usize::from(results[1].is_ok())] += 1;
            }
            if is_sequential {
                break;
            }
        }
    }
    win_counts
}

#[test]
fn rmdir_and_create_in_any_stripe_exclude_each_other() {
    for server_index in 1..4 {
        let setup = |cluster: &mut Cluster| {
            let parent = cluster.create_directory("/parent", &[0]);
            let directory = cluster.create_directory("/parent/striped", &[1, 2, 3]);
            let create = build_create(directory, find_name(directory, server_index, "file"));
            [Change::create_rmdir(parent, create_name("striped")), create]
        };
        let win_counts = check_race(setup, |results, tree| match results {
            [Ok(()), Err(Error::Errno(Errno::ENOENT))] => assert_eq!(tree.len(), 1),
            [Err(Error::Errno(Errno::ENOTEMPTY)), Ok(())] => assert_eq!(tree.len(), 3),
            _ => panic!("{results:?}"),
        });
        assert!(!win_counts.contains(&0));
    }
}

#[test]
fn link_does_not_revive_a_file_that_a_rename_has_replaced() {
    let setup = |cluster: &mut Cluster| {
        let [source, target, other] =
            [1, 2, 3].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
        cluster.create_file("/d1/new");
        let file = cluster.create_file("/d2/old");
        [
            build_rename((source, "new"), (target, "old")),
            Change::create_link(LinkSource::File(file), other, create_name("link")),
        ]
    };
    check_race(setup, |results, tree| match results {
        [Ok(()), Ok(())] => assert_eq!(tree["/d3/link"].1, 1),
        [Ok(()), Err(Error::Errno(Errno::ENOENT))] => assert!(!tree.contains_key("/d3/link")),
        _ => panic!("{results:?}"),
    });
}

#[test]
fn unlink_removes_the_inode_that_the_name_has_when_it_commits() {
    let setup = |cluster: &mut Cluster| {
        let [source, target, _] =
            [1, 2, 3].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
        cluster.create_file("/d1/new");
        let file = cluster.create_file("/d3/file");
        cluster
            .run_change(Change::create_link(LinkSource::File(file), target, create_name("name")))
            .unwrap();
        [
            build_rename((source, "new"), (target, "name")),
            Change::create_unlink(target, create_name("name")),
        ]
    };
    check_race(setup, |results, tree| {
        assert_eq!(*results, [Ok(()), Ok(())]);
        assert_eq!(tree["/d3/file"].1, 1);
    });
}

#[test]
fn opposing_renames_both_finish() {
    let setup = |cluster: &mut Cluster| {
        let [left, right] =
            [2, 3].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
        cluster.create_file("/d2/file");
        cluster.create_file("/d3/file");
        [
            build_rename((left, "file"), (right, "file")),
            build_rename((right, "file"), (left, "file")),
        ]
    };
    check_race(setup, |results, tree| assert_eq!((results, tree.len()), (&[Ok(()), Ok(())], 3)));
}

#[test]
fn two_renames_that_would_close_a_cycle_do_not_both_succeed() {
    let setup = |cluster: &mut Cluster| {
        let [left, right] =
            [0, 1].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
        cluster.create_directory("/d0/a", &[2]);
        cluster.create_directory("/d1/b", &[3]);
        let below_a = cluster.create_directory("/d0/a/child", &[1]);
        let below_b = cluster.create_directory("/d1/b/child", &[0]);
        [build_rename((left, "a"), (below_b, "a")), build_rename((right, "b"), (below_a, "b"))]
    };
    let win_counts = check_race(setup, |results, tree| {
        assert!(
            results.contains(&Ok(())) && results.contains(&Err(Errno::EINVAL.into())),
            "{results:?}"
        );
        assert_eq!(tree.len(), 6);
    });
    assert!(!win_counts.contains(&0));
}

#[test]
fn listing_with_pages_of_one_entry_shows_one_instant_while_entries_move() {
    const FILE_COUNT: usize = 150;
    let mut config = ClusterConfig::new(3, 1);
    config.settings.page_entry_count = 1;
    config.settings.checkpoint_log_bytes = 2000;
    let mut cluster = Cluster::start_cluster(config);
    let directory = cluster.create_directory("/directory", &[0, 1, 2]);
    let mut inodes: Vec<_> = (0..FILE_COUNT)
        .map(|index| cluster.create_file(&format!("/directory/a{index}")).inode)
        .collect();
    inodes.sort_unstable();
    let renames = cluster.spawn_task(0, async move |client| {
        for index in 0..FILE_COUNT {
            client
                .change(build_rename(
                    (directory, &format!("a{index}")),
                    (directory, &format!("b{index}")),
                ))
                .await
                .unwrap();
        }
    });
    let mut listing_count = 0;
    while !renames.is_finished() {
        let entries = cluster.run_task(1, async move |client| {
            client.read_directory_of(directory).await?.collect_entries().await
        });
        let mut listed: Vec<_> =
            entries.unwrap().iter().map(|entry| entry.node.get_inode()).collect();
        listed.sort_unstable();
        assert_eq!(listed, inodes);
        listing_count += 1;
    }
    assert!(listing_count > 2);
}

#[test]
fn thousands_of_links_to_one_file_survive_power_loss() {
    const LINK_COUNT: u32 = 3000;
    let mut cluster = start_cluster(3);
    cluster.create_directory("/files", &[2]);
    let parent = cluster.create_directory("/links", &[0, 1]);
    let file = cluster.create_file("/files/file");
    let tasks: Vec<_> = (0..10)
        .map(|task_index| {
            cluster.spawn_task(0, async move |client| {
                for index in 0..LINK_COUNT / 10 {
                    client
                        .link_at(file, parent, create_name(&format!("{task_index}-{index}")))
                        .await
                        .unwrap();
                }
            })
        })
        .collect();
    for id in [2, 0, 1].map(ShardId) {
        cluster.run_for(MILLISECOND * 500);
        cluster.apply_fault(Fault::CutPower(id.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(id.to_unreplicated_server()));
    }
    tasks.iter().for_each(|task| cluster.finish_task(task));
    assert_eq!(cluster.read_tree()["/files/file"].1, LINK_COUNT + 1);
    cluster.finish_scenario();
}

#[test]
fn cycle_that_forms_after_the_source_name_is_gone_is_not_reported() {
    let mut cluster = start_cluster(3);
    let [left, right] =
        [1, 0].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
    let older = cluster.create_directory("/d1/older", &[1]);
    let newer = cluster.create_directory("/d0/newer", &[2]);
    // The walk up from the new parent waits while two other renames finish.
    cluster.set_blocked(get_machine(1), get_machine(2), true);
    let rename = cluster.spawn_change(build_rename((left, "older"), (newer, "older")));
    cluster.run_for(MILLISECOND * 5);
    cluster.run_change(build_rename((left, "older"), (left, "renamed"))).unwrap();
    cluster.run_change(build_rename((right, "newer"), (older, "newer"))).unwrap();
    cluster.set_blocked(get_machine(1), get_machine(2), false);
    assert_eq!(cluster.finish_task(&rename), Err(Errno::ENOENT.into()));
}

#[test]
fn resumable_listings_share_a_snapshot_instead_of_evicting_each_other() {
    let mut config = ClusterConfig::new(2, 1);
    config.settings.listing_count = 2;
    config.settings.page_entry_count = 10;
    let mut cluster = Cluster::start_cluster(config);
    let directory = cluster.create_directory("/directory", &[1]);
    let mut expected_names: Vec<_> =
        (0..200).map(|index| create_name(&index.to_string())).collect();
    expected_names.sort();
    for name in &expected_names {
        cluster.run_change(build_create(directory, name.clone())).unwrap();
    }
    let tasks: Vec<_> = (0..12)
        .map(|reader_index| {
            cluster.spawn_task(0, async move |client| {
                let mut reader =
                    client.read_directory_of(directory).await.unwrap().into_resumable();
                let mut names = Vec::new();
                while let Some(entry) = reader.read_entry().await.unwrap() {
                    let path = format!("/directory/temporary-{reader_index}");
                    client.create(&path, 0o644).await.unwrap();
                    client.unlink(&path).await.unwrap();
                    names.push(entry.name);
                }
                names.retain(|name| !name.as_bytes().starts_with(b"temporary"));
                names
            })
        })
        .collect();
    for task in tasks {
        assert_eq!(cluster.finish_task(&task), expected_names);
    }
    cluster.finish_scenario();
}

#[test]
fn resumable_listing_never_continues_in_an_older_snapshot() {
    // Each seed orders the two versions' hashes anew.
    for (seed, is_evicted) in (0..32).map(|seed| (seed, seed % 2 == 0)) {
        let mut config = ClusterConfig::new(2, seed);
        config.settings.listing_count = 2;
        config.settings.page_entry_count = 10;
        let timeout = config.settings.listing_timeout;
        let mut cluster = Cluster::start_cluster(config);
        let [directory, other_directory] =
            ["/directory", "/other"].map(|path| cluster.create_directory(path, &[1]));
        let create_files = |cluster: &mut Cluster, directory, indexes: std::ops::Range<usize>| {
            for name in indexes.map(|index| create_name(&index.to_string())) {
                cluster.run_change(build_create(directory, name)).unwrap();
            }
        };
        let open_reader = |cluster: &mut Cluster, client_index, directory| {
            let open = async move |client: Client| client.read_directory_of(directory).await;
            let task = cluster.spawn_task(client_index, open);
            cluster.finish_task(&task).unwrap()
        };
        let read_first_page = |cluster: &mut Cluster, mut reader: DirectoryReader| {
            let task = cluster.spawn_task(1, async move |_| {
                reader.seek_to_hash(0);
                reader.read_entry().await.map(|_| reader)
            });
            cluster.finish_task(&task).unwrap()
        };
        create_files(&mut cluster, other_directory, 0..100);
        create_files(&mut cluster, directory, 0..100);
        let mut old_reader = open_reader(&mut cluster, 1, directory);
        create_files(&mut cluster, directory, 100..150);
        let reader = open_reader(&mut cluster, 0, directory).into_resumable();
        for _ in 0..3 {
            cluster.run_for(if is_evicted { MILLISECOND } else { timeout / 2 });
            old_reader = read_first_page(&mut cluster, old_reader);
        }
        let _evicting_reader = is_evicted.then(|| open_reader(&mut cluster, 1, other_directory));
        let task = cluster.spawn_task(0, async move |_| reader.collect_entries().await);
        assert_eq!(cluster.finish_task(&task).unwrap().len(), 150, "seed {seed}");
    }
}
