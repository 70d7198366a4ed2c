//! An inode's project ID and immutability. Only an administrator sets them.

use std::time::Duration;

use varve_proto::{Errno, IMMUTABLE_XATTR, Node, PROJECT_XATTR, QueryOutput, XattrChange};

use crate::{Client, Error};

/// Write-sharing ends about a second after its last write.
const WRITER_WAIT_COUNT: usize = 40;
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    async fn read_field(&self, node: Node, name: &[u8]) -> Result<u32, Error> {
        let value = self.get_xattr_of(node, name).await?;
        let number = str::from_utf8(&value).ok().and_then(|text| text.parse().ok());
        number.ok_or_else(|| Error::from_unexpected_reply(QueryOutput::Bytes(value)))
    }

    async fn write_field(&self, node: Node, name: &[u8], number: u32) -> Result<(), Error> {
        self.change_xattr_of(node, name, XattrChange::Set(number.to_string().into()))
            .await
            .map(drop)
    }

    /// Returns the project ID of `node`, which is 0 without a project.
    pub async fn get_project_of(&self, node: Node) -> Result<u32, Error> {
        self.read_field(node, PROJECT_XATTR).await
    }

    /// Charges `node`, and what is later created in it, to `project_id`.
    pub async fn set_project_of(&self, node: Node, project_id: u32) -> Result<(), Error> {
        self.write_field(node, PROJECT_XATTR, project_id).await
    }

    pub async fn is_immutable(&self, node: Node) -> Result<bool, Error> {
        Ok(self.read_field(node, IMMUTABLE_XATTR).await? != 0)
    }

    /// While `node` is immutable, each change of its contents, attributes, entries or names gives
    /// `EPERM`. Buffered writes are flushed first. Gives `EBUSY` if a node keeps writing the file.
    pub async fn set_immutable(&self, node: Node, is_immutable: bool) -> Result<(), Error> {
        for wait_index in 0..WRITER_WAIT_COUNT {
            let result = self.write_field(node, IMMUTABLE_XATTR, is_immutable.into()).await;
            let service =
                self.get_data_service().ok().filter(|_| result == Err(Errno::EBUSY.into()));
            let Some(service) = service else { return result };
            if wait_index > 0 {
                service.engine.sleep(WRITER_POLL_INTERVAL).await;
            }
            Box::pin(crate::file::attributes::end_writers(self, node.get_inode())).await?;
        }
        Err(Errno::EBUSY.into())
    }
}
