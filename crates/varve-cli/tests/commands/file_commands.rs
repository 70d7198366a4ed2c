//! The file commands, compared with their Unix namesakes, and `--request-file`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::process::{Command, Stdio};

use serde_json::json;
use varve_cluster::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, wait_until};
use varve_proto::MetadataServerId;

use crate::support::{PROGRAM, run_line, run_lines, sort_lines};

/// Relative paths, so that each line also runs in a local directory. Two spaces are an empty argument.
const SCRIPT: &str = "\
mkdir a b
mkdir a
mkdir x/y
mkdir -p a/p/q/ a/p c//d
mkdir -m 700 a/private
mkdir -m g+s,o= a/shared
mkdir -m g-s a/shared/plain
mkdir -m u+s a/shared/both
stat -c %a a/shared/plain a/shared/both
rmdir a/shared/plain a/shared/both
touch a/f a/.hidden missing/f a/g
touch a/f a
touch -c a/absent
mkdir -p a/f
mkdir -p a/f/below
ls a
ls -A a
ls -a b
ls a/f a/p b
ls -d a
ls absent a/p
ln a/f b
ln a/f b
ln a/f b/second
ln a b/directory
ln -s ../a b/to-a
ln -s created b/dangling
touch b/dangling
ls b/to-a
ln -s g b/to-a
ln -sf f b/dangling
ln -sfn ../c b/to-a
readlink b/to-a b/dangling
ln -f a/g b/second
ln -f a/g a/g
touch b/kept
ln -sf  b/kept
ln -s kept b/to-kept
mv b/to-kept b/kept
ln b/kept b/alias
mv b/kept b/alias
ln -f b/kept b/alias
ln -sf kept b/alias
ln -sfT kept c/d
ln -s kept b/replacement
mv b/replacement b/to-kept
stat -c %n:%a:%A:%h a/f a/private a/shared b/second
stat -c %F:%s b/to-a
stat -L -c %F b/to-a
stat absent
chmod 640 a/f a/g
chmod u+x,g=u,o+r a/f
chmod -w a/g
chmod a+X,+t a/private
chmod 600 absent
chmod -R go-rx c b
mv a/f a/renamed
mv a/renamed a/.hidden c
mv c/renamed a/g
touch a/kept a/other
mv a/kept a/other a/g
mv a a/p/inside
mv a/p b/to-a
mv -T c/d c/p
mv -T c/d a/private
mv a/kept a/absent/
mv absent a
rm a
rm a/absent
rm -f a/absent a/other missing/f
rm -d a/shared
rm -d c
rm -r b/to-a
rm -r a/..
rmdir c
rmdir a/kept
rm -rf a/kept/below
mkdir -p n/../m
mkdir -p e/f/g
rmdir -p e/f/g
rm -r c/p a/kept
rm -rf absent";

#[test]
fn commands_match_their_unix_namesakes() {
    if !require_fuse() {
        return;
    }
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let mount = cluster.get_scratch_path("mount");
    cluster.mount_cluster(&mount).unwrap();
    let local_directory = cluster.get_scratch_path("local");
    fs::create_dir(&local_directory).unwrap();
    let run_in_shell = |program: &[&str], line: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", r#"umask 027; exec "$@""#, "sh"]).args(program).args(line.split(' '));
        command.env("VARVE_CONFIG", cluster.get_config_path()).env("LC_ALL", "C");
        command.current_dir(if program.is_empty() { &local_directory } else { &mount });
        CommandOutput::capture(&mut command)
    };
    for line in SCRIPT.lines() {
        let (expected, actual) = (run_in_shell(&[], line), run_in_shell(&[PROGRAM], line));
        // The status of ls for a missing operand is 2, which Varve keeps for usage errors.
        let expected_code = expected.exit_code.map(|code| code.min(1));
        assert_eq!(actual.exit_code, expected_code, "{line}: {actual:?} {expected:?}");
        assert_eq!(actual.stdout, expected.stdout, "{line}");

        let expected_paths = run_in_shell(&[], r"find . -printf /%P\n").stdout;
        let paths = run_line(&cluster, "find /").expect_success();
        assert_eq!(sort_lines(&paths), sort_lines(&expected_paths), "{line}");
    }
    let paths = run_in_shell(&[PROGRAM], "find a b c").expect_success();
    let stat_line = format!("stat -c %n:%A:%h {}", sort_lines(&paths).join(" "));
    assert_eq!(run_in_shell(&[PROGRAM], &stat_line).stdout, run_in_shell(&[], &stat_line).stdout);
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn touch_updates_the_times_of_an_existing_file() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let touch_and_stat = || {
        run_lines(&cluster, &["touch /file"]);
        run_line(&cluster, "stat --json /file").expect_json()
    };
    let (first, second) = (touch_and_stat(), touch_and_stat());
    assert_eq!(first["inode"], second["inode"]);
    assert!(first["modify_time_ns"].as_i64() < second["modify_time_ns"].as_i64());
}

