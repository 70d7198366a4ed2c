//! What one client's calls mean for the writes, the size and the time that another one sees.

use std::collections::BTreeSet;
use std::rc::Rc;

use varve_client::{Error, File};
use varve_proto::{
    AttributeChanges, ClientId, DataChange, DataState, Errno, Node, STRIPE_UNIT_BYTES, Space,
    Timestamp, WriteSummary,
};
use varve_sim::{Cluster, DataFault, Fault, Machine};

use crate::file_support::{
    change_data, create_config, open_on_both_clients, open_shared_file, read_bytes, read_data_state,
};
use crate::support::{MILLISECOND, SECOND, Script, create_name, get_machine};

/// Returns a write-shared file of five bytes, with stripes on two servers.
pub(crate) fn open_write_shared_file(copy_count: u8) -> (Cluster, [Rc<File>; 2], DataState) {
    let mut cluster = Cluster::start_cluster(create_config(1, 2, copy_count));
    cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
    let files = open_on_both_clients(&mut cluster);
    for index in [0, 1, 0, 1, 0] {
        let file = files[index].clone();
        cluster.run_task(index, async move |_| file.write_at(0, b"first").await.unwrap());
    }
    let data = read_data_state(&mut cluster, &files[0]);
    assert!(data.lease.sharing.is_shared());
    (cluster, files, data)
}

#[test]
fn sync_makes_the_returned_write_of_another_client_durable() {
    let (mut cluster, files) = open_shared_file();
    let [writer, syncer] = files.clone();
    cluster.run_task(0, async move |_| writer.append(b"+1").await.unwrap());
    cluster.run_task(1, async move |_| syncer.sync().await.unwrap());
    cluster.apply_fault(Fault::RestartClient(0));
    assert_eq!(read_bytes(&mut cluster, &files, 1), b"first+1");
}

#[test]
fn long_unaligned_write_is_split_only_between_units() {
    const END: u64 = 5 * STRIPE_UNIT_BYTES;
    let (mut cluster, [writer, _], _) = open_write_shared_file(1);
    let inode = writer.get_handle().inode;
    let bytes = vec![1; END as usize - 100];
    cluster.spawn_task(0, async move |_| writer.write_at(100, &bytes).await.unwrap());
    let mut size = 0;
    while size < END {
        cluster.run_for(MILLISECOND / 10);
        size = cluster.run_task(1, async move |it| it.get_file_state(inode, 0).await.unwrap().size);
        assert!(size == 5 || size.is_multiple_of(STRIPE_UNIT_BYTES), "size {size}");
    }
}

#[test]
fn size_is_final_when_a_refused_write_returns() {
    let (mut cluster, files, data) = open_write_shared_file(1);
    let server = data.layout.stripes[1].get_primary().server;
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFreeSpace(Some(Space::ZERO))));
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
    change_data(&mut cluster, &files[0], DataChange::RaiseEpoch);
    let file = files[0].clone();
    let write = async move |_| file.write_at(STRIPE_UNIT_BYTES - 100, &[1; 200]).await;
    assert_eq!(cluster.run_task(0, write).unwrap_err(), Errno::ENOSPC);
    let sizes = [0, 1, 2].map(|_| {
        let size = cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size);
        cluster.run_for(3 * SECOND);
        size
    });
    assert_eq!(sizes, [sizes[0]; 3]);
}

#[test]
fn write_changes_the_time_after_a_write_from_a_faster_clock() {
    let (mut cluster, files, data) = open_write_shared_file(1);
    let get_time = |cluster: &mut Cluster| {
        cluster.run_task(1, async |client| client.stat("/file").await.unwrap().modify_time)
    };
    let time = Timestamp(get_time(&mut cluster).0 + 60_000_000_000);
    let writes = WriteSummary { size: 5, time, ..WriteSummary::default() };
    let (holder, epoch) = (ClientId(1), data.fencing.epoch);
    let commit = DataChange::CommitShared {
        holder,
        epoch,
        writes,
        append_sequence: 0,
        is_from_writer: true,
    };
    change_data(&mut cluster, &files[0], commit);
    let file = files[0].clone();
    cluster.run_task(0, async move |_| file.write_at(0, b"later").await.unwrap());
    assert!(get_time(&mut cluster) > time);
}

#[test]
fn stat_returns_the_mode_and_the_size_of_one_instant() {
    let (mut cluster, [file, _]) = open_shared_file();
    let node = Node::File(file.get_handle());
    let owner_shard = Machine::Server(node.get_inode().get_owner_shard().to_unreplicated_server());
    let (source, latency) = (Machine::Client(1), 10 * MILLISECOND);
    cluster.apply_fault(Fault::SetAddedLatency { source, destination: owner_shard, latency });
    let changes = |mode| AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
    cluster
        .run_task(0, async move |client| client.set_attributes("/file", changes(5)).await.unwrap());
    let writer = cluster.spawn_task(0, async move |client| {
        for mode in 6..500 {
            client.set_attributes("/file", changes(mode)).await.unwrap();
            file.append(b"+").await.unwrap();
        }
    });
    while !writer.is_finished() {
        let attributes =
            cluster.run_task(1, async move |it| it.get_attributes_of(node).await.unwrap());
        let (mode, size) = (u64::from(attributes.permissions.mode), attributes.size);
        assert!(mode == size || mode == size + 1, "mode {mode}, size {size}");
        cluster.run_for(MILLISECOND);
    }
}

