//! Tests whether a server serves.

use std::time::Duration;

use varve_net::{
    ClusterConfig, Connection, Hello, Purpose, ServerAddress, ServerIdentity, ServerKind,
    TlsCredentials,
};
use varve_proto::codec::{decode_next, encode_value};
use varve_proto::{
    ChannelHeader, ClientMessage, Credentials, Query, QueryOutput, SectionKind, ShardId,
    ShardMessage,
};

/// Bound on one probe, after which the caller checks again that the process lives.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Succeeds if `server` accepts a connection and, for a metadata server, answers a query.
/// Returns the peers that it has no connection with.
pub(crate) async fn probe_server(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: ServerAddress,
) -> anyhow::Result<Vec<ShardId>> {
    let address = &config.get_servers(server.kind)[usize::from(server.index)].address;
    let purpose = match server.kind {
        ServerKind::Metadata => Purpose::Client,
        ServerKind::Data => Purpose::Data,
    };
    let hello = Hello { expected: ServerIdentity::new(config, server), purpose };
    let probe = async {
        let mut connection = Connection::connect_server(address, credentials, hello).await?;
        if server.kind == ServerKind::Data {
            return Ok(Vec::new());
        }
        let shard = ShardId(server.index as u8);
        let query = Query::GetStatus { shard };
        let message = ClientMessage::from_query(0, Credentials::default(), query);
        for (kind, body) in
            [(SectionKind::Open, Vec::new()), (SectionKind::Data, encode_value(&message))]
        {
            let header = ChannelHeader { kind, shard, channel: 0 };
            connection.write_frame(&header.encode_section(&body)).await?;
        }
        let (header, _) = ChannelHeader::split_frame(connection.read_required_frame().await?)?;
        anyhow::ensure!(header.kind == SectionKind::Opened, "{server} does not lead shard {shard}");
        let (_, mut body) = ChannelHeader::split_frame(connection.read_required_frame().await?)?;
        match decode_next(&mut body)? {
            ShardMessage::Answered { result: Ok(QueryOutput::Status(status)), .. } => {
                Ok(status.unreachable_peers)
            }
            message => anyhow::bail!("unexpected answer {message:?}"),
        }
    };
    tokio::time::timeout(PROBE_TIMEOUT, probe)
        .await
        .unwrap_or_else(|_| Err(anyhow::anyhow!("no answer from {address}")))
}
