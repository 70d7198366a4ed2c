//! The library and the commands, for users without credentials.

use std::io::Read;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use futures::future::{join_all, select};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, Signal, getpid, pidfd_getfd, pidfd_open};
use varve_client::{Client, Error, OpenOptions, PathChange, Request};
use varve_cluster::testing::CommandOutput;
use varve_proto::limits::MAX_PATH_ENTRY_COUNT;
use varve_proto::{
    AttributeChanges, Credentials, Errno, LayoutRequest, MetadataServerId, Name, Node, ShardId,
    XattrChange,
};

use crate::fixture::{MountedCluster, generate_bytes, get_errno, list_names};
use crate::permissions::{NON_MEMBER, expect_denial, start_shared_mounts};
use crate::watches::run_as_user;

pub(crate) fn start_accessible_mounts() -> Option<MountedCluster> {
    start_shared_mounts().map(permit_access)
}

/// Lets all users reach the mounts and the cluster file.
pub(crate) fn permit_access(mounts: MountedCluster) -> MountedCluster {
    for directory in [mounts.first.parent().unwrap(), mounts.cluster.get_directory()] {
        std::fs::set_permissions(directory, PermissionsExt::from_mode(0o755)).unwrap();
    }
    mounts
}

pub(crate) fn run_with_client(mount_point: &Path, test: impl AsyncFnOnce(Client)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { test(Client::from_mount(mount_point).unwrap()).await });
}

#[test]
fn calls_have_the_permissions_of_the_connecting_user() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("install -d -m 770 -g 500 project; mkdir -m 700 private; mkdir -p private/a/b; ln -s project/run link");
    run_as_user(|| {
        run_with_client(&mounts.first.join("project"), async |client| {
            client
                .mkdir_all("/project/run/output", 0o755, LayoutRequest::StripeCount(-1))
                .await
                .unwrap();
            let created = client.create("/link/./output/../file", 0o600).await.unwrap();
            assert_eq!(created.permissions.uid, 1002);
            assert_eq!(list_names(&mounts.second.join("project/run")), ["file", "output"]);
            let mut file = std::fs::File::create(mounts.first.join("link/file")).unwrap();
            std::io::Write::write_all(&mut file, b"unsynced").unwrap();
            assert_eq!(client.stat("/project/run/file").await.unwrap().size, 8);
            assert_eq!(client.stat("/project/run/file/a/b").await, Err(Errno::ENOTDIR.into()));
            assert_eq!(client.stat("/private/a/b").await, Err(Errno::EACCES.into()));
            let result = client.with_credentials(Credentials::default()).stat("/").await;
            assert!(matches!(result, Err(Error::Rejected(_))), "{result:?}");
            assert_eq!(client.statfs().await.unwrap().file_count, 2);
            client.close().await;
        });
    });
}

#[test]
fn handle_is_usable_only_on_the_connection_that_may_search_its_parent() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("mkdir -m 744 readable; mkdir -m 777 readable/open");
    let mut handle = None;
    run_with_client(&mounts.first, async |client| {
        handle = client.resolve_directory("/readable/open").await.ok();
    });
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let entries = client.read_directory("/readable").await.unwrap().collect_entries().await;
            assert_eq!(entries.unwrap()[0].node, Node::Directory(handle.unwrap()));
            let name = Name::new("new").unwrap();
            let result =
                client.mkdir_at(handle.unwrap(), name, 0o755, LayoutRequest::Default).await;
            assert_eq!(result, Err(Errno::EACCES.into()));
        });
    });
}

