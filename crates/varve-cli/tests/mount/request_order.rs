//! The mount's logic without a kernel: another client acts between the requests of a system call.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use varve_client::{Client, Error};
use varve_cluster::testing::{TestCluster, expect_failure, wait_until};
use varve_fuse::{CallClassifier, Caller, DentryKey, INodeNo, KernelCall, Namespace, RenameKind};
use varve_proto::{Credentials, Errno, LayoutRequest, Name, ShardId, ShardSet};

fn get_caller() -> Caller {
    Caller { uid: 0, gid: 0, thread_id: std::process::id(), call_label: 0 }
}

struct FixedClassifier(Mutex<KernelCall>);

impl CallClassifier for FixedClassifier {
    fn classify_call(&self, _: u32) -> Option<KernelCall> {
        Some(*self.0.lock())
    }

    fn find_rename_kind(&self, _: u32) -> BoxFuture<'_, Option<RenameKind>> {
        Box::pin(async { Some(RenameKind::Move) })
    }
}

struct Harness {
    namespace: Namespace,
    classifier: Arc<FixedClassifier>,
    other_client: Client,
    cluster: TestCluster,
}

fn create_key(name: &str) -> DentryKey {
    DentryKey { parent: INodeNo::ROOT, name: Name::new(name).unwrap() }
}

impl Harness {
    fn start() -> Self {
        let cluster = TestCluster::start(env!("CARGO_BIN_EXE_varve"), 3, 1);
        let create_client = || {
            let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
            client.with_credentials(Credentials::default())
        };
        let classifier = Arc::new(FixedClassifier(KernelCall::Unknown.into()));
        let namespace = Namespace::new(create_client(), classifier.clone());
        Self { namespace, classifier, other_client: create_client(), cluster }
    }

    async fn look_up_name(&self, name: &str) -> Result<INodeNo, Error> {
        Ok(self.namespace.look_up_entry(get_caller(), create_key(name)).await?.ino)
    }

    /// Returns the mode and the link count in the reply to a GETATTR that `call` sent.
    async fn get_attributes(&self, number: INodeNo, call: KernelCall) -> Result<(u16, u32), Error> {
        *self.classifier.0.lock() = call;
        let attributes = self.namespace.get_attributes(get_caller(), number).await?;
        Ok((attributes.perm, attributes.nlink))
    }

    async fn start_walk(&self) {
        self.get_attributes(INodeNo::ROOT, KernelCall::WalkPermissionCheck).await.unwrap();
    }

    async fn rename_entry(&self, source: &str, target: &str) -> Result<(), Error> {
        self.namespace
            .rename_entry(get_caller(), create_key(source), create_key(target), false)
            .await
    }
}

#[tokio::test]
async fn servers_decide_a_rename_whose_operands_were_one_inode() {
    let harness = Harness::start();
    harness.other_client.create("/a", 0o644).await.unwrap();
    harness.other_client.link("/a", "/link").await.unwrap();
    for source_returns in [true, false] {
        harness.start_walk().await;
        let number = harness.look_up_name("a").await.unwrap();
        harness.other_client.rename("/a", "/b").await.unwrap();
        // A revalidation, and then a new lookup.
        for _ in 0..2 {
            assert_ne!(harness.look_up_name("b").await.unwrap(), number);
        }
        if source_returns {
            harness.other_client.rename("/b", "/a").await.unwrap();
            harness.rename_entry("a", "b").await.unwrap();
        } else {
            assert_eq!(harness.rename_entry("a", "b").await, Err(Errno::ENOENT.into()));
        }
        harness.start_walk().await;
        assert_eq!(harness.look_up_name("b").await, Ok(number));
        harness.other_client.rename("/b", "/a").await.unwrap();
    }
}

#[tokio::test]
async fn type_mismatch_reaches_the_kernel_only_while_the_source_holds() {
    let harness = Harness::start();
    harness.other_client.create("/file", 0o644).await.unwrap();
    harness.other_client.mkdir("/directory", 0o755, LayoutRequest::Default).await.unwrap();
    harness.look_up_name("file").await.unwrap();
    harness.look_up_name("directory").await.unwrap();
    harness.start_walk().await;
    harness.look_up_name("file").await.unwrap();
    harness.other_client.unlink("/file").await.unwrap();
    assert_eq!(harness.look_up_name("directory").await, Err(Errno::ENOENT.into()));
}

/// They are a rename's two operands, or a failed revalidation and its lookup. No stack tells which.
#[tokio::test]
async fn adjacent_lookups_of_one_name_give_one_type() {
    let harness = Harness::start();
    harness.other_client.create("/name", 0o644).await.unwrap();
    harness.other_client.mkdir("/other", 0o755, LayoutRequest::Default).await.unwrap();
    let look_up_type = || async {
        harness.namespace.look_up_entry(get_caller(), create_key("name")).await.map(|it| it.kind)
    };
    let file_type = look_up_type().await.unwrap();
    harness.other_client.exchange("/name", "/other").await.unwrap();
    assert_eq!([look_up_type().await, look_up_type().await], [Ok(file_type), Ok(file_type)]);
    harness.start_walk().await;
    let directory_type = look_up_type().await.unwrap();
    assert_ne!(directory_type, file_type);
    harness.other_client.rmdir("/name").await.unwrap();
    assert_eq!(look_up_type().await, Ok(directory_type));
    harness.start_walk().await;
    assert_eq!(look_up_type().await, Err(Errno::ENOENT.into()));
}

