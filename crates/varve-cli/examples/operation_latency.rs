//! Times each namespace operation through the client library, one call at a time, in directories
//! of several shapes. Prints the median and the maximum in milliseconds, as a Markdown table.
//! `scripts/measure-operations` runs it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use varve_client::{Client, Error};
use varve_proto::{LayoutRequest, XattrChange};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SINGLE: LayoutRequest = LayoutRequest::StripeCount(1);
const STRIPED: LayoutRequest = LayoutRequest::StripeCount(-1);
const CALL_COUNT: usize = 101;
const LISTING_COUNT: usize = 5;
const FILL_CONCURRENCY: usize = 4096;
const XATTR_NAME: &str = "user.history";

#[derive(Parser)]
struct Args {
    /// A new directory in the cluster. The files stay in it
    directory: String,
    #[arg(long, env = "VARVE_CONFIG")]
    config: PathBuf,
    /// Files in each large directory
    #[arg(long, default_value_t = 1_000_000)]
    large_file_count: usize,
}

#[derive(Clone, Copy)]
struct Shape {
    label: &'static str,
    layout: LayoutRequest,
    file_count: usize,
    depth: usize,
    name_bytes: usize,
    xattr_bytes: usize,
}

/// The timings of one shape: operation and formatted cell.
#[derive(Default)]
struct Column(Vec<(&'static str, String)>);

impl Column {
    async fn time_calls<T>(
        &mut self,
        operation: &'static str,
        call_count: usize,
        call: impl AsyncFn(usize) -> Result<T, Error>,
    ) -> Result<T> {
        let (mut durations, mut last_output) = (Vec::new(), None);
        for index in 0..call_count {
            let start_time = Instant::now();
            let output = call(index).await?;
            durations.push(start_time.elapsed());
            last_output = Some(output);
        }
        durations.sort();
        let format = |duration: Duration| format!("{:.2}", duration.as_secs_f64() * 1e3);
        let (median, maximum) = (durations[call_count / 2], durations[call_count - 1]);
        self.0.push((operation, format!("{} / {}", format(median), format(maximum))));
        Ok(last_output.expect("call_count is positive"))
    }
}

async fn time_shape(client: &Client, args: &Args, shape: Shape) -> Result<Column> {
    let parent = format!("{}/{}{}", args.directory, shape.label, "/d".repeat(shape.depth));
    let (directory, other) = (format!("{parent}/files"), format!("{parent}/other"));
    client.mkdir_all(&parent, 0o755, SINGLE).await?;
    client.mkdir(&directory, 0o755, shape.layout).await?;
    client.mkdir(&other, 0o755, STRIPED).await?;
    let join = |directory: &str, prefix: char, index: usize| {
        format!("{directory}/{prefix}{index:0width$}", width = shape.name_bytes - 1)
    };
    let path = |prefix, index| join(&directory, prefix, index);
    let moved = |prefix, index| join(&other, prefix, index);
    stream::iter(0..shape.file_count)
        .map(|index| client.create(path('p', index), 0o644))
        .buffer_unordered(FILL_CONCURRENCY)
        .try_for_each(async |_| Ok(()))
        .await?;

    let mut column = Column::default();
    let list = async |_| client.read_directory(&directory).await?.collect_entries().await;
    let entries = column.time_calls("readdir", LISTING_COUNT, list).await?;
    ensure!(entries.len() == shape.file_count, "{directory} has {} entries", entries.len());
    let value = XattrChange::Set(vec![b'v'; shape.xattr_bytes]);
    client.change_xattr(&directory, XATTR_NAME, value.clone()).await?;

    macro_rules! time_operations {
        ($index:ident; $($operation:literal => $call:expr,)*) => {
            $(column.time_calls($operation, CALL_COUNT, async |$index| {
                let _ = $index;
                $call.await
            }).await?;)*
        };
    }
    time_operations! { index;
        "create" => client.create(path('f', index), 0o644),
        "setxattr" => client.change_xattr(path('f', index), XATTR_NAME, value.clone()),
        "getxattr" => client.get_xattr(path('f', index), XATTR_NAME),
        "listxattr" => client.list_xattrs(path('f', index)),
        "stat" => client.stat(path('f', index)),
        "stat, new client" => stat_with_new_client(args, path('f', index)),
        "stat of the directory" => client.stat(&directory),
        "chmod" => client.chmod(path('f', index), 0o600),
        "chmod of the directory" => client.chmod(&directory, 0o755 ^ (index % 2) as u16),
        "symlink" => client.symlink(path('f', index), path('s', index)),
        "readlink" => client.readlink(path('s', index)),
        "link" => client.link(path('f', index), moved('l', index)),
        "rename" => client.rename(path('f', index), moved('g', index)),
        "rename, replacing" => client.rename(moved('g', index), path('s', index)),
        "unlink" => client.unlink(path('s', index)),
        "mkdir" => client.mkdir(path('d', index), 0o755, SINGLE),
        "mkdir, striped" => client.mkdir(path('e', index), 0o755, STRIPED),
        "rename of a directory" => client.rename(path('d', index), moved('h', index)),
        "rename into a newer directory" =>
            client.rename(moved('h', index), format!("{}/d", path('e', index))),
        "rmdir" => client.rmdir(format!("{}/d", path('e', index))),
        "rmdir, striped" => client.rmdir(path('e', index)),
        "statfs" => client.statfs(),
    }
    Ok(column)
}

/// Includes the handshakes and one lookup per path component.
async fn stat_with_new_client(args: &Args, path: String) -> Result<(), Error> {
    let client = Client::from_cluster_file(&args.config).expect("main has read the cluster file");
    let result = client.stat(path).await;
    client.close().await;
    result.map(drop)
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let client = Client::from_cluster_file(&args.config)?;
    client.mkdir(&args.directory, 0o755, SINGLE).await?;
    let small = Shape {
        label: "small",
        layout: SINGLE,
        file_count: 10,
        depth: 0,
        name_bytes: 20,
        xattr_bytes: 20,
    };
    let large = Shape { label: "large", file_count: args.large_file_count, ..small };
    let shapes = [
        small,
        Shape { label: "striped", layout: STRIPED, ..small },
        large,
        Shape { label: "large-striped", layout: STRIPED, ..large },
        Shape { label: "deep", depth: 1000, ..small },
        Shape { label: "long", name_bytes: 255, xattr_bytes: 64 << 10, ..small },
    ];
    let mut columns = Vec::new();
    for shape in shapes {
        columns.push(time_shape(&client, &args, shape).await?);
    }
    client.close().await;

    println!("| Operation | {} |", shapes.map(|shape| shape.label).join(" | "));
    println!("|---|{}", "---|".repeat(shapes.len()));
    for (row_index, (operation, _)) in columns[0].0.iter().enumerate() {
        let cells: Vec<_> = columns.iter().map(|column| &*column.0[row_index].1).collect();
        println!("| {operation} | {} |", cells.join(" | "));
    }
    Ok(())
}
