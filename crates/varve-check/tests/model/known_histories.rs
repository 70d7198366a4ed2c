//! Short histories with a known verdict. Most tests pair a bad history with a similar good one.

use varve_check::history::{ChangeRecord, History, Outcome, QueryRecord, Submission};
use varve_check::linearizability::{CheckError, CheckOptions, check_history};
use varve_check::model::InitialState;
use varve_proto::*;

const PERMISSIONS: Permissions = Permissions { mode: 0o755, uid: 0, gid: 0 };
const DONE: Outcome = Outcome::Replied(Ok(ChangeOutput::Done));

type Interval = (u64, u64);

fn get_root() -> DirectoryHandle {
    DirectoryHandle::create_root(2)
}

fn get_directory(number: u64) -> DirectoryHandle {
    DirectoryHandle {
        inode: InodeId(number << 14),
        shards: ShardSet::from_count(2),
        initial_rank: 0,
    }
}

fn to_name(name: &str) -> Name {
    Name::new(name).unwrap()
}

fn build_mkdir(name: &str) -> Change {
    let layout = LayoutRequest::StripeCount(2);
    Change::Mkdir { parent: get_root(), name: to_name(name), mode: 0o755, layout }
}

fn build_created(number: u64) -> Outcome {
    let node = Node::Directory(get_directory(number));
    Outcome::Replied(Ok(ChangeOutput::Created {
        node,
        permissions: PERMISSIONS,
        time: Timestamp(0),
    }))
}

fn build_rename(source_name: &str, target_parent: DirectoryHandle, target_name: &str) -> Change {
    let (source_name, target_name) = (to_name(source_name), to_name(target_name));
    Change::create_rename(
        (get_root(), source_name),
        (target_parent, target_name),
        RenameMode::Replace,
    )
}

#[derive(Clone)]
struct Builder(History);

impl Builder {
    fn new() -> Self {
        Self(History::new(InitialState {
            root: get_root(),
            root_permissions: PERMISSIONS,
            shard_count: 2,
        }))
    }

    fn add_change(mut self, interval: Interval, change: Change, outcome: Outcome) -> Self {
        let credentials = Credentials::default();
        self.0.changes.push(ChangeRecord { credentials, change, submissions: Vec::new() });
        self.add_resubmission(interval, outcome)
    }

    fn add_resubmission(mut self, (start_time, end_time): Interval, outcome: Outcome) -> Self {
        let submissions = &mut self.0.changes.last_mut().unwrap().submissions;
        submissions.push(Submission { start_time, end_time, outcome });
        self
    }

    fn add_query(
        mut self,
        (start_time, end_time): Interval,
        query: Query,
        result: Result<QueryOutput, Errno>,
    ) -> Self {
        let credentials = Credentials::default();
        self.0.queries.push(QueryRecord { credentials, query, start_time, end_time, result });
        self
    }

    fn add_lookup(self, interval: Interval, name: &str, number: Option<u64>) -> Self {
        let query = Query::Lookup {
            parent: get_root(),
            name: to_name(name),
            requests_lease: true,
            stats_file: false,
        };
        let node = number.map(|number| Node::Directory(get_directory(number)));
        let result = node.map(|node| QueryOutput::Entry { node, lease: None }).ok_or(Errno::ENOENT);
        self.add_query(interval, query, result)
    }

    fn add_listing(self, interval: Interval, entries: &[(&str, u64)]) -> Self {
        let create_entry = |(name, number): &(&str, u64)| DirectoryEntry {
            name: to_name(name),
            node: Node::Directory(get_directory(*number)),
        };
        let mut entries: Vec<_> = entries.iter().map(create_entry).collect();
        entries.sort_by_key(|entry| entry.name.clone());
        let attributes = Attributes {
            node: Node::Directory(get_root()),
            permissions: PERMISSIONS,
            link_count: 2 + entries.len() as u32,
            size: entries.len() as u64,
            device: 0,
            default_stripe_count: -1,
            hole_bytes: 0,
            has_acl: false,
            access_time: Timestamp(0),
            modify_time: Timestamp(0),
            change_time: Timestamp(0),
            contents: Default::default(),
        };
        let listing =
            QueryOutput::Listing(Box::new(Listing { attributes, entries, listings: Vec::new() }));
        self.add_query(interval, Query::OpenListing { directory: get_root() }, Ok(listing))
    }

    #[track_caller]
    fn assert_pass(self) {
        check_history(&self.0, &CheckOptions::default()).unwrap();
    }

