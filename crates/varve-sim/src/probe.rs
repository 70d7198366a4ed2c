//! Work that touches live shards only, and so must succeed while others are dead.

use varve_check::history::{Outcome, Recorder};
use varve_check::workload::Namespace;
use varve_client::{Client, Error};
use varve_proto::{
    Change, ChangeOutput, Credentials, DirectoryHandle, LayoutRequest, Name, NewFile, Node, Query,
    ShardId, ShardSet,
};

/// Shards beyond this count get no probe directory, which keeps large clusters cheap.
const MAX_DIRECTORY_COUNT: usize = 5;

/// Single directories in the root, one on each of the first shards.
#[derive(Debug, Clone, Default)]
pub struct Probe {
    directories: Vec<DirectoryHandle>,
}

fn create_name(text: &str) -> Name {
    Name::new(text).expect("the name is valid")
}

impl Probe {
    pub async fn create_directories(client: &Client) -> Result<Self, Error> {
        let mut directories = Vec::new();
        for index in 0..client.get_shard_count().min(MAX_DIRECTORY_COUNT) {
            let layout = LayoutRequest::Servers(ShardId(index as u8).into());
            directories.push(client.mkdir(format!("/probe-{index}"), 0o755, layout).await?.handle);
        }
        Ok(Self { directories })
    }

    pub(crate) fn get_directory_count(&self) -> usize {
        self.directories.len()
    }

    /// Runs the life cycle of a job: a striped directory, a file in it, and a move of both to
    /// another shard. The shards other than `live_shards` must be known to be down.
    pub async fn run_job(&self, client: &Client, live_shards: ShardSet) -> Result<(), Error> {
        let mut live_directories =
            self.directories.iter().filter(|directory| live_shards.contains_all(directory.shards));
        let Some(&scratch) = live_directories.next() else { return Ok(()) };
        let archive = live_directories.next_back().copied().unwrap_or(scratch);
        let [job_name, file_name, link_name] = ["job", "output", "link"].map(create_name);

        let job = client
            .mkdir_at(scratch, job_name.clone(), 0o755, LayoutRequest::StripeCount(-1))
            .await?
            .handle;
        assert!(live_shards.contains_all(job.shards), "{job:?} has a stripe on a dead shard");
        let file = client.create_at(job, file_name.clone(), NewFile::Regular, 0o644).await?.handle;
        client.link_at(file, archive, link_name.clone()).await?;
        assert_eq!(client.stat_at(archive, link_name.clone()).await?.link_count, 2);
        let entries = client.read_directory_of(job).await?.collect_entries().await?;
        assert_eq!(entries.iter().map(|entry| entry.node).collect::<Vec<_>>(), [Node::File(file)]);
        client.rename_at((job, file_name.clone()), (archive, file_name.clone()), true).await?;
        client.unlink_at(archive, file_name).await?;
        client.unlink_at(archive, link_name).await?;
        Ok(())
    }
}

/// Reads and changes the workload's newest directories that lie on `live_shards`, and lists the
/// root if it has a live replica. No transaction may be undecidable.
pub(crate) async fn use_live_directories(
    client: &Client,
    recorder: &Recorder,
    live_shards: ShardSet,
) {
    if !(client.get_root().shards & live_shards).is_empty() {
        client.read_directory_of(client.get_root()).await.expect("a replica of the root is live");
    }
    let (history, caller) = (recorder.get_history(), Credentials::default());
    let submissions = history.changes.iter().rev().filter_map(|record| record.submissions.first());
    let directories = submissions.filter_map(|submission| match submission.outcome {
        Outcome::Replied(Ok(ChangeOutput::Created {
            node: Node::Directory(directory), ..
        })) => live_shards.contains_all(directory.shards).then_some(directory),
        _ => None,
    });
    for parent in directories.take(MAX_DIRECTORY_COUNT) {
        let (query, start_time) =
            (Query::GetAttributes { node: Node::Directory(parent) }, recorder.start_query());
        let answer = client.run_query(&caller, &query).await;
        let answer = answer.unwrap_or_else(|| panic!("{query:?} on live shards got no answer"));
        recorder.finish_query(start_time, &caller, query, answer);

        let (name, layout) = (create_name("probe"), LayoutRequest::StripeCount(-1));
        for change in [
            Change::Mkdir { parent, name: name.clone(), mode: 0o755, layout },
            Change::create_rmdir(parent, name),
        ] {
            let submission = recorder.start_submission(recorder.add_change(&caller, &change));
            let outcome = client.run_change(&caller, &change).await;
            assert!(
                matches!(outcome, Outcome::Replied(_)),
                "{change:?} on live shards returned {outcome:?}"
            );
            recorder.finish_submission(submission, outcome);
        }
    }
}
