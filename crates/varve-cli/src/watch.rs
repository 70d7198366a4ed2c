//! Repeated display of a report.

use std::io::IsTerminal;
use std::time::Duration;

use crate::client::parse_seconds;
use crate::text::write_stdout;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub(crate) struct IntervalArgs {
    /// Time between refreshes
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    interval: Duration,
}

impl IntervalArgs {
    /// Prints `create_report` until the process is interrupted. On a terminal, each report replaces
    /// the previous one.
    pub(crate) async fn watch_report(
        &self,
        mut create_report: impl AsyncFnMut() -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        let prefix = if std::io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
        loop {
            let report = create_report().await?;
            write_stdout(format!("{prefix}{report}"))?;
            tokio::time::sleep(self.interval).await;
        }
    }
}
