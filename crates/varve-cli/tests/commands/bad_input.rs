//! Bad input gets an error that names the cause, stops no server and loses nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use varve_cluster::testing::{CommandOutput, TestCluster, wait_until};
use varve_net::{Connection, Hello, Purpose, Role, ServerIdentity, write_bytes};
use varve_proto::MetadataServerId;

use crate::support::{PROGRAM, block_on, run_line, run_lines};

fn start_cluster_with_file() -> TestCluster {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    run_lines(&cluster, &["touch /kept"]);
    cluster
}

/// Runs `ls /` with a cluster file that has `contents`.
fn list_with_cluster_file(cluster: &TestCluster, contents: impl AsRef<[u8]>) -> CommandOutput {
    let path = cluster.get_directory().join("variant.toml");
    fs::write(&path, contents).unwrap();
    cluster.run_command(["ls", "/", "--config", path.to_str().unwrap()])
}

fn convert_to_windows(text: &str) -> String {
    format!("\u{feff}\r\n{}", text.replace('\n', "\r\n\r\n"))
}

#[test]
fn malformed_frames_are_logged_and_close_only_their_connection() {
    let cluster = start_cluster_with_file();
    let (server, config) = (MetadataServerId(0), cluster.load_config().unwrap());
    let (address, pid) = (&config.metadata_servers[0].address, cluster.get_pid(server));

    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let _ = socket.read_to_end(&mut Vec::new());

    let credentials = config.load_credentials(Role::Client).unwrap();
    let hello = Hello { expected: ServerIdentity::new(&config, server), purpose: Purpose::Client };
    let (mut unknown_message, mut truncated_message) = (Vec::new(), Vec::new());
    varve_net::append_frame(&mut unknown_message, &[0x7f; 9]);
    varve_net::append_frame(&mut truncated_message, &[1, 0]);
    for bytes in [unknown_message, truncated_message, vec![0xff; 64]] {
        block_on(async {
            let mut connection =
                Connection::connect_server(address, &credentials, hello).await.unwrap();
            write_bytes(&mut connection.stream, &bytes).await.unwrap();
            assert!(connection.read_required_frame().await.is_err());
        });
    }
    wait_until("the log names the cause", || {
        fs::read_to_string(cluster.get_log_path(server)).unwrap().contains("malformed")
    });
    assert_eq!(cluster.get_pid(server), pid);
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "kept\n");
}

#[test]
fn cluster_files_are_read_as_saved_on_windows_or_refused_with_the_cause() {
    let cluster = start_cluster_with_file();
    let text = fs::read_to_string(cluster.get_config_path()).unwrap();
    assert_eq!(
        list_with_cluster_file(&cluster, convert_to_windows(&text)).expect_success(),
        "kept\n"
    );

    for (contents, expected_cause) in [
        (String::new(), "missing field `cluster_id`"),
        (text.replacen("address", "adress", 1), "adress"),
        (text.replacen("127.0.0.1:", "127.0.0.1;", 1), "is not HOST:PORT"),
        (text.replacen('"', "", 1), "line 1"),
        (text.replace("initial_server_count = 2", "initial_server_count = 3"), "has 2 entries"),
        (text.clone() + &"#".repeat(2 << 20), "larger than"),
    ] {
        list_with_cluster_file(&cluster, contents)
            .expect_failure(1, &["variant.toml", expected_cause]);
    }
    list_with_cluster_file(&cluster, text.replace("client.pem", "absent.pem"))
        .expect_failure(1, &["absent.pem", "No such file"]);
    run_line(&cluster, "ls / --config /dev/zero").expect_failure(1, &["larger than"]);
    CommandOutput::capture(cluster.create_command().env_remove("VARVE_CONFIG").arg("ls"))
        .expect_failure(2, &["--config"]);
}

#[test]
fn traces_are_read_as_saved_on_windows_or_refused_before_they_run() {
    let cluster = start_cluster_with_file();
    let trace_path = cluster.get_scratch_path("trace.tsv");
    let replay_trace = |contents: &str| {
        fs::write(&trace_path, contents).unwrap();
        cluster.run_command(["replay", trace_path.to_str().unwrap()])
    };
    let trace = "1\tok\tmkdir\t/run\t-1\n1\tok\tcreate\t/run/a\n";
    for bad_line in ["1\tok\tfrobnicate\t/run", "1\tok\tcreate", "1\tEBOGUS\tstat\t/run"] {
        replay_trace(&format!("{trace}{bad_line}\n")).expect_failure(1, &["trace.tsv", "line 3"]);
    }
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "kept\n");

    replay_trace(&convert_to_windows(trace)).expect_success();
    assert_eq!(run_line(&cluster, "ls /run").expect_success(), "a\n");
}

#[test]
fn overlong_names_paths_and_link_targets_are_refused() {
    let cluster = start_cluster_with_file();
    let longest_name = "n".repeat(255);
    run_lines(&cluster, &[&format!("touch /{longest_name}"), &format!("rm /{longest_name}")]);
    for line in [
        format!("touch /{longest_name}n"),
        format!("mkdir -p /{longest_name}n/below"),
        format!("mv /kept /{longest_name}n"),
        format!("stat {}kept", "/".repeat(4096)),
        format!("ln -s {} /link", "t".repeat(4096)),
    ] {
        run_line(&cluster, &line).expect_failure(1, &["File name too long"]);
    }
    assert_eq!(run_line(&cluster, "ls /").expect_success(), "kept\n");
}

#[test]
fn usage_errors_have_status_2() {
    let cluster = TestCluster::reserve(PROGRAM, Default::default());
    for line in [
        "frobnicate",
        "mkdir",
        "mv /a",
        "chmod 999 /a",
        "chown no-such-user /a",
        "ls --timeout 0",
        "ls --timeout nan",
        "stat --json /a /b",
        "find / --older-than soon",
        "format --dir x",
    ] {
        run_line(&cluster, line).expect_failure(2, &["error:"]);
    }
}
