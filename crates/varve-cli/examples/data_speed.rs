//! Times writing or reading whole files through the client library. Reads check every byte.
//! `scripts/measure-data-speed` runs it beside the same I/O on the bare disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use varve_client::{Client, OpenOptions};
use varve_proto::{DirectoryHandle, LayoutRequest, Name, Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CALL_BYTES: usize = 1 << 20;
/// Each call's contents are a different window of one random pattern.
const PATTERN_SHIFT_COUNT: usize = 65_521;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Phase {
    /// Create, write and close each file
    Write,
    /// Look up, open and read the files of a write phase with the same options
    Read,
}

#[derive(Parser)]
struct Args {
    phase: Phase,
    /// A directory in the cluster
    directory: String,
    #[arg(long, env = "VARVE_CONFIG")]
    config: PathBuf,
    #[arg(long)]
    file_bytes: usize,
    #[arg(long, default_value_t = 1)]
    files_per_caller: usize,
    /// Concurrent callers, each of which handles one file at a time
    #[arg(long, default_value_t = 1)]
    callers: usize,
    /// Clients, with their own connections, that the callers share
    #[arg(long, default_value_t = 1)]
    clients: usize,
}

async fn transfer_file(
    client: &Client,
    args: &Args,
    directory: DirectoryHandle,
    file_index: usize,
    pattern: &[u8],
) -> Result<()> {
    let name = Name::new(file_index.to_string())?;
    let file = match args.phase {
        Phase::Write => {
            client.create_open_file(directory, name, 0o644, OpenOptions::WRITE).await?.0
        }
        Phase::Read => match client.lookup_at(directory, name).await? {
            Node::File(file) => client.open_file(file, OpenOptions::READ).await?,
            node => anyhow::bail!("file {file_index} is {node:?}"),
        },
    };
    for (call_index, offset) in (0..args.file_bytes).step_by(CALL_BYTES).enumerate() {
        let shift = (file_index * 7919 + call_index) % PATTERN_SHIFT_COUNT;
        let expected = &pattern[shift..][..CALL_BYTES.min(args.file_bytes - offset)];
        match args.phase {
            Phase::Write => file.write_at(offset as u64, expected).await?,
            Phase::Read => ensure!(
                file.read_at(offset as u64, expected.len()).await? == expected,
                "file {file_index} has wrong bytes in the call at offset {offset}"
            ),
        }
    }
    Ok(file.close().await?)
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let args = Arc::new(Args::parse());
    let clients = (0..args.clients.max(1)).map(|_| Client::from_cluster_file(&args.config));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    if args.phase == Phase::Write {
        clients[0].mkdir(&args.directory, 0o755, LayoutRequest::StripeCount(-1)).await?;
    }
    let directory = clients[0].resolve_directory(&args.directory).await?;
    futures::future::join_all(clients.iter().map(Client::get_data_space)).await;
    let mut pattern = vec![0; CALL_BYTES + PATTERN_SHIFT_COUNT];
    fastrand::Rng::with_seed(1).fill(&mut pattern);
    let pattern = Arc::new(pattern);

    let start_time = Instant::now();
    let start_caller = |caller: usize| {
        let (client, args, pattern) =
            (clients[caller % clients.len()].clone(), args.clone(), pattern.clone());
        tokio::spawn(async move {
            for index in caller * args.files_per_caller..(caller + 1) * args.files_per_caller {
                transfer_file(&client, &args, directory, index, &pattern).await?;
            }
            anyhow::Ok(())
        })
    };
    for result in futures::future::join_all((0..args.callers).map(start_caller)).await {
        result??;
    }
    let file_rate =
        (args.callers * args.files_per_caller) as f64 / start_time.elapsed().as_secs_f64();
    println!("{:.0} MB/s, {file_rate:.0} files/s", file_rate * args.file_bytes as f64 / 1e6);
    futures::future::join_all(clients.iter().map(Client::close)).await;
    Ok(())
}
