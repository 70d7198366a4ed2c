//! The Prometheus endpoint.

use std::sync::{Arc, Weak};

use anyhow::Result;
use tokio::net::TcpStream;

use super::Control;

impl Control {
    pub(super) async fn serve_metrics(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let metrics_text = async {
            let report = self.get_report().await?;
            let database = self.database.get().and_then(Weak::upgrade);
            Ok(self.metrics.encode_text(report, database.as_ref())?)
        };
        varve_net::answer_scrape(socket, metrics_text).await
    }
}
