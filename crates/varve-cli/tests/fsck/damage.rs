//! Each kind of damage is planted in real stores, found, and repaired.

use std::collections::BTreeMap;

use serde_json::Value;
use varve_namespace::{Inode, StoreKey, Stripe};
use varve_proto::*;

use crate::fixture::*;

struct Repaired {
    fixture: Fixture,
    report: Value,
    tree: BTreeMap<String, Node>,
}

impl Repaired {
    fn list_lost_names(&self) -> Vec<&str> {
        list_strings(&self.report["repair"]["lost_names"])
    }

    /// Returns the path in lost+found of what was at `old_path`.
    fn get_recovered_path(&self, old_path: &str) -> String {
        format!("/lost+found/#{}", self.fixture.get_inode(old_path))
    }

    #[track_caller]
    fn assert_tree_is_unchanged(&self) {
        assert_eq!(self.tree, self.fixture.tree);
    }
}

async fn repair_fixture(fixture: Fixture) -> Repaired {
    let report = run_fsck(&fixture.cluster, &["--repair"]);
    assert_eq!(report["clean"], true, "{report:#}");
    // The repairs are durable, and replay applies them.
    fixture.cluster.kill_servers(&fixture.cluster.list_servers().unwrap()).unwrap();
    fixture.cluster.start_all().unwrap();
    assert_eq!(list_faults(&run_fsck(&fixture.cluster, &[])), [""; 0]);
    let tree = read_tree(&create_client(&fixture.cluster)).await;
    Repaired { fixture, report, tree }
}

/// In `expected_faults`, `#PATH#` stands for `#` and the inode number of that path.
async fn plant_and_repair(plant: impl FnOnce(&Stores<'_>), expected_faults: &[&str]) -> Repaired {
    let fixture = Fixture::start().await;
    fixture.change_stores(plant);
    let expand_paths = |text: &&str| {
        let expand_part = |(index, part): (usize, &str)| match index % 2 {
            0 => part.to_string(),
            _ => format!("#{}", fixture.get_inode(part)),
        };
        text.split('#').enumerate().map(expand_part).collect::<String>()
    };
    let expected_faults: Vec<_> = expected_faults.iter().map(expand_paths).collect();
    assert_eq!(
        list_faults(&run_fsck(&fixture.cluster, &["--repair", "--dry-run"])),
        expected_faults
    );
    assert_eq!(list_faults(&run_fsck(&fixture.cluster, &[])), expected_faults);
    repair_fixture(fixture).await
}

#[tokio::test]
async fn undamaged_tree_is_clean_and_counted() {
    let fixture = Fixture::start().await;
    let report = run_fsck(&fixture.cluster, &["--repair"]);
    let counts = ["file_count", "directory_count", "entry_count"].map(|key| report[key].clone());
    assert_eq!(counts, [105, 8, 113]);
    assert_eq!(report["repair"]["update_count"], 0);
    let text = fixture.cluster.run_successfully(["fsck"]);
    assert!(text.starts_with("fsck: clean (105 files, 8 directories"), "{text}");
}

#[tokio::test]
async fn dangling_entry() {
    let plant = |stores: &Stores<'_>| {
        stores.delete_key(2, &StoreKey::Inode(stores.fixture.get_inode("/two/linked")))
    };
    let repaired = plant_and_repair(
        plant,
        &["dangling_entry /one/link", "dangling_entry /two/linked", "wrong_usage -"],
    )
    .await;
    assert_eq!(repaired.list_lost_names(), ["/one/link", "/two/linked"]);
    assert_eq!(repaired.tree.len(), repaired.fixture.tree.len() - 2);
}

#[tokio::test]
async fn orphan_file() {
    let plant = |stores: &Stores<'_>| stores.set_entry(2, "/two", "file", None);
    let repaired = plant_and_repair(plant, &["orphan #/two/file#"]).await;
    assert_eq!(
        repaired.tree[&repaired.get_recovered_path("/two/file")],
        repaired.fixture.tree["/two/file"]
    );
    let attributes = create_client(&repaired.fixture.cluster).stat("/lost+found").await.unwrap();
    assert_eq!(attributes.permissions, Permissions { mode: 0o700, uid: 0, gid: 0 });
}

