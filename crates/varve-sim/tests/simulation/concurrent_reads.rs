//! A read returns whole writes, however its own client's writes overlap it.

use std::cell::Cell;
use std::rc::Rc;

use varve_client::File;
use varve_proto::DataServerId;
use varve_sim::{Cluster, DataFault, Fault};

use crate::file_support::{create_config, create_shared_file};
use crate::support::{MILLISECOND, SECOND};

/// Returns the whole file after write number `version`, which overwrites and extends it.
fn create_contents(version: u8) -> Vec<u8> {
    vec![version; 1000 + usize::from(version)]
}

/// Returns a file that has version 1. Client 0 has overwritten it under its exclusive lease.
fn open_overwritten_file() -> (Cluster, Rc<File>) {
    let mut config = create_config(1, 1, 1);
    config.client_options.iter_mut().for_each(|options| options.cache_capacity = 0);
    let (mut cluster, [file, _]) = create_shared_file(Cluster::start_cluster(config));
    let writer = file.clone();
    cluster.run_task(0, async move |_| {
        writer.write_at(0, &create_contents(1)).await.unwrap();
        writer.sync().await.unwrap();
    });
    (cluster, file)
}

/// Reads all of `file` on client 0, and runs `write` after the read's request has reached the data
/// server and before that executes it.
fn read_across_write(
    cluster: &mut Cluster,
    file: &Rc<File>,
    write: impl AsyncFnOnce(&File) + 'static,
) -> Vec<u8> {
    let set_latency = |it| Fault::DataServer(DataServerId(0), DataFault::SetDiskLatency(it));
    let (reader, writer) = (file.clone(), file.clone());
    cluster.apply_fault(set_latency(SECOND / 2));
    let read = cluster.spawn_task(0, async move |_| reader.read_at(0, 2000).await.unwrap());
    cluster.run_for(20 * MILLISECOND);
    cluster.apply_fault(set_latency(MILLISECOND));
    cluster.run_task(0, async move |_| write(&writer).await);
    assert!(!read.is_finished());
    cluster.finish_task(&read).into()
}

#[test]
fn read_has_the_length_of_the_overwrite_that_overtakes_it() {
    let (mut cluster, file) = open_overwritten_file();
    let bytes = read_across_write(&mut cluster, &file, async |file| {
        file.write_prefix_durably(Some(0), &create_contents(2)).await.unwrap();
    });
    assert!([1, 2].map(create_contents).contains(&bytes), "{} of {}", bytes.len(), bytes[0]);
}

#[test]
fn read_puts_no_buffered_bytes_over_a_later_overwrite() {
    let (mut cluster, file) = open_overwritten_file();
    let writer = file.clone();
    cluster.run_for(SECOND / 10);
    cluster.run_task(0, async move |_| assert!(writer.try_write_at(10, &[1; 10]).unwrap()));
    let bytes = read_across_write(&mut cluster, &file, async |file| {
        file.write_at(0, &[2; 1001]).await.unwrap();
        file.sync().await.unwrap();
    });
    assert!(bytes == [1; 1001] || bytes == [2; 1001], "{:?}", &bytes[..30]);
}

#[test]
fn reads_and_continuous_durable_overwrites_both_proceed() {
    const LAST_VERSION: u8 = 200;
    let (mut cluster, file) = open_overwritten_file();
    let version = Rc::new(Cell::new(1));
    let readers = [(); 4].map(|()| {
        let (file, version) = (file.clone(), version.clone());
        cluster.spawn_task(0, async move |_| {
            while version.get() < LAST_VERSION {
                let first_version = version.get();
                let bytes = file.read_at(0, 2000).await.unwrap();
                assert_eq!(bytes, create_contents(bytes[0]));
                assert!((first_version..=first_version + 6).contains(&bytes[0]), "{}", bytes[0]);
            }
        })
    });
    cluster.run_task(0, async move |_| {
        for next_version in 2..=LAST_VERSION {
            file.write_prefix_durably(Some(0), &create_contents(next_version)).await.unwrap();
            version.set(next_version);
        }
    });
    readers.iter().for_each(|reader| cluster.finish_task(reader));
}
