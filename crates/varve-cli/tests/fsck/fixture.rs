//! A cluster with a small tree, and direct access to its stores.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rocksdb::{DB, IteratorMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use varve_client::Client;
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, wait_until};
use varve_namespace::{StoreKey, Stripe};
use varve_net::{AdminConnection, AdminRequest, AdminResponse, Faults, LinkDelay, Role};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::*;

const VARVE: &str = env!("CARGO_BIN_EXE_varve");
/// Enough for entries with their own keys in each of two stripes.
const LARGE_ENTRY_COUNT: usize = 100;

pub(crate) fn start_cluster(metadata_server_count: usize) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count, data_server_count: 0, ..Default::default() };
    let mut cluster = TestCluster::create(VARVE, specification);
    cluster.metadata_server_arguments.push("--enable-fault-injection".into());
    cluster.start_all().unwrap();
    cluster
}

pub(crate) async fn send_admin_request(
    cluster: &TestCluster,
    index: u8,
    request: AdminRequest,
) -> AdminResponse {
    let config = cluster.load_config().unwrap();
    let credentials = config.load_credentials(Role::Server).unwrap();
    let connection =
        AdminConnection::connect_server(&config, &credentials, MetadataServerId(index)).await;
    connection.unwrap().send_request(&request).await.unwrap()
}

/// Keeps outcomes in flight for longer, so that more snapshots catch one.
pub(crate) async fn delay_peer_input(cluster: &TestCluster, index: u8) {
    let peers = MetadataServerSet::from_count(cluster.list_servers().unwrap().len());
    let incoming_delay = LinkDelay { peers, delay: Duration::from_millis(10) };
    send_admin_request(
        cluster,
        index,
        AdminRequest::SetFaults(Faults { incoming_delay, ..Faults::default() }),
    )
    .await;
}

pub(crate) fn create_client(cluster: &TestCluster) -> Client {
    let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
    client.with_credentials(Credentials::default()).with_timeout(Duration::from_secs(120))
}

pub(crate) fn select_servers(indexes: &[u8]) -> LayoutRequest {
    LayoutRequest::Servers(indexes.iter().copied().map(ShardId).collect())
}

/// Returns the report, after checking that the exit status agrees with it.
#[track_caller]
pub(crate) fn run_fsck(cluster: &TestCluster, options: &[&str]) -> Value {
    let output = cluster.run_command(["fsck", "--json", "--timeout", "120"].iter().chain(options));
    let report: Value =
        serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:#?}"));
    assert_eq!(output.exit_code, Some((report["fault_count"] != 0).into()), "{output:#?}");
    report
}

/// Returns `KIND PATH` for each fault, sorted.
pub(crate) fn list_faults(report: &Value) -> Vec<String> {
    let describe_fault = |fault: &Value| {
        format!("{} {}", fault["kind"].as_str().unwrap(), fault["path"].as_str().unwrap_or("-"))
    };
    let mut faults: Vec<_> =
        report["faults"].as_array().unwrap().iter().map(describe_fault).collect();
    faults.sort();
    faults
}

pub(crate) fn list_strings(array: &Value) -> Vec<&str> {
    array.as_array().unwrap().iter().map(|text| text.as_str().unwrap()).collect()
}

/// Returns every path with its inode, each read through stat.
pub(crate) async fn read_tree(client: &Client) -> BTreeMap<String, Node> {
    let (mut tree, mut unread) = (BTreeMap::new(), vec![(String::new(), client.get_root())]);
    while let Some((path, directory)) = unread.pop() {
        let reader = client.read_directory_of(directory).await.unwrap();
        for DirectoryEntry { name, node } in reader.collect_entries().await.unwrap() {
            let path = format!("{path}/{name}");
            assert_eq!(client.stat_at(directory, name).await.expect(&path).node, node);
            if let Node::Directory(child) = node {
                unread.push((path.clone(), child));
            }
            tree.insert(path, node);
        }
    }
    tree
}

pub(crate) fn list_inodes(tree: &BTreeMap<String, Node>) -> BTreeSet<InodeId> {
    tree.values().map(Node::get_inode).collect()
}

pub(crate) struct Fixture {
    pub(crate) cluster: TestCluster,
    pub(crate) tree: BTreeMap<String, Node>,
}

