//! Learning of added servers from a metadata server.

use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tokio::net::TcpListener;
use varve_net::*;
use varve_proto::MetadataServerId;

const ADDED_SERVER: ServerAddress = ServerAddress { kind: ServerKind::Data, index: 0 };

/// Returns a cluster whose one metadata server only exchanges lists, and that server's table.
async fn start_cluster() -> (TempDir, ClusterConfig, Arc<ServerTable>) {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let entry = ServerEntry::new(listener.local_addr().unwrap().to_string());
    let path = directory.path().join(CLUSTER_FILE_NAME);
    let config = ClusterConfig::new(vec![entry], Vec::new()).create_files(&path).unwrap();
    let table = create_table(&config, Role::Server, None);
    let (identity, served) = (ServerIdentity::new(&config, MetadataServerId(0)), table.clone());
    let access =
        AccessControl::load_list(table.get_credentials().clone(), directory.path()).unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let accepted = Connection::accept_connection(socket, &access, &identity);
            let _ = served.answer_exchange(accepted.await.unwrap().0).await;
        }
    });
    (directory, config, table)
}

fn create_table(
    config: &ClusterConfig,
    role: Role,
    added_address: Option<&str>,
) -> Arc<ServerTable> {
    let create_entry = |address| ServerEntry {
        failure_domain: Some("rack-2".into()),
        ..ServerEntry::new(address)
    };
    let data_servers = added_address.into_iter().map(create_entry).collect();
    ServerTable::new(
        ClusterConfig { data_servers, ..config.clone() },
        config.load_credentials(role).unwrap(),
    )
}

#[tokio::test]
async fn client_learns_an_announced_address_and_its_correction() {
    let (_directory, config, server_table) = start_cluster().await;
    let client_table = create_table(&config, Role::Client, None);
    let error = client_table.find_address(ADDED_SERVER).await.unwrap_err();
    assert!(error.to_string().contains("lists data server 0"), "{error}");
    let mut changes = server_table.watch_config();
    for address in ["127.0.0.1:1", "127.0.0.1:2"] {
        let table = create_table(&config, Role::Server, Some(address));
        let announcement = tokio::spawn(table.announce_server(ADDED_SERVER));
        changes.changed().await.unwrap();
        announcement.abort();
        client_table.refresh_config(Duration::ZERO).await;
        assert_eq!(client_table.find_address(ADDED_SERVER).await.unwrap(), address);
    }
    let new_table = create_table(&config, Role::Client, None);
    assert_eq!(new_table.find_address(ADDED_SERVER).await.unwrap(), "127.0.0.1:2");
    assert_eq!(new_table.get_config().data_servers[0].failure_domain.as_deref(), Some("rack-2"));
}

#[tokio::test]
async fn client_credentials_and_invalid_addresses_add_no_server() {
    let (_directory, config, server_table) = start_cluster().await;
    for (role, address, is_added) in [
        (Role::Client, "127.0.0.1:1", false),
        (Role::Server, "no port", false),
        (Role::Server, "127.0.0.1:1", true),
    ] {
        let hello = Hello {
            expected: ServerIdentity::new(&config, MetadataServerId(0)),
            purpose: Purpose::ServerList,
        };
        let (server, credentials) =
            (&config.metadata_servers[0], config.load_credentials(role).unwrap());
        let mut connection =
            Connection::connect_server(&server.address, &credentials, hello).await.unwrap();
        let lists = (Some(ADDED_SERVER), Vec::<String>::new(), vec![(address, None::<String>)]);
        connection.write_frame(&varve_proto::codec::encode_value(&lists)).await.unwrap();
        connection.read_frame().await.unwrap();
        assert_eq!(server_table.get_config().get_server(ADDED_SERVER).is_some(), is_added);
    }
}

#[tokio::test]
async fn client_adopts_changes_of_its_cluster_file_unless_that_names_another_cluster() {
    let (directory, mut config, _) = start_cluster().await;
    let client_table = create_table(&config, Role::Client, None);
    config.data_servers.push(ServerEntry::new("127.0.0.1:3"));
    for address in ["127.0.0.1:1", "127.0.0.1:2"] {
        config.metadata_servers[0].address = address.into();
        config.save_file(&directory.path().join(CLUSTER_FILE_NAME)).unwrap();
        tokio::time::sleep(Duration::from_millis(1010)).await;
        let mut changes = client_table.watch_config();
        client_table.find_address(MetadataServerId(0).into()).await.unwrap();
        let change = changes.wait_for(|config| config.data_servers.len() == 1);
        let known = tokio::time::timeout(Duration::from_secs(30), change).await.unwrap().unwrap();
        assert_eq!(known.metadata_servers[0].address, "127.0.0.1:1");
        config.cluster_id = ClusterId::generate_random();
    }
}
