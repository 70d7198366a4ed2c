//! Lists a directory of several pages per stripe, while its files move between the stripes.

use anyhow::Context;
use parking_lot::Mutex;

use super::{Recorder, Workload, run_in_parallel, select_item, sleep_randomly};
use crate::record::{History, ListingHistory};

const FILE_COUNT: usize = 600;
const WRITER_COUNT: usize = 4;
const READER_COUNT: usize = 2;

fn parse_name(name: &str) -> Option<(usize, usize)> {
    let (file_index, generation) = name.split_once('-')?;
    Some((file_index.parse().ok()?, generation.parse().ok()?))
}

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (directory, _) = recorder.make_directory("listing")?;
    for file_index in 0..FILE_COUNT {
        recorder.get_verifier_endpoint().create_file(&format!("{directory}/{file_index}-0"))?;
    }
    Ok(Box::new(move || {
        let renames = vec![Vec::new(); FILE_COUNT];
        let history = Mutex::new(ListingHistory { renames, listings: Vec::new() });
        let list_files = |endpoint: &super::Endpoint| {
            let (interval, names) = recorder.time_call(|| endpoint.list_names(&directory));
            let parse = |name: &String| parse_name(name).unwrap_or((usize::MAX, 0));
            let entries = names?.iter().map(parse).collect();
            history.lock().listings.push((interval, entries));
            Ok(())
        };
        let run_caller = |caller_index: usize| -> anyhow::Result<()> {
            while recorder.is_loading() {
                if caller_index < WRITER_COUNT {
                    rename_file(recorder, &directory, caller_index, &history)?;
                    sleep_randomly(4);
                    continue;
                }
                recorder
                    .tolerate_outage(list_files(select_item(&recorder.endpoints)))
                    .context("cannot list the large directory")?;
                sleep_randomly(100);
            }
            Ok(())
        };
        let results = run_in_parallel(0..WRITER_COUNT + READER_COUNT, run_caller);
        results.into_iter().collect::<anyhow::Result<()>>()?;
        recorder.retry_after_load(|| list_files(&recorder.get_verifier_endpoint()))?;
        Ok(vec![History::Listing(history.into_inner())])
    }))
}

/// Each file has one writer, whose retries outlast every fault. A second execution gives `ENOENT`.
fn rename_file(
    recorder: &Recorder,
    directory: &str,
    writer_index: usize,
    history: &Mutex<ListingHistory>,
) -> anyhow::Result<()> {
    let file_index = fastrand::usize(..FILE_COUNT / WRITER_COUNT) * WRITER_COUNT + writer_index;
    let generation = history.lock().renames[file_index].len();
    let [source, target] =
        [generation, generation + 1].map(|it| format!("{directory}/{file_index}-{it}"));
    let client = select_item(&recorder.clients).with_timeout(recorder.verifier.get_timeout());
    let (interval, result) =
        recorder.time_call(|| recorder.runtime.block_on(client.rename(&source, &target)));
    result.with_context(|| format!("cannot rename {source} to {target}"))?;
    history.lock().renames[file_index].push(interval);
    Ok(())
}
