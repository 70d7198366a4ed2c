//! Turns a change into the steps of a transaction, on its coordinator.
//!
//! Local state is read. Remote state is guessed and stated as a precondition; a refusal adds to
//! the [`RemoteStateHints`] of the next plan.
//!
//! An errno that rests on two shards' state, such as `ENOTEMPTY` for a remote rename target, is proved
//! by a transaction that has preconditions only. So every errno was true at one instant.

use varve_proto::{
    Change, ChangeOutput, DirectoryHandle, Errno, InodeId, Name, Node, Permissions, ShardId,
    ShardSet, Timestamp, TransactionId,
};
use varve_txn::{LockMode, LockSet};

use crate::{
    Action, Namespace, PreconditionFailure, ReadError, Step, StoreKey, ValidationContext,
    get_entry_lock, get_inode_lock,
};

/// Chooses shards for new directories.
pub trait Placement {
    /// Returns the shards of the cluster.
    fn get_all_shards(&self) -> ShardSet;

    fn get_reachable_shards(&self) -> ShardSet;

    /// Returns the shards that take no new directory.
    fn get_closed_shards(&self) -> ShardSet;

    /// `stripe_count` is -1, or from 1 to the count of all shards.
    fn choose_shards(&mut self, stripe_count: i16) -> Result<ShardSet, PlanError>;
}

pub struct PlanContext<'a> {
    /// The ID that the transaction will have. New inodes take their number from it.
    pub id: TransactionId,
    pub time: Timestamp,
    /// The format version of the steps.
    pub active_version: u32,
    pub validation: ValidationContext<'a>,
    pub hints: &'a RemoteStateHints,
    pub placement: &'a mut dyn Placement,
}

/// An entry, and whether its directory lets the caller remove it only as its owner.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct EntryState {
    pub(crate) node: Option<Node>,
    pub(crate) is_owner_required: bool,
}

/// What earlier attempts at a change have learned. Each hint but the ranks is validated again.
#[derive(Debug, Clone, Default)]
pub struct RemoteStateHints {
    target: EntryState,
    /// An action that a shard refused with an errno.
    failure: Option<Box<(ShardId, Action, Errno)>>,
    /// An upper bound on the rank of the target's parent.
    pub target_parent_rank: Option<i64>,
    /// The same for the source's parent, to which an exchange moves the target.
    pub source_parent_rank: Option<i64>,
}

impl RemoteStateHints {
    /// Replaces the guess of a remote target entry.
    pub fn set_target(&mut self, node: Option<Node>) {
        self.target.node = node;
    }

    /// Records that `shard` found a false precondition in `steps[step_index]`. Returns the errno that ends the
    /// operation, or `None` if it must be planned again.
    pub fn record_precondition_failure(
        &mut self,
        steps: &[Step],
        step_index: usize,
        shard: ShardId,
        coordinator: ShardId,
        failure: PreconditionFailure,
    ) -> Option<Errno> {
        self.failure = None;
        match failure {
            PreconditionFailure::EntryDiffers { found, is_owner_required } => {
                self.target = EntryState { node: found, is_owner_required }
            }
            // It states nothing about the namespace.
            PreconditionFailure::Errno(Errno::EIO) => return Some(Errno::EIO),
            PreconditionFailure::Errno(errno) => {
                // An errno is final only if the entries that led to its key were locked when it
                // arose: on the coordinator, or by the refused step itself.
                let is_final = steps.iter().enumerate().all(|(index, step)| {
                    !matches!(step.action, Action::SetEntry { .. })
                        || index == step_index
                        || step.shards.contains(coordinator)
                });
                if is_final {
                    return Some(errno);
                }
                self.failure = Some(Box::new((shard, steps[step_index].action.clone(), errno)));
            }
            PreconditionFailure::RankTooLow { .. } | PreconditionFailure::FailureDiffers => {}
        }
        None
    }
}