#[test]
fn saved_request_belongs_to_its_user_and_applies_once_through_any_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let mut request = None;
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let change =
                PathChange::Mkdir { path: b"/run", mode: 0o755, layout: LayoutRequest::Default };
            request = Some(
                client.prepare_request(client.resolve_change(change).await.unwrap()).await.unwrap(),
            );
        });
    });
    let request: Request = request.unwrap();
    run_with_client(&mounts.first, async |client| {
        assert_eq!(client.submit_request(&request).await, Err(Errno::EPERM.into()));
        assert_eq!(client.acknowledge_request(&request).await, Err(Errno::EPERM.into()));
    });
    run_as_user(|| {
        run_with_client(&mounts.second, async |client| {
            let mut altered_request = request.clone();
            altered_request.id.slot += 1;
            assert_eq!(client.submit_request(&altered_request).await, Err(Errno::EPERM.into()));
            let changed = client.submit_request(&request).await.unwrap();
            client.rmdir("/run").await.unwrap();
            assert_eq!(client.submit_request(&request).await.unwrap().output, changed.output);
            client.acknowledge_request(&request).await.unwrap();
            assert!(matches!(client.submit_request(&request).await, Err(Error::Expired { .. })));
        });
    });
    assert!(list_names(&mounts.first).is_empty());
}

#[test]
fn calls_that_wait_for_a_dead_server_block_no_others() {
    const CALL_COUNT: usize = 3000;
    let Some(mounts) = MountedCluster::start_unreplicated(&[]) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "3", "/dead"]);
    mounts.cluster.run_successfully(["mkdir", "--servers", "2", "/healthy"]);
    run_with_client(&mounts.first, async |client| {
        client.stat("/dead").await.unwrap();
        mounts.cluster.kill_server(MetadataServerId(3)).unwrap();
        let create_files = |directory: &'static str| {
            join_all(
                (0..CALL_COUNT).map(|index| client.create(format!("/{directory}/{index}"), 0o644)),
            )
        };
        tokio::select! {
            biased;
            _ = create_files("dead") => panic!("the calls to the dead server ended first"),
            results = create_files("healthy") => assert!(results.iter().all(Result::is_ok)),
        }
        let entries = client.read_directory("/healthy").await.unwrap().collect_entries().await;
        assert_eq!(entries.unwrap().len(), CALL_COUNT);
        let error =
            client.with_timeout(Duration::from_millis(300)).stat("/dead/0").await.unwrap_err();
        assert!(matches!(error, Error::NotApplied { shard: ShardId(3), .. }), "{error}");
    });
}

#[test]
fn commands_need_no_credentials_and_no_configuration() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(&format!(
        r#"install {} "$LOCAL"; mkdir -p other/run"#,
        env!("CARGO_BIN_EXE_varve")
    ));
    let commands = r#"PATH=$LOCAL:$PATH; varve mkdir -p --stripe-count 2 run/output; varve touch run/output/a
        for attempt in 1 2; do varve mv --request-file request run/output/a run/b; done
        varve cp /bin/sh varve:run/output/sh; varve cp -a /usr/share/common-licenses varve:run/output/tree >&2
        cmp /bin/sh run/output/sh; diff -r /usr/share/common-licenses run/output/tree
        cd /; varve ls $FIRST/run; stat -c %u $SECOND/run/b; varve rm -r $FIRST/run; ls $SECOND"#;
    let output = mounts.run_script(&format!("{NON_MEMBER} sh -ec '{commands}'"));
    assert_eq!(output, "b\noutput\n1002\nother\nrequest\n");
    expect_denial(&mounts, NON_MEMBER, "$LOCAL/varve rm -r other/run", "Permission denied");
    expect_denial(&mounts, NON_MEMBER, "$LOCAL/varve rm --admin -r other/run", "credential file");
    expect_denial(&mounts, NON_MEMBER, "$LOCAL/varve top", "a user who can read client.pem");
}

