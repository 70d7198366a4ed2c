//! The credential files on an administrator's machine.

use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use varve_net::{Authority, CredentialFile, Role, SHARED_CLIENT_NAME};
use varve_proto::{AccessList, Timestamp};

use crate::access::administrator::{Administrator, read_wall_time};
use crate::text::{append_record, write_stdout};

pub(super) struct CredentialDirectory {
    pub(super) server_path: PathBuf,
    /// As it was when the command started.
    pub(super) server_file: Arc<CredentialFile>,
    pub(super) authority_path: PathBuf,
    client_path: PathBuf,
    node_directory: PathBuf,
}

impl CredentialDirectory {
    pub(super) fn new(administrator: &Administrator) -> Self {
        let config = administrator.servers.get_file_config();
        let server_path = config.get_credentials_path(Role::Server);
        Self {
            server_file: administrator.servers.get_credentials().get_file(),
            authority_path: Authority::get_path(&server_path),
            client_path: config.get_credentials_path(Role::Client),
            node_directory: server_path.with_file_name("nodes"),
            server_path,
        }
    }

    pub(super) fn get_client_path(&self, name: &str) -> PathBuf {
        match name {
            SHARED_CLIENT_NAME => self.client_path.clone(),
            _ => self.node_directory.join(format!("{name}.pem")),
        }
    }

    /// Returns `None` for a cluster of format 4, which has kept no authority.
    pub(super) fn load_authority(&self) -> anyhow::Result<Option<Authority>> {
        let path = &self.authority_path;
        Ok(path.try_exists()?.then(|| Authority::load_file(path)).transpose()?)
    }

    pub(super) fn load_client_file(&self, path: &Path) -> anyhow::Result<Option<CredentialFile>> {
        Ok(path.try_exists()?.then(|| CredentialFile::load_file(path)).transpose()?)
    }

    /// Returns this machine's own client credentials, and those that were issued here.
    pub(super) fn load_client_files(&self) -> anyhow::Result<Vec<(PathBuf, CredentialFile)>> {
        let mut paths = match std::fs::read_dir(&self.node_directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries.and_then(|entries| entries.map(|it| Ok(it?.path())).collect()),
        }
        .with_context(|| format!("cannot list {:?}", self.node_directory))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "pem"));
        paths.sort_unstable();
        let mut files = Vec::new();
        for path in [self.client_path.clone()].into_iter().chain(paths) {
            let file = self.load_client_file(&path)?;
            // A server's machine may name server.pem as its client credentials too.
            let file = file.filter(|it| Role::from_certificate(it.get_identity()) == Role::Client);
            files.extend(file.map(|file| (path, file)));
        }
        Ok(files)
    }

    pub(super) fn create_issuer<'a>(
        &'a self,
        authority: &'a Authority,
        list: &'a AccessList,
    ) -> anyhow::Result<Issuer<'a>> {
        let client_file = self.load_client_file(&self.client_path)?;
        let request_key = client_file.as_ref().unwrap_or(&self.server_file).request_key.clone();
        Ok(Issuer { directory: self, authority, list, request_key, last_issue_time: Timestamp(0) })
    }
}

/// Replaces the file at `path`, and prints that path.
pub(super) fn write_file(file: &CredentialFile, path: &Path) -> anyhow::Result<()> {
    file.save_file(path)?;
    let mut line = Vec::new();
    append_record(path.as_os_str().as_bytes(), false, &mut line);
    write_stdout(line)
}

pub(super) struct Issuer<'a> {
    directory: &'a CredentialDirectory,
    authority: &'a Authority,
    list: &'a AccessList,
    request_key: Vec<u8>,
    last_issue_time: Timestamp,
}

impl Issuer<'_> {
    /// Its issue time follows the revocations of `name`, whatever this machine's clock reads.
    pub(super) fn issue_file(&mut self, name: &str) -> anyhow::Result<CredentialFile> {
        let revocation_time = self.list.revoked_names.get(name).copied().unwrap_or_default();
        let min_time = Timestamp(revocation_time.max(self.last_issue_time).0 + 1);
        self.last_issue_time = read_wall_time().max(min_time);
        let trusted_file = Some(&*self.directory.server_file);
        let file =
            self.authority.issue_file(name, self.last_issue_time, trusted_file, &self.request_key);
        file.map_err(anyhow::Error::from_boxed)
    }

    pub(super) fn write_client_file(&mut self, name: &str, path: &Path) -> anyhow::Result<()> {
        let directory = &self.directory.node_directory;
        if path.starts_with(directory) {
            let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
            result.with_context(|| format!("cannot create {directory:?}"))?;
        }
        write_file(&self.issue_file(name)?, path)
    }
}
