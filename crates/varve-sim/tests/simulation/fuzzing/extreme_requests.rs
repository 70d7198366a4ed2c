//! Every kind of request and of library call, with extreme values, on a cluster that has file
//! contents, snapshots, quotas and its workers.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use serde::Deserialize;
use varve_client::{Client, Error, ExtentKind, File, OpenOptions};
use varve_maintenance::{run_reclaim_worker, run_repair_worker, run_seal_worker};
use varve_namespace::MAX_INLINE_ENTRY_COUNT;
use varve_proto::codec::encode_value;
use varve_proto::{
    AttributeChanges, CatalogRequest, Change, ChangeOutput, ClientId, Credentials, DataChange,
    DataLayout, DataServerId, DiffRequest, FileHandle, FileState, LayoutProposal, LockRequest,
    MAX_FILE_BYTES, Node, ProposedServer, PurgeQuery, Query, QueryOutput, QuotaId, QuotaQuery,
    STRIPE_UNIT_BYTES, Sharing, SnapshotEpoch, SnapshotName,
};
use varve_sim::{Cluster, ClusterConfig, SimulatedShardAccess};

use super::generator::Generator;
use super::outcomes::Outcomes;
use super::{SERVER_COUNT, list_seeds, populate_cluster, restart_servers};
use crate::file_support::{OPEN_LEASE_TERM, create_config};
use crate::support::*;

const WORKER_CLIENT: usize = 2;
const DATA_SERVER_COUNT: u16 = 3;
const FILE_SIZES: [usize; 4] = [0, 100, 20_000, STRIPE_UNIT_BYTES as usize + 1];
const QUOTA_IDS: [QuotaId; 3] = [QuotaId::User(1000), QuotaId::Group(0), QuotaId::Project(7)];

struct Fixture {
    cluster: Cluster,
    /// Running requests add what their replies show.
    generator: Rc<RefCell<Generator>>,
    shards: Vec<Rc<SimulatedShardAccess>>,
    files: Vec<FileHandle>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut config = ClusterConfig {
            server_count: SERVER_COUNT.into(),
            inline_file_bytes: 4096,
            ..create_config(seed, DATA_SERVER_COUNT, 2)
        };
        config.settings.open_lease_term = OPEN_LEASE_TERM;
        config.settings.checkpoint_interval = SECOND;
        config.settings.page_entry_count = 8;
        config.active_version -= u32::from(seed % 4 == 3);
        config.client_options.resize(WORKER_CLIENT + 1, Default::default());
        let (mut cluster, mut generator) = populate_cluster(config);
        let shards = cluster.get_all_shards().iter().map(SimulatedShardAccess::new).map(Rc::new);
        let shards = Vec::from_iter(shards);
        for shard in shards.clone() {
            cluster.spawn_task(WORKER_CLIENT, async move |client| {
                futures::join!(
                    run_seal_worker(&client, &*shard),
                    run_reclaim_worker(&client, &*shard),
                    run_repair_worker(&client, &*shard, SECOND),
                )
            });
        }
        let byte_limit = generator.random.choice([64 << 20, 2 * MAX_FILE_BYTES, u64::MAX]);
        let files =
            cluster.run_task(0, async move |client| create_files(&client, byte_limit).await);
        let files = files.unwrap();
        for id in QUOTA_IDS {
            generator.add_known_value(id);
        }
        for epoch in 0..4 {
            generator.add_known_value(SnapshotEpoch(epoch));
        }
        let mut fixture = Self { cluster, generator: Rc::new(generator.into()), shards, files };
        fixture.rotate_snapshots(0);
        fixture.run_for(SECOND);
        fixture
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.cluster.get_time() + duration;
        while self.cluster.get_time() < end_time {
            self.shards.iter().for_each(|shard| shard.serve_calls(&mut self.cluster));
            self.cluster.spawn_task(WORKER_CLIENT, async |_| ());
            self.cluster.run_for(duration.min(50 * MILLISECOND));
        }
    }

    /// Starts the creation of snapshot `index`, and then the deletion of the third before it.
    fn rotate_snapshots(&mut self, index: i32) {
        let [new_name, old_name] = [index, index - 3].map(get_snapshot_name);
        self.cluster.spawn_task(1, async move |client| {
            client.create_snapshot(&new_name).await?;
            client.delete_snapshot(&old_name).await
        });
    }

    /// Returns one of the files, and a generator that also knows its present state.
    fn focus_on_file(&mut self) -> (FileHandle, Generator) {
        let mut generator = self.generator.borrow_mut().fork_generator();
        let file = *generator.random.choice(&self.files).unwrap();
        let task =
            self.cluster.spawn_task(1, async move |it| it.get_file_state(file.inode, 0).await);
        self.cluster.run_until(SECOND, |_| task.is_finished());
        for _ in 0..4 {
            generator.add_known_value(file.inode);
            generator.add_known_value(file);
            generator.add_known_value(Node::File(file));
        }
        generator.add_known_value(self.cluster.get_client_id(0));
        if let Some(Ok(state)) = task.take_output() {
            add_file_state(&mut generator, state);
        }
        (file, generator)
    }

    /// Replays each log, and checks that the shards serve.
    fn restart_cluster(&mut self) {
        self.run_for(2 * OPEN_LEASE_TERM);
        restart_servers(&mut self.cluster);
        self.cluster.wait_until_connected(self.cluster.get_all_shards());
        self.run_for(2 * OPEN_LEASE_TERM);
        self.cluster.run_task(1, async |client| client.list_quotas().await).unwrap();
    }
}

