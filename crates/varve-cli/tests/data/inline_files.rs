//! Small files with the default limit, whose contents are in their inodes.

use varve_cluster::testing::TestCluster;
use varve_proto::DEFAULT_INLINE_FILE_BYTES;

use crate::support::*;

const LIMIT: usize = DEFAULT_INLINE_FILE_BYTES as usize;

#[tokio::test]
async fn files_up_to_the_limit_survive_a_crash_and_the_loss_of_all_data_disks() {
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), 2, 1);
    let client = connect_client(&cluster).await;
    for size in [1, 3901, LIMIT, LIMIT + 1] {
        write_file(&client, &format!("/{size}"), &generate_bytes(1, size)).await.unwrap();
    }
    cluster.run_successfully(["fsck", "--compare-contents"]);
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    cluster.erase_disk(get_data_server(0)).unwrap();
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    for size in [1, 3901, LIMIT] {
        let path = format!("/{size}");
        let mut expected = generate_bytes(1, size);
        assert!(read_file(&client, &path).await.unwrap() == expected, "{path}");
        let file = client.open(&path, varve_client::OpenOptions::WRITE).await.unwrap();
        expected.extend(generate_bytes(2, LIMIT));
        file.append(&expected[size..]).await.unwrap();
        file.close().await.unwrap();
        assert!(read_file(&client, &path).await.unwrap() == expected, "{path} after its growth");
    }
    read_file(&client, &format!("/{}", LIMIT + 1)).await.unwrap_err();
    client.unlink(format!("/{}", LIMIT + 1)).await.unwrap();
    cluster.run_successfully(["fsck", "--compare-contents"]);
}