#[test]
fn mv_and_ln_never_lose_a_source() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    run_lines(&cluster, &["mkdir /a /b /c", "touch /a/f /b/f", "mv -n /a/f /b/f"]);
    run_line(&cluster, "mv /a/f /b/f /c").expect_failure(1, &["'/b/f'", "same last component"]);
    run_line(&cluster, "ln -sf f /b/f").expect_failure(1, &["same file"]);
    run_line(&cluster, "mv -T /b /b/").expect_failure(1, &["same file"]);
    let files = run_line(&cluster, "find / --type f").expect_success();
    assert_eq!(sort_lines(&files), ["/b/f", "/c/f"]);
}

#[test]
fn layouts_are_honoured_and_shown() {
    let cluster = TestCluster::start(PROGRAM, 4, 0);
    let get_layout = |path: &str| {
        let layout = cluster.run_command(["layout", path, "--json"]).expect_json();
        (layout["kind"].as_str().unwrap().to_owned(), layout["servers"].clone())
    };
    run_lines(&cluster, &["mkdir --servers 3 /one", "mkdir --servers 1,3 /two", "mkdir /default"]);
    run_lines(&cluster, &["mkdir -p --stripe-count -1 /one/parent/all", "touch /one/file"]);
    assert_eq!(get_layout("/"), ("replicated".into(), json!([0, 1])));
    assert_eq!(get_layout("/one"), ("single".into(), json!([3])));
    assert_eq!(get_layout("/one/file"), ("single".into(), json!([3])));
    assert_eq!(get_layout("/two"), ("striped".into(), json!([1, 3])));
    assert_eq!(get_layout("/default"), ("striped".into(), json!([0, 1, 2, 3])));
    assert_eq!(get_layout("/one/parent").0, "single");
    assert_eq!(get_layout("/one/parent/all").1, json!([0, 1, 2, 3]));

    run_lines(&cluster, &["layout /two --set-default-stripe-count 3", "mkdir /two/three"]);
    assert_eq!(get_layout("/two/three").1.as_array().unwrap().len(), 3);
    let expected_text = "kind: striped\nservers: 1,3\ndefault_stripe_count: 3\n";
    assert_eq!(run_line(&cluster, "layout /two").expect_success(), expected_text);

    run_line(&cluster, "mkdir --servers 4 /x").expect_failure(1, &["'/x'", "servers 0 to 3"]);
    run_line(&cluster, "mkdir --stripe-count 5 /x").expect_failure(1, &["has 4 metadata shards"]);
    run_line(&cluster, "mkdir --stripe-count 0 /x").expect_failure(2, &["expected -1, or 1"]);
    run_line(&cluster, "mkdir --stripe-count 2 --servers 1 /x").expect_failure(2, &[]);
}

#[test]
fn names_with_separators_stay_on_one_line() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let path = OsStr::from_bytes(b"/a\tb\nc\\\xff\x1b");
    cluster.run_successfully([OsStr::new("touch"), path]);
    let escaped_name = r"a\tb\nc\\\xff\x1b";
    assert_eq!(cluster.run_successfully(["ls", "/"]), format!("{escaped_name}\n"));
    assert_eq!(
        cluster.run_successfully(["find", "/", "--tsv"]),
        format!("/{escaped_name}\tf\t1\n")
    );
    cluster.run_command([OsStr::new("mkdir"), path]).expect_failure(1, &[escaped_name, "EEXIST"]);
    let output =
        cluster.create_command().args(["find", "/", "--type", "f", "-0"]).output().unwrap();
    assert_eq!(output.stdout, [path.as_bytes(), b"\0"].concat());
}

#[test]
fn a_dead_server_gives_status_75_and_is_named() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(&cluster, &["mkdir --servers 2 /dead", "mkdir --servers 0 /live", "touch /live/f"]);
    cluster.kill_server(MetadataServerId(2)).unwrap();
    for line in ["touch /dead/f", "ls /dead", "mv /live/f /dead", "find /", "rm -r /dead"] {
        run_line(&cluster, &format!("--timeout 3 {line}"))
            .expect_failure(75, &["/dead", "metadata server 2"]);
    }
    run_lines(&cluster, &["touch /live/g"]);
    assert_eq!(run_line(&cluster, "layout /dead --json").expect_json()["servers"], json!([2]));
}

#[test]
fn commands_leave_no_session_behind() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    run_lines(&cluster, &["mkdir -p /a/b", "touch /a/b/f /a/g", "mv /a/g /a/b", "rm -r /a"]);
    wait_until("all sessions are closed", || {
        let status = run_line(&cluster, "status --json").expect_json();
        status["servers"].as_array().unwrap().iter().all(|server| server["session_count"] == 0)
    });
}

