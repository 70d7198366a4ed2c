//! `varve fsck` on file data.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use varve_client::{Error, OpenOptions};
use varve_cluster::testing::TestCluster;
use varve_proto::{
    ALL_OFFSETS, Change, CloneMethod, DataChange, DataEpoch, InodeId, LayoutRequest,
};

use crate::support::*;

/// Returns the kind and the path of each fault, sorted.
pub(crate) fn list_faults(cluster: &TestCluster, options: &[&str]) -> Vec<String> {
    let output = cluster.run_command([&["fsck", "--json"], options].concat());
    let report: serde_json::Value = serde_json::from_str(&output.stdout).expect(&output.stderr);
    let describe_fault = |fault: &serde_json::Value| {
        format!("{} {}", fault["kind"].as_str().unwrap(), fault["path"].as_str().unwrap_or("-"))
    };
    let mut faults: Vec<_> =
        report["faults"].as_array().unwrap().iter().map(describe_fault).collect();
    assert_eq!(output.exit_code, Some(i32::from(!faults.is_empty())));
    faults.sort();
    faults
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_orphaned_and_outdated_objects_are_reported() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    client.mkdir("/run", 0o755, LayoutRequest::StripeCount(2)).await.unwrap();
    let mut paths = Vec::new();
    for name in ["/run/missing", "/run/outdated", "/run/intact"] {
        write_file(&client, name, &generate_bytes(1, 2 * MIB)).await.unwrap();
        let inode = client.stat(name).await.unwrap().node.get_inode();
        let is_object =
            |path: &std::path::PathBuf| *path.file_stem().unwrap() == *inode.to_string();
        paths.push((inode, list_object_paths(&cluster).into_iter().find(is_object).unwrap()));
    }
    client.open("/run/outdated", OpenOptions::WRITE).await.unwrap().truncate(1).await.unwrap();
    let get_data = async |inode| client.get_file_state(inode, 0).await.unwrap().data.unwrap();
    wait_until("the cut is confirmed", async || {
        let data = get_data(paths[1].0).await;
        data.fencing.confirmed_epoch > data.fencing.first_epoch
    })
    .await;
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);

    fs::remove_file(&paths[0].1).unwrap();
    fs::remove_file(&paths[1].1).unwrap();
    fs::write(&paths[1].1, b"a copy from before the cut").unwrap();
    let orphan = InodeId(1 << 40).to_string();
    for bucket in fs::read_dir(paths[2].1.ancestors().nth(2).unwrap()).unwrap() {
        // Only the copy in the inode's own bucket is an object.
        fs::write(bucket.unwrap().path().join(&orphan), b"orphan").unwrap();
    }
    let error = read_file(&client, "/run/missing").await.unwrap_err();
    assert!(error.to_string().contains("object is missing"), "{error}");
    let all_faults = ["lost_data /run/missing", "lost_data /run/outdated", "orphan_object -"];
    assert_eq!(list_faults(&cluster, &["--scrub"]), all_faults);
    assert_eq!(list_faults(&cluster, &[]), all_faults);
    assert_eq!(list_faults(&cluster, &["--repair", "--dry-run"]), all_faults);
    assert_eq!(list_faults(&cluster, &["--repair"]), [all_faults[0], all_faults[1]]);

    client.unlink("/run/missing").await.unwrap();
    client.unlink("/run/outdated").await.unwrap();
    wait_until("the outdated object is deleted", async || !paths[1].1.exists()).await;
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);
    assert_eq!(read_file(&client, "/run/intact").await.unwrap().len(), 2 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_on_a_replaced_disk_are_listed_by_path() {
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    write_file(&client, "/striped", &generate_bytes(1, 2 * MIB)).await.unwrap();
    write_file(&client, "/small", b"small").await.unwrap();
    let small = client.open("/small", OpenOptions::READ).await.unwrap();
    let killed_server = get_stripe_servers(&client, &small).await[1];
    cluster.kill_server(killed_server).unwrap();
    cluster
        .run_command(["fsck", "--timeout", "5"])
        .expect_failure(75, &[&killed_server.to_string()]);
    fs::remove_dir_all(cluster.get_server_directory(killed_server)).unwrap();
    cluster.format_server(killed_server).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(list_faults(&cluster, &[]), ["lost_data /striped"]);
    assert_eq!(read_contents(&small).await.unwrap(), b"small");
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_is_clean_while_files_are_written_truncated_and_reclaimed() {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    let cluster = start_cluster(2);
    let client = connect_client(&cluster).await;
    let first_inode = client.create_and_open("/first", 0o644).await.unwrap().get_handle().inode;
    client.unlink("/first").await.unwrap();
    let writer = client.clone();
    let writer = tokio::spawn(async move {
        for index in (0..).take_while(|_| !IS_DONE.load(Relaxed)) {
            let file = writer.create_and_open(format!("/{index}"), 0o644).await.unwrap();
            file.write_at(MIB as u64 - 10, &[1; 20]).await.unwrap();
            file.truncate(index % 3).await.unwrap();
            if index >= 10 {
                writer.unlink(format!("/{}", index - 10)).await.unwrap();
            }
        }
    });
    let mut reclaiming_check_count = 0;
    wait_until("checks have overlapped reclamation", async || {
        assert_eq!(list_faults(&cluster, &[]), [""; 0]);
        reclaiming_check_count += u32::from(client.get_file_state(first_inode, 0).await.is_err());
        reclaiming_check_count >= 5
    })
    .await;
    IS_DONE.store(true, Relaxed);
    writer.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn object_of_an_unfinished_clone_is_no_fault() {
    // The default open lease term keeps the clone.
    let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), 2, 1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, 100_001)).await.unwrap();
    client.create_snapshot(&"old".parse().unwrap()).await.unwrap();
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    let (holder, method) = (client.get_client_id(), CloneMethod::Copy);
    let change = DataChange::BeginClone { holder, method, offsets: ALL_OFFSETS };
    client.change(Change::Data { inode, change }).await.unwrap();
    let data = client.get_file_state(inode, 0).await.unwrap().data.unwrap();
    let name = format!("{}.1", data.get_pending_clone().unwrap().inode);
    // A server that crashes during the clone leaves whole blocks.
    for bucket in fs::read_dir(list_object_paths(&cluster)[0].ancestors().nth(2).unwrap()).unwrap()
    {
        fs::write(bucket.unwrap().path().join(&name), [0; 102_400]).unwrap();
    }
    assert_eq!(list_faults(&cluster, &[]), [""; 0]);
    assert_eq!(list_faults(&cluster, &["--repair"]), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_file_that_is_still_open_is_checked_only_for_its_snapshots() {
    let cluster = start_cluster(1);
    let client = connect_client(&cluster).await;
    write_file(&client, "/earlier", b"saved").await.unwrap();
    client.create_snapshot(&"old".parse().unwrap()).await.unwrap();
    write_file(&client, "/later", b"saved").await.unwrap();
    let mut open_files = Vec::new();
    for path in ["/earlier", "/later"] {
        open_files.push(client.open(path, OpenOptions::READ).await.unwrap());
        client.unlink(path).await.unwrap();
    }
    let server = get_data_server(0);
    cluster.kill_server(server).unwrap();
    fs::remove_dir_all(cluster.get_server_directory(server)).unwrap();
    cluster.format_server(server).unwrap();
    cluster.start_all().unwrap();
    assert_eq!(list_faults(&cluster, &[]), ["damaged_snapshot /earlier", "lost_data -"]);
}

/// Copies the directory of data server 0.
pub(crate) fn save_data_disk(cluster: &TestCluster) {
    let paths =
        [cluster.get_server_directory(get_data_server(0)), cluster.get_scratch_path("copy")];
    assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

/// Restarts data server 0 on the copy from [`save_data_disk`].
pub(crate) fn restore_data_disk(cluster: &TestCluster) {
    let directory = cluster.get_server_directory(get_data_server(0));
    cluster.kill_server(get_data_server(0)).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(cluster.get_scratch_path("copy"), directory).unwrap();
    cluster.start_all().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn old_copy_of_a_data_disk_refuses_the_files_that_changed_since() {
    let (cluster, server) = (start_cluster(1), get_data_server(0));
    let client = connect_client(&cluster).await;
    for path in ["/intact", "/small", "/large", "/restarted", "/cut"] {
        write_file(&client, path, &generate_bytes(1, 2 * MIB)).await.unwrap();
    }
    save_data_disk(&cluster);
    let overwrite_file = async |path, length| {
        let file = client.open(path, OpenOptions::WRITE).await?;
        file.write_at(0, &generate_bytes(2, length)).await?;
        file.close().await
    };
    overwrite_file("/small", 10).await.unwrap();
    overwrite_file("/large", MIB).await.unwrap();
    cluster.kill_server(server).unwrap();
    cluster.start_all().unwrap();
    overwrite_file("/restarted", 10).await.unwrap();
    let file = client.open("/cut", OpenOptions::WRITE).await.unwrap();
    file.truncate(1).await.unwrap();
    file.truncate(MIB as u64).await.unwrap();
    let get_data = async || client.get_file_state(file.get_handle().inode, 0).await.unwrap().data;
    wait_until("the cuts are confirmed", async || {
        get_data().await.is_some_and(|it| {
            it.fencing.epoch >= DataEpoch(it.fencing.first_epoch.0 + 2 * DataEpoch::STEP)
                && it.fencing.confirmed_epoch == it.fencing.epoch
        })
    })
    .await;

    restore_data_disk(&cluster);
    // The journal passes the positions of the lost writes again.
    overwrite_file("/intact", 100_000).await.unwrap();
    cluster.kill_server(server).unwrap();
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    for path in ["/small", "/large", "/restarted", "/cut"] {
        for error in [read_file(&client, path).await.map(drop), overwrite_file(path, 1).await] {
            assert!(error.unwrap_err().to_string().contains("an old copy"), "{path}");
        }
    }
    assert_eq!(read_file(&client, "/intact").await.unwrap().len(), 2 * MIB);
    let expected_faults = [
        "lost_data /cut",
        "lost_data /large",
        "lost_data /restarted",
        "lost_data /small",
        "wrong_object_epoch -",
    ];
    assert_eq!(list_faults(&cluster, &[]), expected_faults);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_copy_of_a_data_disk_refuses_files_that_were_open_before_the_lost_change() {
    let cluster = create_cluster(1);
    // With the default term, no hold lapses, so nothing else makes a client reread an inode.
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = None;
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_all().unwrap();
    let (writer, connected_client) =
        (connect_client(&cluster).await, connect_client(&cluster).await);
    let mut files = Vec::new();
    for path in ["/intact", "/read", "/written", "/first-connection"] {
        write_file(&writer, path, b"old bytes").await.unwrap();
        let is_connected = path != "/first-connection";
        let client = if is_connected { connected_client.clone() } else { create_client(&cluster) };
        files.push(client.open(path, OpenOptions::READ_WRITE).await.unwrap());
    }
    let [intact, read, written, first_connection] = files.try_into().unwrap();
    save_data_disk(&cluster);
    for path in ["/read", "/written", "/first-connection"] {
        let file = writer.open(path, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"new").await.unwrap();
        file.close().await.unwrap();
    }
    restore_data_disk(&cluster);
    // The journal passes the positions of the lost writes again.
    intact.write_at(9, &generate_bytes(1, 100_000)).await.unwrap();
    intact.sync().await.unwrap();

    written.write_at(9, b"!").await.unwrap();
    let results = [
        written.sync().await.map(|()| Vec::new()),
        read_file(&create_client(&cluster), "/written").await,
        read.read_at(0, 9).await.map(Vec::from),
        first_connection.read_at(0, 9).await.map(Vec::from),
    ];
    let is_refused = |result: &Result<_, Error>| {
        result.as_ref().is_err_and(|error| error.to_string().contains("an old copy"))
    };
    assert!(results.iter().all(is_refused), "{results:?}");
    assert_eq!(intact.read_at(0, 9).await.unwrap(), b"old bytes"[..]);
    let expected_faults = ["lost_data /first-connection", "lost_data /read", "lost_data /written"];
    assert_eq!(list_faults(&cluster, &[]), expected_faults);
}