#[test]
fn saved_request_has_an_unknown_outcome_where_it_cannot_be_submitted() {
    let Some(mounts) = MountedCluster::start() else { return };
    let read_only_path = mounts.cluster.get_scratch_path("read-only");
    std::fs::create_dir(&read_only_path).unwrap();
    mounts.cluster.run_successfully(["mount", "--read-only", read_only_path.to_str().unwrap()]);
    mounts.run_script("touch file");
    run_with_client(&mounts.first, async |client| {
        let change = client.resolve_change(PathChange::Unlink { path: b"/file" }).await.unwrap();
        let request = client.prepare_request(change).await.unwrap();
        client.submit_request(&request).await.unwrap();
        client.close().await;
        for client in [client, Client::from_mount(&read_only_path).unwrap()] {
            let result = client.submit_request(&request).await;
            assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
        }
    });
}

#[test]
fn relative_operand_needs_no_search_permission_above_it() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    let commands = "$LOCAL/varve mkdir -p ../run/output; $LOCAL/varve ls ../run; $LOCAL/varve rm -r ../run; ls ..";
    let output = mounts.run_script(&format!(
        r#"install {program} "$LOCAL"; mkdir -p private/shared/child; chmod 700 private; chmod 777 private/shared
        cd private/shared/child; {NON_MEMBER} sh -ec '{commands}'"#
    ));
    assert_eq!(output, "output\nchild\n");
    expect_denial(
        &mounts,
        NON_MEMBER,
        "$LOCAL/varve mkdir private/shared/new",
        "Permission denied",
    );
}

#[test]
fn parent_of_an_unsearchable_directory_is_not_reached_through_it() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    mounts.run_script(&format!(
        r#"install {program} "$LOCAL"; mkdir -m 777 shared; mkdir -m 700 shared/private; touch shared/file"#
    ));
    for line in ["rm shared/private/../file", "ls shared/private/.."] {
        expect_denial(&mounts, NON_MEMBER, &format!("$LOCAL/varve {line}"), "Permission denied");
    }
    mounts.run_script("$LOCAL/varve rm shared/private/../file");
}

#[test]
fn command_is_retryable_while_its_mount_has_crashed() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = format!(
        r#"umount --lazy "$FIRST" "$SECOND"; cd "$LOCAL"; mkdir crashed
        ./varve mount --foreground crashed & until mountpoint --quiet crashed; do sleep 0.05; done
        kill -KILL $!; wait || true
        {NON_MEMBER} ./varve mkdir varve:/new || echo $?
        ./varve mkdir varve:/new --request-file crashed/request || echo $?"#
    );
    let mut command =
        mounts.create_script(r#"install "$VARVE" "$LOCAL"; unshare --mount bash -exc "$SCRIPT""#);
    command.env("VARVE", env!("CARGO_BIN_EXE_varve")).env("SCRIPT", script);
    command.env("VARVE_CONFIG", mounts.cluster.get_config_path());
    assert_eq!(CommandOutput::capture(&mut command).expect_success(), "75\n75\n");
}

#[test]
fn connection_ends_although_a_child_has_inherited_its_descriptor() {
    let Some(mounts) = MountedCluster::start() else { return };
    let copy_connection = || {
        let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
        let descriptors =
            (0..1024).flat_map(|it| pidfd_getfd(&process, it, PidfdGetfdFlags::empty()));
        // The mount connects to an abstract name.
        descriptors.map(UnixStream::from).find(|stream| {
            stream.peer_addr().is_ok()
                && stream.local_addr().is_ok_and(|it| it.as_abstract_name().is_some())
        })
    };
    let mut copy = None;
    run_with_client(&mounts.first, async |_client| copy = copy_connection());
    assert_eq!(copy.unwrap().read(&mut [0]).unwrap(), 0);
}

#[test]
fn expected_path_of_the_greatest_size_passes_the_socket() {
    let Some(mounts) = MountedCluster::start() else { return };
    run_with_client(&mounts.first, async |client| {
        assert_eq!(run_largest_change(&client).await, Err(Errno::ENOENT.into()));
    });
}

