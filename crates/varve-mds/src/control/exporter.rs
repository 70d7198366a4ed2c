//! The Prometheus endpoint.

use std::sync::Arc;

use anyhow::Result;
use tokio::net::TcpStream;

use super::Control;

impl Control {
    pub(super) async fn serve_metrics(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let metrics_text = async {
            let report = self.get_report().await?;
            Ok(self.metrics.encode_text(report, self.get_store().as_deref())?)
        };
        varve_net::answer_scrape(socket, metrics_text).await
    }
}