fn get_snapshot_name(index: i32) -> SnapshotName {
    format!("snapshot{index}").parse().unwrap()
}

async fn create_files(client: &Client, byte_limit: Option<u64>) -> Result<Vec<FileHandle>, Error> {
    let directory = client.lookup_at(client.get_root(), create_name("b")).await?;
    client.set_project_of(directory, 7).await?;
    for id in QUOTA_IDS {
        client.set_quota(id, byte_limit, Some(200)).await?;
    }
    for index in 0..=MAX_INLINE_ENTRY_COUNT {
        client.create(format!("/a/large{index}"), 0o644).await?;
    }
    let mut handles = Vec::new();
    for size in FILE_SIZES {
        let file = client.create_and_open(format!("/b/file{size}"), 0o666).await?;
        file.write_at(0, &vec![1; size]).await?;
        handles.push(file.get_handle());
        file.close().await?;
    }
    Ok(handles)
}

fn add_file_state(generator: &mut Generator, FileState { size, modify_time, data, .. }: FileState) {
    generator.add_known_value(size);
    generator.add_known_value(modify_time);
    let Some(data) = data else { return };
    generator.add_known_value(data.fencing.epoch);
    generator.add_known_value(data.lease.generation);
    generator.add_known_value(data.copy_versions.clone());
    for number in
        [data.compute_content_digest(size), data.layout.revision, data.lease.eviction_count]
    {
        generator.add_known_value(number);
    }
    if let Sharing::Exclusive(holder) = data.lease.sharing {
        (0..4).for_each(|_| generator.add_known_value::<ClientId>(holder));
    }
    for append in &data.lease.pending_appends {
        generator.add_known_value(append.holder);
        generator.add_known_value(append.sequence);
        generator.add_known_value(data.lease.reserved_size);
    }
    data.snapshots
        .frozen
        .iter()
        .flat_map(|it| &it.pending_clone)
        .for_each(|clone| (0..12).for_each(|_| generator.add_known_value(clone.inode)));
    add_layout(generator, &data.layout);
}

fn add_layout(generator: &mut Generator, layout: &DataLayout) {
    let mut servers = Vec::new();
    for (_, copy) in layout.list_copies() {
        generator.add_known_value(copy.get_id());
        generator.add_known_value::<DataServerId>(copy.server);
        let (server, incarnation) = (copy.server, copy.incarnation);
        let domain_index = server.0 as u8;
        let proposed = ProposedServer { server, incarnation, domain_index, is_draining: false };
        if !servers.contains(&proposed) {
            servers.push(proposed);
        }
    }
    generator.add_known_value(LayoutProposal {
        servers,
        default_copy_count: 2,
        settings_version: 0,
    });
}

fn add_query_output(generator: &mut Generator, output: QueryOutput) {
    match output {
        QueryOutput::Listing(listing) => {
            listing.listings.into_iter().for_each(|id| generator.add_known_value(id))
        }
        QueryOutput::Snapshots(snapshots) => {
            for snapshot in snapshots.into_iter().rev().take(1) {
                generator.add_known_value(snapshot.id);
                snapshot.cut.into_iter().for_each(|cut| generator.add_known_value(cut.epoch));
            }
        }
        _ => {}
    }
}

fn add_change_output(generator: &mut Generator, output: ChangeOutput) {
    let ChangeOutput::Created { node, .. } = output else { return };
    generator.add_known_value(node);
    match node {
        Node::File(file) => generator.add_known_value(file),
        Node::Directory(directory) => generator.add_known_value(directory),
    }
}

