//! Power loss, full disks and failing disks. These tests need root and loop devices.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use varve_client::{Client, OpenOptions};
use varve_net::ServerAddress;
use varve_proto::{Errno, STRIPE_UNIT_BYTES};

use crate::crashes::check_writes_across_crashes;
use crate::loop_disk::{LoopDisk, Mount, has_loop_devices};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn closed_files_survive_power_loss_of_every_server() {
    if !has_loop_devices() {
        return;
    }
    let cluster = create_cluster(2);
    let create_disk = |server: ServerAddress| {
        let image = cluster.get_scratch_path(format!("{server}.img"));
        (
            server,
            LoopDisk::replace_directory(&cluster.get_server_directory(server), image, 4096 * MIB),
        )
    };
    let disks: Vec<_> = cluster.list_servers().unwrap().into_iter().map(create_disk).collect();
    cluster.start_all().unwrap();
    check_writes_across_crashes(&cluster, |servers| {
        cluster.kill_servers(servers).unwrap();
        for (server, disk) in disks.iter().filter(|(server, _)| servers.contains(server)) {
            let canary = cluster.get_server_directory(*server).join("unsynced");
            fs::write(&canary, b"unsynced").unwrap();
            disk.cut_power();
            assert_eq!(fs::read(&canary).unwrap_or_default(), b"", "unsynced data must be lost");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disk_gives_enospc_until_a_truncation_frees_space() {
    if !has_loop_devices() {
        return;
    }
    let cluster = create_cluster(1);
    let directory = cluster.get_server_directory(get_data_server(0));
    let _disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 128 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let contents = generate_bytes(1, 4 * MIB);
    let file = client.create_and_open("/large", 0o644).await.unwrap();
    let mut synced_size = 0;
    let error = loop {
        if let Err(error) = file.write_at(synced_size, &contents).await {
            break error;
        }
        file.sync().await.unwrap();
        synced_size += contents.len() as u64;
    };
    assert_eq!(error, Errno::ENOSPC);
    assert_eq!(client.stat("/large").await.unwrap().size, synced_size);
    let last_offset = synced_size - contents.len() as u64;
    assert_same_bytes(&file.read_at(last_offset, 8 * MIB).await.unwrap(), &contents, "last sync");

    let has_space = async || client.get_data_space().await.free_bytes > 32 * MIB as u64;
    assert!(!has_space().await, "the free space is from before the writes");
    file.truncate(0).await.unwrap();
    wait_until("the cut frees space", has_space).await;
    write_file(&client, "/next", &contents).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_server_whose_disk_was_emptied_gives_no_enospc() {
    if !has_loop_devices() {
        return;
    }
    let (cluster, server) = (create_cluster(1), get_data_server(0));
    let directory = cluster.get_server_directory(server);
    let _disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 128 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let padding_path = directory.join("padding");
    let padding = vec![1; client.get_data_space().await.free_bytes as usize];
    fs::write(&padding_path, padding).unwrap();
    let is_full = async || client.get_data_space().await.free_bytes < STRIPE_UNIT_BYTES;
    wait_until("the client has the status of the full disk", is_full).await;
    assert_eq!(write_file(&client, "/refused", b"data").await.unwrap_err(), Errno::ENOSPC);

    cluster.signal_server(server, Signal::STOP).unwrap();
    fs::remove_file(padding_path).unwrap();
    let error = write_file(&client.with_timeout(SHORT_TIMEOUT), "/new", b"data").await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    cluster.signal_server(server, Signal::CONT).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_fsync_stops_the_server_and_acknowledges_nothing() {
    if !has_loop_devices() {
        return;
    }
    let (cluster, server) = (create_cluster(1), get_data_server(0));
    // The device fails writes to the holes of its image, once the tmpfs under it is full.
    let backing = cluster.get_scratch_path("tmpfs");
    let _tmpfs = Mount::create_tmpfs(&backing, 520 * MIB);
    let directory = cluster.get_server_directory(server);
    let disk = LoopDisk::replace_directory(&directory, backing.join("img"), 512 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", b"before").await.unwrap();
    // Only the object's blocks are holes, so no write of the journal can fail first.
    let [object_path] = &list_object_paths(&cluster)[..] else { panic!("expected one object") };
    disk.allocate_image_except(object_path, MIB / 2..MIB);
    assert!(fs::write(backing.join("filler"), vec![1; 64 * MIB]).is_err());

    let file =
        client.with_timeout(5 * SHORT_TIMEOUT).open("/file", OpenOptions::WRITE).await.unwrap();
    // Not whole blocks, so the write goes to the page cache and only its fsync can fail.
    file.write_at(0, &generate_bytes(1, MIB - 1)).await.unwrap();
    file.sync().await.unwrap_err();
    wait_until("the server stops", async || cluster.get_pid(server).is_none()).await;
    let log = fs::read_to_string(cluster.get_log_path(server)).unwrap();
    assert!(log.contains("fsync of object"), "{log}");
    assert_eq!(client.get_file_state(file.get_handle().inode, 0).await.unwrap().size, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn growing_and_overwritten_files_leave_a_server_that_fills_up() {
    let cluster = create_cluster(2);
    let _volume = Mount::format_on_tmpfs(&cluster, 0, 64 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    write_file(&client, "/overwritten", b"old").await.unwrap();
    let expected = generate_bytes(1, 160 * MIB);
    let file = client.create_and_open("/growing", 0o644).await.unwrap();
    assert_eq!(get_stripe_servers(&client, &file).await.len(), 2);
    for record in expected.chunks(4 * MIB) {
        file.append(record).await.unwrap();
        file.sync().await.unwrap();
    }
    let options = OpenOptions { truncate: true, ..OpenOptions::WRITE };
    let file = create_client(&cluster).open("/overwritten", options).await.unwrap();
    file.write_at(0, &expected).await.unwrap();
    file.close().await.unwrap();
    for path in ["/growing", "/overwritten"] {
        let actual = read_file(&create_client(&cluster), path).await.unwrap();
        assert_same_bytes(&actual, &expected, path);
    }
    cluster.run_successfully(["fsck"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_continue_without_a_disk_that_hangs_under_a_live_server() {
    if !has_loop_devices() {
        return;
    }
    let cluster = create_mirrored_cluster(2);
    let directory = cluster.get_server_directory(get_data_server(0));
    let disk = LoopDisk::replace_directory(&directory, cluster.get_scratch_path("img"), 256 * MIB);
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", &generate_bytes(1, 2 * MIB)).await.unwrap();

    let _freeze = disk.freeze_disk();
    let expected = generate_bytes(2, 3 * MIB);
    let file = client.open("/file", OpenOptions::WRITE).await.unwrap();
    let start_time = Instant::now();
    file.write_at(0, &expected).await.unwrap();
    file.close().await.unwrap();
    // It takes 2.3 s on an idle machine. The journal's own timeout would take over 10 s.
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(8), "the write and the close took {duration:?}");
    assert_same_bytes(&read_file(&create_client(&cluster), "/file").await.unwrap(), &expected, 0);
    let new_file = client.create_and_open("/new", 0o644).await.unwrap();
    assert_eq!(get_stripe_servers(&client, &new_file).await, [get_data_server(1)]);
    // This client is connected to both servers.
    write_file(&connect_client(&cluster).await, "/other", &expected).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn write_removes_no_copy_while_the_disks_of_all_copies_hang() {
    if !has_loop_devices() {
        return;
    }
    let cluster = create_mirrored_cluster(2);
    let disks = [0, 1].map(|index| {
        let directory = cluster.get_server_directory(get_data_server(index));
        let image = cluster.get_scratch_path(format!("{index}.img"));
        LoopDisk::replace_directory(&directory, image, 256 * MIB)
    });
    cluster.start_all().unwrap();
    let client = connect_client(&cluster).await;
    let other_client = connect_client(&cluster).await;
    for path in ["/file", "/other"] {
        write_file(&client, path, &generate_bytes(1, 2 * MIB)).await.unwrap();
    }
    let expected_layout = cluster.run_successfully(["layout", "/file"]);
    let expected = generate_bytes(2, 2 * MIB);
    let overwrite_file = async |client: &Client, path| {
        let file = client.open(path, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, &expected).await.unwrap();
        file.close().await.unwrap();
    };
    let are_all_stalled = async || {
        let statuses = client.get_data_server_statuses().await;
        statuses.iter().all(|status| status.as_ref().is_ok_and(|it| it.is_stalled))
    };

    let freezes = disks.each_ref().map(LoopDisk::freeze_disk);
    let check_layout = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.run_successfully(["layout", "/file"]), expected_layout);
        drop(freezes);
    };
    // A server probes its disk only while a request waits.
    tokio::join!(overwrite_file(&other_client, "/other"), async {
        wait_until("both servers report a stall", are_all_stalled).await;
        tokio::join!(overwrite_file(&client, "/file"), check_layout);
    });
    assert_same_bytes(&read_file(&other_client, "/file").await.unwrap(), &expected, 0);
}
