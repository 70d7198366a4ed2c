//! Turns faults into repairs, and repeats check and repair until the namespace is consistent.
//!
//! Each repair is a one-shard transaction with a precondition, so an interrupted run leaves only damage
//! that the next round finds. The shards refuse the repairs of a scan that another run's repairs have
//! outdated (`varve-core/src/repair_fence.rs`), and the refused run scans again.
//!
//! | Kind | Meaning | Repair |
//! |---|---|---|
//! | `dangling_entry` | The entry's inode does not exist | Removes the entry |
//! | `orphan` | No entry names the file or directory | Adds it to `/lost+found` as `#INODE` |
//! | `wrong_link_count` | A file's link count differs from its entries | Sets the count |
//! | `missing_stripe` | A server lacks its stripe of a directory, or its copy of the root | Creates it empty, with the other stripes' attributes |
//! | `stripes_differ` | Owner, mode, ACLs, default stripe count or data policy differ; for the root, also extended attributes | Copies those of the owner shard |
//! | `root_copies_differ` | One copy of the root lacks an entry | Adds it. If the copies give one name to two inodes, server 0 wins |
//! | `cycle` | Directories contain each other | Moves one of them to `/lost+found` |
//! | `wrong_parent` | A directory's recorded parent does not hold its entry | Sets the parent |
//! | `duplicate_entry` | A directory has a second entry | Removes that entry |
//! | `wrong_rank` | The rank order that excludes cycles is broken | Lowers the ancestors' ranks, or corrects the bound |
//! | `wrong_stripe_counts` | A stripe miscounts its entries or subdirectories | Sets the counts |
//! | `misplaced_entry`, `stray_entry` | No lookup finds the entry: it is on the wrong stripe, or in none | Removes it; an inode without another name becomes an orphan |
//! | `damaged_snapshot` | A snapshot has one of the other faults, a file's old contents are missing or damaged, or a shard has lost its part. One more pass checks all snapshots, except for their ranks | None: copy what you need, and delete the snapshot |
//! | `wrong_queue_entry` | The queue of file data to truncate or reclaim does not match the inode | Updates the queue |
//! | `wrong_usage` | A shard's usage counters differ from the sums over its inodes | Corrects the counters |
//! | `lost_data` | In every copy, bytes that the file has written are missing, truncated, outdated or fail a checksum. Every path of the file is listed. With `--scrub`, all checksums are checked first | None. Remove or restore the file |
//! | `discarded_writes` | The file was written after the state to which its inode was recovered or restored, and gives `EIO` | None by default: see `--accept-discarded-writes` |
//! | `different_copies` | Two in-sync copies of a file without a writer differ | None. Check the file, and restore it |
//! | `orphan_object` | No inode uses the object: its metadata disk was replaced, its data disk is an old copy, or a suspended client wrote after the file was reclaimed | Deletes the object, unless its inode belongs to a shard that the cluster does not have, or exists and lacks an intact copy |
//! | `wrong_object_epoch` | After a recovery that lost data, the object has bytes beyond its file's size, or a later epoch. Or it lacks a truncation that its server confirmed | Discards such bytes. If a discarded truncation has removed some of its bytes, makes the file give `EIO` until it is truncated to 0, as `lost_data`. Then remove or restore the file. If it was overwritten, lists the file as `discarded_writes` |
//! | `unreadable_file`, `unreadable_directory` | The shard cannot read the inode, a stripe or some entries. The files that only those entries name count as orphans | `--repair` refuses to run without [`--discard-unreadable`](discard) |
//! | `unreadable_keys` | A range of the store that no scan can cross | None |
//! | `invalid_key` | A key or value in the store cannot be decoded, or belongs on another server | None. `--repair` refuses to run; replace that server's disk |
//!
//! `/lost+found` is created with mode 0700 and belongs to root, because orphans lose the protection of
//! their former ancestors. They keep their owner, mode and contents. A repair refuses a `/lost+found`
//! that another user owns or can write.

