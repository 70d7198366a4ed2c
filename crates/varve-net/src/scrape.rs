//! Serves `GET /metrics` over HTTP, one request per connection.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const MAX_REQUEST_BYTES: u64 = 16 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers the request on `socket`. `metrics_text` is awaited only if the request is a scrape.
pub async fn answer_scrape<E: From<io::Error>>(
    mut socket: TcpStream,
    metrics_text: impl Future<Output = Result<String, E>>,
) -> Result<(), E> {
    let exchange = async {
        let mut lines = BufReader::new((&mut socket).take(MAX_REQUEST_BYTES)).lines();
        let Some(request_line) = lines.next_line().await? else { return Ok(()) };
        // Closing a socket with unread headers would reset the connection.
        while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
        let words: Vec<_> = request_line.split([' ', '?']).take(2).collect();
        let (status, content_type, body) = if words == ["GET", "/metrics"] {
            ("200 OK", METRICS_CONTENT_TYPE, metrics_text.await?)
        } else {
            ("404 Not Found", "text/plain", "Only GET /metrics exists.\n".to_owned())
        };
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n{body}",
            body.len()
        );
        Ok(socket.write_all(response.as_bytes()).await?)
    };
    tokio::time::timeout(REQUEST_TIMEOUT, exchange).await.map_err(io::Error::from)?
}