/// Why planning ended without a result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PlanError {
    /// The change fails. `plan_change` turns this into a plan's result.
    Errno(Errno),
    Miss(StoreKey),
    /// The change needs this shard, which is unreachable.
    Unavailable(ShardId),
    /// Moving `moved`, whose owner shard is the coordinator, to `parent` needs a `RankRepair`.
    RankTooLow {
        moved: InodeId,
        parent: InodeId,
        rank: i64,
    },
}

impl From<Errno> for PlanError {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<ReadError> for PlanError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Errno(errno) => Self::Errno(errno),
            ReadError::Miss(key) => Self::Miss(key),
        }
    }
}

/// The result of planning. It is valid only if none of `locks` conflicts.
#[derive(Debug)]
pub struct Plan {
    /// With an errno, `steps` holds preconditions only, and is empty if all are local.
    pub result: Result<ChangeOutput, PlanError>,
    pub steps: Vec<Step>,
    /// The keys that the coordinator has read or will change.
    pub locks: LockSet,
    /// What the quotas must admit before the plan commits.
    pub growth: Option<crate::Growth>,
}

/// An entry's shards, directory, name and planned value.
type EntryCheck<'a> = (ShardSet, DirectoryHandle, &'a Name, Option<Node>);

pub(crate) struct Planner<'a> {
    pub(crate) namespace: &'a mut Namespace,
    pub(crate) context: PlanContext<'a>,
    pub(crate) growth: Option<crate::Growth>,
    steps: Vec<Step>,
    locks: LockSet,
    /// Set once the plan rests on a remote entry: the steps that hold the source and the target.
    entry_checks: Option<[EntryCheck<'a>; 2]>,
    /// The step that caused the errno, if one did.
    failed_step: Option<Step>,
}

/// Plans `change`, whose coordinator is this shard.
pub fn plan_change<'a>(
    namespace: &'a mut Namespace,
    context: PlanContext<'a>,
    change: &'a Change,
) -> Plan {
    let mut planner = Planner {
        namespace,
        context,
        growth: None,
        steps: Vec::new(),
        locks: LockSet::default(),
        entry_checks: None,
        failed_step: None,
    };
    let result = planner.plan_operation(change);
    if let Err(PlanError::Errno(_)) = result {
        planner.keep_preconditions();
    }
    Plan { result, steps: planner.steps, locks: planner.locks, growth: planner.growth }
}

impl<'a> Planner<'a> {
    #[inline]
    pub(crate) fn get_shard(&self) -> ShardId {
        self.context.id.coordinator
    }

    pub(crate) fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Notes that the result depends on a local inode or stripe.
    pub(crate) fn add_read(&mut self, inode: InodeId) {
        self.locks.insert(get_inode_lock(inode), LockMode::Read);
    }