#[tokio::test]
async fn orphan_directory() {
    let plant = |stores: &Stores<'_>| stores.set_entry(1, "/one", "a", None);
    let repaired = plant_and_repair(plant, &["orphan /one/#/one/a#"]).await;
    assert!(repaired.tree.contains_key(&(repaired.get_recovered_path("/one/a") + "/b/c/file")));
    assert_eq!(repaired.report["repair"]["recovered"][0]["former_parent"], "/one");
}

#[tokio::test]
async fn wrong_link_count() {
    for link_count in [1, 3] {
        let plant = |stores: &Stores<'_>| {
            let key = StoreKey::Inode(stores.fixture.get_inode("/two/linked"));
            stores.change_value(2, &key, |inode: &mut Inode| inode.link_count = link_count);
            stores.set_entry(1, "/one", "link", None);
            stores.set_entry(2, "/two", "z", Some("/two/linked"));
            stores.set_entry(2, "/two", "linked", None);
            stores.set_entry(2, "/two", "y", Some("/two/linked"));
        };
        let first_name = ["y", "z"].map(|name| Name::new(name).unwrap()).into_iter().min().unwrap();
        let repaired =
            plant_and_repair(plant, &[&format!("wrong_link_count /two/{first_name}")]).await;
        let attributes = create_client(&repaired.fixture.cluster).stat("/two/y").await.unwrap();
        assert_eq!(attributes.link_count, 2);
    }
}

#[tokio::test]
async fn wrong_usage() {
    let plant = |stores: &Stores<'_>| {
        let key = StoreKey::Inode(stores.fixture.get_inode("/two/file"));
        stores.change_value(2, &key, |inode: &mut Inode| {
            (inode.permissions.uid, inode.size) = (5, 9)
        });
    };
    let repaired = plant_and_repair(plant, &["wrong_usage -"]).await;
    let quotas = create_client(&repaired.fixture.cluster).list_quotas().await.unwrap();
    assert_eq!(quotas[&QuotaId::User(5)].usage, QuotaUsage { bytes: 9, inode_count: 1 });
    // The root takes the place of that file, and one file has two names.
    assert_eq!(quotas[&QuotaId::User(0)].usage.inode_count, repaired.tree.len() as i64 - 1);
}

