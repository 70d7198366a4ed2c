//! A request ID is applied at most once, and every retry gets the first answer.

use varve_client::{Changed, Error, Request};
use varve_proto::{Change, Errno, LayoutRequest, MetadataServerId, ShardId};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine};

use crate::support::*;

fn prepare_request(cluster: &mut Cluster, client_index: usize, change: Change) -> Request {
    cluster
        .run_task(client_index, async move |client| client.prepare_request(change).await)
        .unwrap()
}

fn submit_request(
    cluster: &mut Cluster,
    client_index: usize,
    request: &Request,
) -> Result<Changed, Error> {
    let request = request.clone();
    cluster.run_task(client_index, async move |client| client.submit_request(&request).await)
}

fn restart_server(cluster: &mut Cluster, id: MetadataServerId) {
    cluster.apply_fault(Fault::CutPower(id));
    cluster.apply_fault(Fault::StartServer(id));
}

#[test]
fn retry_gets_the_first_layout_although_one_of_its_servers_is_dead() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[1]);
    let layout = LayoutRequest::StripeCount(-1);
    let request = prepare_request(
        &mut cluster,
        0,
        Change::Mkdir { parent, name: create_name("job"), mode: 0o755, layout },
    );
    let first = submit_request(&mut cluster, 0, &request).unwrap();
    cluster.write_checkpoint(ShardId(1));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    restart_server(&mut cluster, MetadataServerId(1));
    assert_eq!(submit_request(&mut cluster, 1, &request), Ok(first));
}

#[test]
fn retry_gets_the_first_error_although_its_cause_is_gone() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request =
        prepare_request(&mut cluster, 0, Change::create_unlink(parent, create_name("file")));
    assert_eq!(submit_request(&mut cluster, 0, &request), Err(Errno::ENOENT.into()));
    cluster.create_file("/parent/file");
    restart_server(&mut cluster, MetadataServerId(1));
    assert_eq!(submit_request(&mut cluster, 1, &request), Err(Errno::ENOENT.into()));
    assert!(cluster.read_tree().contains_key("/parent/file"));
}

#[test]
fn confirmed_acknowledgement_survives_a_power_loss() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_create(parent, create_name("file")));
    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(1), MILLISECOND * 200));
    let copy = request.clone();
    cluster.run_task(0, async move |client| client.acknowledge_request(&copy).await).unwrap();
    restart_server(&mut cluster, MetadataServerId(1));
    let result = submit_request(&mut cluster, 1, &request);
    assert_eq!(result, Err(Error::Expired { server: MetadataServerId(1), shard: ShardId(1) }));
}

#[test]
fn copy_that_joins_an_acknowledged_request_expires_when_the_attempt_ends() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_mkdir(parent, "new", &[2]));
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(2)));
    let [original, acknowledged] = [request.clone(), request.clone()];
    let _original = cluster.spawn_task(0, async move |it| it.submit_request(&original).await);
    cluster.run_for(MILLISECOND * 20);
    cluster.run_task(0, async move |it| it.acknowledge_request(&acknowledged).await).unwrap();
    let copy = cluster.spawn_task(1, async move |it| it.submit_request(&request).await);
    cluster.run_for(MILLISECOND * 20);
    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(2)));
    assert_eq!(
        cluster.finish_task(&copy),
        Err(Error::Expired { server: MetadataServerId(1), shard: ShardId(1) })
    );
    assert!(cluster.read_tree().contains_key("/parent/new"));
}

#[test]
fn clients_with_equal_sequence_numbers_are_kept_apart_across_a_crash() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    let first = prepare_request(&mut cluster, 0, build_create(parent, create_name("first")));
    restart_server(&mut cluster, MetadataServerId(2));
    let second = prepare_request(&mut cluster, 1, build_create(parent, create_name("second")));
    assert_eq!((first.id.slot, first.id.sequence), (second.id.slot, second.id.sequence));
    for request in [first, second] {
        submit_request(&mut cluster, 0, &request).unwrap();
    }
    assert_eq!(cluster.read_tree().len(), 3);
}

#[test]
fn copy_that_arrives_beside_the_running_original_shares_its_reply() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_mkdir(parent, "new", &[2]));
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(2)));
    let tasks = [0, 1].map(|index| {
        let request = request.clone();
        cluster.spawn_task(index, async move |client| client.submit_request(&request).await)
    });
    cluster.run_for(MILLISECOND * 50);
    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(2)));
    let [first, second] = tasks.map(|task| cluster.finish_task(&task).unwrap());
    assert_eq!(first, second);
}

#[test]
fn copy_that_arrives_after_later_requests_is_not_executed() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_create(parent, create_name("file")));
    cluster.run_task(1, async move |client| client.read_directory_of(parent).await).unwrap();
    cluster.set_blocked(Machine::Client(1), get_machine(1), true);
    let (late_request, acknowledged_request) = (request.clone(), request.clone());
    let late_copy =
        cluster.spawn_task(1, async move |client| client.submit_request(&late_request).await);

    submit_request(&mut cluster, 0, &request).unwrap();
    cluster
        .run_task(0, async move |client| client.acknowledge_request(&acknowledged_request).await)
        .unwrap();
    cluster.run_change(Change::create_unlink(parent, create_name("file"))).unwrap();
    cluster.set_blocked(Machine::Client(1), get_machine(1), false);
    assert_eq!(
        cluster.finish_task(&late_copy),
        Err(Error::Expired { server: MetadataServerId(1), shard: ShardId(1) })
    );
    assert_eq!(cluster.read_tree().len(), 1);
}

#[test]
fn known_id_with_other_arguments_is_refused() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_create(parent, create_name("first")));
    submit_request(&mut cluster, 0, &request).unwrap();
    let altered = Request { change: build_create(parent, create_name("second")), ..request };
    assert!(matches!(submit_request(&mut cluster, 0, &altered), Err(Error::Rejected(_))));
    assert_eq!(cluster.read_tree().len(), 2);
}

#[test]
fn session_ages_only_while_its_server_is_serving() {
    let mut config = ClusterConfig::new(2, 1);
    config.settings.session_timeout = SECOND * 20;
    let mut cluster = Cluster::start_cluster(config);
    let parent = cluster.create_directory("/parent", &[1]);
    let request = prepare_request(&mut cluster, 0, build_create(parent, create_name("file")));
    let first = submit_request(&mut cluster, 0, &request);
    cluster.apply_fault(Fault::KillServer(MetadataServerId(1)));
    cluster.run_for(SECOND * 60);
    cluster.finish_scenario();
    cluster.run_for(SECOND * 10);
    assert_eq!(submit_request(&mut cluster, 1, &request), first);

    cluster.run_for(SECOND * 30);
    assert_eq!(
        submit_request(&mut cluster, 1, &request),
        Err(Error::Expired { server: MetadataServerId(1), shard: ShardId(1) })
    );
}
