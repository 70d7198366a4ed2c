//! The thread that appends to the update log, one batch at a time.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use flume::{Receiver, RecvTimeoutError, Sender, unbounded};
use varve_log::{DirectoryStorage, LogError, LogStart, LogWriter, Segment, SegmentPlan};
use varve_net::Faults;
use varve_proto::LogPosition;

use crate::directory::SEGMENT_BYTES;
use crate::disk_space::measure_disk_space;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::system::{ThreadGroup, request_short_time_slice};

/// Below this much free log space, another segment is prepared in the background.
const SPARE_BYTES: usize = SEGMENT_BYTES as usize;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Segments that were not needed for this long are removed, except `RETAINED_SEGMENT_COUNT`.
const SHRINK_INTERVAL: Duration = Duration::from_secs(60);
const RETAINED_SEGMENT_COUNT: usize = 8;

type PreparedSegment = Result<Segment<DirectoryStorage>, LogError>;

pub(crate) enum LogCommand {
    /// Once `batch` is durable, the log is trimmed below `trim_position`.
    Append {
        batch: Vec<u8>,
        trim_position: LogPosition,
        /// The trim is not postponed until it releases a segment.
        is_rewrite: bool,
        /// See `Host::confirms_only_copy`.
        confirms_only_copy: bool,
    },
    SetFaults(Faults),
}

/// Dropping it ends the thread.
pub(crate) struct LogThread {
    commands: Sender<LogCommand>,
    _threads: ThreadGroup,
}

impl LogThread {
    pub(crate) fn start(
        log: LogWriter<DirectoryStorage>,
        start: LogStart<DirectoryStorage>,
        volumes: [PathBuf; 2],
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        let (commands, command_receiver) = unbounded();
        let (plans, plan_receiver) = unbounded::<SegmentPlan<DirectoryStorage>>();
        let (segment_sender, segments) = unbounded();
        let mut threads = ThreadGroup::default();
        let space_inbox = inbox.clone();
        threads.spawn_thread("log-prepare", move || {
            for plan in plan_receiver {
                let segment = plan.prepare_segment();
                if matches!(segment, Err(LogError::Full)) {
                    // The host must trim the log before the last segment is used up, which can
                    // take less than the interval of the measurements.
                    space_inbox
                        .push_event(measure_disk_space(&volumes).unwrap_or_else(Event::Failed));
                    std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
                }
                let _ = segment_sender.send(segment);
            }
        })?;
        let (surplus_segments, surplus_receiver) = unbounded::<Segment<DirectoryStorage>>();
        threads.spawn_thread("log-shrink", move || {
            for segment in surplus_receiver {
                if let Err(error) = segment.remove_file() {
                    tracing::warn!(%error, "cannot remove a free segment of the update log");
                }
            }
        })?;
        let mut appender = Appender {
            log,
            trim_position: start.get_position(),
            is_rewrite: false,
            confirms_only_copy: false,
            start,
            commands: command_receiver,
            plans,
            segments,
            surplus_segments,
            next_shrink_time: Instant::now() + SHRINK_INTERVAL,
            is_preparing: false,
            faults: Faults::default(),
            inbox,
            metrics,
        };
        threads.spawn_thread("log", move || {
            request_short_time_slice();
            if let Err(error) = appender.run_commands() {
                appender.inbox.push_event(Event::Failed(error.context("the update log failed")));
            }
        })?;
        Ok(Self { commands, _threads: threads })
    }

    pub(crate) fn send_command(&self, command: LogCommand) {
        // If the thread has ended, it has reported the cause.
        let _ = self.commands.send(command);
    }
}

struct Appender {
    log: LogWriter<DirectoryStorage>,
    start: LogStart<DirectoryStorage>,
    trim_position: LogPosition,
    is_rewrite: bool,
    confirms_only_copy: bool,
    commands: Receiver<LogCommand>,
    plans: Sender<SegmentPlan<DirectoryStorage>>,
    segments: Receiver<PreparedSegment>,
    surplus_segments: Sender<Segment<DirectoryStorage>>,
    next_shrink_time: Instant,
    is_preparing: bool,
    faults: Faults,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
}

