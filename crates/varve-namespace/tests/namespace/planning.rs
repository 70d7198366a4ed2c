//! The steps, locks and errors of operations.

use varve_namespace::{
    Action, ApplyError, PlanError, PreconditionFailure, Repair, StoreKey, StripeCounts,
    get_inode_lock,
};
use varve_proto::{
    Change, Credentials, DirectoryHandle, Errno, FileHandle, FileKind, InodeId, LinkSource, Node,
    RenameMode, ShardId, Timestamp, TransactionId,
};
use varve_txn::LockMode;

use crate::shard::{SHARD, Shard, create_name};

const REMOTE_ID: TransactionId = TransactionId { coordinator: ShardId(2), sequence: 1 };

fn build_rename(
    source_parent: DirectoryHandle,
    name: &str,
    target_parent: DirectoryHandle,
) -> Change {
    Change::create_rename(
        (source_parent, create_name(name)),
        (target_parent, create_name(name)),
        RenameMode::Replace,
    )
}

#[test]
fn rename_assumes_an_absent_remote_target_until_a_participant_reports_one() {
    let mut shard = Shard::new();
    let target_parent = shard.create_directory(shard.root, "remote", 1);
    shard.create_file(shard.root, "file");
    let rename = build_rename(shard.root, "file", target_parent);
    let steps = shard.plan_change(&rename).steps;
    assert!(
        matches!(steps[..], [_, ref step, _] if matches!(step.action, Action::SetEntry { old: None, .. }))
    );

    let file = FileHandle { inode: InodeId::new(REMOTE_ID, ShardId(2)), kind: FileKind::Regular };
    let failure = PreconditionFailure::EntryDiffers {
        found: Some(Node::File(file)),
        is_owner_required: false,
    };
    assert_eq!(
        shard.hints.record_precondition_failure(&steps, 1, ShardId(1), SHARD, failure),
        None
    );
    let steps = shard.plan_change(&rename).steps;
    let shards: Vec<_> = steps.iter().map(|step| step.shards).collect();
    assert_eq!(shards, [0, 1, 2, 0].map(|index| ShardId(index).into()));
    assert_eq!(steps[2].action, Action::DropLink { file });
}

#[test]
fn directory_moves_below_a_newer_one_only_after_a_rank_update() {
    let mut shard = Shard::new();
    let [older, newer] = ["older", "newer"].map(|name| shard.create_directory(shard.root, name, 0));
    let result = shard.run_change(build_rename(shard.root, "older", newer));
    assert!(
        matches!(result, Err(PlanError::RankTooLow { moved, .. }) if moved == older.inode),
        "{result:?}"
    );
    shard.run_change(build_rename(shard.root, "newer", older)).unwrap();
    let link = shard.namespace.get_position(newer.inode).unwrap();
    assert_eq!(
        (link.parent, link.parent_rank_bound, link.move_count),
        (older.inode, older.initial_rank, 1)
    );
}

#[test]
fn only_the_owner_removes_an_entry_of_a_sticky_directory() {
    let mut shard = Shard::new();
    shard.caller = Credentials::new(1000, 1000, Vec::new());
    shard.create_file(shard.root, "file");
    for (uid, expected) in [(1001, Err(Errno::EPERM.into())), (1000, Ok(()))] {
        shard.caller.uid = uid;
        let unlink = Change::create_unlink(shard.root, create_name("file"));
        assert_eq!(shard.run_change(unlink).map(drop), expected);
    }
}

#[test]
fn link_count_admits_one_holder_less_than_its_value() {
    let mut shard = Shard::new();
    let parent = shard.root;
    let file = shard.create_file(parent, "file");
    for max_holder_count in 0..4 {
        let plan = shard.plan_change(&Change::create_unlink(parent, create_name("file")));
        let expected = (get_inode_lock(file.inode), LockMode::Escrow { max_holder_count });
        assert!(plan.locks.iter().any(|lock| lock == expected), "{plan:?}");
        shard
            .run_change(Change::create_link(
                LinkSource::File(file),
                parent,
                create_name(max_holder_count),
            ))
            .unwrap();
    }
}

#[test]
fn changes_of_a_link_count_give_the_same_inode_in_either_order() {
    let inodes = [[0, 1], [1, 0]].map(|order| {
        let mut shard = Shard::new();
        let file = shard.create_file(shard.root, "file");
        shard
            .run_change(Change::create_link(
                LinkSource::File(file),
                shard.root,
                create_name("link"),
            ))
            .unwrap();
        let updates = [(Action::AddLink { file }, 1 << 40), (Action::DropLink { file }, 1 << 41)];
        for (action, time) in order.map(|index| &updates[index]) {
            shard.namespace.apply_action(action, REMOTE_ID, Timestamp(*time));
        }
        shard.namespace.get_inode(file).unwrap().clone()
    });
    assert_eq!(inodes[0], inodes[1]);
    assert_eq!((inodes[0].link_count, inodes[0].times.change), (2, Timestamp(1 << 41)));
}

#[test]
fn update_of_a_removed_inode_is_inapplicable() {
    let mut shard = Shard::new();
    let file = shard.create_file(shard.root, "file");
    shard.run_change(Change::create_unlink(shard.root, create_name("file"))).unwrap();
    let expected = Err(ApplyError::MissingKey(StoreKey::Inode(file.inode)));
    assert_eq!(shard.namespace.check_applicable(&Action::DropLink { file }), expected);
}

#[test]
fn damaged_entry_count_fails_an_unlink_before_it_is_logged() {
    let mut shard = Shard::new();
    shard.create_file(shard.root, "file");
    let mut stripe = shard.namespace.get_stripe(&shard.root).unwrap().clone();
    stripe.entry_count = 0;
    let counts = StripeCounts { entry_count: 1, subdirectory_count: 0 };
    let correction =
        Repair::SetCounts { directory: InodeId::ROOT, version: stripe.version, counts };
    for (repair, expected) in
        [(Repair::CreateStripe(stripe), Err(Errno::EIO.into())), (correction, Ok(()))]
    {
        shard.namespace.apply_action(&Action::Repair(Box::new(repair)), REMOTE_ID, Timestamp(0));
        let unlink = Change::create_unlink(shard.root, create_name("file"));
        assert_eq!(shard.run_change(unlink).map(drop), expected);
    }
}