fn generate_query(
    generator: &mut Generator,
    outcomes: &Outcomes,
) -> (Query, Box<dyn FnOnce(bool)>) {
    let shard = generator.generate_value();
    match generator.random.u8(..10) {
        0 => {
            let query: QuotaQuery = generator.generate_value();
            let record_result = outcomes.start_request(&query);
            (Query::Quota { shard, query: query.into() }, Box::new(record_result))
        }
        1 => {
            let query: PurgeQuery = generator.generate_value();
            let record_result = outcomes.start_request(&query);
            (Query::Purge { shard, query: query.into() }, Box::new(record_result))
        }
        2 if generator.random.bool() => {
            let request: CatalogRequest = generator.generate_value();
            let record_result = outcomes.start_request(&request);
            (Query::Catalog(request), Box::new(record_result))
        }
        2 => {
            let request: DiffRequest = generator.generate_value();
            let record_result = outcomes.start_request(&request.task);
            (wrap_in_snapshot(generator, &Query::Diff(request.into())), Box::new(record_result))
        }
        choice => {
            let query: Query = generator.generate_value();
            let record_result = Box::new(outcomes.start_request(&query));
            (if choice < 5 { wrap_in_snapshot(generator, &query) } else { query }, record_result)
        }
    }
}

fn wrap_in_snapshot(generator: &mut Generator, query: &Query) -> Query {
    let snapshot = generator.generate_value();
    Query::AtSnapshot { snapshot, shards: query.get_shards(), query: encode_value(query) }
}

fn generate_change(
    generator: &mut Generator,
    file: FileHandle,
    outcomes: &Outcomes,
) -> (Change, Box<dyn FnOnce(bool)>) {
    if generator.random.u8(..4) == 0 {
        let change: Change = generator.generate_value();
        let record_result = outcomes.start_request(&change);
        return (change, Box::new(record_result));
    }
    let change: DataChange = generator.generate_value();
    let record_result = outcomes.start_request(&change);
    (Change::Data { inode: file.inode, change }, Box::new(record_result))
}

/// The requests break the clients' protocol, so only the absence of a panic is checked.
#[test]
fn extreme_requests_cause_no_panic() {
    let outcomes = Outcomes::default();
    for seed in list_seeds(4) {
        let mut fixture = Fixture::new(seed);
        for step in 1..1500 {
            let (file, mut generator) = fixture.focus_on_file();
            let credentials: Credentials = generator.generate_value();
            let shared_generator = fixture.generator.clone();
            if generator.random.u8(..3) == 0 {
                let (query, record_result) = generate_query(&mut generator, &outcomes);
                fixture.cluster.spawn_task(0, async move |client| {
                    let result = client.with_credentials(credentials).query(query).await;
                    record_result(
                        result
                            .map(|it| add_query_output(&mut shared_generator.borrow_mut(), it))
                            .is_ok(),
                    )
                });
            } else {
                let (change, record_result) = generate_change(&mut generator, file, &outcomes);
                fixture.cluster.spawn_task(0, async move |client| {
                    let result = client.with_credentials(credentials).change(change).await;
                    record_result(
                        result
                            .map(|it| {
                                add_change_output(&mut shared_generator.borrow_mut(), it.output)
                            })
                            .is_ok(),
                    )
                });
            }
            if step % 200 == 0 {
                fixture.rotate_snapshots(step / 200);
            }
            fixture.run_for(10 * MILLISECOND);
        }
        fixture.restart_cluster();
    }
    outcomes.check_successes(80);
}

#[test]
fn clone_gets_no_size_beyond_the_limit_of_a_file() {
    let Fixture { mut cluster, files, .. } = Fixture::new(0);
    let inode = files[2].inode;
    let size = cluster.run_task(0, async move |client| {
        let (holder, method) = (client.get_client_id(), varve_proto::CloneMethod::Copy);
        let change = DataChange::BeginClone { holder, method, offsets: 0..MAX_FILE_BYTES };
        client.change(Change::Data { inode, change }).await.unwrap();
        let data = client.get_file_state(inode, 0).await.unwrap().data.unwrap();
        let clone = data.snapshots.frozen.unwrap().pending_clone.unwrap().inode;
        let change =
            DataChange::FinishClone { clone, size: u64::MAX, versions: Default::default() };
        client.change(Change::Data { inode, change }).await.unwrap();
        client.change(Change::Data { inode: clone, change: DataChange::RaiseEpoch }).await.unwrap();
        client.get_file_state(clone, 0).await.unwrap().size
    });
    assert_eq!(size, MAX_FILE_BYTES);
}

