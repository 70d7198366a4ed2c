//! The calls of a client, through a mount's process on a Unix socket.
//!
//! Whoever holds a node's credentials can act as any user, so users do not get them. The mount runs
//! their calls on its own client, with the credentials that they had when they connected.

mod authority;
mod connection;
mod connector;
mod executor;
mod file;
mod file_table;
mod message;
mod scope;
mod server;
mod user_limits;

pub(crate) use connection::LocalConnection;
pub use connector::MountConnector;
pub(crate) use file::LocalFile;
pub use message::{ConnectionRequest, SOCKET_XATTR_NAME};
pub(crate) use message::{FileCall, LocalCall, LocalOutput};
pub use server::{ConnectionGrant, LocalServer, WriteListener};
use varve_proto::{ChangeReply, MonotonicTime};

use crate::engine::{CallRequest, CallResponse};
use crate::{Client, Error};

impl Client {
    /// Returns whether a mount's process runs this client's calls.
    #[inline]
    pub(crate) fn is_local(&self) -> bool {
        self.shared.local_connection.get().is_some()
    }

    fn get_local_connection(&self) -> &LocalConnection {
        self.shared.local_connection.get().expect("the client is local")
    }

    pub(crate) async fn run_local_call(
        &self,
        call: LocalCall,
        deadline: MonotonicTime,
    ) -> Result<LocalOutput, Error> {
        let server = self.get_engine().get_leader(call.get_shard());
        self.get_local_connection().run_call(call, server, &self.credentials, deadline).await
    }

    /// Sends `request` to the mount instead of the engine.
    pub(crate) async fn forward_call(
        self,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<CallResponse, Error> {
        let call = match request {
            CallRequest::Change { change, .. } => LocalCall::Change(change),
            CallRequest::Query(query) => LocalCall::Query(query),
            CallRequest::Probe(server) => LocalCall::Probe(server),
            CallRequest::Submit { change, id } => {
                LocalCall::Submit(self.create_request(id, change))
            }
            _ => unreachable!("`prepare_request` and `acknowledge_request` use `run_local_call`"),
        };
        match self.run_local_call(call, deadline).await? {
            LocalOutput::Changed { output, participant_count } => {
                Ok(CallResponse::Changed(ChangeReply { result: Ok(output), participant_count }))
            }
            LocalOutput::Query(output) => Ok(CallResponse::Output(output)),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }
}
