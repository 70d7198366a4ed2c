//! A cold path takes one request, whose grants are as safe as those of single lookups.

use std::time::Duration;

use varve_client::{Client, Error};
use varve_proto::limits::LEASE_TERM;
use varve_proto::{
    AttributeChanges, Credentials, DirectoryHandle, Errno, LastRead, LayoutRequest,
    MetadataServerId, Name, Node, PathHint,
};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine, Task};

use crate::support::*;

const WALKER: usize = 1;
const SERVER_COUNT: u8 = 6;
const LATENCY: Duration = Duration::from_millis(2);
/// Each hop takes 1 to 2 times `LATENCY`, so hops are counted from the median of this many walks.
const WALK_COUNT: u32 = 40;

#[derive(Clone, Copy, Default)]
struct Layout {
    is_striped: bool,
    /// The file's inode is on server 5.
    has_remote_inode: bool,
}

/// The entries `a`, `b`, `c` and `file` of `/top/a/b/c/file` are on the servers 1 to 4.
struct Tree {
    cluster: Cluster,
    layout: Layout,
    /// `top`, `a`, `b` and `c`.
    directories: Vec<DirectoryHandle>,
    /// Those of `a`, `b`, `c` and `file`.
    names: Vec<Name>,
    path: String,
}

impl Tree {
    fn create_tree(active_version: u32, layout: Layout) -> Self {
        let mut cluster = Cluster::start_cluster(ClusterConfig {
            active_version,
            replica_count: 3,
            network_latency: Duration::from_micros(1),
            disk_latency: Duration::from_micros(1),
            ..ClusterConfig::new(SERVER_COUNT.into(), 1)
        });
        let top =
            cluster.create_directory("/top", if layout.is_striped { &[1, 2, 3, 4] } else { &[1] });
        cluster.create_directory("/other", &[5]);
        // This attaches the walker to all shards.
        cluster.run_task(WALKER, async |client| client.get_cluster_status().await);
        cluster.run_for(LEASE_TERM * 5);
        let mut tree = Self {
            cluster,
            layout,
            directories: vec![top],
            names: Vec::new(),
            path: String::new(),
        };
        tree.create_path("n");
        tree
    }

    /// Selects a new path, of which the walker has cached only `top`.
    fn create_path(&mut self, prefix: &str) {
        let Self { cluster, layout, directories, names, path } = self;
        directories.truncate(1);
        *names = vec![find_name(directories[0], 1, prefix)];
        *path = format!("/top/{}", names[0]);
        for server in 2..=4 {
            let servers = if layout.is_striped { &[1, 2, 3, 4][..] } else { &[server] };
            let directory = cluster.create_directory(path, servers);
            let name = find_name(directory, server, prefix);
            *path = format!("{path}/{name}");
            directories.push(directory);
            names.push(name);
        }
        cluster.create_file(if layout.has_remote_inode { "/other/file" } else { path });
        if layout.has_remote_inode {
            let path = path.clone();
            cluster.run_task(0, async |client| client.rename("/other/file", path).await).unwrap();
        }
        cluster.run_task(WALKER, async |client| client.resolve_directory("/top").await).unwrap();
    }

    fn add_latency(&mut self, source: Machine, destination: Machine, latency: Duration) {
        self.cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
    }

    fn add_uniform_latency(&mut self, latency: Duration) {
        let machines = (0..SERVER_COUNT).map(get_machine).chain([Machine::Client(WALKER)]);
        for source in machines.clone() {
            for destination in machines.clone().filter(|&it| it != source) {
                self.add_latency(source, destination, latency);
            }
        }
    }

    fn count_requests(&mut self, walk: impl AsyncFnOnce(Client) + 'static) -> u64 {
        self.cluster.run_task(WALKER, async |client| {
            let start_count = client.get_counters().sent_request_count;
            walk(client.clone()).await;
            client.get_counters().sent_request_count - start_count
        })
    }

    /// Looks up `a`, with the other names as the hint.
    fn spawn_lookup(&mut self, caller: Credentials) -> Task<Result<Node, Error>> {
        let (top, names) = (self.directories[0], self.names.clone());
        self.cluster.spawn_task(WALKER, async move |client| {
            let hint = PathHint { names: names[1..].into(), last_read: LastRead::Attributes };
            let client = client.with_credentials(caller).with_path_hint(hint);
            client.lookup_at(top, names[0].clone()).await
        })
    }

    fn finish_lookup(&mut self, task: &Task<Result<Node, Error>>) {
        assert_eq!(self.cluster.finish_task(task), Ok(Node::Directory(self.directories[1])));
    }

    fn time_lookup(&mut self, caller: Credentials) -> Duration {
        let (start_time, task) = (self.cluster.get_time(), self.spawn_lookup(caller));
        self.finish_lookup(&task);
        self.cluster.get_time() - start_time
    }

