//! `varve find`.

use std::ffi::CString;
use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::OnceCell;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{AttributeFilter, Errno, MetadataServerId, Node, Timestamp};

use super::output::OutputQueue;
use super::pattern::{load_locale, matches_pattern};
use super::{Entry, Visitor, acquire_removal_permit, walk_paths};
use crate::client::ClientArgs;
use crate::operand::{Access, Operand};
use crate::text::{append_escaped, append_record, describe_type};
use crate::users::{parse_group, parse_user};

/// How often a file is read again after its shard has refused to remove it.
const MAX_REFUSAL_COUNT: u32 = 2;

#[derive(clap::Args)]
pub(crate) struct FindArgs {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    options: FindOptions,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
struct FindOptions {
    /// Print the path, the type letter, and a regular file's link count or `-`. Leaves PATH out
    #[arg(long)]
    tsv: bool,
    /// End each path with NUL, and escape nothing
    #[arg(short = '0', long, conflicts_with = "tsv")]
    print0: bool,
    /// Remove each match that is not a directory, and print only those
    #[arg(long)]
    delete: bool,
    /// Descend at most this many levels below PATH
    #[arg(long, value_name = "N")]
    max_depth: Option<usize>,
    #[command(flatten)]
    filters: Filters,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Filters, all of which must hold")]
struct Filters {
    /// Regular file, directory, symbolic link, FIFO, socket, character or block device
    #[arg(long = "type", value_name = "LETTER", value_delimiter = ',')]
    #[arg(value_parser = ["f", "d", "l", "p", "s", "c", "b"])]
    types: Vec<String>,
    /// The last component matches this shell pattern
    #[arg(long, value_name = "PATTERN", value_parser = |text: &str| CString::new(text))]
    name: Option<CString>,
    /// The inode, or a stripe of the directory, is on this metadata server
    #[arg(long, value_name = "INDEX")]
    server: Option<u8>,
    /// The owner, by name or number
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
    /// The group, by name or number
    #[arg(long, value_parser = parse_group)]
    group: Option<u32>,
    /// Neither modified (mtime) nor created or changed (ctime) for this long, such as 90min or 30d
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// With --older-than: also match a file that was just copied with an old modification time
    #[arg(long, requires = "older_than")]
    ignore_ctime: bool,
    /// Modified more recently than this
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    newer_than: Option<Duration>,
    /// Not a directory, and at least this large, such as 4096, 10MB or 1GiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    min_size: Option<u64>,
    /// Not a directory, and at most this large
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_size: Option<u64>,
}

fn parse_size(text: &str) -> Result<u64, String> {
    Ok(text.parse::<bytesize::ByteSize>()?.as_u64())
}

impl Filters {
    /// Applies the filters that need no more than the listing.
    fn matches_entry(&self, entry: &Entry<'_>) -> bool {
        let (type_letter, _) = describe_type(entry.node);
        (self.types.is_empty() || self.types.iter().any(|text| text.starts_with(type_letter)))
            && !(entry.node.is_directory() && self.min_size.or(self.max_size).is_some())
            && self.name.as_ref().is_none_or(|pattern| matches_pattern(pattern, entry.get_name()))
    }