#[tokio::test]
async fn stripes_with_different_projects() {
    let plant = |stores: &Stores<'_>| {
        let fields = varve_namespace::ReservedFields { project_id: 7, ..Default::default() };
        stores.change_stripe(2, "/all", |stripe| stripe.reserved = Some(fields.into()));
    };
    plant_and_repair(plant, &["stripes_differ /all"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn stripes_with_different_acls() {
    let plant = |stores: &Stores<'_>| {
        let tags = [AclTag::Owner, AclTag::OwningGroup, AclTag::Other];
        let default = Acl::new(&tags.map(|tag| AclEntry { tag, access: 0o7 })).ok();
        let acls = Acls { access: None, default };
        let fields = varve_namespace::ReservedFields { acls, ..Default::default() };
        let server = (stores.fixture.get_inode("/all").get_owner_shard().to_index() + 1) % 3;
        stores.change_stripe(server, "/all", |stripe| stripe.reserved = Some(fields.into()));
    };
    plant_and_repair(plant, &["stripes_differ /all"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn missing_stripe() {
    // One of the three is the owner shard, which also holds the position.
    for server in 0..3 {
        let plant = |stores: &Stores<'_>| {
            stores.delete_key(server, &StoreKey::Stripe(stores.fixture.get_inode("/all")))
        };
        // The owner shard has also lost an inode that its counters include.
        let is_owner_shard = Name::new("all").is_ok_and(|name| {
            DirectoryHandle::create_root(3).get_entry_shard(&name).to_index() == server
        });
        let faults = &["missing_stripe /all", "wrong_usage -"][..1 + usize::from(is_owner_shard)];
        let repaired = plant_and_repair(plant, faults).await;
        repaired.assert_tree_is_unchanged();
        assert_eq!(list_strings(&repaired.report["repair"]["incomplete_directories"]), ["/all"]);
    }
}

#[tokio::test]
async fn repaired_stripes_have_the_data_policy_of_their_directory() {
    let (fixture, policy) = (Fixture::start().await, DataPolicy { copy_count: 2, stripe_count: 3 });
    let directory = fixture.get_inode("/all");
    let [owner, outdated, missing] =
        [0, 1, 2].map(|it| (directory.get_owner_shard().to_index() + it) % 3);
    fixture.change_stores(|stores| {
        stores.change_stripe(owner, "/all", |stripe| stripe.xattrs = policy.to_xattrs());
        stores.delete_key(missing, &StoreKey::Stripe(directory));
    });
    let faults = list_faults(&run_fsck(&fixture.cluster, &[]));
    assert_eq!(faults, ["missing_stripe /all", "stripes_differ /all"]);
    repair_fixture(fixture).await.fixture.change_stores(|stores| {
        for server in [owner, outdated, missing] {
            stores.change_stripe(server, "/all", |it| assert_eq!(it.xattrs, policy.to_xattrs()));
        }
    });
}

#[tokio::test]
async fn stripes_with_different_modes() {
    let plant = |stores: &Stores<'_>| {
        let server = (stores.fixture.get_inode("/all").get_owner_shard().to_index() + 1) % 3;
        stores.change_stripe(server, "/all", |stripe| stripe.permissions.mode = 0o777);
    };
    plant_and_repair(plant, &["stripes_differ /all"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn differing_root_copies() {
    let plant = |stores: &Stores<'_>| {
        stores.set_entry(0, "/", "one", None);
        stores.set_entry(1, "/", "top", None);
        stores.change_stripe(1, "/", |stripe| stripe.permissions.uid = 7);
    };
    let expected_faults =
        ["root_copies_differ /one", "root_copies_differ /top", "stripes_differ /"];
    plant_and_repair(plant, &expected_faults).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn root_copies_with_one_name_for_two_inodes() {
    let plant = |stores: &Stores<'_>| {
        stores.set_entry(2, "/two", "file", None);
        stores.set_entry(1, "/", "top", Some("/two/file"));
    };
    let repaired = plant_and_repair(plant, &["root_copies_differ /top"; 2]).await;
    assert_eq!(repaired.tree["/top"], repaired.fixture.tree["/top"]);
    assert!(repaired.tree.contains_key(&repaired.get_recovered_path("/two/file")));
}

#[tokio::test]
async fn cycle() {
    // Entries and parents agree, so only the ranks show it.
    let plant = |stores: &Stores<'_>| {
        stores.set_entry(1, "/one", "a", None);
        stores.set_entry(1, "/one/a/b/c", "a", Some("/one/a"));
        let parent = stores.fixture.get_inode("/one/a/b/c");
        stores
            .change_stripe(2, "/one/a", |stripe| stripe.position.as_mut().unwrap().parent = parent);
    };
    let fixture = Fixture::start().await;
    fixture.change_stores(plant);
    let faults = list_faults(&run_fsck(&fixture.cluster, &[]));
    assert!(matches!(&faults[..], [fault] if fault.starts_with("cycle ")), "{faults:?}");
    let repaired = repair_fixture(fixture).await;
    assert!(list_inodes(&repaired.tree).is_superset(&list_inodes(&repaired.fixture.tree)));
}

#[tokio::test]
async fn wrong_ranks() {
    let plant = |stores: &Stores<'_>| {
        stores.change_stripe(1, "/one/a/b/c", |stripe| {
            stripe.position.as_mut().unwrap().parent_rank_bound = 5
        });
        stores.change_stripe(2, "/two", |stripe| {
            stripe.position.as_mut().unwrap().parent_rank_bound = i64::MAX
        });
    };
    plant_and_repair(plant, &["wrong_rank /one/a/b/c", "wrong_rank /two"])
        .await
        .assert_tree_is_unchanged();
}

#[tokio::test]
async fn wrong_parent() {
    let plant = |stores: &Stores<'_>| {
        stores.change_stripe(0, "/one/a/b", |stripe| {
            stripe.position.as_mut().unwrap().parent = InodeId::ROOT
        });
    };
    plant_and_repair(plant, &["wrong_parent /one/a/b"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn directory_with_two_entries() {
    let plant = |stores: &Stores<'_>| stores.set_entry(2, "/two", "alias", Some("/one/a"));
    plant_and_repair(plant, &["duplicate_entry /two/alias"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn second_entry_of_a_directory_in_one_copy_of_the_root() {
    let plant = |stores: &Stores<'_>| stores.set_entry(0, "/", "alias", Some("/one/a"));
    let expected_faults = ["duplicate_entry /alias", "root_copies_differ /alias"];
    plant_and_repair(plant, &expected_faults).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn lost_names_are_printed_before_the_json_report() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| stores.set_entry(2, "/two", "alias", Some("/one/a")));
    let output = fixture.cluster.run_command(["fsck", "--repair", "--json", "--timeout", "120"]);
    assert!(output.stderr.contains("lost name: /two/alias"), "{output:#?}");
}

#[tokio::test]
async fn wrong_stripe_counts() {
    let plant = |stores: &Stores<'_>| {
        stores.change_stripe(1, "/large", |stripe| stripe.entry_count += 1);
        stores.change_stripe(1, "/one", |stripe| stripe.subdirectory_count = 0);
    };
    let repaired =
        plant_and_repair(plant, &["wrong_stripe_counts /large", "wrong_stripe_counts /one"]).await;
    assert_eq!(create_client(&repaired.fixture.cluster).stat("/large").await.unwrap().size, 100);
}

#[tokio::test]
async fn entries_that_no_lookup_finds() {
    let plant = |stores: &Stores<'_>| {
        let (name, Node::Directory(all)) = (Name::new("x").unwrap(), stores.fixture.tree["/all"])
        else {
            unreachable!()
        };
        stores.set_entry(
            (all.get_entry_shard(&name).to_index() + 1) % 3,
            "/all",
            "x",
            Some("/top"),
        );
        let key = StoreKey::Entry(stores.fixture.get_inode("/two"), name);
        stores.put_value(2, &key, &stores.fixture.tree["/top"]);
    };
    plant_and_repair(plant, &["misplaced_entry /all/x", "stray_entry /two/x"])
        .await
        .assert_tree_is_unchanged();
}

#[tokio::test]
async fn queue_entry_of_a_live_file() {
    let plant = |stores: &Stores<'_>| {
        stores.put_value(
            2,
            &StoreKey::Queue(stores.fixture.get_inode("/two/file")),
            &QueueReason::Unlinked,
        );
    };
    plant_and_repair(plant, &["wrong_queue_entry -"]).await.assert_tree_is_unchanged();
}

#[tokio::test]
async fn undecodable_value_is_reported_and_blocks_repair() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| {
        stores.put_value(2, &StoreKey::Inode(fixture.get_inode("/two/file")), &255u8)
    });
    let expected_faults = ["dangling_entry /two/file", "invalid_key -", "wrong_usage -"];
    let expected_texts = ["server 2 is corrupt", "Replacing its disk discards all its shards"];
    fixture.cluster.run_command(["fsck", "--repair"]).expect_failure(1, &expected_texts);
    assert_eq!(list_faults(&run_fsck(&fixture.cluster, &[])), expected_faults);
}

#[tokio::test]
async fn inline_contents_beyond_the_size_are_reported() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| {
        let key = StoreKey::Inode(fixture.get_inode("/two/file"));
        stores.change_value(2, &key, |inode: &mut Inode| {
            let data = inode.extension.get_or_insert_default().data.get_or_insert_default();
            data.contents.bytes = "bytes".into();
        })
    });
    let expected_faults = ["dangling_entry /two/file", "invalid_key -", "wrong_usage -"];
    assert_eq!(list_faults(&run_fsck(&fixture.cluster, &[])), expected_faults);
}

