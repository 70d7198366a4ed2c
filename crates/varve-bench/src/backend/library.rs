//! Operations through the client library.

use varve_client::{Client, Error, OpenOptions, PathChange, Symlinks};
use varve_proto::{AttributeChanges, ChangeOutput, Errno, LayoutRequest, NewFile, Node};

use crate::contents::Contents;
use crate::operation::{Layout, Operation, Reply, Request};

const READ_BYTES: usize = 1 << 20;

#[inline]
pub(super) async fn execute_request(client: &Client, request: Request<'_>) -> Result<Reply, Error> {
    let change = match request {
        Operation::Stat(path) => {
            let attributes = client.lstat(path).await?;
            return Ok(Reply {
                inode: attributes.node.get_inode().0,
                node: Some(attributes.node),
                is_directory: attributes.node.is_directory(),
                link_count: attributes.link_count,
                size: attributes.size,
                ..Reply::default()
            });
        }
        // Boxed, because it is rare and would enlarge the future of every process.
        Operation::Readdir(path) => return Box::pin(digest_directory(client, path)).await,
        Operation::WriteFile(path, contents) => {
            return Box::pin(write_file(client, path, contents)).await;
        }
        Operation::ReadFile(path) => return Box::pin(read_file(client, path)).await,
        Operation::Mkdir(path, layout) => {
            let layout = match layout {
                Layout::StripeCount(count) | Layout::ParentDefault(count) => {
                    LayoutRequest::StripeCount(count)
                }
                Layout::Server(server) => LayoutRequest::Servers(server.into()),
            };
            PathChange::Mkdir { path, mode: 0o755, layout }
        }
        Operation::Create(path) => PathChange::Create { path, file: NewFile::Regular, mode: 0o644 },
        Operation::Symlink(target, path) => PathChange::Create {
            path,
            file: NewFile::Symlink { target: target.into() },
            mode: 0o777,
        },
        Operation::Link(source, target) => PathChange::Link { source, target },
        Operation::Rename(source, target) => {
            PathChange::Rename { source, target, no_replace: false }
        }
        Operation::Unlink(path) => PathChange::Unlink { path },
        Operation::Rmdir(path) => PathChange::Rmdir { path },
        Operation::Chmod(path, mode) => {
            let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
            PathChange::SetAttributes { path, symlinks: Symlinks::Follow, changes }
        }
    };
    let changed = client.change_path(change).await?;
    let mut reply = Reply { participant_count: changed.participant_count, ..Reply::default() };
    if let ChangeOutput::Created { node, .. } = changed.output {
        (reply.inode, reply.node) = (node.get_inode().0, Some(node));
    }
    Ok(reply)
}

async fn write_file(client: &Client, path: &[u8], contents: Contents) -> Result<Reply, Error> {
    let file = client.create_and_open(path, 0o644).await?;
    let handle = file.get_handle();
    file.write_at(0, &contents.generate_bytes()).await?;
    file.close().await?;
    Ok(Reply {
        participant_count: 1,
        inode: handle.inode.0,
        node: Some(Node::File(handle)),
        ..Reply::default()
    })
}

async fn read_file(client: &Client, path: &[u8]) -> Result<Reply, Error> {
    let file = client.open(path, OpenOptions::READ).await?;
    let mut bytes = Vec::new();
    loop {
        let part = file.read_at(bytes.len() as u64, READ_BYTES).await?;
        bytes.extend_from_slice(&part);
        if part.len() < READ_BYTES {
            return file.close().await.map(|()| Reply::from_contents(&bytes));
        }
    }
}

async fn digest_directory(client: &Client, path: &[u8]) -> Result<Reply, Error> {
    'listing: loop {
        let (mut reader, mut reply) = (client.read_directory(path).await?, Reply::default());
        loop {
            match reader.read_entry().await {
                Ok(Some(entry)) => {
                    reply.listing.add_entry(entry.name.as_bytes(), entry.node.get_inode().0);
                }
                Ok(None) => return Ok(reply),
                // A server lost the snapshot in a restart.
                Err(Error::Errno(Errno::ESTALE)) => continue 'listing,
                Err(error) => return Err(error),
            }
        }
    }
}

pub(super) async fn list_names(client: &Client, path: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
    let entries = client.read_directory(path).await?.collect_entries().await?;
    Ok(entries.iter().map(|entry| entry.name.as_bytes().to_vec()).collect())
}
