//! Path resolution, compared with Linux on the same tree.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use proptest::prelude::*;
use varve_client::proto::*;
use varve_client::{Error, PathChange};

use crate::harness::*;

/// Parent, name, and `/` for a directory, nothing for a file, or else a link's target.
const TREE: &[(&str, &str, &str)] = &[
    ("", "a", "/"),
    ("a", "b", "/"),
    ("a/b", "f", ""),
    ("a/b", "up", ".."),
    ("a", "f", ""),
    ("", "f", ""),
    ("", "down", "a/b"),
    ("a", "up", "../down/"),
    ("", "file", "a/up/f"),
    ("a", "file", "f/"),
    ("", "loop", "loop"),
    ("a", "dangling", "missing"),
    ("a/b", "absolute", "/a"),
];

/// A read-only namespace that answers for all shards.
struct Tree {
    paths: BTreeMap<InodeId, String>,
    entries: BTreeMap<(String, Name), Node>,
    targets: BTreeMap<InodeId, &'static str>,
}

impl Tree {
    fn new() -> Self {
        let paths = BTreeMap::from([(InodeId::ROOT, String::new())]);
        let mut tree = Self { paths, entries: BTreeMap::new(), targets: BTreeMap::new() };
        for (sequence, &(parent, name, contents)) in (1..).zip(TREE) {
            let directory = create_directory(sequence, sequence as u8 % 4);
            let inode = directory.inode;
            let node = match contents {
                "/" => Node::Directory(directory),
                "" => Node::File(FileHandle { inode, kind: FileKind::Regular }),
                _ => Node::File(FileHandle { inode, kind: FileKind::Symlink }),
            };
            tree.paths.insert(inode, Path::new(parent).join(name).to_str().unwrap().into());
            tree.entries.insert((parent.into(), create_name(name)), node);
            tree.targets.insert(inode, contents);
        }
        tree
    }

    fn answer_message(&self, message: Received) -> Option<ShardMessage> {
        let Received::Query { tag, query } = message else { panic!("{message:?}") };
        let find_node = |parent: DirectoryHandle, name| {
            self.entries
                .get(&(self.paths[&parent.inode].clone(), name))
                .copied()
                .ok_or(Errno::ENOENT)
        };
        let result = match query {
            Query::Lookup { parent, name, .. } => {
                find_node(parent, name).map(|node| QueryOutput::Entry { node, lease: None })
            }
            Query::Stat { parent, name } => {
                find_node(parent, name).map(create_attributes).map(QueryOutput::Attributes)
            }
            Query::GetAttributes { node } => Ok(QueryOutput::Attributes(create_attributes(node))),
            Query::CheckAccess { access: ACCESS_EXECUTE, .. } => Err(Errno::EACCES),
            Query::ReadLink { file } => Ok(QueryOutput::Bytes(self.targets[&file.inode].into())),
            query => panic!("{query:?}"),
        };
        Some(ShardMessage::Answered { tag, result })
    }

    fn run_call<T>(&self, harness: &mut Harness, call: impl Future<Output = T> + Send) -> T {
        harness.run_with_shards(call, |message| self.answer_message(message))
    }
}

/// Builds `TREE` deep inside `directory`, and returns its root.
fn create_local_tree(directory: &Path) -> std::path::PathBuf {
    let root = directory.join("1/2/3/4/5/6");
    std::fs::create_dir_all(&root).unwrap();
    for &(parent, name, contents) in TREE {
        let path = root.join(parent).join(name);
        match contents {
            "/" => std::fs::create_dir(path),
            "" => std::fs::write(path, ""),
            "/a" => std::os::unix::fs::symlink(root.join("a"), path),
            target => std::os::unix::fs::symlink(target, path),
        }
        .unwrap();
    }
    root
}

#[test]
fn stat_and_lstat_agree_with_linux() {
    let (tree, directory) = (Tree::new(), tempfile::tempdir().unwrap());
    let root = create_local_tree(directory.path());
    let get_local_inode = |path: &Path| path.symlink_metadata().unwrap().ino();
    let names = "a a a b b f up down file loop dangling absolute missing . .. ".split(' ');
    let components = prop::collection::vec(prop::sample::select(names.collect::<Vec<_>>()), 0..6);
    proptest!(ProptestConfig::with_cases(20_000), |(components in components, follows: bool)| {
        // The local tree's root has a parent, so paths that would leave it are not comparable.
        let is_outside = |count| {
            let prefix = root.join(components[..count].join("/").trim_start_matches('/'));
            prefix.canonicalize().is_ok_and(|path| !path.starts_with(root.canonicalize().unwrap()))
        };
        if (1..=components.len()).any(is_outside) {
            return Ok(());
        }
        let path = format!("/{}", components.join("/"));
        let local_path = format!("{}{path}", root.display());
        let local = if follows { std::fs::metadata(local_path) } else { std::fs::symlink_metadata(local_path) };
        let expected = local.map(|metadata| metadata.ino());
        let expected = expected.map_err(|error| Error::Errno(Errno(error.raw_os_error().unwrap() as u8)));

        let mut harness = Harness::new();
        let client = harness.client.clone();
        for _cold_then_warm in 0..2 {
            let result = tree.run_call(&mut harness, async {
                if follows { client.stat(&path).await } else { client.lstat(&path).await }
            });
            let actual = result.map(|found| get_local_inode(&root.join(&tree.paths[&found.node.get_inode()])));
            prop_assert_eq!(&actual, &expected, "{}", path);
        }
    });
}