mod discard;

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use varve_client::{Client, Error};
use varve_namespace::{Action, DirectoryChanges, ParentLink, Repair, Stripe};
use varve_proto::{
    Credentials, DirectoryHandle, Errno, InodeId, LayoutRequest, Name, Node, Permissions, ShardId,
    ShardSet, Timestamp,
};
use varve_scan::{Fault, MaintenanceRequest, MaintenanceResponse, SharedAttributes, StoredEntry};

use crate::cluster::{Cluster, ShardConnection};
use crate::driver::{Finding, FsckReport, Progress};

const LOST_AND_FOUND: &str = "lost+found";
const LOST_AND_FOUND_PERMISSIONS: Permissions = Permissions { mode: 0o700, uid: 0, gid: 0 };
/// A repair can uncover a fault, as when the removal of an entry leaves an orphan. This many
/// rounds may pass without fewer faults than ever before.
const MAX_IDLE_ROUND_COUNT: usize = 5;
const BATCH_LENGTH: usize = 8192;

/// What repairs mean for users. All paths are sorted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RepairSummary {
    /// Entries that are removed.
    pub lost_names: BTreeSet<Vec<u8>>,
    /// Directories that lost entries whose names no shard holds.
    pub incomplete_directories: BTreeSet<Vec<u8>>,
    /// The new path of each orphan, with the path of its former parent if that is known.
    pub recovered: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl RepairSummary {
    /// Adds the consequences of repairing `findings`.
    pub fn add_findings(&mut self, findings: &[Finding], root: DirectoryHandle) {
        let mut lost_root_copies = ShardSet::EMPTY;
        for Finding { fault, path } in findings {
            let path = path.clone().unwrap_or_default();
            let get_new_path =
                |inode| format!("/{LOST_AND_FOUND}/{}", create_orphan_name(inode)).into_bytes();
            match fault {
                Fault::MissingStripe { shard, attributes, .. } if attributes.handle == root => {
                    lost_root_copies.insert(*shard);
                }
                Fault::MissingStripe { .. } => drop(self.incomplete_directories.insert(path)),
                Fault::DanglingEntry { .. }
                | Fault::UnreadableFile { .. }
                | Fault::StrayEntry { .. }
                | Fault::MisplacedEntry { .. }
                | Fault::DuplicateEntry { .. }
                | Fault::Cycle { .. } => drop(self.lost_names.insert(path)),
                Fault::OrphanFile { file, .. } => {
                    drop(self.recovered.insert(get_new_path(file.inode), None))
                }
                Fault::OrphanDirectory { directory, position } => {
                    let parent =
                        position.filter(|_| path.contains(&b'/')).map(|_| get_parent_path(&path));
                    self.recovered.insert(get_new_path(directory.inode), parent);
                }
                _ => {}
            }
        }
        if lost_root_copies == root.shards {
            self.incomplete_directories.insert(b"/".into());
        }
    }
}

fn get_parent_path(path: &[u8]) -> Vec<u8> {
    path[..path.iter().rposition(|byte| *byte == b'/').map_or(0, |it| it.max(1))].to_vec()
}

#[derive(Debug, Clone, Default)]
pub struct RepairReport {
    /// The result of the check after the last repair.
    pub final_report: FsckReport,
    pub applied_count: u64,
}