/// Returns the node number in the reply to the second of two adjacent lookups by `caller`, and the
/// numbers of the file and the directory that another client exchanges between those lookups.
async fn look_up_exchanged_name(caller: Caller) -> (INodeNo, [INodeNo; 2]) {
    let harness = Harness::start();
    harness.other_client.create("/name", 0o644).await.unwrap();
    harness.other_client.mkdir("/other", 0o755, LayoutRequest::Default).await.unwrap();
    let look_up_number =
        || async { harness.namespace.look_up_entry(caller, create_key("name")).await.unwrap().ino };
    let file_number = look_up_number().await;
    harness.other_client.exchange("/name", "/other").await.unwrap();
    let number = look_up_number().await;
    (number, [file_number, harness.look_up_name("name").await.unwrap()])
}

/// An OPEN of a file's alias gives `ESTALE`, and the kernel repeats an `open` only once.
#[tokio::test]
async fn open_gets_no_alias_from_adjacent_lookups_of_one_name() {
    let directory = tempfile::tempdir().unwrap();
    let fifo_path = directory.path().join("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    // This thread stays in its `open` until the process exits.
    std::thread::spawn(move || {
        sender.send(rustix::thread::gettid().as_raw_pid().cast_unsigned()).unwrap();
        std::fs::File::open(fifo_path)
    });
    let thread_id = receiver.recv().unwrap();
    wait_until("the thread sleeps in `openat`", || {
        let text = std::fs::read_to_string(format!("/proc/{thread_id}/syscall")).unwrap();
        text.starts_with(&format!("{} ", libc::SYS_openat))
    });
    let (number, own_numbers) = look_up_exchanged_name(Caller { thread_id, ..get_caller() }).await;
    assert!(own_numbers.contains(&number), "{number:?} is not in {own_numbers:?}");
}

#[tokio::test]
async fn untraceable_open_gets_no_alias_from_adjacent_lookups_of_one_name() {
    let untraceable_caller = Caller { thread_id: i32::MAX.cast_unsigned(), ..get_caller() };
    let (number, own_numbers) = look_up_exchanged_name(untraceable_caller).await;
    expect_failure("names-23", || {
        anyhow::ensure!(own_numbers.contains(&number), "{number:?} is not in {own_numbers:?}");
        Ok(())
    });
}

#[tokio::test]
async fn alias_of_a_target_has_the_attributes_of_its_file() {
    let harness = Harness::start();
    harness.other_client.create("/a", 0o640).await.unwrap();
    let source = harness.look_up_name("a").await.unwrap();
    harness.other_client.rename("/a", "/b").await.unwrap();
    let target = harness.look_up_name("b").await.unwrap();
    assert_ne!(source, target);
    assert_eq!(harness.get_attributes(target, KernelCall::Unknown).await, Ok((0o640, 1)));
    assert_eq!(harness.look_up_name("b").await, Ok(source));
}

#[tokio::test]
async fn link_that_is_removed_after_its_lookup_can_be_read() {
    let harness = Harness::start();
    harness.other_client.symlink("release-1", "/current").await.unwrap();
    let number = harness.look_up_name("current").await.unwrap();
    harness.other_client.unlink("/current").await.unwrap();
    assert_eq!(harness.get_attributes(number, KernelCall::PathStat).await, Ok((0o777, 1)));
    assert_eq!(harness.get_attributes(number, KernelCall::PathStat).await, Ok((0o777, 0)));
    assert_eq!(harness.namespace.read_link(get_caller(), number).await.unwrap(), "release-1");
}

#[tokio::test]
async fn only_a_recognized_permission_check_does_without_a_dead_stripe() {
    let harness = Harness::start();
    let layout = LayoutRequest::Servers(ShardSet::from_iter([ShardId(1), ShardId(2)]));
    let directory = harness.other_client.mkdir("/striped", 0o750, layout).await.unwrap().handle;
    let number = harness.look_up_name("striped").await.unwrap();
    harness.other_client.chmod("/striped", 0o710).await.unwrap();
    harness.other_client.stat("/striped").await.unwrap();
    let server =
        directory.shards.iter().find(|&server| server != directory.inode.get_owner_shard());
    harness.cluster.kill_server(server.unwrap().to_unreplicated_server()).unwrap();
    assert_eq!(harness.get_attributes(number, KernelCall::PermissionCheck).await.unwrap().0, 0o710);
    let stat = harness.get_attributes(number, KernelCall::Unknown);
    tokio::time::timeout(Duration::from_millis(500), stat).await.unwrap_err();
}
