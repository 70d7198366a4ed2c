//! Faults of a server's links that its heartbeats survive.

use varve_proto::{Change, DirectoryHandle, MetadataServerId, NewFile};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine};

use crate::support::*;

const FAULTY_SERVER: u8 = 1;

fn start_replicated_cluster() -> (Cluster, DirectoryHandle) {
    let mut cluster =
        Cluster::start_cluster(ClusterConfig { replica_count: 3, ..ClusterConfig::new(6, 1) });
    cluster.wait_until_replicated();
    let parent = cluster.create_directory("/parent", &[FAULTY_SERVER]);
    cluster.run_for(SECOND * 5);
    (cluster, parent)
}

/// Returns whether each of `clients` creates a symbolic link of 3,000 bytes within 7 s.
fn create_links(cluster: &mut Cluster, parent: DirectoryHandle, clients: &[usize]) -> bool {
    let tasks = Vec::from_iter(clients.iter().map(|&index| {
        let name = create_name(&format!("{index}-{:?}", cluster.get_time()));
        let file = NewFile::Symlink { target: vec![b'a'; 3000] };
        let change = Change::Create { parent, name, file, mode: 0 };
        cluster.spawn_task(index, async move |client| {
            client.with_timeout(SECOND * 7).change(change).await.is_ok()
        })
    }));
    tasks.iter().all(|task| cluster.finish_task(task))
}

fn get_entry(cluster: &Cluster) -> &varve_replica::GroupEntry {
    let map = cluster.get_host(MetadataServerId(0)).unwrap().get_replicator().get_map();
    &map.groups[usize::from(FAULTY_SERVER)]
}

#[test]
fn shard_serves_while_links_of_its_leader_lose_large_packets() {
    let outbound_links = [0, 2, 3, 4, 5].map(|peer| (FAULTY_SERVER, peer));
    let all_links = [outbound_links, outbound_links.map(|(server, peer)| (peer, server))].concat();
    for link_count in [1, 5, 10] {
        let (mut cluster, parent) = start_replicated_cluster();
        assert!(get_entry(&cluster).has_member(MetadataServerId(2)));
        let links = if link_count == 1 { &all_links[1..2] } else { &all_links[..link_count] };
        for byte_count in [Some(1400), None] {
            for &(source, destination) in links {
                let [source, destination] = [source, destination].map(get_machine);
                cluster.apply_fault(Fault::SetMaxFrameBytes { source, destination, byte_count });
            }
            // Only the first round waits for the timeout of a stalled connection.
            for timeout in [SECOND * 7].into_iter().chain([SECOND; 20]) {
                cluster.run_for(SECOND);
                let start_time = cluster.get_time();
                assert!(create_links(&mut cluster, parent, &[0]));
                let name = format!("{start_time:?}");
                cluster.run_change(build_mkdir(parent, &name, &[0, 1, 2, 3, 4, 5])).unwrap();
                assert!(cluster.get_time() - start_time < timeout, "{links:?}");
                assert!(get_entry(&cluster).members.len() >= 2, "{links:?}");
            }
        }
        cluster.wait_until_replicated();
    }
}

#[test]
fn leader_that_no_client_reaches_hands_over_and_keeps_its_copy() {
    let (mut cluster, parent) = start_replicated_cluster();
    let set_blocked = |cluster: &mut Cluster, index, is_blocked| {
        let (client, server) = (Machine::Client(index), get_machine(FAULTY_SERVER));
        cluster.set_blocked(client, server, is_blocked);
        cluster.set_blocked(server, client, is_blocked);
    };
    assert!(create_links(&mut cluster, parent, &[0, 1]));
    set_blocked(&mut cluster, 0, true);
    assert!(!create_links(&mut cluster, parent, &[0]));
    assert_eq!(get_entry(&cluster).leader, MetadataServerId(FAULTY_SERVER));

    set_blocked(&mut cluster, 1, true);
    // The second round follows the return of the shard.
    for _ in 0..2 {
        assert!(create_links(&mut cluster, parent, &[0, 1]));
        assert_eq!(get_entry(&cluster).members.len(), 3);
        cluster.run_for(SECOND * 65);
        assert_eq!(get_entry(&cluster).leader, MetadataServerId(FAULTY_SERVER));
    }
}

#[test]
fn leader_that_receives_no_large_packet_of_any_machine_is_replaced() {
    let (mut cluster, parent) = start_replicated_cluster();
    let (destination, byte_count) = (get_machine(FAULTY_SERVER), Some(1400));
    for source in [0, 2, 3, 4, 5].map(get_machine).into_iter().chain([Machine::Client(0)]) {
        cluster.apply_fault(Fault::SetMaxFrameBytes { source, destination, byte_count });
    }
    // The client's connection stalls first, and then those of the peers.
    create_links(&mut cluster, parent, &[0]);
    assert!(create_links(&mut cluster, parent, &[0]));
}
