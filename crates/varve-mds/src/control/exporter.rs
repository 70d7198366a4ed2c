//! Serves `GET /metrics` over HTTP, one request per connection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::Control;

const MAX_REQUEST_BYTES: u64 = 16 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

impl Control {
    pub(super) async fn serve_metrics(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        tokio::time::timeout(REQUEST_TIMEOUT, self.answer_scrape(socket)).await?
    }

    async fn answer_scrape(&self, mut socket: TcpStream) -> Result<()> {
        let mut lines = BufReader::new((&mut socket).take(MAX_REQUEST_BYTES)).lines();
        let Some(request_line) = lines.next_line().await? else { return Ok(()) };
        // Closing a socket with unread headers would reset the connection.
        while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
        let words: Vec<_> = request_line.split([' ', '?']).take(2).collect();
        let (status, content_type, body) = if words == ["GET", "/metrics"] {
            let report = self.get_report().await?;
            let body = self.metrics.encode_text(report, self.get_store().as_deref())?;
            ("200 OK", METRICS_CONTENT_TYPE, body)
        } else {
            ("404 Not Found", "text/plain", "Only GET /metrics exists.\n".to_owned())
        };
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n{body}",
            body.len()
        );
        Ok(socket.write_all(response.as_bytes()).await?)
    }
}
