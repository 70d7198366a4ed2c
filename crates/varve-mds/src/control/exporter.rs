//! The Prometheus endpoint.

use std::sync::{Arc, Weak};

use anyhow::Result;
use tokio::net::TcpStream;

use super::Control;
use crate::report::Report;

impl Control {
    pub(super) async fn serve_metrics(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let metrics_text = async {
            let report = self.collect_report(Report::add_shard_with_quotas).await?;
            let database = self.database.get().and_then(Weak::upgrade);
            Ok(self.metrics.encode_text(report, database.as_ref())?)
        };
        varve_net::answer_scrape(socket, metrics_text).await
    }
}