impl Appender {
    fn run_commands(&mut self) -> Result<()> {
        // A batch for which the log has no space yet.
        let mut pending_batch = None;
        let mut is_full = false;
        loop {
            let command = match is_full {
                true => self.commands.recv_timeout(FULL_DISK_RETRY_INTERVAL),
                false => self.commands.recv_deadline(self.next_shrink_time),
            };
            match command {
                Ok(LogCommand::Append { batch, trim_position, is_rewrite, confirms_only_copy }) => {
                    self.confirms_only_copy = confirms_only_copy;
                    self.is_rewrite = is_rewrite;
                    pending_batch = Some(batch);
                    self.trim_position = trim_position;
                }
                Ok(LogCommand::SetFaults(faults)) => self.faults = faults,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            if let Some(batch) = pending_batch.take() {
                pending_batch = self.append_batch(batch)?;
                if pending_batch.is_some() && !is_full {
                    tracing::error!("the update log's disk is full; changes wait for free space");
                }
                is_full = pending_batch.is_some();
                self.maintain_spare_segments()?;
            }
            if Instant::now() >= self.next_shrink_time {
                self.remove_surplus_segments()?;
            }
        }
    }

    /// Returns the batch if the log has no space for it.
    fn append_batch(&mut self, batch: Vec<u8>) -> Result<Option<Vec<u8>>> {
        let start_time = Instant::now();
        if !self.faults.fsync_delay.is_zero() {
            std::thread::sleep(self.faults.fsync_delay);
        }
        if self.faults.is_fsync_failing {
            return Err(anyhow!("fsync failed (injected fault)"));
        }
        if self.is_preparing && self.log.get_free_payload_bytes() < batch.len() {
            self.add_segment(self.segments.recv()?)?;
        }
        let position = match self.log.append_batch(&batch) {
            Err(LogError::Full) => return Ok(Some(batch)),
            result => result?,
        };
        let (batch_bytes, sync_duration) = (batch.len(), start_time.elapsed());
        if self.confirms_only_copy {
            self.start.record_end(&self.log)?;
        }
        self.inbox.push_event(Event::LogDurable { position, sync_duration, buffer: batch });
        self.metrics.log_sync_seconds.observe(sync_duration.as_secs_f64());
        self.metrics.log_batch_bytes.observe(batch_bytes as f64);
        if self.is_rewrite {
            self.start.advance_position(&mut self.log, self.trim_position)?;
        }
        self.start.trim_prefix(&mut self.log, self.trim_position)?;
        Ok(None)
    }

    fn maintain_spare_segments(&mut self) -> Result<()> {
        if let Ok(segment) = self.segments.try_recv() {
            self.add_segment(segment)?;
        }
        if !self.is_preparing && self.log.get_free_payload_bytes() < SPARE_BYTES {
            self.is_preparing = self.plans.send(self.log.plan_segment()).is_ok();
        }
        self.metrics.log_allocated_bytes.set(self.log.get_allocated_bytes() as i64);
        Ok(())
    }

    fn remove_surplus_segments(&mut self) -> Result<()> {
        self.next_shrink_time = Instant::now() + SHRINK_INTERVAL;
        for segment in self.log.take_surplus_segments(RETAINED_SEGMENT_COUNT) {
            // The receiving thread ends only after this one.
            let _ = self.surplus_segments.send(segment);
        }
        self.maintain_spare_segments()
    }

    fn add_segment(&mut self, segment: PreparedSegment) -> Result<()> {
        self.is_preparing = false;
        match segment {
            // The log proceeds in its existing segments.
            Err(LogError::Full) => {}
            result => self.log.add_segment(result?),
        }
        Ok(())
    }
}
