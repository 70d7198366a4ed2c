//! A server that runs, but is much slower than its peers.

use std::time::Duration;

use varve_cluster::faults::Stalls;
use varve_cluster::testing::wait_until;
use varve_proto::MetadataServerId;

use crate::support::*;

/// Together, they keep the request rate above that of an idle cluster, also on a busy machine.
const READER_COUNT: usize = 32;

#[test]
fn status_and_log_name_a_stalling_server_and_its_delay() {
    let (cluster, server) = (start_cluster(4), MetadataServerId(2));
    let load = Load::start_jobs(&cluster);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build().unwrap();
    let _context = runtime.enter();
    let client = varve_client::Client::from_cluster_file(cluster.get_config_path()).unwrap();
    for reader in 0..READER_COUNT {
        let client = client.clone();
        runtime.spawn(async move {
            for index in 0u64.. {
                client.stat(format!("/scratch/absent-{reader}-{index}")).await.ok();
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    let [duration, period] = [120, 200].map(Duration::from_millis);
    let stalls = Stalls::start_stalls(&cluster, server, duration, period);
    wait_until("the status names the delay", || {
        let problems = read_status(&cluster)["problems"].to_string();
        let prefix = "metadata server 2 is slow: its shards move away, because its ";
        problems.split('"').any(|it| it.starts_with(prefix) && it.ends_with("ms on other servers"))
    });
    let log = std::fs::read_to_string(cluster.get_log_path(server)).unwrap();
    assert!(log.contains("so its shards move away: its "), "{log}");
    drop(stalls);
    load.verify_jobs(&cluster);
}