    #[track_caller]
    fn assert_violation(self) -> String {
        match check_history(&self.0, &CheckOptions::default()) {
            Err(CheckError::Violation(explanation)) => explanation,
            result => panic!("expected a violation, got {result:?}"),
        }
    }
}

fn start_with_directory() -> Builder {
    Builder::new().add_change((1, 2), build_mkdir("a"), build_created(1))
}

#[test]
fn acknowledged_change_must_be_visible() {
    start_with_directory().add_lookup((2, 4), "a", None).assert_pass();
    let explanation = start_with_directory().add_lookup((3, 4), "a", None).assert_violation();
    for expected in ["lookup 128/a -> ENOENT", "the model expects inode 16384", "mkdir 128/a"] {
        assert!(explanation.contains(expected), "{explanation}");
    }
}

#[test]
fn cached_lookup_must_not_return_a_renamed_entry() {
    let history =
        start_with_directory().add_change((3, 9), build_rename("a", get_root(), "b"), DONE);
    history.clone().add_lookup((4, 5), "a", Some(1)).add_lookup((6, 7), "b", Some(1)).assert_pass();
    history.add_lookup((4, 5), "b", Some(1)).add_lookup((6, 7), "a", Some(1)).assert_violation();
}

#[test]
fn listing_is_one_instant() {
    let history =
        start_with_directory().add_change((3, 9), build_rename("a", get_root(), "b"), DONE);
    history.clone().add_listing((4, 8), &[("a", 1)]).add_listing((4, 8), &[("b", 1)]).assert_pass();
    history.clone().add_listing((4, 8), &[("a", 1), ("b", 1)]).assert_violation();
    history.add_listing((4, 8), &[]).assert_violation();
}

#[test]
fn concurrent_renames_must_not_form_a_cycle() {
    let history = start_with_directory()
        .add_change((3, 4), build_mkdir("b"), build_created(2))
        .add_change((5, 9), build_rename("a", get_directory(2), "a"), DONE);
    let second = build_rename("b", get_directory(1), "b");
    history
        .clone()
        .add_change((5, 9), second.clone(), Outcome::Replied(Err(Errno::EINVAL)))
        .assert_pass();
    history.add_change((5, 9), second, DONE).assert_violation();
}

#[test]
fn unknown_change_is_applied_at_most_once_at_any_later_time() {
    let history = Builder::new().add_change((3, 4), build_mkdir("a"), Outcome::Unknown);
    history.clone().add_lookup((1, 2), "a", Some(1)).assert_violation();
    let history = history.add_lookup((5, 6), "a", None).add_lookup((7, 8), "a", Some(1));
    history.clone().add_lookup((9, 10), "a", Some(2)).assert_violation();
    let history = history.add_change((9, 10), build_rename("a", get_root(), "b"), DONE);
    history.clone().add_listing((11, 12), &[("b", 1)]).assert_pass();
    history.add_listing((11, 12), &[("a", 2), ("b", 1)]).assert_violation();
}

#[test]
fn inode_numbers_are_never_reused() {
    let rmdir = Change::create_rmdir(get_root(), to_name("a"));
    let history = start_with_directory().add_change((3, 4), rmdir, DONE);
    history.clone().add_change((5, 6), build_mkdir("b"), build_created(2)).assert_pass();
    history.clone().add_change((5, 6), build_mkdir("b"), build_created(1)).assert_violation();
    let history = history.add_change((5, 6), build_mkdir("b"), Outcome::Unknown);
    history.add_lookup((7, 8), "b", Some(1)).assert_violation();
}

#[test]
fn change_that_was_not_applied_has_no_effect_until_it_is_resubmitted() {
    let history = Builder::new().add_change((1, 2), build_mkdir("a"), Outcome::NotApplied);
    history.clone().add_lookup((3, 4), "a", Some(1)).assert_violation();
    let history = history.add_resubmission((5, 8), build_created(1));
    history.clone().add_lookup((6, 7), "a", Some(1)).assert_pass();
    history.add_lookup((3, 4), "a", Some(1)).assert_violation();
}

#[test]
fn resubmission_receives_the_same_reply() {
    start_with_directory().add_resubmission((3, 4), build_created(1)).assert_pass();
    let refusal = Outcome::Replied(Err(Errno::EEXIST));
    start_with_directory().add_resubmission((3, 4), refusal).assert_violation();
    start_with_directory().add_resubmission((3, 4), Outcome::NotApplied).assert_violation();
    let history = Builder::new().add_change((1, 2), build_mkdir("a"), Outcome::Unknown);
    history.add_resubmission((3, 4), refusal).assert_violation();
}