    /// Returns whether the walker can use a lease on each of `names`.
    fn list_cached_entries(&mut self) -> Vec<bool> {
        let entries = Vec::from_iter(self.directories.iter().copied().zip(self.names.clone()));
        self.cluster.run_task(WALKER, async move |client| {
            entries
                .iter()
                .map(|(parent, name)| client.find_cached_entry(*parent, name).is_some())
                .collect()
        })
    }
}

/// Makes the calls with which a mount answers the kernel's walk.
async fn walk_like_a_mount(client: Client, mut parent: DirectoryHandle, names: Vec<Name>) {
    for (index, name) in names.iter().enumerate() {
        let hint = PathHint { names: names[index + 1..].into(), last_read: LastRead::Permissions };
        let result =
            client.with_path_hint(hint).lookup_with_attributes_at(parent, name.clone()).await;
        if let (node @ Node::Directory(directory), _) = result.unwrap() {
            client.get_permissions_of(node).await.unwrap();
            parent = directory;
        }
    }
}

/// Returns the hops and requests of the library's `stat`, a mount's `stat`, the library's `stat` of the
/// last directory, and its resolution of the file's parent.
fn count_walks(active_version: u32, layout: Layout) -> [(f64, u64); 4] {
    let mut tree = Tree::create_tree(active_version, layout);
    tree.add_uniform_latency(LATENCY);
    std::array::from_fn(|kind| {
        let mut samples = Vec::new();
        for index in 0..WALK_COUNT {
            tree.create_path(&format!("{kind}-{index}-"));
            let (path, top, names) = (tree.path.clone(), tree.directories[0], tree.names.clone());
            let start_time = tree.cluster.get_time();
            let request_count = tree.count_requests(async move |client| match kind {
                0 => drop(client.stat(path).await.unwrap()),
                1 => walk_like_a_mount(client, top, names).await,
                2 => drop(client.stat(path.rsplit_once('/').unwrap().0).await.unwrap()),
                _ => drop(client.resolve_parent(path).await.unwrap()),
            });
            samples.push((tree.cluster.get_time() - start_time, request_count));
        }
        samples.sort();
        let (time, request_count) = samples[samples.len() / 2];
        (time.div_duration_f64(LATENCY * 3 / 2), request_count)
    })
}

fn check_walks(active_version: u32, layout: Layout, expected: [(f64, u64); 4]) {
    let counts = count_walks(active_version, layout);
    let is_expected = |(actual, expected): (&(f64, u64), (f64, u64))| {
        actual.0 < expected.0 + 0.9 && actual.1 == expected.1
    };
    assert!(counts.iter().zip(expected).all(is_expected), "{counts:?}");
}

#[test]
fn cold_walk_takes_one_request_and_one_hop_per_shard() {
    check_walks(6, Layout::default(), [(6.0, 1), (6.0, 1), (6.0, 1), (5.0, 1)]);
    let layout = Layout { is_striped: true, has_remote_inode: true };
    check_walks(6, layout, [(7.0, 1), (7.0, 1), (11.0, 2), (5.0, 1)]);
}

#[test]
fn unfinalized_cluster_walks_name_by_name() {
    check_walks(5, Layout::default(), [(8.0, 4), (14.0, 4), (8.0, 3), (6.0, 3)]);
}

#[test]
fn walk_ends_at_absent_names_links_and_parent_components() {
    let mut tree = Tree::create_tree(6, Layout::default());
    let [a, b, c, file] = [0, 1, 2, 3].map(|index| tree.names[index].clone());
    let link = format!("/top/{a}/{b}/link");
    tree.cluster
        .run_task(0, {
            let c = c.clone();
            async move |client| client.symlink(c.as_bytes(), link).await
        })
        .unwrap();
    let cases = [
        (format!("/top/{a}/absent/{c}/{file}"), Err(Errno::ENOENT), 1),
        (format!("/top/{a}/{b}/link/{file}"), Ok(false), 2),
        (format!("/top/{a}/{b}/../{b}/{c}/{file}/x"), Err(Errno::ENOTDIR), 0),
    ];
    for (path, expected, expected_count) in cases {
        let request_count = tree.count_requests(async move |client| {
            let result = client.stat(path).await.map(|it| it.node.is_directory());
            assert_eq!(result, expected.map_err(Error::Errno));
        });
        assert_eq!(request_count, expected_count);
    }
}

#[test]
fn deep_path_takes_one_request_for_sixteen_names() {
    let mut tree = Tree::create_tree(6, Layout::default());
    let path = format!("/top{}", "/deep".repeat(40));
    let layout = LayoutRequest::Default;
    tree.cluster
        .run_task(0, {
            let path = path.clone();
            async move |client| client.mkdir_all(path, 0o755, layout).await
        })
        .unwrap();
    tree.cluster.run_task(WALKER, async |client| client.resolve_directory("/top").await).unwrap();
    assert_eq!(tree.count_requests(async |client| _ = client.stat(path).await.unwrap()), 3);
}