/// Repairs the faults of `report`, and those of further checks. `report_findings` gets each
/// round's findings before they are repaired, so that no lost name goes unreported.
pub async fn repair_cluster(
    cluster: &mut Cluster,
    client: &Client,
    mut report: FsckReport,
    max_fault_count: usize,
    report_progress: &mut dyn FnMut(Progress),
    report_findings: &mut dyn FnMut(&[Finding]) -> Result<()>,
) -> Result<RepairReport> {
    let mut repairer = Repairer {
        cluster,
        client: client.with_credentials(Credentials::default()),
        applied_count: 0,
    };
    let (mut lowest_fault_count, mut idle_round_count) = (u64::MAX, 0);
    while report.fault_count > 0 && idle_round_count < MAX_IDLE_ROUND_COUNT {
        // The other faults may be effects of the unreadable names, so those go first.
        let is_discarding = report.findings.iter().any(|it| it.fault.is_unreadable_name());
        let is_selected = |fault: &Fault| match is_discarding {
            true => fault.is_unreadable_name() || matches!(fault, Fault::InvalidKey { .. }),
            false => !matches!(fault, Fault::UnreadableKeys { .. }),
        };
        if !report.findings.iter().any(|it| is_selected(&it.fault)) {
            break;
        }
        report.findings.retain(|finding| is_selected(&finding.fault));
        let faults: Vec<_> = report.findings.iter().map(|finding| &finding.fault).collect();
        if let Some(fault @ Fault::InvalidKey { shard, .. }) =
            faults.iter().find(|it| matches!(it, Fault::InvalidKey { .. }))
        {
            let server = repairer.cluster.connections[shard.to_index()].server;
            bail!(
                "the store of shard {shard} on metadata server {server} is corrupt, so the repair \
                 cannot run: {fault}. Replacing its disk discards all its shards. Do that only while \
                 `varve status` shows other copies of them in sync, or after you have copied out the \
                 files that you need"
            );
        }
        if is_discarding {
            ensure!(
                repairer.cluster.discards_unreadable,
                "the repair cannot run while names are unreadable: {}. Start all metadata servers, \
                 and wait for their repairs. If no replica has the keys, add --discard-unreadable",
                faults[0]
            );
            repairer.confirm_loss(&faults).await?;
        }
        let mut result = repairer.fence_other_scans().await;
        if result.is_ok() {
            let (orphans, others): (Vec<_>, Vec<_>) =
                report.findings.iter().cloned().partition(|it| is_orphan(&it.fault));
            if !others.is_empty() {
                report_findings(&others)?;
            }
            result = match is_discarding {
                true => repairer.discard_names(&faults).await,
                false => repairer.repair_faults(&faults, || report_findings(&orphans)).await,
            };
        }
        match result {
            Ok(()) if report.fault_count < lowest_fault_count => idle_round_count = 0,
            Ok(()) => idle_round_count += 1,
            Err(error) if error.is::<OutdatedScan>() => {}
            Err(error) => repairer.cluster.reconnect_after_failover(error).await?,
        }
        lowest_fault_count = lowest_fault_count.min(report.fault_count);
        report = repairer.cluster.check_namespace(max_fault_count, report_progress).await?;
    }
    Ok(RepairReport { final_report: report, applied_count: repairer.applied_count })
}

type Plan = Vec<(ShardId, Action)>;

fn is_orphan(fault: &Fault) -> bool {
    matches!(fault, Fault::OrphanFile { .. } | Fault::OrphanDirectory { .. })
}

fn create_orphan_name(inode: InodeId) -> Name {
    Name::new(format!("#{inode}")).expect("the name is short and has no separator")
}

fn get_entry_key(entry: &StoredEntry) -> (InodeId, &Name, InodeId) {
    (entry.directory.inode, &entry.name, entry.node.get_inode())
}

fn plan_repair(shard: ShardId, repair: Repair) -> (ShardId, Action) {
    (shard, Action::Repair(Box::new(repair)))
}

fn plan_entry(entry: &StoredEntry, old: Option<Node>, new: Option<Node>) -> (ShardId, Action) {
    let (directory, name) = (entry.directory, entry.name.clone());
    (entry.shard, Action::SetEntry { directory, name, old, new, is_owner_required: false })
}

fn plan_parent(
    directory: DirectoryHandle,
    parent: InodeId,
    position: Option<ParentLink>,
) -> (ShardId, Action) {
    let move_count = position.map_or(0, |position| position.move_count);
    plan_repair(
        directory.inode.get_owner_shard(),
        Repair::SetParent { directory, parent, move_count },
    )
}

fn plan_attributes(shard: ShardId, attributes: &SharedAttributes) -> Plan {
    let directory = attributes.handle.inode;
    let changes = DirectoryChanges {
        permissions: attributes.permissions,
        are_permissions_changed: true,
        default_stripe_count: attributes.default_stripe_count,
        access_time: None,
        modify_time: None,
    };
    let xattrs =
        attributes.xattrs.clone().map(|xattrs| Action::SetDirectoryXattrs { directory, xattrs });
    let fields = attributes.fields.clone().unwrap_or_default();
    [
        Action::SetDirectoryAttributes { directory, changes },
        Action::SetDirectoryFields { directory, fields },
    ]
    .into_iter()
    .chain(xattrs)
    .map(|it| (shard, it))
    .collect()
}

