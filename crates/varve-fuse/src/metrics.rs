//! Prometheus metrics of the kernel's requests, by job. A mount without `--metrics-address` records none.

use std::collections::BTreeMap;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use varve_client::Error;

use crate::errno::RequestKind;
use crate::job_id::get_job_id;
use crate::reply::Reply;

/// Any user can set `SLURM_JOB_ID`, so further jobs share `JobKey::Other`.
const MAX_JOB_COUNT: usize = 64;
/// A job without requests is exported for this long, which spans several scrapes.
const JOB_RETENTION: Duration = Duration::from_secs(300);
const MAX_JOB_NAME_BYTES: usize = 128;
/// The upper bounds of the latency buckets, except the last.
const BUCKET_MICROSECONDS: [u64; 9] =
    [16, 64, 256, 1_000, 4_000, 16_000, 100_000, 1_000_000, 10_000_000];
/// In the order of `RequestKind`.
const KIND_NAMES: [&str; 5] =
    ["metadata_read", "metadata_change", "data_read", "data_change", "lock"];
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const BIND_RETRY_DELAY: Duration = Duration::from_secs(2);

static JOB_TABLE: OnceLock<Mutex<JobTable>> = OnceLock::new();
static RUNNING_REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum JobKey {
    /// The caller has no job ID, or it has not been read yet.
    None,
    Job(u32),
    Other,
}

#[derive(Debug, Clone, Default)]
struct KindMetrics {
    bucket_counts: [u64; BUCKET_MICROSECONDS.len() + 1],
    total_duration: Duration,
    byte_count: u64,
}

#[derive(Debug, Clone)]
struct JobMetrics {
    kinds: [KindMetrics; KIND_NAMES.len()],
    failure_count: u64,
    name: Option<String>,
    use_time: Instant,
}

#[derive(Debug, Clone, Default)]
struct JobTable(BTreeMap<JobKey, JobMetrics>);

impl JobTable {
    fn get_job(&mut self, job_id: u32, now: Instant) -> &mut JobMetrics {
        let mut key = if job_id == 0 { JobKey::None } else { JobKey::Job(job_id) };
        if self.0.len() >= MAX_JOB_COUNT && job_id != 0 && !self.0.contains_key(&key) {
            let job_count = self.0.keys().filter(|it| matches!(it, JobKey::Job(_))).count();
            key = if job_count < MAX_JOB_COUNT { key } else { JobKey::Other };
        }
        let job = self.0.entry(key).or_insert_with(|| JobMetrics {
            kinds: Default::default(),
            failure_count: 0,
            name: None,
            use_time: now,
        });
        job.use_time = now;
        job
    }

    fn remove_idle_jobs(&mut self, now: Instant) {
        self.0.retain(|key, job| *key == JobKey::None || now < job.use_time + JOB_RETENTION);
    }
}

impl Collector for JobTable {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let label_job = |(key, job)| match key {
            &JobKey::None => ("none".into(), job),
            JobKey::Job(job_id) => (job_id.to_string(), job),
            JobKey::Other => ("other".into(), job),
        };
        let jobs: Vec<(String, &JobMetrics)> = self.0.iter().map(label_job).collect();

        let help = "Time from the arrival of a request of the kernel until its reply";
        let mut metric =
            encoder.encode_descriptor("request_seconds", help, None, MetricType::Histogram)?;
        for (job_id, job) in &jobs {
            for (kind_name, kind) in KIND_NAMES.iter().zip(&job.kinds) {
                let bounds = BUCKET_MICROSECONDS.iter().map(|bound| *bound as f64 / 1e6);
                let buckets = Vec::from_iter(bounds.chain([f64::INFINITY]).zip(kind.bucket_counts));
                let (sum, count) =
                    (kind.total_duration.as_secs_f64(), kind.bucket_counts.iter().sum());
                let labels = [("job_id", job_id.as_str()), ("kind", kind_name)];
                let mut family = metric.encode_family(&labels)?;
                family.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
            }
        }

        type ReadCounter = fn(&JobMetrics) -> u64;
        let counters: [(_, _, ReadCounter); 3] = [
            ("read_bytes", "Bytes that the kernel has read from the mount", |job| {
                job.kinds[RequestKind::DataRead as usize].byte_count
            }),
            ("written_bytes", "Bytes that the kernel has written to the mount", |job| {
                job.kinds[RequestKind::DataChange as usize].byte_count
            }),
            ("failed_requests", "Requests that failed for lack of a server", |job| {
                job.failure_count
            }),
        ];
        for (name, help, read_counter) in counters {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (job_id, job) in &jobs {
                let labels = [("job_id", job_id.as_str())];
                let mut family = metric.encode_family(&labels)?;
                family.encode_counter::<NoLabelSet, _, u64>(&read_counter(job), None)?;
            }
        }

