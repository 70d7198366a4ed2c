//! A client reads unchanged bytes from the data servers once.

use std::time::Duration;

use varve_client::{Error, OpenOptions};
use varve_proto::DataServerId;
use varve_sim::{Cluster, DataFault, Fault};

use crate::file_support::start_with_short_open_lease_term;
use crate::support::SECOND;

fn write_file(cluster: &mut Cluster, client: usize, offset: u64, bytes: &'static [u8]) {
    cluster.run_task(client, async move |client| {
        let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
        file.write_at(offset, bytes).await.unwrap();
        file.close().await.unwrap();
    });
}

fn read_file(cluster: &mut Cluster, offset: u64) -> Result<Vec<u8>, Error> {
    cluster.run_task(1, async move |client| {
        let file = client.with_timeout(SECOND).open("/file", OpenOptions::READ).await?;
        Ok(file.read_at(offset, 4).await?.into())
    })
}

#[test]
fn cached_bytes_outlast_a_close_and_own_writes_elsewhere_but_no_other_clients_write() {
    let mut cluster = start_with_short_open_lease_term(1, 1);
    cluster.run_task(0, async |client| client.create("/file", 0o666).await.unwrap());
    for contents in [b"old,text", b"new,file"] {
        write_file(&mut cluster, 0, 0, contents);
        assert_eq!(read_file(&mut cluster, 0).unwrap(), contents[..4]);
        assert_eq!(read_file(&mut cluster, 4).unwrap(), contents[4..]);
    }
    write_file(&mut cluster, 1, 8, b"!");
    let fault = DataFault::Crash { loses_power: false, downtime: Duration::from_secs(60) };
    cluster.apply_fault(Fault::DataServer(DataServerId(0), fault));
    assert_eq!(read_file(&mut cluster, 2).unwrap(), b"w,fi");
    assert!(read_file(&mut cluster, 8).is_err());
}