#[tokio::test]
async fn repair_refuses_a_lost_and_found_of_another_user() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| stores.set_entry(2, "/two", "file", None));
    let user = create_client(&fixture.cluster).with_credentials(Credentials::new(5, 5, Vec::new()));
    user.mkdir("/lost+found", 0o700, LayoutRequest::Default).await.unwrap();
    fixture.cluster.run_command(["fsck", "--repair"]).expect_failure(1, &["only root can write"]);
    assert_eq!(user.stat("/lost+found").await.unwrap().size, 0);
}

#[tokio::test]
async fn repair_reports_no_recovery_without_a_lost_and_found() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| stores.set_entry(2, "/two", "file", None));
    let client = create_client(&fixture.cluster);
    let root = Node::Directory(client.get_root());
    client.set_immutable(root, true).await.unwrap();
    let output = fixture.cluster.run_command(["fsck", "--repair"]);
    output.expect_failure(1, &["cannot create /lost+found while / is immutable"]);
    assert!(!output.stdout.contains("recovered"), "{}", output.stdout);
    client.set_immutable(root, false).await.unwrap();
    let text = fixture.cluster.run_successfully(["fsck", "--repair"]);
    let line = format!("recovered: /lost+found/#{}\n", fixture.get_inode("/two/file"));
    assert!(text.contains(&line), "{text}");
}