#[test]
fn full_disk_refusal_has_no_effect() {
    let history =
        Builder::new().add_change((1, 2), build_mkdir("a"), Outcome::Replied(Err(Errno::ENOSPC)));
    let options = CheckOptions { allows_full_disk: true, ..CheckOptions::default() };
    assert!(check_history(&history.clone().add_lookup((3, 4), "a", None).0, &options).is_ok());
    assert!(check_history(&history.clone().add_lookup((3, 4), "a", Some(1)).0, &options).is_err());
    history.assert_violation();
}

#[test]
fn requested_layout_must_be_honoured() {
    let layout = LayoutRequest::Servers(ShardId(0).into());
    let mkdir = Change::Mkdir { parent: get_root(), name: to_name("a"), mode: 0o755, layout };
    Builder::new().add_change((1, 2), mkdir, build_created(1)).assert_violation();
}

/// Reduced from simulator seed 283433. The first removal must precede the second `Set`, but only
/// the final query shows that, after 48 concurrent changes.
#[test]
fn search_revises_an_early_choice_that_precedes_many_concurrent_changes() {
    let node = Node::Directory(get_root());
    let build_change =
        |name: &str, change| Change::ChangeXattr { node, name: name.as_bytes().to_vec(), change };
    let build_set = |name: &str| build_change(name, XattrChange::Set(b"value".to_vec()));
    let build_removal = || build_change("user.a", XattrChange::Remove);
    let mut builder = Builder::new()
        .add_change((1, 2), build_set("user.a"), DONE)
        .add_change((3, 100), build_removal(), DONE)
        .add_change((4, 5), build_set("user.a"), DONE)
        .add_change((6, 101), build_removal(), DONE)
        .add_change((7, 200), build_set("user.a"), DONE);
    for index in 0..48 {
        let change = build_set(&format!("user.{index}"));
        builder = builder.add_change((10 + index, 110 + index), change, DONE);
    }
    let query = Query::GetXattr { node, name: b"user.a".to_vec() };
    builder.add_query((300, 301), query, Ok(QueryOutput::Bytes(b"value".to_vec()))).assert_pass();
}

/// Returns a history with 40 concurrent successful changes, and then an impossible lookup. The
/// search reports the violation only if it does not enumerate the subsets of those changes.
fn build_violation_after_changes(build_change: impl Fn(u64) -> Change) -> Builder {
    let mut builder = Builder::new();
    for index in 0..40 {
        builder = builder
            .add_change((1, 2), build_mkdir(&format!("d{index}")), build_created(1 + index))
            .add_change((10 + index, 100 + index), build_change(index), DONE);
    }
    builder.add_listing((50, 99), &[])
}

/// Simulator seed 412383 had many renames of an entry to itself.
#[test]
fn renames_of_an_entry_to_itself_do_not_multiply_search_states() {
    build_violation_after_changes(|index| {
        let name = format!("d{index}");
        build_rename(&name, get_root(), &name)
    })
    .assert_violation();
}

/// Simulator seed 412383 had several groups of equal changes.
#[test]
fn equal_concurrent_changes_do_not_multiply_search_states() {
    let changes = AttributeChanges { mode: Some(0o755), ..AttributeChanges::default() };
    let node = Node::Directory(get_root());
    build_violation_after_changes(|_| Change::SetAttributes { node, changes }).assert_violation();
}

#[test]
fn rename_must_change_the_change_time() {
    let node = Node::Directory(get_directory(1));
    let build_history = |change_times: [i64; 2]| {
        let mut rename = build_rename("a", get_root(), "b");
        if let Change::Rename { mode, preconditions, .. } = &mut rename {
            *mode = RenameMode::NoReplace;
            *preconditions = Some(Preconditions::new(Some(node), Vec::new()).into());
        }
        let mut builder = Builder::new()
            .add_change((1, 2), build_mkdir("a"), build_created(1))
            .add_change((5, 6), rename, DONE);
        for (interval, change_time) in [(3, 4), (7, 8)].into_iter().zip(change_times) {
            let attributes = Attributes {
                node,
                permissions: PERMISSIONS,
                link_count: 2,
                size: 0,
                device: 0,
                default_stripe_count: 1,
                hole_bytes: 0,
                has_acl: false,
                access_time: Timestamp(0),
                modify_time: Timestamp(0),
                change_time: Timestamp(change_time),
                contents: Default::default(),
            };
            let output = QueryOutput::Attributes(attributes);
            builder = builder.add_query(interval, Query::GetAttributes { node }, Ok(output));
        }
        builder
    };
    build_history([1, 2]).assert_pass();
    assert!(build_history([1, 1]).assert_violation().contains("change time"));
}
