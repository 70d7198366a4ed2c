//! A call reports only a refusal that a server gave during that call.

use varve_proto::{DataServerId, Errno, STRIPE_UNIT_BYTES};
use varve_sim::{DataFault, Fault, Machine};

use crate::file_support::open_shared_file;
use crate::support::MILLISECOND;

#[test]
fn sync_ignores_the_refusal_of_an_attempt_that_preceded_it() {
    let (mut cluster, [file, reader]) = open_shared_file();
    let (server, writer) = (DataServerId(0), file.clone());
    cluster.run_task(0, async move |_| writer.write_at(STRIPE_UNIT_BYTES, b"kept").await.unwrap());
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(true)));
    cluster.apply_fault(Fault::SetAddedLatency {
        source: Machine::DataServer(server),
        destination: Machine::Client(0),
        latency: 100 * MILLISECOND,
    });
    let writer = file.clone();
    let earlier_sync = cluster.spawn_task(0, async move |_| writer.sync().await);
    // The refusal is now in transit.
    cluster.run_for(50 * MILLISECOND);
    cluster.apply_fault(Fault::DataServer(server, DataFault::SetFull(false)));

    assert_eq!(cluster.run_task(0, async move |_| file.sync().await), Ok(()));
    assert_eq!(cluster.finish_task(&earlier_sync), Err(Errno::ENOSPC.into()));
    let bytes = cluster.run_task(1, async move |_| reader.read_at(STRIPE_UNIT_BYTES, 4).await);
    assert_eq!(bytes.as_deref(), Ok(&b"kept"[..]));
}
