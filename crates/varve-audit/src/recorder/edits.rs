//! Writes, truncations and punches by one node after another, and files that stay open without a name.

use std::io;

use anyhow::Context;

use super::endpoint::{Access, Endpoint, OpenFile};
use super::{Recorder, Workload, run_in_parallel, select_item, sleep_randomly};
use crate::record::{Edit, EditHistory, History};

const EDITOR_COUNT: usize = 3;
const OPENS_PER_FILE: usize = 20;
/// Upper bounds of offsets and sizes, in cells. The largest spans three stripe units.
const SIZE_BOUNDS: [u32; 3] = [1000, 50_000, 300_000];

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, _) = recorder.make_directory("edits")?;
    let open_unlinked = |endpoint| open_unlinked_file(recorder, endpoint, &directory);
    let unlinked_files: Vec<_> =
        recorder.endpoints.iter().map(open_unlinked).collect::<anyhow::Result<_>>()?;
    Ok(Box::new(move || {
        let results = run_in_parallel(0..EDITOR_COUNT, |_| run_editor(recorder, &directory));
        let mut histories = results.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();
        for (file, edit) in unlinked_files {
            let extents = recorder.retry_after_load(|| file.read_cells(0, u32::MAX));
            let reads = vec![(1, extents.context("cannot read an open file after its unlink")?)];
            histories.push(EditHistory { edits: vec![edit], confirmed_count: 1, reads });
        }
        Ok(histories.into_iter().map(History::Edits).collect())
    }))
}

fn open_unlinked_file<'a>(
    recorder: &Recorder,
    endpoint: &Endpoint<'a>,
    directory: &str,
) -> anyhow::Result<(OpenFile<'a>, Edit)> {
    let path = recorder.make_file(directory).context("cannot create a file")?;
    let file = endpoint.open_file(&path, Access::Read)?;
    let writer = recorder.get_verifier_endpoint().open_file(&path, Access::Write)?;
    let edit = Edit::Write { write_id: recorder.allocate_id(), offset: 0, cell_count: 200_000 };
    apply_edit(&writer, edit)?;
    writer.confirm_writes()?;
    recorder.runtime.block_on(recorder.verifier.unlink(&path))?;
    Ok((file, edit))
}

fn apply_edit(file: &OpenFile, edit: Edit) -> io::Result<()> {
    match edit {
        Edit::Write { write_id, offset, cell_count } => {
            file.write_cells(offset, write_id, cell_count)
        }
        Edit::Truncate { size } => file.truncate_cells(size),
        Edit::Punch { offset, cell_count } => file.punch_cells(offset, cell_count),
    }
}

fn run_editor(recorder: &Recorder, directory: &str) -> anyhow::Result<Vec<EditHistory>> {
    let mut files = Vec::new();
    while let Some(path) = recorder.make_file(directory) {
        files.push((edit_file(recorder, &path).context(path.clone())?, path));
        let path = format!("{directory}/{}", recorder.allocate_id());
        let history = link_temporary_file(recorder, &path).context(path.clone())?;
        files.extend(history.map(|history| (history, path)));
    }
    let read_back = |(mut history, path): (EditHistory, String)| {
        let extents = recorder.get_verifier_endpoint().read_file(&path).context(path)?;
        history.reads.push((history.edits.len(), extents));
        Ok(history)
    };
    files.into_iter().map(read_back).collect()
}

/// Writes a file from `O_TMPFILE`, and links it to `path`. Returns `None` after an outage.
fn link_temporary_file(recorder: &Recorder, path: &str) -> io::Result<Option<EditHistory>> {
    let cell_count = fastrand::u32(1..*select_item(&SIZE_BOUNDS));
    let edit = Edit::Write { write_id: recorder.allocate_id(), offset: 0, cell_count };
    let result = select_item(&recorder.endpoints)
        .link_temporary_file(path, |file| apply_edit(file, edit))
        .and_then(OpenFile::confirm_writes);
    let history = EditHistory { edits: vec![edit], confirmed_count: 1, reads: Vec::new() };
    Ok(recorder.tolerate_outage(result)?.map(|()| history))
}

/// Stops at the first failed edit, which may still take effect at any time.
fn edit_file(recorder: &Recorder, path: &str) -> io::Result<EditHistory> {
    let mut history = EditHistory::default();
    let size_bound = *select_item(&SIZE_BOUNDS);
    for _ in 0..OPENS_PER_FILE {
        let mut edit_once = || {
            let access = *select_item(&[Access::Write, Access::ReadWrite, Access::Truncate]);
            history
                .edits
                .extend((access == Access::Truncate).then_some(Edit::Truncate { size: 0 }));
            let file = select_item(&recorder.endpoints).open_file(path, access)?;
            for _ in 0..fastrand::usize(1..=3) {
                let (offset, cell_count) =
                    (fastrand::u32(..size_bound), fastrand::u32(1..size_bound / 3));
                let write = Edit::Write { write_id: recorder.allocate_id(), offset, cell_count };
                let (truncation, punch) =
                    (Edit::Truncate { size: offset }, Edit::Punch { offset, cell_count });
                let edit = *select_item(&[write, write, write, truncation, truncation, punch]);
                history.edits.push(edit);
                apply_edit(&file, edit)?;
            }
            file.confirm_writes()
        };
        if recorder.tolerate_outage(edit_once())?.is_none() {
            break;
        }
        history.confirmed_count = history.edits.len();
        let extents = recorder.tolerate_outage(select_item(&recorder.endpoints).read_file(path))?;
        history.reads.extend(extents.map(|extents| (history.edits.len(), extents)));
        sleep_randomly(40);
    }
    Ok(history)
}
