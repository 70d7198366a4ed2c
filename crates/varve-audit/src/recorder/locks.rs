//! Every node overwrites one cell under `flock`, and another under `fcntl` locks.

use std::io;

use anyhow::Context;
use varve_client::proto::LockClass;

use super::endpoint::{Access, Endpoint, OpenFile};
use super::{Recorder, Workload, run_in_parallel, sleep_randomly};
use crate::record::{CriticalSection, History, Interval};

/// A file stays open for several sections, so that only the lock refreshes the node's view.
const ATTEMPTS_PER_OPEN: usize = 20;

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, _) = recorder.make_directory("locks")?;
    let run_class = move |class| {
        let path = recorder.make_file(&directory).context("cannot create a lock file")?;
        let run_endpoint = |endpoint| run_locker(recorder, endpoint, &path, class);
        let results = run_in_parallel(&recorder.endpoints, run_endpoint);
        let mut sections =
            results.into_iter().collect::<io::Result<Vec<_>>>().context(path.clone())?.concat();
        let file = recorder.get_verifier_endpoint().open_file(&path, Access::ReadWrite)?;
        recorder
            .retry_after_load(|| file.set_lock(class, true))
            .with_context(|| format!("{path} stays locked after all holders have closed it"))?;
        sections.push(run_section(recorder, &file, class)?);
        Ok(History::Locks(sections))
    };
    Ok(Box::new(move || {
        run_in_parallel([LockClass::Flock, LockClass::Range], run_class).into_iter().collect()
    }))
}

fn run_locker(
    recorder: &Recorder,
    endpoint: &Endpoint,
    path: &str,
    class: LockClass,
) -> io::Result<Vec<CriticalSection>> {
    let mut sections = Vec::new();
    while recorder.is_loading() {
        let Some(file) = recorder.tolerate_outage(endpoint.open_file(path, Access::ReadWrite))?
        else {
            continue;
        };
        for _ in (0..ATTEMPTS_PER_OPEN).take_while(|_| recorder.is_loading()) {
            if recorder.tolerate_outage(file.try_lock(class))? == Some(true) {
                sections.push(run_section(recorder, &file, class)?);
            } else {
                std::thread::sleep(super::RETRY_DELAY);
            }
            sleep_randomly(40);
        }
    }
    Ok(sections)
}

/// Reads, writes and unlocks. The caller has just taken the lock.
fn run_section(
    recorder: &Recorder,
    file: &OpenFile,
    class: LockClass,
) -> io::Result<CriticalSection> {
    let (start, write_id) = (recorder.get_time(), recorder.allocate_id());
    let extents = recorder.tolerate_outage(file.read_cells(0, 1))?;
    let read_id = extents.map(|extents| extents.first().map_or(0, |extent| extent.write_id));
    let is_written = recorder.tolerate_outage(file.write_cells(0, write_id, 1))?.is_some();
    sleep_randomly(4);
    let interval = Interval { start, end: recorder.get_time() };
    let is_unlocked = recorder.tolerate_outage(file.set_lock(class, false))?.is_some();
    Ok(CriticalSection { interval, read_id, write_id, is_confirmed: is_written && is_unlocked })
}
