//! Merging, seeking in and releasing the snapshots of a striped directory.

use std::collections::BTreeMap;

use varve_client::DirectoryReader;
use varve_client::proto::*;

use crate::harness::*;

const PAGE_ENTRY_COUNT: usize = 7;

/// A directory over all shards. Shard 0's stripe is small; the others are paged.
struct StripedDirectory {
    handle: DirectoryHandle,
    entries: Vec<DirectoryEntry>,
    stripes: BTreeMap<ShardId, Vec<DirectoryEntry>>,
}

impl StripedDirectory {
    fn new() -> Self {
        let handle =
            DirectoryHandle { shards: ShardSet::from_count(SHARD_COUNT), ..create_directory(1, 0) };
        let create_entry = |index| DirectoryEntry {
            name: create_name(&format!("name-{index}")),
            node: Node::Directory(create_directory(index, 0)),
        };
        let mut entries: Vec<_> = (2..300).map(create_entry).collect();
        entries.sort_by_key(|entry| entry.name.clone());
        let mut stripes = BTreeMap::<_, Vec<_>>::new();
        for entry in &entries {
            stripes.entry(handle.get_entry_shard(&entry.name)).or_default().push(entry.clone());
        }
        Self { handle, entries, stripes }
    }

    fn get_listing_id(&self, shard: u8) -> ListingId {
        ListingId { directory: self.handle, shard: ShardId(shard), version: 1 }
    }

    fn answer_message(&self, message: Received) -> Option<ShardMessage> {
        let Received::Query { tag, query } = message else { panic!("{message:?}") };
        let output = match query {
            Query::ReadListing { listing, cursor, .. } => {
                let stripe = &self.stripes[&listing.shard];
                let start = stripe.partition_point(|entry| match &cursor {
                    ListingCursor::AtHash(hash) => entry.name.get_hash() < *hash,
                    ListingCursor::After(name) => entry.name <= *name,
                });
                let end = stripe.len().min(start + PAGE_ENTRY_COUNT);
                QueryOutput::Page {
                    entries: stripe[start..end].to_vec(),
                    is_last: end == stripe.len(),
                }
            }
            _ => QueryOutput::Listing(Box::new(Listing {
                attributes: create_attributes(Node::Directory(self.handle)),
                entries: self.stripes[&ShardId(0)].clone(),
                listings: (1..4).map(|shard| self.get_listing_id(shard)).collect(),
            })),
        };
        Some(ShardMessage::Answered { tag, result: Ok(output) })
    }

    fn open_reader(&self, harness: &mut Harness) -> DirectoryReader {
        let client = harness.client.clone();
        let open = client.read_directory_of(self.handle);
        harness.run_with_shards(open, |message| self.answer_message(message)).unwrap()
    }

    fn assert_snapshots_closed(&self, harness: &mut Harness) {
        for shard in 1..4 {
            let close = ClientMessage::CloseListing { listing: self.get_listing_id(shard) };
            assert_eq!(harness.take_messages(shard), [Received::Other(close)]);
        }
    }
}

#[test]
fn stripes_are_merged_in_name_order_and_closed() {
    let (mut harness, directory) = (Harness::new(), StripedDirectory::new());
    let reader = directory.open_reader(&mut harness);
    let entries =
        harness.run_with_shards(reader.collect_entries(), |m| directory.answer_message(m));
    assert_eq!(entries.unwrap(), directory.entries);
    directory.assert_snapshots_closed(&mut harness);
}

#[test]
fn reader_seeks_in_both_directions_and_reads_few_pages() {
    let (mut harness, directory) = (Harness::new(), StripedDirectory::new());
    let mut reader = directory.open_reader(&mut harness);
    for index in [200, 3, 297] {
        reader.seek_to_hash(directory.entries[index].name.get_hash());
        let entry = harness.run_with_shards(reader.read_entry(), |m| directory.answer_message(m));
        assert_eq!(entry.unwrap().as_ref(), Some(&directory.entries[index]));
        harness.run_driver();
    }
    assert!(harness.client.get_counters().sent_request_count <= 1 + 3 * 6);
}

#[test]
fn reading_continues_at_the_same_entry_after_an_error() {
    let (mut harness, directory) = (Harness::new(), StripedDirectory::new());
    let mut reader = directory.open_reader(&mut harness);
    let (mut entries, mut error_count, mut page_count) = (Vec::new(), 0, 0);
    loop {
        let result = harness.run_with_shards(reader.read_entry(), |message| {
            page_count += 1;
            match message {
                Received::Query { tag, .. } if page_count % 5 == 0 => {
                    Some(ShardMessage::Answered { tag, result: Err(Errno::EIO) })
                }
                _ => directory.answer_message(message),
            }
        });
        match result {
            Ok(Some(entry)) => entries.push(entry),
            Ok(None) => break,
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 0);
    assert_eq!(entries, directory.entries);
}

#[test]
fn snapshots_of_a_dropped_open_are_closed() {
    let (mut harness, directory) = (Harness::new(), StripedDirectory::new());
    let client = harness.client.clone();
    let task = Task::start_task(client.read_directory_of(directory.handle));
    let message = harness.take_messages(0).remove(0);
    drop(task);
    harness.send_reply(0, &directory.answer_message(message).unwrap());
    directory.assert_snapshots_closed(&mut harness);
}
