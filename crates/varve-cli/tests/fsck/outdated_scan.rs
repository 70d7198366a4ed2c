//! A repair whose scan precedes another repair, or a client's change.

use std::time::Duration;

use futures::executor::block_on;
use varve_fsck::{Cluster, Finding, repair_cluster};
use varve_namespace::{Inode, StoreKey};
use varve_proto::*;

use crate::fixture::*;

#[derive(Clone, Copy, PartialEq)]
enum Pause {
    AfterScan,
    AfterReport,
}

/// Repairs `fixture`, and runs `interfere` at `pause` of the first round. `check_state` runs after that
/// round. Returns the kinds of fault that the later rounds have repaired.
async fn repair_with_pause(
    fixture: &Fixture,
    pause: Pause,
    interfere: impl FnOnce(),
    check_state: impl Fn(),
) -> Vec<&'static str> {
    let (config, timeout) = (fixture.cluster.load_config().unwrap(), Duration::from_secs(120));
    let mut cluster = Cluster::connect_shards(&config, ShardSet::EMPTY, timeout).await.unwrap();
    let report = cluster.check_namespace(100, &mut |_| {}).await.unwrap();
    assert!(report.fault_count > 0);
    let (mut interfere, mut later_kinds) = (Some(interfere), Vec::new());
    interfere.take_if(|_| pause == Pause::AfterScan).into_iter().for_each(|run| run());
    let mut report_findings = |findings: &[Finding]| {
        match interfere.take() {
            Some(run) => run(),
            None => later_kinds.extend(findings.iter().map(|it| it.fault.get_kind())),
        }
        Ok(())
    };
    let client = create_client(&fixture.cluster);
    let report_progress = &mut |_| check_state();
    let repair =
        repair_cluster(&mut cluster, &client, report, 100, report_progress, &mut report_findings);
    assert_eq!(repair.await.unwrap().final_report.fault_count, 0);
    later_kinds
}

#[tokio::test(flavor = "multi_thread")]
async fn second_repair_does_not_lower_a_link_count_again() {
    for pause in [Pause::AfterScan, Pause::AfterReport] {
        let fixture = Fixture::start().await;
        fixture.change_stores(|stores| {
            let key = StoreKey::Inode(fixture.get_inode("/two/file"));
            stores.change_value(2, &key, |inode: &mut Inode| inode.link_count = 2);
        });
        let client = create_client(&fixture.cluster);
        let repair_and_link = || {
            assert_eq!(run_fsck(&fixture.cluster, &["--repair"])["clean"], true);
            block_on(client.link("/two/file", "/one/second")).unwrap();
        };
        let check_state = || assert_eq!(block_on(client.stat("/two/file")).unwrap().link_count, 2);
        assert_eq!(repair_with_pause(&fixture, pause, repair_and_link, check_state).await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn second_repair_does_not_adopt_an_orphan_that_was_moved_back() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| stores.set_entry(2, "/two", "file", None));
    let client = create_client(&fixture.cluster);
    let path = format!("/lost+found/#{}", fixture.get_inode("/two/file"));
    let repair_and_move = || {
        assert_eq!(run_fsck(&fixture.cluster, &["--repair"])["clean"], true);
        block_on(client.rename(&path, "/two/file")).unwrap();
    };
    let check_state = || assert_eq!(block_on(client.stat(&path)).unwrap_err(), Errno::ENOENT);
    let kinds = repair_with_pause(&fixture, Pause::AfterReport, repair_and_move, check_state).await;
    assert_eq!(kinds, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_of_a_stripe_does_not_undo_a_later_chmod() {
    let fixture = Fixture::start().await;
    let server = (fixture.get_inode("/all").get_owner_shard().to_index() + 1) % 3;
    fixture.change_stores(|stores| {
        stores.change_stripe(server, "/all", |stripe| stripe.permissions.mode = 0o700)
    });
    let client = create_client(&fixture.cluster);
    let change_mode = || _ = block_on(client.chmod("/all", 0o700)).unwrap();
    assert_eq!(repair_with_pause(&fixture, Pause::AfterReport, change_mode, || {}).await, [""; 0]);
}