/// Stripes come first, because the other repairs change their entries and counts.
fn plan_stripe_repairs(fault: &Fault) -> Plan {
    let (shard, repair) = match *fault {
        Fault::StrayEntry { shard, directory, ref name } => {
            (shard, Repair::RemoveEntryKey { directory, name: name.clone() })
        }
        Fault::WrongQueueEntry { inode } => {
            (inode.get_owner_shard(), Repair::UpdateQueueEntry { inode })
        }
        Fault::WrongStripeCounts { shard, directory, version, actual, .. } => {
            (shard, Repair::SetCounts { directory, version, counts: actual })
        }
        Fault::MissingStripe { shard, ref attributes, parent } => {
            let SharedAttributes { handle, permissions, default_stripe_count, .. } = *attributes;
            let has_position =
                shard == handle.inode.get_owner_shard() && handle.inode != InodeId::ROOT;
            let time = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64);
            let stripe = Stripe {
                default_stripe_count,
                position: has_position
                    .then(|| ParentLink::with_highest_bound(parent, handle.initial_rank, 0)),
                reserved: attributes.fields.clone(),
                xattrs: attributes.xattrs.clone().unwrap_or_default(),
                ..Stripe::new(handle, permissions, Timestamp(time))
            };
            (shard, Repair::CreateStripe(stripe))
        }
        _ => return Vec::new(),
    };
    vec![plan_repair(shard, repair)]
}

fn plan_removals(fault: &Fault) -> Plan {
    let (entry, shards) = match fault {
        Fault::DanglingEntry { entry } | Fault::MisplacedEntry { entry } => {
            (entry, entry.shard.into())
        }
        Fault::DuplicateEntry { entry } | Fault::Cycle { entry, .. } => {
            (entry, entry.directory.get_entry_shards(&entry.name))
        }
        _ => return Vec::new(),
    };
    let (_, action) = plan_entry(entry, Some(entry.node), None);
    shards.iter().map(|shard| (shard, action.clone())).collect()
}

/// `root_conflicts` holds the entries that the root's owner shard lacks.
fn plan_corrections(fault: &Fault, root_conflicts: &BTreeMap<&Name, Node>) -> Plan {
    match *fault {
        Fault::WrongUsage { shard, ref correction } => {
            vec![(shard, Action::CorrectUsage(correction.clone().into()))]
        }
        Fault::StripesDiffer { shard, ref expected } => plan_attributes(shard, expected),
        // If the copies give one name to two inodes, the owner shard's entry wins.
        Fault::RootCopiesDiffer { ref entry } if entry.shard != InodeId::ROOT.get_owner_shard() => {
            vec![plan_entry(entry, root_conflicts.get(&entry.name).copied(), Some(entry.node))]
        }
        Fault::RootCopiesDiffer { ref entry } => vec![plan_entry(entry, None, Some(entry.node))],
        Fault::WrongLinkCount {
            entry: StoredEntry { node: Node::File(file), .. },
            link_count,
            entry_count,
        } => {
            vec![plan_repair(
                file.inode.get_owner_shard(),
                Repair::SetLinkCount { file, old: link_count, new: entry_count },
            )]
        }
        Fault::WrongParent {
            entry: StoredEntry { node: Node::Directory(child), directory, .. },
            position,
        } => {
            vec![plan_parent(child, directory.inode, position)]
        }
        Fault::InvalidRank { directory, position } => {
            vec![plan_parent(directory, position.parent, Some(position))]
        }
        _ => Vec::new(),
    }
}

struct Repairer<'a> {
    cluster: &'a mut Cluster,
    client: Client,
    applied_count: u64,
}

#[derive(Debug)]
struct OutdatedScan;

impl std::fmt::Display for OutdatedScan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("another repair has changed the namespace since the scan")
    }
}

/// Returns for each action whether it was applied.
async fn send_repairs(connection: &mut ShardConnection, actions: Vec<Action>) -> Result<Vec<bool>> {
    match connection.send_maintenance(&MaintenanceRequest::Repair(actions)).await? {
        MaintenanceResponse::Repaired(flags) => Ok(flags),
        MaintenanceResponse::SnapshotAbandoned => bail!(OutdatedScan),
        response => bail!("unexpected response {response:?}"),
    }
}

