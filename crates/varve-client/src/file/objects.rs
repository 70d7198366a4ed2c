//! Direct access to data servers' objects, for checking and repair.

use varve_proto::{
    DataError, DataOutput, DataRequest, DataServerId, DataState, DiskVersion, InodeId, ObjectId,
    ObjectRange, ObjectSummary,
};

use crate::data_engine::convert_data_error;
use crate::{Client, Error};

/// Sends requests to data servers, with the timeout of a client.
#[derive(Debug, Clone, Copy)]
pub struct ObjectClient<'a> {
    client: &'a Client,
}

impl<'a> ObjectClient<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client }
    }

    /// Returns a data server's disk, and the next objects of one bucket, or none at the end.
    pub async fn list_objects(
        self,
        server: DataServerId,
        bucket_index: u16,
        after: Option<ObjectId>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        match self.send_object_request(server, DataRequest::List { bucket_index, after }).await? {
            DataOutput::Objects { objects, .. } => Ok(objects),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns those of `objects` that exist with at least their version. A replaced disk has none.
    pub async fn inspect_objects(
        self,
        server: DataServerId,
        objects: Vec<(ObjectId, Option<DiskVersion>)>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        let request = DataRequest::Inspect { objects };
        match self.send_object_request(server, request).await? {
            DataOutput::Objects { objects, .. } => Ok(objects),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Deletes objects durably, whether or not an inode uses them.
    pub async fn delete_objects(
        self,
        server: DataServerId,
        objects: Vec<ObjectId>,
    ) -> Result<(), Error> {
        let request = DataRequest::Delete { objects };
        self.send_object_request(server, request).await.map(drop)
    }

    /// Returns whether the object of `stripe_index` lacks bytes that were committed to `data`. The
    /// data server then counts it as damaged.
    pub async fn is_object_damaged(
        self,
        inode: InodeId,
        data: &DataState,
        stripe_index: usize,
    ) -> Result<bool, Error> {
        let primary = data.layout.stripes[stripe_index].get_primary();
        let (server, object) = (primary.server, data.locate_copy(inode, stripe_index, primary));
        let id = object.id;
        let request = DataRequest::Read { object, range: ObjectRange { offset: 0, length: 0 } };
        let engine = &self.client.get_data_service()?.engine;
        match engine.send_request(server, self.client.compute_deadline(), &request).await? {
            Ok(_) | Err(DataError::StaleEpoch { .. }) => {}
            Err(error) if error.is_data_loss() => return Ok(true),
            Err(error) => return Err(convert_data_error(server, error)),
        }
        let objects = self.inspect_objects(server, vec![(id, None)]);
        Ok(objects.await?.iter().any(|object| object.is_damaged))
    }

    /// Makes a data server check all its checksums. Its status has `is_scrub_requested` meanwhile.
    pub async fn start_scrub(
        self,
        server: DataServerId,
    ) -> Result<varve_proto::DataServerStatus, Error> {
        match self.send_object_request(server, DataRequest::StartScrub).await? {
            DataOutput::Status(status) => Ok(status),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    async fn send_object_request(
        self,
        server: DataServerId,
        request: DataRequest,
    ) -> Result<DataOutput, Error> {
        let engine = &self.client.get_data_service()?.engine;
        let reply = engine.send_request(server, self.client.compute_deadline(), &request).await?;
        reply.map(|(output, _)| output).map_err(|error| convert_data_error(server, error))
    }
}
