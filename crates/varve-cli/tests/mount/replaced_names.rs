//! Paths through a name that another node replaces continually.

use std::fs;
use std::os::unix::fs::symlink;

use varve_client::{Client, OpenOptions};

use crate::fixture::{MountedCluster, list_names};

const READER_COUNT: usize = 8;

/// Repeats `check_paths` on several threads, while the second mount replaces the link `current` to
/// `release`, and the empty file `marker`.
fn run_during_replacements<F: FnMut()>(create_check: impl Fn(&MountedCluster) -> F + Sync) {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(
        "mkdir release; echo -n data > release/file; ln -s release current; touch marker",
    );
    let is_finished = std::sync::OnceLock::new();
    std::thread::scope(|scope| {
        for _ in 0..READER_COUNT {
            scope.spawn(|| {
                let mut check_paths = create_check(&mounts);
                while is_finished.get().is_none() {
                    check_paths();
                }
            });
        }
        let temporary_path = mounts.second.join("temporary");
        let result = (0..200).try_for_each(|_| {
            symlink("release", &temporary_path)?;
            fs::rename(&temporary_path, mounts.second.join("current"))?;
            fs::File::create(&temporary_path)?;
            fs::rename(&temporary_path, mounts.second.join("marker"))
        });
        is_finished.set(()).unwrap();
        result.unwrap();
    });
}

#[test]
fn system_calls_succeed_through_replaced_names() {
    run_during_replacements(|mounts| {
        let root = mounts.first.clone();
        move || {
            assert_eq!(fs::read(root.join("current/file")).unwrap(), b"data");
            assert_eq!(fs::read_link(root.join("current")).unwrap().as_os_str(), "release");
            assert_eq!(fs::symlink_metadata(root.join("current")).unwrap().len(), 7);
            assert_eq!(list_names(&root.join("current")), ["file"]);
            assert_eq!(fs::metadata(root.join("marker")).unwrap().len(), 0);
            assert_eq!(fs::read(root.join("marker")).unwrap(), b"");
            assert_eq!(rustix::fs::llistxattr(root.join("current"), &mut [0u8; 64]), Ok(0));
        }
    });
}

#[test]
fn library_calls_succeed_through_replaced_names() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    run_during_replacements(|mounts| {
        let runtime = runtime.handle();
        let client = runtime.block_on(async {
            Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap()
        });
        move || {
            runtime.block_on(async {
                assert_eq!(client.stat("/current/file").await.unwrap().size, 4);
                assert_eq!(client.stat("/current").await.unwrap().size, 1);
                assert_eq!(client.lstat("/current").await.unwrap().size, 7);
                assert_eq!(client.readlink("/current").await.unwrap(), b"release");
                let file = client.open("/marker", OpenOptions::READ).await.unwrap();
                assert_eq!(file.read_at(0, 1).await.unwrap(), "");
            });
        }
    });
}