        let help = "1 for the name of each job";
        let mut metric = encoder.encode_descriptor("job_name", help, None, MetricType::Gauge)?;
        for (job_id, job) in &jobs {
            if let Some(name) = &job.name {
                let labels = [("job_id", job_id.as_str()), ("job_name", name.as_str())];
                metric.encode_family(&labels)?.encode_gauge(&1i64)?;
            }
        }

        let help = "Requests of the kernel that have no reply yet";
        let mut metric =
            encoder.encode_descriptor("running_requests", help, None, MetricType::Gauge)?;
        metric.encode_gauge(&RUNNING_REQUEST_COUNT.load(Relaxed))
    }
}

/// Measures one request.
pub(crate) struct RequestTimer {
    /// The start time and the job ID, if the mount has metrics.
    start: Option<(Instant, u32)>,
}

impl RequestTimer {
    pub(crate) fn start(thread_id: u32) -> Self {
        let start = JOB_TABLE.get().map(|_| {
            RUNNING_REQUEST_COUNT.fetch_add(1, Relaxed);
            (Instant::now(), get_job_id(thread_id))
        });
        Self { start }
    }

    /// Records the request, and then sends its `result`. So a scrape includes each call that has returned.
    pub(crate) fn send_result<R: Reply>(
        self,
        reply: R,
        kind: RequestKind,
        result: Result<R::Value, Error>,
    ) {
        if let (Some((start_time, job_id)), Some(table)) = (self.start, JOB_TABLE.get()) {
            let now = Instant::now();
            let duration = now - start_time;
            let bucket_index =
                BUCKET_MICROSECONDS.partition_point(|it| Duration::from_micros(*it) < duration);
            let mut table = table.lock();
            let job = table.get_job(job_id, now);
            job.failure_count += u64::from(result.as_ref().is_err_and(Error::is_retryable));
            let metrics = &mut job.kinds[kind as usize];
            metrics.bucket_counts[bucket_index] += 1;
            metrics.total_duration += duration;
            metrics.byte_count += result.as_ref().map_or(0, R::count_bytes);
            RUNNING_REQUEST_COUNT.fetch_sub(1, Relaxed);
        }
        reply.send_result(kind, result);
    }
}

/// Notes the `SLURM_JOB_NAME` of `job_id`.
pub(crate) fn record_job_name(job_id: u32, name: &[u8]) {
    let Some(mut table) = JOB_TABLE.get().map(Mutex::lock) else { return };
    table.get_job(job_id, Instant::now());
    if let Some(job) = table.0.get_mut(&JobKey::Job(job_id)) {
        let name = &name[..name.len().min(MAX_JOB_NAME_BYTES)];
        job.name.get_or_insert_with(|| String::from_utf8_lossy(name).into());
    }
}

fn encode_metrics(table: JobTable) -> io::Result<String> {
    let mut registry = Registry::with_prefix("varve_mount");
    registry.register_collector(Box::new(table));
    let mut text = String::new();
    encode(&mut text, &registry).map_err(io::Error::other)?;
    Ok(text)
}

/// Starts to record requests, and answers scrapes on `address` with the current runtime.
pub(crate) fn start_metrics(address: &str) -> io::Result<()> {
    let listener = varve_net::bind_listener(address)?;
    let table = JOB_TABLE.get_or_init(Mutex::default);
    table.lock().get_job(0, Instant::now());
    let read_metrics = || async {
        let mut table = table.lock();
        table.remove_idle_jobs(Instant::now());
        let table_copy = table.clone();
        drop(table);
        encode_metrics(table_copy)
    };
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    _ = tokio::spawn(varve_net::answer_scrape(socket, read_metrics()))
                }
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    });
    Ok(())
}

/// Repeats [`start_metrics`] until it succeeds.
pub(crate) async fn retry_metrics(address: String) {
    loop {
        tokio::time::sleep(BIND_RETRY_DELAY).await;
        let address = address.clone();
        // The resolution of a host name blocks.
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || start_metrics(&address)).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_beyond_the_limit_share_one_entry_until_others_are_idle() {
        let (mut table, start_time) = (JobTable::default(), Instant::now());
        (0..1000).for_each(|job_id| table.get_job(job_id, start_time).failure_count += 1);
        assert_eq!(table.0.len(), MAX_JOB_COUNT + 2);
        assert_eq!(table.0[&JobKey::Other].failure_count, 999 - MAX_JOB_COUNT as u64);

        table.get_job(7, start_time + JOB_RETENTION / 2);
        table.remove_idle_jobs(start_time + JOB_RETENTION);
        table.get_job(2000, start_time + JOB_RETENTION);
        assert!(table.0.keys().eq(&[JobKey::None, JobKey::Job(7), JobKey::Job(2000)]));
    }
}