/// Cancels no request, so that the connections stay usable after an [`OutdatedScan`]. Any other error
/// takes precedence over that one.
async fn finish_requests<T>(
    requests: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    let mut results = join_all(requests).await;
    results.sort_by_key(|result| result.as_ref().is_err_and(|error| error.is::<OutdatedScan>()));
    results.into_iter().collect()
}

impl Repairer<'_> {
    /// Confirms that no other run has repaired any shard since the scan, and makes all shards refuse
    /// the other runs' present scans. The first shard decides between simultaneous calls.
    async fn fence_other_scans(&mut self) -> Result<()> {
        let (first, others) = self.cluster.connections.split_at_mut(1);
        for connections in [first, others] {
            finish_requests(connections.iter_mut().map(|it| send_repairs(it, Vec::new()))).await?;
        }
        Ok(())
    }

    /// Applies the actions in parallel, and returns for each whether it was applied.
    async fn apply_plan(&mut self, plan: Plan) -> Result<Vec<bool>> {
        let plan = &plan;
        let calls = self.cluster.connections.iter_mut().map(async |connection| {
            let indexes: Vec<_> =
                (0..plan.len()).filter(|it| plan[*it].0 == connection.shard).collect();
            let mut results = Vec::new();
            for batch in indexes.chunks(BATCH_LENGTH) {
                let actions = batch.iter().map(|it| plan[*it].1.clone()).collect();
                results.extend(batch.iter().copied().zip(send_repairs(connection, actions).await?));
            }
            Ok(results)
        });
        let mut flags = vec![false; plan.len()];
        for (index, is_applied) in finish_requests(calls).await?.into_iter().flatten() {
            flags[index] = is_applied;
            self.applied_count += u64::from(is_applied);
        }
        Ok(flags)
    }

    /// Calls `report_orphans` once `/lost+found` exists, which may need the other repairs.
    async fn repair_faults(
        &mut self,
        faults: &[&Fault],
        report_orphans: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        // An entry that is removed from one copy of the root must not be added to the other.
        let removed_entries = BTreeSet::from_iter(faults.iter().filter_map(|fault| match fault {
            Fault::DuplicateEntry { entry } | Fault::Cycle { entry, .. } => {
                Some(get_entry_key(entry))
            }
            _ => None,
        }));
        let faults = &Vec::from_iter(faults.iter().copied().filter(|fault| {
            !matches!(fault, Fault::RootCopiesDiffer { entry } if removed_entries.contains(&get_entry_key(entry)))
        }));
        let root_conflicts = (faults.iter())
            .filter_map(|fault| match fault {
                Fault::RootCopiesDiffer { entry }
                    if entry.shard == InodeId::ROOT.get_owner_shard() =>
                {
                    Some((&entry.name, entry.node))
                }
                _ => None,
            })
            .collect();
        self.apply_plan(faults.iter().flat_map(|it| plan_stripe_repairs(it)).collect()).await?;
        self.apply_plan(faults.iter().flat_map(|it| plan_removals(it)).collect()).await?;
        self.apply_plan(
            faults.iter().flat_map(|it| plan_corrections(it, &root_conflicts)).collect(),
        )
        .await?;
        if faults.iter().any(|fault| is_orphan(fault)) {
            let parent = self.open_lost_and_found().await?;
            report_orphans()?;
            self.adopt_orphans(faults, parent).await?;
        }
        for fault in faults {
            if let Fault::RankOrder { directory, position, ancestors } = fault {
                self.repair_rank_order(*directory, *position, ancestors).await?;
            }
        }
        Ok(())
    }

    async fn repair_rank_order(
        &mut self,
        directory: DirectoryHandle,
        position: ParentLink,
        ancestors: &[(InodeId, ParentLink)],
    ) -> Result<()> {
        // A child of the root has this bound, and no rank is below it.
        if position.parent_rank_bound < i64::MIN / 2 {
            return self
                .apply_plan(vec![plan_parent(directory, position.parent, Some(position))])
                .await
                .map(drop);
        }
        let targets =
            ancestors.iter().zip((0..).map(|distance| position.parent_rank_bound - distance));
        let too_high: Vec<_> =
            targets.take_while(|((_, position), target)| position.rank > *target).collect();
        // From the top, so that each step can rely on its parent's rank.
        for (&(ancestor, position), target_rank) in too_high.into_iter().rev() {
            if !self.lower_rank(ancestor, position.parent, target_rank).await? {
                break;
            }
        }
        Ok(())
    }

    /// The rank of `parent` must be below `target_rank`.
    async fn lower_rank(
        &mut self,
        directory: InodeId,
        parent: InodeId,
        target_rank: i64,
    ) -> Result<bool> {
        let parent_rank = target_rank.saturating_sub(1);
        let action = Action::LowerRank { directory, parent, parent_rank, target_rank };
        Ok(self.apply_plan(vec![(directory.get_owner_shard(), action)]).await? == [true])
    }

    async fn adopt_orphans(&mut self, faults: &[&Fault], parent: DirectoryHandle) -> Result<()> {
        let (mut nodes, mut plan, mut lowest_rank) = (Vec::new(), Vec::new(), i64::MAX);
        for fault in faults {
            match **fault {
                Fault::OrphanFile { file, link_count } => {
                    nodes.push(Node::File(file));
                    plan.push(plan_repair(
                        file.inode.get_owner_shard(),
                        Repair::SetLinkCount { file, old: link_count, new: 1 },
                    ));
                }
                Fault::OrphanDirectory { directory, position } => {
                    nodes.push(Node::Directory(directory));
                    plan.push(plan_parent(directory, parent.inode, position));
                    lowest_rank =
                        lowest_rank.min(position.map_or(directory.initial_rank, |it| it.rank));
                }
                _ => {}
            }
        }
        self.lower_rank(parent.inode, InodeId::ROOT, lowest_rank.saturating_sub(1)).await?;
        let flags = self.apply_plan(plan).await?;
        let plan_insertion = |node: Node| {
            let name = create_orphan_name(node.get_inode());
            let entry =
                StoredEntry { shard: parent.get_entry_shard(&name), directory: parent, name, node };
            plan_entry(&entry, None, Some(node))
        };
        let prepared_nodes =
            nodes.into_iter().zip(flags).filter_map(|(node, flag)| flag.then_some(node));
        self.apply_plan(prepared_nodes.map(plan_insertion).collect()).await.map(drop)
    }

    /// Orphans lose the protection of their former ancestors, so only root may own the directory.
    async fn open_lost_and_found(&mut self) -> Result<DirectoryHandle> {
        let (client, root, name) = (&self.client, self.cluster.root, Name::new(LOST_AND_FOUND)?);
        let handle = match client
            .mkdir_at(root, name.clone(), 0o700, LayoutRequest::StripeCount(-1))
            .await
        {
            Ok(created) => created.handle,
            Err(error) if error == Errno::EEXIST => {
                let node = client.lookup_at(root, name).await?;
                let Permissions { mode, uid, .. } = client.get_permissions_of(node).await?;
                return match node {
                    Node::Directory(handle) if uid == 0 && mode & 0o022 == 0 => Ok(handle),
                    _ => bail!(
                        "/{LOST_AND_FOUND} is not a directory that only root can write: rename it, and run the repair again"
                    ),
                };
            }
            Err(error) => {
                let advice = match error {
                    Error::Errno(Errno::EDQUOT) => " until root's quota is raised",
                    Error::Errno(Errno::EPERM) => " while / is immutable",
                    _ => "",
                };
                return Err(error)
                    .with_context(|| format!("cannot create /{LOST_AND_FOUND}{advice}"));
            }
        };
        // With root squash, the client has created it as nobody.
        let permissions = LOST_AND_FOUND_PERMISSIONS;
        let attributes = SharedAttributes {
            fields: None,
            handle,
            permissions,
            default_stripe_count: 1,
            xattrs: None,
        };
        self.apply_plan(
            handle.shards.iter().flat_map(|it| plan_attributes(it, &attributes)).collect(),
        )
        .await?;
        Ok(handle)
    }
}