#[test]
fn stat_of_the_old_name_never_has_the_change_time_of_the_rename() {
    for (delay, is_by_path) in (0..60).step_by(4).flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, [file, _]) = open_shared_file();
        let shard = file.get_handle().inode.get_owner_shard();
        let writer = file.clone();
        let expected = cluster.run_task(0, async move |client| {
            writer.append(b"+").await.unwrap();
            client.stat("/file").await.unwrap().change_time
        });
        let destination = Machine::Server(shard.to_unreplicated_server());
        let (source, latency) = (Machine::Client(1), 10 * MILLISECOND);
        cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
        let stat = cluster.spawn_task(1, async move |client| match is_by_path {
            true => client.stat("/file").await,
            false => client.stat_at(client.get_root(), create_name("file")).await,
        });
        cluster.run_for(delay * MILLISECOND);
        cluster.run_task(0, async |client| client.rename("/file", "/moved").await.unwrap());
        match cluster.finish_task(&stat) {
            Ok(attributes) => assert_eq!(attributes.change_time, expected, "after {delay} ms"),
            Err(error) => assert_eq!(error, Errno::ENOENT),
        }
    }
}

#[test]
fn write_that_is_refused_after_its_first_unit_returns_a_short_count() {
    for is_append in [false, true] {
        let (mut cluster, [file, _reader], data) = open_write_shared_file(1);
        let server = data.layout.stripes[1].get_primary().server;
        cluster.apply_fault(Fault::DataServer(server, DataFault::SetFreeSpace(Some(Space::ZERO))));
        cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
        cluster.run_task(0, async move |_| {
            file.write_at(STRIPE_UNIT_BYTES - 101, b"x").await.unwrap();
            let write_prefix = async |offset| match is_append {
                true => file.append_prefix(&[1; 200]).await,
                false => file.write_prefix_at(offset, &[1; 200]).await,
            };
            assert_eq!(write_prefix(STRIPE_UNIT_BYTES - 100).await, Ok(100));
            assert_eq!(write_prefix(STRIPE_UNIT_BYTES).await, Err(Errno::ENOSPC.into()));
        });
        let size = cluster.run_task(1, async |client| client.stat("/file").await.unwrap().size);
        assert_eq!(size, STRIPE_UNIT_BYTES);
    }
}

#[test]
fn refused_write_at_keeps_its_earlier_units() {
    let (mut cluster, [file, _reader], data) = open_write_shared_file(1);
    let server = data.layout.stripes[1].get_primary().server;
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFreeSpace(Some(Space::ZERO))));
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
    let prefix = cluster.run_task(0, async move |_| {
        let offset = STRIPE_UNIT_BYTES - 100;
        let error = file.write_at(offset, &[1; 200]).await.unwrap_err();
        assert!(matches!(error, varve_client::Error::OutcomeUnknown { .. }), "{error:?}");
        assert!(error == Errno::ENOSPC && !error.is_retryable(), "{error:?}");
        file.read_at(offset, 100).await.unwrap()
    });
    assert_eq!(prefix[..], [1; 100]);
}

#[test]
fn write_beside_the_immutable_flag_succeeds_exactly_if_it_is_in_the_file() {
    for copy_count in [1, 2] {
        let mut interrupted_results = BTreeSet::new();
        for event_count in 0..60 {
            let (mut cluster, [file, reader], _) = open_write_shared_file(copy_count);
            let write = cluster.spawn_task(0, async move |_| file.write_at(0, b"second").await);
            if cluster.run_events(event_count, || write.is_finished()) {
                break;
            }
            cluster.set_blocked(Machine::Client(0), get_machine(0), true);
            let flag = cluster.spawn_task(1, async |client| {
                let node = client.stat("/file").await?.node;
                client.set_immutable(node, true).await
            });
            let is_interrupted = cluster.run_until(SECOND * 5, |_| flag.is_finished());
            cluster.set_blocked(Machine::Client(0), get_machine(0), false);
            cluster.finish_task(&flag).unwrap();
            let result = cluster.finish_task(&write);
            interrupted_results.extend(is_interrupted.then_some(result.is_ok()));
            let contents = cluster.run_task(1, async move |_| reader.read_at(0, 10).await.unwrap());
            match (result, &contents[..]) {
                (Ok(()), b"second") | (Err(Error::Errno(Errno::EPERM)), b"first") => {}
                other => panic!("with {copy_count} copies, after {event_count} events: {other:?}"),
            }
        }
        assert!(interrupted_results.contains(&true), "the flag has interrupted no applied write");
    }
}