#[test]
fn warm_walk_sends_one_message() {
    let (mut harness, tree) = (Harness::new(), Tree::new());
    let client = harness.client.clone();
    for expected_count in [3, 4] {
        tree.run_call(&mut harness, client.stat("/a/b/f")).unwrap();
        assert_eq!(client.get_counters().sent_request_count, expected_count);
    }
}

#[test]
fn limits_and_special_components_give_the_errors_of_linux() {
    let (mut harness, tree) = (Harness::new(), Tree::new());
    let client = harness.client.clone();
    let (long_name, long_path) = ("n".repeat(256), "/".repeat(4096));
    let create_file = |path, file| PathChange::Create { path, file, mode: 0 };
    let rename = |source, target, no_replace| PathChange::Rename { source, target, no_replace };
    for (change, expected) in [
        (PathChange::Unlink { path: b"" }, Errno::ENOENT),
        (PathChange::Unlink { path: long_name.as_bytes() }, Errno::ENAMETOOLONG),
        (PathChange::Unlink { path: long_path.as_bytes() }, Errno::ENAMETOOLONG),
        (PathChange::Unlink { path: b"/a\0b" }, Errno::EINVAL),
        (PathChange::Unlink { path: b"/a/." }, Errno::EISDIR),
        (PathChange::Unlink { path: b"/a/" }, Errno::EISDIR),
        (PathChange::Unlink { path: b"/down/" }, Errno::ENOTDIR),
        (PathChange::Rmdir { path: b"/a/." }, Errno::EINVAL),
        (PathChange::Rmdir { path: b"/a/b/.." }, Errno::ENOTEMPTY),
        (PathChange::Rmdir { path: b"//" }, Errno::EBUSY),
        (PathChange::Link { source: b"/a", target: b"/new" }, Errno::EPERM),
        (PathChange::Link { source: b"/a", target: b"/f" }, Errno::EEXIST),
        (create_file(b"/new/", NewFile::Regular), Errno::EISDIR),
        (create_file(b"/new/", NewFile::Fifo), Errno::ENOENT),
        (create_file(b"/f/", NewFile::Fifo), Errno::EEXIST),
        (create_file(b"/f/new", NewFile::Fifo), Errno::ENOTDIR),
        (rename(b"/a/.", b"/new", false), Errno::EBUSY),
        (rename(b"/f", b"/a/..", true), Errno::EEXIST),
        (rename(b"/f", b"/new/", false), Errno::ENOTDIR),
    ] {
        let result = tree.run_call(&mut harness, client.resolve_change(change.clone()));
        assert_eq!(result, Err(expected.into()), "{change:?}");
    }
}

#[test]
fn dot_components_stop_at_the_root_and_require_search_permission() {
    let (mut harness, tree) = (Harness::new(), Tree::new());
    let root = harness.client.clone();
    let user = root.with_credentials(Credentials::new(5, 5, Vec::new()));
    for path in ["/a/../..", "/../a/../."] {
        assert_eq!(tree.run_call(&mut harness, root.resolve_directory(path)), Ok(root.get_root()));
        assert_eq!(tree.run_call(&mut harness, user.stat(path)).unwrap_err(), Errno::EACCES);
    }
}

#[test]
fn link_that_is_replaced_during_the_walk_is_read_again() {
    let (mut harness, mut tree) = (Harness::new(), Tree::new());
    let client = harness.client.clone();
    let replacement = tree.entries[&(String::new(), create_name("f"))];
    let result = harness.run_with_shards(client.stat("/down"), |message| match message {
        Received::Query { tag, query: Query::ReadLink { .. } } => {
            tree.entries.insert((String::new(), create_name("down")), replacement);
            Some(ShardMessage::Answered { tag, result: Err(Errno::ENOENT) })
        }
        _ => tree.answer_message(message),
    });
    assert_eq!(result.unwrap().node, replacement);
}
