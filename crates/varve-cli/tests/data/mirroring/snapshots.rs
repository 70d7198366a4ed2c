//! The contents that only a snapshot has are moved, rebuilt and reclaimed like all others.

use varve_client::{Client, OpenOptions};

use super::*;

const FILE_COUNT: u64 = 12;
const FILE_BYTES: usize = 3 * MIB;

/// Overwrites, truncates or removes each file.
async fn change_files(client: &Client) {
    for index in 0..FILE_COUNT {
        let path = format!("/{index}");
        let file = client.open(&path, OpenOptions::READ_WRITE).await.unwrap();
        match index % 3 {
            0 => file.write_at(1, &[0; 2 * MIB]).await.unwrap(),
            1 => file.truncate(0).await.unwrap(),
            _ => drop(client.unlink(&path).await.unwrap()),
        }
        file.close().await.unwrap();
    }
}

async fn expect_old_contents(cluster: &TestCluster) {
    let client = create_client(cluster);
    let snapshot = client.open_snapshot(&"old".parse().unwrap()).await.unwrap();
    for index in 0..FILE_COUNT {
        let contents = read_file(&snapshot, &format!("/{index}")).await.unwrap();
        assert_same_bytes(&contents, &generate_bytes(index, FILE_BYTES), index);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_contents_survive_the_loss_of_all_their_disks_in_turn_and_go_with_the_snapshot() {
    let cluster = create_mirrored_cluster(3);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    for index in 0..FILE_COUNT {
        write_file(&client, &format!("/{index}"), &generate_bytes(index, FILE_BYTES))
            .await
            .unwrap();
    }
    cluster.run_successfully(["snapshot", "create", "old"]);
    change_files(&client).await;
    let has_content_bytes =
        async |bytes: u64| get_status(&cluster)["snapshot_content_bytes"] == bytes;
    let old_bytes = FILE_COUNT * FILE_BYTES as u64;
    wait_until("status counts the old contents", async || has_content_bytes(old_bytes).await).await;

    for index in 0..3 {
        erase_disk(&cluster, index);
        cluster.start_server(get_data_server(index)).unwrap();
        expect_old_contents(&cluster).await;
        wait_for_repair(&cluster).await;
    }
    cluster.run_successfully(["remove-data-server", "0"]);
    cluster.kill_server(get_data_server(0)).unwrap();
    cluster.kill_server(get_data_server(1)).unwrap();
    expect_old_contents(&cluster).await;
    cluster.start_server(get_data_server(1)).unwrap();

    cluster.run_successfully(["snapshot", "delete", "old"]);
    let are_only_live_bytes_left = async || {
        has_content_bytes(0).await
            && [1, 2].iter().all(|it| sum_object_bytes(&cluster, *it) < old_bytes / 2)
    };
    wait_until("the old contents are deleted", are_only_live_bytes_left).await;
    wait_for_repair(&cluster).await;
}
