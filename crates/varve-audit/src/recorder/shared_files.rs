//! Files that many nodes write and read at once: disjoint unaligned regions, and appends.

use std::io;

use anyhow::Context;
use parking_lot::Mutex;

use super::endpoint::{Access, Endpoint};
use super::{Recorder, Workload, run_in_parallel, select_item, sleep_randomly};
use crate::record::{Extent, FileRead, FileWrite, History, SharedFileHistory};

/// Sizes in cells. Regions share pages, span stripe units, and take both write paths of a server.
const REGION_SIZES: [u32; 5] = [3, 700, 120_001, 20_011, 75];
const APPEND_SIZES: [u32; 4] = [1, 13, 700, 9001];
const APPENDS_PER_ENDPOINT: usize = 8;

type SharedHistory = Mutex<SharedFileHistory>;

/// Returns whether the write was confirmed.
fn record_write(
    recorder: &Recorder,
    history: &SharedHistory,
    cell_count: u32,
    write_cells: impl FnOnce(u32) -> io::Result<()>,
) -> anyhow::Result<bool> {
    let write_id = recorder.allocate_id();
    let (interval, result) = recorder.time_call(|| write_cells(write_id));
    let is_confirmed =
        recorder.tolerate_outage(result).context("cannot write a shared file")?.is_some();
    history.lock().writes.push(FileWrite { interval, write_id, cell_count, is_confirmed });
    Ok(is_confirmed)
}

fn record_read(
    recorder: &Recorder,
    history: &SharedHistory,
    read_cells: impl FnOnce() -> io::Result<Vec<Extent>>,
) -> io::Result<()> {
    let (interval, extents) = recorder.time_call(read_cells);
    history.lock().reads.push(FileRead { interval, extents: extents? });
    Ok(())
}

pub(super) fn prepare_regions<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, _) = recorder.make_directory("regions")?;
    let path = recorder.make_file(&directory).context("cannot create the shared file")?;
    Ok(Box::new(move || {
        let run_index = |index| run_region(recorder, &path, index).map(History::Regions);
        run_in_parallel(0..REGION_SIZES.len(), run_index).into_iter().collect()
    }))
}

fn run_region(recorder: &Recorder, path: &str, index: usize) -> anyhow::Result<SharedFileHistory> {
    let (offset, cell_count) = (REGION_SIZES[..index].iter().sum(), REGION_SIZES[index]);
    let history = SharedHistory::default();
    let read_region = |endpoint: &Endpoint| {
        let read_cells = || endpoint.open_file(path, Access::Read)?.read_cells(offset, cell_count);
        record_read(recorder, &history, read_cells)
    };
    let run_caller = |is_writer| -> anyhow::Result<()> {
        let mut writer = select_item(&recorder.endpoints);
        while recorder.is_loading() {
            let write_cells = |write_id| {
                let access = *select_item(&[Access::Write, Access::ReadWrite]);
                let file = writer.open_file(path, access)?;
                file.write_cells(offset, write_id, cell_count)?;
                file.confirm_writes()
            };
            // A node may flush a failed write later, so it keeps the region until one succeeds.
            if is_writer && record_write(recorder, &history, cell_count, write_cells)? {
                writer = select_item(&recorder.endpoints);
            }
            recorder
                .tolerate_outage(read_region(select_item(&recorder.endpoints)))
                .context("cannot read a region")?;
            sleep_randomly(60);
        }
        Ok(())
    };
    run_in_parallel([true, false], run_caller).into_iter().collect::<anyhow::Result<()>>()?;
    read_region(&recorder.get_verifier_endpoint()).context("cannot read a region back")?;
    Ok(history.into_inner())
}

pub(super) fn prepare_appends<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, _) = recorder.make_directory("appends")?;
    Ok(Box::new(move || {
        let mut files = Vec::new();
        while let Some(path) = recorder.make_file(&directory) {
            let history = SharedHistory::default();
            let run_endpoint = |endpoint| run_appender(recorder, endpoint, &path, &history);
            let results = run_in_parallel(&recorder.endpoints, run_endpoint);
            results.into_iter().collect::<anyhow::Result<()>>()?;
            files.push((path, history));
        }
        let verifier = recorder.get_verifier_endpoint();
        let read_back = |(path, history): (String, SharedHistory)| {
            record_read(recorder, &history, || verifier.read_file(&path)).context(path.clone())?;
            Ok(History::Appends(history.into_inner()))
        };
        files.into_iter().map(read_back).collect()
    }))
}

fn run_appender(
    recorder: &Recorder,
    endpoint: &Endpoint,
    path: &str,
    history: &SharedHistory,
) -> anyhow::Result<()> {
    for _ in 0..APPENDS_PER_ENDPOINT {
        let cell_count = *select_item(&APPEND_SIZES);
        let append_cells = |write_id| {
            let mut file = endpoint.open_file(path, Access::Append)?;
            file.append_cells(write_id, cell_count)?;
            file.confirm_writes()
        };
        if !record_write(recorder, history, cell_count, append_cells)? {
            break;
        }
        recorder
            .tolerate_outage(record_read(recorder, history, || endpoint.read_file(path)))
            .with_context(|| format!("cannot read {path}"))?;
        sleep_randomly(40);
    }
    Ok(())
}
