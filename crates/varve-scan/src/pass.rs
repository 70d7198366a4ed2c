//! One pass over a shard's keys, in steps of bounded time and memory.

use std::io;
use std::ops::ControlFlow;

use varve_namespace::{
    Inode, StoreKey, StoreReader, Stripe, StripeCounts, UsageRecord, UsageSums, decode_stored_value,
};
use varve_proto::codec::encode_value;
use varve_proto::{DataPolicy, DirectoryEntry, FileHandle, InodeId, Name, Node, ShardId};

use crate::fact::{Fact, SharedAttributes, StoredEntry, StoredStripe};
use crate::fault::Fault;
use crate::gaps::KeyRange;
use crate::protocol::{MAX_BATCH_LENGTH, PassStep, RankBound};

/// Keys in one step, which then takes about a tenth of a second.
pub(crate) const MAX_STEP_KEY_COUNT: usize = 1 << 18;

/// Their fault fits in a frame.
const MAX_CORRECTED_ID_COUNT: usize = 1 << 17;

enum Output {
    Digests(Vec<u64>),
    /// By bucket: whether to return its facts.
    Facts(Vec<bool>),
}

/// The directory whose entry keys the pass is in.
struct EntryRange {
    directory: InodeId,
    /// `None` if there is no stripe that reads entry keys.
    stripe: Option<Stripe>,
    counts: StripeCounts,
}

pub(crate) struct Pass {
    shard: ShardId,
    output: Output,
    /// The remaining ranges of keys, last first. Other keys are not part of the namespace.
    ranges: Vec<(Vec<u8>, Vec<u8>)>,
    entry_range: Option<EntryRange>,
    /// The revision of the usage counters, and the sums that become their errors.
    pub(crate) usage: Option<(u64, UsageSums)>,
    pub(crate) compares_policies: bool,
    /// The ranges that earlier steps have skipped, if the store skips any.
    pub(crate) gaps: Option<Vec<KeyRange>>,
    step: PassStep,
    buffer: Vec<u8>,
}

/// Returns `None` also for a value that cannot be decoded; the pass reports that by itself.
pub(crate) fn read_stripe(
    store: &dyn StoreReader,
    directory: InodeId,
) -> io::Result<Option<Stripe>> {
    let value = store.get_value(&StoreKey::Stripe(directory).encode())?;
    let stripe = value.and_then(|value| decode_stored_value::<Stripe>(&value).ok());
    Ok(stripe.filter(|stripe| stripe.handle.inode == directory))
}

pub fn summarize_stripe(shard: ShardId, stripe: Stripe) -> StoredStripe {
    let Stripe { handle, permissions, default_stripe_count, position, xattrs, reserved, .. } =
        stripe;
    let xattrs = (handle.inode == InodeId::ROOT).then_some(xattrs);
    let attributes =
        SharedAttributes { handle, permissions, default_stripe_count, fields: reserved, xattrs };
    StoredStripe { shard, attributes, position }
}

impl Pass {
    pub(crate) fn new(shard: ShardId, bucket_count: u32, selected_buckets: Option<&[u32]>) -> Self {
        let bucket_count = bucket_count.max(1);
        let output = match selected_buckets {
            None => Output::Digests(vec![0; bucket_count as usize]),
            Some(buckets) => Output::Facts(
                (0..bucket_count).map(|it| buckets.binary_search(&it).is_ok()).collect(),
            ),
        };
        let ranges = StoreKey::list_namespace_ranges().into_iter().rev().collect();
        Self {
            shard,
            output,
            ranges,
            usage: None,
            compares_policies: false,
            gaps: None,
            entry_range: None,
            step: PassStep::default(),
            buffer: Vec::new(),
        }
    }

