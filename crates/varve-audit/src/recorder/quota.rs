//! Every node fills and removes files of one project, whose limits they keep reaching.

use std::io;
use std::time::{Duration, Instant};

use anyhow::Context;
use varve_client::proto::{Errno, Node, QuotaId};

use super::endpoint::{Access, Endpoint};
use super::{RETRY_DELAY, Recorder, Workload, run_in_parallel, sleep_randomly};
use crate::record::{Edit, EditHistory, History, QuotaHistory, Usage};

const BYTE_LIMIT: u64 = 4 << 20;
const INODE_LIMIT: u64 = 40;
const WRITES_PER_FILE: usize = 6;
/// A mount does not split such a write, so a refusal concerns all of it.
const MAX_CELL_COUNT: u32 = 8000;

#[derive(Default)]
struct Writer {
    /// The files that have not been removed, the oldest first.
    files: Vec<(String, EditHistory)>,
    removed_files: Vec<EditHistory>,
    refusal_count: usize,
}

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, handle) = recorder.make_directory("quota")?;
    let (project_id, administrator) = (fastrand::u32(1..u32::MAX), &recorder.administrator);
    let id = QuotaId::Project(project_id);
    let set_limits = move |bytes, inode_count| {
        recorder.runtime.block_on(administrator.set_quota(id, Some(bytes), Some(inode_count)))
    };
    recorder.runtime.block_on(administrator.set_project_of(Node::Directory(handle), project_id))?;
    set_limits(BYTE_LIMIT, INODE_LIMIT).context("cannot set a quota")?;
    Ok(Box::new(move || {
        let run_endpoint = |endpoint| run_writer(recorder, endpoint, &directory);
        let (mut histories, mut refusal_count) = (Vec::new(), 0);
        for writer in run_in_parallel(&recorder.endpoints, run_endpoint) {
            let writer = writer.context(directory.clone())?;
            refusal_count += writer.refusal_count;
            histories.extend(writer.removed_files);
            for (path, mut history) in writer.files {
                let extents = recorder.get_verifier_endpoint().read_file(&path).context(path)?;
                history.reads.push((history.edits.len(), extents));
                histories.push(history);
            }
        }
        // The counters lag behind buffered writes, and calls with an unknown outcome may still apply.
        let deadline = Instant::now() + Duration::from_secs(recorder.options.timeout);
        let history = loop {
            let history = read_usage(recorder, &directory, id, refusal_count)?;
            if history.reported_usage == history.walked_usage || Instant::now() > deadline {
                break history;
            }
            std::thread::sleep(RETRY_DELAY);
        };
        set_limits(0, 0)?;
        Ok(histories.into_iter().map(History::Edits).chain([History::Quota(history)]).collect())
    }))
}

fn read_usage(
    recorder: &Recorder,
    directory: &str,
    id: QuotaId,
    refusal_count: usize,
) -> anyhow::Result<QuotaHistory> {
    let mut walked_usage = Usage { bytes: 0, inode_count: 1 };
    for name in recorder.get_verifier_endpoint().list_names(directory)? {
        match recorder.runtime.block_on(recorder.verifier.stat(format!("{directory}/{name}"))) {
            Err(error) if error == Errno::ENOENT => continue,
            result => walked_usage.bytes += result?.size as i64,
        }
        walked_usage.inode_count += 1;
    }
    let usage = recorder.runtime.block_on(recorder.administrator.get_quota(id))?.usage;
    let reported_usage = Usage { bytes: usage.bytes.try_into()?, inode_count: usage.inode_count };
    Ok(QuotaHistory { refusal_count, walked_usage, reported_usage })
}

fn is_refusal<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::EDQUOT))
}

fn run_writer(recorder: &Recorder, endpoint: &Endpoint, directory: &str) -> io::Result<Writer> {
    let mut writer = Writer::default();
    while recorder.is_loading() {
        let (path, old_count) =
            (format!("{directory}/{}", recorder.allocate_id()), writer.refusal_count);
        let result = endpoint.create_file(&path);
        if is_refusal(&result) {
            writer.refusal_count += 1;
        } else if recorder.tolerate_outage(result)?.is_some() {
            let mut history = EditHistory::default();
            let result = fill_file(recorder, endpoint, &path, &mut history, &mut writer);
            if recorder.tolerate_outage(result)?.is_some() {
                history.confirmed_count = history.edits.len();
            }
            writer.files.push((path, history));
        }
        if writer.refusal_count > old_count && !writer.files.is_empty() {
            let (path, mut history) = writer.files.remove(0);
            let extents = recorder.tolerate_outage(endpoint.read_file(&path))?;
            history.reads.extend(extents.map(|extents| (history.edits.len(), extents)));
            writer.removed_files.push(history);
            let result = recorder.runtime.block_on(recorder.clients[0].unlink(&path));
            recorder.tolerate_outage(result.map_err(io::Error::from))?;
        }
        sleep_randomly(40);
    }
    Ok(writer)
}

/// `history` omits the refused writes, so no read may show them.
fn fill_file(
    recorder: &Recorder,
    endpoint: &Endpoint,
    path: &str,
    history: &mut EditHistory,
    writer: &mut Writer,
) -> io::Result<()> {
    let (file, mut offset) = (endpoint.open_file(path, Access::Write)?, 0);
    for _ in 0..WRITES_PER_FILE {
        let (write_id, cell_count) = (recorder.allocate_id(), fastrand::u32(1..MAX_CELL_COUNT));
        let result = file.write_cells(offset, write_id, cell_count);
        if is_refusal(&result) {
            writer.refusal_count += 1;
            continue;
        }
        history.edits.push(Edit::Write { write_id, offset, cell_count });
        result?;
        offset += cell_count;
    }
    // `EDQUOT` here is a wrong answer.
    file.confirm_writes()
}
