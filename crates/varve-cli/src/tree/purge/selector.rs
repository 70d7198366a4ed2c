//! Asks the owner shards which nodes are unused. One query serves the entries of many directories.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use tokio::sync::{Semaphore, mpsc, oneshot};
use varve_client::{Client, Error};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{MAX_PURGE_NODE_COUNT, Node, ShardId, Timestamp};

use crate::tree::BATCH_ENTRY_COUNT;

/// The queries in progress on one shard. It bounds the purge's share of that shard's server.
const MAX_QUERY_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Used,
    Unused,
    /// No use is recorded, but the clients have not been asked yet.
    Unconfirmed,
}

type Request = (Vec<Node>, oneshot::Sender<Result<Vec<Verdict>, Error>>);

#[derive(Clone, Copy)]
pub(super) struct Criteria {
    pub(super) since: Timestamp,
    /// Without marks, a verdict rests on the recorded uses alone.
    pub(super) marks_files: bool,
}

pub(super) struct Selector {
    pub(super) criteria: Criteria,
    /// By shard index. The walk bounds their length.
    queues: Vec<OnceLock<mpsc::UnboundedSender<Request>>>,
}

impl Selector {
    pub(super) fn new(criteria: Criteria) -> Self {
        Self { criteria, queues: vec![OnceLock::new(); MAX_SHARD_COUNT] }
    }

    /// Returns the verdict on each of at most `BATCH_ENTRY_COUNT` nodes, with its index.
    pub(super) async fn judge_nodes(
        &self,
        client: &Client,
        nodes: impl Iterator<Item = (usize, Node)>,
    ) -> Vec<(usize, Result<Verdict, Error>)> {
        let mut groups = BTreeMap::<ShardId, (Vec<usize>, Vec<Node>)>::new();
        for (index, node) in nodes {
            groups.entry(node.get_inode().get_owner_shard()).or_default().extend([(index, node)]);
        }
        let replies = Vec::from_iter(groups.into_iter().map(|(shard, (indexes, nodes))| {
            let queue = self.queues[shard.to_index()].get_or_init(|| {
                let (sender, receiver) = mpsc::unbounded_channel();
                tokio::spawn(serve_queue(client.clone(), shard, self.criteria, receiver));
                sender
            });
            let (sender, receiver) = oneshot::channel();
            queue.send((nodes, sender)).expect("the task outlives the queue");
            (indexes, receiver)
        }));
        let mut results = Vec::new();
        for (indexes, receiver) in replies {
            match receiver.await.expect("each request is answered") {
                Ok(verdicts) => {
                    results.extend(indexes.into_iter().zip(verdicts.into_iter().map(Ok)))
                }
                Err(error) => {
                    results.extend(indexes.into_iter().map(|it| (it, Err(error.clone()))))
                }
            }
        }
        results
    }
}

async fn serve_queue(
    client: Client,
    shard: ShardId,
    criteria: Criteria,
    mut queue: mpsc::UnboundedReceiver<Request>,
) {
    let (permits, first_error) =
        (Arc::new(Semaphore::new(MAX_QUERY_COUNT)), Arc::new(OnceLock::<Error>::new()));
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some((mut nodes, sender)) = queue.recv().await
    {
        let mut senders = vec![(nodes.len(), sender)];
        while nodes.len() + BATCH_ENTRY_COUNT <= MAX_PURGE_NODE_COUNT
            && let Ok((more_nodes, sender)) = queue.try_recv()
        {
            senders.push((more_nodes.len(), sender));
            nodes.extend(more_nodes);
        }
        let (client, first_error) = (client.clone(), first_error.clone());
        tokio::spawn(async move {
            let _permit = permit;
            // The queued requests must not each wait for the timeout of a shard that is down.
            let result = match first_error.get() {
                Some(error) => Err(error.clone()),
                None => query_verdicts(&client, shard, criteria, nodes).await,
            };
            if let Err(error) = &result
                && error.is_retryable()
            {
                first_error.get_or_init(|| error.clone());
            }
            let mut verdicts = result.map(Vec::into_iter);
            for (node_count, sender) in senders {
                let part = verdicts.as_mut().map(|it| it.take(node_count).collect());
                _ = sender.send(part.map_err(|error| error.clone()));
            }
        });
    }
}

async fn query_verdicts(
    client: &Client,
    shard: ShardId,
    criteria: Criteria,
    nodes: Vec<Node>,
) -> Result<Vec<Verdict>, Error> {
    let flags = client.select_unused(shard, nodes.clone(), criteria.since).await?;
    let convert_flag = |&is_unused: &bool| if is_unused { Verdict::Unused } else { Verdict::Used };
    let mut verdicts = Vec::from_iter(flags.iter().map(convert_flag));
    let select_file = |(index, node): (usize, Node)| match node {
        Node::File(file) if criteria.marks_files && flags[index] => Some((index, file)),
        _ => None,
    };
    let (indexes, files): (Vec<_>, Vec<_>) =
        nodes.into_iter().enumerate().filter_map(select_file).unzip();
    if !files.is_empty() {
        let marks = indexes.into_iter().zip(client.mark_files(shard, files).await?);
        marks
            .filter(|(_, is_confirmed)| !is_confirmed)
            .for_each(|(it, _)| verdicts[it] = Verdict::Unconfirmed);
    }
    Ok(verdicts)
}