    /// Returns the filters that need the inode, if any. `now` is the time since 1970.
    fn create_attribute_filter(&self, now: Duration) -> Option<AttributeFilter> {
        let convert_age = |age: Duration| {
            let time = now.as_nanos() as i128 - age.as_nanos() as i128;
            Timestamp(time.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
        };
        let filter = AttributeFilter {
            uid: self.user,
            gid: self.group,
            min_size: self.min_size,
            max_size: self.max_size,
            modified_after: self.newer_than.map(convert_age),
            modified_before: self.older_than.map(convert_age),
            changed_before: self.older_than.filter(|_| !self.ignore_ctime).map(convert_age),
        };
        (filter != AttributeFilter::default()).then_some(filter)
    }
}

struct Finder {
    options: FindOptions,
    /// Ages count from the start of the command.
    attribute_filter: Option<AttributeFilter>,
    output: OutputQueue,
    /// By shard index. Only `--server` needs it.
    preferred_leaders: OnceCell<Vec<MetadataServerId>>,
}

impl Finder {
    fn print_matches(&self, outputs: Vec<(Entry<'_>, Option<Match>)>) -> anyhow::Result<()> {
        let mut lines = Vec::new();
        let mut parent_path = None;
        for (entry, output) in outputs {
            let Some(Match { link_count, .. }) = output else { continue };
            let path = entry.create_batch_path(&mut parent_path);
            if !self.options.tsv {
                append_record(&path.0, self.options.print0, &mut lines);
                continue;
            }
            append_escaped(&path.0, &mut lines);
            let (type_letter, _) = describe_type(entry.node);
            match link_count {
                Some(link_count) => writeln!(lines, "\t{type_letter}\t{link_count}")?,
                None => writeln!(lines, "\t{type_letter}\t-")?,
            }
        }
        Ok(self.output.push_lines(lines)?)
    }

    /// Applies the filters that need the inode.
    async fn match_inode(&self, client: &Client, entry: Entry<'_>) -> Result<Option<Match>, Error> {
        let shows_link_count = self.options.tsv && describe_type(entry.node).0 == 'f';
        if !shows_link_count && self.attribute_filter.is_none() {
            return Ok(Some(Match { node: entry.node, link_count: None }));
        }
        let attributes = entry.read_attributes(client).await?;
        let is_match = self.attribute_filter.is_none_or(|it| it.matches_attributes(&attributes));
        let link_count = shows_link_count.then_some(attributes.link_count);
        Ok(is_match.then_some(Match { node: attributes.node, link_count }))
    }

    /// The removal checks the filters again. Gives `EBUSY` for a match that keeps its writer.
    async fn remove_match(
        &self,
        client: &Client,
        entry: Entry<'_>,
    ) -> Result<Option<Match>, Error> {
        let _permit = acquire_removal_permit().await;
        let mut refusal_count = 0;
        while let Some(output) = self.match_inode(client, entry).await? {
            match entry.remove_name(client, Some(output.node), self.attribute_filter).await {
                Err(Error::Errno(Errno::ESTALE | Errno::EBUSY))
                    if refusal_count < MAX_REFUSAL_COUNT =>
                {
                    refusal_count += 1
                }
                result => return result.map(|()| Some(output)),
            }
        }
        Ok(None)
    }

    async fn is_on_server(&self, client: &Client, node: Node, server: u8) -> Result<bool, Error> {
        let shards = match node {
            Node::Directory(directory) => directory.shards,
            Node::File(file) => file.inode.get_owner_shard().into(),
        };
        let leaders =
            self.preferred_leaders.get_or_try_init(|| client.get_preferred_leaders()).await?;
        Ok(shards
            .iter()
            .any(|shard| leaders.get(shard.to_index()) == Some(&MetadataServerId(server))))
    }
}

struct Match {
    node: Node,
    /// Set if the output shows it.
    link_count: Option<u32>,
}

impl Visitor for Finder {
    const VERB: &str = "access";
    const IS_PRINTING: bool = true;
    type Output = Option<Match>;

    fn is_changing(&self) -> bool {
        self.options.delete
    }

    async fn wait_for_capacity(&self) {
        self.output.wait_for_capacity().await;
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<Option<Match>, Error> {
        let FindOptions { tsv, delete, ref filters, .. } = self.options;
        let is_left_out = tsv && entry.get_depth() == 0 || delete && entry.node.is_directory();
        if is_left_out || !filters.matches_entry(&entry) {
            return Ok(None);
        }
        if let Some(server) = filters.server
            && !Box::pin(self.is_on_server(client, entry.node, server)).await?
        {
            return Ok(None);
        }
        if !delete {
            return self.match_inode(client, entry).await;
        }
        // At once, because an error or a signal may end the batch. `finish_batch` reports a
        // closed stdout.
        let output = Box::pin(self.remove_match(client, entry)).await?;
        if output.is_some() {
            _ = self.print_matches(vec![(entry, output)]);
        }
        Ok(None)
    }

    fn finish_batch(&self, outputs: Vec<(Entry<'_>, Option<Match>)>) -> anyhow::Result<()> {
        self.print_matches(outputs)
    }

    fn is_sending_requests(&self) -> bool {
        self.options.tsv || self.options.delete || self.attribute_filter.is_some()
    }

    fn get_max_depth(&self) -> usize {
        self.options.max_depth.unwrap_or(usize::MAX)
    }
}

pub(crate) fn run_find(args: FindArgs) -> anyhow::Result<ExitCode> {
    load_locale();
    let (output, writer) = OutputQueue::start_writer();
    let access = if args.options.delete { Access::Change } else { Access::Read };
    let finder = Finder {
        attribute_filter: args
            .options
            .filters
            .create_attribute_filter(SystemTime::UNIX_EPOCH.elapsed()?),
        options: args.options,
        output,
        preferred_leaders: OnceCell::new(),
    };
    let result =
        walk_paths(&args.client, &args.paths, Symlinks::NoFollow, access, Arc::new(finder));
    writer.join().expect("the writer does not panic")?;
    result
}
