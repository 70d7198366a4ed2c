//! Runs the steps of a changing command, with or without a request file.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::ensure;
use serde::Serialize;
use varve_client::{Client, Error};
use varve_proto::{Change, ChangeOutput, Errno, LinkSource, Node, Permissions};

use super::request_file::{RequestFile, Step};
use crate::client::{ClientArgs, Failures, find_client_error};
use crate::operand::{Access, OperandResolver};

#[derive(clap::Args)]
pub(super) struct ChangeArgs {
    /// Save the request here before sending it. Running the command again submits that same
    /// request, which is applied at most once
    #[arg(long, value_name = "FILE")]
    request_file: Option<PathBuf>,
    #[command(flatten)]
    pub client: ClientArgs,
}

pub(super) struct ChangeRunner {
    request_file: Option<RequestFile>,
    resolver: OperandResolver,
    pub failures: Arc<Failures>,
}

impl ChangeArgs {
    /// `name` and `arguments` identify the command in its request file.
    pub(super) fn create_runner(
        &self,
        name: &str,
        arguments: &impl Serialize,
    ) -> anyhow::Result<ChangeRunner> {
        let open_file = |path| RequestFile::open(path, serde_json::json!({ name: arguments }));
        let request_file = self.request_file.as_deref().map(open_file).transpose()?;
        let resolver = OperandResolver::new(&self.client.config, Access::Change)?;
        Ok(ChangeRunner { request_file, resolver, failures: Arc::default() })
    }

    /// Calls `run_operand` for each of `operands`, and continues after failures.
    pub(super) fn run_operands<T>(
        &self,
        name: &str,
        arguments: &impl Serialize,
        operands: &[T],
        run_operand: impl AsyncFn(&mut StepRunner<'_>, &T) -> anyhow::Result<()>,
    ) -> anyhow::Result<ExitCode> {
        let mut runner = self.create_runner(name, arguments)?;
        let umask = super::mode::read_umask();
        self.client.run_with_client(async |client| {
            let client = &client.clone().with_umask(umask);
            for (index, operand) in operands.iter().enumerate() {
                let result = run_operand(&mut runner.start_operand(client, index), operand).await;
                runner.failures.check_result(result);
            }
            Ok(runner.failures.get_exit_code())
        })
    }
}

impl ChangeRunner {
    pub(super) fn start_operand<'a>(
        &'a mut self,
        client: &'a Client,
        operand_index: usize,
    ) -> StepRunner<'a> {
        let request_file = self.request_file.as_mut();
        StepRunner {
            client,
            resolver: &self.resolver,
            request_file,
            operand_index,
            step_count: 0,
            umask: None,
            created_node: None,
        }
    }
}

/// Performs the changes of one operand.
pub(super) struct StepRunner<'a> {
    pub client: &'a Client,
    pub resolver: &'a OperandResolver,
    request_file: Option<&'a mut RequestFile>,
    operand_index: usize,
    step_count: usize,
    /// Replaces the process's umask in the next changes.
    pub umask: Option<u16>,
    /// What an earlier step has created.
    pub created_node: Option<(Node, Permissions)>,
}

