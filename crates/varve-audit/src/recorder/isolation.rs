//! P5: jobs that need only healthy servers, on clients and in directories that also carry calls to
//! the faulty ones.

use std::fmt::Display;
use std::fs;
use std::path::Path;

use varve_client::proto::{DirectoryHandle, LayoutRequest, ShardId, ShardSet};
use varve_client::{Client, Error};

use super::endpoint::Endpoint;
use super::library_calls::create_name;
use super::{Recorder, Workload, run_in_parallel, select_item, sleep_randomly};
use crate::record::{History, INITIAL_MODE as MODE, IsolatedCall};

const DISTURBER_COUNT: usize = 4;

struct Directories {
    healthy_servers: ShardSet,
    /// Striped over all servers.
    shared_path: String,
    shared: DirectoryHandle,
    /// Striped over the healthy servers.
    healthy_path: String,
}

struct Job<'a> {
    recorder: &'a Recorder<'a>,
    directories: &'a Directories,
    calls: Vec<IsolatedCall>,
}

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let healthy_servers = recorder.options.healthy_servers.iter().map(|it| ShardId(*it)).collect();
    let (shared_path, shared) = recorder.make_directory("shared")?;
    let layout = LayoutRequest::Servers(healthy_servers);
    let (healthy_path, _) = recorder.make_directory_with_layout("healthy", layout)?;
    let directories = Directories { healthy_servers, shared_path, shared, healthy_path };
    Ok(Box::new(move || {
        let callers = recorder.endpoints.iter().map(Some).chain([None; DISTURBER_COUNT]);
        Ok(run_in_parallel(callers, |endpoint| {
            let mut job = Job { recorder, directories: &directories, calls: Vec::new() };
            while recorder.is_loading() {
                match endpoint {
                    Some(Endpoint::Library(client, _)) => job.run_library_job(client),
                    Some(Endpoint::Mount(mount)) => job.run_mount_job(mount),
                    None => recorder.runtime.block_on(job.disturb_directories()).ok(),
                };
                sleep_randomly(40);
            }
            History::Isolation(job.calls)
        }))
    }))
}

impl Job<'_> {
    fn record_call<T, E: Display>(
        &mut self,
        description: &str,
        call: impl FnOnce() -> Result<T, E>,
    ) -> Option<T> {
        let (interval, result) = self.recorder.time_call(call);
        let error = result.as_ref().err().map(E::to_string);
        self.calls.push(IsolatedCall { interval, description: description.into(), error });
        result.ok()
    }

    fn record_future<T>(
        &mut self,
        description: &str,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Option<T> {
        let runtime = self.recorder.runtime;
        self.record_call(description, || runtime.block_on(call))
    }

    fn create_healthy_path(&self) -> String {
        format!("{}/{}", self.directories.healthy_path, self.recorder.allocate_id())
    }

    /// Returns a new path in the shared directory whose entry is on a healthy server.
    fn create_shared_path(&self) -> String {
        let Directories { healthy_servers, shared, shared_path, .. } = self.directories;
        loop {
            let name = self.recorder.allocate_id();
            if healthy_servers.contains(shared.get_entry_shard(&create_name(name))) {
                return format!("{shared_path}/{name}");
            }
        }
    }

    fn run_library_job(&mut self, client: &Client) -> Option<()> {
        let client = client.with_timeout(self.recorder.verifier.get_timeout());
        let layout = LayoutRequest::Servers(self.directories.healthy_servers);
        let (run, archived_run) = (self.create_healthy_path(), self.create_shared_path());
        let (index_entry, automatic_run) = (self.create_shared_path(), self.create_healthy_path());
        let (temporary, result) = (format!("{run}/temporary"), format!("{run}/result"));
        self.record_future("mkdir", client.mkdir(&run, MODE, layout))?;
        self.record_future("create", client.create(&temporary, MODE))?;
        self.record_future("rename", client.rename(&temporary, &result))?;
        self.record_future("link", client.link(&result, &index_entry))?;
        self.record_future("stat", client.stat(&index_entry))?;
        self.record_future("directory rename", client.rename(&run, &archived_run))?;
        self.record_future("readdir", client.read_directory(&archived_run))?;
        self.record_future("unlink", client.unlink(format!("{archived_run}/result")))?;
        self.record_future("last unlink", client.unlink(&index_entry))?;
        self.record_future("rmdir", client.rmdir(&archived_run))?;
        let mkdir = client.mkdir(&automatic_run, MODE, LayoutRequest::StripeCount(-1));
        self.record_future("mkdir with stripe count -1", mkdir).map(drop)
    }

    /// It renames within one directory, because the kernel serializes all other renames of a mount.
    fn run_mount_job(&mut self, mount: &Path) -> Option<()> {
        let [temporary, result] = [(); 2].map(|()| mount.join(self.create_healthy_path()));
        let index_entry = mount.join(self.create_shared_path());
        self.record_call("mount create", || fs::File::create_new(&temporary).map(drop))?;
        self.record_call("mount rename", || fs::rename(&temporary, &result))?;
        self.record_call("mount link", || fs::hard_link(&result, &index_entry))?;
        self.record_call("mount stat", || fs::metadata(&index_entry))?;
        self.record_call("mount unlink", || fs::remove_file(&result))?;
        self.record_call("mount last unlink", || fs::remove_file(&index_entry))
    }

    /// Changes and reads the jobs' directories with calls that need the faulty servers.
    async fn disturb_directories(&self) -> Result<(), Error> {
        let client = select_item(&self.recorder.clients);
        let shared_path = &self.directories.shared_path;
        let source = self.create_healthy_path();
        let target = format!("{shared_path}/{}", self.recorder.allocate_id());
        client.create(&source, MODE).await?;
        client.rename(&source, &target).await?;
        client.stat(shared_path).await?;
        client.read_directory(shared_path).await?;
        client.unlink(&target).await.map(drop)
    }
}