#[test]
fn unread_replies_take_no_share_from_other_processes_of_their_user() {
    let Some(mounts) = MountedCluster::start_unreplicated(&[]) else { return };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (root, stopped_client) = runtime.block_on(async {
        let client = Client::from_mount(&mounts.first).unwrap();
        client.change_xattr("/", "user.large", XattrChange::Set(vec![1; 60_000])).await.unwrap();
        (Node::Directory(client.get_root()), client)
    });
    let signal_root_servers = |signal| {
        (0..2).for_each(|it| mounts.cluster.signal_server(MetadataServerId(it), signal).unwrap())
    };
    signal_root_servers(Signal::STOP);
    let reads = (0..30).map(|_| stopped_client.get_xattr_of(root, b"user.large"));
    // The mount refuses this call itself, after it has started the others.
    let last_call = Box::pin(stopped_client.get_server_status(ShardId(63)));
    // The runtime runs only within `block_on`, so afterwards the client is as if stopped.
    let _pending_reads = runtime.block_on(select(join_all(reads), last_call));
    signal_root_servers(Signal::CONT);
    run_with_client(&mounts.first, async |client| {
        assert_eq!(run_largest_change(&client).await, Err(Errno::ENOENT.into()));
    });
}

/// Sends a change with the longest expected path, which does not exist.
async fn run_largest_change(client: &Client) -> Result<(), Error> {
    let root = client.get_root();
    let path = vec![(root, Name::new("n".repeat(255))?); MAX_PATH_ENTRY_COUNT];
    let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
    client
        .with_expected_path(path)
        .set_attributes_of(Node::Directory(root), changes)
        .await
        .map(drop)
}

#[test]
fn file_contents_are_coherent_with_the_page_cache() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("install -m 644 /dev/null foreign");
    let mut expected_bytes = generate_bytes(1, (3 << 20) + 5);
    run_as_user(|| {
        run_with_client(&mounts.first, async |client| {
            let file = client.create_and_open("/file", 0o600).await.unwrap();
            file.write_at(0, &expected_bytes).await.unwrap();
            let cached_reader = std::fs::File::open(mounts.first.join("file")).unwrap();
            for text in [b"first", b"again"] {
                file.write_at(0, text).await.unwrap();
                cached_reader.read_exact_at(&mut expected_bytes[..5], 0).unwrap();
                assert_eq!(&expected_bytes[..5], text);
            }
            file.truncate(3 << 20).await.unwrap();
            assert_eq!(file.append(&expected_bytes[3 << 20..]).await, Ok(3 << 20));
            assert_eq!(file.append(&expected_bytes).await, Err(Errno::E2BIG.into()));
            assert!(file.read_at(0, usize::MAX).await.unwrap() == expected_bytes);
            file.close().await.unwrap();
            assert_eq!(
                client.open("/foreign", OpenOptions::WRITE).await.err(),
                Some(Errno::EACCES.into())
            );
            let foreign_file = client.open("/foreign", OpenOptions::READ).await.unwrap();
            assert_eq!(foreign_file.write_at(0, b"x").await, Err(Errno::EBADF.into()));
        });
    });
    assert!(std::fs::read(mounts.second.join("file")).unwrap() == expected_bytes);
}

#[test]
fn read_only_mount_refuses_changes_by_system_call_and_by_socket() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(r#"echo -n data > file; mkdir "$LOCAL/mount""#);
    let path = mounts.cluster.get_scratch_path("local/mount");
    mounts.cluster.run_successfully(["mount", "--ro", path.to_str().unwrap()]);
    assert_eq!(get_errno(std::fs::remove_file(path.join("file"))), libc::EROFS);
    run_with_client(&path, async |client| {
        let expected_error = Some(Errno(libc::EROFS as u8).into());
        assert_eq!(client.unlink("/file").await.err(), expected_error);
        assert_eq!(client.open("/file", OpenOptions::WRITE).await.err(), expected_error);
        let file = client.open("/file", OpenOptions::READ).await.unwrap();
        assert_eq!(file.read_at(0, 9).await.unwrap(), "data");
    });
}
