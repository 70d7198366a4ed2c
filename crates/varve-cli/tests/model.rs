//! Real servers must give the results that the reference model allows.

use std::cell::Cell;
use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use varve_check::history::Outcome;
use varve_check::model::Model;
use varve_check::workload::{Call, Generator, GeneratorOptions, Namespace, read_initial_state};
use varve_client::Client;
use varve_cluster::testing::TestCluster;
use varve_proto::limits::*;
use varve_proto::*;

const SERVER_COUNT: usize = 5;

/// A client, and the model of what it has done.
struct Comparison {
    client: Client,
    model: Model,
}

impl Comparison {
    async fn new(cluster: &TestCluster) -> Self {
        let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
        let client = client.with_timeout(Duration::from_secs(120));
        Self { model: Model::new(&read_initial_state(&client).await.unwrap()), client }
    }

    async fn compare_change(
        &mut self,
        caller: &Credentials,
        change: &Change,
    ) -> Result<ChangeOutput, Errno> {
        let outcome = self.client.run_change(caller, change).await;
        let Outcome::Replied(result) = outcome else { panic!("{change:?} gave {outcome:?}") };
        if let Err(mismatch) = self.model.apply_change(caller, change, &result) {
            panic!("{caller:?}, {:.500}: Varve gave {result:?}, {mismatch}", format!("{change:?}"));
        }
        result
    }

    async fn compare_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Result<QueryOutput, Errno> {
        let result = self.client.run_query(caller, query).await.unwrap();
        if let Err(mismatch) = self.model.check_query(caller, query, &result) {
            panic!("{caller:?}, {query:?}: Varve gave {result:?}, {mismatch}");
        }
        result
    }

    async fn create_directory(&mut self, name: String, layout: LayoutRequest) -> DirectoryHandle {
        let (parent, name) = (self.client.get_root(), Name::new(name).unwrap());
        let change = Change::Mkdir { parent, name, mode: 0o777, layout };
        match self.compare_change(&Credentials::default(), &change).await {
            Ok(ChangeOutput::Created { node: Node::Directory(directory), .. }) => directory,
            result => panic!("{change:?} gave {result:?}"),
        }
    }
}

async fn compare_sequence(
    cluster: &TestCluster,
    case_index: usize,
    seed: u64,
    operation_count: usize,
    has_acls: bool,
) {
    let mut comparison = Comparison::new(cluster).await;
    let layout = LayoutRequest::StripeCount(1 + (seed % SERVER_COUNT as u64) as i16);
    let base = comparison.create_directory(format!("base{case_index}"), layout).await;
    let large = comparison
        .create_directory(format!("large{case_index}"), LayoutRequest::StripeCount(1))
        .await;
    let options = GeneratorOptions { has_acls, ..GeneratorOptions::default() };
    let mut generator = Generator::new(seed, options, SERVER_COUNT, base, Some(large));
    for _ in 0..operation_count {
        match generator.generate_call() {
            (caller, Call::Change(change)) => {
                generator
                    .observe_change(&change, &comparison.compare_change(&caller, &change).await);
            }
            (caller, Call::Query(query)) => {
                generator.observe_query(&query, &comparison.compare_query(&caller, &query).await);
            }
        }
    }
    comparison.client.close().await;
}

#[test]
fn random_sequences_over_random_layouts_match_the_model() {
    compare_random_sequences(16, false);
}

#[test]
fn random_sequences_with_acls_match_the_model() {
    compare_random_sequences(8, true);
}

fn compare_random_sequences(thread_count: usize, has_acls: bool) {
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), SERVER_COUNT, 0);
    let run_cases = |first_index: usize| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let config =
            ProptestConfig { cases: 4, failure_persistence: None, ..ProptestConfig::default() };
        let case_index = Cell::new(first_index);
        let result = TestRunner::new(config).run(
            &(any::<u64>().no_shrink(), 1..1500usize),
            |(seed, count)| {
                runtime.block_on(compare_sequence(
                    &cluster,
                    case_index.replace(case_index.get() + 1),
                    seed,
                    count,
                    has_acls,
                ));
                Ok(())
            },
        );
        result.unwrap();
    };
    std::thread::scope(|scope| {
        (0..thread_count).for_each(|index| drop(scope.spawn(move || run_cases(index << 20))))
    });
    cluster.run_successfully(["fsck"]);
}

fn list_boundary_changes(parent: DirectoryHandle) -> Vec<Change> {
    let mut names = (0..).map(|index| Name::new(format!("{index}")).unwrap());
    let (node, mut changes) = (Node::Directory(parent), Vec::new());
    for target in
        [vec![], vec![b'a', 0], vec![b'a'; MAX_PATH_BYTES], vec![b'a'; MAX_PATH_BYTES + 1]]
    {
        let file = NewFile::Symlink { target };
        changes.push(Change::Create { parent, name: names.next().unwrap(), file, mode: 0 });
    }
    let counts = [-2, 0, SERVER_COUNT as i16, SERVER_COUNT as i16 + 1, 128, 129];
    let server_sets = [ShardSet::EMPTY, ShardId(SERVER_COUNT as u8).into()];
    for layout in counts
        .map(LayoutRequest::StripeCount)
        .into_iter()
        .chain(server_sets.map(LayoutRequest::Servers))
    {
        changes.push(Change::Mkdir { parent, name: names.next().unwrap(), mode: u16::MAX, layout });
    }
    for count in counts {
        let default_stripe_count = Some(count);
        changes.push(Change::SetAttributes {
            node,
            changes: AttributeChanges { default_stripe_count, ..Default::default() },
        });
        changes.push(Change::Mkdir {
            parent,
            name: names.next().unwrap(),
            mode: 0,
            layout: LayoutRequest::Default,
        });
    }
    let long_name = |length: usize| format!("user.{}", "a".repeat(length - 5));
    for name in ["".into(), "user.".into(), "user.\0".into(), long_name(255), long_name(256)] {
        changes.push(Change::ChangeXattr {
            node,
            name: name.into_bytes(),
            change: XattrChange::Set(Vec::new()),
        });
    }
    for (name, excess) in [("user.a", 1), ("user.a", 0), ("user.b", 0)] {
        let change = XattrChange::Set(vec![0; MAX_XATTR_VALUE_BYTES + excess]);
        changes.push(Change::ChangeXattr { node, name: name.into(), change });
    }
    changes
}

#[tokio::test]
async fn arguments_at_their_limits_match_the_model() {
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), SERVER_COUNT, 0);
    let mut comparison = Comparison::new(&cluster).await;
    let directory =
        comparison.create_directory("base".into(), LayoutRequest::StripeCount(-1)).await;
    let (caller, mut success_count) = (Credentials::default(), 0);
    for change in list_boundary_changes(directory) {
        success_count += usize::from(comparison.compare_change(&caller, &change).await.is_ok());
    }
    assert!(success_count > 5);
    comparison.compare_query(&caller, &Query::OpenListing { directory }).await.unwrap();
    comparison
        .compare_query(&caller, &Query::ListXattrs { node: Node::Directory(directory) })
        .await
        .unwrap();
}
