//! Prometheus metrics, read from the server's status at each scrape.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use varve_proto::DataServerStatus;

/// Returns the metrics in the OpenMetrics text format.
pub(crate) fn encode_metrics(server: u16, status: DataServerStatus) -> std::io::Result<String> {
    let labels = [("server".into(), server.to_string().into())];
    let mut registry = Registry::with_prefix_and_labels("varve_data", labels.into_iter());
    for (name, help, value) in [
        ("free_bytes", "Space that writes may still use", status.free_bytes),
        ("capacity_bytes", "Size of the server's file system", status.total_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("read_bytes", "Bytes that clients have read", status.read_bytes),
        ("written_bytes", "Bytes that clients have written", status.written_bytes),
        ("syncs", "Acknowledged syncs of objects", status.sync_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).map_err(std::io::Error::other)?;
    Ok(text)
}
