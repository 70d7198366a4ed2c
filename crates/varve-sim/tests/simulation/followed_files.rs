//! A client that keeps appending keeps its exclusive lease beside a reader.

use std::rc::Rc;

use varve_client::File;
use varve_proto::Sharing;
use varve_sim::Cluster;

use crate::file_support::{open_shared_file, read_data_state};
use crate::support::SECOND;

fn append_bytes(cluster: &mut Cluster, writer: &Rc<File>, count: usize) {
    let writer = writer.clone();
    cluster.run_task(0, async move |_| {
        for _ in 0..count {
            writer.append(b"+").await.unwrap();
        }
    });
}

fn read_file(cluster: &mut Cluster, reader: &Rc<File>) -> Vec<u8> {
    let reader = reader.clone();
    cluster.run_task(1, async move |_| reader.read_at(0, 1 << 20).await.unwrap().into())
}

#[test]
fn reader_gets_all_appends_and_leaves_the_lease_until_an_overwrite() {
    let (mut cluster, [writer, reader]) = open_shared_file();
    append_bytes(&mut cluster, &writer, 40);
    let generation = read_data_state(&mut cluster, &reader).lease.generation;
    for size in 46..50 {
        append_bytes(&mut cluster, &writer, 1);
        assert_eq!(read_file(&mut cluster, &reader).len(), size);
    }
    assert_eq!(read_data_state(&mut cluster, &reader).lease.generation, generation);
    let file = writer.clone();
    cluster.run_task(0, async move |_| file.write_at(0, b"F").await.unwrap());
    append_bytes(&mut cluster, &writer, 40);
    assert!(read_file(&mut cluster, &reader).starts_with(b"First+"));
    assert_eq!(read_data_state(&mut cluster, &reader).lease.sharing, Sharing::None);
}

#[test]
fn appender_ends_the_sharing_that_a_reader_has_caused() {
    let (mut cluster, [writer, reader]) = open_shared_file();
    let sharings = Vec::from_iter((1..=20).map(|round| {
        append_bytes(&mut cluster, &writer, 4);
        assert_eq!(read_file(&mut cluster, &reader).len(), 5 + 4 * round);
        cluster.run_for(SECOND / 10);
        read_data_state(&mut cluster, &reader).lease.sharing
    }));
    assert_eq!(sharings[2], Sharing::SharedAppend);
    assert!(matches!(sharings[19], Sharing::Exclusive(_)), "{sharings:?}");
}
