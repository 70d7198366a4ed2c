//! A rename's change time, and the attribute filter of a removal.

use std::time::Duration;

use varve_namespace::{Action, OpenFileLeases, PlanError};
use varve_proto::{
    AttributeFilter, Change, ClientId, Errno, FileHandle, FileKind, InodeId, LayoutProposal,
    LinkSource, NewFile, Node, Preconditions, RenameMode, ShardId, Timestamp,
};

use crate::shard::{Shard, create_name};

fn get_change_time(shard: &mut Shard, node: Node) -> Timestamp {
    match node {
        Node::File(file) => shard.namespace.get_inode(file).unwrap().times.change,
        Node::Directory(directory) => shard.namespace.get_stripe(&directory).unwrap().times.change,
    }
}

fn rename_entry(shard: &mut Shard, source: &str, target: &str, mode: RenameMode) {
    let [source, target] = [source, target].map(|name| (shard.root, create_name(name)));
    shard.run_change(Change::create_rename(source, target, mode)).unwrap();
}

#[test]
fn rename_raises_the_change_time_of_each_inode_that_it_moves() {
    let mut shard = Shard::new();
    let nodes = [
        Node::File(shard.create_file(shard.root, "a")),
        Node::Directory(shard.create_directory(shard.root, "b", 0)),
    ];
    for (source, target, mode, expected) in [
        ("a", "c", RenameMode::Replace, [true, false]),
        ("b", "d", RenameMode::NoReplace, [false, true]),
        ("c", "d", RenameMode::Exchange, [true, true]),
        ("c", "c", RenameMode::Replace, [false, false]),
        ("d", "d", RenameMode::Exchange, [false, false]),
    ] {
        let old_times = nodes.map(|node| get_change_time(&mut shard, node));
        rename_entry(&mut shard, source, target, mode);
        let is_raised =
            [0, 1].map(|index| get_change_time(&mut shard, nodes[index]) > old_times[index]);
        assert_eq!(is_raised, expected, "{source} to {target}");
    }
}

#[test]
fn rename_with_a_slow_clock_raises_the_change_time() {
    let mut shard = Shard::new();
    let file = shard.create_file(shard.root, "file");
    let old_time = get_change_time(&mut shard, Node::File(file));
    let action = Action::RaiseChangeTime { inode: file.inode, is_directory: false };
    shard.namespace.apply_action(&action, shard.get_next_id(), Timestamp(0));
    assert!(get_change_time(&mut shard, Node::File(file)) > old_time);
}

#[test]
fn dangling_entry_can_be_renamed() {
    let mut shard = Shard::new();
    let file = shard.create_file(shard.root, "a");
    let action = Action::RemoveInode { id: file.inode };
    shard.namespace.apply_action(&action, shard.get_next_id(), Timestamp(0));
    rename_entry(&mut shard, "a", "b", RenameMode::Replace);
    assert_eq!(shard.find_entry(shard.root, &create_name("b")), Some(Node::File(file)));
}

fn remove_match(shard: &mut Shard, filter: AttributeFilter) -> Result<(), PlanError> {
    let preconditions = Preconditions { filter: Some(filter), ..Default::default() };
    shard.run_change(Change::create_removal(shard.root, create_name("a"), preconditions)).map(drop)
}

#[test]
fn removal_requires_its_filter() {
    let mut shard = Shard::new();
    let file = shard.create_file(shard.root, "a");
    let time = get_change_time(&mut shard, Node::File(file));
    let any = AttributeFilter::default();
    for filter in [
        AttributeFilter { uid: Some(1), ..any },
        AttributeFilter { gid: Some(1), ..any },
        AttributeFilter { min_size: Some(1), ..any },
        AttributeFilter { modified_after: Some(time), ..any },
        AttributeFilter { modified_before: Some(time), ..any },
        AttributeFilter { changed_before: Some(time), ..any },
    ] {
        assert_eq!(remove_match(&mut shard, filter), Err(Errno::ESTALE.into()), "{filter:?}");
    }
    let filter = AttributeFilter { changed_before: Some(time.add_nanoseconds(1)), ..any };
    assert_eq!(remove_match(&mut shard, filter), Ok(()));
}

#[test]
fn removal_is_refused_while_buffered_writes_may_end_the_match() {
    let mut shard = Shard::new();
    let term = Duration::from_secs(60);
    shard.namespace.holds = OpenFileLeases::new(term, term, Default::default());
    let file = NewFile::LeasedRegular { layout: LayoutProposal::default(), holder: ClientId(1) };
    let creation = Change::Create { parent: shard.root, name: create_name("a"), file, mode: 0o644 };
    shard.run_change(creation).unwrap();
    let any = AttributeFilter::default();
    for filter in [
        AttributeFilter { max_size: Some(0), ..any },
        AttributeFilter { modified_before: Some(Timestamp(i64::MAX)), ..any },
    ] {
        assert_eq!(remove_match(&mut shard, filter), Err(Errno::EBUSY.into()), "{filter:?}");
    }
    assert_eq!(remove_match(&mut shard, AttributeFilter { uid: Some(0), ..any }), Ok(()));
}

#[test]
fn link_locks_its_source_entry_while_another_shard_checks_the_filter() {
    let mut shard = Shard::new();
    let (directory, name) = (shard.root, create_name("a"));
    let inode = InodeId::new(shard.get_next_id(), ShardId(1));
    let new = Some(Node::File(FileHandle { inode, kind: FileKind::Regular }));
    let action = Action::SetEntry {
        directory,
        name: name.clone(),
        old: None,
        new,
        is_owner_required: false,
    };
    shard.find_entry(directory, &name);
    shard.namespace.apply_action(&action, shard.get_next_id(), Timestamp(0));
    let preconditions =
        Preconditions { filter: Some(AttributeFilter::default()), ..Default::default() };
    let plan = shard.plan_change(&Change::Link {
        source: LinkSource::Entry(directory, name),
        parent: directory,
        name: create_name("b"),
        replaces_file: false,
        preconditions: Some(preconditions.into()),
    });
    assert!(
        plan.steps.iter().any(|step| matches!(step.action, Action::SetEntry { .. })),
        "{plan:?}"
    );
}
