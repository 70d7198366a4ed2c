//! Changes whose request ID the caller keeps, so that they survive the process.

use serde::{Deserialize, Serialize};
use varve_proto::{Change, Credentials, RequestId};

use crate::engine::{CallRequest, CallResponse};
use crate::file::finish_attribute_change;
use crate::file::set_id_bits::end_lease_for_set_id;
use crate::proxy::request_authority::remove_signature;
use crate::{Changed, Client, Error};

/// A change with its request ID. Any process can submit it any number of times: it is applied at
/// most once, and every submission that gets a final result gets the same one.
///
/// ```no_run
/// use varve_client::{Client, PathChange, proto::codec};
///
/// # async fn run_example(client: Client) -> Result<(), Box<dyn std::error::Error>> {
/// let rename = PathChange::Rename { source: b"/scratch/a", target: b"/archive/a", no_replace: true };
/// let request = client.prepare_request(client.resolve_change(rename).await?).await?;
/// std::fs::write("rename.request", codec::encode_value(&request))?;
///
/// // Later, possibly in another process:
/// let request = codec::decode_value(&std::fs::read("rename.request")?)?;
/// client.submit_request(&request).await?;
/// client.acknowledge_request(&request).await?;
/// # Ok(())
/// # }
/// ```
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub cluster_id: u64,
    pub id: RequestId,
    /// The last groups may be a signature, which a submission removes.
    pub credentials: Credentials,
    #[serde(with = "varve_proto::saved_change")]
    pub change: Change,
}

impl Client {
    /// Reserves a request ID for `change` on its coordinator. Does not send the change.
    pub async fn prepare_request(&self, change: Change) -> Result<Request, Error> {
        let request = self.shared.backend.prepare_request(self, change).await?;
        Ok(match self.shared.request_authority.get() {
            Some(authority) => authority.sign_request(request),
            None => request,
        })
    }

    pub(crate) fn create_request(&self, id: RequestId, change: Change) -> Request {
        let cluster_id = self.get_engine().get_config().cluster_id;
        Request { cluster_id, id, credentials: self.get_credentials().clone(), change }
    }

    /// Submits `request`, with the credentials that it holds. [`Error::NotApplied`] means that the
    /// shard had applied no submission when it refused this one.
    pub async fn submit_request(&self, request: &Request) -> Result<Changed, Error> {
        self.check_cluster(request)?;
        if let Some((node, changes)) = request.change.get_attribute_changes()
            && let Ok(service) = self.get_data_service()
        {
            // An earlier submission may have been applied.
            let convert_error =
                |error| self.convert_late_error(request.change.get_coordinator(), error);
            // A later commit of this client's writes would overwrite the time or the mode.
            Box::pin(service.sync_file(self, node.get_inode())).await.map_err(convert_error)?;
            let result = end_lease_for_set_id(self, node, changes, self.compute_deadline()).await;
            result.map_err(convert_error)?;
        }
        let call = CallRequest::Submit { change: request.change.clone(), id: request.id };
        // A mount verifies the signature and then removes it.
        let client = self.with_credentials(match self.shared.backend.is_proxied() {
            true => request.credentials.clone(),
            false => remove_signature(&request.credentials),
        });
        let changed =
            client.run_call(call, self.compute_deadline(), CallResponse::into_changed).await?;
        match request.change.get_attribute_changes() {
            Some((node, changes)) => finish_attribute_change(self, node, changes, changed).await,
            None => Ok(changed),
        }
    }

    /// Lets the shard discard the stored result. Later submissions give [`Error::Expired`].
    pub async fn acknowledge_request(&self, request: &Request) -> Result<(), Error> {
        self.check_cluster(request)?;
        self.shared.backend.acknowledge_request(self, request).await
    }

    fn check_cluster(&self, request: &Request) -> Result<(), Error> {
        let (actual, expected) = (request.cluster_id, self.get_engine().get_config().cluster_id);
        if actual == expected {
            return Ok(());
        }
        let text = format!("the request is for cluster {actual:016x}, not {expected:016x}");
        Err(Error::Rejected(text.into()))
    }
}