#[test]
fn a_request_file_applies_each_command_at_most_once() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(&cluster, &["mkdir --servers 1 /a", "mkdir --servers 2 /b", "touch /a/f /a/g"]);
    // Each second line undoes the first, so that a second execution would show in the tree.
    for (index, (line, undo_line)) in [
        ("mkdir -p /a/p/q /b/q", "rm -r /a/p /b/q"),
        ("touch /a/new", "rm /a/new"),
        ("mv /a/f /a/g /b", "mv /b/f /b/g /a"),
        ("ln /a/f /b/link", "rm /b/link"),
        ("ln -s f /a/link", "rm /a/link"),
        ("rm /a/f", "touch /a/f"),
        ("rm -r /a", "mkdir -p /a/x/y"),
        ("rmdir /a/x/y", "mkdir /a/x/y"),
        ("chmod 700 /b", "chmod 755 /b"),
    ]
    .into_iter()
    .enumerate()
    {
        let request_path = cluster.get_scratch_path(format!("request-{index}"));
        let line = format!("{line} --request-file {}", request_path.display());
        let read_state = || {
            let tree = run_line(&cluster, "find / --tsv").expect_success();
            sort_lines(&tree).join("\n") + &run_line(&cluster, "stat -c %a /b").expect_success()
        };
        run_lines(&cluster, &[&line]);
        let applied_state = read_state();
        run_lines(&cluster, &[undo_line]);
        let undone_state = read_state();
        assert_ne!(applied_state, undone_state);

        cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
        cluster.start_all().unwrap();
        run_lines(&cluster, &[&line]);
        assert_eq!(read_state(), undone_state, "{line}");
    }
}

#[test]
fn a_request_file_resolves_an_unknown_outcome() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    run_lines(&cluster, &["mkdir --servers 0 /a", "mkdir --servers 2 /b", "touch /a/f"]);
    let request_path = cluster.get_scratch_path("request");
    let arguments = ["mv", "-T", "/a/f", "/b/f", "--request-file", request_path.to_str().unwrap()];

    cluster.signal_server(MetadataServerId(2), Signal::STOP).unwrap();
    let mut command =
        cluster.create_command().args(arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the request is saved", || request_path.metadata().is_ok_and(|file| file.len() > 0));
    command.kill().unwrap();
    command.wait().unwrap();
    cluster.signal_server(MetadataServerId(2), Signal::CONT).unwrap();

    cluster.run_successfully(arguments);
    cluster.run_successfully(arguments);
    assert_eq!(run_line(&cluster, "find / --type f").expect_success(), "/b/f\n");
}

#[test]
fn a_request_file_keeps_errors_and_refuses_other_commands() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    let run_with_file = |line: &str, name: &str| {
        run_line(
            &cluster,
            &format!("{line} --request-file {}", cluster.get_scratch_path(name).display()),
        )
    };
    for _ in 0..2 {
        run_with_file("rm /f", "unlink").expect_failure(1, &["'/f'", "ENOENT"]);
        run_with_file("touch /d/f", "create").expect_failure(1, &["'/d/f'", "ENOENT"]);
        run_lines(&cluster, &["touch /f", "mkdir -p /d"]);
    }
    run_with_file("rm /d", "unlink").expect_failure(1, &["different arguments", "/f"]);
    run_with_file("rm /f", "absent/file").expect_failure(1, &["absent/file"]);
    for (contents, expected_cause) in
        [("notes", "not a request file"), (r#"{"version":9}"#, "version 9")]
    {
        fs::write(cluster.get_scratch_path("other"), contents).unwrap();
        run_with_file("rm /f", "other").expect_failure(1, &[expected_cause]);
        assert_eq!(fs::read_to_string(cluster.get_scratch_path("other")).unwrap(), contents);
    }
    assert_eq!(sort_lines(&run_line(&cluster, "find /").expect_success()), ["/", "/d", "/f"]);
}

#[test]
fn equal_names_in_striped_parents_are_spread_over_servers() {
    let cluster = TestCluster::start(PROGRAM, 4, 0);
    let get_server = |index| {
        run_line(&cluster, &format!("mkdir -p /area-{index}/ocean")).expect_success();
        let layout =
            run_line(&cluster, &format!("layout --json /area-{index}/ocean")).expect_json();
        layout["servers"][0].as_u64().unwrap()
    };
    let servers: std::collections::BTreeSet<_> = (0..32).map(get_server).collect();
    assert!(servers.len() >= 3, "{servers:?}");
    run_line(&cluster, "layout /area-0 --set-default-stripe-count 99")
        .expect_failure(1, &["has 4 metadata shards"]);
}
