//! Serves `GET /metrics` over HTTP, one request per connection.

use std::cell::Cell;
use std::error::Error;
use std::io;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers the request on `socket`. `metrics_text` is awaited only if the request is a scrape.
pub async fn answer_scrape<E>(
    socket: TcpStream,
    metrics_text: impl Future<Output = Result<String, E>>,
) -> Result<(), E>
where
    E: From<io::Error> + Into<Box<dyn Error + Send + Sync>>,
{
    let metrics_text = Cell::new(Some(metrics_text));
    let answer_request = move |request: Request<_>| {
        let is_scrape = request.method() == Method::GET && request.uri().path() == "/metrics";
        let metrics_text = metrics_text.take().filter(|_| is_scrape);
        async move {
            let (status, content_type, body) = match metrics_text {
                Some(text) => {
                    (StatusCode::OK, METRICS_CONTENT_TYPE, text.await.map_err(io::Error::other)?)
                }
                None => (StatusCode::NOT_FOUND, "text/plain", "Only GET /metrics exists.\n".into()),
            };
            let mut response = Response::new(body);
            *response.status_mut() = status;
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
            io::Result::Ok(response)
        }
    };
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(socket), service_fn(answer_request));
    let result = tokio::time::timeout(REQUEST_TIMEOUT, connection).await;
    Ok(result.map_err(io::Error::from)?.map_err(io::Error::other)?)
}