#[tokio::test]
async fn faults_beyond_the_limit_are_counted_and_repaired_in_later_rounds() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| {
        let keys = stores.list_keys(2).into_iter().filter(|key| matches!(key, StoreKey::Inode(_)));
        keys.for_each(|key| stores.delete_key(2, &key));
    });
    let fault_count = list_faults(&run_fsck(&fixture.cluster, &[])).len();
    let report = run_fsck(&fixture.cluster, &["--max-faults", "7"]);
    assert_eq!((list_faults(&report).len(), &report["fault_count"]), (7, &fault_count.into()));
    let report = run_fsck(&fixture.cluster, &["--repair", "--max-faults", "7"]);
    // One fault is that of the usage counters.
    assert_eq!(list_strings(&report["repair"]["lost_names"]).len(), fault_count - 1);
}

#[tokio::test]
async fn random_damage_is_found_and_no_surviving_inode_is_lost() {
    for seed in 0..6 {
        let (fixture, mut random) = (Fixture::start().await, fastrand::Rng::with_seed(seed));
        let mut surviving_inodes = std::collections::BTreeSet::new();
        let directories: Vec<_> =
            fixture.tree.values().filter(|it| it.is_directory()).map(Node::get_inode).collect();
        fixture.change_stores(|stores| {
            for server in 0..3 {
                for key in stores.list_keys(server) {
                    match (&key, random.u32(..4)) {
                        (_, 0) => stores.delete_key(server, &key),
                        (StoreKey::Stripe(inode), 1) => {
                            stores.change_value(server, &key, |stripe: &mut Stripe| {
                                stripe.entry_count = random.u64(..3);
                                if let Some(position) = &mut stripe.position {
                                    position.parent = *random.choice(&directories).unwrap();
                                    position.rank = random.i64(..100).max(-100);
                                }
                                surviving_inodes.insert(*inode);
                            })
                        }
                        (StoreKey::Stripe(inode) | StoreKey::Inode(inode), _) => {
                            surviving_inodes.insert(*inode);
                        }
                        _ => {}
                    }
                }
            }
        });
        assert_eq!(run_fsck(&fixture.cluster, &[])["clean"], false);
        let repaired = repair_fixture(fixture).await;
        surviving_inodes.remove(&InodeId::ROOT);
        assert!(list_inodes(&repaired.tree).is_superset(&surviving_inodes), "seed {seed}");
    }
}