impl StepRunner<'_> {
    pub(super) fn has_request_file(&self) -> bool {
        self.request_file.is_some()
    }

    /// Returns whether the request file has the next step, and so all that prepare it.
    pub(super) fn is_next_step_saved(&self) -> bool {
        self.request_file
            .as_ref()
            .is_some_and(|file| file.get_step(&self.create_next_key()).is_some())
    }

    /// Returns the change that the request file has for the next step.
    pub(super) fn find_saved_change(&self) -> Option<Change> {
        match self.request_file.as_ref()?.get_step(&self.create_next_key())? {
            Step::Request(request) => Some(request.change),
            Step::Finished(_) => None,
        }
    }

    fn create_next_key(&self) -> String {
        format!("{}.{}", self.operand_index, self.step_count)
    }

    /// Like [`Self::apply_change`], for the change number `index` that prepares the next step.
    pub(super) async fn apply_preparatory_change(
        &mut self,
        index: usize,
        plan: impl AsyncFn() -> anyhow::Result<Option<Change>>,
    ) -> anyhow::Result<()> {
        self.apply_keyed_change(format!("{}.{index}", self.create_next_key()), plan).await.map(drop)
    }

    async fn apply_keyed_change(
        &mut self,
        key: String,
        plan: impl AsyncFn() -> anyhow::Result<Option<Change>>,
    ) -> anyhow::Result<ChangeOutput> {
        let umask = self.umask.unwrap_or(self.client.get_credentials().umask);
        let client = &self.client.clone().with_umask(umask);
        match &mut self.request_file {
            Some(request_file) => apply_saved_change(client, request_file, key, plan).await,
            None => apply_unsaved_change(client, plan).await,
        }
    }

    /// Applies the change that `plan` returns, if any. A saved step replaces `plan`, whose
    /// lookups could give another change now; so `plan` may make only idempotent changes itself.
    pub(super) async fn apply_change(
        &mut self,
        plan: impl AsyncFn() -> anyhow::Result<Option<Change>>,
    ) -> anyhow::Result<()> {
        let key = self.create_next_key();
        self.step_count += 1;
        let output = self.apply_keyed_change(key, plan).await?;
        if let ChangeOutput::Created { node, permissions, .. } = output {
            self.created_node = Some((node, permissions));
        }
        Ok(())
    }
}

async fn apply_saved_change(
    client: &Client,
    request_file: &mut RequestFile,
    mut key: String,
    plan: impl AsyncFn() -> anyhow::Result<Option<Change>>,
) -> anyhow::Result<ChangeOutput> {
    let mut failed_change = None;
    loop {
        let step = match request_file.get_step(&key) {
            Some(step) => step,
            None => {
                let step =
                    create_step(client, plan_other_change(&plan, &failed_change).await).await?;
                request_file.save_step(key.clone(), step.clone())?;
                step
            }
        };
        let request = match step {
            Step::Request(request) => request,
            Step::Finished(result) => {
                return Ok(result.map(|()| ChangeOutput::Done).map_err(Error::from)?);
            }
        };
        match client.submit_request(&request).await {
            // That result is final, so another request cannot apply the step twice.
            Err(Error::Errno(Errno::ENOENT)) if has_inode_operand(&request.change) => {
                failed_change = Some(request.change);
                key.push('+');
            }
            result => return Ok(result?.output),
        }
    }
}

/// A rename may replace that inode after its lookup, while the path exists.
fn has_inode_operand(change: &Change) -> bool {
    change.list_entries().next().is_none()
        || matches!(change, Change::Link { source: LinkSource::File(_), .. })
}

/// Gives `ENOENT` if `plan` repeats `failed_change`, which has had that result.
async fn plan_other_change(
    plan: &impl AsyncFn() -> anyhow::Result<Option<Change>>,
    failed_change: &Option<Change>,
) -> anyhow::Result<Option<Change>> {
    let change = plan().await?;
    ensure!(change.is_none() || change != *failed_change, Error::from(Errno::ENOENT));
    Ok(change)
}

async fn create_step(
    client: &Client,
    plan_result: anyhow::Result<Option<Change>>,
) -> anyhow::Result<Step> {
    match plan_result {
        Ok(Some(change)) => Ok(Step::Request(client.prepare_request(change).await?.into())),
        Ok(None) => Ok(Step::Finished(Ok(()))),
        Err(error) => match find_client_error(&error) {
            Some(&Error::Errno(errno)) => Ok(Step::Finished(Err(errno))),
            _ => Err(error),
        },
    }
}

async fn apply_unsaved_change(
    client: &Client,
    plan: impl AsyncFn() -> anyhow::Result<Option<Change>>,
) -> anyhow::Result<ChangeOutput> {
    let mut failed_change = None;
    while let Some(change) = plan_other_change(&plan, &failed_change).await? {
        match client.change(change.clone()).await {
            // A rename may have replaced an inode after its lookup, while the path existed.
            // A tree that has taken the name of a removed one is not removed too.
            Err(Error::Errno(Errno::ENOENT))
                if !matches!(change, Change::Remove { preconditions: Some(_), .. }) =>
            {
                failed_change = Some(change)
            }
            result => return Ok(result?.output),
        }
    }
    Ok(ChangeOutput::Done)
}