impl Fixture {
    /// Starts three servers. `/one` is on server 1, `/two` on 2, `/all` on all three, and `/large`
    /// on 1 and 2. `/one/link` is a link to `/two/linked`.
    pub(crate) async fn start() -> Self {
        let cluster = start_cluster(3);
        let client = create_client(&cluster);
        let directories: [(_, &[u8]); 7] = [
            ("/one", &[1]),
            ("/two", &[2]),
            ("/all", &[0, 1, 2]),
            ("/large", &[1, 2]),
            ("/one/a", &[2]),
            ("/one/a/b", &[0]),
            ("/one/a/b/c", &[1]),
        ];
        for (path, servers) in directories {
            client.mkdir(path, 0o750, select_servers(servers)).await.unwrap();
        }
        let files = ["/top", "/one/file", "/two/file", "/two/linked", "/one/a/b/c/file"];
        let large_files = (0..LARGE_ENTRY_COUNT).map(|index| format!("/large/{index}"));
        for path in files.map(String::from).into_iter().chain(large_files) {
            client.create(path, 0o644).await.unwrap();
        }
        client.link("/two/linked", "/one/link").await.unwrap();
        let tree = read_tree(&client).await;
        client.close().await;
        // Each check writes a checkpoint. Once none is half-applied, the stores hold the whole tree.
        wait_until("the stores are complete", || {
            run_fsck(&cluster, &[])["half_applied_count"] == 0
        });
        Self { cluster, tree }
    }

    pub(crate) fn get_inode(&self, path: &str) -> InodeId {
        if path == "/" { InodeId::ROOT } else { self.tree[path].get_inode() }
    }

    /// Stops the servers, lets `change` write to their stores, and starts them again.
    pub(crate) fn change_stores(&self, change: impl FnOnce(&Stores<'_>)) {
        self.cluster.stop_all().unwrap();
        let open_store = |index| {
            DB::open_default(
                self.cluster.get_server_directory(MetadataServerId(index)).join("store"),
            )
            .unwrap()
        };
        let stores = Stores { fixture: self, databases: (0..3).map(open_store).collect() };
        change(&stores);
        stores.databases.into_iter().for_each(|database| database.flush().unwrap());
        self.cluster.start_all().unwrap();
    }
}

pub(crate) struct Stores<'a> {
    pub(crate) fixture: &'a Fixture,
    databases: Vec<DB>,
}

impl Stores<'_> {
    pub(crate) fn list_keys(&self, server: usize) -> Vec<StoreKey> {
        let pairs = self.databases[server].iterator(IteratorMode::Start);
        let keys = pairs.map(|pair| StoreKey::decode(&pair.unwrap().0).unwrap());
        keys.filter(|key| *key != StoreKey::ShardState).collect()
    }

    pub(crate) fn delete_key(&self, server: usize, key: &StoreKey) {
        assert!(self.databases[server].get(key.encode()).unwrap().is_some(), "{key:?}");
        self.databases[server].delete(key.encode()).unwrap();
    }

    pub(crate) fn put_value(&self, server: usize, key: &StoreKey, value: &impl Serialize) {
        self.databases[server].put(key.encode(), encode_value(value)).unwrap();
    }

    pub(crate) fn change_value<T: Serialize + DeserializeOwned>(
        &self,
        server: usize,
        key: &StoreKey,
        change: impl FnOnce(&mut T),
    ) {
        let mut value =
            decode_value(&self.databases[server].get(key.encode()).unwrap().unwrap()).unwrap();
        change(&mut value);
        self.put_value(server, key, &value);
    }

    pub(crate) fn change_stripe(
        &self,
        server: usize,
        path: &str,
        change: impl FnOnce(&mut Stripe),
    ) {
        self.change_value(server, &StoreKey::Stripe(self.fixture.get_inode(path)), change);
    }

    /// Makes `name` name the inode at the path `target`, or nothing, and keeps the counts right.
    pub(crate) fn set_entry(
        &self,
        server: usize,
        directory: &str,
        name: &str,
        target: Option<&str>,
    ) {
        let name = Name::new(name).unwrap();
        self.change_stripe(server, directory, |stripe| {
            let entries = stripe.inline_entries.as_mut().unwrap();
            entries.retain(|entry| entry.name != name);
            entries
                .extend(target.map(|path| DirectoryEntry { name, node: self.fixture.tree[path] }));
            entries.sort_by_key(|entry| entry.name.clone());
            stripe.entry_count = entries.len() as u64;
            stripe.subdirectory_count =
                entries.iter().filter(|it| it.node.is_directory()).count() as u32;
        });
    }
}