#[test]
fn nothing_is_granted_in_a_directory_that_the_caller_may_not_search() {
    for (groups, is_member) in [(vec![], false), (vec![77], true)] {
        let mut tree = Tree::create_tree(6, Layout::default());
        let node = Node::Directory(tree.directories[2]);
        let changes = AttributeChanges { mode: Some(0o750), gid: Some(77), ..Default::default() };
        tree.cluster
            .run_task(0, async move |client| client.set_attributes_of(node, changes).await)
            .unwrap();
        // The shard withholds grants for a while after a revocation.
        tree.cluster.run_for(LEASE_TERM);
        tree.time_lookup(Credentials::new(1001, 1001, groups));
        assert_eq!(tree.list_cached_entries(), [true, true, is_member, is_member]);
    }
}

#[test]
fn unresponsive_shard_on_the_path_costs_the_first_name_one_timeout_at_most() {
    let mut tree = Tree::create_tree(6, Layout::default());
    tree.cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    assert!(tree.time_lookup(Credentials::default()) < MILLISECOND * 21);
    assert_eq!(tree.list_cached_entries(), [true, true, false, false]);
}

#[test]
fn unreachable_shard_on_the_path_does_not_delay_the_first_name() {
    let mut tree = Tree::create_tree(6, Layout::default());
    tree.cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    tree.cluster.run_for(LEASE_TERM);
    assert!(tree.time_lookup(Credentials::default()) < MILLISECOND);
    assert_eq!(tree.list_cached_entries(), [true, true, false, false]);
}

#[test]
fn walk_visits_no_shard_to_which_the_client_is_not_attached() {
    let mut tree = Tree::create_tree(6, Layout::default());
    tree.cluster.apply_fault(Fault::RestartClient(WALKER));
    let top = tree.directories[0];
    tree.cluster
        .run_task(WALKER, async move |client| client.get_permissions_of(Node::Directory(top)).await)
        .unwrap();
    tree.add_uniform_latency(LATENCY);
    assert!(tree.time_lookup(Credentials::default()) < LATENCY * 5);
}

#[test]
fn grant_that_its_revocation_has_overtaken_is_void() {
    let mut tree = Tree::create_tree(6, Layout::default());
    tree.add_latency(get_machine(1), Machine::Client(WALKER), MILLISECOND * 50);
    let task = tree.spawn_lookup(Credentials::default());
    tree.cluster.run_for(MILLISECOND);
    let (parent, name) = (tree.directories[2], tree.names[2].to_string());
    assert!(
        tree.cluster.time_change(build_rename((parent, &name), (parent, "new"))) < MILLISECOND * 10
    );
    tree.finish_lookup(&task);
    assert_eq!(tree.list_cached_entries(), [true, true, false, true]);
}

#[test]
fn grant_of_a_middle_shard_ends_with_its_incarnation() {
    let mut tree = Tree::create_tree(6, Layout::default());
    tree.add_latency(get_machine(1), Machine::Client(WALKER), LEASE_TERM * 3 / 2);
    let task = tree.spawn_lookup(Credentials::default());
    tree.cluster.run_for(MILLISECOND);
    // The walker does not notice the restart, so only its timer protects it.
    tree.cluster.set_blocked(get_machine(3), Machine::Client(WALKER), true);
    tree.cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    tree.cluster.apply_fault(Fault::StartServer(MetadataServerId(3)));
    let (parent, name) = (tree.directories[2], tree.names[2].to_string());
    assert!(
        tree.cluster.time_change(build_rename((parent, &name), (parent, "new")))
            < LEASE_TERM * 7 / 5
    );
    tree.finish_lookup(&task);
    assert!(!tree.list_cached_entries()[2]);
}

#[test]
fn fetch_timeout_follows_the_round_trip_to_peers() {
    let mut tree = Tree::create_tree(5, Layout::default());
    let children = Vec::from_iter((0..5).map(|index| format!("child-{index}")));
    for name in &children {
        tree.cluster.create_directory(&format!("/top/{name}"), &[2]);
    }
    tree.add_uniform_latency(MILLISECOND * 30);
    let top = tree.directories[0];
    let grants = tree.cluster.run_task(WALKER, async move |client| {
        let mut grants = Vec::new();
        for name in children {
            let (node, _) =
                client.lookup_with_attributes_at(top, create_name(&name)).await.unwrap();
            grants.push(client.find_cached_permissions(node).is_some());
        }
        grants
    });
    assert_eq!((grants[0], &grants[2..]), (false, &[true; 3][..]));
}
