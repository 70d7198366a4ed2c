//! Overwrites that a restored inode lacks.

use varve_cluster::testing::expect_failure;
use varve_objects::SimulatedDisk;
use varve_proto::{DataEpoch, DataOutput, DataRequest, ObjectRange, ObjectReference, Truncation};

use crate::support::{Server, create_reference};

/// Formats 1 to 4 neither marked an overwrite nor started an epoch for it. These requests are also
/// those of a writer that crashes before its commit, whose file must stay readable.
#[test]
fn discarded_overwrite_from_before_format_5_is_refused() {
    let server = Server::open_disk(SimulatedDisk::format_disk(1));
    let Ok(DataOutput::Written { status, .. }) =
        server.write_bytes(&create_reference(), 0, b"saved")
    else {
        panic!("the first write has failed")
    };
    let restored = ObjectReference { version: status.version, ..create_reference() };
    server.write_bytes(&restored, 0, b"later").unwrap();

    let epoch = DataEpoch(0).get_next();
    let object = ObjectReference {
        epoch,
        truncations: vec![Truncation { epoch, size: 5 }],
        foreign_epochs: vec![DataEpoch(1)..epoch],
        ..restored
    };
    let request = DataRequest::Read { object, range: ObjectRange { offset: 0, length: 5 } };
    let reply = server.execute_request(request, &[]);
    expect_failure("data-16", || {
        anyhow::ensure!(reply.is_err(), "the read returns the discarded bytes");
        Ok(())
    });
}