    pub(crate) fn run_step(&mut self, store: &dyn StoreReader) -> io::Result<PassStep> {
        let mut key_count = 0;
        while let Some((start, end)) = self.ranges.pop() {
            let (mut next_start, mut result) = (None, Ok(()));
            store.scan_range(&start, &end, &mut |key, value| {
                let PassStep { faults, facts, rank_bounds, .. } = &self.step;
                let is_full =
                    faults.len() + facts.len() + rank_bounds.len() / 8 >= MAX_BATCH_LENGTH;
                if is_full || key_count >= MAX_STEP_KEY_COUNT {
                    next_start = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                key_count += 1;
                result = self.check_key(store, key, value);
                if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            result?;
            if let Some(next_start) = next_start {
                self.ranges.push((next_start, end));
                break;
            }
            self.finish_entry_range();
            // The check of the stripes needs the gaps among the entries.
            if self.gaps.is_some() {
                break;
            }
        }
        if let Some((revision, sums)) = self.usage.take_if(|_| self.ranges.is_empty()) {
            let mut entries = sums.list_sorted_entries();
            // The next round of a repair finds the others.
            entries.truncate(MAX_CORRECTED_ID_COUNT);
            if !entries.is_empty() {
                let correction = UsageRecord { revision, entries };
                self.add_fault(Fault::WrongUsage { shard: self.shard, correction });
            }
        }
        let mut step = std::mem::take(&mut self.step);
        step.rank_bounds.sort_unstable();
        step.rank_bounds.dedup_by_key(|bound| bound.parent);
        if self.ranges.is_empty() {
            step.digests = Some(match &mut self.output {
                Output::Digests(digests) => std::mem::take(digests),
                Output::Facts(_) => Vec::new(),
            });
        }
        Ok(step)
    }

    fn is_first_pass(&self) -> bool {
        matches!(self.output, Output::Digests(_))
    }

    fn add_fault(&mut self, fault: Fault) {
        if self.is_first_pass() {
            self.step.faults.push(fault);
        }
    }

    fn add_fact(&mut self, fact: Fact) {
        match &mut self.output {
            Output::Digests(digests) => {
                let bucket = fact.get_bucket(digests.len());
                digests[bucket] =
                    digests[bucket].wrapping_add(fact.compute_digest(&mut self.buffer));
            }
            Output::Facts(selection) if selection[fact.get_bucket(selection.len())] => {
                self.step.facts.push(fact);
            }
            Output::Facts(_) => {}
        }
    }

    fn check_key(&mut self, store: &dyn StoreReader, key: &[u8], value: &[u8]) -> io::Result<()> {
        let shard = self.shard;
        let cause = match StoreKey::decode(key) {
            Some(StoreKey::Entry(directory, name)) => match decode_stored_value(value) {
                Ok(node) => return self.check_entry_key(store, directory, name, node),
                Err(error) => error.to_string(),
            },
            Some(StoreKey::Inode(inode)) => match decode_stored_value::<Inode>(value) {
                Ok(_) if inode.get_owner_shard() != shard => {
                    format!("the inode belongs on shard {}", inode.get_owner_shard())
                }
                Ok(value) if value.link_count == 0 && value.get_data().is_none() => {
                    "the inode has neither links nor data".into()
                }
                Ok(value) if !value.has_valid_contents() => {
                    "the inline contents exceed the size, or belong to a write-shared file".into()
                }
                Ok(value) => return self.check_file(store, inode, &value),
                Err(error) => error.to_string(),
            },
            Some(StoreKey::Queue(inode)) => {
                let bytes = store.get_value(&StoreKey::Inode(inode).encode())?;
                let value = bytes.and_then(|bytes| decode_stored_value::<Inode>(&bytes).ok());
                // If the inode needs an entry, `check_file` compares it.
                if value.and_then(|value| value.get_queue_reason()).is_none() {
                    self.add_fault(Fault::WrongQueueEntry { inode });
                }
                return Ok(());
            }
            Some(StoreKey::Stripe(inode)) => match decode_stored_value::<Stripe>(value) {
                Ok(stripe) if stripe.handle.inode != inode => {
                    "the handle differs from the key".into()
                }
                Ok(stripe) if !stripe.handle.shards.contains(shard) => {
                    format!("the directory's shards are {:?}", stripe.handle.shards)
                }
                Ok(stripe) if !are_entries_sorted(&stripe) => "the entries are not sorted".into(),
                Ok(stripe) => return self.check_stripe(store, stripe),
                Err(error) => error.to_string(),
            },
            _ => "the key is malformed".into(),
        };
        self.add_fault(Fault::InvalidKey { shard, key: key.to_vec(), cause });
        Ok(())
    }

    fn check_file(
        &mut self,
        store: &dyn StoreReader,
        inode: InodeId,
        value: &Inode,
    ) -> io::Result<()> {
        if let Some(reason) = value.get_queue_reason()
            && store.get_value(&StoreKey::Queue(inode).encode())? != Some(encode_value(&reason))
        {
            self.add_fault(Fault::WrongQueueEntry { inode });
        }
        self.usage.iter_mut().for_each(|(_, sums)| sums.add_inode(value));
        let Inode { kind, link_count, .. } = *value;
        // A file without links awaits the reclamation of its data.
        self.step.counts.file_count += u64::from(link_count > 0);
        self.add_fact(Fact::File { file: FileHandle { inode, kind }, link_count });
        Ok(())
    }

    fn check_entry_key(
        &mut self,
        store: &dyn StoreReader,
        directory: InodeId,
        name: Name,
        node: Node,
    ) -> io::Result<()> {
        if self.entry_range.as_ref().is_none_or(|range| range.directory != directory) {
            self.finish_entry_range();
            let stripe = read_stripe(store, directory)?.filter(|it| it.inline_entries.is_none());
            self.entry_range =
                Some(EntryRange { directory, stripe, counts: StripeCounts::default() });
        }
        let Some(EntryRange { stripe: Some(stripe), counts, .. }) = &mut self.entry_range else {
            self.add_fault(Fault::StrayEntry { shard: self.shard, directory, name });
            return Ok(());
        };
        counts.add_node(&node);
        let directory = stripe.handle;
        self.check_entry(StoredEntry { shard: self.shard, directory, name, node });
        Ok(())
    }

    fn finish_entry_range(&mut self) {
        if let Some(EntryRange { stripe: Some(stripe), counts, .. }) = self.entry_range.take() {
            self.check_counts(&stripe, counts);
        }
    }

    fn check_counts(&mut self, stripe: &Stripe, actual: StripeCounts) {
        let Stripe { entry_count, subdirectory_count, version, .. } = *stripe;
        let stored = StripeCounts { entry_count, subdirectory_count };
        if stored != actual {
            let (shard, directory) = (self.shard, stripe.handle.inode);
            self.add_fault(Fault::WrongStripeCounts { shard, directory, version, stored, actual });
        }
    }

    /// A misplaced entry is no reference, because no lookup finds it.
    fn check_entry(&mut self, entry: StoredEntry) {
        if !entry.directory.get_entry_shards(&entry.name).contains(self.shard) {
            return self.add_fault(Fault::MisplacedEntry { entry });
        }
        let is_copy =
            entry.directory.inode == InodeId::ROOT && self.shard != InodeId::ROOT.get_owner_shard();
        self.step.counts.entry_count += u64::from(!is_copy);
        self.add_fact(Fact::Entry(entry));
    }

    fn check_stripe(&mut self, store: &dyn StoreReader, mut stripe: Stripe) -> io::Result<()> {
        let (shard, directory) = (self.shard, stripe.handle);
        self.usage.iter_mut().for_each(|(_, sums)| sums.add_stripe(&stripe, shard));
        let mut counts = StripeCounts::default();
        if let Some(entries) = stripe.inline_entries.take() {
            for DirectoryEntry { name, node } in entries {
                counts.add_node(&node);
                self.check_entry(StoredEntry { shard, directory, name, node });
            }
            self.check_counts(&stripe, counts);
        } else if self.is_first_pass() {
            if !has_entry_keys(store, directory.inode)? {
                self.check_counts(&stripe, counts);
            }
            let (start, end) = StoreKey::get_entry_range(directory.inode);
            for gap in self.gaps.iter().flatten().filter(|it| it.start < end && start < it.end) {
                let keys = (&gap.start).max(&start).clone()..(&gap.end).min(&end).clone();
                self.step.faults.push(Fault::UnreadableDirectory {
                    shard,
                    directory,
                    entry: None,
                    keys,
                });
            }
        }
        let is_owner_shard = shard == directory.inode.get_owner_shard();
        self.step.counts.directory_count += u64::from(is_owner_shard);
        // The driver reads the root's replicas directly, so that it also notices the loss of both.
        if directory.inode == InodeId::ROOT {
            return Ok(());
        }
        if let Some(position) = stripe.position.filter(|_| is_owner_shard && self.is_first_pass()) {
            let (parent, bound) = (position.parent, position.parent_rank_bound);
            if position.rank <= bound || position.rank > directory.initial_rank {
                self.add_fault(Fault::InvalidRank { directory, position });
            }
            if parent != InodeId::ROOT {
                self.step.rank_bounds.push(RankBound { parent, bound, child: directory.inode });
            }
        }
        let policy = DataPolicy::from_xattrs(&stripe.xattrs);
        let mut summary = summarize_stripe(shard, stripe);
        summary.attributes.xattrs = self.compares_policies.then(|| policy.to_xattrs());
        self.add_fact(Fact::Stripe(summary));
        Ok(())
    }
}

fn are_entries_sorted(stripe: &Stripe) -> bool {
    stripe.inline_entries.iter().flatten().is_sorted_by(|left, right| left.name < right.name)
}

fn has_entry_keys(store: &dyn StoreReader, directory: InodeId) -> io::Result<bool> {
    let ((start, end), mut has_key) = (StoreKey::get_entry_range(directory), false);
    store.scan_range(&start, &end, &mut |_, _| {
        has_key = true;
        ControlFlow::Break(())
    })?;
    Ok(has_key)
}
