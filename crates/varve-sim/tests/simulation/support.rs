//! What the scenarios share.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_client::{Client, Error};
use varve_proto::{
    Change, DirectoryHandle, FileHandle, LayoutRequest, LinkSource, MetadataServerId, Name,
    NewFile, Node, RenameMode, ShardId, ShardSet,
};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine, PROGRESS_TIMEOUT, SimulatedTime, Task};

pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);

/// With the environment variable `VARVE_TRACE`, the cluster prints its trace.
pub(crate) fn start_cluster(server_count: usize) -> Cluster {
    Cluster::start_cluster(ClusterConfig {
        is_tracing: std::env::var_os("VARVE_TRACE").is_some(),
        ..ClusterConfig::new(server_count, 1)
    })
}

pub(crate) fn collect_servers(indexes: &[u8]) -> ShardSet {
    indexes.iter().copied().map(ShardId).collect()
}

pub(crate) fn get_machine(server_index: u8) -> Machine {
    Machine::Server(MetadataServerId(server_index))
}

pub(crate) fn create_name(text: &str) -> Name {
    Name::new(text).unwrap()
}

/// Returns a name that starts with `prefix` and whose entry in `directory` is on `server_index`.
pub(crate) fn find_name(directory: DirectoryHandle, server_index: u8, prefix: &str) -> Name {
    let mut names = (0..).map(|index| create_name(&format!("{prefix}{index}")));
    names.find(|name| directory.get_entry_shard(name) == ShardId(server_index)).unwrap()
}

pub(crate) fn build_create(parent: DirectoryHandle, name: Name) -> Change {
    Change::Create { parent, name, file: NewFile::Regular, mode: 0o644 }
}

pub(crate) fn build_mkdir(parent: DirectoryHandle, name: &str, servers: &[u8]) -> Change {
    let layout = LayoutRequest::Servers(collect_servers(servers));
    Change::Mkdir { parent, name: create_name(name), mode: 0o755, layout }
}

pub(crate) fn build_rename(
    source: (DirectoryHandle, &str),
    target: (DirectoryHandle, &str),
) -> Change {
    Change::create_rename(
        (source.0, create_name(source.1)),
        (target.0, create_name(target.1)),
        RenameMode::Replace,
    )
}

pub(crate) fn build_entry_link(
    source: (DirectoryHandle, &str),
    target: (DirectoryHandle, &str),
) -> Change {
    Change::create_link(
        LinkSource::Entry(source.0, create_name(source.1)),
        target.0,
        create_name(target.1),
    )
}

/// For each path: the inode's mode and link count.
pub(crate) type Tree = BTreeMap<String, (u16, u32)>;

pub(crate) async fn read_tree(client: Client) -> Result<Tree, Error> {
    let (mut tree, mut unread) = (Tree::new(), vec![(String::new(), client.get_root())]);
    while let Some((parent_path, directory)) = unread.pop() {
        for entry in client.read_directory_of(directory).await?.collect_entries().await? {
            let path = format!("{parent_path}/{}", entry.name);
            let attributes = client.stat_at(directory, entry.name).await?;
            tree.insert(path.clone(), (attributes.permissions.mode, attributes.link_count));
            if let Node::Directory(child) = entry.node {
                unread.push((path, child));
            }
        }
    }
    Ok(tree)
}

/// Calls on client 0 that must succeed, and common faults.
pub(crate) trait Script {
    fn create_directory(&mut self, path: &str, servers: &[u8]) -> DirectoryHandle;
    fn create_file(&mut self, path: &str) -> FileHandle;
    fn read_tree(&mut self) -> Tree;
    fn spawn_change(&mut self, change: Change) -> Task<Result<(), Error>>;
    fn run_change(&mut self, change: Change) -> Result<(), Error>;
    /// Returns how long `change` took.
    fn time_change(&mut self, change: Change) -> Duration;
    fn set_blocked(&mut self, source: Machine, destination: Machine, is_blocked: bool);
    /// Advances by `event_count` events, or fewer if `is_done`. Returns whether it is.
    fn run_events(&mut self, event_count: usize, is_done: impl Fn() -> bool) -> bool;
    fn write_checkpoint(&mut self, id: ShardId);
    /// Starts every server that is down, waits until all is settled, and runs fsck.
    fn finish_scenario(&mut self);
}

impl Script for Cluster {
    fn create_directory(&mut self, path: &str, servers: &[u8]) -> DirectoryHandle {
        let (path, layout) = (path.to_owned(), LayoutRequest::Servers(collect_servers(servers)));
        self.run_task(0, async move |client| client.mkdir(path, 0o755, layout).await)
            .unwrap()
            .handle
    }

    fn create_file(&mut self, path: &str) -> FileHandle {
        let path = path.to_owned();
        self.run_task(0, async move |client| client.create(path, 0o644).await).unwrap().handle
    }

    fn read_tree(&mut self) -> Tree {
        self.run_task(0, read_tree).unwrap()
    }

    fn spawn_change(&mut self, change: Change) -> Task<Result<(), Error>> {
        self.spawn_task(0, async move |client| client.change(change).await.map(drop))
    }

    fn run_change(&mut self, change: Change) -> Result<(), Error> {
        let task = self.spawn_change(change);
        self.finish_task(&task)
    }

    fn time_change(&mut self, change: Change) -> Duration {
        let start_time = self.get_time();
        self.run_change(change).unwrap();
        self.get_time() - start_time
    }

    fn set_blocked(&mut self, source: Machine, destination: Machine, is_blocked: bool) {
        self.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
    }

    fn run_events(&mut self, event_count: usize, is_done: impl Fn() -> bool) -> bool {
        for _ in (0..event_count).take_while(|_| !is_done()) {
            self.run_event(SimulatedTime::NEVER);
        }
        is_done()
    }

    fn write_checkpoint(&mut self, id: ShardId) {
        let count = self.get_status(id).counters.checkpoint_count;
        self.apply_fault(Fault::RequestCheckpoint(id.to_unreplicated_server()));
        assert!(self.run_until(PROGRESS_TIMEOUT, |cluster| {
            cluster.get_status(id).counters.checkpoint_count > count
        }));
    }

    fn finish_scenario(&mut self) {
        self.get_all_shards()
            .iter()
            .for_each(|id| self.apply_fault(Fault::StartServer(id.to_unreplicated_server())));
        self.wait_until_settled();
        self.check_stores();
    }
}
