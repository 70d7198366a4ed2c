//! Requests and jobs on stores that panic.

use std::sync::Arc;

use parking_lot::Mutex;
use varve_proto::{Change, ChangeOutput, Errno, ShardMessage};

use crate::harness::{Client, Cluster, create_file_change};
use crate::replication::{SHARD, assert_files_exist, wait_for};

const PANICKING_JOB_ID: u32 = 13;

/// Returns `None` unless `change` has a final result.
async fn submit_panicking_change(
    mut client: Client,
    change: &Change,
) -> Option<Result<ChangeOutput, Errno>> {
    client.credentials.job_id = PANICKING_JOB_ID;
    match client.submit_change(change.clone()).await? {
        ShardMessage::Changed { reply, .. } => Some(reply.result),
        _ => None,
    }
}

#[tokio::test]
async fn change_and_query_that_panic_on_each_leader_end_with_eio() {
    let (cluster, directory) = Cluster::start_replicated_with(|options| {
        options.settings.panicking_job_id = Some(PANICKING_JOB_ID)
    })
    .await;
    let change = create_file_change(directory, "new");
    let submit_change =
        async || submit_panicking_change(cluster.connect_leader(0, SHARD).await, &change).await;
    assert_eq!(wait_for("the change's result", submit_change).await, Err(Errno::EIO));
    let look_up = async || {
        let mut client = cluster.connect_leader(0, SHARD).await;
        client.credentials.job_id = PANICKING_JOB_ID;
        client.try_look_up(directory, "0").await
    };
    assert_eq!(wait_for("the lookup's result", look_up).await, Err(Errno::EIO));
    cluster.wait_until_replicated().await;
    let mut client = cluster.connect_leader(0, SHARD).await;
    client.run_change(change).await.unwrap();
    assert_files_exist(client, directory).await;
}

#[tokio::test]
async fn participant_without_replicas_refuses_a_change_after_two_exits() {
    let mut cluster = Cluster::create(2);
    cluster.adjust_options = Box::new(|options| {
        options.settings.panicking_job_id = (options.server.0 == 1).then_some(PANICKING_JOB_ID)
    });
    for index in 0..2 {
        cluster.format_server(index);
        cluster.start_server(index);
    }
    let mkdir = cluster.create_mkdir("directory", &[1]);
    for _ in 0..2 {
        cluster.wait_until_connected().await;
        let (client, server) = (cluster.connect_client(0).await, cluster.take_server(1));
        let exit = tokio::task::spawn_blocking(|| server.wait_until_stopped());
        tokio::select! {
            biased;
            result = exit => assert!(format!("{:#}", result.unwrap().unwrap_err()).contains("injected fault")),
            () = async {
                assert_eq!(submit_panicking_change(client, &mkdir).await, None);
                std::future::pending().await
            } => {}
        }
        cluster.start_server(1);
    }
    cluster.wait_until_connected().await;
    let submit_change =
        async || submit_panicking_change(cluster.connect_client(0).await, &mkdir).await;
    assert_eq!(wait_for("the change's result", submit_change).await, Err(Errno::EIO));
    cluster.connect_client(0).await.make_directory(mkdir).await;
}

/// The names of the threads whose next access to a store panics.
#[derive(Clone, Default)]
struct PanickingThreads(Arc<Mutex<Vec<&'static str>>>);

impl PanickingThreads {
    fn install_hook(&self, options: &mut varve_mds::ServerOptions) {
        let names = self.0.clone();
        options.store_hook = Some(Arc::new(move || {
            let thread = std::thread::current();
            let index = names.lock().iter().position(|name| Some(*name) == thread.name());
            if let Some(index) = index {
                panic!("injected fault on thread {}", names.lock().remove(index));
            }
        }));
    }
}

#[tokio::test]
async fn panic_in_a_read_of_the_store_fails_only_its_call() {
    let (mut cluster, threads) = (Cluster::create(1), PanickingThreads::default());
    let hook_threads = threads.clone();
    cluster.adjust_options = Box::new(move |options| hook_threads.install_hook(options));
    cluster.format_server(0);
    cluster.start_server(0);
    cluster.wait_until_connected().await;
    let mkdir = cluster.create_mkdir("directory", &[0]);
    let mut client = cluster.connect_client(0).await;
    let directory = client.make_directory(mkdir).await;
    // The entries fill blocks that the start does not cache.
    let names = Vec::from_iter((0..300).map(|index| format!("{index:0200}")));
    for name in &names {
        client.run_change(create_file_change(directory, name)).await.unwrap();
    }
    cluster.write_checkpoint(0).await;
    cluster.take_server(0).stop().unwrap();
    cluster.start_server(0);
    cluster.wait_until_connected().await;

    threads.0.lock().push("read");
    let mut client = cluster.connect_client(0).await;
    assert_eq!(client.look_up(directory, &names[0]).await, Err(Errno::EIO));
    client.look_up(directory, &names[0]).await.unwrap();
}

#[tokio::test]
async fn panics_in_checkpoints_stop_no_server_and_lose_nothing() {
    let threads = PanickingThreads::default();
    let hook_threads = threads.clone();
    let (mut cluster, directory) =
        Cluster::start_replicated_with(move |options| hook_threads.install_hook(options)).await;
    threads.0.lock().extend(["checkpoint", "follow"]);
    wait_for("both panics", async || {
        for index in 0..4 {
            let request = varve_net::AdminRequest::WriteCheckpoint;
            // It fails if its shard stops.
            _ = cluster.connect_admin(index).await.send_request(&request).await;
        }
        threads.0.lock().is_empty().then_some(())
    })
    .await;
    cluster.wait_until_replicated().await;
    for index in 0..4 {
        cluster.write_checkpoint(index).await;
    }
    cluster.take_server(SHARD).stop().unwrap();
    assert_files_exist(cluster.connect_leader(0, SHARD).await, directory).await;
}
