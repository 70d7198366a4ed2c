//! Finds the faults of one inode from all shards' facts about it.

use varve_namespace::Stripe;
use varve_proto::{DirectoryHandle, FileHandle, InodeId, Node, ShardSet, Timestamp};
use varve_scan::{Fact, Fault, SharedAttributes, StoredEntry, StoredStripe, summarize_stripe};

/// `facts` are all the facts about one inode.
pub(crate) fn analyze_inode(facts: &[Fact], faults: &mut Vec<Fault>) {
    let (mut entries, mut file, mut stripes) = (Vec::new(), None, Vec::new());
    for fact in facts {
        match fact {
            Fact::Entry(entry) => entries.push(entry),
            Fact::File { file: handle, link_count } => file = Some((*handle, *link_count)),
            Fact::Stripe(stripe) => stripes.push(stripe),
        }
    }
    let directory = choose_reference_stripe(&stripes);
    entries.retain(|entry| {
        let is_valid = match entry.node {
            // The data of a file without links may already be reclaimed.
            Node::File(handle) => file.is_some_and(|file| file.0 == handle && file.1 > 0),
            Node::Directory(handle) => directory.is_some_and(|it| it.attributes.handle == handle),
        };
        if !is_valid {
            faults.push(Fault::DanglingEntry { entry: (*entry).clone() });
        }
        is_valid
    });
    entries.sort_by_key(|entry| (entry.directory.inode, &entry.name, entry.shard));
    let copies = entries
        .chunk_by(|left, right| (left.directory, &left.name) == (right.directory, &right.name));
    let (mut file_entries, mut directory_entries) = (Vec::new(), Vec::new());
    for copies in copies {
        let entry = copies[0];
        let holders: ShardSet = copies.iter().map(|copy| copy.shard).collect();
        for shard in (entry.directory.get_entry_shards(&entry.name) - holders).iter() {
            faults.push(Fault::RootCopiesDiffer { entry: StoredEntry { shard, ..entry.clone() } });
        }
        if entry.node.is_directory() { &mut directory_entries } else { &mut file_entries }
            .push(entry);
    }
    if let Some((file, link_count)) = file {
        analyze_file(file, link_count, &file_entries, faults);
    }
    if let Some(reference) = directory {
        analyze_directory(reference, &stripes, &directory_entries, faults);
    }
}

/// Compares the replicas of the root. If both are lost, their attributes are those of a new root.
pub(crate) fn analyze_root(
    root: DirectoryHandle,
    replicas: &[StoredStripe],
    faults: &mut Vec<Fault>,
) {
    let replicas: Vec<_> = replicas.iter().collect();
    let new_root = summarize_stripe(
        root.inode.get_owner_shard(),
        Stripe::create_root(root.shards.len(), Timestamp(0)),
    );
    let reference = choose_reference_stripe(&replicas).unwrap_or(&new_root);
    let expected = SharedAttributes { handle: root, ..reference.attributes.clone() };
    compare_stripes(&expected, &replicas, InodeId::ROOT, faults);
}

/// The owner shard's stripe decides, or else the first that survives.
fn choose_reference_stripe<'a>(stripes: &[&'a StoredStripe]) -> Option<&'a StoredStripe> {
    let get_order =
        |it: &&StoredStripe| (it.shard != it.attributes.handle.inode.get_owner_shard(), it.shard);
    stripes.iter().copied().min_by_key(get_order)
}

fn compare_stripes(
    expected: &SharedAttributes,
    stripes: &[&StoredStripe],
    parent: InodeId,
    faults: &mut Vec<Fault>,
) {
    let holders: ShardSet = stripes.iter().map(|stripe| stripe.shard).collect();
    for shard in (expected.handle.shards - holders).iter() {
        faults.push(Fault::MissingStripe { shard, attributes: expected.clone(), parent });
    }
    for stripe in stripes.iter().filter(|stripe| stripe.attributes != *expected) {
        faults.push(Fault::StripesDiffer { shard: stripe.shard, expected: expected.clone() });
    }
}

fn analyze_file(
    file: FileHandle,
    link_count: u32,
    entries: &[&StoredEntry],
    faults: &mut Vec<Fault>,
) {
    let entry_count = entries.len() as u32;
    match entries.first() {
        _ if entry_count == link_count => {}
        None => faults.push(Fault::OrphanFile { file, link_count }),
        Some(entry) => {
            faults.push(Fault::WrongLinkCount { entry: (*entry).clone(), link_count, entry_count });
        }
    }
}

fn analyze_directory(
    reference: &StoredStripe,
    stripes: &[&StoredStripe],
    entries: &[&StoredEntry],
    faults: &mut Vec<Fault>,
) {
    let directory = reference.attributes.handle;
    let has_owner_shard = reference.shard == directory.inode.get_owner_shard();
    let position = reference.position.filter(|_| has_owner_shard);
    let is_in_parent =
        |entry: &&StoredEntry| position.is_some_and(|it| it.parent == entry.directory.inode);
    let entry = entries.iter().copied().find(is_in_parent).or(entries.first().copied());
    let parent = entry.map_or(InodeId::ROOT, |entry| entry.directory.inode);
    compare_stripes(&reference.attributes, stripes, parent, faults);

    let Some(entry) = entry else {
        return faults.push(Fault::OrphanDirectory { directory, position });
    };
    if has_owner_shard && !is_in_parent(&entry) {
        faults.push(Fault::WrongParent { entry: entry.clone(), position });
    }
    for duplicate in entries.iter().filter(|other| **other != entry) {
        faults.push(Fault::DuplicateEntry { entry: (*duplicate).clone() });
    }
}
