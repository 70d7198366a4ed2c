//! `varve cp`, `varve cat` and the data server's metrics.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;

use varve_cluster::testing::require_fuse;

use crate::support::*;

#[test]
fn cp_copies_into_within_and_out_of_the_cluster() {
    let cluster = start_inline_cluster(3);
    let get_path = |name| cluster.get_scratch_path(name).into_os_string().into_string().unwrap();
    let (large, small, output) = (get_path("large"), get_path("small"), get_path("output"));
    let contents = generate_bytes(1, 20 * MIB + 17);
    fs::write(&large, &contents).unwrap();
    fs::write(&small, "text\r\n").unwrap();
    cluster.run_successfully(["mkdir", "/run"]);
    cluster.run_successfully(["cp", &large, &small, "varve:/run"]);
    cluster.run_successfully(["cp", "varve:/run/large", "varve:/copy"]);
    cluster.run_successfully(["cp", "varve:/copy", &output]);
    assert_same_bytes(&fs::read(&output).unwrap(), &contents, "round trip");

    cluster.run_successfully(["cp", &small, "varve:/copy"]);
    cluster.run_successfully(["cp", "-", "varve:/empty"]);
    let text = cluster.run_successfully(["cat", "/copy", "/empty", "varve:/run/small"]);
    assert_eq!(text, "text\r\ntext\r\n");
}

#[test]
fn cp_and_cat_name_the_cause_and_keep_the_target() {
    let cluster = start_cluster(1);
    let local = cluster.get_scratch_path("local").into_os_string().into_string().unwrap();
    fs::write(&local, "text").unwrap();
    cluster.run_successfully(["cp", &local, "varve:/file"]);
    let expect_failure = |arguments: &[&str], exit_code, texts: &[&str]| {
        cluster.run_command(arguments).expect_failure(exit_code, texts);
    };
    expect_failure(&["cp", &local, "/file"], 2, &["varve:PATH"]);
    expect_failure(&["cp", "varve:/missing", "varve:/file"], 1, &["/missing", "ENOENT"]);
    expect_failure(&["cp", "varve:/", "varve:/file"], 1, &["EISDIR"]);
    expect_failure(&["cp", "varve:/file", "varve:/"], 1, &["same file"]);
    expect_failure(&["cp", &local, &local, "varve:/file"], 1, &["ENOTDIR"]);
    assert_eq!(cluster.run_successfully(["cat", "/file"]), "text");
    cluster.run_successfully(["mkdir", "/target"]);
    cluster.run_successfully(["touch", "/local"]);
    expect_failure(&["cp", &local, "varve:/local", "varve:/target"], 1, &["same last component"]);
    assert_eq!(cluster.run_successfully(["cat", "/target/local"]), "text");

    cluster.kill_server(get_data_server(0)).unwrap();
    expect_failure(&["cp", "--timeout", "5", "varve:/file", &local], 75, &["data server 0"]);
    assert_eq!(fs::read(&local).unwrap(), b"text");
}

#[test]
fn cp_refuses_a_file_and_its_own_path_on_a_mount() {
    if !require_fuse() {
        return;
    }
    let cluster = start_inline_cluster(1);
    let mount_point = cluster.get_scratch_path("mount");
    cluster.mount_cluster(&mount_point).unwrap();
    let get_path = |name| mount_point.join(name).into_os_string().into_string().unwrap();
    let (path, other_path, contents) =
        (get_path("file"), get_path("other"), generate_bytes(1, 8 * MIB));
    fs::write(&path, &contents).unwrap();
    for (source, target) in [(path.as_str(), "varve:/"), ("varve:/file", &path)] {
        let output = cluster.run_command(["cp", source, target]);
        assert_same_bytes(&fs::read(&path).unwrap(), &contents, source);
        output.expect_failure(1, &["same file"]);
    }
    fs::write(&other_path, vec![0; 9 * MIB]).unwrap();
    cluster.run_successfully(["cp", "varve:/file", &other_path]);
    assert_same_bytes(&fs::read(&other_path).unwrap(), &contents, "another file");
    cluster.run_successfully(["cp", "varve:/file", "/dev/null"]);
}

#[test]
fn data_server_exports_its_counters() {
    let cluster = start_cluster(1);
    let local = cluster.get_scratch_path("local").into_os_string().into_string().unwrap();
    fs::write(&local, "text").unwrap();
    cluster.run_successfully(["cp", &local, "varve:/file"]);
    let address = cluster.load_config().unwrap().data_servers.remove(0).metrics_address.unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    let response = io::read_to_string(socket).unwrap();
    assert!(response.contains("varve_data_written_bytes_total{server=\"0\"} 4\n"), "{response}");
}
