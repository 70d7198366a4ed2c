//! Direct access to data servers' objects, for checking and repair.

use varve_proto::{
    DataError, DataOutput, DataRequest, DataStripe, DiskVersion, InodeId, ObjectSummary,
};

use super::pool::convert_refusal;
use crate::{Client, Error};

impl Client {
    /// Returns a data server's disk, and the next objects of one shard, or none at the end.
    pub async fn list_objects(
        &self,
        server: u16,
        shard: u16,
        after: Option<InodeId>,
    ) -> Result<(DataStripe, Vec<ObjectSummary>), Error> {
        match self.send_object_request(server, DataRequest::List { shard, after }).await? {
            Some(DataOutput::Objects { disk, objects }) => {
                Ok((DataStripe { server, disk }, objects))
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns those of `objects` that exist with at least their version. A replaced disk has none.
    pub async fn inspect_objects(
        &self,
        stripe: DataStripe,
        objects: Vec<(InodeId, Option<DiskVersion>)>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        let request = DataRequest::Inspect { disk: stripe.disk, objects };
        match self.send_object_request(stripe.server, request).await? {
            Some(DataOutput::Objects { objects, .. }) => Ok(objects),
            None => Ok(Vec::new()),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Deletes objects durably, whether or not an inode uses them.
    pub async fn delete_objects(
        &self,
        stripe: DataStripe,
        inodes: Vec<InodeId>,
    ) -> Result<(), Error> {
        let request = DataRequest::Delete { disk: stripe.disk, inodes };
        self.send_object_request(stripe.server, request).await.map(drop)
    }

    /// Returns `None` if the request names a disk that was replaced.
    async fn send_object_request(
        &self,
        server: u16,
        request: DataRequest,
    ) -> Result<Option<DataOutput>, Error> {
        let pool = &self.get_data_service()?.pool;
        match pool.send_request(server, self.get_data_deadline(), &request).await? {
            Ok((output, _)) => Ok(Some(output)),
            Err(DataError::WrongDisk { .. }) => Ok(None),
            Err(refusal) => Err(convert_refusal(server, refusal)),
        }
    }
}