/// What a program can ask of the library or of a mount.
#[derive(Debug, Deserialize)]
enum FileCall {
    Read { offset: u64, length: u16 },
    ReadWithoutLimit { offset: u64 },
    Write { offset: u64, length: u16 },
    WriteDurably { offset: Option<u64>, length: u16 },
    Append { length: u16 },
    FindExtent { offset: u64, is_hole: bool },
    PunchHole(Range<u64>),
    Allocate(Range<u64>),
    Truncate(u64),
    Sync,
    SetLock(LockRequest),
    FindLockConflict(LockRequest),
    SetAttributes(AttributeChanges),
    Stat,
    Statfs,
    SetQuota(QuotaId, Option<u64>, Option<u64>),
    ReadSnapshot { epoch: SnapshotEpoch, offset: u64, length: u16 },
}

impl FileCall {
    async fn run_call(self, client: &Client, file: &File) -> Result<(), Error> {
        let create_bytes = |length: u16| vec![2; length.into()];
        let node = Node::File(file.get_handle());
        match self {
            Self::Read { offset, length } => file.read_at(offset, length.into()).await.map(drop),
            // The reply takes as much memory as the file has bytes after `offset`.
            Self::ReadWithoutLimit { offset } => {
                file.read_at(offset.max(MAX_FILE_BYTES - 4096), usize::MAX).await.map(drop)
            }
            Self::Write { offset, length } => file.write_at(offset, &create_bytes(length)).await,
            Self::WriteDurably { offset, length } => {
                file.write_prefix_durably(offset, &create_bytes(length)).await.map(drop)
            }
            Self::Append { length } => file.append(&create_bytes(length)).await.map(drop),
            Self::FindExtent { offset, is_hole } => {
                let kind = if is_hole { ExtentKind::Hole } else { ExtentKind::Data };
                file.find_extent(offset, kind).await.map(drop)
            }
            Self::PunchHole(range) => file.punch_hole(range).await,
            // A simulated disk keeps each allocated block in memory.
            Self::Allocate(Range { start, end }) if end <= MAX_FILE_BYTES => {
                file.allocate(start.max(end.saturating_sub(1 << 16))..end).await
            }
            Self::Allocate(range) => file.allocate(range).await,
            Self::Truncate(size) => file.truncate(size).await,
            Self::Sync => file.sync().await,
            Self::SetLock(request) => file.set_lock(request).await,
            Self::FindLockConflict(request) => file.find_lock_conflict(request).await.map(drop),
            Self::SetAttributes(changes) => client.set_attributes_of(node, changes).await.map(drop),
            Self::Stat => client.get_attributes_of(node).await.map(drop),
            Self::Statfs => client.statfs().await.map(drop),
            Self::SetQuota(id, bytes, inodes) => {
                client.set_quota(id, bytes, inodes).await.map(drop)
            }
            Self::ReadSnapshot { epoch, offset, length } => {
                let client = client.at_snapshot(epoch)?;
                let file = client.open_file(file.get_handle(), OpenOptions::READ).await?;
                file.read_at(offset, length.into()).await.map(drop)
            }
        }
    }
}

#[test]
fn library_calls_with_extreme_values_end_without_a_panic() {
    let outcomes = Outcomes::default();
    for seed in list_seeds(4) {
        let mut fixture = Fixture::new(seed);
        let open_files = [0, 1].map(|index| {
            let handles = fixture.files.clone();
            fixture.cluster.run_task(index, async |client| {
                let files =
                    handles.into_iter().map(|it| client.open_file(it, OpenOptions::READ_WRITE));
                Rc::new(futures::future::try_join_all(files).await.unwrap())
            })
        });
        for step in 1..300 {
            let (handle, mut generator) = fixture.focus_on_file();
            let call: FileCall = generator.generate_value();
            let (description, record_result) = (format!("{call:?}"), outcomes.start_request(&call));
            let client_index = usize::from(generator.random.u8(..8) == 0);
            let files = open_files[client_index].clone();
            let task = fixture.cluster.spawn_task(client_index, async move |client| {
                let file = files.iter().find(|file| file.get_handle() == handle).unwrap();
                record_result(call.run_call(&client, file).await.is_ok())
            });
            let deadline = fixture.cluster.get_time() + 120 * SECOND;
            while !task.is_finished() {
                assert!(fixture.cluster.get_time() < deadline, "{description} does not end");
                fixture.run_for(10 * MILLISECOND);
            }
            if step % 50 == 0 {
                fixture.rotate_snapshots(step / 50);
            }
        }
        fixture.restart_cluster();
    }
    outcomes.check_successes(90);
}
