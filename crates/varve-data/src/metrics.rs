//! Prometheus metrics, read from the server's status at each scrape.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use varve_proto::{DataServerId, DataServerStatus};

/// Returns the metrics in the OpenMetrics text format.
pub(crate) fn encode_metrics(
    server: DataServerId,
    status: DataServerStatus,
) -> std::io::Result<String> {
    let labels = [("server".into(), server.to_string().into())];
    let mut registry = Registry::with_prefix_and_labels("varve_data", labels.into_iter());
    for (name, help, value) in [
        ("free_bytes", "Space that writes may still use", status.free_bytes),
        ("capacity_bytes", "Size of the server's file system", status.total_bytes),
        ("free_inodes", "Objects that may still be created", status.free_inode_count),
        ("capacity_inodes", "Inodes of the file system, or 0", status.total_inode_count),
        ("full", "1 if the server refuses new files", status.is_full().into()),
        ("nearly_full", "1 if new files avoid the server", status.is_nearly_full().into()),
        ("stalled", "1 if the disk has stopped completing writes", status.is_stalled.into()),
        ("damaged_objects", "Objects that lack committed bytes", status.damaged_object_count),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("read_bytes", "Bytes that clients have read", status.read_bytes),
        ("written_bytes", "Bytes that clients have written", status.written_bytes),
        ("syncs", "Acknowledged writes, each of which is durable", status.sync_count),
        ("disk_errors", "Disk operations that failed", status.disk_error_count),
        ("scrubbed_bytes", "Bytes that the scrub has checked", status.scrubbed_bytes),
        ("scrub_passes", "Complete passes of the scrub", status.scrub_pass_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).map_err(std::io::Error::other)?;
    Ok(text)
}