    /// Reads a local entry, and returns it with the permissions of `parent`.
    #[inline]
    pub(crate) fn read_entry(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Result<(EntryState, Permissions), PlanError> {
        self.add_read(parent.inode);
        self.locks.insert(get_entry_lock(parent.inode, name), LockMode::Read);
        let caller = self.context.validation.caller;
        let (node, permissions) = self.namespace.find_entry(caller, parent, name)?;
        let is_owner_required = node.is_some() && permissions.restricts_removal(caller);
        Ok((EntryState { node, is_owner_required }, permissions))
    }

    /// Reads or guesses the target entry of a change whose local source entry names `source_node`.
    #[inline]
    pub(crate) fn read_target(
        &mut self,
        (source_parent, source_name): (&DirectoryHandle, &'a Name),
        source_node: Node,
        (target_parent, target_name): (&DirectoryHandle, &'a Name),
    ) -> Result<EntryState, PlanError> {
        let target_shards = target_parent.get_entry_shards(target_name);
        if target_shards.contains(self.get_shard()) {
            return Ok(self.read_entry(target_parent, target_name)?.0);
        }
        let target = self.context.hints.target;
        self.entry_checks = Some([
            (self.get_shard().into(), *source_parent, source_name, Some(source_node)),
            (target_shards, *target_parent, target_name, target.node),
        ]);
        Ok(target)
    }

    /// Fails with `EEXIST` if the local entry exists. Returns the permissions of `parent`.
    #[inline]
    pub(crate) fn require_absent(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Result<Permissions, PlanError> {
        let (entry, permissions) = self.read_entry(parent, name)?;
        if entry.node.is_some() { Err(Errno::EEXIST.into()) } else { Ok(permissions) }
    }

    /// Adds the steps that change an entry from `old` to `new`.
    #[inline]
    pub(crate) fn set_entry(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        old: EntryState,
        new: Option<Node>,
    ) -> Result<(), PlanError> {
        let EntryState { node: old, is_owner_required } = old;
        let action = Action::SetEntry {
            directory: *parent,
            name: name.clone(),
            old,
            new,
            is_owner_required,
        };
        self.add_step(parent.get_entry_shards(name), action)?;
        match old {
            Some(node) if is_owner_required && old != new => {
                self.add_step(node.get_owner_shards(), Action::RequireOwner { node })
            }
            _ => Ok(()),
        }
    }

    /// Adds the step for an inode that loses an entry.
    pub(crate) fn release_node(&mut self, node: Node) -> Result<(), PlanError> {
        match node {
            Node::File(file) => self.add_step(node.get_owner_shards(), Action::DropLink { file }),
            Node::Directory(directory) => {
                self.add_step(directory.shards, Action::RemoveDirectory { directory })
            }
        }
    }

    /// Adds a step, and fails if it is known to fail here or on another shard.
    #[inline]
    pub(crate) fn add_step(&mut self, shards: ShardSet, action: Action) -> Result<(), PlanError> {
        let step = Step { shards, action, expected_errno: None };
        let shard = self.get_shard();
        if shards.is_empty() {
            // Only a forged handle has no shard, and no shard would reject it.
            return Err(Errno::ESTALE.into());
        }
        if shards.contains(shard) {
            self.namespace.add_locks(&step.action, &mut self.locks);
            match self
                .namespace
                .validate_step(&step, self.context.validation)
                .map_err(PlanError::Miss)?
            {
                None => {}
                Some(PreconditionFailure::Errno(errno)) => {
                    return self.fail_step(shard, step.action, errno);
                }
                Some(failure) => return Err(convert_precondition_failure(failure, &step.action)),
            }
        }
        if let Some((shard, action, errno)) = self.context.hints.failure.as_deref()
            && *action == step.action
        {
            return self.fail_step(*shard, step.action, *errno);
        }
        if self.steps.is_empty() {
            // Most transactions have two or three steps, and `Vec` would allocate four.
            self.steps.reserve_exact(3);
        }
        self.steps.push(step);
        Ok(())
    }

    fn fail_step(&mut self, shard: ShardId, action: Action, errno: Errno) -> Result<(), PlanError> {
        self.failed_step = Some(Step { shards: shard.into(), action, expected_errno: Some(errno) });
        Err(errno.into())
    }

    /// Replaces the steps with the preconditions of the errno that planning ended with.
    fn keep_preconditions(&mut self) {
        self.steps.clear();
        self.growth = None;
        // A remote failure is known only to a plan that rests on a remote entry.
        let Some(entry_checks) = self.entry_checks.take() else { return };
        for (shards, directory, name, node) in entry_checks {
            let action = Action::create_entry_check(directory, name, node);
            self.steps.push(Step { shards, action, expected_errno: None });
        }
        self.steps.extend(self.failed_step.take());
        let shard = self.get_shard();
        for step in self.steps.iter().filter(|step| step.shards.contains(shard)) {
            self.namespace.add_locks(&step.action, &mut self.locks);
        }
    }
}

fn convert_precondition_failure(failure: PreconditionFailure, action: &Action) -> PlanError {
    match (failure, action) {
        (
            PreconditionFailure::RankTooLow { rank },
            Action::MoveDirectory { directory, parent, .. },
        ) => PlanError::RankTooLow { moved: directory.inode, parent: *parent, rank },
        _ => unreachable!("{action:?} was planned from local state, but has {failure:?}"),
    }
}
