//! Direct access to data servers' objects, for checking and repair.

use std::collections::BTreeSet;

use varve_client::data_engine::convert_data_error;
use varve_client::internal::{
    OwnerShard, clone_contents, confirm_copy, fetch_settings, fetch_statuses, get_data,
};
use varve_client::{Client, Error};
use varve_proto::{
    ALL_OFFSETS, CloneMethod, CopyChange, CopyId, DataChange, DataEpoch, DataError, DataOutput,
    DataRequest, DataServerId, DataSettings, DiskVersion, Errno, InodeId, ObjectId,
    ObjectReference, ObjectSummary,
};

/// Sends requests to data servers, with the timeout of a client.
#[derive(Debug, Clone, Copy)]
pub struct ObjectClient<'a> {
    client: &'a Client,
}

impl<'a> ObjectClient<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client }
    }

    /// Returns the next objects of one bucket, or none at the end.
    pub async fn list_objects(
        self,
        server: DataServerId,
        bucket_index: u16,
        after: Option<ObjectId>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        self.request_objects(server, DataRequest::List { bucket_index, after }).await
    }

    /// Returns those of `objects` that exist with at least their version. A replaced disk has none.
    pub async fn inspect_objects(
        self,
        server: DataServerId,
        objects: Vec<(ObjectId, Option<DiskVersion>)>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        self.request_objects(server, DataRequest::Inspect { objects }).await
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

    /// Deletes an object that its inode does not list in `epoch`. The server had `incarnation` before
    /// the inode was read. Gives `ESTALE` if the object may have become a copy again.
    pub async fn delete_copy(
        self,
        (server, incarnation): (DataServerId, u32),
        id: ObjectId,
        epoch: DataEpoch,
    ) -> Result<(), Error> {
        let object = ObjectReference {
            id,
            incarnation: Some(incarnation),
            is_joining: true,
            epoch,
            truncations: Vec::new(),
            confirmed_epoch: DataEpoch(0),
            foreign_epochs: Vec::new(),
            committed_time: Default::default(),
            is_leased: false,
            version: None,
        };
        let (request, deadline) =
            (DataRequest::DeleteCopy { object }, self.client.compute_deadline());
        match self
            .client
            .get_data_service()?
            .engine
            .send_request(server, deadline, &request)
            .await?
        {
            Ok(_) => Ok(()),
            Err(DataError::StaleEpoch { .. }) => Err(Errno::ESTALE.into()),
            Err(error) => Err(convert_data_error(server, error)),
        }
    }

    /// Applies the present epoch of `inode` to its copy `id`, if it has that.
    pub async fn apply_epoch(self, inode: InodeId, id: CopyId) -> Result<(), Error> {
        let owner_shard = OwnerShard::new(self.client, inode)?;
        let state = owner_shard.get_state().await?;
        let data = get_data(&state)?;
        let Some(copy) = data.layout.find_copy(id) else { return Ok(()) };
        confirm_copy(owner_shard, data, copy, self.client.compute_deadline()).await.map(drop)
    }

    /// Makes the bytes of `copies`, which have discarded writes, the contents of `inode`. Their stripes
    /// stay unreadable in the existing snapshots. Gives `ESTALE` if its copies change meanwhile, or if
    /// only snapshots use it.
    pub async fn accept_discarded_writes(
        self,
        inode: InodeId,
        copies: &BTreeSet<CopyId>,
    ) -> Result<(), Error> {
        let owner_shard = OwnerShard::new(self.client, inode)?;
        let state = owner_shard.get_state().await?;
        let data = get_data(&state)?;
        if copies.iter().any(|id| data.layout.find_copy(*id).is_none()) {
            return Err(Errno::ESTALE.into());
        }
        // A promotion has the copies compared. Each may lack some of those writes.
        let changes = copies.iter().copied().map(CopyChange::Promote).collect();
        owner_shard
            .change_data(DataChange::ChangeCopies { epoch: data.fencing.epoch, changes })
            .await?;
        // The snapshots move to a clone, in which each stripe that cannot be read is lost.
        let state = loop {
            let deadline = self.client.compute_deadline();
            clone_contents(owner_shard, CloneMethod::Copy, ALL_OFFSETS, deadline).await?;
            let state = owner_shard.get_state().await?;
            if get_data(&state)?.get_frozen_size() == 0 {
                break state;
            }
        };
        let data = get_data(&state)?;
        for (stripe_index, copy) in copies.iter().filter_map(|id| data.layout.find_copy(*id)) {
            let object = ObjectReference {
                incarnation: None,
                ..data.locate_copy(inode, stripe_index, copy)
            };
            let request = DataRequest::AcceptDiscardedWrites { object };
            let deadline = self.client.compute_deadline();
            match owner_shard.engine.send_request(copy.server, deadline, &request).await? {
                Ok(_) => {}
                Err(DataError::StaleEpoch { .. }) => return Err(Errno::ESTALE.into()),
                Err(error) => return Err(convert_data_error(copy.server, error)),
            }
        }
        Ok(())
    }

    /// Returns the next objects that `server` knows to be damaged, or none at the end.
    pub async fn list_damaged_objects(
        self,
        server: DataServerId,
        after: Option<ObjectId>,
    ) -> Result<Vec<ObjectSummary>, Error> {
        self.request_objects(server, DataRequest::ListDamaged { after }).await
    }

    /// Offers `known` to all data servers that are up, and returns the latest settings.
    pub async fn exchange_settings(self, known: &DataSettings) -> Result<DataSettings, Error> {
        let engine = &self.client.get_data_service()?.engine;
        fetch_statuses(engine).await;
        Ok(fetch_settings(engine, known).await)
    }

    async fn request_objects(
        self,
        server: DataServerId,
        request: DataRequest,
    ) -> Result<Vec<ObjectSummary>, Error> {
        match self.send_object_request(server, request).await? {
            DataOutput::Objects { objects, .. } => Ok(objects),
            output => Err(Error::from_unexpected_reply(output)),
        }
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
